//! The interface of the durable key-value engine.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_types::ShardId;

use crate::sealed::SealedChanges;
use crate::{DiscardedRanges, KeyHead, KeyRange, Retention, WriteKind};

/// Receives the key and the value of each row of a scan. A value of `None` only reports the cost of passing a deleted
/// or overwritten row.
pub type RowVisitor<'a> = dyn FnMut(&[u8], Option<&[u8]>) -> ControlFlow<()> + 'a;

/// Read access to the tables of an engine or of one of its snapshots. In a discarded range, it can show any row that
/// was ever written.
pub trait EngineReader: Send + Sync {
    fn get(&self, shard: ShardId, key: &[u8]) -> io::Result<Option<Bytes>>;

    /// Visits the rows in `range` in ascending key order, until `visitor` breaks. `range` is not empty.
    fn scan(&self, shard: ShardId, range: &KeyRange, visitor: &mut RowVisitor) -> io::Result<()>;

    /// Like [`Self::scan`], but it can omit history rows with a timestamp above `through`.
    fn scan_through(
        &self,
        shard: ShardId,
        range: &KeyRange,
        _through: u64,
        visitor: &mut RowVisitor,
    ) -> io::Result<()> {
        self.scan(shard, range, visitor)
    }
}

/// The disk space for the merges of an engine, and of the others on its file system.
#[derive(Clone, Copy, Debug, Default)]
pub struct MergeSpace {
    /// With this much available, all rows can be deleted and their space freed.
    pub required_bytes: u64,
    /// What the running merges have yet to write. Other writers must leave it available.
    pub claimed_bytes: u64,
}

/// Durable ordered tables, one per shard.
pub trait Engine: EngineReader {
    /// A reader that later checkpoints do not affect.
    fn create_snapshot(self: Arc<Self>) -> Box<dyn EngineReader>;

    /// Whether the table of `shard` could not be read. It is then empty, and its next change must be to clear it.
    fn is_damaged(&self, _shard: ShardId) -> bool {
        false
    }

    /// The [`TableChanges::get_discarded_ranges`] of the last checkpoint of `shard`.
    fn get_discarded_ranges(&self, shard: ShardId) -> DiscardedRanges;

    /// Whether a checkpoint with `retention` would start a compaction that frees history rows of `shard`.
    fn is_history_collection_due(&self, _shard: ShardId, _retention: &Retention) -> bool {
        false
    }

    fn get_merge_space(&self) -> MergeSpace {
        MergeSpace::default()
    }

    /// Applies `tables`, which are in ascending shard order, and blocks until they are durable. Readers and crash
    /// recovery see all of the changes or none of them. After an error, readers and the next call see none. Calls do not overlap.
    /// If `tables` have installed runs, their compaction can wait for a further call, whose `tables` can be empty.
    fn write_checkpoint(&self, tables: &[TableChanges]) -> io::Result<()>;
}

/// The state in which a checkpoint leaves one row.
#[derive(Clone, Copy, Debug)]
pub struct Change<'a> {
    pub key: &'a [u8],
    /// `None` is a deletion.
    pub value: Option<&'a [u8]>,
    /// The row was absent before, so a later deletion can cancel this change and needs no tombstone.
    pub is_new: bool,
}

impl Change<'_> {
    #[inline]
    pub(crate) fn get_kind(&self) -> WriteKind {
        match self.value {
            None => WriteKind::Delete,
            Some(_) if self.is_new => WriteKind::Insert,
            Some(_) => WriteKind::Put,
        }
    }
}

/// The changes to one table in a checkpoint.
pub struct TableChanges<'a> {
    pub(crate) shard: ShardId,
    /// Oldest first. Only the first can be cleared.
    pub(crate) parts: Vec<SealedChanges<'a>>,
    pub(crate) discarded: &'a DiscardedRanges,
}

impl TableChanges<'_> {
    pub fn get_shard(&self) -> ShardId {
        self.shard
    }

    /// Whether every row of the table is deleted before the changed rows are applied.
    pub fn is_cleared(&self) -> bool {
        self.parts.first().and_then(SealedChanges::as_layer).is_some_and(|layer| layer.is_cleared)
    }

    /// All discarded ranges of the table. Once the checkpoint is durable, the engine can remove their rows at any time.
    pub fn get_discarded_ranges(&self) -> &DiscardedRanges {
        self.discarded
    }

    /// `None` if the row `key` is unchanged, and `Some(None)` if it is deleted.
    pub(crate) fn get(&self, key: &[u8]) -> io::Result<Option<Option<Bytes>>> {
        let mut changes = self.parts.iter().rev().filter_map(|part| match part {
            SealedChanges::Layer(layer) => {
                let change = layer.sections.iter().find_map(|section| section.get(KeyHead::new(key), key));
                change.map(|value| Ok(value.map(Bytes::copy_from_slice)))
            }
            SealedChanges::Run(run) => run.get(key).transpose(),
        });
        Ok(changes.next().transpose()?.or(self.is_cleared().then_some(None)))
    }

    /// Visits the changes that are not discarded, in the order in which they apply. A key can occur more than once.
    pub fn visit_changes(&self, mut visitor: impl FnMut(Change)) -> io::Result<()> {
        let ranges = self.discarded.list_remaining_parts(&KeyRange::all());
        for (part, range) in self.parts.iter().flat_map(|part| ranges.iter().map(move |range| (part, range))) {
            match part {
                SealedChanges::Layer(layer) => layer.iter_changes(range).for_each(&mut visitor),
                SealedChanges::Run(run) => run.visit_changes(range, &mut visitor)?,
            }
        }
        Ok(())
    }
}

/// A node that cannot read its state cannot apply its log, so it must stop and let the other replicas serve.
pub(crate) fn expect_read<T>(result: io::Result<T>, shard: ShardId) -> T {
    result.unwrap_or_else(|error| panic!("cannot read the table of shard {} from the storage engine: {error}", shard.0))
}
