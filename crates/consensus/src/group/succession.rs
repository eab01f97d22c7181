//! Which replica campaigns when.
//!
//! Replicas campaign in the order of their ranks, after fixed timeouts. A follower that learns that its leader's process
//! has ended does not wait for its timeout. That knowledge can be wrong: it only starts a pre-vote, which a follower that
//! still hears the leader ignores.

use pandofs_runtime::probe;
use raft::eraftpb::{self, MessageType};
use raft::{INVALID_ID, StateRole};

use super::{Group, LEASE_TICKS, get_rank};
use crate::message::EntryId;

/// The ticks between the campaigns of two replicas. One would split votes, because ticks are not in phase across nodes.
const STAGGER_TICKS: usize = 2;

pub fn get_election_ticks(id: u64) -> usize {
    LEASE_TICKS + 1 + STAGGER_TICKS * get_rank(id)
}

impl Group {
    /// Starts a pre-vote, which disturbs no existing leader.
    fn campaign(&mut self) {
        if self.can_campaign() && self.raft.state != StateRole::Candidate {
            self.step_raft(eraftpb::Message { msg_type: MessageType::MsgHup, ..Default::default() });
        }
    }

    /// Lets the preferred replica of a group that has just started skip its election timeout.
    pub(super) fn campaign_at_start(&mut self) {
        if self.raft.id == self.get_preferred_id() && !self.has_seen_leader {
            self.campaign();
        }
    }

    /// The process of `node_index` refuses connections, or has been replaced.
    pub fn handle_peer_exit(&mut self, node_index: u16) {
        let Some(leader_id) = self.find_peer_id(node_index).filter(|&id| id == self.raft.leader_id) else { return };
        probe!("consensus.leader_exit_detected");
        self.raft.leader_id = INVALID_ID;
        self.is_campaigning = self.list_peer_ids().all(|id| id == leader_id || self.raft.id < id);
        self.campaign_after_exit();
    }

    /// The pre-vote is repeated in each tick, because the other follower can learn of the exit later.
    pub(super) fn campaign_after_exit(&mut self) {
        if self.is_campaigning {
            self.campaign();
        }
    }

    /// Campaigns instead of a candidate whose log is too short to win this replica's vote.
    pub(super) fn campaign_if_ahead(&mut self, candidate_last: EntryId) {
        if self.raft.leader_id == INVALID_ID && self.get_last_entry() > candidate_last {
            self.campaign();
        }
    }
}
