//! The simulated [`Network`].
//!
//! A message is addressed to the process that runs a node when it is sent, as on a TCP connection: a restarted node
//! receives nothing that was sent to its predecessor. A message is lost if its link is blocked on departure or arrival.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_runtime::LocalBoxFuture;
use pandofs_transport::{
    CallError, Caller, Handler, LoopAddress, MAX_MESSAGE_BYTES, MapCache, Network, NodeId, Plane, Request, Responder,
    Service,
};
use tokio::sync::oneshot;

use crate::process::Process;

/// The time that a caller needs to learn that a request cannot be sent.
const REFUSAL_DELAY: Duration = Duration::from_micros(200);
/// The maximum additional delay of a reordered or duplicated message.
const REORDERING_DELAY: Duration = Duration::from_millis(20);
/// How long a real connection is silent before it fails.
const CONNECTION_FAILURE_DELAY: Duration = Duration::from_millis(3500);

type Reply = Result<Bytes, CallError>;

/// Distinguishes the connections between two processes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Connection {
    plane: Plane,
    caller_loop_index: u8,
    callee_loop_index: u8,
}

pub(crate) struct LoopNetwork {
    pub process: Process,
    pub loop_index: u8,
    pub map_cache: Rc<MapCache>,
}

impl LoopNetwork {
    fn select_connection(&self, destination: LoopAddress, service: Service) -> Connection {
        Connection {
            plane: service.get_plane(),
            caller_loop_index: self.loop_index,
            callee_loop_index: destination.loop_index,
        }
    }
}

impl Network for LoopNetwork {
    fn call(
        &self,
        destination: LoopAddress,
        service: Service,
        payload: Bytes,
        timeout: Duration,
    ) -> LocalBoxFuture<'static, Reply> {
        let (sender, receiver) = oneshot::channel();
        let (process, connection) = (&self.process, self.select_connection(destination, service));
        let executor = &process.0.world.executor;
        let deadline = executor.get_time().saturating_add(timeout);
        match process.find_callee(destination.node, service, &payload) {
            Ok(callee) => process.send_request(callee, connection, service, payload, Some(sender)),
            Err(error) => {
                executor.schedule_action(process.0.id, executor.get_time() + REFUSAL_DELAY, move || {
                    drop(sender.send(Err(error)));
                });
            }
        }
        let runtime = process.get_runtime();
        Box::pin(async move {
            // The sender is dropped with a lost message, which the caller can detect only by its timeout, or on
            // `Service::ChunkTransfer` by the failure of the connection.
            let reply = async {
                match receiver.await {
                    Ok(reply) => reply,
                    Err(_) if service == Service::ChunkTransfer => {
                        runtime.sleep(CONNECTION_FAILURE_DELAY).await;
                        Err(CallError::NoReply)
                    }
                    Err(_) => std::future::pending().await,
                }
            };
            let timeout = deadline.saturating_sub(runtime.get_monotonic_time());
            runtime.run_with_timeout(timeout, reply).await.unwrap_or(Err(CallError::NoReply))
        })
    }

    fn send_message(&self, destination: LoopAddress, service: Service, payload: Bytes) {
        if let Ok(callee) = self.process.find_callee(destination.node, service, &payload) {
            self.process.send_request(callee, self.select_connection(destination, service), service, payload, None);
        }
    }

    fn register_handler(&self, service: Service, handler: Handler) {
        if self.process.is_alive() {
            let _previous = self.process.0.handlers.borrow_mut().insert((self.loop_index, service), handler);
        }
    }

    fn get_map_cache(&self) -> &MapCache {
        &self.map_cache
    }
}

impl Process {
    fn find_callee(&self, node: NodeId, service: Service, payload: &Bytes) -> Result<Process, CallError> {
        if payload.len() > MAX_MESSAGE_BYTES || !service.is_allowed_for(self.0.role) {
            return Err(CallError::Rejected);
        }
        if service == Service::SiteMap && self.0.is_map_frozen.get() {
            return Err(CallError::NotSent);
        }
        let world = &self.0.world;
        // A sender may or may not have noticed that a link is down.
        let is_known_blocked = world.links.borrow().is_blocked(self.0.endpoint, node.into())
            && world.executor.borrow_random().generate_bool(0.5)
            || world.links.borrow().is_request_blocked(self.0.endpoint, node.into());
        let destination = world.nodes.borrow().get(&node).cloned();
        destination
            .filter(|process| self.is_alive() && process.is_alive() && !is_known_blocked)
            .ok_or(CallError::NotSent)
    }

