//! Runs the body of a local transaction until it has all its locks and rows, then commits it.
//!
//! A transaction that holds locks waits only briefly for another one, and never for a job, which rules out lasting
//! deadlocks. Otherwise it releases everything, queues for the contended lock, and starts again with that lock held.
//! That inverts its order of locks. So it waits less for those that the body takes earlier, and loses the resulting deadlocks.
//! Otherwise the queues of two locks would keep refilling each other. If jobs keep restarting it, it gets [priority](super::priority).
//!
//! It also queues without locks while too many others are joining a remote shard. The queue would otherwise form at that
//! shard, where locks expire and commits are recovered after fixed times, and an overload would end all progress.

use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_runtime::codec::{decode, encode};
use pandofs_runtime::pending_calls::mark_blocked;
use pandofs_runtime::{count, probe};
use pandofs_transport::ShardId;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;

use super::TransactionManager;
use crate::shard::command::{Effects, TransactionId};
use crate::shard::leader::Leader;
use crate::transaction::body::{Access, Branch, Query};
use crate::transaction::participant::{LockWait, ParticipantReply, ParticipantRequest};
use crate::transaction::priority::Priority;
use crate::{Interrupt, RequestId, Shards, StoreError, Transaction};

const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a transaction waits for another shard to get a leader. It ends before the client's attempt does, which would
/// leave the client with an unknown outcome.
const LEADER_TIMEOUT: Duration = Duration::from_millis(300);
const QUEUED_WAIT: LockWait = LockWait { timeout: Duration::from_millis(700), may_wait_for_job: true };
/// The wait for a lock while others are held is between this value and twice it, so that one side of a deadlock wins.
const BRIEF_WAIT_MICROS: u64 = 10_000;
/// That wait doubles with each restart up to this, so that a transaction that needs many busy locks gets them all.
const MAX_BRIEF_WAIT_MICROS: u64 = 160_000;
/// Shortens the wait for a lock that precedes the one for which the attempt has queued.
const INVERTED_WAIT_DIVISOR: u64 = 4;
/// Only for a counter.
const SLOW_CALL_TIME: Duration = Duration::from_millis(25);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The transactions of one coordinating shard that can wait for the first reply of one remote shard.
const JOIN_WINDOW_SIZE: usize = 64;

/// Indexed by the remote shard.
pub(crate) struct JoinWindows(Vec<Arc<Semaphore>>);

impl JoinWindows {
    pub fn new(shards: &Shards) -> Self {
        Self(shards.router.layout.list_shards().map(|_| Arc::new(Semaphore::new(JOIN_WINDOW_SIZE))).collect())
    }

    fn get_window(&self, shard: ShardId) -> Arc<Semaphore> {
        self.0[shard.to_index()].clone()
    }
}

/// What the next attempt waits for, before it takes any other lock.
enum Contention {
    /// With the job that has held or awaited the lock, if any.
    Lock(ShardId, Access, Option<TransactionId>),
    JoinWindow(ShardId),
}

enum Failure {
    Contended(Contention),
    NoLeader,
    Error(StoreError),
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        Self::Error(error)
    }
}

