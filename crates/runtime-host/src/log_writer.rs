//! The thread that writes the log of one event loop. Its stack and heap stay in the caches, because it runs no other job.

use std::cell::OnceCell;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use crate::busy_polling::get_polling_end;

struct Write {
    job: Box<dyn FnOnce() + Send>,
    /// The thread polls for the next write until then, as its event loop polls for events.
    polling_end: Option<Instant>,
}

/// The thread starts with the first write. Dropping the writer waits for the queued ones.
#[derive(Default)]
pub(crate) struct LogWriter(OnceCell<(Sender<Write>, JoinHandle<()>)>);

impl LogWriter {
    pub fn spawn_write(&self, job: Box<dyn FnOnce() + Send>) {
        let (sender, _) = self.0.get_or_init(|| {
            let (sender, receiver) = channel();
            let thread = thread::Builder::new().name("log-writer".into()).spawn(move || run_writes(&receiver));
            (sender, thread.expect("the process can start a thread"))
        });
        // If the thread has panicked, the dropped job tells its caller.
        drop(sender.send(Write { job, polling_end: get_polling_end() }));
    }
}

impl Drop for LogWriter {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            drop(sender);
            drop(thread.join());
        }
    }
}

fn run_writes(queue: &Receiver<Write>) {
    let mut end_time = None;
    while let Some(Write { job, polling_end }) = poll_queue(queue, end_time).or_else(|| queue.recv().ok()) {
        job();
        end_time = polling_end;
    }
}

fn poll_queue(queue: &Receiver<Write>, end_time: Option<Instant>) -> Option<Write> {
    while Instant::now() < end_time? {
        match queue.try_recv() {
            Ok(write) => return Some(write),
            Err(_) => thread::yield_now(),
        }
    }
    None
}
