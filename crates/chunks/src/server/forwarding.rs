//! [`Service::ChunkForward`], for a client that reaches this node but not another of its site.
//!
//! A request is the index of the callee, and a body with the request for it. The callee gets both unchanged.

use std::rc::Rc;

use pandofs_transport::{CallError, Caller, NodeId, Request, RequestLimit, Role, Service};

use super::ChunkServer;
use crate::protocol::decode_message;
use crate::rpc::CALL_TIMEOUT;

impl ChunkServer {
    pub(super) fn serve_forwarded_calls(self: Rc<Self>, node: NodeId) {
        let (network, limit) = (self.replicas.rpc.get_network(), RequestLimit::default());
        let handler = move |Request { caller, payload, responder }| {
            let Some((index, body)) = decode_message::<u16>(&payload) else {
                return responder(Err(CallError::Rejected));
            };
            if index == node.index {
                let caller = Caller { role: Role::Client { is_root_trusted: false } };
                return self.accept_request(Service::Chunk, Request { caller, payload: body, responder });
            }
            let Some(permit) = limit.try_admit_request(caller.role, payload.len()) else {
                return responder(Err(CallError::NotSent));
            };
            let callee = NodeId { index, ..node }.into();
            let reply = self.replicas.rpc.get_network().call(callee, Service::ChunkForward, payload, CALL_TIMEOUT);
            self.runtime.spawn(async move {
                responder(reply.await);
                drop(permit);
            });
        };
        network.register_handler(Service::ChunkForward, Rc::new(handler));
    }
}
