//! The only code that changes a `raft::Raft`.
//!
//! `RawNode`, the crate's own driver, applies an entry only when it is durable locally, and delays every message of a
//! follower until the end of the current write. So a group drives `Raft` directly, and must keep these invariants itself:
//!
//! 1. `applied <= committed`. Unlike under `RawNode`, `applied` can exceed `persisted`: a committed entry is durable on two
//!    replicas, which need not include this one. After a restart, a table that is ahead of its log replaces that log.
//! 2. Every unapplied entry is in memory, because Raft reads those without waiting when it campaigns. [`GroupLog`] asserts it.
//! 3. The term never falls, and a vote never changes to another replica within its term.
//! 4. A message that depends on the log, the term or the vote leaves the node only when those are durable.

use std::mem;
use std::ops::Deref;

use raft::eraftpb::{Entry, Message};
use raft::{INVALID_ID, Progress, Raft};

use super::succession::get_election_ticks;
use super::{GroupLog, LEASE_TICKS, MAX_APPEND_BYTES, MAX_INFLIGHT_APPEND_COUNT};
use crate::message::EntryId;
use crate::wal::HardState;

pub(super) struct RaftCore(Raft<GroupLog>);

impl Deref for RaftCore {
    type Target = Raft<GroupLog>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl RaftCore {
    pub fn new(id: u64, log: GroupLog, state: HardState, applied_index: u64) -> Self {
        let config = raft::Config {
            id,
            heartbeat_tick: 1,
            election_tick: LEASE_TICKS,
            // A range of one value keeps the crate's unseeded generator from having any effect.
            min_election_tick: get_election_ticks(id),
            max_election_tick: get_election_ticks(id) + 1,
            max_size_per_msg: MAX_APPEND_BYTES,
            max_inflight_msgs: MAX_INFLIGHT_APPEND_COUNT,
            check_quorum: true,
            pre_vote: true,
            // The commit index travels with the next append or heartbeat.
            skip_bcast_commit: true,
            ..Default::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft = Raft::new(&config, log, &logger).expect("the configuration is valid");
        (raft.term, raft.vote) = (state.term, state.vote);
        raft.raft_log.committed = state.commit_index.max(applied_index);
        raft.raft_log.applied = applied_index;
        Self(raft)
    }

    /// Continues as a follower with the same log under another `id`.
    pub fn change_id(&mut self, id: u64, state: HardState) {
        let Self(mut raft) = Self::new(id, GroupLog::default(), state, 0);
        mem::swap(&mut raft.raft_log, &mut self.0.raft_log);
        raft.become_follower(raft.term, INVALID_ID);
        self.0 = raft;
    }

    pub fn become_follower(&mut self, term: u64, leader_id: u64) {
        assert!(term >= self.term, "term {term} is below the current term {}", self.term);
        self.0.become_follower(term, leader_id);
    }

    /// Grants no further vote in the current term.
    pub fn spend_vote(&mut self) {
        self.0.vote = self.id;
    }

    /// Returns the previous leader's id.
    pub fn replace_leader_id(&mut self, leader_id: u64) -> u64 {
        mem::replace(&mut self.0.leader_id, leader_id)
    }

    pub fn set_election_elapsed(&mut self, tick_count: usize) {
        self.0.election_elapsed = tick_count;
    }

    pub fn handle_tick(&mut self) {
        self.0.tick();
    }

    pub fn handle_message(&mut self, message: Message) {
        self.0.step(message).expect("only proposals can fail");
    }

    /// Appends the entries of `append`, whose sender need not be a leader.
    pub fn handle_append_entries(&mut self, append: &Message) {
        self.0.handle_append_entries(append);
    }

    pub fn append_proposals(&mut self, entries: &mut [Entry]) {
        assert!(self.0.append_entry(entries), "Raft has no limit on uncommitted entries");
    }

    /// The entries up to `last` are in the [`GroupLog`].
    pub fn mark_stable(&mut self, last: EntryId) {
        self.0.raft_log.stable_entries(last.index, last.term);
    }

    pub fn mark_persisted(&mut self, last: EntryId) {
        self.0.on_persist_entries(last.index, last.term);
    }

    pub fn mark_applied(&mut self, index: u64) {
        let commit_index = self.raft_log.committed;
        assert!(index <= commit_index, "applied index {index} exceeds commit index {commit_index}");
        self.0.raft_log.applied = index;
    }

    pub fn send_append(&mut self, id: u64) {
        self.0.send_append(id);
    }

    pub fn broadcast_append(&mut self) {
        self.0.bcast_append();
    }

    pub fn send_timeout_now(&mut self, id: u64) {
        self.0.send_timeout_now(id);
    }

    /// The messages that Raft has produced and the group has not sent.
    pub fn get_messages_mut(&mut self) -> &mut Vec<Message> {
        &mut self.0.msgs
    }

    pub fn get_log_mut(&mut self) -> &mut GroupLog {
        self.0.mut_store()
    }

    pub fn get_progress_mut(&mut self, id: u64) -> &mut Progress {
        self.0.mut_prs().get_mut(id).expect("each replica has a progress")
    }
}
