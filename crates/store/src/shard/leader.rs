//! The volatile state of a shard's leader for one term: its transactions, their locks, and the watermark.
//!
//! The watermark promises that no transaction with a timestamp at or below it will still commit on the shard. A
//! transaction takes its timestamp after it has joined all its shards, so it holds the watermark at the clock value of
//! its joining. The watermark also stays below a committed ceiling, above which the next leader starts.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::future::Future;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{AbortHandle, abortable};
use pandofs_consensus::{Consensus, MAX_COMMAND_BYTES};
use pandofs_runtime::codec::encode;
use pandofs_runtime::pending_calls::mark_blocked;
use pandofs_runtime::{HybridClock, SharedRuntime, probe};
use pandofs_storage::{KeyRange, Table};
use pandofs_transport::ShardId;
use tokio::sync::{Mutex, Notify, oneshot};

use crate::flow_control::admission::Admission;
use crate::merge::delivery::Mailbox;
use crate::merge::job::{Epoch, JobState};
use crate::merge::plan::NextPlan;
use crate::read::lease::Leases;
use crate::read::snapshot::OpenSnapshots;
use crate::replication::stream::Streams;
use crate::shard::audit::Audit;
use crate::shard::command::{Command, TransactionId};
use crate::shard::receipts::{ReceiptSecret, Receipts, load_receipts};
use crate::shard::replica::Replica;
use crate::shard::rollback::RollbackCheck;
use crate::transaction::execution::JoinWindows;
use crate::transaction::lock::LockList;
use crate::transaction::table::{Phase, Token, TransactionTable};
use crate::{Application, LockId, LockMode, Shards, StoreError};

/// How far a ceiling lies ahead of the watermark. It is below the election timeout, so a new leader's clock does not
/// run ahead of the wall clock.
const CEILING_MARGIN: u64 = 500_000_000;
const COUNTER_BLOCK: u64 = 1 << 14;
/// How long a deferred command waits to share the messages and log writes of another proposal.
const DEFERRAL_TIME: Duration = Duration::from_millis(20);

const DEPOSED: StoreError = StoreError::NotLeader { leader_index: None };

/// The sender completes when the command is applied.
type Proposal = (Command, Option<oneshot::Sender<()>>);

pub(crate) struct Leader {
    pub shard: ShardId,
    pub term: u64,
    /// In monotonic time.
    pub started_at: Duration,
    /// The position of the last operation of the earlier terms.
    pub inherited_operation: u64,
    pub table: Table,
    pub runtime: SharedRuntime,
    pub transactions: RefCell<TransactionTable>,
    pub join_windows: JoinWindows,
    pub counters: RefCell<Range<u64>>,
    pub snapshots: RefCell<OpenSnapshots>,
    pub streams: Streams,
    pub leases: Leases,
    pub admission: Admission,
    pub mailbox: RefCell<Mailbox>,
    pub next_plan: RefCell<Option<NextPlan>>,
    /// False while the shard of an added site awaits its import.
    pub is_serving: Cell<bool>,
    pub clock: Rc<HybridClock>,
    consensus: Rc<Consensus>,
    pub rollback_check: RollbackCheck,
    /// The decisions that remain to be sent for each audit.
    pub audit_ranges: RefCell<BTreeMap<Audit, KeyRange>>,
    /// Those of the table and of the proposals.
    pub receipts: RefCell<Receipts>,
    pub receipt_secret: Cell<Option<ReceiptSecret>>,
    /// Held from the check of a change of the retention or of its owners until that is applied.
    pub retention_lock: Mutex<()>,
    is_stopped: Cell<bool>,
    /// The proposals that are not yet applied, in log order.
    proposals: RefCell<VecDeque<Proposal>>,
    /// The commands that no call waits for. They are logged ahead of the next proposal.
    deferred: RefCell<VecDeque<Proposal>>,
    command_deferred: Notify,
    tasks: RefCell<Vec<AbortHandle>>,
    ceiling: Cell<u64>,
    proposed_ceiling: Cell<u64>,
    watermark_target: Cell<u64>,
}