    fn send_request(
        &self,
        callee: Process,
        connection: Connection,
        service: Service,
        payload: Bytes,
        sender: Option<oneshot::Sender<Reply>>,
    ) {
        self.0.world.executor.record_trace((payload.len() as u64) << 8 | service as u64);
        let (caller, receiver, byte_count) = (self.clone(), callee.clone(), payload.len());
        let serve = move || {
            callee.charge_request();
            let handler = callee.0.handlers.borrow().get(&(connection.callee_loop_index, service)).cloned();
            let mut reply_path = ReplyPath { caller, callee, connection, service, sender };
            let Some(handler) = handler else { return reply_path.send_reply(Err(CallError::NotSent)) };
            let caller = Caller { role: reply_path.caller.0.role };
            reply_path.caller.duplicate_request(&reply_path.callee, &handler, &payload);
            let responder: Responder = Box::new(move |reply| reply_path.send_reply(reply));
            handler(Request { caller, payload, responder });
        };
        self.transmit(&receiver.clone(), connection, service, byte_count, move || {
            let (executor, delay) = (&receiver.0.world.executor, receiver.0.request_delay.get());
            match delay.is_zero() || service == Service::Raft {
                true => serve(),
                false => executor.schedule_action(receiver.0.id, executor.get_time() + delay, serve),
            }
        });
    }

    fn duplicate_request(&self, callee: &Process, handler: &Handler, payload: &Bytes) {
        let executor = &self.0.world.executor;
        let conditions = self.0.world.links.borrow().get_conditions(self.0.endpoint, callee.0.endpoint);
        if executor.borrow_random().generate_bool(conditions.duplication_probability) {
            let time = executor.get_time() + executor.borrow_random().generate_duration(REORDERING_DELAY);
            let (caller, handler) = (Caller { role: self.0.role }, Rc::clone(handler));
            let request = Request { caller, payload: payload.clone(), responder: Box::new(drop) };
            executor.schedule_action(callee.0.id, time, move || handler(request));
        }
    }

    /// Runs `deliver` in `receiver` after the link's delay, unless the message is lost.
    fn transmit(
        &self,
        receiver: &Process,
        connection: Connection,
        service: Service,
        payload_bytes: usize,
        deliver: impl FnOnce() + 'static,
    ) {
        let (world, source, destination) = (self.0.world.clone(), self.0.endpoint, receiver.0.endpoint);
        let executor = &self.0.world.executor;
        world.links.borrow_mut().count_message(source, destination, service);
        let conditions = world.links.borrow().get_conditions(source, destination);
        let is_lost = executor.borrow_random().generate_bool(conditions.loss_probability)
            || world.links.borrow().is_dropped(source, destination, connection.plane);
        if is_lost || world.links.borrow().is_blocked(source, destination) {
            return;
        }
        let departure_time =
            world.links.borrow_mut().schedule_departure(source, destination, payload_bytes, executor.get_time());
        let arrival_time = {
            let mut random = executor.borrow_random();
            let earliest = departure_time + conditions.delay + random.generate_duration(conditions.jitter);
            if random.generate_bool(conditions.reordering_probability) {
                earliest + random.generate_duration(REORDERING_DELAY)
            } else {
                let mut arrival_times = self.0.last_arrival_times.borrow_mut();
                let last = arrival_times.entry((receiver.0.id, connection)).or_default();
                *last = earliest.max(*last);
                *last
            }
        };
        executor.schedule_action(receiver.0.id, arrival_time, move || {
            if !world.links.borrow().is_blocked(source, destination) {
                deliver();
            }
        });
    }
}

/// Answers with [`CallError::NoReply`] if it is dropped, like a connection that is reset.
struct ReplyPath {
    caller: Process,
    callee: Process,
    connection: Connection,
    service: Service,
    sender: Option<oneshot::Sender<Reply>>,
}

impl ReplyPath {
    fn send_reply(&mut self, reply: Reply) {
        let Some(sender) = self.sender.take() else { return };
        let reply = match reply {
            _ if !self.callee.is_alive() => Err(CallError::NoReply),
            Ok(payload) if payload.len() > MAX_MESSAGE_BYTES => Err(CallError::Rejected),
            reply => reply,
        };
        let payload_bytes = reply.as_ref().map_or(0, Bytes::len);
        self.callee
            .transmit(&self.caller, self.connection, self.service, payload_bytes, move || drop(sender.send(reply)));
    }
}

impl Drop for ReplyPath {
    fn drop(&mut self) {
        self.send_reply(Err(CallError::NoReply));
    }
}
