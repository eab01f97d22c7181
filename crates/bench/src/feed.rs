//! The `feed` workload: the rate at which the last site merges the recorded streams of the others, and its latency meanwhile.
//!
//! The other sites record the streams at their own pace while the last one is cut off, and afterwards only send them. So they
//! can be much smaller than the site that is measured.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use futures_util::future::join;

use crate::catch_up::{BASELINE_DURATION, check_isolation, queue_backlog};
use crate::driver::{Group, Measurements, PhaseStatistics};
use crate::isolation::Isolation;
use crate::metadata::{MetadataCalls, Mix, SharedState};
use crate::{Load, TreeSize, WorkloadResults};

pub fn run_workload(group: &Arc<Group>, backlog: u64, rate: u64, mix: Mix, size: TreeSize) -> Result<Measurements> {
    let (isolation, shared) = (Isolation::new(group)?, SharedState::new(group));
    let peers = isolation.connected_sites;
    let (outputs, mut measurements) = group.run_workers(async |worker| {
        let calls = MetadataCalls::set_up(&worker, &shared, mix, size).await?;
        worker.run_once(async || isolation.isolate_site().await).await?;
        queue_backlog(&worker, &calls, backlog, peers).await?;
        calls.stop_transfers().await;
        worker.run_once(async || check_isolation(&worker, &isolation).await).await?;
        let rate = if peers.contains(&worker.site) { 0 } else { rate };
        worker.announce_step("Measuring the baseline", Some(BASELINE_DURATION.as_secs())).await;
        let baseline = worker.run_open_loop(&calls, Load { rate, duration: BASELINE_DURATION }, || false).await?;
        worker.run_once(async || isolation.heal_network().await).await?;

        let (start, has_merged) = (Instant::now(), Cell::new(false));
        let wait_for_merge = async || {
            worker.wait_for_delivery(peers, &group.sites[peers.len()..]).await?;
            Ok(start.elapsed())
        };
        let merge = async {
            let merge_time = worker.share_once(wait_for_merge).await;
            has_merged.set(true);
            merge_time
        };
        let load = Load { rate, duration: group.settings.sync_timeout };
        let (merge_time, phase) = join(merge, worker.run_open_loop(&calls, load, || has_merged.get())).await;
        let merge_time = *merge_time?;
        if calls.finish_exchange().await? {
            calls.audit_files().await?;
        }
        Ok((baseline, phase?, merge_time))
    })?;
    let outputs = &outputs[peers.len() * group.threads_per_site..];
    let phases = Vec::from_iter(outputs.iter().map(|(_, phase, _)| phase));
    measurements.set_phase(&phases);
    let baseline = PhaseStatistics::combine(outputs.iter().map(|(baseline, ..)| baseline));
    let merge_seconds = outputs[0].2.as_secs_f64();
    measurements.results = WorkloadResults::Feed {
        backlog_operations: backlog,
        merge_seconds,
        merged_per_second: backlog as f64 / merge_seconds,
        ops_per_second_per_site: PhaseStatistics::compute_slowest_rate(&phases, group.threads_per_site),
        baseline_p99_ms: baseline.latencies.get_quantile_ms(0.99),
    };
    Ok(measurements)
}
