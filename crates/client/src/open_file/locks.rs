//! `flock` and `fcntl` locks, across the clients of one site.
//!
//! Taking a lock moves the file to its current version, and giving one up commits the edits first. So locks order the data as
//! well as the processes. A client that loses its locks is *fenced*: its edits are discarded and its handles fail.
//!
//! The changes of one file run one at a time, each as a task that continues until its outcome is known. If the caller has
//! stopped waiting by then, the task gives back a lock that it took.

use std::rc::Rc;

use futures_util::FutureExt;
use pandofs_protocol::{Call, FileReference};
use tokio::sync::oneshot;

use super::acquisition::Caller;
use super::buffer::{Activity, Buffer};
use super::jobs::{Jobs, list_guarded_jobs};
use super::lock_calls::Commit;
use super::lock_guards::LockingHandle;
use super::lock_set::LockSet;
use super::lock_table::LockGroup;
use super::lock_waits::LockWaiter;
use super::state::{HandleId, Mover};
use super::{File, Level};
use crate::error::expect_reply;
use crate::{Client, Error, FileLock, LockOwner, LockRange, NamespaceError};

/// The locks that one call releases or downgrades.
pub(super) struct Release {
    pub handle: HandleId,
    pub ranges: Vec<(LockOwner, LockRange)>,
    /// Whether the mappings of `handle` have ended, so that they need no [deferred release](super::deferred_releases).
    pub ends_handle: bool,
}

impl File {
    /// `F_GETLK`: a lock that would make [`Self::try_lock`] fail. Its `pid` is 0 if another client holds it.
    pub async fn find_conflicting_lock(&self, lock: FileLock) -> Result<Option<FileLock>, Error> {
        let (buffer, deadline) = (&self.buffer, self.buffer.get_time() + self.client.get_timeouts().queue);
        while buffer.get_time() < deadline {
            let group = self.find_lock_group().await?;
            // The release of a closed handle runs in the background.
            let wait =
                async { (drop(group.change_lock.lock().await), buffer.wait_for_lock_authority(&group, false).await).1 };
            let is_local = self
                .client
                .get_runtime()
                .run_with_timeout(self.client.get_call_timeout(), wait)
                .await
                .map_err(|_| self.create_timeout_error())??;
            let conflict = group.get_held_locks().find_conflict(&lock);
            if is_local || conflict.is_some() {
                return Ok(conflict);
            }
            let (FileReference { inode, opened_at, base, .. }, holder) =
                (self.get_lock_reference(), group.get_registration().map(|each| each.holder));
            let conflict = expect_reply!(
                self.client.send_call(Call::TestLock { inode, holder, lock, opened_at, base }).await?,
                ConflictingLock
            )?;
            if !conflict.is_some_and(|conflict| conflict.is_delegation()) {
                return Ok(conflict.map(|conflict| FileLock { pid: 0, ..conflict }));
            }
        }
        Err(Error::Contended)
    }

    /// Takes `lock` in place of what its owner holds in its range, or fails with [`Error::Locked`]. If the future is dropped, the
    /// lock is not taken. It is released, at the latest, with this handle, unless its owner has locked the range again through
    /// another one.
    pub async fn try_lock(&self, lock: FileLock) -> Result<(), Error> {
        let (caller, deadline) = (self.get_caller(), self.buffer.get_time() + self.client.get_timeouts().queue);
        while !self.attempt_lock(&caller, lock).await? {
            if self.buffer.get_time() >= deadline {
                return Err(Error::Contended);
            }
        }
        Ok(())
    }

    /// The first step of a blocking call. Returns `false` if [`Self::wait_for_lock`] must follow.
    pub async fn take_free_lock(&self, lock: FileLock) -> Result<bool, Error> {
        if self.is_queued_behind_waiter(u64::MAX, &lock) {
            return Ok(false);
        }
        match self.attempt_lock(&self.get_caller(), lock).await {
            Err(Error::Locked | Error::Unavailable { .. }) => Ok(false),
            result => result,
        }
    }

    /// The leader reserves a range only against other clients. An owner that changes its lock does not queue.
    fn is_queued_behind_waiter(&self, ticket: u64, lock: &FileLock) -> bool {
        let group = self.buffer.get_locks();
        group.has_earlier_waiter(ticket, lock) && !group.get_held_locks().has_owner(lock.owner)
    }

    /// Like [`Self::try_lock`], but waits for other owners and for a quorum. The leader serves the waiters of all clients in
    /// order. Deadlocks are not detected.
    pub async fn wait_for_lock(&self, lock: FileLock) -> Result<(), Error> {
        let (caller, runtime, retry_delay) =
            (self.get_caller(), self.client.get_runtime(), self.client.get_timeouts().retry_delay);
        let mut waiter = LockWaiter::new(self, lock);
        if self.is_queued_behind_waiter(waiter.ticket, &lock) {
            waiter.wait_for_turn().await;
        }
        loop {
            match self.attempt_lock(&caller, lock).await {
                Ok(true) => return Ok(()),
                // `flock` upgrades a lock by releasing it first, so that two upgrades do not deadlock.
                Err(Error::Locked) if lock.is_exclusive && matches!(lock.owner, LockOwner::Flock(_)) => {
                    self.unlock_range(lock.owner, lock.range).await?
                }
                Ok(false) | Err(Error::Locked) => {}
                Err(Error::Unavailable { .. }) => runtime.sleep(retry_delay).await,
                Err(error) => return Err(error),
            }
            waiter.wait_for_turn().await;
        }
    }

