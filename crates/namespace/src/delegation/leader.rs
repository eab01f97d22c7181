//! Holds the [`Machine`] of each shard that this node leads, gives it the time and the applied rows, and wakes its calls.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use pandofs_protocol::timing::LeaderTimeouts;
use pandofs_protocol::{HolderId, Inode, LockHolder, Sequence};
use pandofs_runtime::pending_calls::mark_blocked;
use pandofs_runtime::{LocalBoxFuture, SharedRuntime};
use pandofs_storage::{KeyRange, ScanLimit};
use pandofs_store::{PendingChange, StoreError, WriteBatch};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::lock_queue::LockQueues;
use super::machine::{Actions, Decision, Event, Machine, Signal, Wait};
use super::probes::LateHolders;
use super::row::{KEY_PREFIX, decode_key};
use super::{Candidate, DelegationRow};
use crate::application::NodeState;
use crate::file_locks;
use crate::pauses::Pauses;
use crate::rows::decode_stored;

/// What a commit asks the leader of a file's home shard, which need not coordinate it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct CommitQuery {
    pub inode: Inode,
    /// The commit stores locks of this holder, so its lease starts.
    pub lock_holder: Option<LockHolder>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CommitFacts {
    /// Whether another holder can have read the content since the grant or the last commit.
    pub has_other_reader: bool,
    pub successor: Option<Candidate>,
}

/// The state of one shard in one term.
pub(crate) struct FileLeader {
    pub(super) shard: ShardId,
    pub(super) timeouts: LeaderTimeouts,
    pub(super) lock_queues: RefCell<LockQueues>,
    pub(super) term: u64,
    is_deposed: Cell<bool>,
    machine: RefCell<Machine>,
    signals: RefCell<BTreeMap<Signal, Weak<Notify>>>,
    runtime: SharedRuntime,
    pauses: Rc<Pauses>,
    late_holders: Rc<LateHolders>,
    /// A monotonic time, and the result of [`Self::get_time`] at it.
    clock: Cell<(Duration, Duration)>,
}

impl FileLeader {
    /// For how long this leader has run. A holder's silence does not count while the leader is paused.
    pub(super) fn get_time(&self) -> Duration {
        let ((read_at, time), now) = (self.clock.get(), self.runtime.get_monotonic_time());
        let time = time + self.pauses.get_running_time(read_at..now);
        self.clock.set((now, time));
        time
    }

