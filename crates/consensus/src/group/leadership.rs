//! The leader's side of a group: proposals, barriers, snapshots for followers, and the return of leadership to the
//! preferred replica.
//!
//! To transfer its leadership, a leader refuses further proposals, applies those that it has accepted, tells a follower
//! with the whole log to campaign, and steps down. It never resumes: once a proposal has been refused, all are refused
//! until the next `start_leading`, which has a higher term.

use bytes::Bytes;
use raft::{ProgressState, eraftpb};

use super::barrier::{Barrier, BarrierReceiver};
use super::{Event, Group, LEASE_TICKS, PREFERRED_ID, get_rank, get_replicated_keys};
use crate::NotLeader;
use crate::commands::CommandQueue;
use crate::message::Body;
use crate::transfer::Transfer;

/// How long the preferred replica must keep up before it receives the leadership.
const STABLE_TICKS: usize = 5;
/// How long a transfer waits for the preferred replica before it selects the other follower.
const DRAIN_TICKS: usize = 2;

/// Exists from `start_leading` to `stop_leading`.
#[derive(Default)]
pub struct Leadership {
    term: u64,
    proposals: CommandQueue,
    pub unapplied_bytes: u64,
    barrier: Barrier,
    /// The last index at the previous tick, and the consecutive ticks at which the preferred replica had reached it.
    previous_last_index: u64,
    stable_ticks: usize,
    /// The ticks since the start of a leadership transfer.
    drain_ticks: Option<usize>,
}

#[derive(Default)]
pub struct Follower {
    /// The ticks since the last heartbeat reply.
    silent_ticks: usize,
    can_lead: bool,
    /// The index of the last snapshot for this follower, which needs the entries after it.
    snapshot_index: u64,
    /// Increases whenever a snapshot transfer starts or becomes obsolete.
    transfer_number: u64,
}

impl Follower {
    pub fn handle_heartbeat_reply(&mut self, can_lead: bool) {
        (self.silent_ticks, self.can_lead) = (0, can_lead);
    }
}

impl Group {
    fn is_leading(&self) -> bool {
        self.is_raft_leader() && self.leadership.as_ref().is_some_and(|leadership| leadership.term == self.raft.term)
    }

    fn get_leadership(&mut self) -> Option<&mut Leadership> {
        let is_leading = self.is_leading();
        self.leadership.as_mut().filter(|_| is_leading)
    }

    pub(super) fn is_accepting_proposals(&self) -> bool {
        self.is_leading() && self.leadership.as_ref().is_some_and(|leadership| leadership.drain_ticks.is_none())
    }

    /// Whether this follower would start to lead without delay.
    pub(super) fn can_lead(&self) -> bool {
        self.can_campaign() && !self.has_backlog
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
        let round = leadership.barrier.advance_round(applied_index, commit_index);
        if !leadership.proposals.is_empty() {
            let create_entry = |data| eraftpb::Entry { data, ..Default::default() };
            let mut entries: Vec<_> = leadership.proposals.pack_entries().into_iter().map(create_entry).collect();
            assert!(self.raft.append_entry(&mut entries), "Raft has no limit on uncommitted entries");
            self.raft.bcast_append();
        }
        if let Some(round) = round {
            self.request_confirmation(round);
        }
        if let Some(successor) = self.find_successor() {
            self.raft.send_timeout_now(successor);
            self.raft.become_follower(self.raft.term, successor);
        }
    }

    fn get_matched_index(&self, id: u64) -> u64 {
        self.raft.prs().get(id).map_or(0, |progress| progress.matched)
    }

    /// The follower that receives the leadership, if a transfer is ready for it.
    fn find_successor(&self) -> Option<u64> {
        let leadership = self.leadership.as_ref().filter(|leadership| leadership.unapplied_bytes == 0)?;
        let is_overdue = leadership.drain_ticks? >= DRAIN_TICKS;
        let mut candidates = self.list_peer_ids().filter(|&id| self.is_leading() && (id == PREFERRED_ID || is_overdue));
        candidates.find(|&id| self.get_matched_index(id) == self.applied.index)
    }

