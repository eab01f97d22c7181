//! Opening the database and writing checkpoints.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use pandofs_storage::{Change, Engine, EngineReader, TableChanges};
use pandofs_transport::ShardId;
use rocksdb::{DB, IngestExternalFileOptions, IteratorMode, Options, ReadOptions, SstFileWriter, properties};

use crate::compaction::Compactor;
use crate::format::{self, TABLE_PREFIX_LENGTH, VERSION, VERSION_KEY, encode_key, encode_table_end};
use crate::reader::{PrefixIterator, SnapshotReader};
use crate::{RocksDbOptions, Tuning};

/// The file that is about to be ingested. RocksDB ignores this name.
const STAGING_FILE_NAME: &str = "checkpoint.staging";

/// Every read consults every level-0 file, and RocksDB does not throttle ingestion, so checkpoints wait at this count.
const MAX_LEVEL_0_FILE_COUNT: u64 = 20;
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(10);
const COMPACTION_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The tables of one node, in one RocksDB database.
pub struct RocksDbEngine {
    pub(crate) database: Arc<DB>,
    compactor: Compactor,
    pub(crate) read_options: ReadOptions,
    pub(crate) tuning: Tuning,
    /// For the state after the last checkpoint.
    pub(crate) prefix_iterator: Mutex<Option<PrefixIterator>>,
    options: Options,
    staging_path: PathBuf,
}

impl RocksDbEngine {
    /// Opens the database in `directory`, and creates both if needed. It blocks, and fails if the database is in use.
    pub fn open(directory: &Path, options: &RocksDbOptions) -> io::Result<Self> {
        Self::open_database(directory, options.build_options(), options.tuning).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot open the database in {}: {error}", directory.display()))
        })
    }

    fn open_database(directory: &Path, options: Options, tuning: Tuning) -> io::Result<Self> {
        let database = Arc::new(DB::open(&options, directory).map_err(convert_error)?);
        let compactor = Compactor::start(database.clone())?;
        let staging_path = directory.join(STAGING_FILE_NAME);
        let (read_options, prefix_iterator) = Default::default();
        let engine = Self { database, compactor, read_options, tuning, prefix_iterator, options, staging_path };
        engine.remove_staging_file()?;
        if engine.database.iterator(IteratorMode::Start).next().is_none() {
            // The entry of a new directory must be durable before any checkpoint in it is.
            fs::File::open(directory.join(".."))?.sync_all()?;
            engine.ingest_rows(|writer| writer.put(VERSION_KEY, VERSION.to_be_bytes()))?;
        }
        format::check_version(engine.database.get(VERSION_KEY).map_err(convert_error)?.as_deref())?;
        Ok(engine)
    }

    /// Atomically and durably adds the rows that `write_rows` produces in ascending key order.
    fn ingest_rows(&self, write_rows: impl FnOnce(&mut SstFileWriter) -> Result<(), rocksdb::Error>) -> io::Result<()> {
        // Ingestion makes a hard link, so overwriting a leftover file could corrupt the database.
        self.remove_staging_file()?;
        let result = self.write_staging_file(write_rows).map_err(convert_error).and_then(|()| self.ingest_file());
        // A partial file must not keep a full disk full.
        result.and(self.remove_staging_file())
    }

    fn write_staging_file(
        &self,
        write_rows: impl FnOnce(&mut SstFileWriter) -> Result<(), rocksdb::Error>,
    ) -> Result<(), rocksdb::Error> {
        let mut writer = SstFileWriter::create(&self.options);
        writer.open(&self.staging_path)?;
        write_rows(&mut writer)?;
        writer.finish()
    }

    fn ingest_file(&self) -> io::Result<()> {
        // `SstFileWriter` evicts its output from the page cache. Reading it here spares the event loop disk reads.
        io::copy(&mut io::BufReader::with_capacity(1 << 18, fs::File::open(&self.staging_path)?), &mut io::sink())?;
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        self.database.ingest_external_file_opts(&options, vec![&self.staging_path]).map_err(convert_error)
    }

    fn remove_staging_file(&self) -> io::Result<()> {
        match fs::remove_file(&self.staging_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    /// Gives up after a timeout: compaction may be waiting for disk space that only a checkpoint can release.
    fn wait_for_compaction(&self) -> io::Result<()> {
        let deadline = Instant::now() + COMPACTION_TIMEOUT;
        let property = properties::num_files_at_level(0);
        while self.database.property_int_value(&property).map_err(convert_error)? >= Some(MAX_LEVEL_0_FILE_COUNT)
            && Instant::now() < deadline
        {
            thread::sleep(COMPACTION_POLL_INTERVAL);
        }
        Ok(())
    }
}

impl Engine for RocksDbEngine {
    /// This engine does not store them, because the workloads discard no range.
    fn get_discarded_ranges(&self, _: ShardId) -> pandofs_storage::DiscardedRanges {
        Default::default()
    }

    fn create_snapshot(self: Arc<Self>) -> Box<dyn EngineReader> {
        Box::new(SnapshotReader::create(self))
    }

    fn write_checkpoint(&self, tables: &[TableChanges]) -> io::Result<()> {
        self.wait_for_compaction()?;
        self.ingest_rows(|writer| tables.iter().try_for_each(|table| write_table(writer, table)))?;
        self.prefix_iterator.lock().unwrap().take();
        self.compactor.add_tombstones(
            tables.iter().map(|table| table.iter_rows().filter(|row| row.value.is_none()).count() as u64).sum(),
        );
        Ok(())
    }
}

fn write_table(writer: &mut SstFileWriter, table: &TableChanges) -> Result<(), rocksdb::Error> {
    let mut stored_key = encode_key(table.get_shard(), &[]);
    if table.is_cleared() {
        // A range deletion does not cover the rows of its own file.
        writer.delete_range(&stored_key, &encode_table_end(table.get_shard()))?;
    }
    table.iter_rows().try_for_each(|Change { key, value, .. }| {
        stored_key.truncate(TABLE_PREFIX_LENGTH);
        stored_key.extend_from_slice(key);
        match value {
            Some(value) => writer.put(&stored_key, value),
            None => writer.delete(&stored_key),
        }
    })
}

/// RocksDB's C interface reports the cause of an I/O error only as text.
fn convert_error(error: rocksdb::Error) -> io::Error {
    let is_full = error.as_ref().contains("No space left on device");
    io::Error::new(if is_full { io::ErrorKind::StorageFull } else { io::ErrorKind::Other }, error)
}
