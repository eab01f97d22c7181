//! `flock` and `fcntl` locks, across the clients of one site.
//!
//! Taking a lock moves the file to its current version, and giving one up commits the edits first. So locks order the
//! data as well as the processes. While a file has locks, each commit names their holder, and fails if the node has
//! evicted it. The file is then *fenced*: its edits are discarded and its handles fail, but it can be opened again.
//!
//! The changes of one file run one at a time, each as a task that continues until its outcome is known. If the caller
//! has stopped waiting by then, the task gives back a lock that it took.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::future::join;
use pandofs_protocol::limits::MAX_LOCKS_PER_HOLDER;
use pandofs_protocol::{Call, LockHolder, LockOutcome, LockRegistration, SetLocks, VersionId};
use pandofs_transport::ShardId;
use tokio::sync::{Mutex, Notify, oneshot};

use crate::commit_group::STALL_TIME;
use crate::connection::{CALL_TIMEOUT, PendingCall};
use crate::dependencies::Trigger;
use crate::error::expect_reply;
use crate::file_state::FileState;
use crate::lock_delegation::{Delegation, RECALL_TIMEOUT, UNRETURNED_DELEGATION};
use crate::lock_set::LockSet;
use crate::remote_versions::{Mover, Writer};
use crate::{AccessMask, Client, Error, File, FileLock, Inode, LockOwner, LockRange, NamespaceError};

/// A fifth of the lease.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3);
/// A waiter polls the node. Its delay doubles between these bounds.
const MIN_POLL_DELAY: Duration = Duration::from_millis(2);
const MAX_POLL_DELAY: Duration = Duration::from_millis(200);
/// A change continues through an outage of this length.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(600);

/// Shared by the states of one inode, because the locks of an owner do not depend on the version that its handle reads.
#[derive(Default)]
pub(crate) struct LockState {
    states: RefCell<Vec<Weak<FileState>>>,
    held: RefCell<LockSet>,
    /// The ranges of `held`, by the id of the handle that locked each last. The kernel reuses the owner of a closed
    /// handle before it releases that handle.
    handle_locks: RefCell<BTreeMap<u64, LockSet>>,
    /// Set while `held` is not empty, and during a delegation.
    registration: Cell<Option<LockRegistration>>,
    /// The files to which the states have moved during `registration`, oldest first.
    successors: RefCell<Vec<Inode>>,
    /// Held during a change.
    change_lock: Mutex<()>,
    changed: Notify,
    pub delegation: Delegation,
}

impl LockState {
    pub fn add_state(&self, state: &Rc<FileState>) {
        let mut states = self.states.borrow_mut();
        states.retain(|other| other.strong_count() > 0);
        states.push(Rc::downgrade(state));
    }

    fn list_states(&self) -> Vec<Rc<FileState>> {
        self.states.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    fn fence_states(&self) {
        self.list_states().iter().for_each(|state| state.fence_handles());
    }

    pub fn has_handle_locks(&self, handle_id: u64) -> bool {
        self.handle_locks.borrow().contains_key(&handle_id)
    }

    /// `is_match` gets the id of the process that took a lock through the handle.
    pub fn has_process_lock(&self, handle_id: u64, is_match: impl Fn(u32) -> bool) -> bool {
        self.handle_locks.borrow().get(&handle_id).is_some_and(|locks| locks.0.iter().any(|lock| is_match(lock.pid)))
    }

    /// Whether a lock stands for all handles of its process. `is_match` gets the id of that.
    pub fn has_process_wide_lock(&self, is_match: impl Fn(u32) -> bool) -> bool {
        let is_process_wide = |lock: &FileLock| lock.is_exclusive || matches!(lock.owner, LockOwner::Fcntl(_));
        self.held.borrow().0.iter().any(|lock| is_process_wide(lock) && is_match(lock.pid))
    }

    /// Whether it has no lock, and no change is running.
    pub fn is_idle(&self) -> bool {
        self.registration.get().is_none()
            && self.change_lock.try_lock().is_ok()
            && self.delegation.store_lock.try_lock().is_ok()
    }

    pub fn record_successor(&self, inode: Inode) {
        self.successors.borrow_mut().extend(self.registration.get().and(Some(inode)));
    }

    /// The files through whose records the node finds the locks.
    pub fn list_locked_inodes(&self) -> Vec<Inode> {
        let list_inodes =
            |registration: LockRegistration| [&[registration.inode], &self.successors.borrow()[..]].concat();
        self.registration.get().map(list_inodes).unwrap_or_default()
    }

    /// The fencing token of a commit.
    pub fn get_registration(&self) -> Option<LockRegistration> {
        self.registration.get()
    }

    pub fn list_held_locks(&self) -> Vec<FileLock> {
        self.held.borrow().0.clone()
    }

    fn remove_from_handles(&self, owner: LockOwner, range: LockRange) {
        self.handle_locks.borrow_mut().retain(|_, locks| {
            locks.remove_range(owner, range);
            !locks.0.is_empty()
        });
    }
}

impl FileState {
    pub(crate) fn get_locks(&self) -> Rc<LockState> {
        self.locks.borrow().clone()
    }

