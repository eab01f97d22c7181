//! The result of a run. The field names are the JSON output of `pandofs bench`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::driver::Measurements;
use crate::{DeleteResults, RampStep, Settings, SizeComparison};

/// Latencies cover successful calls. A figure is `None` if there is no sample for it.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Whether no answer was wrong, the final sync succeeded, and fsck found one valid tree at all sites.
    pub verified: bool,
    #[serde(flatten)]
    pub results: WorkloadResults,
    pub local_p50_ms: Option<f64>,
    pub local_p99_ms: Option<f64>,
    pub local_p999_ms: Option<f64>,
    pub visibility_p99_ms: Option<f64>,
    /// Only known for a local cluster.
    pub cpu_us_per_operation: Option<f64>,
    /// Of the threads that generate the load. Only known for an open loop, as are the timeline and its start.
    pub client_cpu_us_per_operation: Option<f64>,
    /// The calls of the measured phase, at all sites.
    pub calls: CallCounts,
    pub seed: u64,
    /// The top-level directory that the run has left behind.
    pub directory: String,
    /// Why `verified` is false. Only the first wrong answers are listed.
    pub problems: Vec<String>,
    pub timeline_start_unix_seconds: Option<f64>,
    pub timeline: Vec<TimelineRow>,
}

/// The calls that returned in one second of the measured phase. The rate and the latencies are those of the worst site.
#[derive(Clone, Debug, Serialize)]
pub struct TimelineRow {
    pub second: u64,
    pub ops_per_second_per_site: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    /// The refused, unknown and wrong calls of all sites.
    pub failed: u64,
}

/// The figures that only some workloads have.
#[derive(Clone, Debug, Default, Serialize)]
#[serde(untagged)]
pub enum WorkloadResults {
    #[default]
    None,
    Metadata {
        ops_per_second_per_site: f64,
        cycle_count: u64,
    },
    /// The other figures of the report are those of the last step.
    Ramp {
        steps: Vec<RampStep>,
    },
    LargeDirectory {
        latencies: Vec<SizeComparison>,
    },
    Eda {
        ops_per_second_per_site: f64,
        read_p99_ms: Option<f64>,
    },
    CatchUp {
        backlog_operations: u64,
        converge_seconds: Option<f64>,
        baseline_p99_ms: Option<f64>,
    },
    /// The calls and latencies of the report are those of the last site.
    Feed {
        backlog_operations: u64,
        merge_seconds: f64,
        merged_per_second: f64,
        ops_per_second_per_site: f64,
        baseline_p99_ms: Option<f64>,
    },
    Data {
        write_mb_per_second_per_site: f64,
        read_mb_per_second_per_site: f64,
        /// The bytes of all replicas at all sites, over the time until every site holds them.
        write_mb_per_second_all_replicas: f64,
        /// Of creating empty files during that time.
        metadata_p99_ms: Option<f64>,
        /// Of creating empty files before the writes.
        baseline_p99_ms: Option<f64>,
    },
    Deletes(Box<DeleteResults>),
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CallCounts {
    pub succeeded: u64,
    /// Lost a race that the workload staged between two sites.
    pub raced: u64,
    /// Had no effect, for lack of a quorum.
    pub refused: u64,
    /// Timed out, and may have taken effect.
    pub unknown: u64,
    /// Not made, because the cluster was too slow for the schedule or no object was free.
    pub skipped: u64,
    pub wrong: u64,
}

impl CallCounts {
    pub(crate) fn merge(&mut self, other: &Self) {
        self.succeeded += other.succeeded;
        self.raced += other.raced;
        self.refused += other.refused;
        self.unknown += other.unknown;
        self.skipped += other.skipped;
        self.wrong += other.wrong;
    }
}

impl Report {
    pub(crate) fn new(settings: &Settings, measurements: Measurements, fsck_problems: Vec<String>) -> Self {
        let Measurements { directory, phase, visibility, cpu_time, operation_count, results, mut problems } =
            measurements;
        if phase.counts.succeeded == 0 {
            problems.push("no call succeeded".into());
        }
        problems.extend(fsck_problems);
        let divide_time = |time: Duration, count: u64| (count > 0).then(|| time.as_micros() as f64 / count as f64);
        Self {
            verified: problems.is_empty(),
            results,
            local_p50_ms: phase.latencies.get_quantile_ms(0.5),
            local_p99_ms: phase.latencies.get_quantile_ms(0.99),
            local_p999_ms: phase.latencies.get_quantile_ms(0.999),
            visibility_p99_ms: visibility.get_quantile_ms(0.99),
            cpu_us_per_operation: cpu_time.and_then(|time| divide_time(time, operation_count)),
            client_cpu_us_per_operation: phase
                .client_cpu_time
                .and_then(|time| divide_time(time, phase.counts.succeeded)),
            calls: phase.counts,
            seed: settings.seed,
            directory,
            problems,
            timeline_start_unix_seconds: phase.start_since_epoch.map(|time| time.as_secs_f64()),
            timeline: phase.timeline.list_rows(),
        }
    }
}
