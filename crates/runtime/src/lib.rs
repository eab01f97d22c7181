//! Time, randomness, task and disk interfaces that simulation replaces.
//!
//! Nodes and clients are single-threaded asynchronous programs that reach the outside world only through [`Runtime`],
//! [`disk::Disk`] and the network interface of the transport crate. To stay replayable from a seed they use no other
//! clock, thread or random source, and no hash table with a random state.

mod clock;
pub mod codec;
pub mod counters;
pub mod disk;
pub mod hash;
pub mod pending_calls;
pub mod probe;

use std::future::Future;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

pub use clock::HybridClock;
pub use futures_util::future::LocalBoxFuture;
use futures_util::future::{Either, select};
/// Hash tables whose iteration order is a function of their history.
pub use rustc_hash::{FxHashMap as HashMap, FxHashSet as HashSet};
use tokio::sync::oneshot;

/// The executor of one process, as seen from its thread.
pub trait Runtime {
    /// Monotonic time since an arbitrary origin.
    fn get_monotonic_time(&self) -> Duration;

    /// Nanoseconds since the Unix epoch. It can be skewed and can jump in either direction.
    fn get_wall_time(&self) -> u64;

    /// A uniformly distributed value. Different processes draw different sequences.
    fn generate_random(&self) -> u64;

    /// The recent share of time, from 0 to 1, in which this thread was not waiting for events. Work is batched in
    /// proportion to it.
    fn get_utilization(&self) -> f32 {
        0.0
    }

    /// The total time in which this thread was not waiting for events.
    fn get_busy_time(&self) -> Duration {
        Duration::ZERO
    }

    /// The total time in which this thread has had a processor.
    fn get_thread_time(&self) -> Duration {
        Duration::ZERO
    }

    fn sleep(&self, duration: Duration) -> LocalBoxFuture<'static, ()>;

    /// Resumes after the other runnable tasks and pending network input have had a turn.
    fn yield_now(&self) -> LocalBoxFuture<'static, ()>;

    /// Runs `task` on this thread until it completes or the process stops.
    fn spawn_boxed(&self, task: LocalBoxFuture<'static, ()>);

    /// Runs `job`, which may block on the disk, on another thread. Jobs run in no particular order.
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>);

    /// Like [`Self::spawn_blocking`], for a write of the event loop's log. It waits for no other kind of job.
    fn spawn_log_write(&self, job: Box<dyn FnOnce() + Send>) {
        self.spawn_blocking(job);
    }

    /// Like [`Self::spawn_blocking`], for a long computation. It has a low priority, and never takes the thread of a blocking job.
    fn spawn_background(&self, job: Box<dyn FnOnce() + Send>) {
        self.spawn_blocking(job);
    }

    /// Like [`Self::spawn_blocking`], for a short computation that a caller waits for. It never waits behind a hung disk.
    fn spawn_computation(&self, job: Box<dyn FnOnce() + Send>) {
        self.spawn_blocking(job);
    }
}

pub type SharedRuntime = Rc<dyn Runtime>;

/// The timeout of [`Runtime::run_with_timeout`](trait.Runtime.html#method.run_with_timeout) elapsed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("timed out")]
pub struct TimedOut;

impl dyn Runtime {
    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.spawn_boxed(Box::pin(task));
    }

    /// Starts `job` at once, off this thread, and returns a future of its result.
    pub fn run_blocking<T, F>(&self, job: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.spawn_blocking(Box::new(move || drop(sender.send(job()))));
        async move { receiver.await.expect("a blocking job panicked") }
    }

    /// Like [`Self::run_blocking`], with [`Runtime::spawn_log_write`].
    pub fn run_log_write<T, F>(&self, job: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.spawn_log_write(Box::new(move || drop(sender.send(job()))));
        async move { receiver.await.expect("a log write panicked") }
    }

    /// Like [`Self::run_blocking`], with [`Runtime::spawn_background`].
    pub fn run_in_background<T, F>(&self, job: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.spawn_background(Box::new(move || drop(sender.send(job()))));
        async move { receiver.await.expect("a background job panicked") }
    }

    /// Like [`Self::run_blocking`], with [`Runtime::spawn_computation`].
    pub fn run_computation<T, F>(&self, job: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.spawn_computation(Box::new(move || drop(sender.send(job()))));
        async move { receiver.await.expect("a computation panicked") }
    }

    /// Drops `future` if it has not completed after `timeout`. A future that is ready at once creates no timer.
    pub async fn run_with_timeout<T>(&self, timeout: Duration, future: impl Future<Output = T>) -> Result<T, TimedOut> {
        match select(pin!(future), pin!(async { self.sleep(timeout).await })).await {
            Either::Left((output, _)) => Ok(output),
            Either::Right(_) => Err(TimedOut),
        }
    }

    /// Sleeps for a random duration of at most `maximum`.
    pub fn sleep_with_jitter(&self, maximum: Duration) -> LocalBoxFuture<'static, ()> {
        self.sleep(Duration::from_nanos(self.generate_random() % (maximum.as_nanos() as u64 + 1)))
    }
}
