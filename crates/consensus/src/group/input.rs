//! The ticks and messages that a replica receives. A message reaches Raft only if it cannot break one of Raft's assertions.

use raft::eraftpb::MessageType;

use super::admission::Answer;
use super::{DiskState, EXTRA_ID, Group, get_rank};
use crate::message::{Body, Message, NUMBER_LIMIT, VoteKind};

impl Group {
    pub fn handle_tick(&mut self, disk_state: DiskState) {
        self.disk_state = disk_state;
        self.query_peers();
        if self.can_campaign() {
            self.raft.tick();
            self.campaign_at_start();
            self.campaign_after_exit();
        } else {
            self.raft.election_elapsed += 1;
        }
        self.tick_followers();
        self.tick_leadership();
    }

    /// The peer has restarted, perhaps with another disk, so nothing that it acknowledged earlier counts any more.
    pub fn handle_new_session(&mut self, node_index: u16) {
        let Some(id) = self.find_peer_id(node_index) else { return };
        self.raft.msgs.retain(|message| message.to != id);
        self.outbox.retain(|(to, _)| *to != id);
        if self.is_raft_leader() {
            self.reset_follower(id);
            self.raft.send_append(id);
        }
        self.query_peers();
    }

    pub fn handle_message(&mut self, node_index: u16, own_session: u64, message: Message) {
        let is_valid = message.term < NUMBER_LIMIT && message.generation == self.placement.get_generation();
        let Some(from) = self.find_peer_id(node_index).filter(|_| is_valid) else { return };
        if self.is_learner() {
            self.learner_session = Some(own_session);
        }
        let (term, log) = (message.term, &self.raft.raft_log);
        let (last_index, is_durable) = (log.last_index(), log.persisted == log.last_index());
        match message.body {
            Body::LastEntryRequest { commit_index } => return self.answer_query(from, commit_index),
            Body::LastEntryReply { last, is_complete } if last.is_valid() => {
                return self.handle_query_reply(from, Answer { term, last, is_complete });
            }
            Body::PredecessorReply { last, previous, entries } if from == EXTRA_ID && last.is_valid() => {
                let answer = Answer { term, last, is_complete: true };
                return self.handle_predecessor_reply(own_session, answer, previous, entries);
            }
            _ if !self.is_participating() => return,
            _ if from == EXTRA_ID && !(self.has_learner() && message.is_acknowledgement()) => return,
            Body::BarrierRequest { round } if self.is_voter() && term >= self.raft.term => {
                return self.send_message(from, term, Body::BarrierReply { round });
            }
            Body::BarrierReply { round } => return self.handle_barrier_reply(term, round),
            Body::VoteRequest { last, .. } if !self.can_vote_for(last) => return,
            Body::VoteRequest { kind: VoteKind::PreVote, last } => self.campaign_if_ahead(last),
            Body::TimeoutNow if !self.can_campaign() => return,
            // Raft asserts that a new leader's log is durable, and that a follower has only the leader's entries.
            Body::VoteReply { is_pre_vote: false, is_granted: true } if !is_durable => return,
            Body::AppendAccepted { index } if index > last_index => return,
            Body::Append { previous, .. } if previous.index == 0 && term >= self.raft.term && !self.abort_install() => {
                return;
            }
            Body::Heartbeat { replicated_index, .. } => self.replicated_index = replicated_index,
            Body::HeartbeatReply { can_lead, is_disk_full } => {
                self.followers[get_rank(from)].handle_heartbeat_reply(can_lead, is_disk_full);
            }
            _ => {}
        }
        let Some(mut message) = message.into_raft(from) else { return };
        if message.msg_type == MessageType::MsgHeartbeat && message.commit > last_index {
            // The heartbeat was sent before this replica discarded its log for a snapshot.
            message.commit = 0;
        }
        self.step_raft(message);
    }
}