impl TransactionManager {
    /// Runs `body` as one strictly serializable transaction, coordinated by this node, which must lead `shard`. The body
    /// runs many times, and must have no effect other than through its argument. Its result is recorded with the writes,
    /// and is returned again for a repeated `request`; that includes results that describe a refusal.
    pub async fn run_transaction<T: Serialize + DeserializeOwned>(
        &self,
        shard: ShardId,
        request: RequestId,
        mut body: impl FnMut(&mut Transaction) -> Result<T, Interrupt>,
    ) -> Result<T, StoreError> {
        if request.shard.0 > self.shards.router.layout.data_shard_count {
            return Err(StoreError::InvalidRequest);
        }
        let leader = self.shards.get_leader(shard)?;
        if leader.streams.directive.borrow().is_refused {
            return Err(StoreError::SiteRefused);
        }
        let running = self.running_requests.start_request(&leader, request, TRANSACTION_TIMEOUT).await;
        let running = running.ok_or(StoreError::OutcomeUnknown)?;
        // The first transaction of a repeated request has queued, and has normally left a reply.
        if !running.is_repetition {
            leader.admission.wait_for_turn(&*leader.runtime).await;
            self.start_queue.wait_for_turn().await;
        }
        self.shards.consensus.wait_for_capacity().await;
        let start = leader.runtime.get_monotonic_time();
        let get_elapsed_time = || leader.runtime.get_monotonic_time() - start;
        let (mut contention, mut has_queued, mut is_outcome_unknown) = (None, false, false);
        let (mut wait_micros, mut priority) = (BRIEF_WAIT_MICROS, Priority::new(self));
        let is_expired = || {
            let time = get_elapsed_time();
            time >= TRANSACTION_TIMEOUT && start + time >= running.get_last_arrival() + TRANSACTION_TIMEOUT
        };
        while leader.check_active().is_ok() && !is_expired() {
            let mut transaction = self.begin_transaction(&leader);
            has_queued |= matches!(contention, Some(Contention::JoinWindow(_)));
            transaction.may_exceed_windows = has_queued || contention.is_some();
            match transaction.execute(request, contention.take(), wait_micros, &mut priority, &mut body).await {
                Ok(value) => {
                    count!("calls");
                    count!("calls.time_us", time: get_elapsed_time());
                    count!("calls.slow", get_elapsed_time() > SLOW_CALL_TIME);
                    return Ok(value);
                }
                Err(Failure::Contended(cause)) => {
                    count!("calls.restarts");
                    drop(transaction);
                    if let Contention::Lock(_, _, job) = cause {
                        count!("calls.restarts_by_job", job.is_some());
                        Box::pin(priority.record_restart(leader.shard, job)).await;
                    }
                    contention = Some(cause);
                    wait_micros = MAX_BRIEF_WAIT_MICROS.min(2 * wait_micros);
                }
                Err(Failure::Error(error @ (StoreError::InvalidRequest | StoreError::RequestExpired))) => {
                    return Err(error);
                }
                Err(Failure::NoLeader) if get_elapsed_time() >= LEADER_TIMEOUT => break,
                Err(failure) => {
                    is_outcome_unknown |= matches!(failure, Failure::Error(StoreError::OutcomeUnknown));
                    drop(transaction);
                    priority.release();
                    leader.runtime.sleep_with_jitter(RETRY_DELAY).await;
                }
            }
        }
        Err(if is_outcome_unknown { StoreError::OutcomeUnknown } else { StoreError::Aborted })
    }

    fn begin_transaction<'a>(&'a self, coordinator: &'a Rc<Leader>) -> Transaction<'a> {
        Transaction {
            manager: self,
            coordinator,
            id: self.generate_id(),
            timestamp: 0,
            branches: Vec::new(),
            needs_counters: false,
            is_discarded: false,
            may_exceed_windows: false,
            unreached_lock: None,
            author: None,
        }
    }
}

