//! Changes the set of locks that a client holds on a file.
//!
//! The leader stores that set, and arbitrates between clients. But while a delegation
//! [may grant locks](pandofs_protocol::Delegation::may_grant_locks), no other client has or gets one, so a change needs no call.
//! The return of that delegation stores the set, and so does a commit about every 2 s.

use std::rc::{Rc, Weak};
use std::time::Duration;

use pandofs_protocol::limits::MAX_LOCKS_PER_HOLDER;
use pandofs_protocol::timing::LOCK_RENEWAL_INTERVAL;
use pandofs_protocol::{Call, FileReference, LockHolder, LockOutcome, LockRegistration, SetLocks};

use super::acquisition::Caller;
use super::buffer::{Activity, Buffer};
use super::lock_set::LockSet;
use super::lock_table::LockGroup;
use super::locks::Release;
use super::state::{Job, TRUSTED_LEASE};
use super::{Barrier, Level};
use crate::error::expect_reply;
use crate::rpc::connection::PendingCall;
use crate::{AccessMask, Client, Error, FileLock, Inode, NamespaceError};

/// A change continues through an outage of this length, or of the call timeout.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(600);
/// A delegation costs two log writes, which this many calls amortize if it is recalled at once.
const MIN_UNCONTENDED_CALL_COUNT: u64 = 16;
const MAX_BACKOFF_EXPONENT: u32 = 10;

/// The commit that precedes a release.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Commit {
    Finished,
    /// See [`super::deferred_releases`].
    Deferred,
}

/// The asynchronous methods run under [`LockGroup::change_lock`].
impl Buffer {
    /// Whether locks exist only under the delegation of this buffer.
    pub fn has_granted_locks(&self) -> bool {
        self.lock_state().access.may_grant_locks() && self.get_locks().has_unstored_locks()
    }

    /// The locks that the return of the delegation must store.
    pub fn describe_granted_locks(&self) -> Option<(LockHolder, Vec<FileLock>)> {
        let holder = self.get_locks().get_registration().map(|registration| registration.holder);
        self.has_granted_locks().then(|| {
            (
                holder.unwrap_or_else(|| LockHolder(self.client.get_runtime().generate_random())),
                self.get_locks().get_held_locks().0,
            )
        })
    }

    /// Lets long-held locks outlast an eviction, which any `stat` can cause. Their loss would fail their whole job.
    pub fn store_granted_locks(self: &Rc<Self>) {
        // A commit of edits is subject to the write order.
        let is_due = |buffer: &Self| {
            buffer.has_granted_locks()
                && !buffer.is_committing.get()
                && !buffer.lock_state().is_dirty()
                && buffer.can_serve(Level::Write)
        };
        if !is_due(self) {
            return;
        }
        let (buffer, group) = (self.clone(), self.get_locks());
        self.client.get_runtime().spawn(async move {
            if let Some(_guard) = group.change_lock.try_lock().ok().filter(|_| is_due(&buffer)) {
                let _activity = buffer.start_activity(Activity::LockStorage);
                buffer.client.start_transaction(vec![buffer.clone()], None);
                buffer.wait_until(|| !buffer.is_committing.get()).await;
            }
        });
    }

    /// The leader has stored the held locks as those of `holder`.
    pub fn register_locks(&self, inode: Inode, holder: LockHolder) {
        let (group, registration) = (self.get_locks(), LockRegistration { inode, holder });
        group.has_local_changes.set(false);
        if group.get_registration().is_some() {
            return;
        }
        group.set_registration(Some(registration));
        self.client.get_runtime().spawn(self.client.clone().renew_locks(Rc::downgrade(&group), registration));
    }

