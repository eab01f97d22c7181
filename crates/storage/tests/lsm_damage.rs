use std::iter;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use pandofs_runtime::disk::{Disk, File};
use pandofs_runtime_sim::SimulatedDisk;
use pandofs_storage::testing::TestRuntime;
use pandofs_storage::{Database, Engine, EngineReader, KeyRange, LsmEngine, LsmOptions, ScrubCursor};
use pandofs_types::ShardId;

const DAMAGED: ShardId = ShardId(1);
const INTACT: ShardId = ShardId(2);

fn open_engine(disk: &SimulatedDisk) -> Arc<LsmEngine> {
    let options = LsmOptions { shards: vec![DAMAGED, INTACT], uses_compaction_threads: false, ..LsmOptions::default() };
    Arc::new(LsmEngine::open(disk.to_shared(), &options).unwrap())
}

fn write_rows(engine: Arc<LsmEngine>, shard: ShardId, row_count: u32) {
    let runtime = TestRuntime::new();
    let database = Database::new(runtime.clone(), engine);
    database.get_table(shard).clear();
    (0..row_count).for_each(|index| database.get_table(shard).put(index.to_be_bytes(), "value"));
    runtime.run_to_completion(database.write_checkpoint()).unwrap();
}

/// `0.run` belongs to [`DAMAGED`].
fn create_disk(row_count: u32) -> SimulatedDisk {
    let disk = SimulatedDisk::new(0);
    [DAMAGED, INTACT].into_iter().for_each(|shard| write_rows(open_engine(&disk), shard, row_count));
    disk
}

fn iter_corrupted_copies(original: &SimulatedDisk, name: &str) -> impl Iterator<Item = SimulatedDisk> {
    (0..original.open_file(name).unwrap().get_length().unwrap()).map(move |offset| {
        let disk = original.create_copy();
        disk.corrupt_byte(name, offset).unwrap();
        disk
    })
}

#[test]
fn every_corrupt_byte_of_a_run_loses_only_its_table() {
    for disk in iter_corrupted_copies(&create_disk(3), "0.run") {
        let engine = open_engine(&disk);
        if !engine.is_damaged(DAMAGED) {
            engine.get(DAMAGED, &[0; 4]).unwrap_err();
            engine
                .create_snapshot()
                .scan(DAMAGED, &KeyRange::all(), &mut |_, _| ControlFlow::Continue(()))
                .unwrap_err();
        }
        disk.lose_power();
        write_rows(open_engine(&disk), INTACT, 4);
        let engine = open_engine(&disk);
        assert!(engine.is_damaged(DAMAGED) && !engine.is_damaged(INTACT));
        assert_eq!(engine.get(DAMAGED, &[0; 4]).unwrap(), None);
        assert!(engine.get(INTACT, &[0; 4]).unwrap().is_some());
        assert!(disk.open_file("0.run").unwrap().get_length().unwrap() > 0, "the damaged run is kept");

        write_rows(engine, DAMAGED, 1);
        disk.lose_power();
        let engine = open_engine(&disk);
        assert!(!engine.is_damaged(DAMAGED) && engine.get(DAMAGED, &[0; 4]).unwrap().is_some());
        assert_eq!(disk.list_files().unwrap().len(), 3);
    }
}

#[test]
fn corrupt_or_missing_manifest_damages_every_table() {
    let (original, without_manifest) = (create_disk(3), create_disk(3));
    without_manifest.remove_file("manifest").unwrap();
    for disk in iter_corrupted_copies(&original, "manifest").chain([without_manifest]) {
        for _ in 0..2 {
            let engine = open_engine(&disk);
            assert!(engine.is_damaged(DAMAGED) && engine.is_damaged(INTACT));
            disk.lose_power();
        }
    }
}

#[test]
fn scrub_finds_every_corrupt_block_of_an_open_engine() {
    let disk = create_disk(3000);
    let engine = open_engine(&disk);
    let list_failures = || {
        let steps = iter::successors(engine.scrub_blocks(ScrubCursor::default(), 5000), |step| {
            engine.scrub_blocks(step.next, 5000)
        });
        Vec::from_iter(steps.filter_map(|step| Some(step.failure?.0)))
    };
    let length = disk.open_file("0.run").unwrap().get_length().unwrap();
    for offset in (0..length).step_by(199).chain([length - 1]) {
        assert_eq!(list_failures(), []);
        disk.corrupt_byte("0.run", offset).unwrap();
        assert_eq!(list_failures(), [DAMAGED], "offset {offset}");
        disk.corrupt_byte("0.run", offset).unwrap();
    }
}

