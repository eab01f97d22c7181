//! Delays the move of a file to another version until the reads that are filling its page cache have ended.
//!
//! One system call can take several such reads, each after the last has returned. A version that replaced the pages in
//! between would supply the rest of its bytes. The kernel does not report the end of the call, so a pause stands for it,
//! after which its thread must have slept, or have run for longer than a copy of the file takes.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime::{HashMap, SharedRuntime};
use tokio::sync::{Mutex, MutexGuard};

use crate::file_state::FileState;
use crate::{Client, File, ProcessModel, ThreadId, ThreadState, TickCounts};

/// The time that a thread is given to ask for its next pages.
const PAUSE_TIME: Duration = Duration::from_millis(10);
/// Bounds the wait for a reader that never pauses.
const MAX_WAIT_TIME: Duration = Duration::from_secs(1);
/// Bounds the further wait for system calls that keep fetching pages.
const MAX_CALL_WAIT_TIME: Duration = Duration::from_secs(4);
/// A system call counts as ended this long after its last request.
const RUNNING_CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The same if its thread is blocked, which can be for a lock that the waiter holds.
const BLOCKED_CALL_TIMEOUT: Duration = Duration::from_millis(250);
/// Far more processor time than a system call takes, and than it takes for each byte.
const CALL_RUN_TIME: Duration = Duration::from_millis(1);
const RUN_NANOSECONDS_PER_BYTE: u64 = 10;
/// A thread also sleeps while its request is on the way to the client.
const MIN_SLEEP_TIME: Duration = Duration::from_millis(3);
/// A thread that has spent this many ticks in user mode has returned. Fewer can be an error of rounding.
const MIN_USER_TICK_COUNT: u64 = 4;
const TICK_TIME: Duration = Duration::from_millis(10);
const CALL_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A `read` system call that may not have returned.
#[derive(Default)]
struct ReadCall {
    request_time: Duration,
    /// The processor time of the thread at its first sample since then.
    run_time: Option<Duration>,
    /// Since when each sample has found it asleep.
    sleep_time: Option<Duration>,
    /// At their first sample.
    tick_counts: Option<TickCounts>,
}

#[derive(Default)]
pub(crate) struct PageReads {
    calls: RefCell<HashMap<ThreadId, ReadCall>>,
    /// Held from the wait for the calls to the end of the move, so that no further call starts. It is fair.
    move_lock: Mutex<()>,
    /// A call holds a clone from its admission until it is in `calls`.
    admitted_calls: Rc<()>,
    running_count: Cell<usize>,
    /// A read holds a clone while it commits appends. It is not running yet, because a refresh can hold the lock that it needs.
    pub running_commits: Rc<()>,
    /// The thread and the end of the last read.
    last: Cell<Option<(ThreadId, Duration)>>,
    /// The end of the last read of any other thread.
    other_time: Cell<Option<Duration>>,
}

/// Counts a read as running until it is dropped.
pub(crate) struct RunningRead<'a>(&'a PageReads, &'a SharedRuntime, ThreadId);

impl Drop for RunningRead<'_> {
    fn drop(&mut self) {
        let Self(reads, runtime, thread) = *self;
        reads.running_count.update(|count| count - 1);
        reads.other_time.set(reads.find_other_time(thread));
        let now = runtime.get_monotonic_time();
        reads.last.set(Some((thread, now)));
        reads
            .calls
            .borrow_mut()
            .entry(thread)
            .and_modify(|call| *call = ReadCall { request_time: now, ..ReadCall::default() });
    }
}

impl PageReads {
    /// Call before the reply to the first request of a system call.
    pub fn start_call(&self, runtime: &SharedRuntime, thread: ThreadId) {
        let (mut calls, now) = (self.calls.borrow_mut(), runtime.get_monotonic_time());
        if calls.len() == calls.capacity() {
            calls.retain(|_, call| now < call.request_time + RUNNING_CALL_TIMEOUT);
        }
        calls.insert(thread, ReadCall { request_time: now, ..ReadCall::default() });
        drop(calls);
        drop(self.start_read(runtime, thread));
    }

    pub fn start_read<'a>(&'a self, runtime: &'a SharedRuntime, thread: ThreadId) -> RunningRead<'a> {
        self.running_count.update(|count| count + 1);
        RunningRead(self, runtime, thread)
    }

    /// Forgets the calls whose threads compute in user mode.
    async fn end_computing_calls(&self, model: &dyn ProcessModel) {
        let threads = Vec::from_iter(self.calls.borrow().keys().copied());
        for thread in threads {
            let Some(counts) = model.get_tick_counts(thread).await else { continue };
            let mut calls = self.calls.borrow_mut();
            let Some(first) = calls.get_mut(&thread).map(|call| *call.tick_counts.get_or_insert(counts)) else {
                continue;
            };
            let (user, system) = (counts.user.saturating_sub(first.user), counts.system.saturating_sub(first.system));
            if user >= MIN_USER_TICK_COUNT && user > system {
                calls.remove(&thread);
            }
        }
    }