    /// Returns `false` if the leader still waits for the delegation of another client.
    async fn attempt_lock(&self, caller: &Caller, lock: FileLock) -> Result<bool, Error> {
        if !lock.range.is_valid() {
            return Err(NamespaceError::InvalidArgument.into());
        }
        self.find_lock_group().await?;
        let (buffer, caller, id, (sender, receiver)) =
            (self.buffer.clone(), caller.clone(), self.id, oneshot::channel());
        self.start_change(async move |group| {
            if sender.is_closed() {
                return;
            }
            let (previous, (acknowledgement, acknowledged)) = (group.get_held_locks(), oneshot::channel());
            let result = buffer.take_lock(&caller, id, lock).await;
            let is_reported = result == Ok(true) && !sender.is_closed();
            // This fails only if `lock` was a downgrade, and another client has taken the range since.
            let restore_locks = buffer.change_locks(&caller.client, true, |locks| {
                if !locks.0.is_empty() {
                    locks.clone_from(&previous)
                }
            });
            if !is_reported {
                let _ = restore_locks.await;
                drop(sender.send((result, acknowledgement)));
            } else if sender.send((result, acknowledgement)).is_err() || acknowledged.await.is_err() {
                let _ = restore_locks.await;
            }
        });
        let reply = self.client.get_runtime().run_with_timeout(self.client.get_call_timeout(), receiver).await;
        let Ok(Ok((result, acknowledgement))) = reply else { return Err(self.create_timeout_error()) };
        if result == Ok(true) {
            // The locks can have been lost since the task has ended.
            self.buffer.check_not_fenced()?;
            self.buffer.get_locks().assign_to_handle(self.id, lock);
            let jobs =
                list_guarded_jobs(self.buffer.lock_state().handles.list_jobs(self.id), self.client.credentials.uid);
            let handle = LockingHandle { buffer: Rc::downgrade(&self.buffer), jobs: Jobs::new(), is_released: false };
            self.buffer.get_table().locking_handles.borrow_mut().entry(self.id).or_insert(handle).jobs.extend(jobs);
            let _ = acknowledgement.send(());
        }
        result
    }

    /// Commits the edits, and then releases what `owner` holds in `range`. If they cannot be saved, the file is fenced. On full
    /// disks, a mapped file instead keeps the range from other clients until they are saved.
    pub async fn unlock_range(&self, owner: LockOwner, range: LockRange) -> Result<(), Error> {
        if !self.find_lock_group().await?.get_held_locks().has_owner(owner) {
            // An eviction takes the locks, and their release must not report the discarded edits as saved.
            let has_edits = self.is_writable() && self.buffer.lock_state().is_dirty();
            return if has_edits { self.buffer.check_not_fenced() } else { Ok(()) };
        }
        self.start_unlock(false, move |_| vec![(owner, range)]).await?;
        self.buffer.prepare_restoration().await;
        Ok(())
    }

    /// Releases all locks of `owner`, whichever handle took them, as closing any descriptor of a file does.
    pub async fn release_owner(&self, owner: LockOwner) -> Result<(), Error> {
        self.unlock_range(owner, LockRange::WHOLE_FILE).await
    }

    /// Releases the ranges that were last locked through this handle.
    pub async fn release_locks(&self) -> Result<(), Error> {
        self.start_handle_unlock().await
    }

    /// Like [`Self::release_locks`], for locks on which their owners still rely. If there are any, it fences the file and their jobs.
    pub async fn revoke_locks(&self) -> Result<(), Error> {
        if self.has_locks() {
            self.buffer.get_locks().fence_buffers();
            self.buffer.get_table().record_lost_locks([self.id]);
        }
        self.release_locks().await
    }

    pub(super) fn has_locks(&self) -> bool {
        self.buffer.get_locks().has_handle_locks(self.id)
    }

    pub(super) fn start_handle_unlock(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        let id = self.id;
        let unlock = self.has_locks().then(|| self.start_unlock(true, move |group| group.list_handle_ranges(id)));
        async move { if let Some(unlock) = unlock { unlock.await } else { Ok(()) } }
    }

