//! Keeps a lock of a mapped file from other clients while full disks keep its edits from being saved.
//!
//! A release must save those edits or fence the file, and a fenced mapping raises `SIGBUS`. So the release is *deferred*: a copy of the
//! lock stays with the handle. It excludes only other clients, because the owners of this one share the unsaved edits. Otherwise it is
//! a lock like any other: it is renewed, its loss fences the file and its jobs, and it ends with the last mapping.

use std::rc::Rc;

use super::buffer::Buffer;
use super::lock_set::{LockSet, create_deferred_lock, is_deferred};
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
        let (group, handle) = (self.get_locks(), release.handle);
        // The locks can be lost during the change, and must not be taken again.
        let list_deferred_locks = |locks: &LockSet| {
            Vec::from_iter(locks.clip_locks(&release.ranges).into_iter().map(|lock| create_deferred_lock(lock, handle)))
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
        if !group.list_handle_locks(handle).iter().any(is_deferred) {
            client.get_runtime().spawn(self.clone().repeat_deferred_release(client.clone(), handle));
        }
        list_deferred_locks(&group.get_held_locks()).into_iter().for_each(|lock| group.assign_to_handle(handle, lock));
        self.check_not_fenced().is_ok()
    }

    /// Runs until `handle` has no deferred lock, which can be after its end.
    async fn repeat_deferred_release(self: Rc<Self>, client: Client, handle: HandleId) {
        loop {
            client.get_runtime().sleep(client.get_timeouts().commit_delay).await;
            let group = self.get_locks();
            let _guard = group.change_lock.lock().await;
            let deferred_locks = group.list_handle_locks(handle).into_iter().filter(is_deferred);
            let release = Release {
                handle,
                ranges: deferred_locks.map(|lock| (lock.owner, lock.range)).collect(),
                ends_handle: false,
            };
            if release.ranges.is_empty() {
                return;
            }
            // After an error, the file is fenced or the next change of the job fails.
            let _ = self.release_ranges(&client, release).await;
        }
    }
}
