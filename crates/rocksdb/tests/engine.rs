use std::io::ErrorKind;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pandofs_engine::testing::{TestRuntime, check_against_model};
use pandofs_engine::{Database, EngineReader, KeyRange, ScanLimit};
use pandofs_rocksdb::{RocksDbEngine, RocksDbOptions};
use pandofs_transport::ShardId;
use tempfile::tempdir;

fn open_engine(directory: &Path) -> std::io::Result<RocksDbEngine> {
    RocksDbEngine::open(directory, &RocksDbOptions::default())
}

#[test]
fn database_matches_model_across_restarts() {
    check_against_model(24, || {
        let directory = tempdir().unwrap();
        move || Arc::new(open_engine(directory.path()).unwrap())
    });
}

#[test]
fn checkpoint_is_retried_after_write_error() {
    let directory = tempdir().unwrap();
    let runtime = TestRuntime::new();
    let database = Database::new(runtime.clone(), Arc::new(open_engine(directory.path()).unwrap()));
    database.get_table(ShardId(1)).put("key", "value");

    let staging_path = directory.path().join("checkpoint.staging");
    std::fs::create_dir(&staging_path).unwrap();
    runtime.run_to_completion(database.write_checkpoint()).unwrap_err();
    std::fs::remove_dir(&staging_path).unwrap();
    runtime.run_to_completion(database.write_checkpoint()).unwrap();
    drop(database);

    assert_eq!(open_engine(directory.path()).unwrap().get(ShardId(1), b"key").unwrap().unwrap(), "value");
}

/// Checkpoints the rows with the indexes below `row_count`, and then the deletion of `deleted_indexes`.
fn write_and_delete_rows(database: &Rc<Database>, runtime: &TestRuntime, row_count: u32, deleted_indexes: &[u32]) {
    let table = database.get_table(ShardId(1));
    (0..row_count).for_each(|index| table.insert(index.to_be_bytes(), "value"));
    runtime.run_to_completion(database.write_checkpoint()).unwrap();
    deleted_indexes.iter().for_each(|index| table.delete(index.to_be_bytes()));
    runtime.run_to_completion(database.write_checkpoint()).unwrap();
}

#[test]
fn repeated_snapshots_skip_tombstones_that_are_too_few_for_a_compaction() {
    let (directory, runtime) = (tempdir().unwrap(), TestRuntime::new());
    let engine = Arc::new(open_engine(directory.path()).unwrap());
    let database = Database::new(runtime.clone(), engine.clone());
    let deleted_indexes: Vec<_> = (0..3000).filter(|index| index % 1000 != 0).collect();
    write_and_delete_rows(&database, &runtime, 3000, &deleted_indexes);
    for expected_count in [2997, 0] {
        let previous_count = engine.get_skipped_tombstone_count();
        let snapshot = database.get_table(ShardId(1)).create_snapshot(&KeyRange::all());
        assert_eq!(snapshot.scan(&KeyRange::all(), ScanLimit::UNLIMITED).len(), 3);
        assert_eq!(engine.get_skipped_tombstone_count() - previous_count, expected_count);
    }
}

#[test]
fn deleted_rows_leave_the_disk_without_further_writes() {
    let (directory, runtime) = (tempdir().unwrap(), TestRuntime::new());
    let database = Database::new(runtime.clone(), Arc::new(open_engine(directory.path()).unwrap()));
    write_and_delete_rows(&database, &runtime, 50_000, &Vec::from_iter(1..50_000));
    let sum_table_bytes = || -> u64 {
        let paths = std::fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path());
        let tables = paths.filter(|path| path.extension().is_some_and(|extension| extension == "sst"));
        tables.filter_map(|path| Some(path.metadata().ok()?.len())).sum()
    };
    let deadline = Instant::now() + Duration::from_secs(60);
    while sum_table_bytes() > 8 << 10 {
        assert!(Instant::now() < deadline, "the table files still have {} bytes", sum_table_bytes());
        std::thread::sleep(Duration::from_millis(10));
    }
    assert_eq!(database.get_table(ShardId(1)).scan(&KeyRange::all(), ScanLimit::UNLIMITED).len(), 1);
}

#[test]
fn open_rejects_unsupported_format() {
    let cases: [(&[u8], &str); 2] = [(&[0], "format version 2"), (b"unrelated", "not a PandoFS database")];
    for (key, expected_message) in cases {
        let directory = tempdir().unwrap();
        rocksdb::DB::open_default(directory.path()).unwrap().put(key, 2u32.to_be_bytes()).unwrap();
        let error = open_engine(directory.path()).err().unwrap();
        assert_eq!(error.kind(), ErrorKind::InvalidData);
        assert!(error.to_string().contains(expected_message), "{error}");
    }
}

#[test]
fn open_rejects_database_in_use() {
    let directory = tempdir().unwrap();
    let _engine = open_engine(directory.path()).unwrap();
    let error = open_engine(directory.path()).err().unwrap();
    assert!(error.to_string().contains("lock"), "{error}");
}
