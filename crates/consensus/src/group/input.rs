//! The ticks and messages that a replica receives. A message reaches Raft only if it cannot break one of Raft's assertions.

use raft::eraftpb::MessageType;

use super::admission::Answer;
use super::witness::Evidence;
use super::{DiskState, EXTRA_ID, Group, get_rank};
use crate::message::{Body, EntryId, Message, NUMBER_LIMIT, ProcessState, VoteKind};
use crate::peers::Peers;

impl Group {
    pub fn handle_tick(&mut self, disk_state: DiskState, write_ticks: usize, peers: &Peers) {
        (self.disk_state, self.write_ticks) = (disk_state, write_ticks);
        self.query_peers();
        self.continue_verification();
        self.tick_exclusion(peers);
        self.unreplicated_ticks += 1;
        self.tick_election();
        self.tick_followers();
        self.tick_leadership();
    }

    /// The peer has restarted, perhaps with another disk, so nothing that it acknowledged earlier counts any more.
    pub fn handle_new_session(&mut self, node_index: u16) {
        let Some(id) = self.find_peer_id(node_index) else { return };
        self.witness.handle_restart(id);
        self.last_candidate.take_if(|(candidate_id, _)| *candidate_id == id);
        self.raft.get_messages_mut().retain(|message| message.to != id);
        self.release_deferred_messages();
        self.outbox.retain(|(to, _)| *to != id);
        if self.is_raft_leader() {
            self.reset_follower(id);
            self.raft.send_append(id);
        }
        self.query_peers();
        self.continue_verification();
    }

    pub fn handle_message(&mut self, node_index: u16, peers: &Peers, message: Message) {
        let is_valid = message.term < NUMBER_LIMIT && message.generation == self.placement.get_generation();
        let Some(from) = self.find_peer_id(node_index).filter(|_| is_valid) else { return };
        self.is_given_up |= self.is_given_up_in(message.term);
        if self.is_given_up || !self.check_exclusion(node_index, from, &message) {
            return;
        }
        let own_session = peers.own_session;
        if self.is_learner() {
            (self.learner_session, self.verification) = (Some(own_session), None);
        }
        self.highest_peer_term = self.highest_peer_term.max(message.term);
        if let Body::VoteRequest { last, .. } = message.body {
            self.last_candidate = Some((from, last));
        }
        let (term, log) = (message.term, &self.raft.raft_log);
        let (last_index, is_durable) = (log.last_index(), log.persisted == log.last_index());
        match message.body {
            Body::LastEntryRequest { commit_index, last } => return self.answer_query(from, commit_index, last),
            Body::LastEntryReply { last, is_complete, learner_session } if last.is_valid() => {
                return self.handle_query_reply(from, Answer { term, last, is_complete }, learner_session);
            }
            Body::WitnessRequest { last } => {
                self.answer_witness_request(from);
                return self.campaign_if_ahead(last);
            }
            Body::WitnessReply { last, .. } if self.find_required_predecessor_id() == Some(from) && last.is_valid() => {
                return self.record_answer(from, term, last, None);
            }
            Body::WitnessReply { last, is_intact, witnessed_entry }
                if from != EXTRA_ID && last.is_valid() && witnessed_entry.is_none_or(EntryId::is_valid) =>
            {
                if is_intact && self.is_successor(from) {
                    self.record_answer(EXTRA_ID, term, last, None);
                }
                return self.record_answer(from, term, last, witnessed_entry);
            }
            Body::Stopped => return self.request_evidence(from),
            Body::EvidenceRequest { round } => return self.answer_evidence_request(from, round),
            Body::EvidenceReply { round, last, state } if last.is_valid() => {
                if state != ProcessState::Running {
                    self.exclusion.release_promise_to(node_index);
                }
                return self.witness.store_evidence(from, round, Evidence { term, last, state });
            }
            Body::ExclusionRequest { round } => return self.answer_exclusion_request(from, round, peers),
            Body::ExclusionPromise { round, last } if last.is_valid() => {
                return self.witness.store_promise(from, round, Evidence { term, last, state: ProcessState::Running });
            }
            Body::ExclusionWithdrawal { number } => {
                self.witness.discard_promises();
                return self.send_message(from, self.raft.term, Body::WithdrawalConfirmation { number });
            }
            Body::WithdrawalConfirmation { number } => return self.exclusion.handle_confirmation(node_index, number),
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
            Body::VoteRequest { kind: VoteKind::PreVote, .. } if self.has_unsynced_vote() => return,
            Body::VoteRequest { kind: VoteKind::PreVote, last } => self.campaign_if_ahead(last),
            Body::VotePending => return self.handle_pending_vote(from, term),
            Body::TimeoutNow if !self.can_campaign() => return,
            // Raft asserts that a new leader's log is durable, and that a follower has only the leader's entries.
            Body::VoteReply { is_pre_vote: false, is_granted: true } if !is_durable => return,
            Body::AppendAccepted { index } if index > last_index => return,
            Body::Append { previous, .. } if previous.index == 0 && term >= self.raft.term && !self.abort_install() => {
                return;
            }
            Body::Heartbeat { replicated_index, committed, .. } => {
                if replicated_index > self.replicated_index || replicated_index >= last_index {
                    self.unreplicated_ticks = 0;
                }
                self.replicated_index = replicated_index;
                if let Some(committed) = committed.filter(|committed| term >= self.raft.term && committed.is_valid()) {
                    self.is_rebuilding &= self.get_last_entry() < committed;
                    self.record_promotion_if(term == self.raft.term && self.get_last_entry() >= committed);
                }
            }
            Body::HeartbeatReply { can_lead, is_disk_full, write_ticks } => {
                self.followers[get_rank(from)].handle_heartbeat_reply(can_lead, is_disk_full, write_ticks);
                if self.is_raft_leader() && term == self.raft.term && from != EXTRA_ID {
                    self.record_promotion_if(!self.is_successor(from));
                }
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
