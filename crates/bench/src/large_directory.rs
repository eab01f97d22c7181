//! The `large-directory` workload: lookups and creates in one large directory, against the same in small ones.

use std::sync::Arc;

use anyhow::Result;
use serde::Serialize;

use crate::driver::{Group, Measurements, PhaseStatistics};
use crate::file_set::{Call, FileSet, Sampler};
use crate::{Load, WorkloadResults};

const SMALL_DIRECTORY_COUNT: u64 = 1000;
const FILES_PER_SMALL_DIRECTORY: u64 = 100;
const CALLS: [Call; 2] = [Call::Lookup, Call::Create];
/// The small and the large directories are measured alternately, so that drift affects both.
const ROUND_COUNT: usize = 3;

#[derive(Clone, Debug, Serialize)]
pub struct SizeComparison {
    pub call: String,
    pub small_ms: Option<f64>,
    pub large_ms: Option<f64>,
    pub ratio: Option<f64>,
}

pub fn run_workload(group: &Arc<Group>, load: Load, entry_count: u64) -> Result<Measurements> {
    let (outputs, mut measurements) = group.run_workers(async |worker| {
        let create_directories = async || {
            let top = worker.create_run_directory().await?;
            let small_file_count = entry_count.min(SMALL_DIRECTORY_COUNT * FILES_PER_SMALL_DIRECTORY);
            let small = FileSet::create_directories(&worker, top, "small", SMALL_DIRECTORY_COUNT, small_file_count);
            let sets = [small.await?, FileSet::create_directories(&worker, top, "large", 1, entry_count).await?];
            worker.sync_cluster().await.map(|()| sets)
        };
        let sets = worker.share_once(create_directories).await?;
        for files in sets.iter() {
            worker.announce_step("Creating files", Some(files.file_count)).await;
            let indexes = (worker.index as u64..files.file_count).step_by(group.worker_count);
            let create_file = async |step| {
                let location = files.get_location(worker.index as u64 + step * group.worker_count as u64);
                worker.set_up_file(location, &[]).await.map(drop)
            };
            worker.run_closed_loop(indexes.count() as u64, create_file).await?;
        }
        // By call, then by set.
        let mut samples: [[PhaseStatistics; 2]; CALLS.len()] = Default::default();
        for (&call, totals) in CALLS.iter().zip(&mut samples) {
            for index in (0..ROUND_COUNT).flat_map(|_| 0..sets.len()) {
                worker.run_once(async || worker.sync_cluster().await).await?;
                let sample = Sampler::new(&worker, &sets[index], false, call).measure_latency(load, true).await?;
                totals[index] = PhaseStatistics::combine([&totals[index], &sample]);
            }
        }
        worker.run_once(async || worker.sync_cluster().await).await?;
        Ok(samples)
    })?;
    measurements.set_phase(&Vec::from_iter(outputs.iter().flatten().map(|[_, large]| large)));
    let mut latencies = Vec::new();
    for (index, call) in CALLS.into_iter().enumerate() {
        let totals = [0, 1].map(|set| PhaseStatistics::combine(outputs.iter().map(|samples| &samples[index][set])));
        for percentile in [50, 99] {
            let [small_ms, large_ms] =
                totals.each_ref().map(|total| total.latencies.get_quantile_ms(f64::from(percentile) / 100.0));
            let ratio = large_ms.zip(small_ms).map(|(large, small)| large / small);
            latencies.push(SizeComparison {
                call: format!("{call:?} p{percentile}").to_lowercase(),
                small_ms,
                large_ms,
                ratio,
            });
        }
    }
    measurements.results = WorkloadResults::LargeDirectory { latencies };
    Ok(measurements)
}
