//! What a leader knows about its followers in addition to Raft's progress, and the snapshots that it sends them.

use raft::ProgressState;
use raft::eraftpb::{self, MessageType};

use super::lag::Lag;
use super::{DiskState, EXTRA_ID, Group, LEASE_TICKS, MAX_INFLIGHT_APPEND_COUNT, get_rank, get_replicated_keys};
use crate::peers::{QUIET_HEARTBEAT_TICKS, UNREACHABLE_TICKS};
use crate::transfer::Transfer;

/// How long a follower must keep up before it can receive the leadership.
const STABLE_TICKS: usize = 5;

#[derive(Default)]
pub struct Follower {
    /// The ticks since the last heartbeat reply.
    silent_ticks: usize,
    /// The ticks for which this replica has been the leader of that process.
    leading_ticks: usize,
    can_lead: bool,
    is_disk_full: bool,
    pub write_ticks: usize,
    /// The leader's last index at the previous tick, and the consecutive ticks at which the follower had reached it.
    target_index: u64,
    stable_ticks: usize,
    lag: Lag,
    /// The index of the last snapshot for this follower, which needs the entries after it.
    snapshot_index: u64,
    /// Increases whenever a snapshot transfer starts or becomes obsolete. It is unique among the followers, because
    /// a node changes its rank when it is promoted.
    transfer_number: u64,
}

impl Follower {
    pub fn handle_heartbeat_reply(&mut self, can_lead: bool, is_disk_full: bool, write_ticks: usize) {
        (self.silent_ticks, self.can_lead, self.is_disk_full, self.write_ticks) =
            (0, can_lead, is_disk_full, write_ticks);
    }

    fn is_available(&self) -> bool {
        self.can_lead && self.silent_ticks <= QUIET_HEARTBEAT_TICKS + 1
    }
}

impl Group {
    /// The peers that receive this replica's log if it leads.
    fn list_follower_ids(&self) -> impl Iterator<Item = u64> + use<> {
        self.list_peer_ids().chain(self.has_learner().then_some(EXTRA_ID))
    }

    pub(super) fn find_ready_learner(&self) -> Option<u16> {
        self.find_node_index(EXTRA_ID)
            .filter(|_| self.is_raft_leader() && self.has_learner() && self.is_keeping_up(EXTRA_ID))
    }

    /// The voters that would delay a commit if the other follower failed.
    pub(super) fn list_lagging_nodes(&self) -> Vec<u16> {
        let is_lagging = |&id: &u64| self.is_raft_leader() && self.followers[get_rank(id)].lag.is_lagging();
        self.list_peer_ids().filter(is_lagging).map(|id| self.get_holder_index(id)).collect()
    }

    /// Whether full disks leave this leader without a quorum that has space.
    pub fn is_out_of_space(&self) -> bool {
        let is_full = |id| self.followers[get_rank(id)].is_disk_full;
        let usable_count = self.list_peer_ids().filter(|&id| !is_full(id) && self.is_reachable(id)).count();
        if self.disk_state == DiskState::Full {
            usable_count < 2
        } else {
            // A new leader has had no reply for as long as it was a follower.
            let may_be_usable = |id| !is_full(id) && self.followers[get_rank(id)].leading_ticks <= UNREACHABLE_TICKS;
            usable_count == 0 && self.list_peer_ids().any(is_full) && !self.list_peer_ids().any(may_be_usable)
        }
    }

    pub(super) fn get_matched_index(&self, id: u64) -> u64 {
        self.raft.prs().get(id).map_or(0, |progress| progress.matched)
    }

    pub(super) fn tick_followers(&mut self) {
        for id in self.list_follower_ids() {
            let (matched_index, last_index) = (self.get_matched_index(id), self.raft.raft_log.last_index());
            let is_leader = self.is_raft_leader();
            let follower = &mut self.followers[get_rank(id)];
            if is_leader {
                follower.lag.handle_tick(matched_index, self.raft.raft_log.committed);
            } else {
                // Only a leader hears about the disks of its peers, so a later term must not start with these reports.
                (follower.lag, follower.is_disk_full) = (Lag::default(), false);
            }
            let is_stable = follower.is_available() && matched_index >= follower.target_index;
            follower.stable_ticks = if is_stable { follower.stable_ticks + 1 } else { 0 };
            follower.target_index = last_index;
            follower.silent_ticks += 1;
            follower.leading_ticks = if is_leader { follower.leading_ticks + 1 } else { 0 };
        }
    }

    pub(super) fn is_ready_to_lead(&self, id: u64) -> bool {
        self.followers[get_rank(id)].stable_ticks >= STABLE_TICKS
    }

