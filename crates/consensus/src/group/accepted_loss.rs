//! An administrator's decision to continue without a peer for which a replica waits.
//!
//! The replica treats that peer's log as empty. If the peer does have further committed entries, its history now differs
//! from the group's, so it must never take part with it again. For this, the high bits of a term are an *epoch*, which
//! names the Raft id that was given up. The decision starts a new epoch, so no term is used in both histories, and the
//! named replica discards its log and table when it first hears of that epoch.
//!
//! The predecessor of a move can hold the only copy of committed entries. So it accepts a loss like a voter, and is given
//! up only if it is named.

use raft::INVALID_ID;

use super::admission::Answer;
use super::{EXTRA_ID, Group};
use crate::message::EntryId;

const EPOCH_SHIFT: u32 = 32;

fn get_epoch(term: u64) -> u64 {
    term >> EPOCH_SHIFT
}

impl Group {
    pub fn find_intact_epoch(&self) -> Option<u64> {
        self.is_intact().then(|| get_epoch(self.raft.term))
    }

    /// The nodes without which this replica cannot vote.
    pub(super) fn list_awaited_nodes(&self) -> Vec<u16> {
        let is_awaited =
            |&id: &u64| self.is_verification_blocked_by(id) || id != EXTRA_ID && self.is_admission_blocked_by(id);
        let awaited_ids = self.list_required_ids().filter(is_awaited).chain(self.find_awaited_partner_id());
        awaited_ids.filter_map(|id| self.find_node_index(id)).collect()
    }

    /// Returns false, and changes nothing, unless `node_index` is the only awaited node and one copy remains.
    pub fn accept_loss(&mut self, node_index: u16) -> bool {
        let Some(id) = self.find_peer_id(node_index).filter(|_| self.list_awaited_nodes() == [node_index]) else {
            return false;
        };
        if !self.is_voter() && !self.has_complete_peer_without(id) {
            return false;
        }
        tracing::warn!("{} continues without node {node_index}; writes that only that node has are lost", self.shard);
        let epoch = (get_epoch(self.raft.term.max(self.highest_peer_term)) + 1..)
            .find(|epoch| epoch % EXTRA_ID == id % EXTRA_ID)
            .expect("the range has every remainder");
        let (term, last) = (epoch << EPOCH_SHIFT, EntryId::default());
        self.raft.become_follower(term, INVALID_ID);
        self.exclusion.release_promise_to(node_index);
        self.record_answer(id, term, last, None);
        if id != EXTRA_ID {
            self.lower_target_to_candidate();
            self.record_admission_answer(id, Answer { term, last, is_complete: true });
        }
        true
    }

    /// Whether a peer in `term` has given up this replica's history. That of a learner can be a copy of it.
    pub(super) fn is_given_up_in(&self, term: u64) -> bool {
        get_epoch(term) > get_epoch(self.raft.term)
            && self.get_last_entry().index > 0
            && (self.is_learner() || get_epoch(term) % EXTRA_ID == self.raft.id % EXTRA_ID)
    }
}
