//! One outgoing connection, which is opened on demand and reopened after a failure.
//!
//! Requests wait for the first attempt to connect. Once it has failed, they fail at once with
//! [`CallError::NotSent`] while further attempts run in the background, for as long as there are requests.
//! An unused connection is closed, so that the connections of a cluster follow its traffic, not the square of its size.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};
use pandofs_transport::{CallError, LoopAddress};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::GatewayPreamble;
use crate::bulk_connection::run_bulk_connection;
use crate::calls::PendingCalls;
use crate::connect_limit::ConnectLimit;
use crate::connection::{Side, run_connection};
use crate::frame::{Frame, create_protocol_error};
use crate::handshake::{Handshaker, Stream};
use crate::send_queue::SendQueue;

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
const MINIMUM_BACKOFF: Duration = Duration::from_millis(10);
const MAXIMUM_BACKOFF: Duration = Duration::from_millis(200);

pub(crate) struct Route {
    pub destination: LoopAddress,
    pub node_name: String,
    /// The address of the node, or of a gateway if there is a `preamble`.
    pub address: String,
    pub preamble: Option<GatewayPreamble>,
    /// Whether both ends run the connection on I/O threads.
    pub is_bulk: bool,
    /// The connection is closed after one to two times this long without a request.
    pub idle_timeout: Duration,
    /// The kernel resets the connection once sent bytes have stayed unacknowledged for this long, also after it is closed.
    pub delivery_timeout: Option<Duration>,
    /// Shared by the routes to one other site. A route within a site has its own, so it is never limited.
    pub connect_limit: Rc<ConnectLimit>,
}

#[derive(Default)]
pub(crate) struct Peer {
    pub queue: SendQueue,
    pub calls: PendingCalls,
    /// That of the node, also behind a gateway.
    pub address: String,
    is_connected: Cell<bool>,
    is_unreachable: Cell<bool>,
    has_refused_request: Cell<bool>,
    was_used: Cell<bool>,
}

impl Peer {
    pub fn new(address: &str) -> Self {
        Self { address: address.into(), ..Self::default() }
    }

    /// Whether a request can be queued.
    pub fn admit_request(&self) -> bool {
        self.was_used.set(true);
        self.has_refused_request.set(self.is_unreachable.get());
        !self.is_unreachable.get() && !self.queue.is_full()
    }

    pub fn is_connected(&self) -> bool {
        self.is_connected.get()
    }

    /// Opens the connection without a request.
    pub fn request_connection(&self) {
        if self.admit_request() && self.queue.is_empty() {
            self.queue.push_frame(Frame::Ping);
        }
    }

    /// Never returns.
    pub async fn maintain_connection(&self, handshaker: Rc<Handshaker>, route: Route) {
        let mut backoff = MINIMUM_BACKOFF;
        // Retries log a cause only once.
        let mut last_error_kind = None;
        loop {
            if !self.has_refused_request.take() {
                self.is_unreachable.set(false);
                poll_fn(|context| self.queue.poll_frames(context)).await;
            }
            let attempt = async { timeout(CONNECT_TIMEOUT, open_stream(&handshaker, &route)).await? };
            let attempt = route.connect_limit.run_attempt(attempt).await;
            match attempt {
                Ok(stream) => {
                    (backoff, last_error_kind) = (MINIMUM_BACKOFF, None);
                    self.set_unreachable(false);
                    let certificate = handshaker.get_peer_certificate(&stream);
                    let (side, handle_frame) =
                        (Side::Dialer(&|| !self.calls.is_empty()), |frame| self.handle_frame(frame));
                    let connection = match route.is_bulk {
                        true => Either::Left(run_bulk_connection(stream, side, &self.queue, handle_frame)),
                        false => Either::Right(run_connection(stream, side, &self.queue, handle_frame)),
                    };
                    let connection =
                        pin!(route.connect_limit.run_connection(certificate.run_until_revoked(connection)));
                    let idle = pin!(self.wait_until_idle(route.idle_timeout));
                    self.is_connected.set(true);
                    let outcome = select(connection, idle).await;
                    self.is_connected.set(false);
                    let Either::Left((error, _)) = outcome else { continue };
                    log_lost_connection(&route, &error);
                    self.fail_requests(CallError::NoReply);
                    self.set_unreachable(error.kind() == io::ErrorKind::TimedOut);
                }
                Err(error) => {
                    if last_error_kind.replace(error.kind()) != Some(error.kind()) {
                        log_connect_error(&route, &error);
                    }
                    self.fail_requests(CallError::NotSent);
                    self.is_unreachable.set(true);
                    sleep(backoff).await;
                    backoff = MAXIMUM_BACKOFF.min(backoff * 2);
                }
            }
        }
    }

    async fn wait_until_idle(&self, idle_timeout: Duration) {
        loop {
            sleep(idle_timeout).await;
            if !self.was_used.take() && self.calls.is_empty() {
                return;
            }
        }
    }

    /// An unreachable peer is probed at least once.
    fn set_unreachable(&self, is_unreachable: bool) {
        self.is_unreachable.set(is_unreachable);
        self.has_refused_request.set(is_unreachable);
    }

    fn handle_frame(&self, frame: Frame) -> io::Result<()> {
        match frame {
            Frame::Ping => {}
            Frame::Reply { call, reply } => self.calls.complete_call(call, reply),
            Frame::Request { .. } | Frame::PollingHint { .. } => {
                return Err(create_protocol_error("the acceptor sent a request".into()));
            }
        }
        Ok(())
    }

    fn fail_requests(&self, error: CallError) {
        self.queue.clear();
        self.calls.fail_calls(error);
    }
}

async fn open_stream(handshaker: &Handshaker, route: &Route) -> io::Result<Stream> {
    let mut socket = TcpStream::connect(&route.address).await?;
    if let Some(timeout) = route.delivery_timeout {
        rustix::net::sockopt::set_tcp_user_timeout(&socket, timeout.as_millis() as u32)?;
    }
    if let Some(preamble) = route.preamble {
        socket.write_all(&preamble.encode()).await?;
    }
    handshaker.connect_stream(socket, route.destination, route.is_bulk).await
}

fn log_lost_connection(route: &Route, error: &io::Error) {
    if error.kind() == io::ErrorKind::UnexpectedEof {
        tracing::info!(node = route.node_name, address = route.address, "connection closed by the node");
    } else {
        tracing::info!(node = route.node_name, address = route.address, %error, "connection lost");
    }
}

/// A failed handshake, unlike an unreachable node, needs an administrator.
fn log_connect_error(route: &Route, error: &io::Error) {
    if error.kind() == io::ErrorKind::InvalidData {
        tracing::warn!(node = route.node_name, address = route.address, %error, "handshake failed");
    } else {
        tracing::info!(node = route.node_name, address = route.address, %error, "cannot connect");
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn a_connection_is_not_idle_while_a_call_is_pending() {
        crate::run_on_runtime(async |_| {
            let (peer, (sender, _receiver)) = (Peer::default(), oneshot::channel());
            let call = peer.calls.insert_call(Duration::from_secs(3600), sender);
            let mut idle = pin!(peer.wait_until_idle(Duration::from_millis(1)));
            assert!(timeout(Duration::from_millis(20), &mut idle).await.is_err());
            assert!(peer.admit_request());
            peer.calls.complete_call(call, Err(CallError::Rejected));
            assert!((&mut idle).now_or_never().is_none());
            idle.await;
        });
    }
}
