use std::io;
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use pandofs_runtime::SharedRuntime;
use pandofs_storage::testing::{TestRuntime, check_against_model};
use pandofs_storage::{
    Database, DiscardedRanges, Engine, EngineReader, HistoryTags, KeyRange, MemoryEngine, RowVisitor, ScanLimit, Table,
    TableChanges, WriteId, WriteKind, WriteList,
};
use pandofs_types::ShardId;

const SHARD: ShardId = ShardId(1);

#[derive(Default)]
struct CountingEngine {
    inner: MemoryEngine,
    read_row_count: AtomicUsize,
    written_row_count: AtomicUsize,
    snapshot_count: AtomicUsize,
    /// It runs at the start of the next point read.
    read_hook: Mutex<Option<Box<dyn FnOnce() + Send>>>,
}

impl EngineReader for CountingEngine {
    fn get(&self, shard: ShardId, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.read_row_count.fetch_add(1, Ordering::Relaxed);
        let hook = self.read_hook.lock().unwrap().take();
        hook.into_iter().for_each(|hook| hook());
        self.inner.get(shard, key)
    }

    fn scan(&self, shard: ShardId, range: &KeyRange, visitor: &mut RowVisitor) -> io::Result<()> {
        self.inner.scan(shard, range, &mut |key, value| {
            self.read_row_count.fetch_add(1, Ordering::Relaxed);
            visitor(key, value)
        })
    }
}

impl Engine for CountingEngine {
    fn create_snapshot(self: Arc<Self>) -> Box<dyn EngineReader> {
        self.snapshot_count.fetch_add(1, Ordering::Relaxed);
        Box::new(self.inner.create_copy())
    }

    fn get_discarded_ranges(&self, shard: ShardId) -> DiscardedRanges {
        self.inner.get_discarded_ranges(shard)
    }

    fn write_checkpoint(&self, tables: &[TableChanges]) -> io::Result<()> {
        for table in tables {
            table.visit_changes(|_| _ = self.written_row_count.fetch_add(1, Ordering::Relaxed))?;
        }
        self.inner.write_checkpoint(tables)
    }
}

struct Fixture {
    runtime: Rc<TestRuntime>,
    engine: Arc<CountingEngine>,
    database: Rc<Database>,
    table: Table,
}

impl Fixture {
    fn new() -> Self {
        let (runtime, engine) = (TestRuntime::new(), Arc::new(CountingEngine::default()));
        let database = Database::new(runtime.clone(), engine.clone());
        Self { runtime, engine, table: database.get_table(SHARD), database }
    }

    fn write_checkpoint(&self) -> io::Result<()> {
        self.runtime.run_to_completion(self.database.write_checkpoint())
    }
}

#[test]
fn database_matches_model() {
    check_against_model(400, || {
        let engine = Arc::new(MemoryEngine::new());
        move || engine.clone()
    });
}

#[test]
fn short_lived_row_never_reaches_engine() {
    let fixture = Fixture::new();
    fixture.table.insert("key", "first");
    fixture.table.put("key", "second");
    fixture.table.delete("key");
    fixture.write_checkpoint().unwrap();
    assert_eq!(fixture.engine.written_row_count.load(Ordering::Relaxed), 0);
}

#[test]
fn transient_row_is_stored_only_for_a_checkpoint_or_a_snapshot() {
    let fixture = Fixture::new();
    let insert_row = |key: &str| fixture.table.insert_transient(key.as_bytes(), "value".into());
    insert_row("cleared");
    fixture.table.clear();
    let dirty_bytes = fixture.database.get_dirty_bytes();
    ["checkpointed", "deleted", "in snapshot"].into_iter().for_each(insert_row);
    fixture.table.delete_transient(b"deleted");
    assert_eq!(fixture.database.get_dirty_bytes(), dirty_bytes);

    let range = KeyRange::with_prefix("in");
    assert_eq!(fixture.table.create_snapshot(&range).scan(&range, ScanLimit::UNLIMITED).len(), 1);
    fixture.table.delete_transient(b"in snapshot");
    assert!(fixture.database.has_transient_rows());
    fixture.write_checkpoint().unwrap();
    assert!(!fixture.database.has_transient_rows());
    assert_eq!(fixture.engine.get(SHARD, b"checkpointed").unwrap().unwrap(), "value");

    fixture.table.delete_transient(b"checkpointed");
    assert_eq!(fixture.table.scan(&KeyRange::all(), ScanLimit::UNLIMITED), []);
}

#[test]
fn discarded_rows_are_neither_read_nor_written() {
    let fixture = Fixture::new();
    (0..1000u32).for_each(|index| fixture.table.put(index.to_be_bytes(), "value"));
    fixture.write_checkpoint().unwrap();
    (1000..2000u32).for_each(|index| fixture.table.put(index.to_be_bytes(), "value"));
    fixture.table.discard_range(KeyRange::new(Bytes::new(), 1999u32.to_be_bytes().to_vec()));
    assert_eq!(fixture.table.scan(&KeyRange::all(), ScanLimit::UNLIMITED).len(), 1);
    fixture.write_checkpoint().unwrap();
    assert_eq!(fixture.engine.read_row_count.load(Ordering::Relaxed), 0);
    assert_eq!(fixture.engine.written_row_count.load(Ordering::Relaxed), 1001);
}

