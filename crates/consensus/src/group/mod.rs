//! One replica of one shard.
//!
//! The Raft id of a replica is 1 plus its rank in the shard's [`Placement`].

mod accepted_loss;
mod admission;
mod barrier;
mod damage;
mod deferral;
mod exclusion;
mod followers;
mod input;
mod install;
mod lag;
mod leadership;
mod log;
mod placement;
mod raft_core;
mod retention;
mod succession;
#[cfg(test)]
mod tests;
mod verification;
mod witness;

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use admission::Admission;
use bytes::Bytes;
use deferral::Deferral;
use exclusion::Exclusion;
use followers::Follower;
use install::Install;
use leadership::Leadership;
pub use log::GroupLog;
use pandofs_runtime::probe;
use pandofs_storage::Table;
use pandofs_transport::{Placement, REPLICA_COUNT, ShardId, SiteMap};
use raft::eraftpb::{self, MessageType};
use raft::{INVALID_ID, StateRole};
use raft_core::RaftCore;
pub use retention::{get_replicated_keys, load_applied_entry};
use verification::Verification;
use witness::{Stop, Witness};

use crate::message::{Body, Entry, EntryId, Message};
use crate::peers::Peers;
use crate::transfer::Transfer;
use crate::wal::{HardState, LogChange, Record, Wal};
use crate::{ConsensusError, GroupStatus, NotLeader, ReplicaLoad};

/// The Raft id of the extra node of a move. Raft treats it as a learner, whether or not there is such a node.
const EXTRA_ID: u64 = REPLICA_COUNT as u64 + 1;
/// A follower refuses votes for this long after a message from its leader, and a leader steps down after one to two
/// times this long without a message from a follower.
const LEASE_TICKS: usize = 6;
const MAX_APPEND_BYTES: u64 = 1 << 20;
const MAX_INFLIGHT_APPEND_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DiskState {
    Healthy,
    Stalled,
    Full,
    /// The process is about to exit, or cannot serve its shards.
    Resigning,
}

/// A call of the state machine, or the commit of a site map.
pub enum Event {
    CommitMap(Box<SiteMap>),
    Load,
    Apply(Bytes),
    StartLeading(u64),
    StopLeading,
}

pub struct Group {
    pub shard: ShardId,
    placement: Placement,
    raft: RaftCore,
    table: Table,
    applied: EntryId,
    needs_load: bool,
    /// Whether the last turn left committed entries unapplied.
    pub has_backlog: bool,
    /// The state in the last record of this group, and that record's log position.
    recorded_state: HardState,
    recorded_position: u64,
    /// The log position of the record with the last change of the term or vote, until it is durable.
    unsynced_vote_position: Option<u64>,
    /// For each record with entries that is not yet durable: its log position and last entry.
    unsynced_appends: VecDeque<(u64, EntryId)>,
    /// Messages that are not part of Raft, with the Raft ids of their receivers.
    outbox: Vec<(u64, Message)>,
    admission: Admission,
    /// The last entry that this replica had as a voter before its table was damaged, until it is a voter again. See [`damage`].
    stored_target: Option<EntryId>,
    /// The id and the last entry of the last peer that has asked for a vote, until a leader is known. Only an intact
    /// replica campaigns.
    last_candidate: Option<(u64, EntryId)>,
    /// A peer that has asked for its own admission in this generation, and so has lost its state.
    recovering_peer_id: Option<u64>,
    /// Also of the messages that Raft does not see.
    highest_peer_term: u64,
    /// `Some` from a restart until the log is known to be complete.
    verification: Option<Verification>,
    witness: Witness,
    exclusion: Exclusion,
    stop: Option<Stop>,
    /// Set when the peers have continued without this replica's history, which the node must then discard.
    pub is_given_up: bool,
    /// See [`HardState::learner_session`].
    learner_session: Option<u64>,
    /// False until both peers have had the opportunity to report that this node's disk is old.
    is_started: bool,
    /// While set, an empty log makes no voter.
    pub is_founding_blocked: bool,
    /// Whether this process became a voter while all logs of the group were empty.
    pub has_founded: bool,
    has_seen_leader: bool,
    /// Set in a replica that need not wait for its election timeout, until a leader is known or an election starts.
    is_campaigning: bool,
    disk_state: DiskState,
    /// The longest recent log write of this node.
    write_ticks: usize,
    leadership: Option<Leadership>,
    /// By rank. Meaningful while Raft is the leader.
    followers: [Follower; REPLICA_COUNT + 1],
    pub deferral: Deferral,
    install: Option<Install>,
    /// From the start of a snapshot until this replica has all committed entries. The leader may have trimmed those after
    /// the snapshot, and then sends another one.
    is_rebuilding: bool,
    /// The applied index in the last completed checkpoint, and in the one that is in progress.
    checkpointed_index: u64,
    checkpointing_index: Option<u64>,
    /// The last value that a leader reported.
    replicated_index: u64,
    /// How long `replicated_index` has been behind this log without advancing.
    unreplicated_ticks: usize,
    pub is_fetching: bool,
}

