//! A histogram of the long *turns* of event loops, for `pandofs bench costs`.
//!
//! A turn is one poll of a task. No other task of its event loop runs meanwhile, also not if the thread is preempted.

use std::future::poll_fn;
use std::pin::pin;
use std::time::{Duration, Instant};

use pandofs_runtime::count;

pub(crate) async fn measure_turns<T>(task: impl Future<Output = T>) -> T {
    let mut task = pin!(task);
    poll_fn(|context| {
        let start = Instant::now();
        let result = task.as_mut().poll(context);
        let end = Instant::now();
        record_turn(end - start);
        crate::cycles::handle_turn_end(end);
        result
    })
    .await
}

fn record_turn(duration: Duration) {
    match duration.as_millis() {
        0 => return,
        1..4 => count!("turns.from_1_ms"),
        4..16 => count!("turns.from_4_ms"),
        16..64 => count!("turns.from_16_ms"),
        64.. => count!("turns.from_64_ms"),
    }
    count!("turns.long_us", time: duration);
}

#[cfg(test)]
mod tests {
    use pandofs_runtime::counters::read_counters;
    use tokio::sync::oneshot;

    use super::*;
    use crate::run_on_runtime;

    #[test]
    fn long_turn_of_a_task_is_counted() {
        let get_count = || read_counters().get("turns.from_64_ms").copied().unwrap_or(0);
        let earlier_count = get_count();
        run_on_runtime(async |runtime| {
            let (sender, receiver) = oneshot::channel();
            runtime.spawn(async {
                std::thread::sleep(Duration::from_millis(64));
                sender.send(()).unwrap();
            });
            receiver.await.unwrap();
        });
        assert!(get_count() > earlier_count);
    }
}