    /// Forgets the calls whose threads have gone on to a write, which can wait for a lock that the waiter holds.
    async fn end_calls_before_writes(&self, model: &dyn ProcessModel) {
        let calls = Vec::from_iter(self.calls.borrow().iter().map(|(&thread, call)| (thread, call.request_time)));
        for (thread, request_time) in calls {
            if matches!(model.get_thread_state(thread), ThreadState::Blocked) && model.is_writing(thread).await {
                self.calls.borrow_mut().retain(|&each, call| (each, call.request_time) != (thread, request_time));
            }
        }
    }

    /// The earlier reads of `caller` are known to have ended.
    async fn wait_for_pause(&self, runtime: &SharedRuntime, caller: ThreadId) {
        let deadline = runtime.get_monotonic_time() + MAX_WAIT_TIME;
        loop {
            let now = runtime.get_monotonic_time();
            let last_time = if self.running_count.get() > 0 { Some(now) } else { self.find_other_time(caller) };
            match last_time.map(|time| deadline.min(time + PAUSE_TIME)) {
                Some(end_time) if end_time > now => runtime.sleep(end_time - now).await,
                _ => return,
            }
        }
    }

    /// The end of the last read of any thread but `thread`.
    pub fn find_other_time(&self, thread: ThreadId) -> Option<Duration> {
        self.last.get().filter(|(last, _)| *last != thread).map(|(_, time)| time).or(self.other_time.get())
    }
}

impl Client {
    /// Completes once no other thread is in a read of the pages of `state`, or the file has an edit, for which a read can wait.
    /// No further read starts until the result is dropped.
    pub(crate) async fn wait_for_page_reads<'a>(&self, state: &'a FileState) -> MutexGuard<'a, ()> {
        let (reads, runtime) = (&state.pages.reads, self.get_runtime());
        let is_cancelled = || state.is_dirty() || Rc::strong_count(&state.running_edits) > 1;
        let guard = reads.move_lock.lock().await;
        let deadline = runtime.get_monotonic_time() + MAX_WAIT_TIME;
        while Rc::strong_count(&reads.admitted_calls) > 1 && !is_cancelled() && runtime.get_monotonic_time() < deadline
        {
            runtime.sleep(CALL_POLL_INTERVAL).await;
        }
        reads.wait_for_pause(runtime, self.thread).await;
        self.wait_for_read_calls(state, is_cancelled).await;
        guard
    }

    async fn wait_for_read_calls(&self, state: &FileState, is_cancelled: impl Fn() -> bool) {
        let (reads, runtime) = (&state.pages.reads, self.get_runtime());
        let deadline = runtime.get_monotonic_time() + MAX_CALL_WAIT_TIME;
        let Some(model) = self.shared.process_model.get() else { return };
        let max_run_time =
            CALL_RUN_TIME + Duration::from_nanos(state.editor.get_size().saturating_mul(RUN_NANOSECONDS_PER_BYTE));
        let is_filling = || reads.running_count.get() > 0 || Rc::strong_count(&reads.running_commits) > 1;
        let is_running = |thread: &ThreadId, call: &mut ReadCall| {
            let now = runtime.get_monotonic_time();
            let (age, sleep_time) = (now - call.request_time, call.sleep_time.take());
            *thread != self.thread
                && age < RUNNING_CALL_TIMEOUT
                && match model.get_thread_state(*thread) {
                    ThreadState::Runnable { run_time } => {
                        run_time < *call.run_time.get_or_insert(run_time) + max_run_time
                    }
                    ThreadState::Blocked => is_filling() || age < BLOCKED_CALL_TIMEOUT,
                    ThreadState::Sleeping => {
                        is_filling() || now < *call.sleep_time.insert(sleep_time.unwrap_or(now)) + MIN_SLEEP_TIME
                    }
                }
        };
        while !is_cancelled() && runtime.get_monotonic_time() < deadline {
            reads.calls.borrow_mut().retain(is_running);
            if reads.calls.borrow().is_empty() {
                return;
            }
            reads.end_calls_before_writes(&**model).await;
            if max_run_time > TICK_TIME * MIN_USER_TICK_COUNT as u32 {
                reads.end_computing_calls(&**model).await;
            }
            runtime.sleep(CALL_POLL_INTERVAL).await;
        }
    }
}

impl File {
    /// Waits for a running move to another version. The next one waits for the result, which must be kept until
    /// [`Self::record_cached_read`].
    pub async fn admit_cached_read(&self) -> Rc<()> {
        drop(self.state.pages.reads.move_lock.lock().await);
        self.state.pages.reads.admitted_calls.clone()
    }

    /// Call for each request of a system call that bypasses the cache and can take several. Other threads then wait for it as
    /// for a cached read. The request counts as running until the result is dropped.
    pub async fn start_direct_read(&self, is_first_request: bool) -> impl Sized {
        let (reads, runtime, thread) = (&self.state.pages.reads, self.client.get_runtime(), self.get_caller().thread);
        if is_first_request {
            let _admission = self.admit_cached_read().await;
            reads.start_call(runtime, thread);
        }
        reads.start_read(runtime, thread)
    }

    /// Completes once the system calls of [`Self::record_cached_read`] have returned. No new ones may start meanwhile.
    pub async fn wait_for_cached_reads(&self, is_cancelled: impl Fn() -> bool) {
        self.client.with_thread(ThreadId::UNKNOWN).wait_for_read_calls(&self.state, is_cancelled).await;
    }
}
