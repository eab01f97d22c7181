//! Delivery of requests to handlers. Every call gets exactly one reply.

use std::cell::RefCell;

use bytes::Bytes;
use pandofs_runtime::{HashMap, count};
use pandofs_transport::{CallError, Caller, Handler, MAX_MESSAGE_BYTES, Request, Responder, Role, Service};

use crate::frame::Reply;

#[derive(Default)]
pub(crate) struct Dispatcher {
    handlers: RefCell<HashMap<Service, Handler>>,
}

impl Dispatcher {
    pub fn register_handler(&self, service: Service, handler: Handler) {
        let _previous = self.handlers.borrow_mut().insert(service, handler);
    }

    /// `send_reply` is `None` for a message that has no reply.
    pub fn dispatch_request(
        &self,
        role: Role,
        service: Service,
        payload: Bytes,
        send_reply: Option<impl FnOnce(Reply) + 'static>,
    ) {
        match service {
            Service::Namespace => count!("requests.namespace"),
            Service::Transaction => count!("requests.transaction"),
            Service::Raft => count!("requests.raft"),
            Service::Merge => count!("requests.merge"),
            Service::Stream => count!("requests.stream"),
            Service::Leadership | Service::SiteMap | Service::Forward => count!("requests.routing"),
            _ => count!("requests.other"),
        }
        count!("requests.bytes", payload.len());
        let responder: Responder = match send_reply {
            None => Box::new(drop),
            send_reply => {
                let mut guard = ReplyGuard(send_reply);
                Box::new(move |reply| guard.send_reply(reply))
            }
        };
        let handler = self.handlers.borrow().get(&service).cloned();
        match handler {
            _ if !service.is_allowed_for(role) => responder(Err(CallError::Rejected)),
            None => responder(Err(CallError::NotSent)),
            Some(handler) => handler(Request { caller: Caller { role }, payload, responder }),
        }
    }
}

/// Replies with [`CallError::NoReply`] if it is dropped unused.
struct ReplyGuard<F: FnOnce(Reply)>(Option<F>);

impl<F: FnOnce(Reply)> ReplyGuard<F> {
    fn send_reply(&mut self, reply: Reply) {
        if let Some(send_reply) = self.0.take() {
            let is_too_large = reply.as_ref().is_ok_and(|payload| payload.len() > MAX_MESSAGE_BYTES);
            send_reply(if is_too_large { Err(CallError::Rejected) } else { reply });
        }
    }
}

impl<F: FnOnce(Reply)> Drop for ReplyGuard<F> {
    fn drop(&mut self) {
        self.send_reply(Err(CallError::NoReply));
    }
}
