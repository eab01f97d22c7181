//! Incoming connections.

use std::cell::RefCell;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use pandofs_transport::CallError;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::connection::{Side, run_connection};
use crate::dispatch::Dispatcher;
use crate::frame::{Frame, create_protocol_error};
use crate::handshake::Handshaker;
use crate::peer::CONNECT_TIMEOUT;
use crate::rejection_log::RejectionLog;
use crate::send_queue::SendQueue;

const BACKLOG: u32 = 4096;
const CONNECTION_LIMIT: usize = 16_384;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) async fn bind_listener(address: &str) -> io::Result<TcpListener> {
    let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit this, which closes the idle connections of machines that have disappeared.
    socket.set_keepalive(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Never returns. Dropping the future closes the connections.
pub(crate) async fn accept_connections(listener: TcpListener, handshaker: Rc<Handshaker>, dispatcher: Rc<Dispatcher>) {
    let mut connections = JoinSet::new();
    let rejection_log = Rc::new(RefCell::new(RejectionLog::new()));
    loop {
        let accepted = listener.accept().await;
        while connections.try_join_next().is_some() {}
        match accepted {
            Ok((_, address)) if connections.len() >= CONNECTION_LIMIT => {
                tracing::warn!(%address, "connection refused: the limit of {CONNECTION_LIMIT} is reached");
            }
            Ok((socket, address)) => {
                let (handshaker, dispatcher, rejection_log) =
                    (handshaker.clone(), dispatcher.clone(), rejection_log.clone());
                connections.spawn_local(async move {
                    match serve_connection(socket, &handshaker, &dispatcher).await {
                        error if error.kind() == io::ErrorKind::InvalidData => {
                            rejection_log.borrow_mut().log_rejection(address, &error);
                        }
                        error => tracing::debug!(%address, %error, "connection closed"),
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_connection(socket: TcpStream, handshaker: &Handshaker, dispatcher: &Dispatcher) -> io::Error {
    let (stream, role) = match timeout(CONNECT_TIMEOUT, handshaker.accept_stream(socket)).await {
        Ok(Ok(accepted)) => accepted,
        Ok(Err(error)) => return error,
        Err(elapsed) => return elapsed.into(),
    };
    let queue = Rc::new(SendQueue::default());
    let handle_frame = |frame| {
        match frame {
            Frame::Ping => {}
            Frame::Request { call, service, payload } => {
                let send_reply = call.map(|call| {
                    let queue = Rc::downgrade(&queue);
                    move |reply| {
                        let Some(queue) = queue.upgrade() else { return };
                        let reply = if queue.is_full() { Err(CallError::NoReply) } else { reply };
                        queue.push_frame(Frame::Reply { call, reply });
                    }
                });
                dispatcher.dispatch_request(role, service, payload, send_reply);
            }
            Frame::Reply { .. } => return Err(create_protocol_error("the dialer sent a reply".into())),
        }
        Ok(())
    };
    let certificate = handshaker.get_peer_certificate(&stream);
    certificate.run_until_revoked(run_connection(stream, Side::Acceptor, &queue, handle_frame)).await
}
