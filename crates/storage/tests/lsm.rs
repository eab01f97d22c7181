use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};
use std::{fs, io};

use pandofs_runtime::disk::{Disk, DiskUsage, File};
use pandofs_runtime_host::HostDisk;
use pandofs_runtime_sim::SimulatedDisk;
use pandofs_storage::testing::{TestRuntime, check_against_model};
use pandofs_storage::{
    Database, Engine, EngineReader, HistoryTags, KeyRange, LOG_TAG, LsmEngine, LsmOptions, PreparedRun, ScanLimit,
    Table, WriteId, WriteKind,
};
use pandofs_types::ShardId;
use tempfile::tempdir;

fn open_engine(directory: &Path) -> io::Result<LsmEngine> {
    LsmEngine::open(HostDisk::open(directory)?, &LsmOptions::default())
}

fn list_run_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "run")).collect()
}

fn wait_for_run_bytes(directory: &Path, max_byte_count: u64) {
    let sum_bytes =
        || list_run_files(directory).iter().filter_map(|path| Some(path.metadata().ok()?.len())).sum::<u64>();
    let deadline = Instant::now() + Duration::from_secs(60);
    while sum_bytes() > max_byte_count {
        assert!(Instant::now() < deadline, "the runs still have {} bytes", sum_bytes());
        std::thread::sleep(Duration::from_millis(10));
    }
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

    let staging_path = directory.path().join("manifest.new");
    fs::create_dir(&staging_path).unwrap();
    runtime.run_to_completion(database.write_checkpoint()).unwrap_err();
    assert_eq!(list_run_files(directory.path()), [] as [PathBuf; 0]);
    fs::remove_dir(&staging_path).unwrap();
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

/// Tables skip a range of tombstones in later scans only if the engine reports them.
#[test]
fn scan_reports_tombstones_that_are_too_few_for_a_compaction() {
    let (directory, runtime) = (tempdir().unwrap(), TestRuntime::new());
    let engine = Arc::new(open_engine(directory.path()).unwrap());
    write_and_delete_rows(&Database::new(runtime.clone(), engine.clone()), &runtime, 100, &Vec::from_iter(3..100));
    let mut counts = [0; 2];
    let count_row = &mut |_: &[u8], value: Option<&[u8]>| {
        counts[usize::from(value.is_none())] += 1;
        ControlFlow::Continue(())
    };
    engine.scan(ShardId(1), &KeyRange::all(), count_row).unwrap();
    assert_eq!(counts, [3, 97]);
}

#[test]
fn merges_preserve_rows_with_long_common_prefixes() {
    let (directory, runtime) = (tempdir().unwrap(), TestRuntime::new());
    let open_database = || Database::new(runtime.clone(), Arc::new(open_engine(directory.path()).unwrap()));
    let build_key = |index: u64| [&[index as u8 % 2; 20][..], &index.to_be_bytes()].concat();
    let (mut database, mut expected, mut random) = (open_database(), BTreeMap::new(), 1u64);
    for round in 0..60u8 {
        let table = database.get_table(ShardId(1));
        for _ in 0..if round == 0 { 20_000 } else { 500 } {
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let (key, value) = (build_key((random >> 32) % 8000), vec![round; usize::from((random >> 24) as u8)]);
            match expected.insert(key.clone(), value.clone()) {
                None => table.insert(&key, value),
                Some(_) if random >> 63 == 0 => table.put(&key, value),
                Some(_) => table.delete(expected.remove_entry(&key).unwrap().0),
            }
        }
        runtime.run_to_completion(database.write_checkpoint()).unwrap();
        if round % 20 == 19 {
            drop((table, database));
            database = open_database();
        }
        let table = database.get_table(ShardId(1));
        let rows = table.scan(&KeyRange::all(), ScanLimit::UNLIMITED);
        assert!(
            rows.iter()
                .map(|(key, value)| (&**key, &**value))
                .eq(expected.iter().map(|(key, value)| (&**key, &**value)))
        );
        for key in (u64::from(round)..8000).step_by(7).map(build_key) {
            assert_eq!(table.get(&key).as_deref(), expected.get(&key).map(Vec::as_slice));
        }
    }
    assert!(list_run_files(directory.path()).len() <= 41);
}

#[test]
fn deleted_rows_leave_the_disk_without_further_writes() {
    let (directory, runtime) = (tempdir().unwrap(), TestRuntime::new());
    let database = Database::new(runtime.clone(), Arc::new(open_engine(directory.path()).unwrap()));
    write_and_delete_rows(&database, &runtime, 50_000, &Vec::from_iter(1..50_000));
    wait_for_run_bytes(directory.path(), 8 << 10);
    assert_eq!(database.get_table(ShardId(1)).scan(&KeyRange::all(), ScanLimit::UNLIMITED).len(), 1);
}

#[test]
fn overwritten_and_discarded_rows_leave_the_disk_without_further_writes() {
    let (directory, runtime) = (tempdir().unwrap(), TestRuntime::new());
    let database = Database::new(runtime.clone(), Arc::new(open_engine(directory.path()).unwrap()));
    let table = database.get_table(ShardId(1));
    for round in 0..3 {
        (0..10_000u32).for_each(|index| table.put(index.to_be_bytes(), [round; 100]));
        runtime.run_to_completion(database.write_checkpoint()).unwrap();
    }
    wait_for_run_bytes(directory.path(), 1_200_000);
    table.discard_range(KeyRange::new(Vec::new(), 9999u32.to_be_bytes().to_vec()));
    runtime.run_to_completion(database.write_checkpoint()).unwrap();
    wait_for_run_bytes(directory.path(), 1000);
    assert_eq!(table.scan(&KeyRange::all(), ScanLimit::UNLIMITED).len(), 1);
}

#[test]
fn deleted_rows_are_removed_in_spite_of_a_much_larger_family() {
    let (directory, runtime) = (tempdir().unwrap(), TestRuntime::new());
    let engine = Arc::new(open_engine(directory.path()).unwrap());
    let database = Database::new(runtime.clone(), engine.clone());
    database.get_table(ShardId(1)).put([0x10], vec![0; 2 << 20]);
    write_and_delete_rows(&database, &runtime, 10_000, &Vec::from_iter(0..10_000));
    wait_for_run_bytes(directory.path(), (2 << 20) + 1000);
    engine.scan(ShardId(1), &KeyRange::with_prefix([0]), &mut |key, _| panic!("the scan passes {key:?}")).unwrap();
}

#[test]
fn a_replaced_run_is_deleted_and_stays_readable_for_its_snapshots() {
    let (directory, runtime) = (tempdir().unwrap(), TestRuntime::new());
    let engine = Arc::new(open_engine(directory.path()).unwrap());
    let (database, mut snapshots) = (Database::new(runtime.clone(), engine.clone()), Vec::new());
    for round in 0..30 {
        database.get_table(ShardId(1)).clear();
        database.get_table(ShardId(1)).put("key", [round]);
        runtime.run_to_completion(database.write_checkpoint()).unwrap();
        snapshots.extend((round % 10 == 0).then(|| (round, engine.clone().create_snapshot())));
    }
    assert_eq!(list_run_files(directory.path()).len(), 1);
    for (round, snapshot) in snapshots {
        assert_eq!(*snapshot.get(ShardId(1), b"key").unwrap().unwrap(), [round]);
    }
}

#[test]
fn large_merges_compress_their_rows() {
    let (directory, runtime) = (tempdir().unwrap(), TestRuntime::new());
    let open_database = || Database::new(runtime.clone(), Arc::new(open_engine(directory.path()).unwrap()));
    let build_value = |index: u32| index.to_be_bytes().repeat(index as usize % 1000);
    let database = open_database();
    for _ in 0..3 {
        (0..4000u32).for_each(|index| database.get_table(ShardId(1)).put(index.to_be_bytes(), build_value(index)));
        runtime.run_to_completion(database.write_checkpoint()).unwrap();
    }
    wait_for_run_bytes(directory.path(), 1 << 20);
    drop(database);
    let table = open_database().get_table(ShardId(1));
    assert!((0..4000u32).all(|index| table.get(&index.to_be_bytes()).unwrap() == build_value(index)));
    let rows = table.scan(&KeyRange::all(), ScanLimit::UNLIMITED);
    assert!(rows.into_iter().map(|(_, value)| value).eq((0..4000).map(build_value)));
}

#[test]
fn log_rows_are_rewritten_only_if_they_pile_up() {
    let (directory, runtime) = (tempdir().unwrap(), TestRuntime::new());
    let options = LsmOptions { uses_compaction_threads: false, ..LsmOptions::default() };
    let engine = LsmEngine::open(HostDisk::open(directory.path()).unwrap(), &options).unwrap();
    let database = Database::new(runtime.clone(), Arc::new(engine));
    let table = database.get_table(ShardId(1));
    let append_rows = |indexes: std::ops::Range<u8>| {
        for index in indexes {
            table.put([LOG_TAG, index], [index; 20_000]);
            runtime.run_to_completion(database.write_checkpoint()).unwrap();
        }
    };
    append_rows(0..20);
    let files = list_run_files(directory.path());
    assert_eq!(files.len(), 20);

    table.discard_range(KeyRange::new(vec![LOG_TAG], vec![LOG_TAG, 15]));
    runtime.run_to_completion(database.write_checkpoint()).unwrap();
    let remaining_files = list_run_files(directory.path());
    assert!(remaining_files.len() == 5 && remaining_files.iter().all(|path| files.contains(path)));

    append_rows(20..60);
    assert!(list_run_files(directory.path()).len() < 24);
    assert!(table.scan(&KeyRange::all(), ScanLimit::UNLIMITED).iter().map(|(_, value)| value[0]).eq(15..60));
}

#[test]
fn compaction_is_deferred_while_checkpoints_have_installed_runs() {
    let (directory, runtime) = (tempdir().unwrap(), TestRuntime::new());
    let options = LsmOptions { uses_compaction_threads: false, ..LsmOptions::default() };
    let engine = LsmEngine::open(HostDisk::open(directory.path()).unwrap(), &options).unwrap();
    let database = Database::new(runtime.clone(), Arc::new(engine));
    let install_run = |index: u8| {
        let run = PreparedRun::build([(&[1, index][..], WriteKind::Insert, &b"value"[..])], HistoryTags::default());
        database.get_table(ShardId(1)).install_run(&run, WriteId::default());
        runtime.run_to_completion(database.write_checkpoint()).unwrap();
        list_run_files(directory.path()).len()
    };
    assert_eq!(Vec::from_iter((0..25).map(install_run)), Vec::from_iter((1..16).chain(1..=10)));
    assert!(database.has_deferred_compaction());
    runtime.run_to_completion(database.write_checkpoint()).unwrap();
    assert_eq!((list_run_files(directory.path()).len(), database.has_deferred_compaction()), (1, false));
    assert_eq!(database.get_table(ShardId(1)).scan(&KeyRange::all(), ScanLimit::UNLIMITED).len(), 25);
}

fn open_database_without_threads(disk: Arc<dyn Disk>, runtime: &Rc<TestRuntime>) -> Rc<Database> {
    let options = LsmOptions { uses_compaction_threads: false, ..LsmOptions::default() };
    Database::new(runtime.clone(), Arc::new(LsmEngine::open(disk, &options).unwrap()))
}

fn count_run_files(disk: &dyn Disk) -> usize {
    disk.list_files().unwrap().iter().filter(|name| name.ends_with(".run")).count()
}

#[test]
fn installed_runs_are_merged_once_reads_pay_for_it() {
    let (disk, runtime) = (SimulatedDisk::new(0).to_shared(), TestRuntime::new());
    let database = open_database_without_threads(disk.clone(), &runtime);
    let table = database.get_table(ShardId(1));
    let build_key = |index: u32| [&[1][..], &index.to_be_bytes()].concat();
    let install_run = |run_index: u32| {
        let keys = Vec::from_iter((0..2000).map(|index| build_key(index * 1000 + run_index)));
        let writes = keys.iter().map(|key| (&key[..], WriteKind::Insert, &b"value"[..]));
        table.install_run(&PreparedRun::build(writes, HistoryTags::default()), WriteId::default());
        runtime.run_to_completion(database.write_checkpoint()).unwrap();
        count_run_files(&*disk)
    };
    assert_eq!(Vec::from_iter((0..90).map(install_run)), Vec::from_iter((1..64).chain(1..=27)));
    (0..200_000).for_each(|index| assert_eq!(table.get(&build_key(index * 1000 + 999)), None));
    assert!(install_run(90) < 3);
}

#[test]
fn checkpoints_are_merged_early_only_if_reads_pay_for_it() {
    let (disk, runtime) = (SimulatedDisk::new(0).to_shared(), TestRuntime::new());
    let database = open_database_without_threads(disk.clone(), &runtime);
    let table = database.get_table(ShardId(1));
    let write_run = |run_index: u32| {
        (0..2000u32).for_each(|index| table.insert((index * 1000 + run_index).to_be_bytes(), "value"));
        runtime.run_to_completion(database.write_checkpoint()).unwrap();
        count_run_files(&*disk)
    };
    assert_eq!(Vec::from_iter((0..8).map(write_run)), Vec::from_iter(1..=8));
    (0..200).for_each(|_| drop(table.scan(&KeyRange::all(), ScanLimit::with_row_count(1))));
    assert_eq!(write_run(8), 1);
}

#[test]
fn backlog_of_log_rows_is_not_rewritten() {
    let (disk, runtime) = (SimulatedDisk::new(0).to_shared(), TestRuntime::new());
    let database = open_database_without_threads(disk.clone(), &runtime);
    let append_row = |index: u8| {
        database.get_table(ShardId(1)).put([LOG_TAG, index], vec![index; 300_000]);
        runtime.run_to_completion(database.write_checkpoint()).unwrap();
        count_run_files(&*disk)
    };
    assert_eq!(Vec::from_iter((0..66).map(append_row)), Vec::from_iter((1..64).chain(57..60)));
}

/// Fails one call of `rename_file` or `sync_directory`.
struct FailingDisk {
    inner: Arc<dyn Disk>,
    /// The calls that succeed before it.
    remaining_count: AtomicI64,
}

impl FailingDisk {
    fn check_call(&self) -> io::Result<()> {
        if self.remaining_count.fetch_sub(1, Ordering::Relaxed) == 0 {
            Err(io::ErrorKind::StorageFull.into())
        } else {
            Ok(())
        }
    }
}

impl Disk for FailingDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.inner.open_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.check_call().and_then(|()| self.inner.rename_file(source, target))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.check_call().and_then(|()| self.inner.sync_directory())
    }

    fn get_usage(&self) -> io::Result<DiskUsage> {
        self.inner.get_usage()
    }
}