    /// For a holder that the node has evicted, or will evict because its lease is no longer renewed.
    pub(crate) fn forget_locks(&self) {
        self.get_locks().held.take();
        self.get_locks().handle_locks.take();
        self.get_locks().registration.take();
        self.get_locks().delegation.forget_tenure();
        self.get_locks().changed.notify_waiters();
        self.get_locks().fence_states();
    }
}

impl File {
    /// Makes the states of this file, and no others, share their locks, after one has moved to another inode. A state that has
    /// locks keeps its own until it has released them.
    async fn share_locks(&self) -> Result<(), Error> {
        let (caller, state) = (self.get_caller(), &self.state);
        for other in caller.list_possible_siblings(state) {
            if state.get_locks().is_idle() && !other.get_locks().is_idle() {
                Box::pin(caller.locate_pair(state, &other)).await?;
            }
        }
        self.set_thread(caller.thread);
        let (own, siblings) = (state.get_locks(), caller.shared.files.list_states(state.get_inode()));
        if siblings.iter().any(|sibling| !Rc::ptr_eq(&sibling.get_locks(), &own))
            || own.list_states().iter().any(|other| other.get_inode() != state.get_inode())
        {
            let shared =
                siblings.iter().map(|each| each.get_locks()).find(|locks| !locks.is_idle()).unwrap_or_default();
            for sibling in siblings.iter().filter(|sibling| sibling.get_locks().is_idle()) {
                let previous = sibling.locks.replace(shared.clone());
                previous.states.borrow_mut().retain(|other| other.as_ptr() != Rc::as_ptr(sibling));
                shared.add_state(sibling);
            }
        }
        Ok(())
    }

    /// `F_GETLK`: a lock that would make [`Self::try_lock`] fail. Its `pid` is 0 if another client holds it.
    pub async fn find_conflicting_lock(&self, lock: FileLock) -> Result<Option<FileLock>, Error> {
        self.repeat_until_recalled(async || self.test_lock(lock).await).await
    }

    async fn test_lock(&self, lock: FileLock) -> Result<Option<FileLock>, Error> {
        self.share_locks().await?;
        if let Some(conflict) = self.state.get_locks().held.borrow().find_conflict(&lock) {
            return Ok(Some(conflict));
        }
        let deadline = self.client.get_runtime().get_monotonic_time() + RECALL_TIMEOUT;
        let conflict = self.client.test_lock(&self.state, lock, deadline).await?;
        Ok(conflict.map(|conflict| FileLock { pid: 0, ..conflict }))
    }

    /// Takes `lock` in place of what its owner holds in its range, or fails with [`Error::Locked`]. If the future is
    /// dropped, the lock is not taken. It is released, at the latest, with this handle, unless its owner has
    /// locked the range again through another one.
    pub async fn try_lock(&self, lock: FileLock) -> Result<(), Error> {
        self.repeat_until_recalled(async || self.attempt_lock(lock).await).await
    }

    /// The first step of a blocking call. Returns `false` if [`Self::wait_for_lock`] must follow.
    pub async fn take_free_lock(&self, lock: FileLock) -> Result<bool, Error> {
        match self.attempt_lock(lock).await {
            Err(Error::Locked | Error::Unavailable { .. } | UNRETURNED_DELEGATION) => Ok(false),
            result => result.map(|()| true),
        }
    }

