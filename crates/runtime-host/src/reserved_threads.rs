//! Lets a process outlast a time in which it cannot start threads, as when its user has reached `ulimit -u`.
//!
//! tokio queues a blocking job for which it cannot start a thread, but panics if its pool has none.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;

use crate::{bulk_connection, runtime, socket_writer};

/// Below the time after which tokio ends an idle thread.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// Drop it before its event loop ends.
pub struct ReservedThreads {
    _stop_sender: Sender<()>,
}

impl ReservedThreads {
    /// Starts one thread of each kind that a client of the current event loop needs.
    pub fn start() -> std::io::Result<Self> {
        bulk_connection::start_first_thread()?;
        socket_writer::start_own_thread();
        runtime::start_computation_thread();
        let (stop_sender, receiver) = channel();
        // Each empty job keeps a further thread alive, or repeats the attempt to start one for the queued jobs.
        tokio::task::spawn_blocking(move || {
            loop {
                tokio::task::spawn_blocking(|| ());
                if receiver.recv_timeout(PROBE_INTERVAL) != Err(RecvTimeoutError::Timeout) {
                    break;
                }
            }
        });
        Ok(Self { _stop_sender: stop_sender })
    }
}
