//! Opening a database and writing checkpoints.

use std::path::Path;
use std::sync::Arc;
use std::{io, iter};

use crate::{DiscardedRanges, Engine, EngineReader, KeyRange, RowVisitor, TableChanges};
use bytes::Bytes;
use pandofs_transport::ShardId;

use crate::lsm::block::StoredRow;
use crate::lsm::compaction::Compactor;
use crate::lsm::directory::Directory;
use crate::lsm::run_writer::{NewRun, RunOptions, RunWriter};
use crate::lsm::tables::{Family, Tables};

/// The tables of one node, in one directory.
pub struct LsmEngine {
    directory: Arc<Directory>,
    compactor: Arc<Compactor>,
}

impl LsmEngine {
    /// Opens the database in `path`, and creates both if needed. It blocks, and fails if the database is in use.
    pub fn open(path: &Path) -> io::Result<Self> {
        let directory = Arc::new(Directory::open(path).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot open the database in {}: {error}", path.display()))
        })?);
        let compactor = Compactor::new(directory.clone());
        compactor.start_worker();
        Ok(Self { directory, compactor })
    }

    /// One run for each family that `table` changes. Most of their rows are short-lived, so they are not compressed.
    fn write_runs(&self, table: &TableChanges) -> io::Result<Vec<(Family, Option<NewRun>)>> {
        let (shard, mut changes, mut runs) = (table.get_shard(), table.iter_rows().peekable(), Vec::new());
        while let Some(family) = changes.peek().map(|change| Family::new(shard, change.key)) {
            let is_oldest = table.is_cleared() || self.directory.get_tables().get_runs(family).is_empty();
            let mut writer = RunWriter::create(&self.directory, RunOptions { is_oldest, is_compressed: false })?;
            iter::from_fn(|| changes.next_if(|change| Family::new(shard, change.key) == family))
                .try_for_each(|change| writer.add_row(StoredRow { change, is_compressed: false }))?;
            runs.push((family, writer.finish()?));
        }
        Ok(runs)
    }
}

impl Drop for LsmEngine {
    fn drop(&mut self) {
        self.compactor.stop();
    }
}

impl EngineReader for LsmEngine {
    fn get(&self, shard: ShardId, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.directory.get_tables().get(shard, key)
    }

    fn scan(&self, shard: ShardId, range: &KeyRange, visitor: &mut RowVisitor) -> io::Result<()> {
        self.directory.get_tables().scan(shard, range, visitor)
    }
}

impl Engine for LsmEngine {
    fn create_snapshot(self: Arc<Self>) -> Box<dyn EngineReader> {
        Box::new(Tables::clone(&self.directory.get_tables()))
    }

    fn get_discarded_ranges(&self, shard: ShardId) -> DiscardedRanges {
        self.directory.get_tables().get_discarded_ranges(shard)
    }

    fn write_checkpoint(&self, changed_tables: &[TableChanges]) -> io::Result<()> {
        self.compactor.wait_for_capacity();
        let runs = changed_tables.iter().map(|table| self.write_runs(table)).collect::<io::Result<Vec<_>>>()?;
        let (families, new_runs): (Vec<_>, _) = runs.into_iter().flatten().unzip();
        self.directory.commit(new_runs, |tables, new_runs| {
            for table in changed_tables {
                if table.is_cleared() {
                    tables.runs.retain(|family, _| family.shard != table.get_shard());
                }
                tables.discarded.insert(table.get_shard(), table.get_discarded_ranges().clone());
            }
            for (family, new_run) in families.into_iter().zip(new_runs) {
                tables.runs.entry(family).or_default().splice(..0, new_run);
            }
        })?;
        self.compactor.start_worker();
        Ok(())
    }
}
