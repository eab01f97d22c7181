//! One immutable state of all tables, which is also a snapshot.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use pandofs_types::ShardId;

use crate::layer::get_tag_range;
use crate::lsm::cursor::visit_rows;
use crate::lsm::directory::RunId;
use crate::lsm::family::{Family, KeyFamily, LOG_TAG};
use crate::lsm::filter::{FilterProbe, PrefixHash};
use crate::lsm::history_view::HistoryView;
use crate::lsm::history_view::Installation;
use crate::lsm::run::Run;
use crate::{DiscardedRanges, EngineReader, HistoryKey, KeyHead, KeyRange, RowVisitor};

/// Only one test of a filter in this many is counted, because threads share the counter.
const SAMPLE_INTERVAL: u64 = 64;
/// Reading a block takes about as long as this many tests of a filter.
const SEEK_COST: u64 = 100;

#[derive(Clone, Default)]
pub(crate) struct Tables {
    /// Newest first. A replaced run stays readable while it is referenced.
    pub runs: BTreeMap<Family, Vec<Arc<Run>>>,
    pub discarded: BTreeMap<ShardId, DiscardedRanges>,
    pub damaged: BTreeMap<ShardId, DamagedTable>,
}

/// What the manifest keeps of a table that reads as empty, so that a later process can open it if the device recovers.
#[derive(Clone, Default)]
pub(crate) struct DamagedTable {
    pub run_ids: BTreeMap<Family, Vec<RunId>>,
    pub discarded: Option<DiscardedRanges>,
    pub installations: BTreeMap<RunId, Installation>,
}

impl Tables {
    pub fn get_runs(&self, family: Family) -> &[Arc<Run>] {
        self.runs.get(&family).map_or(&[], Vec::as_slice)
    }

    /// The runs that can have keys of `family` with a first byte in `tags`, newest first.
    fn iter_family_runs(&self, family: Family, tags: RangeInclusive<u8>) -> impl Iterator<Item = &Run> {
        let has_log = tags.contains(&LOG_TAG) && family.keys == KeyFamily::new(&[LOG_TAG]);
        let log_runs = if has_log { self.get_runs(Family { keys: KeyFamily::LOG, ..family }) } else { &[] };
        let may_have_tag =
            move |run: &&Arc<Run>| !has_log || run.summary.tags.iter().any(|each| tags.contains(&each.tag));
        log_runs.iter().chain(self.get_runs(family).iter().filter(may_have_tag)).map(Arc::as_ref)
    }

    pub fn get_discarded_ranges(&self, shard: ShardId) -> DiscardedRanges {
        self.discarded.get(&shard).cloned().unwrap_or_default()
    }

    pub fn clear_table(&mut self, shard: ShardId) {
        self.runs.retain(|family, _| family.shard != shard);
        self.discarded.remove(&shard);
        self.damaged.remove(&shard);
    }

    pub fn iter_runs(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.runs.values().flatten()
    }
}

/// Those of `runs` that can have a key with `prefix`, or all of them. It updates their [`Run::read_cost`].
pub(crate) fn select_runs<'a>(
    runs: impl Iterator<Item = &'a Run>,
    prefix: Option<u128>,
) -> impl Iterator<Item = &'a Run> {
    let hash = prefix.map(PrefixHash::new);
    let read_cost = hash.map_or(SEEK_COST, |hash| if hash.is_sampled(SAMPLE_INTERVAL) { SAMPLE_INTERVAL } else { 0 });
    let (probe, mut view_probe) = (hash.map(FilterProbe::new), None);
    runs.filter(move |run| {
        if read_cost > 0 {
            run.read_cost.fetch_add(read_cost, Ordering::Relaxed);
        }
        let Some((prefix, probe)) = prefix.zip(probe.as_ref()) else { return true };
        run.summary.filter.may_contain(match run.history_view {
            Some(_) => view_probe.get_or_insert_with(|| FilterProbe::new(HistoryView::hash_prefix(prefix))),
            None => probe,
        })
    })
}

impl EngineReader for Tables {
    fn get(&self, shard: ShardId, key: &[u8]) -> io::Result<Option<Bytes>> {
        let head = KeyHead::new(key);
        let runs = self.iter_family_runs(Family::new(shard, key), head.get_tag()..=head.get_tag());
        let timestamp = HistoryKey::decode(key).map(|key| key.timestamp);
        let runs = runs.filter(|run| timestamp.is_none_or(|timestamp| run.may_have_timestamps(timestamp..=timestamp)));
        for run in select_runs(runs, Some(head.get_prefix())) {
            if let Some(value) = run.get(key)? {
                return Ok(value);
            }
        }
        Ok(None)
    }

    fn scan(&self, shard: ShardId, range: &KeyRange, visitor: &mut RowVisitor) -> io::Result<()> {
        self.scan_through(shard, range, u64::MAX, visitor)
    }

    fn scan_through(&self, shard: ShardId, range: &KeyRange, through: u64, visitor: &mut RowVisitor) -> io::Result<()> {
        let tags = get_tag_range(range);
        for keys in KeyFamily::iter_all().filter(|&keys| keys != KeyFamily::LOG && keys.overlaps(range)) {
            let runs = self.iter_family_runs(Family { shard, keys }, tags.clone());
            let runs = runs.filter(|run| run.may_have_timestamps(0..=through));
            let runs = select_runs(runs, range.get_common_prefix());
            if visit_rows(runs, range, |row| Ok(visitor(row.change.key, row.unpack_value()?.as_deref())))?.is_break() {
                break;
            }
        }
        Ok(())
    }
}
