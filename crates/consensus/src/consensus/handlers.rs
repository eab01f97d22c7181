//! The requests of the nodes of this site, and an administrator's acceptance of a loss. Each one schedules a turn.

use std::rc::Rc;

use bytes::Bytes;
use pandofs_runtime::codec::{decode, encode};
use pandofs_transport::{CallError, Request, Role, Service};

use super::Consensus;
use crate::message::{Call, Packet, decode_versioned, encode_versioned};

impl Consensus {
    pub(super) fn register_handlers(self: &Rc<Self>) {
        self.register_handler(Service::Raft, Self::handle_packet);
        self.register_handler(Service::RaftTransfer, Self::handle_call);
        let consensus = Rc::downgrade(self);
        let accept_loss = move |Request { payload, responder, .. }| {
            let Some(consensus) = consensus.upgrade() else { return };
            responder(
                decode(&payload).map(|index| encode(&consensus.accept_loss(index))).map_err(|_| CallError::Rejected),
            );
        };
        self.router.network.register_handler(Service::LossAcceptance, Rc::new(accept_loss));
    }

    /// `handle` receives the node index of the authenticated caller, and returns the reply.
    fn register_handler(self: &Rc<Self>, service: Service, handle: fn(&Self, u16, &Bytes) -> Option<Bytes>) {
        let consensus = Rc::downgrade(self);
        let handler = move |Request { caller, payload, responder }| {
            let Some(consensus) = consensus.upgrade().filter(|consensus| !consensus.has_failed()) else { return };
            let reply = match caller.role {
                Role::Node(sender) if sender.site == consensus.site => handle(&consensus, sender.index, &payload),
                _ => None,
            };
            responder(reply.ok_or(CallError::Rejected));
            consensus.schedule_turn();
        };
        self.router.network.register_handler(service, Rc::new(handler));
    }

    fn handle_packet(&self, node_index: u16, payload: &Bytes) -> Option<Bytes> {
        let packet: Packet = decode_versioned(payload)?;
        if packet.map_version > self.node.borrow().map.version {
            self.router.membership.request_map(self.get_peer_address(node_index));
        }
        let (node, now) = (&mut *self.node.borrow_mut(), self.router.runtime.get_monotonic_time());
        node.lateness_meter.record_packet((node_index, packet.sender_session), packet.timing, payload.len(), now);
        node.handle_packet(node_index, packet);
        Some(Bytes::new())
    }

    fn handle_call(&self, node_index: u16, payload: &Bytes) -> Option<Bytes> {
        let mut node = self.node.borrow_mut();
        Some(match decode_versioned(payload)? {
            Call::Greeting { session } => encode_versioned(&node.handle_greeting(node_index, session)),
            Call::Snapshot(request) => encode_versioned(&node.handle_snapshot_request(node_index, request)),
        })
    }
}