    /// Edits that were made under a lock must not be committed after its release, so they are saved now or never. An
    /// exclusive lock also guards the other files that its jobs have edited since.
    pub async fn commit_or_fence(self: &Rc<Self>, client: &Client, release: &Release) -> Result<Commit, Error> {
        let (group, handle) = (self.get_locks(), release.handle);
        let is_exclusive = group.get_held_locks().has_exclusive_lock(&release.ranges);
        // Without a commit, nothing becomes visible that could depend on the stores under a shared lock of this client.
        let requires_stores = is_exclusive || !group.has_unstored_locks();
        let collects_stores = || requires_stores || !client.list_savable_buffers().is_empty();
        let last_number = self.shared.counter.allocate_number();
        let had_edits = self.lock_state().is_dirty();
        let is_writer = is_exclusive
            || handle == self.get_deferring_handle()
            || self.lock_state().iter_batches().any(|batch| batch.uninformed_handles.contains(&handle));
        let commit = async || {
            for buffer in group.list_buffers() {
                buffer.save_edits(client, true).await?;
            }
            let barrier = Barrier::for_change(Some(client.credentials.uid)).with_stores(collects_stores());
            client.wait_for_barrier(barrier).await
        };
        let mut result = self.repeat_through_outage(commit).await;
        if let Err(error) = result
            && is_writer
            && group.list_buffers().iter().any(|buffer| buffer.is_savable())
        {
            if Box::pin(self.try_defer_release(client, release, error)).await {
                return Ok(Commit::Deferred);
            }
            group.fence_buffers();
        }
        if is_exclusive && !result.is_err_and(Error::is_outage) && !client.list_savable_buffers().is_empty() {
            let mut jobs = &self.lock_state().handles.list_jobs(handle) | &[client.find_job()].into();
            jobs.extend(self.get_table().locking_handles.borrow().get(&handle).iter().flat_map(|each| &each.jobs));
            // Any user can release a lock, which must not fence the mappings of others.
            jobs.retain(Job::is_caller);
            Box::pin(client.claim_mapped_stores(last_number)).await;
            let saved =
                self.repeat_through_outage(async || self.save_guarded_edits(client, &jobs, last_number).await).await;
            if let Some(error) = saved.err().filter(|error| !error.is_outage()) {
                if Box::pin(self.try_defer_release(client, release, error)).await {
                    return Ok(Commit::Deferred);
                }
                self.reject_guarded_edits(client, &jobs, last_number).await;
            }
            result = result.and(saved);
        }
        match result {
            Err(error) if is_writer || error.is_outage() => Err(error),
            _ if had_edits || is_exclusive && self.lock_state().is_dirty() => {
                self.check_not_fenced().map(|()| Commit::Finished)
            }
            _ => Ok(Commit::Finished),
        }
    }

    /// Repeats `send` until it has an outcome. If it gets none, the locks are left to expire: unlike a release, the eviction of
    /// their holder also stops an attempt that is still on its way.
    async fn repeat_through_outage<T>(&self, mut send: impl AsyncFnMut() -> Result<T, Error>) -> Result<T, Error> {
        let deadline = self.get_time() + CHANGE_TIMEOUT.max(self.client.get_call_timeout());
        loop {
            match send().await {
                Err(error) if error.is_outage() && self.get_time() >= deadline => {
                    self.get_locks().forget_locks();
                    return Err(error);
                }
                Err(error) if error.is_outage() => {
                    self.client.get_runtime().sleep(self.client.get_timeouts().retry_delay).await
                }
                result => return result,
            }
        }
    }

    /// Applies `change` to the held locks. Returns `false`, without effect, if the leader still waits for the delegation of another
    /// client. `is_release` tells that the change adds no lock.
    pub async fn change_locks(
        self: &Rc<Self>,
        client: &Client,
        is_release: bool,
        change: impl Fn(&mut LockSet),
    ) -> Result<bool, Error> {
        let group = self.get_locks();
        let is_local = match is_release {
            true => self.repeat_through_outage(async || self.wait_for_lock_authority(&group, true).await).await?,
            false => self.wait_for_lock_authority(&group, false).await?,
        };
        if !is_release {
            self.check_not_fenced()?;
        }
        let mut locks = group.get_held_locks();
        change(&mut locks);
        if locks.0.len() > MAX_LOCKS_PER_HOLDER {
            return Err(NamespaceError::TooManyLocks.into());
        }
        // A registration ends with its last lock, so that it need not be renewed.
        let is_local = is_local && !(locks.0.is_empty() && group.get_registration().is_some());
        group.has_local_changes.set(is_local);
        if !is_local && locks != group.get_held_locks() {
            let outcome = self.send_locks(client, locks.0.clone()).await?;
            let is_granted = matches!(outcome, LockOutcome::Granted { .. });
            group.granted_call_count.update(|count| if is_granted { count + 1 } else { 0 });
            match outcome {
                LockOutcome::Conflict(lock) if lock.is_delegation() => return Ok(false),
                LockOutcome::Conflict(_) => return Err(Error::Locked),
                LockOutcome::Granted { .. } if group.get_registration().is_none() => return Ok(true),
                LockOutcome::Granted { .. } => {}
            }
        }
        group.set_held_locks(locks);
        Ok(true)
    }

    /// Asks for a new delegation after many uncontended changes, each of which has cost a log write. It grants no locks
    /// if another client has one, or has just asked for one. So each failure doubles the number of changes until the next request.
    pub async fn regain_lock_authority(self: &Rc<Self>, caller: &Caller) {
        let group = self.get_locks();
        if self.lock_state().access.may_grant_locks() {
            return group.authority_request_count.set(0);
        }
        let is_due =
            group.granted_call_count.get() >= MIN_UNCONTENDED_CALL_COUNT << group.authority_request_count.get();
        if !is_due || !self.is_mappable() || caller.mask != AccessMask::READ_WRITE {
            return;
        }
        group.granted_call_count.set(0);
        group.authority_request_count.update(|count| MAX_BACKOFF_EXPONENT.min(count + 1));
        let (buffer, caller) = (self.clone(), caller.clone());
        let request = self.client.run_detached(async move {
            if let Some(epoch) = buffer.get_epoch() {
                buffer.return_delegation(epoch).await?;
            }
            buffer.start_acquisition_task(&caller, Level::Map, false).await
        });
        // After an error, the leader grants the lock.
        let _ = self.client.get_runtime().run_with_timeout(self.client.get_timeouts().stall, request).await;
    }

