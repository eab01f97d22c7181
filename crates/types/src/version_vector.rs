//! The causal metadata of a merge.

use serde::{Deserialize, Serialize};

use crate::SiteId;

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
        self.set(origin, self.get(origin).max(timestamp));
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