fn get_rank(id: u64) -> usize {
    id as usize - 1
}

fn get_id(rank: usize) -> u64 {
    rank as u64 + 1
}

impl Group {
    /// `log` is the result of the replay, and `applied` that of [`load_applied_entry`].
    pub fn recover(
        shard: ShardId,
        placement: Placement,
        rank: usize,
        (table, applied, mut log): (Table, EntryId, GroupLog),
        wal: &mut Wal,
    ) -> Result<Self, ConsensusError> {
        let report_gap = |index| {
            ConsensusError::Damaged(format!(
                "the table of {shard} ends at index {}, and the log lacks the entries from there to index {index}",
                applied.index
            ))
        };
        if log.get_base_index() > applied.index {
            return Err(report_gap(log.get_base_index()));
        }
        probe!("consensus.checkpoint_recovered" if applied.index > 0);
        let recorded_state = wal.get_state(shard);
        let mut state = recorded_state;
        if applied.term > state.term {
            (state.term, state.vote) = (applied.term, INVALID_ID);
        }
        let is_missing = |last: &EntryId| *last > applied && log.find_last_entry() != Some(*last);
        let target = wal.find_last_entry(shard).filter(is_missing).filter(|_| state.is_voter);
        state.is_voter &= target.is_none();
        let is_attached = log.attach_table(applied);
        let log = if is_attached { log } else { GroupLog::new(applied) };
        let has_stale_entries = !is_attached && wal.find_last_entry(shard).is_some_and(|last| last != applied);
        let mut group = Self { recorded_state, ..Self::new(shard, placement, rank, (table, applied, log), state) };
        group.resume_rebuild(target, rank);
        if state.commit_index > group.get_last_entry().index {
            return Err(report_gap(state.commit_index));
        }
        if has_stale_entries {
            group.write_record(LogChange::Discard, wal);
        } else if !group.is_verified() {
            // Each peer that this process asks then knows a position above that of any copy of the stopped node.
            group.write_record(LogChange::None, wal);
        }
        Ok(group)
    }

    fn new(
        shard: ShardId,
        placement: Placement,
        rank: usize,
        (table, applied, log): (Table, EntryId, GroupLog),
        state: HardState,
    ) -> Self {
        Self {
            shard,
            placement,
            raft: RaftCore::new(get_id(rank), log, state, applied.index),
            table,
            applied,
            needs_load: true,
            has_backlog: false,
            recorded_state: state,
            recorded_position: 0,
            unsynced_vote_position: None,
            unsynced_appends: VecDeque::new(),
            outbox: Vec::new(),
            admission: if state.is_voter { Admission::Voter } else { Admission::default() },
            verification: (state.is_voter || state.learner_session.is_some()).then(Verification::default),
            stored_target: None,
            witness: Witness::default(),
            exclusion: Exclusion::default(),
            stop: None,
            last_candidate: None,
            recovering_peer_id: None,
            highest_peer_term: 0,
            is_given_up: false,
            learner_session: state.learner_session,
            is_started: false,
            is_founding_blocked: false,
            has_founded: false,
            has_seen_leader: false,
            is_campaigning: false,
            disk_state: DiskState::Healthy,
            write_ticks: 0,
            leadership: None,
            followers: Default::default(),
            deferral: Deferral::default(),
            install: None,
            is_rebuilding: false,
            checkpointed_index: applied.index,
            checkpointing_index: None,
            replicated_index: 0,
            unreplicated_ticks: 0,
            is_fetching: false,
        }
    }

    pub fn get_log(&self) -> &GroupLog {
        self.raft.store()
    }

    fn get_last_entry(&self) -> EntryId {
        EntryId { term: self.raft.raft_log.last_term(), index: self.raft.raft_log.last_index() }
    }

