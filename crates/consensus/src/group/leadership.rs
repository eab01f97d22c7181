//! A term of leadership: proposals, barriers, and the handover to the preferred replica or away from a bad disk.
//!
//! To hand over, a leader refuses further proposals, applies those that it has accepted, tells a follower with the
//! whole log to campaign, and steps down. It never resumes: once a proposal has been refused, all are refused until the
//! next `start_leading`, which has a higher term.

use bytes::Bytes;
use pandofs_runtime::probe;
use pandofs_transport::SiteMap;
use raft::eraftpb;

use super::barrier::{Barrier, BarrierReceiver};
use super::placement::encode_map_entry;
use super::{DiskState, Event, Group, get_rank};
use crate::NotLeader;
use crate::commands::CommandQueue;
use crate::message::Body;

/// How long a handover waits for its target before it accepts the other follower.
const HANDOVER_TICKS: usize = 2;
/// A leader with a stalled disk hands over to a follower whose writes are this many times faster.
const LATENCY_RATIO: usize = 4;
/// With a recent write that was longer, the preferred replica takes over only from a leader that is being replaced.
const SLOW_WRITE_TICKS: usize = 10;
/// Further small proposals wait for a commit, which bounds a shard's appends per round trip at any load. With only one, a call
/// on a quiet shard would often wait for a periodic entry.
const MAX_UNCOMMITTED_ENTRIES: u64 = 2;
/// This many proposed bytes are worth their messages, and do not wait for a commit.
const FULL_BATCH_BYTES: usize = 32 << 10;

#[derive(Clone, Copy)]
struct Handover {
    target: u64,
    elapsed_ticks: usize,
}

/// Exists from `start_leading` to `stop_leading`.
#[derive(Default)]
pub struct Leadership {
    term: u64,
    proposals: CommandQueue,
    /// Whether `proposals` has outlasted a turn, and whether those of the last append had.
    is_queueing: bool,
    was_queueing: bool,
    pub unapplied_bytes: u64,
    barrier: Barrier,
    handover: Option<Handover>,
}

impl Group {
    pub fn is_leading(&self) -> bool {
        self.is_raft_leader() && self.leadership.as_ref().is_some_and(|leadership| leadership.term == self.raft.term)
    }

    fn get_leadership(&mut self) -> Option<&mut Leadership> {
        let is_leading = self.is_leading();
        self.leadership.as_mut().filter(|_| is_leading)
    }

    pub(super) fn is_accepting_proposals(&self) -> bool {
        self.is_leading() && self.leadership.as_ref().is_some_and(|leadership| leadership.handover.is_none())
    }

    /// Whether this follower would start to lead without delay, if it had a rank.
    pub(super) fn can_lead(&self) -> bool {
        (self.can_campaign() || self.is_learner() && self.install.is_none())
            && !self.has_backlog
            && self.disk_state == DiskState::Healthy
    }

    pub(super) fn update_leadership(&mut self) -> Option<Event> {
        if !self.is_leading() && self.leadership.take().is_some() {
            tracing::info!("stopped leading {}", self.shard);
            return Some(Event::StopLeading);
        }
        let term = self.raft.term;
        if self.leadership.is_none() && self.is_raft_leader() && self.applied.term == term {
            tracing::info!("leading {} in term {term}", self.shard);
            self.leadership = Some(Leadership { term, ..Leadership::default() });
            return Some(Event::StartLeading(term));
        }
        None
    }

    /// Returns the number of bytes that `command` adds to [`Self::get_unapplied_bytes`].
    pub fn propose(&mut self, command: Bytes) -> Result<u64, NotLeader> {
        let is_accepting = self.is_accepting_proposals();
        let Some(leadership) = self.leadership.as_mut().filter(|_| is_accepting) else {
            return Err(self.get_not_leader_error());
        };
        let byte_count = leadership.proposals.push_command(command) as u64;
        leadership.unapplied_bytes += byte_count;
        Ok(byte_count)
    }

    pub fn propose_map(&mut self, map: &SiteMap) -> Result<(), NotLeader> {
        let is_accepting = self.is_accepting_proposals();
        let Some(leadership) = self.leadership.as_mut().filter(|_| is_accepting) else {
            return Err(self.get_not_leader_error());
        };
        let data = encode_map_entry(map);
        leadership.unapplied_bytes += data.len() as u64;
        self.append_proposals(vec![data]);
        Ok(())
    }

    fn append_proposals(&mut self, data: Vec<Bytes>) {
        let mut entries: Vec<_> = data.into_iter().map(|data| eraftpb::Entry { data, ..Default::default() }).collect();
        self.raft.append_proposals(&mut entries);
        self.raft.broadcast_append();
    }

    /// Whether there are proposals for [`Self::append_queued_proposals`]. A busy shard of a busy node has one append in flight.
    fn has_due_proposals(&self, is_node_busy: bool) -> bool {
        let Some(Leadership { proposals, was_queueing, .. }) = self.leadership.as_ref().filter(|_| self.is_leading())
        else {
            return false;
        };
        let window = if is_node_busy && *was_queueing { 1 } else { MAX_UNCOMMITTED_ENTRIES };
        let has_room = self.raft.raft_log.last_index() - self.raft.raft_log.committed < window;
        !proposals.is_empty() && has_room || proposals.get_byte_count() >= FULL_BATCH_BYTES
    }

