//! Version vectors, and the choice of a causally closed cut.

use std::cmp;

use pandofs_runtime::probe;
use pandofs_transport::SiteId;
use serde::{Deserialize, Serialize};

/// One timestamp per origin. An absent origin has timestamp 0.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VersionVector(Vec<u64>);

impl VersionVector {
    pub fn get(&self, origin: SiteId) -> u64 {
        self.0.get(origin.to_index()).copied().unwrap_or(0)
    }

    pub fn set(&mut self, origin: SiteId, timestamp: u64) {
        self.0.resize(self.0.len().max(origin.to_index() + 1), 0);
        self.0[origin.to_index()] = timestamp;
    }

    pub fn raise(&mut self, origin: SiteId, timestamp: u64) {
        self.set(origin, cmp::max(self.get(origin), timestamp));
    }

    pub fn raise_all(&mut self, other: &Self) {
        other.iterate().for_each(|(origin, timestamp)| self.raise(origin, timestamp));
    }

    pub fn iterate(&self) -> impl Iterator<Item = (SiteId, u64)> {
        self.0.iter().enumerate().map(|(index, &timestamp)| (SiteId(index as u16), timestamp))
    }

    /// Whether no timestamp of `other` exceeds that of `self`.
    pub fn covers(&self, other: &Self) -> bool {
        other.iterate().all(|(origin, timestamp)| self.get(origin) >= timestamp)
    }
}

impl PartialEq for VersionVector {
    fn eq(&self, other: &Self) -> bool {
        self.covers(other) && other.covers(self)
    }
}

impl FromIterator<(SiteId, u64)> for VersionVector {
    fn from_iter<I: IntoIterator<Item = (SiteId, u64)>>(pairs: I) -> Self {
        let mut vector = Self::default();
        pairs.into_iter().for_each(|(origin, timestamp)| vector.set(origin, timestamp));
        vector
    }
}

/// What `origin` wrote after `timestamp` depends on everything up to `dependencies`.
pub(crate) struct MergeRecord {
    pub origin: SiteId,
    pub timestamp: u64,
    pub dependencies: VersionVector,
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

    fn create_record(origin: u16, timestamp: u64, dependencies: [u64; 4]) -> MergeRecord {
        MergeRecord { origin: SiteId(origin), timestamp, dependencies: VersionVector(dependencies.to_vec()) }
    }

    #[test]
    fn missing_dependency_lowers_the_cut_transitively() {
        let records = [create_record(1, 60, [0, 0, 50, 0]), create_record(2, 40, [0, 0, 0, 30])];
        let cut = choose_cut(SiteId(0), VersionVector(vec![0, 100, 100, 29]), &records);
        assert_eq!(cut, VersionVector(vec![0, 59, 39, 29]));
    }

    #[test]
    fn dependencies_on_the_local_site_are_always_met() {
        let limits = VersionVector(vec![0, 100, 10, 0]);
        assert_eq!(choose_cut(SiteId(0), limits.clone(), &[create_record(1, 60, [55, 0, 10, 0])]), limits);
    }
}
