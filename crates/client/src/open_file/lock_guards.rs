//! Keeps a job from changing any file without a lock that it believes it has.
//!
//! A lock guards other files by convention, so no leader can check it for them. The client therefore sends a job's change only
//! while it knows that all locks of the job are held. Once one is lost, the job's unsaved edits become conflict copies, and
//! its changes fail until the handle of that lock is released. See `journal/lost-locks.md`.

use std::cell::LazyCell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::task::Poll;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use pandofs_protocol::{AccessLevel, AccessMask, Acquire, Acquisition, Call, Reply, ShardMap};

use super::OpenFiles;
use super::acquisition::Caller;
use super::buffer::{Activity, Buffer};
use super::jobs::Jobs;
use super::lock_table::LockGroup;
use super::node_clock::CallLease;
use super::state::{AccessEvent, HandleId, Job, TRUSTED_LEASE};
use crate::error::expect_reply;
use crate::rpc::connection::{ATTEMPT_TIMEOUT, PendingCall};
use crate::{Client, Error, NamespaceError};

/// For one guarded call.
const MAX_CONCURRENT_RENEWALS: usize = 32;

/// A handle through which locks were taken.
pub(super) struct LockingHandle {
    pub buffer: Weak<Buffer>,
    /// See [`list_guarded_jobs`](super::jobs::list_guarded_jobs).
    pub jobs: Jobs,
    /// The release of its locks can outlast the handle.
    pub is_released: bool,
}

impl OpenFiles {
    pub(super) fn check_locks_not_lost(&self, jobs: &Jobs) -> Result<(), Error> {
        let is_lost = self.lost_locks.borrow().values().any(|losers| !losers.is_disjoint(jobs));
        if is_lost { Err(NamespaceError::LocksLost.into()) } else { Ok(()) }
    }

    /// The locks of `handles` have ended without a release.
    pub(super) fn record_lost_locks(&self, handles: impl IntoIterator<Item = HandleId>) {
        let (mut jobs, buffers) = (Jobs::new(), LazyCell::new(|| self.list_all_buffers()));
        for id in handles {
            let Some(mut handle) = self.locking_handles.borrow_mut().remove(&id) else { continue };
            if let Some(buffer) = buffers.first() {
                buffer.client.guard_inherited_mappings(handle.jobs.clone());
            }
            // A process can have unmapped a file since its stores, so all unsaved stores of the lock's user are rejected.
            // That user is the highest `Mapper`.
            jobs.extend(handle.jobs.last());
            handle.jobs.retain(Job::is_caller);
            jobs.extend(&handle.jobs);
            if !handle.is_released && self.lost_locks.borrow_mut().insert(id, handle.jobs).is_none() {
                // The writes of other threads would bypass `Client::check_job`.
                self.counter.pause_other_threads();
            }
        }
        if !jobs.is_empty() {
            buffers.iter().for_each(|buffer| buffer.mark_unguarded_edits(&jobs));
        }
    }

    /// The clock of this host can have stopped, so all leases of locks need a confirmation.
    fn void_lock_leases(&self) {
        for buffer in self.list_all_buffers() {
            buffer.get_locks().registration_end.take();
            if buffer.has_granted_locks() {
                buffer.handle_access_event(AccessEvent::DelegationDoubted);
            }
        }
    }

    pub(super) fn record_handle_release(&self, id: HandleId) {
        self.locking_handles.borrow_mut().entry(id).and_modify(|handle| handle.is_released = true);
        if self.lost_locks.borrow_mut().remove(&id).is_some() {
            self.counter.resume_other_threads();
        }
    }
}

/// The locks on which one call relies.
pub(crate) struct LockGuard<'a> {
    client: &'a Client,
    jobs: Jobs,
    /// The files that the call commits. Their leader checks their own locks.
    members: Vec<Rc<Buffer>>,
}

impl<'a> LockGuard<'a> {
    /// For a change by the job of `client`.
    pub(crate) fn for_change(client: &'a Client) -> Self {
        let has_locks = !client.shared.open_files.locking_handles.borrow().is_empty();
        Self { client, jobs: has_locks.then(|| client.find_job()).into_iter().collect(), members: Vec::new() }
    }