#[test]
fn damage_restarts_the_process_even_if_the_disk_refuses_its_marker() {
    static RESTART_COUNT: AtomicU32 = AtomicU32::new(0);
    let disk = create_disk(10);
    let restart_process = || _ = RESTART_COUNT.fetch_add(1, Ordering::Relaxed);
    let options = LsmOptions {
        shards: vec![DAMAGED, INTACT],
        uses_compaction_threads: false,
        restart_process,
        ..LsmOptions::default()
    };
    let engine = LsmEngine::open(disk.to_shared(), &options).unwrap();
    disk.corrupt_byte("0.run", 10).unwrap();
    disk.fail_writes();

    assert!(engine.get(DAMAGED, &0_u32.to_be_bytes()).is_err());

    assert_eq!(RESTART_COUNT.load(Ordering::Relaxed), 1);
}

/// Opens the files of `disk`, as a program that copies them does.
fn open_files(disk: &SimulatedDisk) -> Vec<(String, Arc<dyn File>)> {
    Vec::from_iter(disk.list_files().unwrap().into_iter().map(|name| (name.clone(), disk.open_file(&name).unwrap())))
}

fn read_file(file: &dyn File) -> Vec<u8> {
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_at(&mut bytes, 0).unwrap();
    bytes
}

#[test]
fn a_copy_whose_manifest_and_runs_are_of_different_times_is_right_or_damaged() {
    let disk = SimulatedDisk::new(0);
    let engine = open_engine(&disk);
    let states = Vec::from_iter((1..8).map(|row_count| {
        write_rows(engine.clone(), DAMAGED, row_count);
        (row_count, disk.create_copy(), open_files(&disk))
    }));
    for (row_count, manifest_source, _) in &states {
        // The files are read at once, or after all checkpoints.
        for files in states.iter().flat_map(|(_, copy, late_files)| [open_files(copy), late_files.clone()]) {
            let copy = manifest_source.create_copy();
            for (name, file) in files.iter().filter(|(name, _)| name.ends_with(".run")) {
                let target = copy.open_file(name).unwrap();
                target.set_length(0).unwrap();
                target.write_at(&read_file(&**file), 0).unwrap();
            }
            let engine = open_engine(&copy);
            let has_row = |index: &u32| engine.get(DAMAGED, &index.to_be_bytes()).unwrap().is_some();
            assert!(engine.is_damaged(DAMAGED) || (0..8).filter(has_row).eq(0..*row_count), "{row_count} rows");
        }
    }
}

#[test]
fn the_name_of_a_missing_run_is_not_reused() {
    let disk = SimulatedDisk::new(0);
    [INTACT, DAMAGED].into_iter().for_each(|shard| write_rows(open_engine(&disk), shard, 3));
    disk.remove_file("1.run").unwrap();
    let engine = open_engine(&disk);
    assert!(engine.is_damaged(DAMAGED));
    [INTACT, DAMAGED].into_iter().for_each(|shard| write_rows(engine.clone(), shard, 3));
    assert!(open_engine(&disk).get(INTACT, &[0; 4]).unwrap().is_some());
}

#[test]
fn scan_reads_no_large_row_after_its_last_one() {
    let (disk, runtime) = (SimulatedDisk::new(0), TestRuntime::new());
    let engine = open_engine(&disk);
    let database = Database::new(runtime.clone(), engine.clone());
    // One run for each row. The third replaces the first.
    for (key, byte) in [(1, 0), (3, 3), (1, 1), (2, 2)] {
        database.get_table(DAMAGED).put([key], [byte; 5000]);
        runtime.run_to_completion(database.write_checkpoint()).unwrap();
    }
    disk.corrupt_byte("1.run", 100).unwrap();
    let scan_bytes = |row_count| {
        let mut bytes = Vec::new();
        let result = engine.scan(DAMAGED, &KeyRange::all(), &mut |_, value| {
            bytes.extend(value.map(|value| value[0]));
            if bytes.len() < row_count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        result.ok().map(|()| bytes)
    };
    assert_eq!([2, 3].map(scan_bytes), [Some(vec![1, 2]), None]);
}