    async fn attempt_lock(&self, lock: FileLock) -> Result<(), Error> {
        if !lock.range.is_valid() {
            return Err(NamespaceError::InvalidArgument.into());
        }
        self.share_locks().await?;
        let (client, state, access) = (self.get_caller(), self.state.clone(), self.access);
        let writer = self.writer.clone();
        let (sender, receiver) = oneshot::channel();
        self.client.get_runtime().spawn(async move {
            let lock_state = state.get_locks();
            let _guard = lock_state.change_lock.lock().await;
            if sender.is_closed() {
                return;
            }
            let previous = state.get_locks().held.borrow().clone();
            let result = client.take_lock(&state, lock, access, writer.as_ref()).await;
            let restore_locks = async || {
                let lock_state = state.get_locks();
                let _guard = lock_state.delegation.store_lock.lock().await;
                // This fails only if `lock` was a downgrade, and another client has taken the range since.
                let _ = client.store_locks(&state, previous).await;
            };
            if let Err(error) = result {
                restore_locks().await;
                return drop(sender.send(Err(error)));
            }
            let (acknowledgement, acknowledged) = oneshot::channel();
            drop(sender.send(Ok(acknowledgement)));
            if acknowledged.await.is_err() {
                restore_locks().await;
            }
        });
        let result = self.wait_for_change(receiver).await;
        let acknowledgement = result.unwrap_or(Err(Error::Unavailable { shard: self.get_home_shard() }))?;
        self.state.get_locks().remove_from_handles(lock.owner, lock.range);
        self.state.get_locks().handle_locks.borrow_mut().entry(self.id).or_default().insert_lock(lock);
        let _ = acknowledgement.send(());
        Ok(())
    }

    /// Like [`Self::try_lock`], but waits for other owners and for a quorum. Waiters are served in no particular order,
    /// and deadlocks are not detected.
    pub async fn wait_for_lock(&self, lock: FileLock) -> Result<(), Error> {
        let (runtime, mut delay) = (self.client.get_runtime(), MIN_POLL_DELAY);
        let thread = self.get_caller().thread;
        loop {
            self.set_thread(thread);
            match self.attempt_lock(lock).await {
                // `flock` upgrades a lock by releasing it first, so that two upgrades do not deadlock.
                Err(Error::Locked) if lock.is_exclusive && matches!(lock.owner, LockOwner::Flock(_)) => {
                    self.set_thread(thread);
                    self.unlock_range(lock.owner, lock.range).await?;
                }
                Err(Error::Locked | Error::Unavailable { .. } | UNRETURNED_DELEGATION) => {}
                result => return result,
            }
            loop {
                let jitter = delay.mul_f64((runtime.generate_random() % 1024) as f64 / 1024.0);
                let _ = runtime.run_with_timeout(jitter, self.state.get_locks().changed.notified()).await;
                delay = (delay * 2).min(MAX_POLL_DELAY);
                if !matches!(self.find_conflicting_lock(lock).await, Ok(Some(_))) {
                    break;
                }
            }
        }
    }

    /// Commits the edits, and then releases what `owner` holds in `range`. If they cannot be saved, the file is fenced.
    pub async fn unlock_range(&self, owner: LockOwner, range: LockRange) -> Result<(), Error> {
        self.share_locks().await?;
        let is_held = self.state.get_locks().held.borrow().has_owner(owner);
        self.wait_for_release(is_held.then(|| self.start_unlock(move |_| vec![(owner, range)]))).await
    }

    /// Releases all locks of `owner`, whichever handle took them, as closing any descriptor of a file does.
    pub async fn release_owner(&self, owner: LockOwner) -> Result<(), Error> {
        self.unlock_range(owner, LockRange::WHOLE_FILE).await
    }

    /// Releases the ranges that were last locked through this handle.
    pub async fn release_locks(&self) -> Result<(), Error> {
        let result = self.wait_for_release(self.start_handle_unlock()).await;
        // A delegation would keep the claim.
        result.and(self.wait_for_release(self.start_delegation_return()).await)
    }

    /// Runs `release`, and then `sync`. After `STALL_TIME` they run concurrently, so that their timeouts do not add up.
    pub async fn run_release<R: Future, S: Future>(&self, release: R, sync: S) -> (R::Output, S::Output) {
        let mut release = pin!(release);
        match self.client.get_runtime().run_with_timeout(STALL_TIME, &mut release).await {
            Ok(released) => (released, sync.await),
            Err(_) => Box::pin(join(release, sync)).await,
        }
    }

    /// Like [`Self::release_locks`], for locks on which their owners still rely. It fences the file if there are any.
    pub async fn revoke_locks(&self) -> Result<(), Error> {
        if self.has_locks() {
            self.state.get_locks().fence_states();
        }
        self.release_locks().await
    }

