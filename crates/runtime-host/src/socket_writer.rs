//! The thread that writes to the sockets of a busy event loop.
//!
//! A write costs more than handling a typical request, mostly to wake the receiver. The thread makes one write per
//! socket and then pauses, so each write carries more, and the event loop need not wake it while output continues.
//! It starts on first use, and ends with the thread of its event loop.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::Duration;

use crate::socket::SharedSocket;

/// The kernel adds about 50 µs of timer slack.
const PAUSE: Duration = Duration::from_micros(200);

thread_local! {
    /// Holds each socket at most once.
    static QUEUE: Sender<Arc<SharedSocket>> = start_thread();
}

pub(crate) fn delegate_output(socket: Arc<SharedSocket>) {
    QUEUE.with(|queue| queue.send(socket)).expect("the writer thread outlives its queue");
}

/// Starts the thread of the calling event loop now.
pub(crate) fn start_own_thread() {
    QUEUE.with(|_| ());
}

fn start_thread() -> Sender<Arc<SharedSocket>> {
    let (sender, receiver) = channel();
    let builder = thread::Builder::new().name("socket-writer".into());
    builder.spawn(move || write_sockets(&receiver)).expect("the process can start a thread");
    sender
}

fn write_sockets(queue: &Receiver<Arc<SharedSocket>>) {
    let mut sockets = Vec::new();
    while let Ok(first) = queue.recv() {
        sockets.push(first);
        sockets.extend(queue.try_iter());
        while !sockets.is_empty() {
            sockets.retain(|socket| socket.write_delegated_output());
            thread::sleep(PAUSE);
            sockets.extend(queue.try_iter());
        }
    }
}
