//! The engine for tests of single layers.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use pandofs_types::ShardId;

use crate::{Change, DiscardedRanges, Engine, EngineReader, KeyRange, RowVisitor, TableChanges};

#[derive(Clone, Default)]
struct MemoryTable {
    rows: BTreeMap<Bytes, Bytes>,
    discarded: DiscardedRanges,
}

/// Snapshots share tables, which are copied on write.
type Tables = BTreeMap<ShardId, Arc<MemoryTable>>;

/// Holds only completed checkpoints, so a new [`crate::Database`] on the same engine simulates a crash and restart.
#[derive(Default)]
pub struct MemoryEngine {
    tables: Mutex<Tables>,
    is_full: AtomicBool,
}

impl MemoryEngine {
    pub fn new() -> Self {
        Self::default()
    }

    /// While `is_full` is set, checkpoints fail with [`io::ErrorKind::StorageFull`].
    pub fn set_full(&self, is_full: bool) {
        self.is_full.store(is_full, Ordering::Relaxed);
    }

    /// An independent engine with the same rows, like a backup of a disk.
    pub fn create_copy(&self) -> Self {
        Self { tables: Mutex::new(self.lock_tables().clone()), ..Self::default() }
    }

    fn lock_tables(&self) -> MutexGuard<'_, Tables> {
        self.tables.lock().expect("no thread panicked while holding the tables")
    }
}

impl EngineReader for MemoryEngine {
    fn get(&self, shard: ShardId, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.lock_tables().get(&shard).and_then(|table| table.rows.get(key).cloned()))
    }

    fn scan(&self, shard: ShardId, range: &KeyRange, visitor: &mut RowVisitor) -> io::Result<()> {
        let table = self.lock_tables().get(&shard).cloned().unwrap_or_default();
        let _ = table.rows.range::<[u8], _>(range.get_bounds()).try_for_each(|(key, value)| visitor(key, Some(value)));
        Ok(())
    }
}

impl Engine for MemoryEngine {
    fn create_snapshot(self: Arc<Self>) -> Box<dyn EngineReader> {
        Box::new(self.create_copy())
    }

    fn get_discarded_ranges(&self, shard: ShardId) -> DiscardedRanges {
        self.lock_tables().get(&shard).map(|table| table.discarded.clone()).unwrap_or_default()
    }

    fn write_checkpoint(&self, changed_tables: &[TableChanges]) -> io::Result<()> {
        if self.is_full.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut tables = self.lock_tables();
        for changes in changed_tables {
            if changes.is_cleared() {
                tables.remove(&changes.get_shard());
            }
            let MemoryTable { rows, discarded } = Arc::make_mut(tables.entry(changes.get_shard()).or_default());
            // Like a real engine, this one removes discarded rows late.
            for KeyRange { start, end } in discarded.iter() {
                let bounds = (Bound::Included(start), end.as_ref().map_or(Bound::Unbounded, Bound::Excluded));
                rows.extract_if(bounds, |_, _| true).for_each(drop);
            }
            discarded.clone_from(changes.get_discarded_ranges());
            changes.visit_changes(|Change { key, value, is_new }| {
                let previous = match value {
                    Some(value) => rows.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)),
                    None => rows.remove(key),
                };
                assert!(!is_new || previous.is_none(), "the new row {key:02x?} exists");
            })?;
        }
        Ok(())
    }
}