    /// Unlike [`Self::is_ready_to_lead`], this holds for a slow disk under load.
    pub(super) fn is_keeping_up(&self, id: u64) -> bool {
        let follower = &self.followers[get_rank(id)];
        follower.is_available() && follower.lag.is_bounded(follower.write_ticks)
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
        self.list_follower_ids().map(|id| self.get_follower_index(id)).fold(u64::MAX, u64::min)
    }

    /// The last index that no reachable follower of this replica needs, unless that follower is stalled.
    pub(super) fn get_reachable_replicated_index(&self) -> u64 {
        let is_advancing = |id| self.is_reachable(id) && !self.followers[get_rank(id)].lag.is_stalled();
        let reachable = self.list_follower_ids().filter(|&id| self.is_raft_leader() && is_advancing(id));
        reachable.map(|id| self.get_follower_index(id)).fold(u64::MAX, u64::min)
    }

    /// Whether this is a leader that has heard from the follower `id` within a lease.
    pub(super) fn is_in_contact(&self, id: u64) -> bool {
        self.is_raft_leader() && self.followers[get_rank(id)].silent_ticks <= LEASE_TICKS
    }

    fn is_reachable(&self, id: u64) -> bool {
        self.followers[get_rank(id)].silent_ticks <= UNREACHABLE_TICKS
    }

    /// Forgets what the follower `id` has acknowledged, and ends its snapshot transfer.
    pub(super) fn reset_follower(&mut self, id: u64) -> &mut raft::Progress {
        let transfer_number = 1 + self.followers.iter().map(|follower| follower.transfer_number).fold(0, u64::max);
        self.followers[get_rank(id)] = Follower { transfer_number, ..Follower::default() };
        let next_index = self.raft.raft_log.last_index() + 1;
        let progress = self.raft.get_progress_mut(id);
        let recent_active = progress.recent_active;
        *progress = raft::Progress { recent_active, ..raft::Progress::new(next_index, MAX_INFLIGHT_APPEND_COUNT) };
        progress
    }

    fn can_send_snapshot(&self) -> bool {
        self.is_raft_leader() || self.is_predecessor()
    }

    /// Makes this predecessor send a snapshot to its successor `id`, for as long as that node keeps asking for entries.
    pub(super) fn request_transfer(&mut self, id: u64) {
        self.followers[get_rank(id)].silent_ticks = 0;
        if !self.is_sending_snapshot(id) {
            self.raft.get_messages_mut().push(eraftpb::Message {
                msg_type: MessageType::MsgSnapshot,
                to: id,
                ..Default::default()
            });
        }
    }

    fn is_sending_snapshot(&self, id: u64) -> bool {
        self.raft.prs().get(id).is_some_and(|progress| progress.state == ProgressState::Snapshot)
    }

    pub(super) fn start_transfer(&mut self, id: u64) -> Option<Transfer> {
        let applied = self.applied;
        let node_index = self.find_node_index(id).filter(|_| self.can_send_snapshot())?;
        self.raft.get_log_mut().release_fetched_entries(u64::MAX);
        self.reset_follower(id).become_snapshot(applied.index);
        let follower = &mut self.followers[get_rank(id)];
        follower.snapshot_index = applied.index;
        Some(Transfer {
            shard: self.shard,
            node_index,
            term: self.raft.term,
            number: follower.transfer_number,
            applied,
            snapshot: self.table.create_snapshot(&get_replicated_keys()),
        })
    }

    /// The Raft id of the receiver of `transfer`, unless the transfer is obsolete.
    fn find_transfer_receiver(&self, transfer: &Transfer) -> Option<u64> {
        self.find_peer_id(transfer.node_index).filter(|&id| {
            (self.can_send_snapshot() && self.raft.term == transfer.term)
                && self.followers[get_rank(id)].transfer_number == transfer.number
                && self.is_sending_snapshot(id)
        })
    }

    pub fn should_continue_transfer(&self, transfer: &Transfer) -> bool {
        self.find_transfer_receiver(transfer).is_some_and(|id| self.is_reachable(id))
    }

    pub fn record_transfer_progress(&mut self, transfer: &Transfer) {
        if let Some(id) = self.find_transfer_receiver(transfer) {
            self.followers[get_rank(id)].lag.record_progress();
        }
    }

    /// After a failure, the next heartbeat reply starts a probe, which leads to another transfer.
    pub fn end_transfer(&mut self, transfer: &Transfer, is_complete: bool) {
        let Some(id) = self.find_transfer_receiver(transfer) else { return };
        if is_complete && self.is_raft_leader() {
            self.raft.get_progress_mut(id).become_probe();
            self.raft.send_append(id);
        } else {
            self.reset_follower(id).pause();
        }
    }
}