    pub(crate) fn has_locks(&self) -> bool {
        self.state.get_locks().has_handle_locks(self.id)
    }

    /// Returns `None` unless there is a delegation, and this handle shares its claim.
    pub(crate) fn start_delegation_return(&self) -> Option<oneshot::Receiver<Result<(), Error>>> {
        if self.claim.is_none() || !self.state.get_locks().delegation.is_held() {
            return None;
        }
        let (client, state, (sender, receiver)) = (self.get_caller(), self.state.clone(), oneshot::channel());
        self.client
            .get_router()
            .spawn_cleanup(async move { sender.send(client.return_delegation(&state).await).unwrap_or_default() });
        Some(receiver)
    }

    /// Returns `None` if no range was last locked through this handle.
    pub(crate) fn start_handle_unlock(&self) -> Option<oneshot::Receiver<Result<(), Error>>> {
        let id = self.id;
        let list_ranges = move |state: &LockState| {
            let locks = state.handle_locks.borrow_mut().remove(&id).unwrap_or_default();
            locks.0.iter().map(|lock| (lock.owner, lock.range)).collect()
        };
        self.has_locks().then(|| self.start_unlock(list_ranges))
    }

    /// `list_ranges` runs after all earlier changes.
    fn start_unlock(
        &self,
        list_ranges: impl FnOnce(&LockState) -> Vec<(LockOwner, LockRange)> + 'static,
    ) -> oneshot::Receiver<Result<(), Error>> {
        let (client, state, (sender, receiver)) = (self.get_caller(), self.state.clone(), oneshot::channel());
        self.client.get_router().spawn_cleanup(async move {
            let lock_state = state.get_locks();
            let _guard = lock_state.change_lock.lock().await;
            let _store_guard = lock_state.delegation.store_lock.lock().await;
            let saved = client.commit_or_fence(&state).await;
            let mut locks = state.get_locks().held.borrow().clone();
            for (owner, range) in list_ranges(&state.get_locks()) {
                locks.remove_range(owner, range);
                state.get_locks().remove_from_handles(owner, range);
            }
            let _ = sender.send(saved.and(client.store_locks(&state, locks).await.map(drop)));
        });
        receiver
    }

    async fn wait_for_release(&self, receiver: Option<oneshot::Receiver<Result<(), Error>>>) -> Result<(), Error> {
        let Some(receiver) = receiver else { return Ok(()) };
        self.wait_for_change(receiver).await.unwrap_or(Err(Error::OutcomeUnknown { shard: self.get_home_shard() }))
    }

    /// Returns `None` after the timeout of a call.
    async fn wait_for_change<T>(&self, receiver: oneshot::Receiver<Result<T, Error>>) -> Option<Result<T, Error>> {
        self.client.get_runtime().run_with_timeout(CALL_TIMEOUT, receiver).await.ok()?.ok()
    }

    fn get_home_shard(&self) -> ShardId {
        self.client.get_home_shard(self.state.get_inode())
    }
}

/// The changes run under the change lock and the store lock. A delegation ends under only the latter.
impl Client {
    async fn take_lock(
        &self,
        state: &Rc<FileState>,
        lock: FileLock,
        access: AccessMask,
        writer: Option<&Rc<Writer>>,
    ) -> Result<(), Error> {
        let lock_state = state.get_locks();
        let guard = lock_state.delegation.store_lock.lock().await;
        let mut locks = state.get_locks().held.borrow().clone();
        if locks.find_conflict(&lock).is_some() {
            return Err(Error::Locked);
        }
        self.update_delegation(state).await?;
        if locks.is_downgraded_by(&lock) {
            self.commit_or_fence(state).await?;
        }
        state.check_not_fenced()?;
        // What was read under an earlier lock must stay valid.
        let is_first_lock = locks.0.is_empty();
        locks.insert_lock(lock);
        let granted_version = self.store_locks(state, locks).await?;
        drop(guard);
        if state.writer_count.get() > 0 && !state.get_locks().delegation.is_held() {
            self.wait_for_truncation(state).await?;
        }
        // Another client can have written without a lock, also to a mapping, for whose stores this call waits.
        let version = match self.fetch_attributes(state.get_inode(), false).await {
            Err(error) if error.is_not_found() => None,
            result => result?.version,
        };
        if [granted_version, version].into_iter().flatten().any(|version| version != state.get_base_version()) {
            let current = self.refresh_state(state, access).await?;
            if current.is_some() && is_first_lock {
                self.follow_remote_write(state, Mover::Locker(writer)).await?;
            }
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
        state.get_locks().delegation.record_release(self.thread);
        let trigger = if state.get_locks().delegation.is_held() { Trigger::Edit } else { Trigger::Call };
        let commit = async || {
            self.commit_earlier_edits(trigger).await?;
            for other in
                state.get_locks().list_states().iter().filter(|other| other.id != state.id && other.is_savable())
            {
                self.commit_edits(other, trigger).await?;
            }
            self.commit_edits(state, trigger).await
        };
        self.repeat_call(state, commit).await.inspect_err(|_| state.get_locks().fence_states())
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
                return result;
            } else if runtime.get_monotonic_time() >= deadline {
                state.forget_locks();
                return result;
            }
            runtime.sleep(MAX_POLL_DELAY).await;
        }
    }

