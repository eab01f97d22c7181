//! Admission of a replica whose disk is empty or old, or that has taken over its rank from another node.
//!
//! Such a replica does not know the votes, terms and acknowledged entries of its rank. All of them involved one of its
//! two peers, so it recovers in three states:
//!
//! 1. *Querying*: it ignores Raft, and asks **both** peers for their term and last entry. A peer answers only in a
//!    session with this process and in its generation, by which time it has reset its progress for this rank and
//!    rejects the packets of earlier processes and holders.
//! 2. *Catching up*: it adopts the higher term and treats its vote in that term as cast, so it cannot vote twice or
//!    follow a deposed leader. It acknowledges the entries that it stores, but neither campaigns nor confirms a read
//!    barrier. If neither peer had lost its own state, it votes for a candidate that has reached both answers.
//!    It keeps asking a peer that had, until that peer has recovered.
//! 3. *Voter*: its log is at least as up to date as both answers, so it has every entry that it helped to commit.
//!
//! Only the last state is durable. A new group needs no special case: both answers are empty logs. Therefore a new
//! group starts only when all three replicas are up, and a group in which two replicas lost their disks elects no
//! leader.
//!
//! The answer of the rank's predecessor, which has durably stopped, replaces both others, and it passes on the end of its
//! log, after a snapshot if necessary.
//! So a planned move survives the loss of a peer or of its disk. That answer is valid only for the rank's first admission, which
//! the map ensures by naming the one process that may use it. A later process may too, if it has that one's disk intact.
//! For any other former learner, it replaces the answer of a peer that has lost its state and waits for this replica: that is
//! the one lost disk, so the other three have every committed entry.
//!
//! So does the answer of one peer that has stored, in this generation, that it has all entries which were committed in
//! earlier ones. The balancer drops the predecessor of an unadmitted successor only when both peers have.

use std::mem;

use pandofs_runtime::probe;
use pandofs_transport::{REPLICA_COUNT, ReplicaMove};
use raft::INVALID_ID;

use super::{EXTRA_ID, Group, MAX_APPEND_BYTES, get_id, get_rank};
use crate::message::{Body, Entry, EntryId};

#[derive(Clone, Copy)]
pub struct Answer {
    pub term: u64,
    pub last: EntryId,
    /// Whether `last` covers everything that the sender's rank has acknowledged.
    pub is_complete: bool,
}

pub enum Admission {
    /// The answer of each peer, by rank.
    Querying {
        answers: [Option<Answer>; REPLICA_COUNT],
    },
    CatchingUp {
        target: EntryId,
        /// By rank, the peers that have yet to give a complete answer.
        is_incomplete: [bool; REPLICA_COUNT],
    },
    Voter,
}

impl Default for Admission {
    fn default() -> Self {
        Self::Querying { answers: Default::default() }
    }
}

impl Group {
    pub(super) fn is_voter(&self) -> bool {
        matches!(self.admission, Admission::Voter)
    }

    pub(super) fn can_vote_for(&self, candidate_last: EntryId) -> bool {
        match self.admission {
            _ if self.find_floor().is_none_or(|floor| candidate_last < floor) => false,
            Admission::Querying { .. } => false,
            Admission::CatchingUp { target, is_incomplete } => {
                !is_incomplete.contains(&true) && candidate_last >= target
            }
            Admission::Voter => true,
        }
    }

    /// For a disk that was detected as old.
    pub fn revoke_admission(&mut self) {
        (self.learner_session, self.verification) = (None, None);
        self.restart_admission();
    }

    pub(super) fn restart_admission(&mut self) {
        self.forget_promotion();
        self.stored_target = None;
        self.admission = Admission::default();
        self.raft.become_follower(self.raft.term, INVALID_ID);
        self.raft.get_messages_mut().clear();
        self.outbox.clear();
    }

    /// Forgets the answers of an earlier generation.
    pub(super) fn restart_queries(&mut self) {
        (self.last_candidate, self.recovering_peer_id) = (None, None);
        if let Admission::Querying { answers } = &mut self.admission {
            *answers = Default::default();
        }
    }

    /// Lets this replica's answer alone admit the successor. `has_committed_entries` means that both of the successor's
    /// peers are in this generation and term, and that this log has all entries that were committed until then.
    pub(super) fn record_promotion_if(&mut self, has_committed_entries: bool) {
        if let Some(ReplicaMove::Promoting { successor_session, .. }) = self.placement.replica_move
            && has_committed_entries
            && self.is_intact()
            && !self.is_successor(self.raft.id)
        {
            self.learner_session = Some(successor_session);
        }
    }

    pub(super) fn forget_promotion(&mut self) {
        if self.is_voter() {
            self.learner_session = None;
        }
    }

