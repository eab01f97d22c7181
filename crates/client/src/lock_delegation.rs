//! Saves the log writes of a process that locks and unlocks a file in quick succession, as SQLite does nine times in a commit.
//!
//! The claimant of such a file takes [all its locks](FileLock::DELEGATION) for a short time, and grants them itself. Another
//! client that meets this set waits until it is replaced by the exact one, so it gets the same results as without it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use pandofs_protocol::{Call, DELEGATION_TIME, LOCK_LEASE, LockOutcome};
use tokio::sync::Mutex;

use crate::error::expect_reply;
use crate::file_state::FileState;
use crate::mapping_claim::HeldClaim;
use crate::{Client, Error, File, FileLock, NamespaceError, ThreadId};

/// A lock that follows another within this time starts a delegation.
const BURST_TIME: Duration = Duration::from_millis(50);
/// No delegation starts for this long after another client has used the file.
const CONTENTION_TIME: Duration = Duration::from_secs(2);
/// One attempt waits this long for the delegation of another client, and then fails with [`UNRETURNED_DELEGATION`].
pub(crate) const RECALL_TIMEOUT: Duration = DELEGATION_TIME.saturating_mul(4);
pub(crate) const UNRETURNED_DELEGATION: Error = Error::Namespace(NamespaceError::ClaimantSilent);
const RECALL_INTERVAL: Duration = Duration::from_millis(20);

struct Tenure {
    end_time: Duration,
    /// The threads that have released a lock, and whose mappings are saved at the end.
    releasers: Vec<ThreadId>,
    /// Recalls arrive only while the claim is held.
    _claim: Rc<HeldClaim>,
    /// The set at the node must be replaced even if the last handle has gone.
    _state: Rc<FileState>,
}

#[derive(Default)]
pub(crate) struct Delegation {
    /// Held while the set at the node, or the tenure, can change. Its holder waits for no claimant that can wait for it.
    pub store_lock: Mutex<()>,
    tenure: RefCell<Option<Tenure>>,
    burst_end_time: Cell<Duration>,
    contention_end_time: Cell<Duration>,
}

impl Delegation {
    pub fn is_held(&self) -> bool {
        self.tenure.borrow().is_some()
    }

    pub fn record_release(&self, thread: ThreadId) {
        if let Some(tenure) = self.tenure.borrow_mut().as_mut().filter(|tenure| !tenure.releasers.contains(&thread)) {
            tenure.releasers.push(thread);
        }
    }

    /// For a holder that the node has evicted.
    pub fn forget_tenure(&self) {
        self.tenure.take();
    }

    fn has_expired(&self, now: Duration) -> bool {
        self.tenure.borrow().as_ref().is_some_and(|tenure| now >= tenure.end_time)
    }
}

impl File {
    /// Repeats `attempt` until another client has returned its delegation, or has lost it with its lease.
    pub(crate) async fn repeat_until_recalled<T>(
        &self,
        attempt: impl AsyncFn() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (runtime, thread) = (self.client.get_runtime(), self.get_caller().thread);
        let deadline = runtime.get_monotonic_time() + 2 * LOCK_LEASE;
        loop {
            match attempt().await {
                Err(UNRETURNED_DELEGATION) if runtime.get_monotonic_time() < deadline => self.set_thread(thread),
                result => return result,
            }
        }
    }
}

impl Client {
    /// Call under the store lock, before a lock is taken. A client without a cache must rely on no clock.
    pub(crate) async fn update_delegation(&self, state: &Rc<FileState>) -> Result<(), Error> {
        let (runtime, delegation) = (self.get_runtime(), &state.get_locks().delegation);
        let now = runtime.get_monotonic_time();
        let is_burst = now < delegation.burst_end_time.replace(now + BURST_TIME);
        if delegation.has_expired(now) {
            return self.end_tenure(state).await;
        }
        let is_needed = is_burst && !delegation.is_held() && now >= delegation.contention_end_time.get();
        let Some(claim) = state.find_claim().filter(|_| is_needed && self.shared.connection.cache.get().is_some())
        else {
            return Ok(());
        };
        if let LockOutcome::Conflict(_) = self.send_locks(state, FileLock::DELEGATION.into()).await? {
            delegation.contention_end_time.set(now + CONTENTION_TIME);
        } else if state.get_locks().get_registration().is_some() {
            delegation.tenure.replace(Some(Tenure {
                end_time: now + DELEGATION_TIME,
                releasers: Vec::new(),
                _claim: claim,
                _state: state.clone(),
            }));
            let (client, state) = (self.clone(), Rc::downgrade(state));
            runtime.spawn(async move {
                client.get_runtime().sleep(DELEGATION_TIME).await;
                let now = client.get_runtime().get_monotonic_time();
                if let Some(state) = state.upgrade().filter(|state| state.get_locks().delegation.has_expired(now)) {
                    client.return_delegation(&state).await.unwrap_or_default();
                }
            });
        }
        Ok(())
    }

    /// For a request of another client on the claim.
    pub(crate) async fn serve_recall(&self, state: &Rc<FileState>) {
        state.get_locks().delegation.contention_end_time.set(self.get_runtime().get_monotonic_time() + CONTENTION_TIME);
        self.return_delegation(state).await.unwrap_or_default();
    }

    /// An error has fenced the file, or left the node with too many locks, and so needs no further handling.
    pub(crate) async fn return_delegation(&self, state: &Rc<FileState>) -> Result<(), Error> {
        if !state.get_locks().delegation.is_held() {
            return Ok(());
        }
        let lock_state = state.get_locks();
        let _guard = lock_state.delegation.store_lock.lock().await;
        self.end_tenure(state).await
    }

    async fn end_tenure(&self, state: &Rc<FileState>) -> Result<(), Error> {
        let Some(tenure) = state.get_locks().delegation.tenure.take() else { return Ok(()) };
        let mut saved = Ok(());
        for &thread in &tenure.releasers {
            if saved.is_ok() {
                saved = self.with_thread(thread).commit_or_fence(state).await;
            }
        }
        if state.get_locks().get_registration().is_none() {
            return saved;
        }
        saved.and(self.send_locks(state, state.get_locks().list_held_locks()).await.map(drop))
    }

    /// A lock of another client that excludes `lock`. It waits for a delegation until `deadline`.
    pub(crate) async fn test_lock(
        &self,
        state: &FileState,
        lock: FileLock,
        deadline: Duration,
    ) -> Result<Option<FileLock>, Error> {
        loop {
            let registration = state.get_locks().get_registration();
            let inode = registration.map_or(state.get_inode(), |each| each.inode);
            let call = Call::TestLock {
                inode,
                holder: registration.map(|each| each.holder),
                lock,
                opened_at: state.opened_at,
                base: state.get_writer_base(),
            };
            match expect_reply!(self.send_call(call).await?, ConflictingLock)? {
                Some(conflict) if conflict.is_delegation() && self.get_runtime().get_monotonic_time() < deadline => {
                    self.get_runtime().sleep(RECALL_INTERVAL).await;
                }
                Some(conflict) if conflict.is_delegation() => return Err(UNRETURNED_DELEGATION),
                conflict => return Ok(conflict),
            }
        }
    }
}
