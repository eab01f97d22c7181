//! Reads as of a timestamp, through checkpoints, compactions, restarts and copies of the table.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_runtime_sim::SimulatedDisk;
use pandofs_storage::testing::TestRuntime;
use pandofs_storage::{
    Database, EngineReader, HistoryTags, KeyRange, LsmEngine, LsmOptions, MemoryEngine, PreparedRun, Retention,
    ScanLimit, Table, WriteId, WriteKind, copy_rows_to_history, get_history_range,
};
use pandofs_types::ShardId;

const SHARD: ShardId = ShardId(1);

type Rows = BTreeMap<Bytes, Bytes>;

/// A value is a counter, padded so that runs reach the sizes at which they are compacted.
fn encode_counter(counter: u64) -> Bytes {
    [&counter.to_be_bytes()[..], &[0; 200]].concat().into()
}

fn add_counters(_: &[u8], value: Option<&[u8]>, deltas: &[&[u8]]) -> Option<Bytes> {
    Some(encode_counter(value.iter().chain(deltas).map(|each| u64::from_be_bytes(*each.first_chunk().unwrap())).sum()))
}

struct Node {
    disk: SimulatedDisk,
    runtime: Rc<TestRuntime>,
    database: Rc<Database>,
    table: Table,
}

impl Node {
    fn open(disk: SimulatedDisk) -> Self {
        let options = LsmOptions {
            uses_compaction_threads: false,
            history_combiner: Some(add_counters),
            ..LsmOptions::default()
        };
        let runtime = TestRuntime::new();
        let database = Database::new(runtime.clone(), Arc::new(LsmEngine::open(disk.to_shared(), &options).unwrap()));
        let table = database.get_table(SHARD);
        table.set_delta_combiner(add_counters);
        Self { disk, runtime, database, table }
    }

    fn write_checkpoint(&self) {
        self.runtime.run_to_completion(self.database.write_checkpoint()).unwrap();
    }

    fn count_history_rows(&self) -> usize {
        self.table.scan(&get_history_range(&KeyRange::all()), ScanLimit::UNLIMITED).len()
    }
}

fn scan_as_of(table: &Table, range: KeyRange, timestamp: u64, row_count: usize) -> Vec<(Bytes, Bytes)> {
    let (mut rows, mut remainder) = (Vec::new(), Some(range));
    while let Some(range) = remainder {
        let page = table.scan_as_of(&range, timestamp, ScanLimit::with_row_count(row_count));
        rows.extend(page.rows);
        remainder = page.remainder;
    }
    rows
}

struct Random(u64);

impl Random {
    fn generate_below(&mut self, limit: u64) -> u64 {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 33) % limit
    }

    /// Some keys end in zeros, and some are prefixes of others.
    fn generate_key(&mut self) -> Bytes {
        let prefix = [[1, 0x10][self.generate_below(2) as usize], self.generate_below(3) as u8, 0];
        [&prefix[..], &[7; 20][..[0, 1, 11, 12, 20][self.generate_below(5) as usize]]].concat().into()
    }
}

/// Writes random transactions to a node, and keeps the rows after each of them.
struct Model {
    random: Random,
    node: Node,
    /// Indexed by timestamp.
    states: Vec<Rows>,
    /// Deltas that are recorded after those with greater timestamps.
    delayed_deltas: Vec<(Bytes, Bytes, WriteId)>,
    retention: Retention,
    uses_runs: bool,
}

impl Model {
    fn new(seed: u64, uses_runs: bool) -> Self {
        let (node, states) = (Node::open(SimulatedDisk::new(0)), vec![Rows::new()]);
        Self {
            random: Random(seed),
            node,
            states,
            delayed_deltas: Vec::new(),
            retention: Retention::default(),
            uses_runs,
        }
    }

    fn record_delayed_deltas(&mut self, predicate: impl Fn(&Bytes, u64) -> bool) {
        for (key, delta, id) in self.delayed_deltas.extract_if(.., |(key, _, id)| predicate(key, id.timestamp)) {
            self.node.table.record_history(&key, WriteKind::Delta, &delta, id);
        }
    }

