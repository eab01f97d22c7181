//! The choice of a causally closed cut.

use pandofs_runtime::probe;
use pandofs_types::{ShardId, SiteId, VersionVector};

/// What one merge applies.
#[derive(Default)]
pub(crate) struct Cut {
    /// How far all shards have the operations and their attachments.
    pub mergeable: VersionVector,
    /// `mergeable`, lowered so that no shard contributes much more than `byte_limit`.
    pub limits: VersionVector,
    pub byte_limit: usize,
    /// The least share of an origin's mergeable time span that `limits` include.
    pub included_share: f64,
    /// `limits`, lowered to the next markers of `sync` calls, and until it is causally closed.
    pub through: VersionVector,
    /// Those at whose markers `through` stops.
    pub marker_origins: Vec<SiteId>,
    /// Those on which step 0 runs.
    pub shards: Vec<ShardId>,
    pub snapshot_events: Vec<crate::SnapshotEvent>,
    /// Those up to `limits`.
    pub records: Vec<MergeRecord>,
}

impl Cut {
    /// Whether the cut leaves a backlog.
    pub fn is_partial(&self) -> bool {
        !self.limits.covers(&self.mergeable)
    }
}

/// See [`Cut::included_share`]. The cut starts at `after`.
pub(crate) fn compute_included_share(after: &VersionVector, limits: &VersionVector, mergeable: &VersionVector) -> f64 {
    let limited = mergeable.iterate().filter(|&(origin, end)| end > limits.get(origin));
    let compute_share =
        |(origin, end): (_, u64)| (limits.get(origin) - after.get(origin)) as f64 / (end - after.get(origin)) as f64;
    limited.map(compute_share).fold(1.0, f64::min)
}

/// What `origin` wrote after `timestamp` depends on everything up to `dependencies`.
pub(crate) struct MergeRecord {
    pub origin: SiteId,
    pub timestamp: u64,
    pub dependencies: VersionVector,
    /// Whether a `sync` waits for the state at `timestamp`.
    pub is_marker: bool,
    pub snapshot_event: Option<crate::SnapshotEvent>,
}

/// The greatest causally closed vector within `limits`. `records` are the merge records that are not yet merged.
pub(crate) fn choose_cut(local_site: SiteId, limits: VersionVector, records: &[MergeRecord]) -> VersionVector {
    let mut cut = limits;
    loop {
        let mut is_closed = true;
        for record in records {
            let is_missing = |(origin, timestamp)| origin != local_site && timestamp > cut.get(origin);
            if record.timestamp <= cut.get(record.origin) && record.dependencies.iterate().any(is_missing) {
                probe!("store.cut_lowered_for_dependency");
                cut.set(record.origin, record.timestamp - 1);
                is_closed = false;
            }
        }
        if is_closed {
            return cut;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_vector(timestamps: [u64; 4]) -> VersionVector {
        (0..).map(SiteId).zip(timestamps).collect()
    }

    fn create_record(origin: u16, timestamp: u64, dependencies: [u64; 4]) -> MergeRecord {
        let (origin, dependencies) = (SiteId(origin), create_vector(dependencies));
        MergeRecord { origin, timestamp, dependencies, is_marker: false, snapshot_event: None }
    }

    #[test]
    fn missing_dependency_lowers_the_cut_transitively() {
        let records = [create_record(1, 60, [0, 0, 50, 0]), create_record(2, 40, [0, 0, 0, 30])];
        let cut = choose_cut(SiteId(0), create_vector([0, 100, 100, 29]), &records);
        assert_eq!(cut, create_vector([0, 59, 39, 29]));
    }

    #[test]
    fn dependencies_on_the_local_site_are_always_met() {
        let limits = create_vector([0, 100, 10, 0]);
        assert_eq!(choose_cut(SiteId(0), limits.clone(), &[create_record(1, 60, [55, 0, 10, 0])]), limits);
    }
}
