//! The limit on the bytes that a client has accepted, but not yet made durable.
//!
//! A change of a name waits for all earlier writes of its client, so a long queue of uploads delays it. While such changes are
//! frequent, the limit therefore starts low, and grows only until uploads take twice as long as the fastest one.

use std::time::Duration;

use crate::chunk::MAX_CHUNK_BYTES;

const MIN_LIMIT_BYTES: usize = 2 * MAX_CHUNK_BYTES;
/// The queue stays short for this long after a change has waited for it.
const SHORT_QUEUE_TIME: Duration = Duration::from_secs(2);
/// An upload moves the limit by one part in these many of its size.
const INCREASE_DIVISOR: usize = 4;
const DECREASE_DIVISOR: usize = 2;

pub struct UploadBudget {
    max_bytes: usize,
    used_bytes: usize,
    short_queue: Option<ShortQueue>,
}

struct ShortQueue {
    end_time: Duration,
    limit_bytes: usize,
    min_latency: Duration,
}

impl UploadBudget {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, used_bytes: 0, short_queue: None }
    }

    pub fn has_room_for_data(&self) -> bool {
        self.used_bytes < self.short_queue.as_ref().map_or(usize::MAX, |queue| queue.limit_bytes).min(self.max_bytes)
    }

    /// The pages of a flush have room of their own, because streams refill the other room at once.
    pub fn has_room_for_page(&self) -> bool {
        self.used_bytes < 2 * self.max_bytes
    }

    pub fn shorten_queue(&mut self, now: Duration) {
        let initial = ShortQueue { end_time: now, limit_bytes: MIN_LIMIT_BYTES, min_latency: Duration::MAX };
        if self.used_bytes >= MIN_LIMIT_BYTES || self.short_queue.is_some() {
            self.short_queue.get_or_insert(initial).end_time = now + SHORT_QUEUE_TIME;
        }
    }

    pub fn start_upload(&mut self, byte_count: usize) {
        self.used_bytes += byte_count;
    }

    pub fn finish_upload(&mut self, byte_count: usize, start_time: Duration, now: Duration) {
        self.used_bytes -= byte_count;
        self.short_queue.take_if(|queue| queue.end_time <= now);
        // Smaller chunks are faster, and the nodes write them first.
        let Some(queue) = self.short_queue.as_mut().filter(|_| byte_count >= MAX_CHUNK_BYTES) else { return };
        let latency = now - start_time;
        queue.min_latency = queue.min_latency.min(latency);
        queue.limit_bytes = if latency > 2 * queue.min_latency {
            (queue.limit_bytes - byte_count / DECREASE_DIVISOR).max(MIN_LIMIT_BYTES)
        } else if self.used_bytes <= queue.limit_bytes {
            (queue.limit_bytes + byte_count / INCREASE_DIVISOR).min(self.max_bytes.max(MIN_LIMIT_BYTES))
        } else {
            // The earlier, longer queue is still draining.
            queue.limit_bytes
        };
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MAX_COUNT: usize = 48;

    /// Streams to a node that takes 1 ms for each chunk, `delay` away. Returns the chunks in flight at the end.
    fn run_stream(delay: Duration, last_change_time: Duration) -> usize {
        let (mut budget, mut uploads) = (UploadBudget::new(MAX_COUNT * MAX_CHUNK_BYTES), VecDeque::new());
        let (mut now, mut busy_until) = (Duration::ZERO, Duration::ZERO);
        while now < 3 * SHORT_QUEUE_TIME {
            if let Some((start_time, end_time)) = uploads.pop_front() {
                now = end_time;
                budget.finish_upload(MAX_CHUNK_BYTES, start_time, now);
            }
            while budget.has_room_for_data() {
                budget.start_upload(MAX_CHUNK_BYTES);
                busy_until = busy_until.max(now) + Duration::from_millis(1);
                uploads.push_back((now, busy_until + delay));
            }
            assert!(budget.has_room_for_page());
            if now < last_change_time {
                budget.shorten_queue(now);
            }
        }
        uploads.len()
    }

    #[test]
    fn beside_changes_the_queue_is_short_but_keeps_the_node_busy() {
        for delay_ms in [1, 4, 15] {
            let chunk_count = run_stream(Duration::from_millis(delay_ms as u64), Duration::MAX);
            assert!((delay_ms + 1..2 * delay_ms + 6).contains(&chunk_count), "{chunk_count} at {delay_ms} ms");
        }
    }

    #[test]
    fn the_limit_returns_after_the_changes_have_stopped() {
        assert_eq!(run_stream(Duration::from_millis(1), SHORT_QUEUE_TIME), MAX_COUNT);
    }
}
