//! The figures of the workload.

use serde::Serialize;

use super::ResourceSample;

#[derive(Clone, Debug, Default, Serialize)]
pub struct DeleteResults {
    pub creates_per_second: f64,
    pub deletes_per_second: f64,
    /// Among the connected sites, while they delete as fast as they can.
    pub deleting_visibility_p99_ms: Option<f64>,
    /// From the last delete until all connected sites have merged it.
    pub replicate_seconds: f64,
    /// At the first site, before the heal.
    pub blocked_tombstone_count: u64,
    /// From the heal until all sites hold the deletes.
    pub converge_seconds: f64,
    /// From the heal until no site has a tombstone. `None` after a timeout.
    pub cleanup_seconds: Option<f64>,
    pub disk_before_mib: u64,
    pub disk_peak_mib: u64,
    pub disk_end_mib: u64,
    pub latencies: Vec<LatencyComparison>,
    pub resources: Vec<ResourceSample>,
}

/// One quantile of one kind of call.
#[derive(Clone, Debug, Serialize)]
pub struct LatencyComparison {
    /// Such as `lookup in emptied, p99`.
    pub call: String,
    /// Before the partition. `None` for listings of the directories that are not yet emptied.
    pub before_ms: Option<f64>,
    pub blocked_ms: Option<f64>,
    /// After the cleanup.
    pub after_ms: Option<f64>,
    pub ratio_to_before: Option<f64>,
    pub ratio_to_after: Option<f64>,
}

impl LatencyComparison {
    pub(super) fn new(call: String, [before_ms, blocked_ms, after_ms]: [Option<f64>; 3]) -> Self {
        let divide_by = |normal_ms: Option<f64>| Some(blocked_ms? / normal_ms?);
        let (ratio_to_before, ratio_to_after) = (divide_by(before_ms), divide_by(after_ms));
        Self { call, before_ms, blocked_ms, after_ms, ratio_to_before, ratio_to_after }
    }
}
