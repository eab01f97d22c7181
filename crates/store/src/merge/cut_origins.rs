//! How much of the other streams each operation of a cut has observed. The merge records of its origin tell that exactly.

use std::collections::BTreeMap;

use pandofs_runtime::codec::encode;
use pandofs_storage::Table;
use pandofs_types::{SiteId, VersionVector};

use super::cut::MergeRecord;
use crate::Write;
use crate::shard::rows::{OBSERVED_TIMES_KEY, load_or_default};

/// The part of one origin's stream that a merge applies.
#[derive(Clone)]
pub struct CutOrigin {
    pub origin: SiteId,
    pub after: u64,
    pub through: u64,
    /// From each timestamp on, the origin's operations have observed that vector. Both ascend, and the first timestamp is `after`.
    observed_times: Vec<(u64, VersionVector)>,
}

impl CutOrigin {
    /// The timestamp from which the origin has had the same merged vector as at `timestamp`, and that vector.
    pub fn get_observed_times(&self, timestamp: u64) -> &(u64, VersionVector) {
        &self.observed_times[self.observed_times.partition_point(|&(start, _)| start <= timestamp).max(1) - 1]
    }

    /// The time through which the origin had merged `site` when it committed the operation at `timestamp`.
    pub fn get_observed_time(&self, site: SiteId, timestamp: u64) -> u64 {
        self.get_observed_times(timestamp).1.get(site)
    }

    /// The last timestamp of the cut at which the origin had not merged the operation of `site` at `time`. `None` if there is none.
    pub fn find_last_concurrent(&self, site: SiteId, time: u64) -> Option<u64> {
        match self.observed_times.partition_point(|(_, observed)| observed.get(site) < time) {
            0 => None,
            index => Some(self.observed_times.get(index).map_or(self.through, |&(start, _)| start - 1)),
        }
    }
}

fn load_observed_times(table: &Table) -> BTreeMap<SiteId, VersionVector> {
    load_or_default(table, OBSERVED_TIMES_KEY)
}

/// The origins that advance from `after` to `through`. `table` is that of the topology shard, and has merged `after`.
pub(crate) fn list_cut_origins(
    table: &Table,
    (after, through): (&VersionVector, &VersionVector),
    records: &[MergeRecord],
) -> Vec<CutOrigin> {
    let stored = load_observed_times(table);
    let create_origin = |(origin, through): (SiteId, u64)| {
        let (after, mut times) = (after.get(origin), stored.get(&origin).cloned().unwrap_or_default());
        let mut observed_times = vec![(after, times.clone())];
        for record in records.iter().filter(|record| record.origin == origin && record.timestamp <= through) {
            times.raise_all(&record.dependencies);
            observed_times.push((record.timestamp, times.clone()));
        }
        CutOrigin { origin, after, through, observed_times }
    };
    through.iterate().filter(|&(origin, through)| through > after.get(origin)).map(create_origin).collect()
}

/// The write that stores what `origins` have observed at the end of their cut, if one of them has a merge record in it.
pub(crate) fn create_observed_times_write(table: &Table, origins: &[CutOrigin]) -> Option<Write> {
    let find_change = |each: &CutOrigin| Some((each.origin, each.observed_times[1..].last()?.1.clone()));
    let mut changes = origins.iter().filter_map(find_change).peekable();
    changes.peek()?;
    let mut times = load_observed_times(table);
    times.extend(changes);
    Some(Write::Put { key: OBSERVED_TIMES_KEY.into(), value: encode(&times) })
}