    pub(super) fn tick_leadership(&mut self) {
        for follower in &mut self.followers {
            follower.silent_ticks += 1;
        }
        let preferred = &self.followers[get_rank(PREFERRED_ID)];
        let is_preferred_ready = self.raft.id != PREFERRED_ID && preferred.can_lead && preferred.silent_ticks <= 2;
        let (matched_index, last_index) = (self.get_matched_index(PREFERRED_ID), self.raft.raft_log.last_index());
        let Some(leadership) = self.get_leadership() else { return };
        let is_stable = is_preferred_ready && matched_index >= leadership.previous_last_index;
        leadership.stable_ticks = if is_stable { leadership.stable_ticks + 1 } else { 0 };
        leadership.previous_last_index = last_index;
        leadership.drain_ticks = match leadership.drain_ticks {
            Some(ticks) => Some(ticks + 1),
            None => (leadership.stable_ticks >= STABLE_TICKS).then_some(0),
        };
        if let Some(round) = leadership.barrier.get_unconfirmed_round() {
            self.request_confirmation(round);
        }
    }

    /// The last index that the follower `id` does not need.
    fn get_follower_index(&self, id: u64) -> u64 {
        self.get_matched_index(id).max(self.followers[get_rank(id)].snapshot_index)
    }

    /// The last index that no follower needs.
    pub(super) fn get_replicated_index(&self) -> u64 {
        if !self.is_raft_leader() {
            return self.replicated_index;
        }
        self.list_peer_ids().map(|id| self.get_follower_index(id)).fold(u64::MAX, u64::min)
    }

    /// The last index that no reachable follower of this replica needs.
    pub(super) fn get_reachable_replicated_index(&self) -> u64 {
        let reachable = self.list_peer_ids().filter(|&id| self.is_raft_leader() && self.is_reachable(id));
        reachable.map(|id| self.get_follower_index(id)).fold(u64::MAX, u64::min)
    }

    fn is_reachable(&self, id: u64) -> bool {
        self.followers[get_rank(id)].silent_ticks <= 4 * LEASE_TICKS
    }

    /// Forgets what the follower `id` has acknowledged, and ends its snapshot transfer.
    pub(super) fn reset_follower(&mut self, id: u64) -> &mut raft::Progress {
        let follower = &mut self.followers[get_rank(id)];
        *follower = Follower { transfer_number: follower.transfer_number + 1, ..Follower::default() };
        let next_index = self.raft.raft_log.last_index() + 1;
        let progress = self.raft.mut_prs().get_mut(id).expect("each replica has a progress");
        let recent_active = progress.recent_active;
        *progress =
            raft::Progress { recent_active, ..raft::Progress::new(next_index, super::MAX_INFLIGHT_APPEND_COUNT) };
        progress
    }

    pub(super) fn start_transfer(&mut self, id: u64) -> Option<Transfer> {
        let applied = self.applied;
        if !self.is_raft_leader() {
            return None;
        }
        self.raft.mut_store().release_fetched_entries(u64::MAX);
        self.reset_follower(id).become_snapshot(applied.index);
        let follower = &mut self.followers[get_rank(id)];
        follower.snapshot_index = applied.index;
        Some(Transfer {
            shard: self.shard,
            node_index: self.replicas[get_rank(id)],
            term: self.raft.term,
            number: follower.transfer_number,
            applied,
            snapshot: self.table.create_snapshot(&get_replicated_keys()),
        })
    }

    /// The Raft id of the receiver of `transfer`, unless the transfer is obsolete.
    fn find_transfer_receiver(&self, transfer: &Transfer) -> Option<u64> {
        self.find_peer_id(transfer.node_index).filter(|&id| {
            (self.is_raft_leader() && self.raft.term == transfer.term)
                && self.followers[get_rank(id)].transfer_number == transfer.number
                && self.raft.prs().get(id).is_some_and(|progress| progress.state == ProgressState::Snapshot)
        })
    }

    pub fn should_continue_transfer(&self, transfer: &Transfer) -> bool {
        self.find_transfer_receiver(transfer).is_some_and(|id| self.is_reachable(id))
    }

    /// After a failure, the next heartbeat reply starts a probe, which leads to another transfer.
    pub fn end_transfer(&mut self, transfer: &Transfer, is_complete: bool) {
        let Some(id) = self.find_transfer_receiver(transfer) else { return };
        if is_complete {
            self.raft.mut_prs().get_mut(id).expect("each replica has a progress").become_probe();
            self.raft.send_append(id);
        } else {
            self.reset_follower(id).pause();
        }
    }
}