    /// The other replicas that hold a rank.
    fn list_peer_ids(&self) -> impl Iterator<Item = u64> + use<> {
        let own_id = self.raft.id;
        (1..EXTRA_ID).filter(move |&id| id != own_id)
    }

    /// The rank holder that is neither this replica nor `peer_id`.
    fn get_third_id(&self, peer_id: u64) -> u64 {
        self.list_peer_ids().find(|&id| id != peer_id).expect("a replica has two peers")
    }

    fn find_peer_id(&self, node_index: u16) -> Option<u64> {
        self.placement.find_rank(node_index).map(get_id).filter(|&id| id != self.raft.id)
    }

    /// The node that holds the rank of `id`, which is not [`EXTRA_ID`].
    fn get_holder_index(&self, id: u64) -> u16 {
        self.placement.replicas[get_rank(id)].node_index
    }

    fn is_raft_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    /// Whether the replica processes Raft messages and snapshots.
    fn is_participating(&self) -> bool {
        match self.raft.id {
            _ if self.stop.is_some() => false,
            EXTRA_ID => self.has_learner(),
            _ => {
                self.is_started && !matches!(self.admission, Admission::Querying { .. }) && self.find_floor().is_some()
            }
        }
    }

    fn can_campaign(&self) -> bool {
        self.is_started && self.is_intact() && self.install.is_none() && self.stop.is_none()
    }

    pub fn get_leader_index(&self) -> Option<u16> {
        self.find_node_index(Some(self.raft.leader_id).filter(|&id| id != INVALID_ID)?)
    }

    fn get_not_leader_error(&self) -> NotLeader {
        NotLeader { leader_index: self.get_leader_index() }
    }

    pub fn has_unapplied_entries(&self) -> bool {
        self.raft.raft_log.applied < self.raft.raft_log.committed
    }

    pub fn get_status(&self, load: ReplicaLoad) -> GroupStatus {
        GroupStatus {
            shard: self.shard,
            term: self.raft.term,
            leader_index: self.get_leader_index(),
            is_leading: self.is_accepting_proposals(),
            is_voter: self.is_intact() && !self.is_rebuilding,
            awaited_nodes: self.list_awaited_nodes(),
            lagging_nodes: self.list_lagging_nodes(),
            can_admit_successor: self.is_voter() && self.learner_session.is_some(),
            generation: self.placement.get_generation(),
            ready_learner_index: self.find_ready_learner(),
            last_index: self.get_kept_log().map_or(self.raft.raft_log.last_index(), |log| log.last_index),
            commit_index: self.raft.raft_log.committed,
            applied_index: self.applied.index,
            load,
        }
    }

    fn create_message(&self, term: u64, body: Body) -> Message {
        Message { shard: self.shard, generation: self.placement.get_generation(), term, body }
    }

    fn send_message(&mut self, to: u64, term: u64, body: Body) {
        self.outbox.push((to, self.create_message(term, body)));
    }

    fn step_raft(&mut self, message: eraftpb::Message) {
        let term = self.raft.term;
        self.raft.handle_message(message);
        self.is_rebuilding &= !self.is_raft_leader();
        self.last_candidate.take_if(|_| self.raft.leader_id != INVALID_ID);
        self.has_seen_leader |= self.raft.leader_id != INVALID_ID;
        self.is_campaigning &= self.raft.leader_id == INVALID_ID && self.raft.term == term;
    }

    pub fn start_if_ready(&mut self, peers: &Peers) {
        let was_consulted = |id| peers.was_consulted(self.get_holder_index(id));
        if !self.is_started && self.list_peer_ids().all(was_consulted) {
            self.is_started = true;
            self.campaign_at_start();
        }
    }

    fn get_hard_state(&self) -> HardState {
        let raft = &self.raft;
        HardState {
            term: raft.term,
            vote: raft.vote,
            commit_index: raft.raft_log.committed,
            is_voter: self.is_voter(),
            learner_session: self.learner_session,
        }
    }

    fn write_record(&mut self, change: LogChange, wal: &mut Wal) {
        let has_new_vote = self.has_unrecorded_vote();
        self.recorded_state = self.get_stored_state();
        // Both records are in one batch, which is atomic.
        let target = self.stored_target.filter(|_| change != LogChange::None).map(LogChange::LastEntry);
        for change in [change].into_iter().chain(target) {
            self.recorded_position =
                wal.append_record(Record { shard: self.shard, state: self.recorded_state, change });
        }
        if has_new_vote {
            self.unsynced_vote_position = Some(self.recorded_position);
        }
    }