    pub(super) fn get_machine(&self) -> Ref<'_, Machine> {
        self.machine.borrow()
    }

    pub(super) fn allocate_sequence(&self) -> Sequence {
        self.machine.borrow_mut().allocate_sequence()
    }

    pub(super) fn handle_event(&self, event: Event) -> Decision {
        let Actions { decision, signals } = self.machine.borrow_mut().handle_event(event, self.get_time());
        signals.into_iter().for_each(|signal| self.send_signal(signal));
        decision
    }

    pub(super) fn send_signal(&self, signal: Signal) {
        if let Some(notify) = self.signals.borrow_mut().remove(&signal).and_then(|notify| notify.upgrade()) {
            notify.notify_waiters();
        }
    }

    pub(super) fn remove_unused_signals(&self) {
        self.signals.borrow_mut().retain(|_, notify| notify.strong_count() > 0);
    }

    pub(super) fn check_active(&self) -> Result<(), StoreError> {
        if self.is_deposed.get() { Err(StoreError::NotLeader { leader_index: None }) } else { Ok(()) }
    }

    /// Also returns at `call_deadline`.
    pub(super) async fn wait_for_signal(&self, wait: Wait, call_deadline: Duration) -> Result<(), StoreError> {
        self.check_active()?;
        let notify = self.signals.borrow().get(&wait.signal).and_then(Weak::upgrade).unwrap_or_default();
        self.signals.borrow_mut().insert(wait.signal, Rc::downgrade(&notify));
        let timeout = wait.deadline.min(call_deadline).saturating_sub(self.get_time());
        let _ = self.runtime.run_with_timeout(timeout, mark_blocked(pin!(notify.notified()))).await;
        self.check_active()
    }

    /// Waits for the recalls that `list_recalls` finds now. Those of later changes could keep it waiting forever.
    pub(super) async fn wait_for_watchers(
        &self,
        inode: Inode,
        author: Option<HolderId>,
        list_recalls: impl FnOnce(&Machine, Inode, Option<HolderId>) -> Vec<(HolderId, Sequence)>,
    ) -> Result<(), StoreError> {
        let recalls = list_recalls(&self.get_machine(), inode, author);
        self.wait_for_machine(|machine, now| machine.find_watcher_wait(&recalls, now)).await
    }

    /// Like [`Self::wait_for_watchers`], but first lets the watchers of the previous leader report.
    pub(super) async fn wait_for_all_watchers(
        &self,
        inode: Inode,
        author: Option<HolderId>,
        list_recalls: impl FnOnce(&Machine, Inode, Option<HolderId>) -> Vec<(HolderId, Sequence)>,
    ) -> Result<(), StoreError> {
        self.wait_for_machine(Machine::find_term_start_wait).await?;
        self.wait_for_watchers(inode, author, list_recalls).await
    }

    /// The same for the commit that `author` has made at `timestamp`.
    pub(super) async fn wait_for_commit_watchers(
        &self,
        inode: Inode,
        author: HolderId,
        timestamp: u64,
    ) -> Result<(), StoreError> {
        self.wait_for_machine(Machine::find_term_start_wait).await?;
        self.handle_event(Event::Committed { inode, author, timestamp });
        let recalls = self.get_machine().list_refreshes(inode, Some(author));
        self.wait_for_machine(|machine, now| machine.find_commit_wait(inode, author, &recalls, now)).await
    }

    async fn wait_for_machine(&self, find_wait: impl Fn(&Machine, Duration) -> Option<Wait>) -> Result<(), StoreError> {
        loop {
            let Some(wait) = find_wait(&self.get_machine(), self.get_time()) else { return Ok(()) };
            let probe_time = if let Signal::Served(holder) = wait.signal { self.report_silence(holder) } else { None };
            self.wait_for_signal(wait, probe_time.unwrap_or(wait.deadline)).await?;
        }
    }

    /// Has `holder` probed on all shards if it is late. Otherwise it returns the time at which it will be.
    fn report_silence(&self, holder: HolderId) -> Option<Duration> {
        let probe_time = self.get_machine().find_probe_time(holder)?;
        if self.get_time() < probe_time {
            return Some(probe_time);
        }
        self.handle_event(Event::Probe(holder));
        self.late_holders.insert_holder(holder);
        None
    }

    fn end_term(&self) {
        self.is_deposed.set(true);
        self.signals.take().values().filter_map(Weak::upgrade).for_each(|notify| notify.notify_waiters());
    }
}

pub(crate) struct FileLeaders {
    timeouts: LeaderTimeouts,
    pub(super) late_holders: Rc<LateHolders>,
    /// Indexed by shard.
    leaders: Vec<RefCell<Option<Rc<FileLeader>>>>,
}

impl FileLeaders {
    pub fn new(shard_count: usize, timeouts: LeaderTimeouts) -> Self {
        Self { timeouts, late_holders: Rc::default(), leaders: vec![RefCell::default(); shard_count] }
    }

    pub(super) fn get_timeouts(&self) -> LeaderTimeouts {
        self.timeouts
    }

    pub(super) fn get_leader(&self, shard: ShardId) -> Result<Rc<FileLeader>, StoreError> {
        self.leaders[shard.to_index()].borrow().clone().ok_or(StoreError::NotLeader { leader_index: None })
    }

    /// Whether a mount of this site can have unsaved edits of the file `inode`, whose home is `shard`.
    pub fn is_edited(&self, shard: ShardId, inode: Inode) -> bool {
        self.get_leader(shard).ok().is_none_or(|leader| leader.get_machine().is_edited(inode))
    }

    /// Whether a mount of this site has the file `inode`, whose home is `shard`, open for reading.
    pub fn has_reader(&self, shard: ShardId, inode: Inode) -> bool {
        self.get_leader(shard).is_ok_and(|leader| leader.get_machine().has_reader(inode))
    }

