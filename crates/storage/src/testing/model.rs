//! Compares a database with a `BTreeMap` under random writes, reads, snapshots, failed checkpoints and crashes.

use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use pandofs_runtime::LocalBoxFuture;
use pandofs_types::ShardId;
use proptest::prelude::*;
use proptest::test_runner::{Config, RngAlgorithm, TestRng, TestRunner};

use super::TestRuntime;
use crate::{
    Database, DiscardedRanges, Engine, EngineReader, HistoryTags, KeyRange, LOG_TAG, PreparedRun, RowVisitor,
    ScanLimit, TableChanges, TableReader, TableSnapshot, WriteId, WriteKind, WriteList,
};

const SHARDS: [ShardId; 2] = [ShardId(0), ShardId(u16::MAX)];
const KEY_COUNT: u8 = 128;

type Rows = BTreeMap<Bytes, Bytes>;

#[derive(Clone, Default)]
struct ModelTable {
    rows: Rows,
    discarded: Vec<KeyRange>,
}

impl ModelTable {
    fn remove_discarded_rows(&mut self) {
        self.rows.retain(|key, _| !self.discarded.iter().any(|range| range.contains(key)));
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Outcome {
    #[default]
    Success,
    Error,
}

#[derive(Clone, Debug)]
enum Operation {
    /// Writes consecutive keys, so that scans meet long runs of deletions.
    Write {
        first_key: u8,
        key_count: u8,
        value: Option<u8>,
        prefers_insert: bool,
    },
    AddDeltas {
        first_key: u8,
        key_count: u8,
        delta: u8,
    },
    /// Installs the puts and deletions of consecutive keys as a run.
    InstallRun(Vec<(u8, u8, Option<u8>, bool)>),
    /// Installs them as a layer, followed by the delta, if any, for every third key.
    InstallWrites(Vec<(u8, u8, Option<u8>, bool)>, Option<u8>),
    /// Replaces or drops one of the table's readers.
    SetReader {
        index: usize,
        is_present: bool,
    },
    Clear,
    Scan(KeyRange, ScanLimit),
    DiscardRange(KeyRange),
    GetAll,
    CreateSnapshot(KeyRange),
    WriteSnapshot(u8, Option<u8>),
    AdvanceCheckpoint(Outcome),
    Crash,
}

/// Covers the empty key, keys that are prefixes or direct successors of others, keys with equal heads, and sections
/// with several leaves.
fn build_key(index: u8) -> Bytes {
    let tag = match index {
        0 => return Bytes::new(),
        1..8 => 0,
        8..16 => 1,
        16..104 => 0x20,
        104..112 => LOG_TAG - 1,
        112..120 => LOG_TAG,
        _ => u8::MAX,
    };
    let stem = [tag, index / 8];
    match index % 8 {
        0 => stem.to_vec(),
        1 => [&stem[..], &[0]].concat(),
        2 => [&stem[..], &[7; 13]].concat(),
        suffix => [&stem[..], &[7; 13], &vec![suffix; usize::from(suffix - 2).pow(3)]].concat(),
    }
    .into()
}

/// Appends each delta to the value, except that the delta `[0]` deletes the row.
fn combine_deltas(_: &[u8], value: Option<&[u8]>, deltas: &[&[u8]]) -> Option<Bytes> {
    let append =
        |value: Option<Vec<u8>>, delta: &&[u8]| (*delta != [0]).then(|| [&value.unwrap_or_default(), *delta].concat());
    deltas.iter().fold(value.map(<[u8]>::to_vec), append).map(Bytes::from)
}

/// Some values are so large that a snapshot of a few dozen rows does not copy them.
fn build_value(seed: u8) -> Bytes {
    vec![seed; usize::from(seed) * if seed < 192 { 3 } else { 256 }].into()
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let key = || 0..KEY_COUNT;
    let value = || prop::option::of(any::<u8>());
    let range = || {
        prop_oneof![
            Just(KeyRange::all()),
            key().prop_map(|index| KeyRange::with_prefix(build_key(index))),
            key().prop_map(|index| KeyRange::all().start_after(&build_key(index))),
            (key(), key()).prop_map(|(start, end)| KeyRange::new(build_key(start), build_key(end))),
        ]
    };
    let limit = || {
        prop_oneof![
            Just(ScanLimit::UNLIMITED),
            (0..8usize, 0..2000usize).prop_map(|(row_count, byte_count)| ScanLimit { row_count, byte_count }),
        ]
    };
    let build_short_range = |(start, key_count)| KeyRange::new(build_key(start), build_key(start + key_count));
    let discarded_range = prop_oneof![1 => range(), 9 => (0..KEY_COUNT - 16, 0..16u8).prop_map(build_short_range)];
    let outcome = prop_oneof![3 => Just(Outcome::Success), 2 => Just(Outcome::Error)];
    let write = (key(), prop_oneof![Just(1), key()], value(), any::<bool>()).prop_map(
        |(first_key, key_count, value, prefers_insert)| Operation::Write {
            first_key,
            key_count,
            value,
            prefers_insert,
        },
    );
    prop_oneof![
        30 => write,
        10 => (key(), key(), 0..4u8).prop_map(|(first_key, key_count, delta)| Operation::AddDeltas { first_key, key_count, delta }),
        8 => prop::collection::vec((key(), key(), value(), any::<bool>()), 0..4).prop_map(Operation::InstallRun),
        8 => (prop::collection::vec((key(), key(), value(), any::<bool>()), 0..4), prop::option::of(0..4u8))
            .prop_map(|(batches, delta)| Operation::InstallWrites(batches, delta)),
        16 => (0..2usize, any::<bool>()).prop_map(|(index, is_present)| Operation::SetReader { index, is_present }),
        1 => Just(Operation::Clear),
        2 => discarded_range.prop_map(Operation::DiscardRange),
        30 => (range(), limit()).prop_map(|(range, limit)| Operation::Scan(range, limit)),
        8 => Just(Operation::GetAll),
        3 => range().prop_map(Operation::CreateSnapshot),
        3 => (key(), value()).prop_map(|(key, value)| Operation::WriteSnapshot(key, value)),
        30 => outcome.prop_map(Operation::AdvanceCheckpoint),
        1 => Just(Operation::Crash),
    ]
}

struct FaultyEngine {
    inner: Arc<dyn Engine>,
    outcome: Mutex<Outcome>,
}

impl EngineReader for FaultyEngine {
    fn get(&self, shard: ShardId, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.inner.get(shard, key)
    }

    fn scan(&self, shard: ShardId, range: &KeyRange, visitor: &mut RowVisitor) -> io::Result<()> {
        self.inner.scan(shard, range, visitor)
    }
}

impl Engine for FaultyEngine {
    fn create_snapshot(self: Arc<Self>) -> Box<dyn EngineReader> {
        self.inner.clone().create_snapshot()
    }

    fn get_discarded_ranges(&self, shard: ShardId) -> DiscardedRanges {
        self.inner.get_discarded_ranges(shard)
    }

    fn write_checkpoint(&self, tables: &[TableChanges]) -> io::Result<()> {
        if *self.outcome.lock().unwrap() == Outcome::Error {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.inner.write_checkpoint(tables).unwrap();
        Ok(())
    }
}

struct Checkpoint {
    result: LocalBoxFuture<'static, io::Result<()>>,
    /// `None` once the engine has been called.
    unwritten: Option<[ModelTable; 2]>,
}

/// One run of a database until it crashes, with the expected state.
struct Process {
    runtime: Rc<TestRuntime>,
    engine: Arc<FaultyEngine>,
    database: Rc<Database>,
    checkpoint: Option<Checkpoint>,
    snapshots: [Option<(TableSnapshot, KeyRange, ModelTable)>; 2],
    readers: [[Option<(TableReader, Rows)>; 2]; 2],
    current: [ModelTable; 2],
    durable: [ModelTable; 2],
}

fn scan_model(rows: &Rows, range: &KeyRange, limit: ScanLimit) -> Vec<(Bytes, Bytes)> {
    let mut result = Vec::new();
    for (key, value) in rows.iter().filter(|(key, _)| range.contains(key)) {
        if !limit.is_reached(&result) {
            result.push((key.clone(), value.clone()));
        }
    }
    result
}

impl Process {
    fn start(inner: Arc<dyn Engine>, durable: [ModelTable; 2]) -> Self {
        let runtime = TestRuntime::new();
        let engine = Arc::new(FaultyEngine { inner, outcome: Mutex::default() });
        let database = Database::new(runtime.clone(), engine.clone());
        Self {
            runtime,
            engine,
            database,
            checkpoint: None,
            snapshots: [None, None],
            readers: Default::default(),
            current: durable.clone(),
            durable,
        }
    }

    fn crash(self) -> [ModelTable; 2] {
        self.runtime.cancel_all();
        self.durable
    }

    fn run_operation(&mut self, table_index: usize, operation: &Operation) {
        let table = self.database.get_table(SHARDS[table_index]);
        table.set_delta_combiner(combine_deltas);
        let ModelTable { rows, discarded } = &mut self.current[table_index];
        let snapshot = &mut self.snapshots[table_index];
        let readers = &mut self.readers[table_index];
        match *operation {
            Operation::Write { first_key, key_count, value, prefers_insert } => {
                for key in (first_key..KEY_COUNT.min(first_key + key_count)).map(build_key) {
                    let is_absent = rows.remove(&key).is_none() && !discarded.iter().any(|range| range.contains(&key));
                    match value.map(build_value) {
                        Some(value) if is_absent && prefers_insert => table.insert(&key, value),
                        Some(value) => table.put(&key, value),
                        None => table.delete(&key),
                    }
                    rows.extend(value.map(|value| (key, build_value(value))));
                }
            }
            Operation::AddDeltas { first_key, key_count, delta } => {
                for key in (first_key..KEY_COUNT.min(first_key + key_count)).map(build_key) {
                    table.add_delta(&key, [delta]);
                    let value = combine_deltas(&key, rows.remove(&key).as_deref(), &[&[delta]]);
                    rows.extend(value.map(|value| (key, value)));
                }
            }
            Operation::InstallRun(ref batches) | Operation::InstallWrites(ref batches, _) => {
                let mut writes = Vec::new();
                for &(first_key, key_count, value, prefers_insert) in batches {
                    for key in (first_key..KEY_COUNT.min(first_key + key_count))
                        .map(build_key)
                        .filter(|key| !key.starts_with(&[LOG_TAG]))
                    {
                        let is_absent =
                            rows.remove(&key).is_none() && !discarded.iter().any(|range| range.contains(&key));
                        let put = if is_absent && prefers_insert { WriteKind::Insert } else { WriteKind::Put };
                        let (kind, value) = (value.map_or(WriteKind::Delete, |_| put), value.map(build_value));
                        rows.extend(value.clone().map(|value| (key.clone(), value)));
                        writes.push((key, kind, value.unwrap_or_default()));
                    }
                }
                if let Operation::InstallWrites(_, delta) = *operation {
                    for (key, delta) in (0..KEY_COUNT).step_by(3).map(build_key).zip(delta.into_iter().cycle()) {
                        let value = combine_deltas(&key, rows.remove(&key).as_deref(), &[&[delta]]);
                        rows.extend(value.map(|value| (key.clone(), value)));
                        writes.push((key, WriteKind::Delta, vec![delta].into()));
                    }
                    table.install_writes(writes, HistoryTags::default(), &mut WriteId::default());
                } else {
                    let bytes = PreparedRun::build(writes.iter_writes(), HistoryTags::default()).to_bytes();
                    table.install_run(&PreparedRun::from_bytes(bytes).unwrap(), WriteId::default());
                }
            }
            Operation::SetReader { index, is_present } => {
                readers[index] = is_present.then(|| (table.create_reader(), rows.clone()));
            }
            Operation::Clear => {
                table.clear();
                rows.clear();
                discarded.clear();
            }
            Operation::Scan(ref range, limit) => {
                assert_eq!(table.scan(range, limit), scan_model(rows, range, limit));
                for (reader, rows) in readers.iter().flatten() {
                    assert_eq!(reader.scan(range, limit), scan_model(rows, range, limit));
                }
                if let Some((snapshot, snapshot_range, ModelTable { rows, .. })) = snapshot {
                    assert_eq!(snapshot.scan(range, limit), scan_model(rows, &range.intersect(snapshot_range), limit));
                }
            }
            Operation::DiscardRange(ref range) => {
                table.discard_range(range.clone());
                discarded.push(range.clone());
            }
            Operation::GetAll => {
                for key in (0..KEY_COUNT).map(build_key) {
                    assert_eq!(table.get(&key).as_ref(), rows.get(&key));
                    for (reader, rows) in readers.iter().flatten() {
                        assert_eq!(reader.get(&key).as_ref(), rows.get(&key));
                    }
                    if let Some((snapshot, range, ModelTable { rows, .. })) = snapshot {
                        assert_eq!(snapshot.get(&key).as_ref(), rows.get(&key).filter(|_| range.contains(&key)));
                    }
                }
            }
            Operation::CreateSnapshot(ref range) => {
                *snapshot = Some((table.create_snapshot(range), range.clone(), self.current[table_index].clone()));
            }
            Operation::WriteSnapshot(key, value) => {
                let Some((snapshot, _, ModelTable { rows, .. })) = snapshot else { return };
                let key = build_key(key);
                if let Some(value) = value.map(build_value) {
                    snapshot.put(&key, &value);
                    rows.insert(key, value);
                } else {
                    snapshot.delete(&key);
                    rows.remove(&key);
                }
            }
            Operation::AdvanceCheckpoint(outcome) => self.advance_checkpoint(outcome),
            Operation::Crash => unreachable!("a crash ends the process"),
        }
        self.current[table_index].remove_discarded_rows();
        self.snapshots[table_index].iter_mut().for_each(|(.., model)| model.remove_discarded_rows());
    }

    /// Runs the next of three steps: freezing the layers, calling the engine, and handling its result.
    fn advance_checkpoint(&mut self, outcome: Outcome) {
        match self.checkpoint.take() {
            None => {
                let result = Box::pin(self.database.write_checkpoint());
                assert_eq!(self.database.get_dirty_bytes(), 0);
                self.checkpoint = Some(Checkpoint { result, unwritten: Some(self.current.clone()) });
            }
            Some(Checkpoint { result, unwritten: Some(tables) }) => {
                *self.engine.outcome.lock().unwrap() = outcome;
                self.runtime.run_jobs();
                if outcome == Outcome::Success {
                    self.durable = tables;
                }
                self.checkpoint = Some(Checkpoint { result, unwritten: None });
            }
            Some(Checkpoint { result, unwritten: None }) => {
                let result = self.runtime.run_to_completion(result);
                assert!(result.is_ok() || *self.engine.outcome.lock().unwrap() != Outcome::Success);
            }
        }
    }
}

/// Runs `case_count` seeded histories, and panics at the first difference from the model. `create_storage` returns a
/// function that opens an engine on storage that is empty at first; it is called again after each simulated crash.
pub fn check_against_model<E, F>(case_count: u32, create_storage: impl Fn() -> F)
where
    E: Engine + 'static,
    F: Fn() -> Arc<E>,
{
    let config = Config { cases: case_count, failure_persistence: None, ..Config::default() };
    let mut runner = TestRunner::new_with_rng(config, TestRng::deterministic_rng(RngAlgorithm::ChaCha));
    let history = prop::collection::vec((0..SHARDS.len(), generate_operation()), 0..400);
    let result = runner.run(&history, |history| {
        let open_engine = create_storage();
        let mut durable = <[ModelTable; 2]>::default();
        for operations in history.split(|(_, operation)| matches!(operation, Operation::Crash)).chain([&[][..]]) {
            let mut process = Process::start(open_engine(), durable);
            for table_index in 0..SHARDS.len() {
                process.run_operation(table_index, &Operation::Scan(KeyRange::all(), ScanLimit::UNLIMITED));
            }
            operations.iter().for_each(|(table_index, operation)| process.run_operation(*table_index, operation));
            durable = process.crash();
        }
        Ok(())
    });
    result.unwrap_or_else(|error| panic!("{error}"));
}