    fn write_entries(&mut self, first_index: u64, entries: Vec<Entry>, wal: &mut Wal) {
        probe!("consensus.log_suffix_replaced" if self.get_log().get_entry(first_index).is_some());
        self.raft.get_log_mut().append_entries(first_index, &entries, wal.get_current_segment());
        self.write_record(LogChange::Append { first_index, entries }, wal);
    }

    pub fn handle_durable_position(&mut self, durable_position: u64) {
        while let Some((_, last)) = self.unsynced_appends.pop_front_if(|(position, _)| *position <= durable_position) {
            self.raft.mark_persisted(last);
        }
        self.unsynced_vote_position.take_if(|position| *position <= durable_position);
        self.continue_install(durable_position);
    }

    /// Moves the changes since the last turn to `wal`, the messages to `peers`, and new snapshots to `transfers`.
    pub fn flush_output(&mut self, now: Duration, wal: &mut Wal, peers: &mut Peers, transfers: &mut Vec<Transfer>) {
        self.flush_leadership();
        self.discard_kept_log_if_due(wal);
        self.promote_if_caught_up();
        self.verify_if_caught_up();
        let unstable = self.raft.raft_log.unstable_entries();
        if let Some(first) = unstable.first() {
            let last = self.get_last_entry();
            self.write_entries(first.index, unstable.iter().map(Entry::from_raft).collect(), wal);
            self.raft.mark_stable(last);
            self.unsynced_appends.push_back((self.recorded_position, last));
        } else if (HardState { commit_index: self.recorded_state.commit_index, ..self.get_stored_state() })
            != self.recorded_state
        {
            self.write_record(LogChange::None, wal);
        }

        let mut raft_messages = mem::take(self.raft.get_messages_mut());
        for message in raft_messages.drain(..) {
            if message.to == EXTRA_ID && !self.has_learner() {
                continue;
            } else if message.msg_type == MessageType::MsgSnapshot {
                transfers.extend(self.start_transfer(message.to));
            } else {
                self.send_message(message.to, message.term, self.convert_body(&message));
            }
        }
        *self.raft.get_messages_mut() = raft_messages;
        self.defer_messages(now);
        let request_position = if self.is_verified() { 0 } else { self.recorded_position };
        for (to, message) in self.outbox.drain(..) {
            let position = if message.requires_durability() { self.recorded_position } else { 0 };
            let position =
                if matches!(message.body, Body::WitnessRequest { .. }) { request_position } else { position };
            if let Some(node_index) = self.placement.list_nodes().nth(get_rank(to)) {
                peers.queue_message(node_index, message, position, wal.durable_position);
            }
        }
    }

    /// Heartbeats and their replies have more fields than Raft's.
    fn convert_body(&self, message: &eraftpb::Message) -> Body {
        match message.msg_type {
            MessageType::MsgHeartbeat => Body::Heartbeat {
                commit_index: message.commit,
                replicated_index: self.get_replicated_index(),
                committed: self.find_committed_entry().filter(|_| self.is_in_contact(message.to)),
            },
            MessageType::MsgHeartbeatResponse => Body::HeartbeatReply {
                can_lead: self.can_lead(),
                is_disk_full: self.disk_state == DiskState::Full,
                write_ticks: self.write_ticks,
            },
            _ => Body::from_raft(message),
        }
    }

    /// The next call of the state machine, which the caller makes before it uses this group again. `may_apply` is valid
    /// only after [`Self::flush_output`].
    pub fn take_event(&mut self, may_apply: bool) -> Option<Event> {
        if let Some(event) = self.update_leadership() {
            return Some(event);
        }
        if mem::take(&mut self.needs_load) {
            return Some(Event::Load);
        }
        self.has_backlog = self.has_unapplied_entries();
        if !may_apply || !self.has_backlog {
            return None;
        }
        let index = self.applied.index + 1;
        let Entry { term, data } = self.get_log().get_entry(index).expect("unapplied entries are in memory");
        self.applied = EntryId { term, index };
        self.raft.mark_applied(index);
        if let Some(leadership) = &mut self.leadership {
            leadership.unapplied_bytes -= data.len() as u64;
        }
        Some(self.apply_map_entry(&data).map_or(Event::Apply(data), |map| Event::CommitMap(map.into())))
    }

    /// Steps down, because the node has failed or has lost the shard.
    pub fn stop(&mut self) -> Option<Event> {
        self.raft.become_follower(self.raft.term, INVALID_ID);
        self.update_leadership()
    }
}
