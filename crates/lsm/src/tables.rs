//! One immutable state of all tables, which is also a snapshot.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_engine::{EngineReader, KeyHead, KeyRange, RowVisitor};
use pandofs_transport::ShardId;

use crate::cursor::visit_changes;
use crate::filter::PrefixHash;
use crate::run::Run;

/// The runs of each table, newest first. A deleted run stays readable while it is referenced.
#[derive(Clone, Default)]
pub(crate) struct Tables(pub BTreeMap<ShardId, Vec<Arc<Run>>>);

impl Tables {
    pub fn get_runs(&self, shard: ShardId) -> &[Arc<Run>] {
        self.0.get(&shard).map_or(&[], Vec::as_slice)
    }

    pub fn iter_runs(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.0.values().flatten()
    }

    /// The runs that can have a key with `prefix`, or all runs.
    fn select_runs(&self, shard: ShardId, prefix: Option<u128>) -> impl Iterator<Item = &Run> {
        let hash = prefix.map(PrefixHash::new);
        let runs = self.get_runs(shard).iter().map(Arc::as_ref);
        runs.filter(move |run| hash.is_none_or(|hash| run.summary.filter.may_contain(hash)))
    }
}

impl EngineReader for Tables {
    fn get(&self, shard: ShardId, key: &[u8]) -> io::Result<Option<Bytes>> {
        for run in self.select_runs(shard, Some(KeyHead::new(key).get_prefix())) {
            if let Some(value) = run.get(key)? {
                return Ok(value);
            }
        }
        Ok(None)
    }

    fn scan(&self, shard: ShardId, range: &KeyRange, visitor: &mut RowVisitor) -> io::Result<()> {
        visit_changes(self.select_runs(shard, range.get_common_prefix()), range, |row| Ok(visitor(row.key, row.value)))
    }
}
