//! Runs an established connection on an *I/O thread*, so that its encryption and system calls do not occupy the event loop.
//!
//! Frames cross the threads in batches, without a copy of their payloads. That costs two wake-ups for each frame, so only
//! the connections of [`Network::call_bulk`](pandofs_transport::Network::call_bulk) use it.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};
use std::task::Poll;
use std::{io, thread};

use futures_util::future::select;
use pandofs_runtime::LocalBoxFuture;
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::mpsc;

use crate::connection::{Side, run_connection};
use crate::frame::Frame;
use crate::handshake::Stream;
use crate::send_queue::SendQueue;

/// Each thread transfers about 2 GB/s.
const MAX_THREAD_COUNT: usize = 8;
/// An I/O thread stops reading while this many batches wait for the event loop.
const INPUT_BATCH_COUNT: usize = 8;

/// Shared by all event loops of the process.
static IO_THREADS: LazyLock<Vec<IoThread>> = LazyLock::new(|| {
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    (0..core_count.min(MAX_THREAD_COUNT)).map(|_| IoThread::default()).collect()
});

type TaskFactory = Box<dyn FnOnce() -> LocalBoxFuture<'static, ()> + Send>;

#[derive(Default)]
struct IoThread {
    /// Set when the thread starts, at its first connection.
    tasks: OnceLock<mpsc::UnboundedSender<TaskFactory>>,
    /// Each connection holds a reference.
    connection_token: Arc<()>,
}

impl IoThread {
    fn get_or_start(&self) -> io::Result<&mpsc::UnboundedSender<TaskFactory>> {
        match self.tasks.get() {
            Some(tasks) => Ok(tasks),
            // The thread that loses a race ends with its sender.
            None => start_thread().map(|tasks| self.tasks.get_or_init(|| tasks)),
        }
    }
}

pub(crate) fn start_first_thread() -> io::Result<()> {
    IO_THREADS[0].get_or_start().map(drop)
}

fn start_thread() -> io::Result<mpsc::UnboundedSender<TaskFactory>> {
    let (sender, mut receiver) = mpsc::unbounded_channel::<TaskFactory>();
    let run_tasks = move || {
        let event_loop = Builder::new_current_thread().enable_all().build_local(LocalOptions::default());
        event_loop.expect("the process has file descriptors for an event loop").block_on(async {
            while let Some(create_task) = receiver.recv().await {
                tokio::task::spawn_local(create_task());
            }
        });
    };
    thread::Builder::new().name("bulk-io".into()).spawn(run_tasks)?;
    Ok(sender)
}

/// The I/O thread's ends of the channels of one connection.
struct Channels {
    output: mpsc::Receiver<SendQueue>,
    /// An error is the last item.
    input: mpsc::Sender<io::Result<Vec<Frame>>>,
    /// `None` for the acceptor.
    has_pending_calls: Option<Arc<AtomicBool>>,
}

/// Like [`run_connection`]. Dropping the future closes the connection.
pub(crate) async fn run_bulk_connection(
    stream: Stream,
    side: Side<'_>,
    queue: &SendQueue,
    mut handle_frame: impl FnMut(Frame) -> io::Result<()>,
) -> io::Error {
    let ((output_sender, output), (input, mut input_receiver)) = (mpsc::channel(1), mpsc::channel(INPUT_BATCH_COUNT));
    let has_pending_calls = Arc::new(AtomicBool::new(false));
    let publish_calls = || has_pending_calls.store(matches!(side, Side::Dialer(check) if check()), Ordering::Relaxed);
    let is_dialer = matches!(side, Side::Dialer(_));
    spawn_transfer(stream, Channels { output, input, has_pending_calls: is_dialer.then(|| has_pending_calls.clone()) });
    let send_output = async {
        while let Ok(permit) = output_sender.reserve().await {
            poll_fn(|context| queue.poll_frames(context)).await;
            publish_calls();
            permit.send(queue.take_frames());
        }
        // The cause arrives as input.
        std::future::pending().await
    };
    let receive_input = async {
        while let Some(batch) = input_receiver.recv().await {
            if let Err(error) = batch.and_then(|frames| frames.into_iter().try_for_each(&mut handle_frame)) {
                return error;
            }
            publish_calls();
        }
        io::Error::other("the I/O thread has stopped")
    };
    select(pin!(receive_input), pin!(send_output)).await.factor_first().0
}

/// Uses the thread with the fewest connections, among those that run or can start. Without any, it closes the connection.
fn spawn_transfer(mut stream: Stream, channels: Channels) {
    let mut threads = Vec::from_iter(IO_THREADS.iter());
    threads.sort_by_cached_key(|thread| Arc::strong_count(&thread.connection_token));
    let mut usable = threads.into_iter().filter_map(|thread| Some((thread.get_or_start().ok()?, thread)));
    let Some((tasks, thread)) = usable.next() else { return };
    let token = thread.connection_token.clone();
    let create_task = move || -> LocalBoxFuture<'static, ()> {
        Box::pin(async move {
            let (_token, input) = (token, channels.input.clone());
            let transfer = async {
                let error = match stream.get_mut().0.move_to_io_thread() {
                    Ok(()) => transfer_frames(stream, channels).await,
                    Err(error) => error,
                };
                drop(input.send(Err(error)).await);
            };
            select(pin!(input.closed()), pin!(transfer)).await;
        })
    };
    drop(tasks.send(Box::new(create_task)));
}

async fn transfer_frames(stream: Stream, Channels { mut output, input, has_pending_calls }: Channels) -> io::Error {
    let (queue, frames) = (SendQueue::default(), RefCell::new(Vec::new()));
    let check_calls = has_pending_calls.map(|flag| move || flag.load(Ordering::Relaxed));
    let side = check_calls.as_ref().map_or(Side::Acceptor, |check| Side::Dialer(check));
    let mut connection = pin!(run_connection(stream, side, &queue, |frame| {
        frames.borrow_mut().push(frame);
        Ok(())
    }));
    while let Ok(permit) = input.reserve().await {
        let error = poll_fn(|context| {
            while !queue.is_full()
                && let Poll::Ready(Some(batch)) = output.poll_recv(context)
            {
                queue.append_frames(batch);
            }
            let was_full = queue.is_full();
            match connection.as_mut().poll(context) {
                Poll::Ready(error) => return Poll::Ready(Some(error)),
                Poll::Pending if was_full && !queue.is_full() => context.waker().wake_by_ref(),
                Poll::Pending => {}
            }
            if frames.borrow().is_empty() { Poll::Pending } else { Poll::Ready(None) }
        });
        let error = error.await;
        permit.send(Ok(frames.take()));
        if let Some(error) = error {
            return error;
        }
    }
    io::ErrorKind::ConnectionAborted.into()
}
