//! What a running replica can tell a restarted peer that does not hear the third replica.
//!
//! Each committed entry is on this replica or on the third one. So this replica is a *witness* if it knows the third one's
//! log as of a time after the restart, or knows that no entry can have been committed without itself. There are four
//! kinds of *evidence*:
//!
//! | Evidence | Valid until |
//! |---|---|
//! | The third replica has answered a request | A peer restarts |
//! | The third replica has stopped, and has reported its final entry | It restarts |
//! | The restarted peer itself had stopped, and had named this replica as its only witness | It restarts again |
//! | The restarted peer had promised to form no quorum without this replica (see `exclusion`) | It restarts again |
//!
//! A stopped replica commits nothing until a new process of it is verified, which always needs an answer of this replica:
//! to that process, or to its witness. So answering a witness also ends the last three kinds.
//!
//! Nothing here depends on time, or on the failure of a connection. A silent or refusing peer can be running behind a
//! firewall, and this replica can be suspended with its clocks.

use std::collections::BTreeSet;

use pandofs_runtime::probe;
use pandofs_transport::REPLICA_COUNT;
use raft::{INVALID_ID, StateRole};

use super::{EXTRA_ID, Group, get_rank};
use crate::message::{Body, EntryId, ProcessState};
use crate::peers::Peers;

#[derive(Clone, Copy)]
pub struct Evidence {
    pub term: u64,
    pub last: EntryId,
    pub state: ProcessState,
}

impl Evidence {
    fn names_only_witness(&self) -> bool {
        self.state == ProcessState::Stopped { is_only_witness: true }
    }
}

#[derive(Default)]
pub struct Witness {
    /// Increases whenever evidence expires, so that a late reply cannot restore it.
    round: u64,
    /// By rank, from the current process of that peer, and from the one before it.
    current: [Option<Evidence>; REPLICA_COUNT],
    previous: [Option<Evidence>; REPLICA_COUNT],
    /// By rank, the promise of the current process of that peer.
    promises: [Option<Evidence>; REPLICA_COUNT],
}

impl Witness {
    pub fn forget_evidence(&mut self) {
        *self = Self { round: self.round + 1, ..Self::default() };
    }

    pub fn handle_restart(&mut self, id: u64) {
        self.round += 1;
        for evidence in &mut self.current {
            evidence.take_if(|evidence| evidence.state == ProcessState::Running);
        }
        if id != EXTRA_ID {
            let promise = self.promises[get_rank(id)].take();
            self.previous[get_rank(id)] =
                self.current[get_rank(id)].take().filter(Evidence::names_only_witness).or(promise);
        }
    }

    pub fn store_evidence(&mut self, from: u64, round: u64, evidence: Evidence) {
        if round == self.round && from != EXTRA_ID {
            self.current[get_rank(from)] = Some(evidence);
        }
    }

    pub fn store_promise(&mut self, from: u64, round: u64, evidence: Evidence) {
        if round == self.round && from != EXTRA_ID {
            self.promises[get_rank(from)] = Some(evidence);
        }
    }

    /// Whether a peer has stopped, and its next process can continue with this replica alone.
    pub fn is_only_witness(&self) -> bool {
        self.current.iter().flatten().any(Evidence::names_only_witness)
    }

    /// Also those that are still in transit.
    pub fn discard_promises(&mut self) {
        (self.round, self.promises) = (self.round + 1, Default::default());
    }

    /// The round for a request to the peer `id`, unless that has made its promise.
    pub fn find_round_without_promise(&self, id: u64) -> Option<u64> {
        self.promises[get_rank(id)].is_none().then_some(self.round)
    }

    fn find_evidence(&self, requester_id: u64) -> Option<Evidence> {
        let get_evidence = |rank| if rank == get_rank(requester_id) { self.previous[rank] } else { self.current[rank] };
        (0..REPLICA_COUNT).filter_map(get_evidence).min_by_key(|evidence| evidence.last)
    }
}