#[test]
fn checkpoint_is_retried_after_full_disk() {
    let fixture = Fixture::new();
    fixture.table.put("key", "value");
    fixture.engine.inner.set_full(true);
    assert_eq!(fixture.write_checkpoint().unwrap_err().kind(), io::ErrorKind::StorageFull);
    fixture.engine.inner.set_full(false);
    fixture.write_checkpoint().unwrap();
    assert_eq!(fixture.engine.get(SHARD, b"key").unwrap().unwrap(), "value");
}

#[test]
fn retry_of_a_checkpoint_copies_no_row_on_the_event_loop() {
    let (fixture, pass_count) = (Fixture::new(), Arc::new(AtomicUsize::new(0)));
    fixture.table.set_delta_combiner(|_, value, deltas| Some([value.unwrap(), &deltas.concat()].concat().into()));
    fixture.table.put("counter", "0");
    fixture.write_checkpoint().unwrap();
    fixture.table.install_writes(CountingWrites(pass_count), HistoryTags::default(), &mut WriteId::default());
    fixture.engine.inner.set_full(true);
    // Each retry follows a write, and must not deepen the table.
    for _ in 0..100 {
        fixture.table.add_delta("counter", "1");
        let (dirty_bytes, read_count) =
            (fixture.database.get_dirty_bytes(), fixture.engine.read_row_count.load(Ordering::Relaxed));
        let checkpoint = fixture.database.write_checkpoint();
        assert_eq!(fixture.engine.read_row_count.load(Ordering::Relaxed), read_count);
        fixture.runtime.run_to_completion(checkpoint).unwrap_err();
        assert_eq!(fixture.database.get_dirty_bytes(), dirty_bytes);
    }
    drop(fixture.table.create_reader());
    assert!(!fixture.database.has_deep_table());
    fixture.engine.inner.set_full(false);
    fixture.write_checkpoint().unwrap();
    assert_eq!(fixture.engine.get(SHARD, b"counter").unwrap().unwrap().len(), 101);
    assert_eq!(fixture.engine.get(SHARD, b"\x01key").unwrap().unwrap(), "value");
}

#[test]
fn overwritten_row_and_small_transient_row_add_no_dirty_bytes() {
    let fixture = Fixture::new();
    fixture.table.put("key", [0]);
    let dirty_bytes = fixture.database.get_dirty_bytes();
    (1..=100).for_each(|value| fixture.table.put("key", [value]));
    fixture.table.insert_small_transient(b"intent", "value".into());
    assert_eq!((fixture.database.get_dirty_bytes(), fixture.database.has_transient_rows()), (dirty_bytes, false));
    fixture.write_checkpoint().unwrap();
    assert_eq!(*fixture.engine.get(SHARD, b"key").unwrap().unwrap(), [100]);
    assert_eq!(fixture.engine.get(SHARD, b"intent").unwrap().unwrap(), "value");
}

#[test]
fn hot_rows_are_read_from_engine_once() {
    let fixture = Fixture::new();
    fixture.table.put("present", "value");
    for _ in 0..10 {
        fixture.write_checkpoint().unwrap();
        assert_eq!(fixture.table.get(b"present").unwrap(), "value");
    }
    assert_eq!(fixture.engine.read_row_count.load(Ordering::Relaxed), 1);
}

#[test]
fn unread_deltas_are_folded_by_the_checkpoint() {
    let fixture = Fixture::new();
    fixture.table.set_delta_combiner(|_, value, deltas| Some([value.unwrap(), &deltas.concat()].concat().into()));
    fixture.table.put("counter", "0");
    fixture.write_checkpoint().unwrap();
    ["1", "2", "3"].iter().for_each(|delta| fixture.table.add_delta("counter", delta));
    for key in ["other", "count"] {
        fixture.table.put(key, "value");
        assert_eq!(fixture.table.get(key.as_bytes()).unwrap(), "value");
    }
    assert_eq!(fixture.engine.read_row_count.load(Ordering::Relaxed), 0);
    fixture.write_checkpoint().unwrap();
    assert_eq!(fixture.engine.read_row_count.load(Ordering::Relaxed), 1);
    assert_eq!(fixture.table.get(b"counter").unwrap(), "0123");
}

