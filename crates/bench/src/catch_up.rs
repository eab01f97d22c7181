//! The `catch-up` workload: the time to merge a backlog after a partition, and the latency meanwhile.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::future::join;
use pandofs_transport::SiteId;

use crate::driver::{CallSource, Group, Measurements, PhaseStatistics, Worker};
use crate::isolation::Isolation;
use crate::metadata::{MetadataCalls, Mix, SharedState};
use crate::outcome::Failure;
use crate::{Load, TreeSize, WorkloadResults};

pub const BASELINE_DURATION: Duration = Duration::from_secs(10);

pub fn run_workload(group: &Arc<Group>, backlog: u64, rate: u64, mix: Mix, size: TreeSize) -> Result<Measurements> {
    let isolation = Isolation::new(group)?;
    let shared = SharedState::new(group);
    let (outputs, mut measurements) = group.run_workers(async |worker| {
        let calls = MetadataCalls::set_up(&worker, &shared, mix, size).await?;
        worker.announce_step("Measuring the baseline", Some(BASELINE_DURATION.as_secs())).await;
        let baseline = worker.run_open_loop(&calls, Load { rate, duration: BASELINE_DURATION }, || false).await?;
        let partition = async || {
            worker.sync_cluster().await?;
            isolation.isolate_site().await
        };
        worker.run_once(partition).await?;
        queue_backlog(&worker, &calls, backlog, &group.sites).await?;
        worker.run_once(async || check_isolation(&worker, &isolation).await).await?;
        worker.run_once(async || isolation.heal_network().await).await?;

        let (start, has_converged) = (Instant::now(), Cell::new(false));
        let sync = async || {
            let result = worker.sync_cluster().await;
            Ok(result
                .inspect_err(|error| group.report_problem(format!("after the heal: {error:#}")))
                .ok()
                .map(|()| start.elapsed()))
        };
        let converge = async {
            let converge_time = worker.share_once(sync).await;
            has_converged.set(true);
            converge_time
        };
        let merge = async {
            calls.set_visibility_measured(true);
            let load = Load { rate, duration: group.settings.sync_timeout };
            join(converge, worker.run_open_loop(&calls, load, || has_converged.get())).await
        };
        let (converge_time, phase) = worker.measure_cpu_time(merge).await;
        let converge_time = *converge_time?;
        if calls.finish_exchange().await? {
            calls.audit_files().await?;
        }
        Ok((baseline, phase?, converge_time))
    })?;
    measurements.set_phase(&Vec::from_iter(outputs.iter().map(|(_, phase, _)| phase)));
    measurements.operation_count += backlog;
    let baseline = PhaseStatistics::combine(outputs.iter().map(|(baseline, ..)| baseline));
    measurements.results = WorkloadResults::CatchUp {
        backlog_operations: backlog,
        converge_seconds: outputs[0].2.map(|time| time.as_secs_f64()),
        baseline_p99_ms: baseline.latencies.get_quantile_ms(0.99),
    };
    Ok(measurements)
}

/// Waits until the connected sites are in step.
pub async fn check_isolation(worker: &Worker, isolation: &Isolation<'_>) -> Result<()> {
    worker.sync_sites(isolation.connected_sites).await?;
    ensure!(!worker.is_cluster_synced().await, "the last site has received the backlog, so it was not cut off");
    Ok(())
}

/// Returns when `backlog` calls have succeeded over the workers of `sites`, which are the first sites of the run.
pub async fn queue_backlog(worker: &Worker, calls: &Rc<MetadataCalls>, backlog: u64, sites: &[SiteId]) -> Result<()> {
    worker.announce_step("Queuing the backlog", Some(backlog)).await;
    let make_successful_call = async |_| {
        let deadline = Instant::now() + worker.group.settings.sync_timeout;
        while let Err(failure) = calls.make_call().await {
            worker.report_failure(&failure);
            if failure != Failure::Skipped && Instant::now() > deadline {
                bail!("calls keep failing while the backlog is queued: {failure:?}");
            }
        }
        Ok(())
    };
    let worker_count = sites.len() * worker.group.threads_per_site;
    let share = if worker.index < worker_count { (backlog + worker.index as u64) / worker_count as u64 } else { 0 };
    worker.run_closed_loop(share, make_successful_call).await
}
