//! How two replicas prepare for a crash while the third one is absent.
//!
//! A restarted replica needs a witness that has every committed entry (see `witness`). So each of the two *excludes* the
//! absent replica: it promises its *partner* to form a quorum with no other node. From then on every commit includes the
//! partner, which can therefore verify the next process of the replica alone.
//!
//! The promise binds the process until the partner is known to have discarded it:
//!
//! - the replica hears another node and withdraws the promise, and the partner confirms that;
//! - the partner has stopped, is in a later generation, or has left the group; or
//! - an administrator accepts the loss of the partner.
//!
//! Time only decides when a promise is made. Its cost is that an absent replica which returns after the partner has
//! failed must wait for the partner. A restarted one would have to do so anyway, unless it has named a single witness when
//! it stopped. That witness therefore makes no promise.

use pandofs_runtime::probe;
use pandofs_transport::ReplicaMove;
use raft::INVALID_ID;

use super::{EXTRA_ID, Group};
use crate::message::{Body, Message};
use crate::peers::Peers;

#[derive(Clone, Copy)]
struct Promise {
    partner_index: u16,
    generation: u64,
    is_withdrawn: bool,
}

#[derive(Default)]
pub struct Exclusion {
    promise: Option<Promise>,
    /// Tells the confirmation of the current withdrawal from a late one.
    withdrawal_count: u64,
}

impl Exclusion {
    /// Call once the node `node_index` holds no promise that this process has made so far.
    pub fn release_promise_to(&mut self, node_index: u16) {
        self.promise.take_if(|promise| promise.partner_index == node_index);
    }

    /// Returns whether this starts a withdrawal.
    fn withdraw_promise(&mut self) -> bool {
        let Some(promise) = self.promise.as_mut().filter(|promise| !promise.is_withdrawn) else { return false };
        promise.is_withdrawn = true;
        self.withdrawal_count += 1;
        true
    }

    pub fn handle_confirmation(&mut self, node_index: u16, number: u64) {
        if number == self.withdrawal_count && self.promise.is_some_and(|promise| promise.is_withdrawn) {
            probe!("consensus.exclusion_withdrawn");
            self.release_promise_to(node_index);
        }
    }
}

impl Group {
    /// The peer that remains while the other one is absent, if this replica can exchange promises with it.
    fn find_partner_id(&self, peers: &Peers) -> Option<u64> {
        let is_promoting = matches!(self.placement.replica_move, Some(ReplicaMove::Promoting { .. }));
        if !self.is_intact() || self.stop.is_some() || is_promoting || self.witness.is_only_witness() {
            return None;
        }
        let is_absent = |id| peers.is_absent(self.get_holder_index(id));
        self.list_peer_ids().find(|&id| !is_absent(id) && is_absent(self.get_third_id(id)))
    }

    pub(super) fn tick_exclusion(&mut self, peers: &Peers) {
        self.exclusion.promise.take_if(|promise| self.placement.find_rank(promise.partner_index).is_none());
        // Two followers exchange packets, but no messages of their group.
        let is_present = |node_index| !peers.is_absent(node_index);
        if let Some(Promise { partner_index, .. }) = self.exclusion.promise
            && self
                .list_peer_ids()
                .map(|id| self.get_holder_index(id))
                .any(|index| index != partner_index && is_present(index))
        {
            self.exclusion.withdraw_promise();
        }
        self.send_withdrawal();
        if let Some(id) = self.find_partner_id(peers)
            && let Some(round) = self.witness.find_round_without_promise(id)
        {
            self.send_message(id, self.raft.term, Body::ExclusionRequest { round });
        }
    }

    pub(super) fn answer_exclusion_request(&mut self, from: u64, round: u64, peers: &Peers) {
        if self.find_partner_id(peers) != Some(from)
            || self.exclusion.promise.is_some_and(|promise| promise.is_withdrawn)
        {
            return;
        }
        let (partner_index, generation) = (self.get_holder_index(from), self.placement.get_generation());
        self.exclusion.promise = Some(Promise { partner_index, generation, is_withdrawn: false });
        self.send_message(from, self.raft.term, Body::ExclusionPromise { round, last: self.get_last_entry() });
    }

    /// Returns whether the promise permits this replica to handle `message`, which the node `node_index` has sent as `from`.
    pub(super) fn check_exclusion(&mut self, node_index: u16, from: u64, message: &Message) -> bool {
        let is_from_learner = from == EXTRA_ID && self.has_learner();
        let Some(promise) = self.exclusion.promise.filter(|_| !is_from_learner) else { return true };
        let is_same_generation = message.generation == promise.generation;
        if node_index == promise.partner_index {
            self.exclusion.promise.take_if(|_| !is_same_generation);
            return true;
        }
        if self.exclusion.withdraw_promise() {
            self.send_withdrawal();
        }
        // The answers to these commit nothing, unless they admit a successor. The sender then knows that only the partner is missing.
        is_same_generation && matches!(message.body, Body::WitnessRequest { .. } | Body::LastEntryRequest { .. })
    }

    /// The partner that has yet to confirm a withdrawal.
    fn find_unconfirmed_id(&self) -> Option<u64> {
        self.find_peer_id(self.exclusion.promise.filter(|promise| promise.is_withdrawn)?.partner_index)
    }

    fn send_withdrawal(&mut self) {
        if let Some(id) = self.find_unconfirmed_id() {
            self.send_message(
                id,
                self.raft.term,
                Body::ExclusionWithdrawal { number: self.exclusion.withdrawal_count },
            );
        }
    }

    /// The partner without whose confirmation this replica cannot form a quorum with the node that has returned.
    pub(super) fn find_awaited_partner_id(&self) -> Option<u64> {
        self.find_unconfirmed_id().filter(|_| self.raft.leader_id == INVALID_ID)
    }
}