/// The last failure follows the replacement of the manifest, so recovery sees a checkpoint that has returned an error.
#[test]
fn retry_is_right_even_if_the_failed_checkpoint_has_replaced_the_manifest() {
    for (call_index, is_replaced) in [(0, false), (1, false), (2, true)] {
        let (storage, runtime) = (SimulatedDisk::new(0), TestRuntime::new());
        let disk = Arc::new(FailingDisk { inner: storage.to_shared(), remaining_count: AtomicI64::new(-1) });
        let database = open_database_without_threads(disk.clone(), &runtime);
        let table = database.get_table(ShardId(1));
        let list_values = |table: &Table| {
            Vec::from_iter(table.scan(&KeyRange::all(), ScanLimit::UNLIMITED).into_iter().map(|(_, value)| value))
        };
        let list_recovered_values = || {
            list_values(
                &open_database_without_threads(storage.create_copy().to_shared(), &runtime).get_table(ShardId(1)),
            )
        };
        table.set_delta_combiner(|_, value, deltas| Some([value.unwrap(), &deltas.concat()].concat().into()));
        table.put("counter", "0");
        runtime.run_to_completion(database.write_checkpoint()).unwrap();

        let run = PreparedRun::build([(&b"\x01"[..], WriteKind::Insert, &b"installed"[..])], HistoryTags::default());
        table.install_run(&run, WriteId::default());
        table.add_delta("counter", "1");
        table.insert("key", "inserted");
        disk.remaining_count.store(call_index, Ordering::Relaxed);
        runtime.run_to_completion(database.write_checkpoint()).unwrap_err();
        assert_eq!(list_values(&table), ["installed", "01", "inserted"]);
        assert_eq!(list_recovered_values(), if is_replaced { &["installed", "01", "inserted"][..] } else { &["0"] });

        table.add_delta("counter", "2");
        [&b"\x01"[..], b"key"].iter().for_each(|key| table.delete(key));
        runtime.run_to_completion(database.write_checkpoint()).unwrap();
        assert_eq!([list_values(&table), list_recovered_values()], [["012"], ["012"]]);
    }
}

#[test]
fn open_rejects_unsupported_format() {
    let version = 3u32.to_le_bytes();
    let manifest = [version, crc32fast::hash(&version).to_le_bytes()].concat();
    let directory = tempdir().unwrap();
    fs::write(directory.path().join("manifest"), &manifest).unwrap();
    let error = open_engine(directory.path()).err().unwrap();
    assert!(error.to_string().contains("format version 3"), "{error}");
    assert_eq!(fs::read(directory.path().join("manifest")).unwrap(), manifest);
}