#[test]
fn read_of_deltas_does_not_wait_for_the_disk_read_of_another_thread() {
    let fixture = Fixture::new();
    fixture.table.set_delta_combiner(|_, value, deltas| Some([value.unwrap(), &deltas.concat()].concat().into()));
    fixture.table.put("counter", "0");
    fixture.write_checkpoint().unwrap();
    fixture.table.add_delta("counter", "1");
    let (reader, (sender, receiver)) = (fixture.table.create_reader(), mpsc::channel());
    let _pinned_layer = reader.clone();
    let read_on_other_thread = move || {
        thread::spawn(move || sender.send(reader.get(b"counter")));
        assert_eq!(receiver.recv_timeout(Duration::from_secs(600)).unwrap().unwrap(), "01");
    };
    *fixture.engine.read_hook.lock().unwrap() = Some(Box::new(read_on_other_thread));
    assert_eq!(fixture.table.get(b"counter").unwrap(), "01");
    assert!(fixture.engine.read_hook.lock().unwrap().is_none());
}

struct CountingWrites(Arc<AtomicUsize>);

impl WriteList for CountingWrites {
    fn iter_writes(&self) -> impl Iterator<Item = (&[u8], WriteKind, &[u8])> {
        self.0.fetch_add(1, Ordering::Relaxed);
        [(&b"\x01key"[..], WriteKind::Insert, &b"value"[..])].into_iter()
    }
}

#[test]
fn indexed_reader_copies_no_layer() {
    let (fixture, pass_count) = (Fixture::new(), Arc::new(AtomicUsize::new(0)));
    fixture.table.install_writes(CountingWrites(pass_count.clone()), HistoryTags::default(), &mut WriteId::default());
    let (reader, runtime): (_, SharedRuntime) = (fixture.table.create_reader(), fixture.runtime.clone());
    fixture.runtime.run_to_completion(reader.index_rows(&runtime));
    pass_count.store(0, Ordering::Relaxed);
    assert_eq!(reader.get(b"\x01key").unwrap(), "value");
    assert_eq!(pass_count.load(Ordering::Relaxed), 0);
}

#[test]
fn repeated_scans_over_deleted_rows_read_each_row_a_bounded_number_of_times() {
    const ROW_COUNT: usize = 5000;
    for retained_row_count in [0, 1] {
        let fixture = Fixture::new();
        (0..ROW_COUNT).for_each(|index| fixture.table.insert(index.to_be_bytes(), "value"));
        fixture.write_checkpoint().unwrap();
        for index in retained_row_count..ROW_COUNT {
            let rows = fixture.table.scan(&KeyRange::all(), ScanLimit::with_row_count(retained_row_count + 1));
            assert_eq!(*rows[retained_row_count].0, index.to_be_bytes());
            fixture.table.delete(index.to_be_bytes());
        }
        assert!(fixture.engine.read_row_count.load(Ordering::Relaxed) < 32 * ROW_COUNT);
    }
}

#[test]
fn repeated_snapshots_of_mostly_deleted_rows_read_only_the_remaining_rows() {
    const ROW_COUNT: usize = 20_000;
    for retained_row_count in [1, 4, 400] {
        let fixture = Fixture::new();
        (0..ROW_COUNT).for_each(|index| fixture.table.put(index.to_be_bytes(), "value"));
        fixture.write_checkpoint().unwrap();
        let deleted_indexes = (0..ROW_COUNT).filter(|index| index % (ROW_COUNT / retained_row_count) != 0);
        deleted_indexes.for_each(|index| fixture.table.delete(index.to_be_bytes()));
        for expected_read_count in [ROW_COUNT, retained_row_count] {
            let snapshot = fixture.table.create_snapshot(&KeyRange::all());
            assert_eq!(snapshot.scan(&KeyRange::all(), ScanLimit::UNLIMITED).len(), retained_row_count);
            assert_eq!(fixture.engine.read_row_count.swap(0, Ordering::Relaxed), expected_read_count);
        }
        assert_eq!(fixture.engine.snapshot_count.load(Ordering::Relaxed), 0);
    }
}

#[test]
fn snapshot_of_many_rows_reads_few_of_them_at_creation() {
    let fixture = Fixture::new();
    (0..20_000usize).for_each(|index| fixture.table.put(index.to_be_bytes(), "value"));
    fixture.write_checkpoint().unwrap();
    let snapshot = fixture.table.create_snapshot(&KeyRange::all());
    assert_eq!(fixture.engine.read_row_count.load(Ordering::Relaxed), 256);
    fixture.table.clear();
    fixture.write_checkpoint().unwrap();
    assert_eq!(snapshot.scan(&KeyRange::all(), ScanLimit::UNLIMITED).len(), 20_000);
}

#[test]
fn prefix_range_contains_exactly_the_keys_with_the_prefix() {
    assert_eq!(KeyRange::with_prefix([1, 0xFF]), KeyRange::new(vec![1, 0xFF], vec![2]));
    assert_eq!(KeyRange::with_prefix([0xFF]), KeyRange { start: vec![0xFF].into(), end: None });
    assert_eq!(KeyRange::with_prefix([]), KeyRange::all());
}
