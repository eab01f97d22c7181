//! The start times of an open loop, and a timer that is precise enough to follow them.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use rand::RngExt;
use tokio::io::unix::AsyncFd;

use crate::distribution::Random;

/// A Poisson process, conditioned on its number of arrivals so that the offered rate is exact.
pub struct Schedule {
    pub remaining_count: u64,
    end_seconds: f64,
    last_seconds: f64,
}

impl Schedule {
    pub fn new(call_count: u64, duration: Duration) -> Self {
        Self { remaining_count: call_count, end_seconds: duration.as_secs_f64(), last_seconds: 0.0 }
    }

    /// The next start time, from the start of the phase: the minimum of `remaining_count` uniform values.
    pub fn draw_start(&mut self, random: &mut Random) -> Option<Duration> {
        let exponent = 1.0 / self.remaining_count as f64;
        self.remaining_count = self.remaining_count.checked_sub(1)?;
        self.last_seconds += (self.end_seconds - self.last_seconds) * (1.0 - random.random::<f64>().powf(exponent));
        Some(Duration::from_secs_f64(self.last_seconds))
    }
}

/// The runtime's timers round up to a millisecond, which would count as latency.
pub struct PreciseTimer {
    timer: TimerFd,
    readiness: AsyncFd<OwnedFd>,
}

impl PreciseTimer {
    /// Limits the wake-ups of a thread to 5,000 a second.
    const MIN_SLEEP: Duration = Duration::from_micros(200);

    pub fn new() -> io::Result<Self> {
        let timer = TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC)?;
        let descriptor = timer.as_fd().try_clone_to_owned()?;
        // SAFETY: an `OwnedFd` keeps one descriptor open until it is dropped, and nothing replaces it.
        #[allow(unsafe_code)]
        let readiness = unsafe { AsyncFd::register(descriptor) }?;
        Ok(Self { timer, readiness })
    }

    /// Setting the timer resets its expiration count, so it is never read.
    pub async fn sleep(&self, duration: Duration) -> io::Result<()> {
        self.timer.set(Expiration::OneShot(duration.max(Self::MIN_SLEEP).into()), TimerSetTimeFlags::empty())?;
        self.readiness.readable().await?.clear_ready();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn start_times_are_sorted_and_spread_over_the_duration() {
        let (mut schedule, mut random) = (Schedule::new(100_000, Duration::from_secs(10)), Random::seed_from_u64(1));
        let starts: Vec<_> = std::iter::from_fn(|| schedule.draw_start(&mut random)).collect();
        assert_eq!(starts.len(), 100_000);
        assert!(starts.is_sorted());
        for second in 0..10 {
            let count = starts.iter().filter(|start| start.as_secs() == second).count();
            assert!((9_600..10_400).contains(&count), "{count} calls in second {second}");
        }
    }
}