    /// Returns whether this client may change the locks by itself, at its last poll. A release needs a confirmed delegation
    /// too: after an eviction, the edits that were made under its locks must be fenced.
    pub async fn wait_for_lock_authority(&self, group: &LockGroup, is_release: bool) -> Result<bool, Error> {
        // A client without a cache relies on no clock.
        let mut trusts_clock = self.client.shared.connection.cache.get().is_some();
        let mut may_skip_confirmation = false;
        loop {
            let holder = group.list_buffers().into_iter().find(|buffer| buffer.lock_state().access.may_grant_locks());
            let Some(holder) = holder else { return Ok(false) };
            let is_busy = || {
                holder.lock_state().access.is_returning()
                    || holder.has_activity(|activity| activity == Activity::Suspension)
            };
            if is_busy() {
                holder.wait_until(|| !is_busy()).await;
            } else if trusts_clock && holder.lock_state().access.is_confirmed(self.get_time())
                || is_release && may_skip_confirmation
            {
                return Ok(true);
            } else if let Some(epoch) = holder.get_epoch().filter(|_| holder.check_not_fenced().is_err()) {
                Box::pin(holder.return_delegation(epoch)).await?;
            } else {
                match holder.start_confirmation().await {
                    // A user who has lost the write permission must still release locks.
                    Err(error) if is_release && !error.is_outage() && holder.check_not_fenced().is_ok() => {
                        may_skip_confirmation = true
                    }
                    result => result?,
                }
                trusts_clock = true;
            }
        }
    }

    async fn send_locks(self: &Rc<Self>, client: &Client, locks: Vec<FileLock>) -> Result<LockOutcome, Error> {
        let (group, FileReference { inode, opened_at, base, .. }) = (self.get_locks(), self.get_reference());
        let current = group.get_registration();
        let LockRegistration { inode, holder } = current
            .unwrap_or_else(|| LockRegistration { inode, holder: LockHolder(client.get_runtime().generate_random()) });
        if locks.is_empty() {
            // A commit or a renewal that overtakes the release must not take it for an eviction.
            group.set_registration(None);
            group.set_held_locks(LockSet::default());
        }
        let request = SetLocks { inode, holder, is_new_holder: current.is_none(), opened_at, base, locks };
        let (mut call, sent_at) =
            (PendingCall::new(client.credentials.clone(), Call::SetLocks(request)), self.get_time());
        let result = self.repeat_through_outage(async || client.shared.connection.send_call(&mut call).await).await;
        let outcome = expect_reply!(result.inspect_err(|&error| self.observe_error(error))?, Locks)?;
        if let (LockOutcome::Granted { inode, .. }, None) = (outcome, current) {
            self.register_locks(inode, holder);
            group.registration_end.set(sent_at + TRUSTED_LEASE);
        }
        Ok(outcome)
    }
}

impl Client {
    async fn renew_locks(self, group: Weak<LockGroup>, registration: LockRegistration) {
        let find_group = || group.upgrade().filter(|group| group.get_registration() == Some(registration));
        self.get_runtime().sleep(LOCK_RENEWAL_INTERVAL).await;
        while let Some(group) = find_group() {
            let result = self.renew_registration(&group, Duration::MAX).await;
            drop(group);
            if !matches!(result, Err(Error::Unavailable { .. })) {
                self.get_runtime().sleep(LOCK_RENEWAL_INTERVAL).await;
            }
        }
    }

    /// Extends the lease of the locks that the leader stores, or finds that they are lost.
    pub(super) async fn renew_registration(&self, group: &LockGroup, timeout: Duration) -> Result<(), Error> {
        let Some((registration, inode)) = group.get_registration().zip(group.list_locked_inodes().pop()) else {
            return Ok(());
        };
        let sent_at = self.get_runtime().get_monotonic_time();
        match self.send_query(Call::RenewLocks { inode, holder: registration.holder }, timeout).await {
            _ if group.get_registration() != Some(registration) => {}
            Err(Error::Namespace(NamespaceError::LocksLost)) => group.forget_locks(),
            // Nobody can lock a file whose record is purged.
            Err(error) if !error.is_not_found() => {
                group.list_buffers().iter().for_each(|buffer| buffer.observe_error(error));
                return Err(error);
            }
            _ => group.registration_end.update(|end| end.max(sent_at + TRUSTED_LEASE)),
        }
        Ok(())
    }
}
