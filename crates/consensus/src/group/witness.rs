//! What a running replica can tell a restarted peer about the entries that were committed without it.
//!
//! A replica *covers* a time if it knows an entry that is not before any that was committed until then. It is a witness
//! for a process whose start it covers. Coverage advances to the present in three ways:
//!
//! | Evidence | Reason |
//! |---|---|
//! | A verified peer answers a request | Each committed entry is on that peer or on this replica |
//! | A heartbeat, or the reply to one | The leader knows all committed entries |
//! | A peer's machine refuses connections | That peer has no process, so each commit needs this replica |
//!
//! The last two only continue a coverage without a gap: a heartbeat can be arbitrarily old after a pause or a partition,
//! and a refusal says nothing about the past. So a replica that was paused or cut off is no witness until it has asked.
//!
//! Evidence is periodic, so a short gap is tolerated. An entry that was committed in it can be missing only from a copy
//! of a disk that was made in it too, because this replica detects an earlier copy by its log position. That fails for a
//! peer which only the third replica hears, so this replica is no witness for such a peer.
//!
//! The coverage is *sealed* if one peer has no process, and the other one has none either or has long been out of contact
//! with both. A new process then finds no other witness, so nothing is committed until this replica takes part.

use pandofs_runtime::probe;

use super::{EXTRA_ID, Group, LEASE_TICKS};
use crate::message::{Body, EntryId};
use crate::peers::{Peers, QUIET_HEARTBEAT_TICKS};

/// The longest time without evidence that counts as covered. It spans a request after a missed heartbeat.
pub const MAX_GAP_TICKS: u64 = LEASE_TICKS as u64 + 2;
/// A replica that no peer has heard for this long has a gap: a leader sends it evidence for only one more lease.
const ABSENT_TICKS: usize = 4 * LEASE_TICKS;

#[derive(Default)]
pub struct Coverage {
    /// The latest covered time, as an uptime of this process.
    end_ticks: Option<u64>,
    /// The last entry that a peer has reported for that time.
    reported_entry: EntryId,
    /// A peer that the other one heard at that time, while this replica did not.
    unheard_id: Option<u64>,
    is_sealed: bool,
}

impl Coverage {
    fn has_gap(&self, uptime_ticks: u64) -> bool {
        self.end_ticks.is_none_or(|end_ticks| !self.is_sealed && uptime_ticks > end_ticks + MAX_GAP_TICKS)
    }

    /// Returns false if there is a gap before `uptime_ticks`.
    fn extend_to(&mut self, uptime_ticks: u64) -> bool {
        let is_continuous = !self.has_gap(uptime_ticks);
        if is_continuous {
            self.end_ticks = Some(uptime_ticks);
        }
        is_continuous
    }

    /// Any message of a peer ends the seal.
    pub fn unseal(&mut self, uptime_ticks: u64) {
        if self.is_sealed {
            (self.end_ticks, self.is_sealed) = (Some(uptime_ticks), false);
        }
    }
}

impl Group {
    /// Whether this replica has everything that its rank has acknowledged.
    pub(super) fn is_intact(&self) -> bool {
        self.is_voter() && self.is_verified() && self.raft.id != EXTRA_ID
    }

    /// The rank holder that is neither this replica nor `peer_id`.
    pub(super) fn get_third_id(&self, peer_id: u64) -> u64 {
        self.list_peer_ids().find(|&id| id != peer_id).expect("a replica has two peers")
    }

    /// `from` has sent a heartbeat or replied to one, and `committed` is the leader's last committed entry.
    pub(super) fn cover_by_heartbeat(&mut self, from: u64, committed: EntryId, peers: &Peers) {
        if self.coverage.extend_to(peers.uptime_ticks) {
            self.store_evidence(from, committed, peers);
        }
    }

    /// `last` is the answer of the intact peer `from` to the request that was sent at `request_ticks`.
    pub(super) fn cover_by_answer(&mut self, from: u64, request_ticks: u64, last: EntryId, peers: &Peers) {
        if self.coverage.end_ticks <= Some(request_ticks) {
            self.coverage.end_ticks = Some(request_ticks);
            self.store_evidence(from, last, peers);
        }
    }

    fn store_evidence(&mut self, from: u64, entry: EntryId, peers: &Peers) {
        let third_id = self.get_third_id(from);
        let third_index = self.get_holder_index(third_id);
        let [own_ticks, reported_ticks] = peers.get_silent_ticks(third_index, self.get_holder_index(from));
        let is_unheard = own_ticks as u64 > MAX_GAP_TICKS && reported_ticks == 0 && !peers.is_refusing(third_index);
        (self.coverage.reported_entry, self.coverage.unheard_id) = (entry, is_unheard.then_some(third_id));
    }

    pub(super) fn tick_coverage(&mut self, peers: &Peers) {
        if !self.is_intact() {
            return;
        }
        for id in self.list_peer_ids() {
            let other_id = self.get_third_id(id);
            let (index, other_index) = (self.get_holder_index(id), self.get_holder_index(other_id));
            // The predecessor can still act for a successor that has no process.
            if peers.is_refusing(index) && !self.is_successor(id) && self.coverage.extend_to(peers.uptime_ticks) {
                let is_other_absent =
                    peers.get_silent_ticks(other_index, index).iter().all(|&ticks| ticks >= ABSENT_TICKS);
                self.coverage.is_sealed |=
                    !self.is_successor(other_id) && (peers.is_refusing(other_index) || is_other_absent);
            }
        }
        let is_due = |end_ticks| peers.uptime_ticks > end_ticks + QUIET_HEARTBEAT_TICKS as u64;
        if self.coverage.end_ticks.is_none_or(is_due) {
            self.request_last_entries(peers.uptime_ticks);
        }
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

    /// The process of `from` had the uptime `request_ticks` when it sent its request.
    pub(super) fn answer_witness_request(&mut self, from: u64, request_ticks: u64, uptime_ticks: u64) {
        if self.is_learner() {
            return;
        }
        let log = &self.raft.raft_log;
        let last = self.get_entry_id(log.persisted.max(log.committed));
        let is_witness = self.is_intact()
            && self.coverage.unheard_id != Some(from)
            && !self.coverage.has_gap(uptime_ticks.saturating_sub(request_ticks));
        probe!("consensus.witness_refused_after_gap" if self.is_intact() && !is_witness);
        let witnessed_entry = is_witness.then(|| last.max(self.coverage.reported_entry));
        let body = Body::WitnessReply { request_ticks, last, is_intact: self.is_intact(), witnessed_entry };
        self.send_message(from, self.raft.term, body);
    }
}
