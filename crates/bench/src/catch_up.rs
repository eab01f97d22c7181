//! The `catch-up` workload: the time to merge a backlog after a partition, and the latency meanwhile.

use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join;

use pandofs_dev::{DevCluster, UsageError};

use crate::driver::{CallSource, Group, Measurements, PhaseStatistics, Worker};
use crate::metadata::{MetadataCalls, Mix, SharedState};
use crate::outcome::Failure;
use crate::{Load, TreeSize, WorkloadResults};

const BASELINE_DURATION: Duration = Duration::from_secs(10);

/// Heals the network when dropped, so that a failed run leaves no partition.
struct HealGuard<'a>(&'a DevCluster);

impl Drop for HealGuard<'_> {
    fn drop(&mut self) {
        drop(self.0.heal_network());
    }
}

pub fn run_workload(group: &Arc<Group>, backlog: u64, rate: u64, size: TreeSize) -> Result<Measurements> {
    let dev_cluster =
        DevCluster::open(group.cluster.get_path()).context("catch-up must be able to partition the cluster")?;

    let [connected_sites @ .., isolated_site] = &group.sites[..] else { unreachable!("a cluster has a site") };
    ensure!(!connected_sites.is_empty(), UsageError("catch-up needs a cluster of two sites or more".into()));
    let _guard = HealGuard(&dev_cluster);
    let (shared, converge_time) = (SharedState::new(group), OnceLock::new());
    let (outputs, mut measurements) = group.run_workers(async |worker| {
        let calls = MetadataCalls::set_up(&worker, &shared, Mix::CATCH_UP, size).await?;
        worker.announce_step("Measuring the baseline", Some(BASELINE_DURATION.as_secs())).await;
        let baseline = worker.run_open_loop(&calls, Load { rate, duration: BASELINE_DURATION }, || false).await?;
        let partition = async || {
            worker.sync_cluster().await?;
            dev_cluster.partition_sites(&[vec![worker.get_layout().get_site_name(*isolated_site)]])
        };
        worker.run_once(partition).await?;
        queue_backlog(&worker, &calls, backlog).await?;
        worker.run_once(async || worker.sync_sites(connected_sites).await).await?;

        let converge = async {
            if worker.is_coordinator() {
                let start = Instant::now();
                let result = async {
                    dev_cluster.heal_network()?;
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