    /// Replaces the set of held locks. Returns the file's current version, if the node has reported it.
    async fn store_locks(&self, state: &Rc<FileState>, locks: LockSet) -> Result<Option<VersionId>, Error> {
        if locks == *state.get_locks().held.borrow() {
            return Ok(None);
        } else if locks.0.len() > MAX_LOCKS_PER_HOLDER {
            return Err(NamespaceError::TooManyLocks.into());
        }
        let (runtime, mut version) = (self.get_runtime(), None);
        let deadline = runtime.get_monotonic_time() + RECALL_TIMEOUT;
        while !state.get_locks().delegation.is_held() {
            match self.send_locks(state, locks.0.clone()).await? {
                LockOutcome::Granted { version: current, .. } => {
                    version = current;
                    break;
                }
                LockOutcome::Conflict(lock) if lock.is_delegation() => {
                    self.test_lock(state, lock, deadline).await?;
                }
                LockOutcome::Conflict(_) => return Err(Error::Locked),
            }
        }
        if state.get_locks().registration.get().is_some() {
            state.get_locks().held.replace(locks);
        }
        state.get_locks().changed.notify_waiters();
        Ok(version)
    }

    /// Replaces the set that the node has.
    pub(crate) async fn send_locks(&self, state: &Rc<FileState>, locks: Vec<FileLock>) -> Result<LockOutcome, Error> {
        let current = state.get_locks().registration.get();
        if current.is_none() {
            state.check_not_fenced()?;
        }
        let LockRegistration { inode, holder } = current.unwrap_or_else(|| LockRegistration {
            inode: state.get_inode(),
            holder: LockHolder(self.get_runtime().generate_random()),
        });
        if locks.is_empty() {
            // A commit or a renewal that overtakes the release must not take it for an eviction.
            state.get_locks().registration.take();
            state.get_locks().held.take();
        }
        let request = SetLocks {
            inode,
            holder,
            is_new_holder: current.is_none(),
            opened_at: state.opened_at,
            base: state.get_writer_base(),
            locks,
        };
        let mut call = PendingCall::new(self.credentials.clone(), Call::SetLocks(request));
        let result = self.repeat_call(state, async || self.shared.connection.send_call(&mut call).await).await;
        let reply = result.inspect_err(|&error| state.observe_error(error))?;
        let outcome = expect_reply!(reply, Locks)?;
        if let (LockOutcome::Granted { inode, .. }, None) = (outcome, current) {
            let registration = LockRegistration { inode, holder };
            state.get_locks().registration.set(Some(registration));
            state.get_locks().successors.take();
            self.get_runtime().spawn(self.clone().renew_lease(Rc::downgrade(&state.get_locks()), registration));
        }
        Ok(outcome)
    }

    async fn renew_lease(self, locks: Weak<LockState>, registration: LockRegistration) {
        let get_registered_state =
            || locks.upgrade().filter(|locks| locks.registration.get() == Some(registration))?.list_states().pop();
        self.get_runtime().sleep(RENEWAL_INTERVAL).await;
        while let Some(inode) = get_registered_state().and_then(|state| state.get_locks().list_locked_inodes().pop()) {
            let holder = registration.holder;
            match (self.send_call(Call::RenewLocks { inode, holder }).await, get_registered_state()) {
                (Err(Error::Unavailable { .. }), _) => continue,
                (Err(error), Some(state)) => state.observe_error(error),
                _ => {}
            }
            self.get_runtime().sleep(RENEWAL_INTERVAL).await;
        }
    }
}
