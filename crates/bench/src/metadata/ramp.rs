//! The `ramp` workload: the calls of `metadata` at a series of rates, on one tree, to find the capacity of a cluster.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use super::{MetadataCalls, Mix, SharedState};
use crate::driver::{Group, Latencies, Measurements, PhaseStatistics};
use crate::{Load, TreeSize, WorkloadResults};

/// A step in which the coordinator completes less than this share of its calls in time is the last.
const MIN_TIMELY_FRACTION: f64 = 0.85;

#[derive(Clone, Debug, Serialize)]
pub struct RampStep {
    pub rate: u64,
    pub ops_per_second_per_site: f64,
    pub local_p50_ms: Option<f64>,
    pub local_p99_ms: Option<f64>,
    pub local_p999_ms: Option<f64>,
    pub visibility_p99_ms: Option<f64>,
    pub start_unix_seconds: Option<f64>,
}

pub fn run_ramp(
    group: &Arc<Group>,
    rates: &[u64],
    duration: Duration,
    mix: Mix,
    size: TreeSize,
) -> Result<Measurements> {
    let shared = SharedState::new(group);
    let (outputs, mut measurements) = group.run_workers(async |worker| {
        let calls = MetadataCalls::set_up(&worker, &shared, mix, size).await?;
        let mut steps = Vec::new();
        for &rate in rates {
            worker.announce_step("Measuring", Some(duration.as_secs())).await;
            calls.set_visibility_measured(true);
            let phase = worker.run_open_loop(&calls, Load { rate, duration }, || false).await?;
            calls.set_visibility_measured(false);
            worker.run_once(async || worker.sync_cluster().await).await?;
            calls.exchange.wait_for_probes().await;
            let offered_count = rate as f64 * duration.as_secs_f64() / group.threads_per_site as f64;
            let is_saturated = (phase.timely_success_count as f64) < MIN_TIMELY_FRACTION * offered_count;
            let is_last = *worker.share_once(async || Ok(is_saturated)).await?;
            // The first worker of each machine takes the samples of all.
            let mut visibility = Latencies::default();
            group.update_measurements(|measurements| visibility = take(&mut measurements.visibility));
            steps.push((phase, visibility));
            if is_last {
                break;
            }
        }
        if calls.finish_exchange().await? {
            calls.audit_files().await?;
        }
        Ok(steps)
    })?;
    let mut steps = Vec::new();
    for (index, &rate) in rates.iter().enumerate().take(outputs[0].len()) {
        let phases: Vec<_> = outputs.iter().map(|steps| &steps[index].0).collect();
        measurements.set_phase(&phases);
        measurements.visibility = Latencies::default();
        outputs.iter().for_each(|steps| measurements.visibility.merge(&steps[index].1));
        let phase = &measurements.phase;
        steps.push(RampStep {
            rate,
            ops_per_second_per_site: PhaseStatistics::compute_slowest_rate(&phases, group.threads_per_site),
            local_p50_ms: phase.latencies.get_quantile_ms(0.5),
            local_p99_ms: phase.latencies.get_quantile_ms(0.99),
            local_p999_ms: phase.latencies.get_quantile_ms(0.999),
            visibility_p99_ms: measurements.visibility.get_quantile_ms(0.99),
            start_unix_seconds: phase.start_since_epoch.map(|time| time.as_secs_f64()),
        });
    }
    measurements.results = WorkloadResults::Ramp { steps };
    Ok(measurements)
}