    /// For the running commit of `members`.
    pub(super) fn for_commit(client: &'a Client, members: Vec<Rc<Buffer>>) -> Self {
        let mut jobs = Jobs::new();
        for buffer in &members {
            jobs.extend(buffer.lock_state().get_sent_batch().iter().flat_map(|batch| &batch.jobs));
        }
        Self { client, jobs, members }
    }

    pub(crate) fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    fn get_time(&self) -> Duration {
        self.client.get_runtime().get_monotonic_time()
    }

    pub(super) fn check_not_lost(&self) -> Result<(), Error> {
        let is_unguarded =
            |buffer: &Rc<Buffer>| buffer.lock_state().get_sent_batch().is_some_and(|sent| sent.is_unguarded);
        match self.members.is_empty() {
            true => self.client.shared.open_files.check_locks_not_lost(&self.jobs),
            false if self.members.iter().any(is_unguarded) => Err(NamespaceError::LocksLost.into()),
            false => Ok(()),
        }
    }

    fn list_locked_buffers(&self) -> Vec<Rc<Buffer>> {
        let mut buffers = Vec::new();
        if self.jobs.is_empty() {
            return buffers;
        }
        self.client.shared.open_files.locking_handles.borrow_mut().retain(|&id, handle| {
            let buffer = handle.buffer.upgrade().filter(|buffer| buffer.get_locks().has_handle_locks(id));
            buffers.extend(buffer.clone().filter(|_| !handle.jobs.is_disjoint(&self.jobs)));
            buffer.is_some()
        });
        buffers.retain(|buffer| !self.members.iter().any(|other| Rc::ptr_eq(&other.get_locks(), &buffer.get_locks())));
        buffers
    }

    /// The monotonic time until which the call may be sent.
    fn get_lease_end(&self) -> Duration {
        if self.check_not_lost().is_err() || self.client.shared.open_files.has_unresolved_loss(&self.jobs) {
            return Duration::ZERO;
        }
        let ends = self.list_locked_buffers().into_iter().map(|buffer| buffer.get_locks().get_lease_end());
        ends.min().unwrap_or(Duration::MAX)
    }

    pub(super) fn is_confirmed(&self) -> bool {
        self.get_time() < self.get_lease_end()
    }

    /// Renews the leases that can have ended.
    pub(super) async fn confirm_locks(&self) -> Result<(), Error> {
        self.confirm_before(self.get_time() + self.client.get_call_timeout()).await
    }

    /// Makes one round of renewals after `deadline`, because this process can have been paused.
    async fn confirm_before(&self, deadline: Duration) -> Result<(), Error> {
        let (table, mut is_late) = (&self.client.shared.open_files, false);
        let has_expired = |buffer: &Rc<Buffer>| buffer.get_locks().get_lease_end() <= self.get_time();
        loop {
            while table.has_unresolved_loss(&self.jobs) {
                table.commits_changed.notified().await;
            }
            self.check_not_lost()?;
            let buffers = Vec::from_iter(self.list_locked_buffers().into_iter().filter(has_expired));
            let Some(first) = buffers.first() else { return Ok(()) };
            if is_late {
                let shards = ShardMap::new(&self.client.shared.connection.router.layout);
                return Err(Error::Unavailable { shard: shards.get_home_shard(first.get_inode()) });
            }
            is_late = self.get_time() >= deadline;
            let renew = |buffer: Rc<Buffer>| async move {
                self.check_not_lost()?;
                buffer.confirm_locks(deadline.saturating_sub(self.get_time()).max(ATTEMPT_TIMEOUT)).await
            };
            let buffers = stream::iter(buffers.into_iter().filter(has_expired)).map(Ok);
            Box::pin(buffers.try_for_each_concurrent(MAX_CONCURRENT_RENEWALS, renew)).await?;
        }
    }

