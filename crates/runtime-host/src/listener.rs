//! Incoming connections.

use std::cell::RefCell;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::Either;
use pandofs_transport::CallError;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::bulk_connection::run_bulk_connection;
use crate::busy_polling::handle_hint;
use crate::connection::{Side, run_connection};
use crate::dispatch::Dispatcher;
use crate::frame::{Frame, create_protocol_error};
use crate::handshake::Handshaker;
use crate::loopback::AcceptedSocket;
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

/// Passes each connection to its event loop, whose index in `senders` is the first byte. Never returns.
pub(crate) async fn accept_connections(listener: TcpListener, senders: Arc<[mpsc::Sender<AcceptedSocket>]>) {
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((socket, address)) => spawn_connection(
                &mut connections,
                address,
                route_connection(socket, address, senders.clone()).map(drop),
            ),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// A connection to an unknown event loop goes to the first one, whose handshake tells the dialer the cause.
async fn route_connection(
    mut socket: TcpStream,
    address: SocketAddr,
    senders: Arc<[mpsc::Sender<AcceptedSocket>]>,
) -> io::Result<()> {
    let loop_index = timeout(CONNECT_TIMEOUT, socket.read_u8()).await??;
    let sender = senders.get(usize::from(loop_index)).unwrap_or(&senders[0]);
    sender.try_send((socket.into_std()?, address)).map_err(io::Error::other)
}

/// Serves the connections of one event loop. Dropping the future closes them.
pub(crate) async fn serve_connections(
    mut sockets: mpsc::Receiver<AcceptedSocket>,
    loop_index: u8,
    handshaker: Rc<Handshaker>,
    dispatcher: Rc<Dispatcher>,
) {
    let mut connections = JoinSet::new();
    let rejection_log = Rc::new(RefCell::new(RejectionLog::new()));
    while let Some((socket, address)) = sockets.recv().await {
        let (handshaker, dispatcher, rejection_log) = (handshaker.clone(), dispatcher.clone(), rejection_log.clone());
        spawn_connection(&mut connections, address, async move {
            match serve_connection(socket, loop_index, &handshaker, &dispatcher).await {
                error if error.kind() == io::ErrorKind::InvalidData => {
                    rejection_log.borrow_mut().log_rejection(address, &error);
                }
                error => tracing::debug!(%address, %error, "connection closed"),
            }
        });
    }
}

fn spawn_connection(connections: &mut JoinSet<()>, address: SocketAddr, task: impl Future<Output = ()> + 'static) {
    while connections.try_join_next().is_some() {}
    if connections.len() < CONNECTION_LIMIT {
        connections.spawn_local(crate::turns::measure_turns(task));
    } else {
        tracing::warn!(%address, "connection refused: the limit of {CONNECTION_LIMIT} is reached");
    }
}

async fn serve_connection(
    socket: std::net::TcpStream,
    loop_index: u8,
    handshaker: &Handshaker,
    dispatcher: &Dispatcher,
) -> io::Error {
    let handshake = async { handshaker.accept_stream(TcpStream::from_std(socket)?, loop_index).await };
    let (stream, dialer) = match timeout(CONNECT_TIMEOUT, handshake).await {
        Ok(Ok(accepted)) => accepted,
        Ok(Err(error)) => return error,
        Err(elapsed) => return elapsed.into(),
    };
    let queue = Rc::new(SendQueue::default());
    let handle_frame = |frame| {
        match frame {
            Frame::Ping => {}
            Frame::PollingHint { hop_count } => handle_hint(hop_count),
            Frame::Request { call, service, payload } => {
                let send_reply = call.map(|call| {
                    let queue = Rc::downgrade(&queue);
                    move |reply| {
                        let Some(queue) = queue.upgrade() else { return };
                        let reply = if queue.is_full() { Err(CallError::NoReply) } else { reply };
                        queue.push_frame(Frame::Reply { call, reply });
                    }
                });
                match handshaker.check_service(&dialer, service) {
                    Ok(()) => dispatcher.dispatch_request(dialer.role, service, payload, send_reply),
                    Err(error) => {
                        tracing::warn!("refused an administrator's read of raw rows, as for `fsck`: {error}");
                        send_reply.into_iter().for_each(|send_reply| send_reply(Err(CallError::Rejected)));
                    }
                }
            }
            Frame::Reply { .. } => return Err(create_protocol_error("the dialer sent a reply".into())),
        }
        Ok(())
    };
    let certificate = handshaker.get_peer_certificate(&stream);
    let connection = match dialer.is_bulk {
        true => Either::Left(run_bulk_connection(stream, Side::Acceptor, &queue, handle_frame)),
        false => Either::Right(run_connection(stream, Side::Acceptor, &queue, handle_frame)),
    };
    certificate.run_until_revoked(connection).await
}
