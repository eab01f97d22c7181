//! How much of this site's stream each operation of a cut has observed. The merge records of its origin tell that exactly.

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
    /// From each timestamp on, the origin's operations have observed this site through that time. Both ascend, and the first timestamp is `after`.
    observed_times: Vec<(u64, u64)>,
}

impl CutOrigin {
    /// The time through which the origin had merged this site when it committed the operation at `timestamp`.
    pub fn get_observed_time(&self, timestamp: u64) -> u64 {
        self.observed_times[self.observed_times.partition_point(|&(start, _)| start <= timestamp).max(1) - 1].1
    }

    /// The last timestamp of the cut at which the origin had not merged this site's operation at `time`. `None` if there is none.
    pub fn find_last_concurrent(&self, time: u64) -> Option<u64> {
        match self.observed_times.partition_point(|&(_, observed_time)| observed_time < time) {
            0 => None,
            index => Some(self.observed_times.get(index).map_or(self.through, |&(start, _)| start - 1)),
        }
    }
}

/// The origins that advance from `after` to `through`. `table` is that of the topology shard of `site`, and has merged `after`.
pub(crate) fn list_cut_origins(
    table: &Table,
    site: SiteId,
    (after, through): (&VersionVector, &VersionVector),
    records: &[MergeRecord],
) -> Vec<CutOrigin> {
    let stored: VersionVector = load_or_default(table, OBSERVED_TIMES_KEY);
    let create_origin = |(origin, through): (SiteId, u64)| {
        let (after, mut time) = (after.get(origin), stored.get(origin));
        let mut observed_times = vec![(after, time)];
        for record in records.iter().filter(|record| record.origin == origin && record.timestamp <= through) {
            time = time.max(record.dependencies.get(site));
            observed_times.push((record.timestamp, time));
        }
        CutOrigin { origin, after, through, observed_times }
    };
    through.iterate().filter(|&(origin, through)| through > after.get(origin)).map(create_origin).collect()
}

/// The write that stores what `origins` have observed at the end of their cut, unless `table` has that already.
pub(crate) fn create_observed_times_write(table: &Table, origins: &[CutOrigin]) -> Option<Write> {
    let stored: VersionVector = load_or_default(table, OBSERVED_TIMES_KEY);
    let mut times = stored.clone();
    origins.iter().for_each(|each| times.raise(each.origin, each.get_observed_time(each.through)));
    (times != stored).then(|| Write::Put { key: OBSERVED_TIMES_KEY.into(), value: encode(&times) })
}
