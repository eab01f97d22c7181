use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use pandofs_engine::testing::{TestRuntime, check_against_model};
use pandofs_engine::{Database, EngineReader};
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
