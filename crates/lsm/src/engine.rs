//! Opening a database and writing checkpoints.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_engine::{Engine, EngineReader, KeyRange, RowVisitor, TableChanges};
use pandofs_transport::ShardId;

use crate::compaction::Compactor;
use crate::directory::Directory;
use crate::run_writer::{NewRun, RunWriter};
use crate::tables::Tables;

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

    fn write_run(&self, table: &TableChanges) -> io::Result<Option<NewRun>> {
        let is_oldest = table.is_cleared() || self.directory.get_tables().get_runs(table.get_shard()).is_empty();
        let mut writer = RunWriter::create(&self.directory, is_oldest)?;
        table.iter_rows().try_for_each(|row| writer.add_row(row))?;
        writer.finish()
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

    fn write_checkpoint(&self, changed_tables: &[TableChanges]) -> io::Result<()> {
        self.compactor.wait_for_capacity();
        let new_runs = changed_tables.iter().map(|table| self.write_run(table)).collect::<io::Result<_>>()?;
        self.directory.commit(new_runs, |tables, new_runs| {
            for (table, new_run) in changed_tables.iter().zip(new_runs) {
                let runs = tables.0.entry(table.get_shard()).or_default();
                runs.splice(..if table.is_cleared() { runs.len() } else { 0 }, new_run);
            }
        })?;
        self.compactor.start_worker();
        Ok(())
    }
}