    /// Whether the admission needs an answer of the peer `id`, or entries that the other peer lacks.
    pub(super) fn is_admission_blocked_by(&self, id: u64) -> bool {
        match self.admission {
            _ if self.raft.id == EXTRA_ID => false,
            Admission::Querying { answers } => answers[get_rank(id)].is_none(),
            // A successor can get those entries from its predecessor.
            Admission::CatchingUp { target, is_incomplete } if !self.is_successor(self.raft.id) => self
                .last_candidate
                .is_some_and(|(other, last)| other != id && (last < target || is_incomplete[get_rank(id)])),
            _ => false,
        }
    }

    /// Whether a peer other than `id` has shown that it has lost nothing.
    pub(super) fn has_complete_peer_without(&self, id: u64) -> bool {
        let Admission::Querying { answers } = self.admission else {
            return self.last_candidate.is_some_and(|(other, _)| other != id);
        };
        self.list_peer_ids()
            .any(|other| other != id && answers[get_rank(other)].is_some_and(|answer| answer.is_complete))
    }

    /// Gives up the entries that the only remaining peer lacks.
    pub(super) fn lower_target_to_candidate(&mut self) {
        if !self.is_successor(self.raft.id)
            && let (Admission::CatchingUp { target, .. }, Some((_, last))) = (&mut self.admission, self.last_candidate)
        {
            *target = last.min(*target);
        }
    }

    pub(super) fn is_successor(&self, id: u64) -> bool {
        matches!(self.placement.replica_move, Some(ReplicaMove::Promoting { rank, .. }) if get_id(rank.into()) == id)
    }

    /// Without a leader, the peer that has the target may have lost its disk.
    pub(super) fn needs_answers(&self) -> bool {
        !self.is_voter() && self.raft.leader_id == INVALID_ID
    }

    pub fn query_peers(&mut self) {
        let is_missing = match self.admission {
            _ if self.raft.id == EXTRA_ID => return,
            Admission::Querying { answers } => answers.map(|answer| answer.is_none()),
            Admission::CatchingUp { .. } if self.learner_session.is_some() && self.needs_answers() => {
                [true; REPLICA_COUNT]
            }
            Admission::CatchingUp { is_incomplete, .. } => is_incomplete,
            Admission::Voter => return,
        };
        let predecessor_id = (self.is_successor(self.raft.id) && self.needs_answers()).then_some(EXTRA_ID);
        for id in self.list_peer_ids().filter(|&id| is_missing[get_rank(id)]).chain(predecessor_id) {
            self.send_query(id);
        }
    }

    pub(super) fn send_query(&mut self, id: u64) {
        let body = Body::LastEntryRequest { commit_index: self.raft.raft_log.committed, last: self.get_last_entry() };
        self.send_message(id, self.raft.term, body);
    }

    pub(super) fn answer_query(&mut self, from: u64, commit_index: u64, sender_last: EntryId) {
        let last = self.get_last_entry();
        let body = match self.admission {
            Admission::Voter if self.is_predecessor() && self.is_started => {
                let Some(floor) = self.find_floor() else { return };
                let (previous, entries) = self.get_log().read_suffix(sender_last, commit_index, MAX_APPEND_BYTES);
                let entries = if last >= floor { entries } else { Vec::new() };
                if last >= floor && self.is_successor(from) && previous > sender_last {
                    self.request_transfer(from);
                }
                Body::PredecessorReply { last: last.max(floor), previous, entries }
            }
            _ if self.raft.id == EXTRA_ID => return,
            // With an old disk, this replica would admit a successor that lacks entries of its predecessor.
            Admission::Voter if self.is_successor(from) && self.find_required_predecessor_id().is_some() => {
                let Some(floor) = self.find_floor() else { return };
                Body::LastEntryReply { last: last.max(floor), is_complete: true, learner_session: None }
            }
            Admission::Voter => Body::LastEntryReply { last, is_complete: true, learner_session: self.learner_session },
            Admission::CatchingUp { target, is_incomplete } => Body::LastEntryReply {
                last: last.max(target),
                is_complete: !is_incomplete.contains(&true),
                learner_session: None,
            },
            Admission::Querying { .. } if self.placement.get_generation() == 0 => {
                Body::LastEntryReply { last, is_complete: false, learner_session: None }
            }
            // A former learner could reach an incomplete target by itself, and then elect a leader that lacks entries.
            Admission::Querying { .. } => {
                self.recovering_peer_id = Some(from).filter(|&id| id != EXTRA_ID);
                return;
            }
        };
        self.send_message(from, self.raft.term, body);
    }

