//! The open and the closed loop.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use futures_util::future::join_all;
use nix::time::ClockId;
use tokio::sync::Semaphore;

use super::schedule::{PreciseTimer, Schedule};
use super::{Exchange, PhaseStatistics, Worker};
use crate::Load;
use crate::outcome::Outcome;

/// A closed loop has one part in this many of the calls in flight that an open loop may have.
const CLOSED_LOOP_DIVISOR: usize = 4;
/// The system calls that a worker has in flight on its mount.
const MOUNT_CONCURRENCY: usize = 64;
/// Probes must not queue behind the load, so some threads stay free.
pub(super) const BLOCKING_THREAD_LIMIT: usize = MOUNT_CONCURRENCY + 8;

pub trait CallSource: 'static {
    /// Draws a call from the mix, makes it, and checks the answer.
    async fn make_call(&self) -> Outcome;
}

impl Worker {
    /// Runs `load` and the final sync, whose CPU time includes the rest of the replication. Returns whether the sync
    /// succeeded.
    pub async fn measure_load<T: 'static>(
        self: &Rc<Self>,
        source: &Rc<impl CallSource>,
        exchange: &Exchange<T>,
        load: Load,
    ) -> Result<(PhaseStatistics, bool)> {
        self.announce_step("Measuring", Some(load.duration.as_secs())).await;
        let run = async {
            exchange.is_measuring.set(true);
            let phase = self.run_open_loop(source, load, || false).await?;
            Ok((phase, exchange.finish().await?))
        };
        self.measure_cpu_time(run).await
    }

    /// Starts this worker's part of `load` on schedule, however slow the answers are, until `should_stop`.
    ///
    /// At the limit of calls in flight the loop falls behind its schedule, which needs no memory. Latency still counts
    /// from the scheduled start, and the calls that have not started by the end are skipped.
    pub async fn run_open_loop(
        self: &Rc<Self>,
        source: &Rc<impl CallSource>,
        load: Load,
        should_stop: impl Fn() -> bool,
    ) -> Result<PhaseStatistics> {
        let thread_count = self.group.threads_per_site;
        let call_count = load.rate as f64 * load.duration.as_secs_f64() / thread_count as f64;
        let (mut schedule, timer) = (Schedule::new(call_count.ceil() as u64, load.duration), PreciseTimer::new()?);
        let mut permit_count = self.group.settings.max_calls_in_flight_per_site.div_ceil(thread_count);
        if self.group.settings.uses_mounts {
            permit_count = permit_count.min(MOUNT_CONCURRENCY);
        }
        let permits = Arc::new(Semaphore::new(permit_count));
        let statistics = Rc::new(RefCell::new(PhaseStatistics::default()));
        let (start, start_since_epoch, start_cpu_time) =
            (Instant::now(), UNIX_EPOCH.elapsed()?, get_thread_cpu_time()?);
        let end = start + load.duration;
        while !should_stop() {
            let Some(offset) = schedule.draw_start(&mut self.borrow_random()) else { break };
            let scheduled_start = start + offset;
            while let Some(delay) = scheduled_start.checked_duration_since(Instant::now()) {
                timer.sleep(delay).await?;
            }
            let is_blocked = permits.available_permits() == 0;
            let permit = permits.clone().acquire_owned().await?;
            if is_blocked && Instant::now() > end {
                statistics.borrow_mut().counts.skipped += schedule.remaining_count + 1;
                break;
            }
            let (worker, source, statistics) = (self.clone(), source.clone(), statistics.clone());
            self.runtime.spawn(async move {
                let outcome = source.make_call().await.inspect_err(|failure| worker.report_failure(failure));
                let now = Instant::now();
                let (mut statistics, latency) = (statistics.borrow_mut(), now - scheduled_start);
                statistics.record_call(&outcome, latency, now <= end);
                statistics.timeline.record_call(worker.site, now - start, &outcome, latency);
                drop(permit);
            });
            if self.is_coordinator() && offset.as_secs() > self.group.progress.position() {
                self.group.progress.set_position(offset.as_secs());
            }
        }
        let duration = if should_stop() { start.elapsed() } else { load.duration };
        drop(permits.acquire_many(permit_count as u32).await?);
        Ok(PhaseStatistics {
            duration,
            start_since_epoch: Some(start_since_epoch),
            client_cpu_time: Some(get_thread_cpu_time()? - start_cpu_time),
            ..statistics.take()
        })
    }

    /// Runs `step` for each index below `step_count`, as fast as the cluster allows, and advances the progress bar.
    pub async fn run_closed_loop(&self, step_count: u64, step: impl AsyncFn(u64) -> Result<()>) -> Result<()> {
        self.run_steps(step_count, self.group.threads_per_site, step).await
    }

    /// Like [`Self::run_closed_loop`], for a worker that is the only one to make calls.
    pub async fn run_closed_loop_alone(&self, step_count: u64, step: impl AsyncFn(u64) -> Result<()>) -> Result<()> {
        self.run_steps(step_count, 1, step).await
    }

    async fn run_steps(
        &self,
        step_count: u64,
        thread_count: usize,
        step: impl AsyncFn(u64) -> Result<()>,
    ) -> Result<()> {
        let next_index = Cell::new(0);
        let run_steps = async |_| {
            while next_index.get() < step_count {
                let result = step(next_index.replace(next_index.get() + 1)).await;
                result.inspect_err(|_| next_index.set(step_count))?;
                self.group.progress.inc(1);
            }
            Ok(())
        };
        let concurrency = self.group.settings.max_calls_in_flight_per_site.div_ceil(CLOSED_LOOP_DIVISOR * thread_count);
        join_all((0..concurrency).map(run_steps)).await.into_iter().collect()
    }
}

fn get_thread_cpu_time() -> Result<Duration> {
    Ok(ClockId::CLOCK_THREAD_CPUTIME_ID.now()?.into())
}