    /// Makes no attempt after the end of a lease, also if this process is paused. The node refuses one that arrives too late.
    pub(crate) async fn send_call(&self, call: &mut PendingCall) -> Result<Reply, Error> {
        let (connection, table) = (&self.client.shared.connection, &self.client.shared.open_files);
        let max_timeout = call.max_timeout;
        let deadline = self.get_time() + self.client.get_call_timeout().min(max_timeout);
        let result = loop {
            let lease = Rc::new(CallLease::new(table.node_clocks.borrow().clone(), self.get_lease_end()));
            call.lease = (lease.end.get() < Duration::MAX).then(|| lease.clone());
            let attempts = async {
                let mut send = pin!(connection.send_call(call));
                poll_fn(|context| {
                    let now = self.get_time();
                    if now >= lease.end.get() {
                        lease.end.set(self.get_lease_end());
                    }
                    if now < lease.end.get() { send.as_mut().poll(context).map(Some) } else { Poll::Ready(None) }
                })
                .await
            };
            match attempts.await {
                Some(Err(Error::Namespace(NamespaceError::OutsideValidity { node_time }))) => {
                    if table.node_clocks.borrow_mut().correct_estimate(&lease, node_time, self.get_time()) {
                        table.void_lock_leases();
                    }
                    if self.get_time() >= deadline {
                        break Err(call.create_timeout_error(connection.select_shard(call)));
                    }
                }
                Some(result) => break result,
                None => {}
            }
            match self.confirm_before(deadline).await {
                Ok(()) => call.max_timeout = deadline.saturating_sub(self.get_time()).max(ATTEMPT_TIMEOUT),
                Err(_) if call.may_have_executed() => {
                    break Err(call.create_timeout_error(connection.select_shard(call)));
                }
                Err(error) => break Err(error),
            }
        };
        (call.max_timeout, call.lease) = (max_timeout, None);
        result
    }
}

impl LockGroup {
    /// The buffer under whose delegation this client has granted itself locks.
    fn find_granting_buffer(&self) -> Option<Rc<Buffer>> {
        self.list_buffers().into_iter().find(|buffer| buffer.has_granted_locks())
    }

    fn get_registration_end(&self) -> Duration {
        self.get_registration().map_or(Duration::MAX, |_| self.registration_end.get())
    }

    /// The monotonic time before which no leader can have taken the locks.
    fn get_lease_end(&self) -> Duration {
        let delegation_end = self.find_granting_buffer().map_or(Duration::MAX, |buffer| buffer.get_delegation_end());
        delegation_end.min(self.get_registration_end())
    }
}

impl Buffer {
    /// Extends one lease of the locks of this file, or finds that they are lost.
    async fn confirm_locks(self: &Rc<Self>, timeout: Duration) -> Result<(), Error> {
        let group = self.get_locks();
        match group.find_granting_buffer() {
            Some(holder) if holder.get_delegation_end() <= self.get_time() => holder.confirm_epoch(timeout).await,
            _ => self.client.renew_registration(&group, timeout).await,
        }
    }

    /// Unlike an acquisition, it does not wait for a running return, whose commit can be waiting for the caller.
    async fn confirm_epoch(self: &Rc<Self>, timeout: Duration) -> Result<(), Error> {
        let (caller, epoch) = (Caller { client: self.get_writer(), mask: AccessMask::WRITE }, self.get_epoch());
        let (request, sent_at) =
            (Acquire { epoch, ..self.create_request(&caller, AccessLevel::Write) }, self.get_time());
        let reply = caller.client.send_query(Call::Acquire(request), timeout).await;
        match expect_reply!(reply.inspect_err(|&error| self.observe_error(error))?, Acquisition)? {
            _ if self.get_epoch() != epoch => {}
            // A fenced buffer keeps its locks until they are released.
            Acquisition::Granted(grant) => self.accept_grant(&grant, sent_at).unwrap_or_default(),
            Acquisition::Queued { .. } => {}
            Acquisition::Fenced => {
                // This buffer's own return can have ended the epoch, and stored the locks.
                let outcome = self.wait_until(|| !self.lock_state().access.is_returning());
                let _ = self
                    .client
                    .get_runtime()
                    .run_with_timeout(self.client.get_call_timeout().min(TRUSTED_LEASE), outcome)
                    .await;
                if self.get_epoch() == epoch {
                    self.lose_delegation();
                }
            }
        }
        Ok(())
    }