impl Transaction<'_> {
    async fn execute<T: Serialize + DeserializeOwned>(
        &mut self,
        request: RequestId,
        contention: Option<Contention>,
        wait_micros: u64,
        priority: &mut Priority<'_>,
        body: &mut impl FnMut(&mut Transaction) -> Result<T, Interrupt>,
    ) -> Result<T, Failure> {
        let queued_lock = match &contention {
            Some(Contention::Lock(shard, access, _)) => Some((*shard, access.lock)),
            _ => None,
        };
        if let Some(contention) = contention {
            Box::pin(self.wait_for_turn(contention)).await?;
        }
        loop {
            // The body may consult state that only the leader of the coordinating shard keeps current.
            self.coordinator.check_active()?;
            if !self.manager.shards.get_application().can_coordinate(self.coordinator.shard) {
                return Err(Failure::NoLeader);
            }
            self.start_run();
            self.unreached_lock = queued_lock;
            let session = self.load_session(request);
            if let Ok(Some(session)) = session.as_ref()
                && session.sequence >= request.sequence
            {
                probe!("store.reply_repeated");
                // The row is committed, so it is valid whoever leads now.
                let reply = decode(&session.reply).ok().filter(|_| session.sequence == request.sequence);
                return Ok(reply.ok_or(StoreError::InvalidRequest)?);
            }
            if matches!(session, Ok(None)) && self.is_expired(request) == Ok(true)
                || session.is_ok() && self.is_too_far_ahead(request)
            {
                return Err(StoreError::RequestExpired.into());
            }
            let result = body(self);
            let is_complete = !self.needs_counters && self.branches.iter().all(|branch| branch.missing.is_empty());
            match result {
                Ok(value) if self.is_discarded => return Ok(value),
                Ok(value) if is_complete => {
                    priority.release();
                    self.record_reply(request, encode(&value));
                    self.commit().await?;
                    return Ok(value);
                }
                _ => assert!(!is_complete, "the body returned an `Interrupt` of an earlier run"),
            }
            if self.needs_counters {
                self.coordinator.reserve_counters().await.map_err(|_| StoreError::Aborted)?;
            }
            self.take_join_permits()?;
            let micros = wait_micros + self.coordinator.runtime.generate_random() % wait_micros;
            let micros = if self.unreached_lock.is_some() { micros / INVERTED_WAIT_DIVISOR } else { micros };
            self.fetch_missing(LockWait { timeout: Duration::from_micros(micros), may_wait_for_job: false }).await?;
        }
    }

    async fn wait_for_turn(&mut self, contention: Contention) -> Result<(), Failure> {
        match contention {
            Contention::Lock(shard, access, _) => {
                self.get_branch(shard).missing.push(Access { query: Query::Lock, ..access });
                // The queue can be on another node.
                mark_blocked(pin!(self.fetch_missing(QUEUED_WAIT))).await
            }
            Contention::JoinWindow(shard) => {
                let Leader { runtime, join_windows, .. } = self.coordinator;
                let permit =
                    runtime.run_with_timeout(TRANSACTION_TIMEOUT, join_windows.get_window(shard).acquire_owned());
                self.get_branch(shard).join_permit = permit.await.map_err(|_| StoreError::Aborted)?.ok();
                Ok(())
            }
        }
    }

    fn take_join_permits(&mut self) -> Result<(), Failure> {
        let joining = self.branches.iter_mut().filter(|branch| branch.leader.is_none() && branch.token.is_none());
        let full_shards = joining.filter(|branch| branch.join_permit.is_none()).filter_map(|branch| {
            branch.join_permit = self.coordinator.join_windows.get_window(branch.shard).try_acquire_owned().ok();
            branch.join_permit.is_none().then_some(branch.shard)
        });
        // The lowest is the topology shard, which is the most likely to be overloaded.
        match full_shards.min() {
            Some(shard) if !self.may_exceed_windows => Err(Failure::Contended(Contention::JoinWindow(shard))),
            _ => Ok(()),
        }
    }

    fn start_run(&mut self) {
        self.timestamp = self.manager.shards.router.clock.generate_timestamp();
        (self.needs_counters, self.is_discarded) = (false, false);
        for branch in &mut self.branches {
            branch.writes.clear();
            branch.items.clear();
        }
    }

    async fn fetch_missing(&mut self, wait: LockWait) -> Result<(), Failure> {
        let (manager, id) = (self.manager, self.id);
        let coordinator = manager.find_coordinator(self.coordinator.shard);
        let fetch = async |branch: &mut Branch| {
            let (accesses, _join_permit) = (std::mem::take(&mut branch.missing), branch.join_permit.take());
            let request =
                ParticipantRequest::Acquire { id, token: branch.token, coordinator, accesses: accesses.clone(), wait };
            match manager.call_participant(branch.shard, request).await {
                Ok(ParticipantReply::Acquired { token, results }) => {
                    branch.token = Some(token);
                    branch.fetched.extend(accesses.into_iter().zip(results));
                    Ok(())
                }
                Ok(ParticipantReply::Contended(index)) => {
                    Err(Failure::Contended(Contention::Lock(branch.shard, accesses[index].clone(), None)))
                }
                Ok(ParticipantReply::BlockedByJob(index, job)) => {
                    Err(Failure::Contended(Contention::Lock(branch.shard, accesses[index].clone(), Some(job))))
                }
                Err(StoreError::Aborted) => Err(Failure::NoLeader),
                _ => Err(StoreError::Aborted.into()),
            }
        };
        let incomplete = self.branches.iter_mut().filter(|branch| !branch.missing.is_empty());
        join_all(incomplete.map(fetch)).await.into_iter().collect()
    }

    async fn commit(&mut self) -> Result<(), StoreError> {
        let clock_lead = self.timestamp.saturating_sub(self.coordinator.runtime.get_wall_time());
        let take_effects = |Branch { shard, token, writes, items, .. }| {
            Some((shard, token?, Effects { writes, items: items.into(), clock_lead, author: self.author.clone() }))
        };
        let branches: Vec<_> = self.branches.drain(..).filter_map(take_effects).collect();
        let shard_count = branches.len();
        self.manager.commit_branches(self.id, self.timestamp, branches).await?;
        // An interval that ended during the commit would otherwise count the shards without their call.
        count!("calls.shards", shard_count);
        Ok(())
    }
}

impl Drop for Transaction<'_> {
    fn drop(&mut self) {
        for branch in self.branches.iter().filter(|branch| branch.token.is_some()) {
            self.manager.notify_participant(branch.shard, ParticipantRequest::Release { id: self.id });
        }
    }
}