    /// `list_ranges` runs after all earlier changes.
    fn start_unlock<F>(&self, ends_handle: bool, list_ranges: F) -> impl Future<Output = Result<(), Error>> + use<F>
    where
        F: FnOnce(&LockGroup) -> Vec<(LockOwner, LockRange)> + 'static,
    {
        let (buffer, client, (sender, mut receiver)) =
            (self.buffer.clone(), self.get_caller().client, oneshot::channel());
        let (runtime, shard, id) = (client.get_runtime().clone(), client.get_home_shard(buffer.get_inode()), self.id);
        self.start_change(async move |group| {
            let release = Release { handle: id, ranges: list_ranges(group), ends_handle };
            let _ = sender.send(buffer.release_ranges(&client, release).await);
        });
        let (buffer, timeout) = (self.buffer.clone(), self.client.get_call_timeout());
        self.client.run_detached(async move {
            let mut reply = runtime.run_with_timeout(timeout, &mut receiver).await;
            while reply.is_err() && buffer.may_await_deferral() {
                reply = runtime.run_with_timeout(buffer.client.get_timeouts().stall, &mut receiver).await;
            }
            reply.ok().and_then(Result::ok).unwrap_or(Err(Error::OutcomeUnknown { shard }))
        })
    }

    /// Runs `change` as a task, after the changes that have been started earlier.
    fn start_change(&self, change: impl AsyncFnOnce(&LockGroup) + 'static) {
        let (group, activity, runtime) =
            (self.buffer.get_locks(), self.buffer.start_activity(Activity::Other), self.client.get_runtime());
        let mut task = Box::pin(async move {
            let _guards = (activity, group.change_lock.lock().await);
            change(&group).await;
        });
        // The first poll takes the position in the queue. A task is not subject to the cancellation of its caller.
        let cancellation = self.client.shared.cancellation.take();
        if task.as_mut().now_or_never().is_none() {
            runtime.spawn_boxed(task);
        }
        self.client.shared.cancellation.replace(cancellation);
    }

    async fn find_lock_group(&self) -> Result<Rc<LockGroup>, Error> {
        let buffer = &self.buffer;
        buffer
            .locate_siblings(&self.client, |other| buffer.get_locks().is_idle() && !other.get_locks().is_idle())
            .await?;
        buffer.regroup_locks();
        Ok(buffer.get_locks())
    }

    /// Names the inode under which the locks of this client are stored, if it has any.
    pub(super) fn get_lock_reference(&self) -> FileReference {
        let file = self.buffer.get_reference();
        FileReference {
            inode: self.buffer.get_locks().get_registration().map_or(file.inode, |each| each.inode),
            ..file
        }
    }

    fn create_timeout_error(&self) -> Error {
        Error::Unavailable { shard: self.client.get_home_shard(self.buffer.get_inode()) }
    }
}

impl Buffer {
    /// Runs under [`LockGroup::change_lock`].
    pub async fn release_ranges(self: &Rc<Self>, client: &Client, release: Release) -> Result<(), Error> {
        let (group, saved) = (self.get_locks(), self.commit_or_fence(client, &release).await);
        if saved == Ok(Commit::Deferred) && release.handle == self.get_deferring_handle() {
            return Ok(());
        }
        let Release { handle, ranges, .. } = release;
        ranges.iter().for_each(|&(owner, range)| group.remove_from_handles(owner, range));
        if !group.has_handle_locks(handle) {
            self.get_table().locking_handles.borrow_mut().remove(&handle);
        }
        let remove_ranges =
            |locks: &mut LockSet| ranges.iter().for_each(|&(owner, range)| locks.remove_range(owner, range));
        saved.and(self.change_locks(client, true, remove_ranges).await.map(drop))
    }

    async fn take_lock(self: &Rc<Self>, caller: &Caller, handle: HandleId, lock: FileLock) -> Result<bool, Error> {
        let held = self.get_locks().get_held_locks();
        if held.find_conflict(&lock).is_some() {
            return Err(Error::Locked);
        }
        if !held.0.iter().any(|lock| lock.is_exclusive) {
            self.get_locks().exclusive_lock_number.set(self.shared.counter.allocate_number());
        } else if held.is_downgraded_by(&lock) {
            let release = Release { handle, ranges: vec![(lock.owner, lock.range)], ends_handle: false };
            self.commit_or_fence(&caller.client, &release).await?;
        }
        self.check_not_fenced()?;
        self.regain_lock_authority(caller).await;
        if !self.change_locks(&caller.client, false, |locks| locks.insert_lock(lock)).await? {
            return Ok(false);
        }
        // The pages of an evicted buffer would accept stores without the delegation.
        if self.get_level() < Level::Map && self.may_have_stores() {
            let _guards = (self.lock_inodes().await, self.suspend_and_drop_pages().await);
        }
        // What was read under an earlier lock must stay valid, so only a first lock leaves the branch.
        self.update_attributes(caller, held.0.is_empty().then_some(Mover::FirstLock(handle))).await?;
        // A read from cached pages would go unnoticed.
        if self.lock_state().handles.is_outdated(handle) && caller.mask != crate::AccessMask::WRITE {
            let _guards = (self.lock_inodes().await, self.suspend_and_drop_pages().await);
        }
        self.check_not_fenced().map(|()| true)
    }
}
