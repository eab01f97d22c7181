//! `flock` and `fcntl` locks, across the clients of one site.
//!
//! Taking a lock moves the file to its current version, and giving one up commits the edits first. So locks order the
//! data as well as the processes. While a file has locks, each commit names their holder, and fails if the node has
//! evicted it. The file is then *fenced*: its edits are discarded and its handles fail, but it can be opened again.
//!
//! The changes of one file run one at a time, each as a task that continues until its outcome is known. If the caller
//! has stopped waiting by then, the task gives back a lock that it took.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use pandofs_protocol::limits::MAX_LOCKS_PER_HOLDER;
use pandofs_protocol::{Call, LockHolder, LockOutcome, LockRegistration, SetLocks, ShardMap, VersionId};
use pandofs_transport::ShardId;
use tokio::sync::{Mutex, Notify, oneshot};

use crate::connection::{CALL_TIMEOUT, PendingCall};
use crate::dependencies::Trigger;
use crate::error::expect_reply;
use crate::file_state::FileState;
use crate::lock_delegation::{Delegation, RECALL_TIMEOUT};
use crate::lock_set::LockSet;
use crate::{AccessMask, Client, Error, File, FileLock, LockOwner, LockRange, NamespaceError};

/// A fifth of the lease.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3);
/// A waiter polls the node. Its delay doubles between these bounds.
const MIN_POLL_DELAY: Duration = Duration::from_millis(2);
const MAX_POLL_DELAY: Duration = Duration::from_millis(200);
/// A change continues through an outage of this length.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct LockState {
    held: RefCell<LockSet>,
    /// Set while `held` is not empty, and during a delegation.
    registration: Cell<Option<LockRegistration>>,
    /// Held during a change.
    change_lock: Mutex<()>,
    changed: Notify,
    pub delegation: Delegation,
}

impl LockState {
    /// The fencing token of a commit.
    pub fn get_registration(&self) -> Option<LockRegistration> {
        self.registration.get()
    }

    pub fn list_held_locks(&self) -> Vec<FileLock> {
        self.held.borrow().0.clone()
    }
}

impl FileState {
    /// For a holder that the node has evicted, or will evict because its lease is no longer renewed.
    pub(crate) fn forget_locks(&self) {
        self.locks.held.take();
        self.locks.registration.take();
        self.locks.delegation.forget_tenure();
        self.locks.changed.notify_waiters();
        self.fence_handles();
    }
}

impl File {
    /// `F_GETLK`: a lock that would make [`Self::try_lock`] fail. Its `pid` is 0 if another client holds it.
    pub async fn find_conflicting_lock(&self, lock: FileLock) -> Result<Option<FileLock>, Error> {
        if let Some(conflict) = self.state.locks.held.borrow().find_conflict(&lock) {
            return Ok(Some(conflict));
        }
        let deadline = self.client.get_runtime().get_monotonic_time() + RECALL_TIMEOUT;
        let conflict = self.client.test_lock(&self.state, lock, deadline).await?;
        Ok(conflict.map(|conflict| FileLock { pid: 0, ..conflict }))
    }

    /// Takes `lock` in place of what its owner holds in its range, or fails with [`Error::Locked`]. If the future is
    /// dropped, the lock is not taken. The owner's locks are released, at the latest, with this handle.
    pub async fn try_lock(&self, lock: FileLock) -> Result<(), Error> {
        if !lock.range.is_valid() {
            return Err(NamespaceError::InvalidArgument.into());
        }
        let (client, state, access) = (self.get_caller(), self.state.clone(), self.access);
        let (sender, receiver) = oneshot::channel();
        self.client.get_runtime().spawn(async move {
            let _guard = state.locks.change_lock.lock().await;
            if sender.is_closed() {
                return;
            }
            let previous = state.locks.held.borrow().clone();
            let result = client.take_lock(&state, lock, access).await;
            if result.is_err() || sender.is_closed() {
                let _guard = state.locks.delegation.store_lock.lock().await;
                // This fails only if `lock` was a downgrade, and another client has taken the range since.
                let _ = client.store_locks(&state, previous).await;
            }
            let _ = sender.send(result);
        });
        if !self.lock_owners.borrow().contains(&lock.owner) {
            self.lock_owners.borrow_mut().push(lock.owner);
        }
        self.wait_for_change(receiver).await.unwrap_or(Err(Error::Unavailable { shard: self.get_home_shard() }))
    }