    /// The run also has rows without history: some before its history tags, and some after them.
    fn install_run(&mut self, writes: &mut Vec<(Bytes, WriteKind, Bytes)>, id: WriteId) {
        for index in 0..self.random.generate_below(40) as u8 {
            writes.push((
                vec![[0, 0, 2, 0x11][usize::from(index % 4)], index].into(),
                WriteKind::Put,
                encode_counter(0),
            ));
        }
        let tags = HistoryTags::new(&[1, 0x10]);
        // A layer gives its writes consecutive indexes, which must not reach those of later writes to the same rows.
        if id.index == u32::MAX && self.random.generate_below(2) == 0 {
            let list = writes
                .drain(..)
                .map(|(key, kind, value)| (key, kind, if kind == WriteKind::Delete { Bytes::new() } else { value }));
            return self.node.table.install_writes(Vec::from_iter(list), tags, &mut WriteId { index: 1000, ..id });
        }
        let rows = writes.iter().map(|(key, kind, value)| (&key[..], *kind, &value[..]));
        self.node.table.install_run(&PreparedRun::build(rows, tags), id);
        writes.clear();
    }

    fn commit_transaction(&mut self) {
        let (uses_runs, mut run_writes) = (self.uses_runs && self.random.generate_below(3) == 0, Vec::new());
        let (mut rows, timestamp) = (self.states.last().unwrap().clone(), self.states.len() as u64);
        for index in (0..self.random.generate_below(if uses_runs { 60 } else { 12 }) as u32).map(|each| 2 * each + 1) {
            let (key, value) = (self.random.generate_key(), encode_counter(self.random.generate_below(1000)));
            let (id, previous) = (WriteId { timestamp, index, writer: 0 }, rows.remove(&key));
            let choice = self.random.generate_below(if key[0] == 1 { 2 } else { 2 + 20 * u64::from(key[1]) });
            if choice >= 2 {
                if !run_writes.is_empty() {
                    self.install_run(&mut run_writes, WriteId { index: index - 1, ..id });
                }
                rows.insert(key.clone(), add_counters(&key, previous.as_deref(), &[&value]).unwrap());
                self.delayed_deltas.push((key, value, id));
                continue;
            }
            self.record_delayed_deltas(|delayed_key, _| *delayed_key == key);
            let kind = [WriteKind::Delete, if previous.is_some() { WriteKind::Put } else { WriteKind::Insert }]
                [choice as usize];
            if uses_runs {
                run_writes.push((key.clone(), kind, value.clone()));
            } else {
                if choice == 0 {
                    self.node.table.delete(&key)
                } else {
                    self.node.table.put(&key, &value)
                }
                self.node.table.record_history(&key, kind, if choice == 0 { &[] } else { &value }, id);
            }
            rows.extend((choice == 1).then_some((key, value)));
        }
        if uses_runs {
            self.install_run(&mut run_writes, WriteId { timestamp, index: u32::MAX, writer: 0 });
        }
        if self.random.generate_below(4) > 0 {
            self.record_delayed_deltas(|_, each| each == timestamp);
        }
        self.states.push(rows);
    }

    fn shrink_retention(&mut self) {
        let (previous, end) = (self.retention.get_horizon(), self.states.len() as u64);
        let [horizon, start] = [0, 1].map(|_| previous + self.random.generate_below(end - previous));
        let released = self.random.generate_below(2 * end);
        let ranges =
            [0..=released.min(previous), released + 60..=previous, start..=start + self.random.generate_below(3)];
        let ranges = ranges
            .into_iter()
            .enumerate()
            .map(|(index, range)| if index < 2 { *range.start()..=range.end().saturating_sub(1) } else { range });
        self.retention =
            self.retention.intersect(&Retention::new(horizon, ranges.take(2 + usize::from(start % 3 == 0))));
        self.record_delayed_deltas(|_, timestamp| timestamp <= horizon);
        self.node.table.store_retention(&self.retention);
    }

    /// Like the installation of a Raft snapshot, which writes checkpoints while rows arrive in key order, and one before any read.
    fn copy_node(&mut self) {
        let rows = self.node.table.scan(&KeyRange::all(), ScanLimit::UNLIMITED);
        self.node = Node::open(SimulatedDisk::new(0));
        for (key, value) in &rows {
            self.node.table.put(key, value);
            if self.random.generate_below(rows.len() as u64) < 4 {
                self.node.write_checkpoint();
            }
        }
        self.node.write_checkpoint();
    }