impl Leader {
    pub fn new(shards: &Shards, replica: &Replica, term: u64) -> Rc<Self> {
        let (state, runtime, clock) = (&replica.state, shards.router.runtime.clone(), shards.router.clock.clone());

        let leader = Rc::new(Self {
            shard: replica.shard,
            term,
            started_at: runtime.get_monotonic_time(),
            inherited_operation: replica.marks.operation,
            leases: Leases::new(state.lease_ceiling, runtime.get_monotonic_time()),
            table: replica.table.clone(),
            runtime,
            transactions: RefCell::default(),
            join_windows: JoinWindows::new(shards),
            counters: RefCell::new(state.counter_limit..state.counter_limit),
            snapshots: RefCell::default(),
            streams: Streams::new(shards),
            admission: Admission::default(),
            mailbox: RefCell::default(),
            next_plan: RefCell::default(),
            is_serving: Cell::new(false),
            clock,
            consensus: shards.consensus.clone(),
            rollback_check: RollbackCheck::new(replica),
            audit_ranges: RefCell::default(),
            receipts: RefCell::new(load_receipts(&replica.table)),
            receipt_secret: Cell::default(),
            retention_lock: Mutex::default(),
            is_stopped: Cell::new(false),
            proposals: RefCell::default(),
            deferred: RefCell::default(),
            command_deferred: Notify::new(),
            tasks: RefCell::default(),
            ceiling: Cell::new(state.ceiling),
            proposed_ceiling: Cell::new(state.ceiling),
            watermark_target: Cell::new(0),
        });
        leader.inherit_intents(replica);
        leader
    }

    fn inherit_intents(&self, replica: &Replica) {
        let mut transactions = self.transactions.borrow_mut();
        for (&id, intent) in &replica.intents {
            let timestamp = intent.proposal.timestamp;
            self.clock.observe_timestamp(timestamp);
            if replica.has_committed(id, timestamp) {
                probe!("store.committed_intent_inherited");
                transactions.add(id, None, Phase::Resolving, timestamp - 1, Duration::ZERO);
                self.record_outcome(id, true);
                continue;
            }
            probe!("store.prepared_intent_inherited");
            transactions.add(id, None, Phase::Prepared, timestamp - 1, Duration::ZERO);
            for (lock, mode) in LockList::decode(replica.get_staged_locks(id)).chain(LockList::decode(&intent.locks)) {
                let is_locked = transactions.try_lock(id, Phase::Prepared, lock, mode) == Some(true);
                assert!(is_locked, "two intents of {} hold {lock:?}", self.shard);
                transactions.job = (lock == LockId::JOB).then_some(id).or(transactions.job);
            }
        }
    }

    /// Fails everything that waits on this leader.
    pub fn stop(&self) {
        self.is_stopped.set(true);
        self.tasks.take().iter().for_each(AbortHandle::abort);
        drop((self.transactions.take(), self.proposals.take(), self.deferred.take(), self.snapshots.take()));
    }

    pub fn check_active(&self) -> Result<(), StoreError> {
        if self.is_stopped.get() { Err(DEPOSED) } else { Ok(()) }
    }

