//! Which replica campaigns when.
//!
//! Replicas campaign in the order of their ranks, after fixed timeouts. The first follower does not wait for its timeout
//! if its leader's lease has expired, or its leader's process has ended. That knowledge can be wrong: it only starts a
//! pre-vote, which a follower that still hears the leader ignores.
//!
//! An election takes two log writes in a row, which can be longer than any timeout. So no timeout runs while they are in
//! progress: a replica whose term or vote is not durable neither campaigns nor grants a pre-vote, and it tells its
//! candidate to keep waiting.

use pandofs_runtime::probe;
use raft::eraftpb::{self, MessageType};
use raft::{INVALID_ID, StateRole};

use super::{Group, LEASE_TICKS, get_rank};
use crate::message::{Body, EntryId, VoteKind};

/// The ticks between the campaigns of two replicas. One would split votes, because ticks are not in phase across nodes.
const STAGGER_TICKS: usize = 2;

pub fn get_election_ticks(id: u64) -> usize {
    LEASE_TICKS + 1 + STAGGER_TICKS * get_rank(id)
}

impl Group {
    pub(super) fn has_unrecorded_vote(&self) -> bool {
        (self.raft.term, self.raft.vote) != (self.recorded_state.term, self.recorded_state.vote)
    }

    pub(super) fn has_unsynced_vote(&self) -> bool {
        self.unsynced_vote_position.is_some() || self.has_unrecorded_vote()
    }

    pub(super) fn tick_election(&mut self) {
        if self.raft.leader_id == INVALID_ID && self.has_unsynced_vote() {
            if self.list_peer_ids().any(|id| id == self.raft.vote) {
                self.send_message(self.raft.vote, self.raft.term, Body::VotePending);
            }
        } else if self.can_campaign() {
            if !self.is_raft_leader() && self.raft.election_elapsed >= LEASE_TICKS {
                self.abandon_leader();
            }
            self.raft.handle_tick();
            self.campaign_at_start();
            self.campaign_without_timeout();
        } else {
            self.raft.set_election_elapsed(self.raft.election_elapsed + 1);
        }
    }

    /// The voter's disk may never complete its write, so the candidate also keeps asking the other peer. If that peer
    /// refuses, the election times out, because the two may agree in a later term.
    pub(super) fn handle_pending_vote(&mut self, from: u64, term: u64) {
        let (_, rejection_count, _) = self.raft.prs().tally_votes();
        if self.raft.state == StateRole::Candidate && term == self.raft.term && rejection_count == 0 {
            probe!("consensus.slow_vote_awaited");
            self.raft.set_election_elapsed(0);
            for id in self.list_peer_ids().filter(|&id| id != from) {
                self.send_message(
                    id,
                    term,
                    Body::VoteRequest { kind: VoteKind::Election, last: self.get_last_entry() },
                );
            }
        }
    }

    /// Starts a pre-vote, which disturbs no existing leader.
    fn campaign(&mut self) {
        if self.can_campaign() && !self.has_unsynced_vote() && self.raft.state != StateRole::Candidate {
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
        if self.find_peer_id(node_index) == Some(self.raft.leader_id) {
            probe!("consensus.leader_exit_detected");
            self.abandon_leader();
            self.campaign_without_timeout();
        }
    }

    /// Of the two followers, the one with the lower rank campaigns at once.
    fn abandon_leader(&mut self) {
        let leader_id = self.raft.replace_leader_id(INVALID_ID);
        if leader_id != INVALID_ID {
            self.is_campaigning = self.list_peer_ids().all(|id| id == leader_id || self.raft.id < id);
        }
    }

    /// The pre-vote is repeated in each tick, because the other follower can lose its leader later.
    pub(super) fn campaign_without_timeout(&mut self) {
        if self.is_campaigning {
            self.campaign();
        }
    }

    /// Campaigns instead of a peer whose log is too short to win this replica's vote.
    pub(super) fn campaign_if_ahead(&mut self, candidate_last: EntryId) {
        if self.raft.leader_id == INVALID_ID && self.get_last_entry() > candidate_last {
            self.campaign();
        }
    }
}
