//! The production [`Runtime`]: a tokio event loop on the calling thread.

use std::any::Any;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use futures_util::FutureExt;
use futures_util::future::{Either, select};
use pandofs_runtime::{LocalBoxFuture, Runtime, SharedRuntime};
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::mpsc;

use crate::log_writer::LogWriter;
use crate::turns::measure_turns;
use crate::{cycles, load};

/// Threads are started on demand, up to this number.
const BLOCKING_THREAD_LIMIT: usize = 16;
/// A mount needs a thread for each file whose pages the kernel is waiting to drop.
pub(crate) const CLIENT_BLOCKING_THREAD_LIMIT: usize = 4096;
/// Added to the nice value of background threads. Beside one busy thread of normal priority, each gets a tenth of a core. At the idle
/// priority it would get 0.3%, while its merge holds locks.
const BACKGROUND_NICE_INCREMENT: i32 = 10;

/// One thread for each core, shared by all event loops of the process. Only its blocking pool is used.
static BACKGROUND_POOL: LazyLock<tokio::runtime::Runtime> = LazyLock::new(|| {
    Builder::new_current_thread()
        .max_blocking_threads(std::thread::available_parallelism().map_or(1, usize::from))
        .thread_name("background")
        // On Linux, the nice value belongs to the thread. After a failure, the thread keeps the normal priority.
        .on_thread_start(|| _ = rustix::process::nice(BACKGROUND_NICE_INCREMENT))
        .build()
        .expect("a runtime without drivers needs no file descriptor")
});

/// Like [`BACKGROUND_POOL`], at the normal priority.
static COMPUTATION_POOL: LazyLock<tokio::runtime::Runtime> = LazyLock::new(|| {
    Builder::new_current_thread()
        .max_blocking_threads(std::thread::available_parallelism().map_or(1, usize::from))
        .thread_name("computation")
        .thread_keep_alive(Duration::MAX)
        .build()
        .expect("a runtime without drivers needs no file descriptor")
});

/// Gives [`COMPUTATION_POOL`] a thread, which it keeps.
pub(crate) fn start_computation_thread() {
    COMPUTATION_POOL.spawn_blocking(|| ());
}

struct HostRuntime {
    start: Instant,
    /// Weak, because a reference cycle can keep this runtime beyond the end of its event loop.
    log_writer: Weak<LogWriter>,
    panic_sender: mpsc::Sender<Box<dyn Any + Send>>,
}

/// Runs `main` on a new event loop on this thread. Its tasks are dropped when it returns, and a panic in one of them
/// propagates to the caller. `main` can use tokio's sockets and timers.
pub fn run_on_runtime<T>(main: impl AsyncFnOnce(SharedRuntime) -> T) -> T {
    run_with_thread_limit(BLOCKING_THREAD_LIMIT, main)
}

/// Like [`run_on_runtime`], with up to `blocking_thread_limit` threads for blocking work.
pub fn run_with_thread_limit<T>(blocking_thread_limit: usize, main: impl AsyncFnOnce(SharedRuntime) -> T) -> T {
    let log_writer = Rc::new(LogWriter::default());
    let event_loop = Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(blocking_thread_limit)
        .thread_name("blocking")
        .on_thread_park(|| {
            load::record_park();
            cycles::handle_idle_loop();
        })
        .on_thread_unpark(load::record_unpark)
        .build_local(LocalOptions::default())
        .expect("the process has file descriptors for an event loop");
    let (panic_sender, mut panic_receiver) = mpsc::channel(1);
    let runtime = Rc::new(HostRuntime { start: Instant::now(), log_writer: Rc::downgrade(&log_writer), panic_sender });
    event_loop.block_on(async {
        match select(pin!(main(runtime.clone())), pin!(panic_receiver.recv())).await {
            Either::Left((output, _)) => output,
            Either::Right((payload, _)) => resume_unwind(payload.expect("the runtime holds a sender")),
        }
    })
}

impl Runtime for HostRuntime {
    fn get_monotonic_time(&self) -> Duration {
        self.start.elapsed()
    }

    fn get_wall_time(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
    }

    fn generate_random(&self) -> u64 {
        rand::random()
    }

    fn get_utilization(&self) -> f32 {
        load::get_utilization()
    }

    fn get_busy_time(&self) -> Duration {
        load::get_busy_time()
    }

    fn get_thread_time(&self) -> Duration {
        rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
    }

    fn sleep(&self, duration: Duration) -> LocalBoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn yield_now(&self) -> LocalBoxFuture<'static, ()> {
        Box::pin(tokio::task::yield_now())
    }

    fn spawn_boxed(&self, task: LocalBoxFuture<'static, ()>) {
        let task = measure_turns(task);
        if cfg!(panic = "abort") {
            return drop(tokio::task::spawn_local(task));
        }
        let panic_sender = self.panic_sender.clone();
        tokio::task::spawn_local(async move {
            if let Err(payload) = AssertUnwindSafe(task).catch_unwind().await {
                drop(panic_sender.try_send(payload));
            }
        });
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(job);
    }

    fn spawn_log_write(&self, job: Box<dyn FnOnce() + Send>) {
        self.log_writer.upgrade().inspect(|writer| writer.spawn_write(job));
    }

    fn spawn_background(&self, job: Box<dyn FnOnce() + Send>) {
        BACKGROUND_POOL.spawn_blocking(job);
    }

    fn spawn_computation(&self, job: Box<dyn FnOnce() + Send>) {
        COMPUTATION_POOL.spawn_blocking(job);
    }
}