/// The end of this process's part in a group.
#[derive(Default)]
pub struct Stop {
    /// The peers that have asked for evidence since the stop, or since `witness_ids` was set.
    requester_ids: BTreeSet<u64>,
    /// The peers that it hears, once each has asked or is silent. Only a single one may verify the next process, because
    /// two could each verify one copy of its disk.
    witness_ids: Option<Vec<u64>>,
}

impl Group {
    /// Whether this replica has everything that its rank has acknowledged.
    pub(super) fn is_intact(&self) -> bool {
        self.is_voter() && self.is_verified() && self.raft.id != EXTRA_ID
    }

    /// From now on, this process neither leads nor votes, and acknowledges no further entry. Each call tells the peers.
    /// Returns whether all that it hears have been sent their evidence.
    pub fn announce_stop(&mut self, peers: &Peers) -> bool {
        let heard_ids = Vec::from_iter(self.list_peer_ids().filter(|&id| !peers.is_silent(self.get_holder_index(id))));
        let stop = self.stop.get_or_insert_default();
        let have_all_asked = heard_ids.iter().all(|id| stop.requester_ids.contains(id));
        let is_announced = have_all_asked && stop.witness_ids.is_some();
        if have_all_asked && !is_announced {
            *stop = Stop { requester_ids: BTreeSet::new(), witness_ids: Some(heard_ids) };
        }
        if self.raft.state != StateRole::Follower {
            self.raft.become_follower(self.raft.term, INVALID_ID);
        }
        self.list_peer_ids().for_each(|id| self.send_message(id, self.raft.term, Body::Stopped));
        is_announced || !self.is_intact()
    }

    pub(super) fn request_evidence(&mut self, id: u64) {
        self.send_message(id, self.raft.term, Body::EvidenceRequest { round: self.witness.round });
    }

    pub(super) fn answer_evidence_request(&mut self, from: u64, round: u64) {
        // An entry that is not durable here can still be committed with an acknowledgement of the restarted peer.
        let last = self.get_last_entry();
        if !self.is_intact() {
            return;
        }
        let state = match &mut self.stop {
            None => ProcessState::Running,
            // No replica could reach a final entry that this process takes with it.
            Some(_) if self.raft.raft_log.persisted < last.index => return,
            Some(stop) => {
                stop.requester_ids.insert(from);
                match &stop.witness_ids {
                    Some(ids) if ids.contains(&from) => ProcessState::Stopped { is_only_witness: ids.len() == 1 },
                    // The other peer may verify the next process without `from`.
                    _ => ProcessState::Running,
                }
            }
        };
        self.witness.forget_evidence();
        self.send_message(from, self.raft.term, Body::EvidenceReply { round, last, state });
    }

    pub(super) fn answer_witness_request(&mut self, from: u64) {
        if self.is_learner() {
            return;
        }
        let (log, is_intact) = (&self.raft.raft_log, self.is_intact());
        let last = self.get_entry_id(log.persisted.max(log.committed));
        let evidence = self.witness.find_evidence(from).filter(|_| is_intact);
        probe!("consensus.witness_lacks_evidence" if is_intact && evidence.is_none());
        let term = self.raft.term.max(evidence.map_or(0, |evidence| evidence.term));
        let witnessed_entry = evidence.map(|evidence| last.max(evidence.last));
        self.send_message(from, term, Body::WitnessReply { last, is_intact, witnessed_entry });
        // The third replica can lose an uncommitted entry, so it is asked for as long as `from` asks.
        self.list_peer_ids().filter(|&id| is_intact && id != from).for_each(|id| self.request_evidence(id));
    }

    fn get_entry_id(&self, index: u64) -> EntryId {
        self.raft
            .raft_log
            .term(index)
            .ok()
            .filter(|&term| term > 0)
            .map_or(EntryId::default(), |term| EntryId { term, index })
    }

    /// For a leader, the last committed entry of the group, if it knows that.
    pub(super) fn find_committed_entry(&self) -> Option<EntryId> {
        Some(self.get_entry_id(self.raft.raft_log.committed)).filter(|entry| entry.term == self.raft.term)
    }
}
