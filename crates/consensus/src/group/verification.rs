//! Verification of a restarted replica, whose disk may be an old copy.
//!
//! A replica cannot tell that from its own disk, and its peers detect it only if they remember a later log position (see
//! `peers`). So each new process asks its peers for their term and last entry, and ignores Raft until it has a *floor*,
//! an entry that is not before any that was committed when the process started. The floor is either:
//!
//! - the later of the answers of **both** peers, because one of them has each committed entry; or
//! - the answer of one peer that is a *witness* (see `witness`).
//!
//! From then on the replica follows a leader, and votes for a candidate that has reached the floor. It is verified, and
//! may campaign, once its own log has. It keeps asking until then, because a peer can lose an uncommitted entry.
//!
//! So a restart beside two running peers takes one round trip, and two replicas that crash together wait for the third.
//!
//! A successor that is not admitted can lack entries that its rank has acknowledged. Its predecessor then counts as a third
//! peer, unless this replica has stored that it has all entries of earlier generations (see `admission`).

use pandofs_runtime::probe;
use pandofs_transport::REPLICA_COUNT;
use raft::INVALID_ID;

use super::{EXTRA_ID, Group, get_rank};
use crate::message::{Body, EntryId};

#[derive(Default)]
pub struct Verification {
    /// By rank, the lowest answer of each peer. The last element is that of a predecessor or of its admitted successor.
    last_entries: [Option<EntryId>; REPLICA_COUNT + 1],
    /// The lowest answer of a witness.
    witnessed_entry: Option<EntryId>,
}

fn lower_entry(lowest: &mut Option<EntryId>, entry: Option<EntryId>) {
    *lowest = lowest.iter().copied().chain(entry).min();
}

impl Group {
    pub(super) fn is_verified(&self) -> bool {
        self.verification.is_none()
    }

    /// The peers with which this replica, or the rank that it is handing over, forms quorums.
    fn list_quorum_peer_ids(&self) -> impl Iterator<Item = u64> {
        self.list_peer_ids().filter(|&id| self.raft.id != EXTRA_ID || !self.is_successor(id))
    }

    /// [`EXTRA_ID`], if the floor needs the answer of a predecessor.
    pub(super) fn find_required_predecessor_id(&self) -> Option<u64> {
        let has_successor = self.list_peer_ids().any(|id| self.is_successor(id));
        let is_required =
            has_successor && !self.is_verified() && self.raft.id != EXTRA_ID && self.learner_session.is_none();
        is_required.then_some(EXTRA_ID)
    }

    /// The peers whose answers together give a floor.
    pub(super) fn list_required_ids(&self) -> impl Iterator<Item = u64> {
        self.list_quorum_peer_ids().chain(self.find_required_predecessor_id())
    }

    /// Call when a generation starts.
    pub(super) fn forget_predecessor_answer(&mut self) {
        self.verification.iter_mut().for_each(|verification| verification.last_entries[get_rank(EXTRA_ID)] = None);
    }

    /// `None` while the answers do not suffice. The floor of a verified replica is the start of the log.
    pub(super) fn find_floor(&self) -> Option<EntryId> {
        let Some(verification) = &self.verification else { return Some(EntryId::default()) };
        let mut answers = self.list_required_ids().map(|id| verification.last_entries[get_rank(id)]);
        let latest_answer = answers.try_fold(EntryId::default(), |latest, answer| Some(latest.max(answer?)));
        latest_answer.into_iter().chain(verification.witnessed_entry).min()
    }

    pub fn continue_verification(&mut self) {
        if self.is_verified() || self.is_learner() {
            return;
        }
        for id in self.list_peer_ids().chain(self.find_required_predecessor_id()) {
            self.send_message(id, self.raft.term, Body::WitnessRequest { last: self.get_last_entry() });
        }
        if self.needs_predecessor_entries() {
            self.send_query(EXTRA_ID);
        }
    }

    /// A predecessor cannot lead, so without a leader this replica copies the end of its log to reach the floor.
    pub(super) fn needs_predecessor_entries(&self) -> bool {
        self.find_required_predecessor_id().is_some()
            && self.is_voter()
            && self.is_participating()
            && self.raft.leader_id == INVALID_ID
    }

    /// The peer `from` has `term` and the durable entry `last`. As a witness, it also reports `witnessed_entry`.
    pub(super) fn record_answer(&mut self, from: u64, term: u64, last: EntryId, witnessed_entry: Option<EntryId>) {
        let has_floor = self.find_floor().is_some();
        let Some(verification) = &mut self.verification else { return };
        let is_first_answer = verification.last_entries[get_rank(from)].is_none();
        let is_first_witness = verification.witnessed_entry.is_none() && witnessed_entry.is_some();
        lower_entry(&mut verification.last_entries[get_rank(from)], Some(last));
        lower_entry(&mut verification.witnessed_entry, witnessed_entry);
        if !has_floor && (is_first_answer || is_first_witness) && term >= self.raft.term && !self.is_learner() {
            // An old disk may lack a vote in `term`.
            self.raft.become_follower(term, INVALID_ID);
            if self.raft.vote == INVALID_ID {
                self.raft.spend_vote();
            }
        }
    }

    pub(super) fn verify_if_caught_up(&mut self) {
        let last = self.get_last_entry();
        let has_reached_floor = self.is_started && self.find_floor().is_some_and(|floor| last >= floor);
        let Some(verification) = self.verification.take_if(|_| has_reached_floor) else { return };
        let answer_count = verification.last_entries[..REPLICA_COUNT].iter().flatten().count();
        probe!("consensus.restart_verified_by_witness" if answer_count == 1);
        probe!("consensus.restart_verified_by_both_peers" if verification.witnessed_entry.is_none());
        self.campaign_at_start();
    }

    /// Whether the verification needs an answer of the peer `id`, or entries that only this peer has and does not offer
    /// as a candidate.
    pub(super) fn is_verification_blocked_by(&self, id: u64) -> bool {
        let Some(verification) = self.verification.as_ref().filter(|_| !self.is_learner()) else { return false };
        let get_answer = |id| verification.last_entries[get_rank(id)];
        match self.find_floor() {
            None => get_answer(id).is_none(),
            Some(floor) => {
                self.raft.leader_id == INVALID_ID
                    && self.last_candidate.is_none_or(|(candidate_id, _)| candidate_id != id)
                    && get_answer(id).is_none_or(|last| last >= floor)
                    && self.list_required_ids().all(|other| other == id || get_answer(other) < Some(floor))
            }
        }
    }
}
