//! The queues between the event loops of one plane of a node. They carry the node's requests to itself, and the accepted
//! connections that the first loop passes on.

use std::net::{SocketAddr, TcpStream};
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_transport::{CallError, LoopAddress, Plane, Role, Service};
use tokio::sync::mpsc;

use crate::calls::PendingCalls;
use crate::dispatch::Dispatcher;
use crate::frame::{CallId, Reply};

const QUEUE_LENGTH: usize = 1 << 16;

pub(crate) type AcceptedSocket = (TcpStream, SocketAddr);

pub(crate) enum LoopMessage {
    Request { caller_loop_index: u8, call: Option<CallId>, service: Service, payload: Bytes },
    Reply { call: CallId, reply: Reply },
}

/// One event loop's ends of the queues. The senders are indexed by loop.
pub struct LoopQueues {
    pub loop_index: u8,
    pub(crate) message_senders: Arc<[mpsc::Sender<LoopMessage>]>,
    pub(crate) messages: mpsc::Receiver<LoopMessage>,
    pub(crate) socket_senders: Arc<[mpsc::Sender<AcceptedSocket>]>,
    pub(crate) sockets: mpsc::Receiver<AcceptedSocket>,
}

impl LoopQueues {
    /// The queues of each of `loop_count` connected event loops.
    pub fn create_connected(loop_count: u8) -> Vec<Self> {
        let (message_senders, messages) = create_channels(loop_count);
        let (socket_senders, sockets) = create_channels(loop_count);
        let create_queues = |(loop_index, (messages, sockets))| Self {
            loop_index,
            message_senders: message_senders.clone(),
            messages,
            socket_senders: socket_senders.clone(),
            sockets,
        };
        (0..loop_count).zip(messages.into_iter().zip(sockets)).map(create_queues).collect()
    }
}

fn create_channels<T>(count: u8) -> (Arc<[mpsc::Sender<T>]>, Vec<mpsc::Receiver<T>>) {
    let (senders, receivers): (Vec<_>, _) = (0..count).map(|_| mpsc::channel(QUEUE_LENGTH)).unzip();
    (senders.into(), receivers)
}

/// The path of the requests from the event loop at `address` to the loops of the same node and `plane`.
pub(crate) struct Loopback {
    pub address: LoopAddress,
    pub plane: Plane,
    pub senders: Arc<[mpsc::Sender<LoopMessage>]>,
    pub calls: PendingCalls,
}

impl Loopback {
    /// Calls `register_call` only if the request can be queued.
    pub fn send_request(
        &self,
        loop_index: u8,
        service: Service,
        payload: Bytes,
        register_call: impl FnOnce(&PendingCalls) -> Result<Option<CallId>, CallError>,
    ) -> Result<(), CallError> {
        let sender = self.senders.get(usize::from(loop_index));
        let permit = sender.and_then(|sender| sender.try_reserve().ok()).ok_or(CallError::NotSent)?;
        let (caller_loop_index, call) = (self.address.loop_index, register_call(&self.calls)?);
        permit.send(LoopMessage::Request { caller_loop_index, call, service, payload });
        Ok(())
    }

    pub async fn serve_messages(self: Rc<Self>, mut messages: mpsc::Receiver<LoopMessage>, dispatcher: Rc<Dispatcher>) {
        while let Some(message) = messages.recv().await {
            match message {
                LoopMessage::Request { caller_loop_index, call, service, payload } => {
                    let loopback = self.clone();
                    let send_reply = call.map(|call| move |reply| loopback.send_reply(caller_loop_index, call, reply));
                    dispatcher.dispatch_request(Role::Node(self.address.node), service, payload, send_reply);
                }
                LoopMessage::Reply { call, reply } => self.calls.complete_call(call, reply),
            }
        }
    }

    /// If the caller's queue is full, the reply is lost and the call expires.
    fn send_reply(&self, caller_loop_index: u8, call: CallId, reply: Reply) {
        if caller_loop_index == self.address.loop_index {
            self.calls.complete_call(call, reply);
        } else {
            drop(self.senders[usize::from(caller_loop_index)].try_send(LoopMessage::Reply { call, reply }));
        }
    }
}