    fn check_reads(&mut self) {
        let end = self.delayed_deltas.iter().map(|(_, _, id)| id.timestamp).fold(self.states.len() as u64, u64::min);
        let (table, key) = (&self.node.table, self.random.generate_key());
        let history = table.list_row_history(&key, 0..=end - 1, &self.retention, ScanLimit::UNLIMITED);
        assert!(history.iter().all(|state| state.value.as_ref() == self.states[state.timestamp as usize].get(&key)));
        for timestamp in (0..end).filter(|&timestamp| self.retention.contains(timestamp)) {
            let expected = &self.states[timestamp as usize];
            assert_eq!(table.get_as_of(&key, timestamp).as_ref(), expected.get(&key), "{key:?} at {timestamp}");
            let state = history.iter().find(|state| state.timestamp <= timestamp);
            assert_eq!(state.and_then(|state| state.value.as_ref()), expected.get(&key));
            let range = match self.random.generate_below(3) {
                0 => KeyRange::all(),
                1 => KeyRange::all().start_after(&key),
                _ => KeyRange::new(self.random.generate_key(), [&key[..], &[0]].concat()),
            };
            let expected = Vec::from_iter(expected.clone().into_iter().filter(|(key, _)| range.contains(key)));
            let rows = scan_as_of(table, range.clone(), timestamp, 1 + self.random.generate_below(200) as usize);
            let shorten = |rows: Vec<(Bytes, Bytes)>| {
                Vec::from_iter(rows.into_iter().map(|(key, value)| (key, value.slice(6..8))))
            };
            assert_eq!(shorten(rows), shorten(expected), "{range:?} at {timestamp}");
        }
    }
}

#[test]
fn reads_as_of_retained_timestamps_equal_the_replay() {
    for (seed, uses_runs) in (0..60).map(|seed| (seed, false)).chain((0..30).map(|seed| (seed, true))) {
        let mut model = Model::new(seed, uses_runs);
        for _ in 0..600 {
            match model.random.generate_below(100) {
                0 => model.copy_node(),
                1 => {
                    model.node.write_checkpoint();
                    model.node = Node::open(model.node.disk.clone());
                }
                2..5 => {
                    // The frozen layer still shows the rows that the engine has already filtered.
                    let checkpoint = model.node.database.write_checkpoint();
                    model.node.runtime.run_jobs();
                    model.check_reads();
                    model.node.runtime.run_to_completion(checkpoint).unwrap();
                }
                5..14 => model.node.write_checkpoint(),
                // A scan leaves gaps, which later scans skip.
                14 => drop(model.node.table.scan(&KeyRange::all(), ScanLimit::UNLIMITED)),
                15..25 => model.shrink_retention(),
                _ => model.commit_transaction(),
            }
        }
        model.check_reads();
    }
}

/// Each transaction has its own checkpoint, so history files reach their limit, and merges of rows skip many of them.
#[test]
fn reads_within_a_long_sliding_window_equal_the_replay() {
    for seed in 0..8 {
        let (mut model, window) = (Model::new(seed, seed % 2 == 1), [10, 120][seed as usize / 2 % 2]);
        let mut max_file_count = 0;
        for timestamp in 1..=300u64 {
            model.commit_transaction();
            let horizon = timestamp.saturating_sub(3);
            model.record_delayed_deltas(|_, each| each <= horizon);
            let pins = [20..=20, 150..=151].into_iter().filter(|_| seed >= 4 && timestamp < 280);
            model.retention = Retention::new(horizon, pins.chain([timestamp.saturating_sub(window)..=u64::MAX]));
            model.node.table.store_retention(&model.retention);
            model.node.write_checkpoint();
            max_file_count = max_file_count.max(model.node.disk.to_shared().list_files().unwrap().len());
            if timestamp % 50 == 0 {
                model.node = Node::open(model.node.disk.clone());
                model.check_reads();
            }
        }
        assert!(
            max_file_count < 2 * (64 + 24) && (window < 64 || max_file_count > 64),
            "{max_file_count} files, seed={seed}"
        );
    }
}

/// An import deletes the history of a row, and can record it again with the same id.
#[test]
fn deleted_history_stays_deleted_through_merges() {
    for seed in 0..10 {
        let (mut random, mut expected, node) = (Random(seed), Rows::new(), Node::open(SimulatedDisk::new(0)));
        for _ in 0..150 {
            for _ in 0..random.generate_below(4) {
                let (key, value) = (random.generate_key(), encode_counter(random.generate_below(1000)));
                if expected.remove(&key).is_some() {
                    node.table.delete(&key);
                    node.table.delete_history(&key);
                }
                if random.generate_below(2) == 0 {
                    node.table.put(&key, &value);
                    node.table.record_history(&key, WriteKind::Insert, &value, WriteId::default());
                    expected.insert(key, value);
                }
            }
            node.write_checkpoint();
            assert_eq!(Rows::from_iter(scan_as_of(&node.table, KeyRange::all(), 0, 100)), expected, "seed={seed}");
        }
    }
}