    pub fn append_queued_proposals(&mut self, is_node_busy: bool) {
        if self.has_due_proposals(is_node_busy)
            && let Some(leadership) = &mut self.leadership
        {
            leadership.was_queueing = std::mem::take(&mut leadership.is_queueing);
            let data = leadership.proposals.pack_entries();
            self.append_proposals(data);
        }
    }

    /// Whether a proposer waits for a committed entry to be applied.
    pub fn has_unapplied_proposals(&self) -> bool {
        self.leadership.is_some() && self.has_unapplied_entries()
    }

    /// Whether this is a follower with entries to apply, which therefore gets another turn.
    pub fn can_defer_entries(&self) -> bool {
        self.leadership.is_none() && !self.is_raft_leader() && self.has_unapplied_entries()
    }

    pub fn get_unapplied_bytes(&self) -> u64 {
        self.leadership.as_ref().map_or(0, |leadership| leadership.unapplied_bytes)
    }

    pub fn enter_barrier(&mut self) -> Option<BarrierReceiver> {
        Some(self.get_leadership()?.barrier.add_waiter())
    }

    pub(super) fn handle_barrier_reply(&mut self, term: u64, round: u64) {
        if let Some(leadership) = self.get_leadership().filter(|leadership| leadership.term == term) {
            leadership.barrier.confirm_round(round);
        }
    }

    pub(super) fn find_unconfirmed_round(&self) -> Option<u64> {
        self.leadership.as_ref()?.barrier.get_unconfirmed_round()
    }

    fn request_confirmation(&mut self, round: u64) {
        for id in self.list_peer_ids() {
            self.send_message(id, self.raft.term, Body::BarrierRequest { round });
        }
    }

    /// Whether applying entries has created work for [`Self::flush_leadership`].
    pub fn is_waiting_for_flush(&self) -> bool {
        let Some(leadership) = &self.leadership else { return false };
        leadership.barrier.is_confirmed() || self.find_successor().is_some()
    }

    pub(super) fn flush_leadership(&mut self) {
        let (applied_index, commit_index) = (self.applied.index, self.raft.raft_log.committed);
        let Some(leadership) = self.get_leadership() else { return };
        leadership.is_queueing = !leadership.proposals.is_empty();
        let round = leadership.barrier.advance_round(applied_index, commit_index);
        if let Some(round) = round {
            self.request_confirmation(round);
        }
        if let Some(successor) = self.find_successor() {
            probe!("consensus.leadership_handed_over");
            self.raft.send_timeout_now(successor);
            self.raft.become_follower(self.raft.term, successor);
        }
    }

    /// The follower that receives the leadership, if a handover is ready for it.
    fn find_successor(&self) -> Option<u64> {
        let leadership = self.leadership.as_ref().filter(|leadership| leadership.unapplied_bytes == 0)?;
        let Handover { target, elapsed_ticks } = leadership.handover.filter(|_| self.is_leading())?;
        let mut candidates = self.list_peer_ids().filter(|&id| id == target || elapsed_ticks >= HANDOVER_TICKS);
        candidates.find(|&id| self.get_matched_index(id) == self.applied.index)
    }

    /// A handover refuses proposals for three log writes, so it must not alternate between equally slow disks.
    fn is_better_leader(&self, id: u64) -> bool {
        let follower_ticks = self.followers[get_rank(id)].write_ticks;
        let is_preferred = |id| id == self.get_preferred_id();
        let is_moving = self.placement.replica_move.is_some_and(|each| each.get_rank() == get_rank(self.raft.id));
        let is_usable = self.is_ready_to_lead(id) || self.is_keeping_up(id);
        match self.disk_state {
            DiskState::Full | DiskState::Resigning => is_usable,
            DiskState::Stalled => is_usable && follower_ticks <= self.write_ticks / LATENCY_RATIO,
            DiskState::Healthy if is_moving && !is_preferred(self.raft.id) => is_usable,
            DiskState::Healthy => is_preferred(id) && self.is_ready_to_lead(id) && follower_ticks <= SLOW_WRITE_TICKS,
        }
    }

    pub(super) fn tick_leadership(&mut self) {
        let candidates = self.list_peer_ids().filter(|&id| self.is_better_leader(id));
        let target = candidates.min_by_key(|&id| (!self.is_ready_to_lead(id), id != self.get_preferred_id()));
        let Some(leadership) = self.get_leadership() else { return };
        match &mut leadership.handover {
            Some(handover) => handover.elapsed_ticks += 1,
            None => leadership.handover = target.map(|target| Handover { target, elapsed_ticks: 0 }),
        }
        if let Some(round) = self.find_unconfirmed_round() {
            self.request_confirmation(round);
        }
    }
}