    /// For how long this leader of `shard` has not heard from `holder`.
    pub fn get_silence(&self, shard: ShardId, holder: HolderId) -> Result<Duration, StoreError> {
        let leader = self.get_leader(shard)?;
        Ok(leader.get_time().saturating_sub(leader.get_machine().get_heard_time(holder)))
    }

    pub fn observe_writes(&self, shard: ShardId, writes: &WriteBatch) {
        let Ok(leader) = self.get_leader(shard) else { return };
        for write in writes.iter() {
            if let Some((inode, row)) = DelegationRow::decode_write(&write) {
                leader.handle_event(Event::RowApplied(inode, row));
            } else if let Some(inode) = file_locks::decode_key(write.get_key()) {
                leader.send_signal(Signal::Locks(inode));
            }
        }
    }

    /// Sends the recalls of `change`. The result waits briefly for the watchers to drop their pages. The replies that show
    /// the change wait for the slow ones.
    pub fn announce_change(&self, shard: ShardId, change: PendingChange) -> Option<LocalBoxFuture<'static, ()>> {
        let leader = self.get_leader(shard).ok().filter(|leader| leader.get_machine().has_watches())?;
        let (author, mut inodes) = (change.author.map(HolderId), Vec::new());
        for lock in change.locks {
            let watched = leader.get_machine().list_watched_inodes(lock);
            if !watched.is_empty() {
                leader.handle_event(Event::Changing { lock, author, changes_content: change.may_change_content });
                inodes.extend(watched);
            }
        }
        inodes.first()?;
        Some(Box::pin(async move {
            for inode in inodes {
                // The proposal of a deposed leader fails anyway.
                let recalls = leader.get_machine().list_page_recalls(inode, author);
                let _ = leader.wait_for_machine(|machine, now| machine.find_proposal_wait(&recalls, now)).await;
            }
        }))
    }
}

/// Ends the term of a leader when it is dropped.
struct TermGuard(Rc<NodeState>, Rc<FileLeader>);

impl Drop for TermGuard {
    fn drop(&mut self) {
        let Self(state, leader) = self;
        leader.end_term();
        state.file_leaders.leaders[leader.shard.to_index()].borrow_mut().take_if(|current| current.term == leader.term);
    }
}

impl NodeState {
    /// Call before the shard serves a request of `term`. The term ends when the result is dropped.
    pub fn start_file_leader(self: &Rc<Self>, shard: ShardId, term: u64, runtime: SharedRuntime) -> impl Drop + use<> {
        let rows = self.get_table(shard).scan(&KeyRange::with_prefix(KEY_PREFIX), ScanLimit::UNLIMITED);
        let rows = rows.iter().filter_map(|(key, value)| Some((decode_key(key)?, decode_stored(value))));
        let timeouts = self.file_leaders.timeouts;
        let leader = Rc::new(FileLeader {
            shard,
            timeouts,
            lock_queues: RefCell::default(),
            term,
            is_deposed: Cell::new(false),
            machine: RefCell::new(Machine::new(term, timeouts, rows)),
            signals: RefCell::default(),
            clock: Cell::new((runtime.get_monotonic_time(), Duration::ZERO)),
            runtime,
            pauses: self.pauses.clone(),
            late_holders: self.file_leaders.late_holders.clone(),
        });
        self.file_leaders.leaders[shard.to_index()]
            .replace(Some(leader.clone()))
            .inspect(|previous| previous.end_term());
        TermGuard(self.clone(), leader)
    }

    /// This node must lead the home shard of the file.
    pub fn answer_commit_query(&self, CommitQuery { inode, lock_holder }: CommitQuery) -> CommitFacts {
        lock_holder.into_iter().for_each(|holder| self.renew_lock_lease(holder));
        let leader = self.file_leaders.get_leader(self.shards.get_home_shard(inode));
        leader.map(|leader| leader.get_machine().get_commit_facts(inode, leader.get_time())).unwrap_or_default()
    }
}