#[test]
fn read_as_of_a_timestamp_opens_no_later_history_file() {
    let node = Node::open(SimulatedDisk::new(0));
    let disk = node.disk.to_shared();
    let mut first_names = Vec::new();
    for timestamp in 1..=10 {
        node.table.record_history(
            &[1],
            WriteKind::Delta,
            &encode_counter(1),
            WriteId { timestamp, ..WriteId::default() },
        );
        node.write_checkpoint();
        if timestamp == 3 {
            first_names = disk.list_files().unwrap();
        }
    }
    for name in disk.list_files().unwrap().iter().filter(|name| !first_names.contains(name)) {
        node.disk.corrupt_byte(name, 0).unwrap();
    }
    assert_eq!(node.table.get_as_of(&[1], 3), Some(encode_counter(3)));
    assert_eq!(scan_as_of(&node.table, KeyRange::all(), 3, 100), [(vec![1].into(), encode_counter(3))]);
}

#[test]
fn released_history_shrinks_to_one_row_for_each_live_row() {
    let (mut node, get_key) =
        (Node::open(SimulatedDisk::new(0)), |index: u16| [&[1][..], &index.to_be_bytes()].concat());
    let kinds = [WriteKind::Insert, WriteKind::Delta, WriteKind::Put, WriteKind::Delta, WriteKind::Delete];
    for (timestamp, kind) in (1..).zip(kinds) {
        for index in 0..if kind == WriteKind::Delete { 900 } else { 1000 } {
            node.table.record_history(
                &get_key(index),
                kind,
                &encode_counter(timestamp),
                WriteId { timestamp, ..WriteId::default() },
            );
        }
        node.table.store_retention(&Retention::new(timestamp, [2..=2]));
        node.write_checkpoint();
    }
    assert_eq!(node.table.get_as_of(&get_key(0), 2), Some(encode_counter(3)));
    let states =
        node.table.list_row_history(&get_key(0), 0..=u64::MAX, &node.table.load_retention(), ScanLimit::UNLIMITED);
    assert_eq!(states[1].value, Some(encode_counter(7)), "the last state of a deleted row is kept with the row");

    node = Node::open(node.disk.clone());
    assert!(!node.database.has_history_garbage());
    node.table.store_retention(&Retention::new(5, []));
    assert!(node.database.has_history_garbage());
    node.write_checkpoint();
    assert_eq!(node.count_history_rows(), 100);
    assert_eq!(node.table.get_as_of(&get_key(999), 5), Some(encode_counter(7)));
}

#[test]
fn unchanged_rows_share_their_bytes_with_their_history() {
    let get_key = |index: u32| [&[1][..], &index.wrapping_mul(2654435761).to_be_bytes()].concat();
    let get_value = |index: u32| {
        let mut random = Random(index.into());
        Vec::from_iter((0..200).map(|_| random.generate_below(256) as u8))
    };
    for uses_runs in [false, true] {
        let mut node = Node::open(SimulatedDisk::new(0));
        for batch in 0..33 {
            let rows =
                Vec::from_iter((batch * 1000..(batch + 1) * 1000).map(|index| (get_key(index), get_value(index))));
            let id = WriteId { timestamp: u64::from(batch) + 1, ..WriteId::default() };
            if uses_runs {
                let writes = rows.iter().map(|(key, value)| (&key[..], WriteKind::Insert, &value[..]));
                node.table.install_run(&PreparedRun::build(writes, HistoryTags::new(&[1])), id);
            } else {
                for (key, value) in &rows {
                    node.table.insert(key, value);
                    node.table.record_history(key, WriteKind::Insert, value, id);
                }
            }
            node.write_checkpoint();
        }
        let disk = node.disk.to_shared();
        let names = disk.list_files().unwrap();
        let file_bytes: u64 = names.iter().map(|name| disk.open_file(name).unwrap().get_length().unwrap()).sum();
        assert!(
            names.len() < 12 && file_bytes < 33_000 * 240,
            "{file_bytes} bytes in {names:?}, uses_runs={uses_runs}"
        );

        node = Node::open(node.disk.clone());
        assert_eq!(node.count_history_rows(), 33_000);
        for index in (0..33_000).step_by(97) {
            let values = [0, 1].map(|offset| node.table.get_as_of(&get_key(index), u64::from(index / 1000) + offset));
            assert_eq!(values, [None, Some(get_value(index).into())]);
        }
    }
}