    /// `learner_session` is the process that `answer` alone may admit.
    pub(super) fn handle_query_reply(&mut self, from: u64, answer: Answer, learner_session: Option<u64>) {
        if from == EXTRA_ID || self.raft.id == EXTRA_ID {
            return;
        }
        if self.needs_answers()
            && self.is_started
            && learner_session.is_some()
            && learner_session == self.learner_session
        {
            probe!("consensus.successor_admitted_by_one_peer");
            return self.record_sufficient_answer(answer);
        }
        self.record_admission_answer(from, answer);
    }

    /// `answer` replaces those of both peers. Of several such answers, the lowest is the target.
    fn record_sufficient_answer(&mut self, answer: Answer) {
        let is_redundant = matches!(self.admission, Admission::CatchingUp { target, is_incomplete } if target <= answer.last && !is_incomplete.contains(&true));
        if !is_redundant {
            self.start_catching_up(answer.term, answer.last, Default::default());
        }
    }

    pub(super) fn record_admission_answer(&mut self, from: u64, answer: Answer) {
        match &mut self.admission {
            Admission::Querying { answers } => {
                answers[get_rank(from)] = Some(answer);
                let is_incomplete = answers.map(|answer| answer.is_some_and(|answer| !answer.is_complete));
                if let [first, second] = answers.iter().flatten().copied().collect::<Vec<_>>()[..] {
                    self.start_catching_up(first.term.max(second.term), first.last.max(second.last), is_incomplete);
                }
            }
            &mut Admission::CatchingUp { target, mut is_incomplete } => {
                if answer.is_complete && mem::take(&mut is_incomplete[get_rank(from)]) {
                    self.start_catching_up(answer.term, target.max(answer.last), is_incomplete);
                }
            }
            Admission::Voter => {}
        }
    }

    pub(super) fn handle_predecessor_reply(
        &mut self,
        own_session: u64,
        answer: Answer,
        previous: EntryId,
        entries: Vec<Entry>,
    ) {
        let Some(ReplicaMove::Promoting { successor_session, .. }) = self.placement.replica_move else { return };
        if self.needs_predecessor_entries() {
            // A leader of a later term counts on the entries that this process has acknowledged to it.
            if answer.term >= self.raft.term || !self.has_seen_leader {
                self.raft.become_follower(answer.term.max(self.raft.term), INVALID_ID);
                self.copy_predecessor_entries(answer.last, previous, entries);
            }
            return;
        }
        // As for a voter, a stored state counts only once the peers could have reported the disk as old.
        let has_learner_disk = self.is_started && self.learner_session == Some(successor_session);
        if !self.needs_answers() || !self.is_successor(self.raft.id) {
            return;
        }
        if successor_session == own_session || has_learner_disk {
            self.record_sufficient_answer(answer);
        } else if matches!(self.admission, Admission::Querying { .. }) {
            let has_any_learner_disk = self.is_started && self.learner_session.is_some();
            match self.recovering_peer_id.filter(|&id| has_any_learner_disk && self.has_complete_peer_without(id)) {
                Some(id) => self.record_admission_answer(id, answer),
                None => return,
            }
        }
        self.copy_predecessor_entries(answer.last, previous, entries);
    }

    fn copy_predecessor_entries(&mut self, predecessor_last: EntryId, previous: EntryId, entries: Vec<Entry>) {
        // No entry of this replica was committed with its help unless its log is later than the predecessor's.
        let append = self.create_message(self.raft.term, Body::Append { previous, commit_index: 0, entries });
        if let Some(append) = append.into_raft(EXTRA_ID)
            && self.install.is_none()
            && predecessor_last > self.get_last_entry()
        {
            self.raft.handle_append_entries(&append);
            self.raft.get_messages_mut().clear();
        }
    }

    fn start_catching_up(&mut self, term: u64, target: EntryId, is_incomplete: [bool; REPLICA_COUNT]) {
        self.admission = Admission::CatchingUp { target, is_incomplete };
        self.raft.become_follower(term.max(self.raft.term), INVALID_ID);
        self.raft.spend_vote();
    }

    /// The promotion is recorded together with the entries that justify it, or after them.
    pub(super) fn promote_if_caught_up(&mut self) {
        if self.is_founding_blocked && self.get_last_entry().index == 0 {
            return;
        }
        if matches!(self.admission, Admission::CatchingUp { target, .. } if self.get_last_entry() >= target) {
            tracing::debug!("the replica of {} is a voter from index {}", self.shard, self.get_last_entry().index);
            probe!("consensus.voter_readmitted" if self.get_last_entry().index > 1);
            self.has_founded |= self.get_last_entry().index == 0;
            (self.admission, self.learner_session, self.stored_target) = (Admission::Voter, None, None);
            self.campaign_at_start();
        }
    }
}
