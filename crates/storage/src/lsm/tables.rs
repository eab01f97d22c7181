//! One immutable state of all tables, which is also a snapshot.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_types::ShardId;
use serde::{Deserialize, Serialize};

use crate::lsm::cursor::visit_rows;
use crate::lsm::directory::RunId;
use crate::lsm::filter::PrefixHash;
use crate::lsm::run::Run;
use crate::{DiscardedRanges, EngineReader, HistoryKey, KeyHead, KeyRange, RowVisitor};

/// The rows of one table whose keys have the same first four bits. Each family has its own runs, so the garbage of one
/// kind of row is removed without rewriting the other kinds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Family {
    pub shard: ShardId,
    index: u8,
}

impl Family {
    #[inline]
    pub fn new(shard: ShardId, key: &[u8]) -> Self {
        Self { shard, index: key.first().map_or(0, |tag| tag >> 4) }
    }

    pub fn has_history_tags(self) -> bool {
        HistoryKey::has_history_tag(&[self.index << 4])
    }
}

#[derive(Clone, Default)]
pub(crate) struct Tables {
    /// Newest first. A replaced run stays readable while it is referenced.
    pub runs: BTreeMap<Family, Vec<Arc<Run>>>,
    pub discarded: BTreeMap<ShardId, DiscardedRanges>,
    /// The unreadable runs of each damaged table.
    pub damaged: BTreeMap<ShardId, BTreeMap<Family, Vec<RunId>>>,
}

impl Tables {
    pub fn get_runs(&self, family: Family) -> &[Arc<Run>] {
        self.runs.get(&family).map_or(&[], Vec::as_slice)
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

/// Those of `runs` that can have a key with `prefix`, or all of them.
fn select_runs(runs: &[Arc<Run>], prefix: Option<u128>) -> impl Iterator<Item = &Run> {
    let hash = prefix.map(PrefixHash::new);
    runs.iter().map(Arc::as_ref).filter(move |run| hash.is_none_or(|hash| run.summary.filter.may_contain(hash)))
}

impl EngineReader for Tables {
    fn get(&self, shard: ShardId, key: &[u8]) -> io::Result<Option<Bytes>> {
        for run in select_runs(self.get_runs(Family::new(shard, key)), Some(KeyHead::new(key).get_prefix())) {
            if let Some(value) = run.get(key)? {
                return Ok(value);
            }
        }
        Ok(None)
    }

    fn scan(&self, shard: ShardId, range: &KeyRange, visitor: &mut RowVisitor) -> io::Result<()> {
        let last_family = Family::new(shard, range.end.as_deref().unwrap_or(&[u8::MAX]));
        for (_, runs) in self.runs.range(Family::new(shard, &range.start)..=last_family) {
            let runs = select_runs(runs, range.get_common_prefix());
            if visit_rows(runs, range, |row| Ok(visitor(row.change.key, row.unpack_value()?.as_deref())))?.is_break() {
                break;
            }
        }
        Ok(())
    }
}
