//! The `catch-up` workload: the time to merge a backlog after a partition, and the latency meanwhile.

use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures_util::future::join;

use crate::driver::{CallSource, Group, Measurements, PhaseStatistics, Worker};
use crate::isolation::Isolation;
use crate::metadata::{MetadataCalls, Mix, SharedState};
use crate::outcome::Failure;
use crate::{Load, TreeSize, WorkloadResults};

const BASELINE_DURATION: Duration = Duration::from_secs(10);

pub fn run_workload(group: &Arc<Group>, backlog: u64, rate: u64, size: TreeSize) -> Result<Measurements> {
    let isolation = Isolation::new(group)?;
    let (shared, converge_time) = (SharedState::new(group), OnceLock::new());
    let (outputs, mut measurements) = group.run_workers(async |worker| {
        let calls = MetadataCalls::set_up(&worker, &shared, Mix::CATCH_UP, size).await?;
        worker.announce_step("Measuring the baseline", Some(BASELINE_DURATION.as_secs())).await;
        let baseline = worker.run_open_loop(&calls, Load { rate, duration: BASELINE_DURATION }, || false).await?;
        let partition = async || {
            worker.sync_cluster().await?;
            isolation.isolate_site()
        };
        worker.run_once(partition).await?;
        queue_backlog(&worker, &calls, backlog).await?;
        worker.run_once(async || worker.sync_sites(isolation.connected_sites).await).await?;

        let converge = async {
            if worker.is_coordinator() {
                let start = Instant::now();
                let result = async {
                    isolation.cluster.heal_network()?;
                    worker.sync_cluster().await
                }
                .await;
                let result =
                    result.inspect_err(|error| worker.group.report_problem(format!("after the heal: {error:#}")));
                converge_time.get_or_init(|| result.ok().map(|()| start.elapsed()));
            }
        };
        let merge = async {
            calls.set_visibility_measured(true);
            let load = Load { rate, duration: group.settings.sync_timeout };
            join(converge, worker.run_open_loop(&calls, load, || converge_time.get().is_some())).await.1
        };
        let phase = worker.measure_cpu_time(merge).await?;
        if calls.finish_exchange().await? {
            calls.audit_files().await?;
        }
        Ok((baseline, phase))
    })?;
    measurements.set_phase(&Vec::from_iter(outputs.iter().map(|(_, phase)| phase)));
    measurements.operation_count += backlog;
    let baseline = PhaseStatistics::combine(outputs.iter().map(|(baseline, _)| baseline));
    measurements.results = WorkloadResults::CatchUp {
        backlog_operations: backlog,
        converge_seconds: converge_time.into_inner().flatten().map(|time| time.as_secs_f64()),
        baseline_p99_ms: baseline.latencies.get_quantile_ms(0.99),
    };
    Ok(measurements)
}

/// Returns when `backlog` calls have succeeded over all workers.
async fn queue_backlog(worker: &Worker, calls: &Rc<MetadataCalls>, backlog: u64) -> Result<()> {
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
    worker.run_closed_loop(worker.get_share(backlog), make_successful_call).await
}
