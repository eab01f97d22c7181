//! Makes an event loop with many pending calls work in *cycles*: it reads all input, runs its tasks, writes once to each
//! socket, and sleeps until the next cycle.
//!
//! A socket write and a wake-up each cost about as much as a small request, and without cycles they use up whatever time the
//! loop has to spare. No sender has to wake a loop that sleeps on a timer. See `journal/event-loop-cycles.md`.

use std::cell::RefCell;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use pandofs_runtime::count;
use pandofs_runtime::pending_calls::get_unblocked_call_count;

use crate::idle_cores::has_idle_cores;
use crate::load;

/// Up to this many pending calls are served without cycles, because their callers may be waiting for nothing else.
const UNBATCHED_CALL_COUNT: usize = 8;
/// What each further call adds to the interval.
const INTERVAL_PER_CALL: Duration = Duration::from_micros(60);
const MAX_INTERVAL: Duration = Duration::from_millis(3);
/// The pending calls of a less busy loop wait for something else, such as a slow disk, and it has no need to save processor time.
const MIN_UTILIZATION: f32 = 0.35;
/// The kernel extends each sleep by about this much.
const TIMER_SLACK: Duration = Duration::from_micros(50);

thread_local! {
    static CYCLES: RefCell<Cycles> = RefCell::new(Cycles::new(Instant::now()));
}

/// Zero means that the loop does not work in cycles. Beside idle cores, a sleep would only slow the callers that wait for each reply.
fn compute_interval(call_count: usize, utilization: f32, has_idle_cores: impl FnOnce() -> bool) -> Duration {
    if call_count <= UNBATCHED_CALL_COUNT || utilization < MIN_UTILIZATION || has_idle_cores() {
        return Duration::ZERO;
    }
    MAX_INTERVAL.min(INTERVAL_PER_CALL * (call_count - UNBATCHED_CALL_COUNT) as u32)
}

fn get_interval() -> Duration {
    compute_interval(get_unblocked_call_count(), load::get_recorded_utilization(), has_idle_cores)
}

struct Cycles {
    flush_count: u64,
    flush_time: Instant,
    /// Since the last flush.
    has_slept: bool,
    /// The connections that wait for the next flush.
    writers: Vec<Waker>,
}

impl Cycles {
    fn new(now: Instant) -> Self {
        Self { flush_count: 0, flush_time: now, has_slept: false, writers: Vec::new() }
    }

    fn flush_output(&mut self, now: Instant) {
        if !self.writers.is_empty() {
            count!("cycles");
            (self.flush_count, self.flush_time, self.has_slept) = (self.flush_count + 1, now, false);
            self.writers.drain(..).for_each(Waker::wake);
        }
    }

    /// Returns for how long the loop must sleep. If output is held, a task has been woken, so the loop then does not block.
    fn handle_idle_loop(&mut self, now: Instant, interval: Duration) -> Option<Duration> {
        let sleep_time = (self.flush_time + interval).checked_duration_since(now + TIMER_SLACK);
        if self.has_slept || sleep_time.is_none() {
            self.flush_output(now);
            return None;
        }
        self.has_slept = true;
        self.writers.first().inspect(|writer| writer.wake_by_ref());
        sleep_time
    }

    /// A saturated loop is never idle.
    fn handle_turn_end(&mut self, now: Instant, get_interval: impl FnOnce() -> Duration) {
        if !self.writers.is_empty() && now >= self.flush_time + get_interval() * 3 / 2 {
            self.flush_output(now);
        }
    }
}

/// Call it when no task is runnable, before the loop waits for events.
pub(crate) fn handle_idle_loop() {
    if let Some(duration) = CYCLES.with_borrow_mut(|cycles| cycles.handle_idle_loop(Instant::now(), get_interval())) {
        count!("cycles.sleep_us", time: duration);
        std::thread::sleep(duration);
    }
}

pub(crate) fn handle_turn_end(now: Instant) {
    CYCLES.with_borrow_mut(|cycles| cycles.handle_turn_end(now, get_interval));
}

/// Holds the output of one connection until the end of the cycle. One task must make all its polls.
#[derive(Default)]
pub(crate) struct OutputGate {
    /// The flushes before the output was held.
    flush_count: Option<u64>,
}

impl OutputGate {
    /// After a flush, it stays ready until [`Self::reset`].
    pub fn poll_open(&mut self, context: &mut Context<'_>) -> Poll<()> {
        CYCLES.with_borrow_mut(|cycles| match self.flush_count {
            Some(count) if count < cycles.flush_count => Poll::Ready(()),
            Some(_) => Poll::Pending,
            None if get_interval().is_zero() => Poll::Ready(()),
            None => {
                self.flush_count = Some(cycles.flush_count);
                cycles.writers.push(context.waker().clone());
                Poll::Pending
            }
        })
    }

    pub fn reset(&mut self) {
        self.flush_count = None;
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, poll_fn};

    use pandofs_runtime::pending_calls::track_call;

    use super::*;
    use crate::idle_cores::LAST_CHECK;
    use crate::run_on_runtime;

    const INTERVAL: Duration = Duration::from_millis(2);

    #[test]
    fn only_a_busy_loop_with_many_pending_calls_has_cycles() {
        assert_eq!(compute_interval(UNBATCHED_CALL_COUNT, 1.0, || false), Duration::ZERO);
        assert_eq!(compute_interval(10_000, 0.1, || false), Duration::ZERO);
        assert_eq!(compute_interval(UNBATCHED_CALL_COUNT + 2, 0.5, || false), 2 * INTERVAL_PER_CALL);
        assert_eq!(compute_interval(10_000, 0.5, || false), MAX_INTERVAL);
    }

    #[test]
    fn a_loop_beside_idle_cores_has_no_cycles() {
        assert_eq!(compute_interval(10_000, 1.0, || true), Duration::ZERO);
    }

    #[test]
    fn output_is_flushed_once_in_each_cycle() {
        let start = Instant::now();
        let mut cycles = Cycles::new(start);
        cycles.writers.push(Waker::noop().clone());
        assert_eq!(cycles.handle_idle_loop(start + INTERVAL / 2, INTERVAL), Some(INTERVAL / 2 - TIMER_SLACK));
        cycles.handle_turn_end(start + INTERVAL, || INTERVAL);
        assert_eq!(cycles.flush_count, 0);
        assert_eq!((cycles.handle_idle_loop(start + INTERVAL, INTERVAL), cycles.flush_count), (None, 1));

        // The loop is not idle again.
        cycles.writers.push(Waker::noop().clone());
        cycles.handle_turn_end(start + 2 * INTERVAL, || INTERVAL);
        assert_eq!(cycles.flush_count, 1);
        cycles.handle_turn_end(start + 3 * INTERVAL, || INTERVAL);
        assert_eq!(cycles.flush_count, 2);
    }

    /// No socket or timer would wake the loop if it blocked.
    #[test]
    fn held_output_is_flushed_without_a_further_event() {
        run_on_runtime(async |runtime| {
            LAST_CHECK.set((false, Instant::now() + Duration::from_secs(3600)));
            let _calls = Vec::from_iter((0..1000).map(|_| track_call(pending::<()>())));
            for _ in 0..10 {
                while runtime.get_utilization() < MIN_UTILIZATION {}
                let (mut gate, mut poll_count) = (OutputGate::default(), 0);
                poll_fn(|context| {
                    poll_count += 1;
                    gate.poll_open(context)
                })
                .await;
                assert!(poll_count > 1);
            }
        });
    }
}
