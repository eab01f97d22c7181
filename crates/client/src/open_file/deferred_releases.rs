//! Keeps a lock of a mapped file from other clients while full disks keep its edits from being saved.
//!
//! A release must save those edits or fence the file, and a fenced mapping raises `SIGBUS`. So the release is *deferred*: a copy of the
//! lock stays with the buffer. It excludes only other clients, because the owners of this one share the unsaved edits. Otherwise it is
//! a lock like any other: it is renewed, its loss fences the file and its jobs, and it ends with the last mapping.

use std::rc::Rc;

use super::buffer::Buffer;
use super::jobs::Jobs;
use super::lock_guards::LockingHandle;
use super::lock_set::{LockSet, create_deferred_lock};
use super::locks::Release;
use super::state::HandleId;
use crate::{Client, Error};

impl Buffer {
    /// Call if the edits before `release` have failed with `error`. Returns whether deferred locks now cover its ranges.
    pub async fn try_defer_release(self: &Rc<Self>, client: &Client, release: &Release, error: Error) -> bool {
        let is_mapped = self.lock_state().handles.has_used_mapping(release.ends_handle.then_some(release.handle));
        if !error.is_lack_of_space() || !is_mapped || self.check_not_fenced().is_err() {
            return false;
        }
        let (group, handle) = (self.get_locks(), self.get_deferring_handle());
        // The locks can be lost during the change, and must not be taken again.
        let list_deferred_locks = |locks: &LockSet| {
            Vec::from_iter(
                locks.clip_locks(&release.ranges).into_iter().map(|lock| create_deferred_lock(lock, self.id)),
            )
        };
        let change = self.change_locks(client, true, |locks| {
            for lock in list_deferred_locks(locks) {
                if !locks.0.iter().any(|held| held.includes(&lock)) {
                    locks.insert_lock(lock);
                }
            }
        });
        if change.await != Ok(true) {
            return false;
        }
        if !group.has_handle_locks(handle) {
            client.get_runtime().spawn(self.clone().repeat_deferred_release(client.clone()));
        }
        list_deferred_locks(&group.get_held_locks()).into_iter().for_each(|lock| group.assign_to_handle(handle, lock));
        // The jobs have released the locks, so a loss rejects their edits, but does not fail their later changes.
        let mut handles = self.get_table().locking_handles.borrow_mut();
        if let Some(jobs) = handles.get(&release.handle).map(|each| each.jobs.clone()) {
            let deferring = LockingHandle { buffer: Rc::downgrade(self), jobs: Jobs::new(), is_released: true };
            handles.entry(handle).or_insert(deferring).jobs.extend(jobs);
        }
        self.check_not_fenced().is_ok()
    }

    /// Has the deferred locks. No real handle has this id, because both are tickets.
    pub fn get_deferring_handle(&self) -> HandleId {
        self.id.0
    }

    /// Whether a slow release can still be deferred. A commit on full disks first waits for a collection, which can outlast the
    /// call timeout, and SQLite does not recover from a failed unlock.
    pub fn may_await_deferral(&self) -> bool {
        let buffers = self.client.list_savable_buffers();
        let has_outage = |buffer: &Rc<Self>| buffer.lock_state().find_error_since(0).is_some_and(Error::is_transient);
        let is_mapped = self.lock_state().handles.has_used_mapping(None);
        is_mapped
            && self.get_time() < self.get_delegation_end()
            && !buffers.is_empty()
            && !buffers.iter().any(has_outage)
    }

    /// Runs until the buffer has no deferred lock.
    async fn repeat_deferred_release(self: Rc<Self>, client: Client) {
        loop {
            client.get_runtime().sleep(client.get_timeouts().commit_delay).await;
            let (group, handle) = (self.get_locks(), self.get_deferring_handle());
            let _guard = group.change_lock.lock().await;
            let release = Release { handle, ranges: group.list_handle_ranges(handle), ends_handle: false };
            if release.ranges.is_empty() {
                return;
            }
            // After an error, the file is fenced or the next change of the job fails.
            let _ = self.release_ranges(&client, release).await;
        }
    }
}