    /// The files with unsaved edits up to `last_number` that `jobs` have made under an exclusive lock of this file.
    fn list_guarded_buffers(&self, client: &Client, jobs: &Jobs, last_number: u64) -> Vec<Rc<Self>> {
        let (mut buffers, lock_number) = (client.list_savable_buffers(), self.get_locks().exclusive_lock_number.get());
        // This includes edits whose failure has been reported: they are retried for as long as their handle is open.
        buffers.retain(|buffer| {
            let state = buffer.lock_state();
            state.iter_batches().any(|batch| !batch.jobs.is_disjoint(jobs))
                && state.iter_batches().any(|batch| batch.first_number <= last_number)
                && state.iter_batches().any(|batch| batch.last_number > lock_number)
        });
        buffers
    }

    /// Call before `jobs` release an exclusive lock of this file, after the barrier that has followed the edit `last_number`. That
    /// can have skipped a file, or have ended at the error of another one.
    pub async fn save_guarded_edits(&self, client: &Client, jobs: &Jobs, last_number: u64) -> Result<(), Error> {
        let mut result = Ok(());
        for buffer in self.list_guarded_buffers(client, jobs, last_number) {
            match buffer.save_edits(client, false).await {
                Err(error) if error.is_outage() => return Err(error),
                saved => result = result.and(saved),
            }
        }
        result
    }

    /// What [`Self::save_guarded_edits`] has not saved must not be committed under the next lock, and so becomes a conflict copy.
    pub async fn reject_guarded_edits(&self, client: &Client, jobs: &Jobs, last_number: u64) {
        let unsaved = self.list_guarded_buffers(client, jobs, last_number);
        unsaved.iter().for_each(|buffer| buffer.reject_dependent_edits());
        unsaved.iter().for_each(|buffer| buffer.mark_unguarded_edits(jobs));
        // A running commit can still take effect.
        for buffer in &unsaved {
            buffer.wait_until(|| !buffer.is_committing.get() || !buffer.is_savable()).await;
        }
    }

    /// `jobs` have lost a lock, which can have guarded their edits of this file.
    pub(super) fn mark_unguarded_edits(self: &Rc<Self>, jobs: &Jobs) {
        self.lock_state().mark_unguarded_edits(jobs);
        let is_mapped = !self.lock_state().handles.list_mapping_jobs().is_disjoint(jobs);
        if is_mapped && self.may_have_stores() {
            let (buffer, activity) = (self.clone(), self.start_activity(Activity::UnguardedStores));
            self.client.get_runtime().spawn(async move {
                let _guards = (activity, buffer.lock_inodes().await, buffer.suspend_and_drop_pages().await);
                buffer.reject_unguarded_edits();
            });
        } else {
            self.reject_unguarded_edits();
        }
    }

    /// Call after a write-back, which cannot be refused.
    pub fn mark_unguarded_stores(&self) {
        let is_collecting = self.has_activity(|activity| activity == Activity::UnguardedStores);
        if is_collecting || !self.get_table().lost_locks.borrow().is_empty() {
            let mut state = self.lock_state();
            let jobs = state.handles.list_mapping_jobs();
            if is_collecting || self.get_table().check_locks_not_lost(&jobs).is_err() {
                state.mark_unguarded_edits(&jobs);
            }
        }
    }

    /// Returns whether the buffer had edits that were made under a lost lock, and that now become a conflict copy.
    pub fn reject_unguarded_edits(self: &Rc<Self>) -> bool {
        let is_unguarded = self.lock_state().iter_batches().any(|batch| batch.is_unguarded);
        let is_rejected = is_unguarded && self.is_savable() && !self.is_committing.get();
        if is_rejected && !self.try_discard_and_save_copy() {
            self.fence_and_save_copy();
        }
        is_rejected
    }
}