#[test]
fn rows_without_history_are_copied_to_timestamp_zero_once() {
    let (engine, runtime, tags) = (Arc::new(MemoryEngine::new()), TestRuntime::new(), HistoryTags::new(&[1, 3]));
    let database = Database::new(runtime.clone(), engine.clone());
    let rows = Vec::from_iter(
        (1..=3).flat_map(|tag| (0..100).map(move |index| (Bytes::from(vec![tag, index]), encode_counter(0)))),
    );
    rows.iter().for_each(|(key, value)| database.get_table(SHARD).put(key, value));
    runtime.run_to_completion(database.write_checkpoint()).unwrap();

    copy_rows_to_history(&*engine, SHARD, tags, 4096).unwrap();
    let expected = Vec::from_iter(rows.into_iter().filter(|(key, _)| key[0] != 2));
    assert_eq!(scan_as_of(&Database::new(runtime, engine.clone()).get_table(SHARD), KeyRange::all(), 0, 64), expected);
    assert_eq!(engine.get(SHARD, &[0xFB, 2, 0]).unwrap(), None);

    // Neither a table with history nor an empty one takes a write.
    engine.set_full(true);
    [SHARD, ShardId(2)].into_iter().for_each(|shard| copy_rows_to_history(&*engine, shard, tags, 4096).unwrap());
}

/// Each step is one second and one checkpoint. It creates entries, deletes those of the step before, and changes every header. The
/// headers of a step also get deltas with the timestamp of the step before, so adjacent runs overlap in time.
#[test]
fn sliding_retention_rewrites_each_history_row_rarely() {
    const STEP_COUNT: u64 = 150;
    const RETAINED_STEP_COUNT: u64 = 40;
    const ROWS_PER_STEP: u64 = 1500;
    let get_header_key = |index: u64| [&[0x10][..], &index.to_be_bytes(), &[0]].concat();
    let get_entry_key = |step: u64, index: u64| [&[0x10][..], &index.to_be_bytes(), &[1], &step.to_be_bytes()].concat();
    let node = Node::open(SimulatedDisk::new(0));
    let (table, disk) = (&node.table, node.disk.to_shared());
    let (mut file_sizes, mut max_stored_bytes, mut max_file_count) = (BTreeMap::new(), 0, 0);
    for step in 1..=STEP_COUNT {
        let id = WriteId { timestamp: step << 30, ..WriteId::default() };
        let late_id = WriteId { timestamp: (step - 1) << 30, writer: 1, ..id };
        for index in 0..ROWS_PER_STEP {
            let (header_key, entry_key) = (get_header_key(index), get_entry_key(step, index));
            table.add_delta(&header_key, 1u64.to_be_bytes());
            table.record_history(&header_key, WriteKind::Delta, &1u64.to_be_bytes(), id);
            table.insert(&entry_key, step.to_be_bytes());
            table.record_history(&entry_key, WriteKind::Insert, &step.to_be_bytes(), id);
            if step > 1 {
                table.record_history(&header_key, WriteKind::Delta, &0u64.to_be_bytes(), late_id);
                table.delete(get_entry_key(step - 1, index));
                table.record_history(&get_entry_key(step - 1, index), WriteKind::Delete, &[], id);
            }
        }
        let oldest_step = step.saturating_sub(RETAINED_STEP_COUNT).max(1);
        table.store_retention(&Retention::new(late_id.timestamp, [oldest_step << 30..=u64::MAX]));
        node.write_checkpoint();

        let rows = scan_as_of(table, KeyRange::with_prefix(&get_header_key(step)[..9]), oldest_step << 30, 100);
        let entry = (get_entry_key(oldest_step, step).into(), oldest_step.to_be_bytes().to_vec().into());
        assert_eq!(rows, [(get_header_key(step).into(), encode_counter(oldest_step)), entry], "step={step}");
        let names = disk.list_files().unwrap();
        let sizes = Vec::from_iter(names.iter().map(|name| disk.open_file(name).unwrap().get_length().unwrap()));
        (max_stored_bytes, max_file_count) =
            (max_stored_bytes.max(sizes.iter().sum()), max_file_count.max(names.len()));
        file_sizes.extend(names.into_iter().zip(sizes));
    }
    let (written_bytes, row_count) = (file_sizes.values().sum::<u64>(), node.count_history_rows() as u64);
    let counts = format!("{written_bytes} bytes written, {max_stored_bytes} stored in {max_file_count} files");
    assert!(written_bytes < 70_000_000 && max_stored_bytes < 6_000_000 && max_file_count < 80, "{counts}");
    assert!(row_count < 2 * RETAINED_STEP_COUNT * 4 * ROWS_PER_STEP, "{row_count} history rows remain");
}