    /// Like [`Self::try_lock`], but waits for other owners and for a quorum. Waiters are served in no particular order,
    /// and deadlocks are not detected.
    pub async fn wait_for_lock(&self, lock: FileLock) -> Result<(), Error> {
        let (runtime, mut delay) = (self.client.get_runtime(), MIN_POLL_DELAY);
        loop {
            match self.try_lock(lock).await {
                Err(Error::Locked | Error::Unavailable { .. }) => {}
                result => return result,
            }
            // `flock` converts a lock by releasing it first, so that two upgrades do not deadlock.
            if matches!(lock.owner, LockOwner::Flock(_)) {
                self.unlock_range(lock.owner, lock.range).await?;
            }
            loop {
                let jitter = delay.mul_f64((runtime.generate_random() % 1024) as f64 / 1024.0);
                let _ = runtime.run_with_timeout(jitter, self.state.locks.changed.notified()).await;
                delay = (delay * 2).min(MAX_POLL_DELAY);
                if !matches!(self.find_conflicting_lock(lock).await, Ok(Some(_))) {
                    break;
                }
            }
        }
    }

    /// Commits the edits, and then releases what `owner` holds in `range`. If they cannot be saved, the file is fenced.
    pub async fn unlock_range(&self, owner: LockOwner, range: LockRange) -> Result<(), Error> {
        let Some(receiver) = self.start_unlock(owner, range) else { return Ok(()) };
        self.wait_for_change(receiver).await.unwrap_or(Err(Error::OutcomeUnknown { shard: self.get_home_shard() }))
    }

    /// Releases all locks of `owner`, whichever handle took them, as closing any descriptor of a file does.
    pub async fn release_owner(&self, owner: LockOwner) -> Result<(), Error> {
        self.lock_owners.borrow_mut().retain(|each| *each != owner);
        self.unlock_range(owner, LockRange::WHOLE_FILE).await
    }

    /// Releases the owners that took a lock through this handle.
    pub async fn release_locks(&self) -> Result<(), Error> {
        let mut result = Ok(());
        for owner in self.lock_owners.take() {
            result = result.and(self.unlock_range(owner, LockRange::WHOLE_FILE).await);
        }
        // It would keep the claim.
        let Some(receiver) = self.start_delegation_return() else { return result };
        result.and(
            self.wait_for_change(receiver).await.unwrap_or(Err(Error::OutcomeUnknown { shard: self.get_home_shard() })),
        )
    }

    /// Returns `None` unless there is a delegation, and this handle shares its claim.
    pub(crate) fn start_delegation_return(&self) -> Option<oneshot::Receiver<Result<(), Error>>> {
        if self.claim.is_none() || !self.state.locks.delegation.is_held() {
            return None;
        }
        let (client, state, (sender, receiver)) = (self.get_caller(), self.state.clone(), oneshot::channel());
        self.client
            .get_runtime()
            .spawn(async move { sender.send(client.return_delegation(&state).await).unwrap_or_default() });
        Some(receiver)
    }

    /// Returns `None` if `owner` holds nothing.
    pub(crate) fn start_unlock(
        &self,
        owner: LockOwner,
        range: LockRange,
    ) -> Option<oneshot::Receiver<Result<(), Error>>> {
        if !self.state.locks.held.borrow().has_owner(owner) {
            return None;
        }
        let (client, state, (sender, receiver)) = (self.get_caller(), self.state.clone(), oneshot::channel());
        self.client.get_runtime().spawn(async move {
            let _guard = state.locks.change_lock.lock().await;
            let _store_guard = state.locks.delegation.store_lock.lock().await;
            let saved = client.commit_or_fence(&state).await;
            let mut locks = state.locks.held.borrow().clone();
            locks.remove_range(owner, range);
            let _ = sender.send(saved.and(client.store_locks(&state, locks).await.map(drop)));
        });
        Some(receiver)
    }

    /// Returns `None` after the timeout of a call.
    async fn wait_for_change(&self, receiver: oneshot::Receiver<Result<(), Error>>) -> Option<Result<(), Error>> {
        self.client.get_runtime().run_with_timeout(CALL_TIMEOUT, receiver).await.ok()?.ok()
    }

    fn get_home_shard(&self) -> ShardId {
        ShardMap::new(&self.client.get_router().layout).get_home_shard(self.state.get_inode())
    }
}

/// The changes run under the change lock and the store lock. A delegation ends under only the latter.
impl Client {
    async fn take_lock(&self, state: &Rc<FileState>, lock: FileLock, access: AccessMask) -> Result<(), Error> {
        let guard = state.locks.delegation.store_lock.lock().await;
        let mut locks = state.locks.held.borrow().clone();
        if locks.find_conflict(&lock).is_some() {
            return Err(Error::Locked);
        }
        self.update_delegation(state).await?;
        if locks.is_downgraded_by(&lock) {
            self.commit_or_fence(state).await?;
        }
        state.check_not_fenced()?;
        locks.insert_lock(lock);
        let (mut version, is_delegated) = (self.store_locks(state, locks).await?, state.locks.delegation.is_held());
        drop(guard);
        if is_delegated {
            // Another client can have written without a lock.
            version = match self.fetch_attributes(state.get_inode(), false).await {
                Err(error) if error.is_not_found() => None,
                result => result?.version,
            };
        }
        if version.is_some_and(|version| version != state.get_base_version()) {
            self.refresh_state(state, access).await?;
        }
        state.pages.wait_for_invalidation().await;
        // A lock can guard other files, such as the log of a database. They must be at least as new as this one.
        match self.shared.process_model.get() {
            Some(model) => model.refresh_open_files(self.thread, state.id).await,
            None => Ok(()),
        }
    }

