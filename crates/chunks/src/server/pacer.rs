//! Keeps large chunks from filling the device's queue, in which the metadata log's writes would wait behind them.
//!
//! The only signal is how long a write takes, which also shows the load of other processes on the same device. A write
//! of one chunk on an idle device sets the scale. While writes meet the target they grow, and follow each other at once.
//! Otherwise they shrink to one chunk, and then each is followed by a pause in proportion to its excess.
//!
//! A node that is short of CPU also has slow writes, and smaller ones would only cost it more. So the target grows with
//! the *scheduling delay*, which is the duration of an empty job on a disk thread.

use std::time::Duration;

use crate::chunk::MAX_CHUNK_BYTES;

const MIN_WRITE_BYTES: u64 = MAX_CHUNK_BYTES as u64;
const MAX_WRITE_BYTES: u64 = 16 << 20;
/// The target is this multiple of the shortest recent write, and at least [`MIN_TARGET`].
const TARGET_FACTOR: u32 = 2;
const MIN_TARGET: Duration = Duration::from_millis(6);
/// The shortest write is forgotten at one part in this many per write, so the pacer follows a device that slows down.
const DECAY_DIVISOR: u32 = 1024;
/// A write waits for the CPU at each of its steps.
const SCHEDULING_FACTOR: u32 = 4;
/// The weight of the newest scheduling delay in the mean is one part in this many.
const SMOOTHING_DIVISOR: u32 = 8;
const PAUSE_FACTOR: u32 = 2;
/// Keeps one stall from causing another, and load that is not paced from starving the node.
const MAX_PAUSE: Duration = Duration::from_millis(15);

pub struct Pacer {
    write_bytes: u64,
    shortest_duration: Duration,
    mean_scheduling_delay: Duration,
}

impl Default for Pacer {
    fn default() -> Self {
        Self {
            write_bytes: MIN_WRITE_BYTES,
            shortest_duration: Duration::from_secs(60),
            mean_scheduling_delay: Duration::ZERO,
        }
    }
}

impl Pacer {
    /// The bytes of large chunks that the next write may hold.
    pub fn get_write_bytes(&self) -> u64 {
        self.write_bytes
    }

    pub fn record_scheduling_delay(&mut self, delay: Duration) {
        self.mean_scheduling_delay = (self.mean_scheduling_delay * (SMOOTHING_DIVISOR - 1) + delay) / SMOOTHING_DIVISOR;
    }

    /// Takes the `duration` of a write with `byte_count` bytes of large chunks. Returns the pause before the next one.
    pub fn record_write(&mut self, byte_count: u64, duration: Duration) -> Duration {
        if byte_count >= MIN_WRITE_BYTES {
            self.shortest_duration = duration.min(self.shortest_duration + self.shortest_duration / DECAY_DIVISOR);
        }
        let target =
            MIN_TARGET.max(self.shortest_duration * TARGET_FACTOR) + self.mean_scheduling_delay * SCHEDULING_FACTOR;
        if duration <= target {
            self.write_bytes = (byte_count + MIN_WRITE_BYTES).clamp(self.write_bytes, MAX_WRITE_BYTES);
        } else if self.write_bytes > MIN_WRITE_BYTES {
            self.write_bytes = (self.write_bytes / 2).max(MIN_WRITE_BYTES);
        } else {
            return ((duration - target) * PAUSE_FACTOR).min(MAX_PAUSE);
        }
        Duration::ZERO
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writes to a device that takes `fixed_us` per write and `us_per_mib`. Returns the last size in MiB, and the pause.
    fn run_writes(pacer: &mut Pacer, fixed_us: u64, us_per_mib: u64) -> (u64, Duration) {
        let write = |_| {
            let byte_count = pacer.get_write_bytes();
            let duration = Duration::from_micros(fixed_us + us_per_mib * (byte_count >> 20));
            (byte_count >> 20, pacer.record_write(byte_count, duration))
        };
        Vec::from_iter((0..50).map(write))[49]
    }

    #[test]
    fn only_a_contended_device_is_paced() {
        assert_eq!(run_writes(&mut Pacer::default(), 20_000, 100), (16, Duration::ZERO));
        let mut pacer = Pacer::default();
        assert_eq!(run_writes(&mut pacer, 100, 150), (16, Duration::ZERO));
        assert_eq!(run_writes(&mut pacer, 9850, 150), (1, Duration::from_millis(8)));
        assert_eq!(run_writes(&mut pacer, 100, 150), (16, Duration::ZERO));
    }

    #[test]
    fn a_shortage_of_cpu_is_not_paced() {
        let mut pacer = Pacer::default();
        run_writes(&mut pacer, 100, 150);
        (0..50).for_each(|_| pacer.record_scheduling_delay(Duration::from_millis(3)));
        assert_eq!(run_writes(&mut pacer, 9850, 150), (16, Duration::ZERO));
    }
}
