//! Limits the local calls that a saturated event loop starts in one turn.
//!
//! A loop serves its tasks in order. With all waiting calls among them, each Raft packet, lock request and poll would wait for all of
//! those, and calls would hold their locks for as long at each hop. So new calls queue here, where they hold nothing. The queue advances
//! with each turn, whatever the started calls wait for, so it neither leaves the loop idle nor lets one stalled shard block another.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime::{SharedRuntime, count};
use tokio::sync::oneshot;

/// Calls queue only from this utilization of the event loop on.
const SATURATED_UTILIZATION: f32 = 0.9;
/// Batches are sized so that a ready task waits about this long. Shorter turns cost throughput: see `journal/saturated-loops.md`.
const TURN_TIME: Duration = Duration::from_millis(15);
/// Calls keep a share of a loop whose turns are long for another reason.
const MIN_BATCH_SIZE: usize = 32;
const MAX_BATCH_SIZE: usize = 512;
/// The greatest ratio between the sizes of consecutive batches.
const MAX_GROWTH: f32 = 1.5;

pub(crate) struct StartQueue {
    runtime: SharedRuntime,
    batch_size: Cell<usize>,
    /// The calls that can start before the next turn.
    remaining_count: Cell<usize>,
    /// A task runs [`Self::release_batches`] exactly while there are any.
    waiters: RefCell<VecDeque<oneshot::Sender<()>>>,
}

impl StartQueue {
    pub fn new(runtime: SharedRuntime) -> Rc<Self> {
        let [batch_size, remaining_count] = [MAX_BATCH_SIZE; 2].map(Cell::new);
        Rc::new(Self { runtime, batch_size, remaining_count, waiters: RefCell::default() })
    }

    pub async fn wait_for_turn(self: &Rc<Self>) {
        if self.waiters.borrow().is_empty() && self.runtime.get_utilization() < SATURATED_UTILIZATION {
            self.remaining_count.set(self.batch_size.get());
        } else if let Some(count) = self.remaining_count.get().checked_sub(1) {
            self.remaining_count.set(count);
        } else {
            count!("calls.queued");
            let _ = self.enqueue_call().await;
        }
    }

    fn enqueue_call(self: &Rc<Self>) -> oneshot::Receiver<()> {
        let ((sender, receiver), mut waiters) = (oneshot::channel(), self.waiters.borrow_mut());
        if waiters.is_empty() {
            self.runtime.spawn(self.clone().release_batches(self.runtime.get_monotonic_time()));
        }
        waiters.push_back(sender);
        receiver
    }

    /// A new task first runs behind all that are ready, so the first batch needs no yield.
    async fn release_batches(self: Rc<Self>, mut turn_start: Duration) {
        loop {
            let now = self.runtime.get_monotonic_time();
            self.batch_size.update(|size| compute_batch_size(size, now - turn_start));
            turn_start = now;
            if !self.release_batch() {
                return;
            }
            self.runtime.yield_now().await;
        }
    }

    /// Returns whether calls remain.
    fn release_batch(&self) -> bool {
        let mut waiters = self.waiters.borrow_mut();
        let released_count = self.batch_size.get().min(waiters.len());
        waiters.drain(..released_count).for_each(|waiter| _ = waiter.send(()));
        self.remaining_count.set(self.batch_size.get() - released_count);
        !waiters.is_empty()
    }
}

fn compute_batch_size(previous_size: usize, turn_time: Duration) -> usize {
    let factor = TURN_TIME.div_duration_f32(turn_time).clamp(MAX_GROWTH.recip(), MAX_GROWTH);
    ((previous_size as f32 * factor) as usize).clamp(MIN_BATCH_SIZE, MAX_BATCH_SIZE)
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use pandofs_runtime_sim::Simulation;

    use super::*;

    /// Queues 2,000 calls at once. Returns how many start at each time.
    fn count_starts(utilization: f32) -> Vec<usize> {
        Simulation::run(0, async |simulation| {
            let runtime = simulation.start_administrator().get_runtime();
            simulation.wait_until(Duration::from_secs(5), || runtime.get_utilization() == utilization).await;
            let queue = StartQueue::new(runtime);
            let start_call = async |_| {
                queue.wait_for_turn().await;
                simulation.get_time()
            };
            let start_times = join_all((0..2000).map(start_call)).await;
            assert!(start_times.is_sorted());
            start_times.chunk_by(Duration::eq).map(<[_]>::len).collect()
        })
    }

    #[test]
    fn only_a_saturated_loop_starts_calls_in_batches() {
        assert_eq!(count_starts(0.5), [2000]);
        // The second batch follows the first without a yield, which alone takes simulated time.
        assert_eq!(count_starts(1.0), [1024, 512, 464]);
    }

    #[test]
    fn batches_fill_the_time_that_other_work_leaves() {
        // A call takes 0.1 ms.
        for (other_milliseconds, expected_sizes) in [(0, 145..151), (10, 45..51), (40, 32..33)] {
            let get_turn_time = |size| Duration::from_micros(1000 * other_milliseconds + 100 * size as u64);
            let size = (0..30).fold(MAX_BATCH_SIZE, |size, _| compute_batch_size(size, get_turn_time(size)));
            assert!(expected_sizes.contains(&size), "{size} calls beside {other_milliseconds} ms of other work");
        }
    }
}