    /// Edits that were made under a lock must not be committed after its release, so they are saved now or never.
    /// The release also tells the next holder that the edits of other files are saved.
    /// During a delegation the next holder is on this client, and shares its mappings, so those are left to its end.
    pub(crate) async fn commit_or_fence(&self, state: &Rc<FileState>) -> Result<(), Error> {
        state.locks.delegation.record_release(self.thread);
        let trigger = if state.locks.delegation.is_held() { Trigger::Edit } else { Trigger::Call };
        let commit = async || {
            self.commit_earlier_edits(trigger).await?;
            self.commit_edits(state, trigger).await
        };
        self.repeat_call(state, commit).await.inspect_err(|_| state.fence_handles())
    }

    /// Repeats `send` until it has an outcome. If it gets none, the locks are left to expire: unlike a release, the
    /// eviction of their holder also stops an attempt that is still on its way.
    async fn repeat_call<T>(
        &self,
        state: &FileState,
        mut send: impl AsyncFnMut() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let runtime = self.get_runtime();
        let deadline = runtime.get_monotonic_time() + CHANGE_TIMEOUT;
        loop {
            let result = send().await;
            if !matches!(result, Err(Error::Unavailable { .. } | Error::OutcomeUnknown { .. })) {
                return result.inspect_err(|error| state.observe_error(*error));
            } else if runtime.get_monotonic_time() >= deadline {
                state.forget_locks();
                return result;
            }
            runtime.sleep(MAX_POLL_DELAY).await;
        }
    }

    /// Replaces the set of held locks. Returns the file's current version, if the node has reported it.
    async fn store_locks(&self, state: &Rc<FileState>, locks: LockSet) -> Result<Option<VersionId>, Error> {
        if locks == *state.locks.held.borrow() {
            return Ok(None);
        } else if locks.0.len() > MAX_LOCKS_PER_HOLDER {
            return Err(NamespaceError::TooManyLocks.into());
        }
        let (runtime, mut version) = (self.get_runtime(), None);
        let deadline = runtime.get_monotonic_time() + RECALL_TIMEOUT;
        while !state.locks.delegation.is_held() {
            match self.send_locks(state, locks.0.clone()).await? {
                LockOutcome::Granted { version: current, .. } => {
                    version = current;
                    break;
                }
                LockOutcome::Conflict(lock) if lock.is_delegation() && runtime.get_monotonic_time() < deadline => {
                    self.test_lock(state, lock, deadline).await?;
                }
                LockOutcome::Conflict(_) => return Err(Error::Locked),
            }
        }
        if state.locks.registration.get().is_some() {
            state.locks.held.replace(locks);
        }
        state.locks.changed.notify_waiters();
        Ok(version)
    }

    /// Replaces the set that the node has.
    pub(crate) async fn send_locks(&self, state: &Rc<FileState>, locks: Vec<FileLock>) -> Result<LockOutcome, Error> {
        let current = state.locks.registration.get();
        if current.is_none() {
            state.check_not_fenced()?;
        }
        let LockRegistration { inode, holder } = current.unwrap_or_else(|| LockRegistration {
            inode: state.get_inode(),
            holder: LockHolder(self.get_runtime().generate_random()),
        });
        if locks.is_empty() {
            // A commit or a renewal that overtakes the release must not take it for an eviction.
            state.locks.registration.take();
            state.locks.held.take();
        }
        let request = SetLocks { inode, holder, is_new_holder: current.is_none(), locks };
        let mut call = PendingCall::new(self.credentials.clone(), Call::SetLocks(request));
        let reply = self.repeat_call(state, async || self.shared.connection.send_call(&mut call).await).await?;
        let outcome = expect_reply!(reply, Locks)?;
        if let (LockOutcome::Granted { inode, .. }, None) = (outcome, current) {
            let registration = LockRegistration { inode, holder };
            state.locks.registration.set(Some(registration));
            self.get_runtime().spawn(self.clone().renew_lease(Rc::downgrade(state), registration));
        }
        Ok(outcome)
    }

    async fn renew_lease(self, state: Weak<FileState>, registration: LockRegistration) {
        let get_registered_state =
            || state.upgrade().filter(|state| state.locks.registration.get() == Some(registration));
        let LockRegistration { inode, holder } = registration;
        self.get_runtime().sleep(RENEWAL_INTERVAL).await;
        while get_registered_state().is_some() {
            match (self.send_call(Call::RenewLocks { inode, holder }).await, get_registered_state()) {
                (Err(Error::Unavailable { .. }), _) => continue,
                (Err(error), Some(state)) => state.observe_error(error),
                _ => {}
            }
            self.get_runtime().sleep(RENEWAL_INTERVAL).await;
        }
    }
}