    /// Runs a long-lived `task` until this term ends.
    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        let (task, handle) = abortable(task);
        self.tasks.borrow_mut().push(handle);
        self.runtime.spawn(task.map(drop));
    }

    /// Succeeds only if no other node has led the shard between the start of this term and the call.
    pub async fn confirm_leadership(&self) -> Result<(), StoreError> {
        self.consensus.confirm_leadership(self.shard).await?;
        self.check_active()
    }

    /// Proposes `command` at once. The future completes when it is applied.
    pub fn propose(&self, command: Command) -> impl Future<Output = Result<(), StoreError>> + use<> {
        let accepted = self.try_propose(command);
        async move { accepted?.await.map_err(|_| StoreError::OutcomeUnknown) }
    }

    pub fn try_propose(&self, command: Command) -> Result<oneshot::Receiver<()>, StoreError> {
        self.propose_deferred()?;
        let (sender, receiver) = oneshot::channel();
        self.append_proposal(command, Some(sender))?;
        Ok(receiver)
    }

    /// Logs the outcome of a prepared transaction soon, and before any later proposal.
    pub fn record_outcome(&self, id: TransactionId, is_committed: bool) {
        self.defer_proposal((Command::Resolve { id, is_committed }, None));
    }

    /// Like [`Self::try_propose`], but logs `command` only soon, and before any later proposal.
    pub fn propose_lazily(&self, command: Command) -> Result<oneshot::Receiver<()>, StoreError> {
        self.check_active()?;
        let (sender, receiver) = oneshot::channel();
        self.defer_proposal((command, Some(sender)));
        Ok(receiver)
    }

    fn defer_proposal(&self, proposal: Proposal) {
        self.deferred.borrow_mut().push_back(proposal);
        self.command_deferred.notify_one();
    }

    pub async fn log_deferred_commands(self: Rc<Self>) {
        loop {
            while self.deferred.borrow().is_empty() {
                self.command_deferred.notified().await;
            }
            self.runtime.sleep(DEFERRAL_TIME).await;
            let _ = self.propose_deferred();
        }
    }

    /// After a refusal, consensus refuses all later proposals of this term too.
    fn propose_deferred(&self) -> Result<(), StoreError> {
        let mut deferred = self.deferred.borrow_mut();
        deferred.drain(..).try_for_each(|(command, sender)| self.append_proposal(command, sender))
    }

    fn append_proposal(&self, command: Command, sender: Option<oneshot::Sender<()>>) -> Result<(), StoreError> {
        self.check_active()?;
        let entry = encode(&command);
        if entry.len() > MAX_COMMAND_BYTES {
            return Err(StoreError::InvalidRequest);
        }
        self.consensus.propose(self.shard, entry)?;
        self.rollback_check.observe_proposal(&command);
        self.proposals.borrow_mut().push_back((command, sender));
        Ok(())
    }

    pub fn apply_proposal(&self, replica: &mut Replica, application: &dyn Application, entry: &Bytes) {
        let (command, sender) = self.proposals.borrow_mut().pop_front().expect("a leader applies its own proposals");
        let mut transactions = self.transactions.borrow_mut();
        let is_job_finished = match command {
            Command::Commit { id, .. } | Command::Resolve { id, .. } => {
                transactions.remove(id);
                transactions.job == Some(id)
            }
            Command::Prepare(ref intent) => {
                if let Some(participant) = transactions.participants.get_mut(&intent.proposal.id) {
                    participant.phase = Phase::Prepared;
                    participant.last_activity = self.runtime.get_monotonic_time();
                }
                false
            }
            Command::ReserveCounters(limit) => {
                let mut counters = self.counters.borrow_mut();
                counters.end = counters.end.max(limit);
                false
            }
            Command::Receive { origin, through, ref items } => {
                self.streams.record_row(origin, through, items.clone());
                false
            }
            Command::RaiseCeiling(_)
            | Command::SetLeaseCeiling(_)
            | Command::Import(_)
            | Command::StoreCommits(_)
            | Command::StoreGaps(_)
            | Command::StoreReceiptSecret(_)
            | Command::StoreReceipts(_)
            | Command::DeleteReceipt(_)
            | Command::LimitRetention(_)
            | Command::Stage { .. }
            | Command::StageLocks { .. }
            | Command::StageRun { .. }
            | Command::DeleteSessions(_)
            | Command::StoreDamage(_)
            | Command::RaiseClockLead(_)
            | Command::Trim { .. } => false,
        };
        drop(transactions);
        replica.apply_command(application, command, entry, &mut |id, timestamp, writes| {
            self.snapshots.borrow_mut().record_commit(id, timestamp, writes);
        });
        if self.ceiling.replace(replica.state.ceiling) != replica.state.ceiling || is_job_finished {
            self.advance_watermark(0);
        }
        if let Some(sender) = sender {
            let _ = sender.send(());
        }
    }

    /// Registers the transaction, or checks that the registration behind `token` still exists.
    pub fn join(&self, id: TransactionId, token: Option<Token>) -> Result<Token, StoreError> {
        self.check_active()?;
        let (mut transactions, now) = (self.transactions.borrow_mut(), self.runtime.get_monotonic_time());
        match transactions.participants.get_mut(&id) {
            Some(participant)
                if participant.phase == Phase::Joined && token.is_none_or(|token| participant.token == Some(token)) =>
            {
                participant.last_activity = now;
                participant.token.ok_or(StoreError::Aborted)
            }
            None if token.is_none() => {
                transactions.token_count += 1;
                let token = (self.term, transactions.token_count);
                // A coordinator on this node may have just generated the highest timestamp for this transaction.
                let hold = self.clock.get_highest_timestamp().saturating_sub(1);
                transactions.add(id, Some(token), Phase::Joined, hold, now);
                Ok(token)
            }
            _ => Err(StoreError::Aborted),
        }
    }

    pub fn join_job(&self, id: TransactionId, epoch: Epoch, token: Option<Token>) -> Result<Token, StoreError> {
        if !self.observe_epoch(epoch) {
            return Err(StoreError::Aborted);
        }
        let token = self.join(id, token)?;
        let mut transactions = self.transactions.borrow_mut();
        transactions.job = Some(id);
        transactions.participants.get_mut(&id).expect("the job has joined").job.get_or_insert_default();
        Ok(token)
    }

    /// Abandons a job that `epoch` supersedes. Returns whether `epoch` is the newest seen.
    pub fn observe_epoch(&self, epoch: Epoch) -> bool {
        let mut transactions = self.transactions.borrow_mut();
        if epoch > transactions.epoch {
            transactions.epoch = epoch;
            if let Some(job) = transactions.job {
                transactions.abandon(job);
            }
        }
        epoch == transactions.epoch
    }

    pub fn update_job<T>(&self, id: TransactionId, update: impl FnOnce(&mut JobState) -> T) -> Result<T, StoreError> {
        self.touch(id)?;
        let mut transactions = self.transactions.borrow_mut();
        let state = transactions.participants.get_mut(&id).and_then(|participant| participant.job.as_deref_mut());
        state.map(update).ok_or(StoreError::Aborted)
    }

    /// Postpones the expiry of a joined transaction.
    pub fn touch(&self, id: TransactionId) -> Result<(), StoreError> {
        let mut transactions = self.transactions.borrow_mut();
        let participant = transactions.participants.get_mut(&id).filter(|joined| joined.phase == Phase::Joined);
        participant.ok_or(StoreError::Aborted)?.last_activity = self.runtime.get_monotonic_time();
        Ok(())
    }

    pub fn try_lock(&self, id: TransactionId, lock: LockId, mode: LockMode) -> Result<bool, StoreError> {
        self.transactions.borrow_mut().try_lock(id, Phase::Joined, lock, mode).ok_or(StoreError::Aborted)
    }

    /// A caller that drops the future must abandon the transaction, which stays queued until then.
    pub async fn wait_for_lock(&self, id: TransactionId, lock: LockId, mode: LockMode) -> Result<(), StoreError> {
        if self.try_lock(id, lock, mode)? {
            return Ok(());
        }
        mark_blocked(self.enqueue_for_lock(id, lock, mode)).await.map_err(|_| StoreError::Aborted)?;
        self.touch(id)
    }

    /// Must directly follow a [`Self::try_lock`] that found `lock` contended. The receiver completes with the grant.
    pub fn enqueue_for_lock(&self, id: TransactionId, lock: LockId, mode: LockMode) -> oneshot::Receiver<()> {
        let mut transactions = self.transactions.borrow_mut();
        transactions.participants.get_mut(&id).expect("the transaction has joined").locks.push(lock, mode);
        transactions.locks.enqueue(lock, id, mode)
    }

    pub fn list_prepared(&self) -> Vec<TransactionId> {
        let transactions = self.transactions.borrow();
        transactions.participants.keys().copied().filter(|&id| transactions.is_prepared(id)).collect()
    }

    pub fn list_prepared_holders(&self, lock: LockId, least_mode: LockMode) -> Vec<TransactionId> {
        let transactions = self.transactions.borrow();
        let holders = transactions.locks.get_holders(lock).filter(|&(mode, _)| mode >= least_mode);
        let holders = holders.map_or(&[][..], |(_, holders)| holders);
        holders.iter().copied().filter(|&id| transactions.is_prepared(id)).collect()
    }

    /// Waits until each of `ids` is applied or aborted.
    pub async fn wait_for_transactions(&self, ids: Vec<TransactionId>) -> Result<(), StoreError> {
        for id in ids {
            let (sender, receiver) = oneshot::channel();
            match self.transactions.borrow_mut().participants.get_mut(&id) {
                Some(participant) if participant.phase != Phase::Resolving => participant.watchers.push(sender),
                _ => continue,
            }
            let _ = receiver.await;
        }
        self.check_active()
    }

    pub async fn reserve_counters(&self) -> Result<(), StoreError> {
        let Range { start, end } = *self.counters.borrow();
        self.propose(Command::ReserveCounters(start.max(end) + COUNTER_BLOCK)).await
    }

    /// Ensures that neither this leader nor a later one gives a new transaction a timestamp up to `timestamp`.
    pub async fn fence_timestamp(&self, timestamp: u64) -> Result<(), StoreError> {
        self.clock.observe_timestamp(timestamp);
        if self.ceiling.get() < timestamp {
            self.propose(Command::RaiseCeiling(timestamp + CEILING_MARGIN)).await?;
        }
        Ok(())
    }

    /// Moves the watermark as far toward the greatest `target` so far as the pending transactions allow.
    pub fn advance_watermark(&self, target: u64) {
        // `stop` has discarded the pending transactions, and the next leader still needs their decisions.
        if self.is_stopped.get() || !self.rollback_check.is_intact() {
            return;
        }
        let target = self.watermark_target.get().max(target);
        self.watermark_target.set(target);
        self.clock.observe_timestamp(target);
        if target > 0 && self.proposed_ceiling.get() < target + CEILING_MARGIN / 2 {
            self.proposed_ceiling.set(target + CEILING_MARGIN);
            drop(self.propose(Command::RaiseCeiling(target + CEILING_MARGIN)));
        }
        let transactions = self.transactions.borrow();
        let holds = transactions.participants.values().map(|participant| participant.hold);
        self.streams.raise_watermark(holds.fold(target.min(self.ceiling.get()), u64::min));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pandofs_consensus::ConsensusOptions;
    use pandofs_runtime_sim::Simulation;
    use pandofs_storage::{Database, MemoryEngine};
    use pandofs_transport::{Layout, NodeId, SiteId};

    use super::*;
    use crate::merge::poll::Directive;
    use crate::{Store, StoreOptions};

    #[test]
    fn a_stopped_leader_keeps_its_watermark_below_its_pending_transactions() {
        Simulation::run(0, async |simulation| {
            let (node, shard) = (NodeId { site: SiteId(0), index: 0 }, ShardId(1));
            let router = simulation.start_node(node).create_router(Rc::new(Layout::create_uniform(&["p"], 3, 1)));
            let database = Database::new(router.runtime.clone(), Arc::new(MemoryEngine::new()));
            let (disk, options) = (simulation.create_disk().to_shared(), ConsensusOptions::default());
            let consensus = Consensus::open(router.clone(), node.into(), disk, database.clone(), options).unwrap();
            let store = Store::new(router.clone(), node.site, &database, consensus, StoreOptions::default());
            let replica = store.shards.get_replica(shard);
            replica.borrow_mut().state.ceiling = router.clock.generate_timestamp() + CEILING_MARGIN;
            let leader = Leader::new(&store.shards, &replica.borrow(), 1);
            let mut directive = Directive { commits: Some(Default::default()), ..Directive::default() };
            directive.audits.finished.push(leader.get_audit());
            store.shards.check_rollback(&leader, &directive).await.unwrap();
            leader.join(TransactionId { process: 1, sequence: 1 }, None).unwrap();
            let commit_timestamp = router.clock.generate_timestamp();

            leader.stop();
            leader.advance_watermark(router.clock.generate_timestamp());
            assert!(leader.streams.get_log(node.site).available.get() < commit_timestamp);
        });
    }
}
