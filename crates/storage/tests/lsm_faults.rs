//! Each checkpoint overwrites every row with its generation number, so a partial checkpoint is detectable. It also
//! replaces the rows of a queue, which are in another family, and are large enough for a compressed merge.

use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Stdio};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs, thread};

use pandofs_runtime_host::HostDisk;
use pandofs_storage::testing::TestRuntime;
use pandofs_storage::{Database, KeyRange, LsmEngine, LsmOptions, ScanLimit};
use pandofs_types::ShardId;

const SHARDS: [ShardId; 2] = [ShardId(1), ShardId(2)];
const ROW_COUNT: usize = 2000;
const QUEUE_TAG: u8 = 0xF0;
const QUEUE_LENGTH: u64 = 5;

fn build_queue_key(generation: u64) -> Vec<u8> {
    [&[QUEUE_TAG][..], &generation.to_be_bytes()].concat()
}

struct Writer {
    runtime: Rc<TestRuntime>,
    database: Rc<Database>,
    queue_value_bytes: usize,
}

impl Writer {
    fn open(directory: &Path) -> Self {
        let engine = LsmEngine::open(HostDisk::open(directory).unwrap(), &LsmOptions::default()).unwrap();
        let runtime = TestRuntime::new();
        Self { database: Database::new(runtime.clone(), Arc::new(engine)), runtime, queue_value_bytes: 1 << 20 }
    }

    fn write_generation(&self, generation: u64) -> io::Result<()> {
        self.database.get_table(SHARDS[0]).clear();
        for table in SHARDS.map(|shard| self.database.get_table(shard)) {
            (0..ROW_COUNT).for_each(|index| table.put(index.to_be_bytes(), generation.to_be_bytes()));
        }
        let table = self.database.get_table(SHARDS[1]);
        table.put(build_queue_key(generation), vec![generation as u8; self.queue_value_bytes]);
        table.discard_range(KeyRange::new(vec![QUEUE_TAG], build_queue_key(generation.saturating_sub(QUEUE_LENGTH))));
        self.runtime.run_to_completion(self.database.write_checkpoint())
    }

    fn read_generation(&self) -> u64 {
        let rows =
            SHARDS.map(|shard| self.database.get_table(shard).scan(&KeyRange::with_prefix([0]), ScanLimit::UNLIMITED));
        let rows = rows.concat();
        assert_eq!(rows.len(), SHARDS.len() * ROW_COUNT);
        assert!(rows.iter().all(|(_, value)| *value == rows[0].1), "the rows have different generations");
        let generation = u64::from_be_bytes(rows[0].1[..].try_into().unwrap());
        let queue = self.database.get_table(SHARDS[1]).scan(&KeyRange::with_prefix([QUEUE_TAG]), ScanLimit::UNLIMITED);
        let build_row = |each| (build_queue_key(each).into(), vec![each as u8; self.queue_value_bytes].into());
        let expected = (generation.saturating_sub(QUEUE_LENGTH)..=generation).map(build_row);
        assert!(queue.into_iter().eq(expected), "the queue is not that of generation {generation}");
        generation
    }
}

#[test]
fn killed_process_leaves_a_whole_checkpoint() {
    const DIRECTORY_VARIABLE: &str = "PANDOFS_TEST_WRITER_DIRECTORY";
    if let Some(directory) = env::var_os(DIRECTORY_VARIABLE) {
        let writer = Writer::open(directory.as_ref());
        for generation in writer.read_generation() + 1..u64::MAX {
            writer.write_generation(generation).unwrap();
            writeln!(io::stdout(), "\ndurable {generation}").unwrap();
        }
    }

    let directory = tempfile::tempdir().unwrap();
    Writer::open(directory.path()).write_generation(0).unwrap();
    for round in 0..20 {
        let mut child = Command::new(env::current_exe().unwrap())
            .args(["--exact", "killed_process_leaves_a_whole_checkpoint"])
            .env(DIRECTORY_VARIABLE, directory.path())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut generations = lines.filter_map(|line| line.strip_prefix("durable ")?.parse::<u64>().ok());
        let first_generation = generations.next().unwrap();
        thread::sleep(Duration::from_micros(round * 1700));
        child.kill().unwrap();
        child.wait().unwrap();
        let acknowledged = generations.last().unwrap_or(first_generation);
        let recovered = Writer::open(directory.path()).read_generation();
        assert!((acknowledged..=acknowledged + 1).contains(&recovered), "{acknowledged} recovered as {recovered}");
    }
}

#[test]
#[ignore = "fills the file system of PANDOFS_TEST_SMALL_DIRECTORY, which should be a dedicated 256 MiB tmpfs"]
fn checkpoints_resume_after_full_disk() {
    let directory = tempfile::tempdir_in(env::var_os("PANDOFS_TEST_SMALL_DIRECTORY").unwrap()).unwrap();
    let (database_path, filler_path) = (directory.path().join("database"), directory.path().join("filler"));
    let writer = Writer { queue_value_bytes: 1, ..Writer::open(&database_path) };
    let (mut generation, mut failure_count) = (0, 0);
    writer.write_generation(generation).unwrap();
    // The amount of free space decides whether the run, the manifest or a compaction fails first.
    for free_bytes in (0..160 << 10).step_by(4 << 10) {
        let mut filler = fs::File::create(&filler_path).unwrap();
        io::copy(&mut io::repeat(1), &mut filler).unwrap_err();
        filler.set_len(filler.metadata().unwrap().len() - free_bytes).unwrap();
        for _ in 0..8 {
            generation += 1;
            if let Err(error) = writer.write_generation(generation) {
                assert_eq!(error.kind(), io::ErrorKind::StorageFull, "{error}");
                failure_count += 1;
            }
            assert_eq!(writer.read_generation(), generation);
        }
        filler.set_len(0).unwrap();
        let has_resumed = (0..300).any(|_| {
            thread::sleep(Duration::from_millis(100));
            writer.write_generation(generation).is_ok()
        });
        assert!(has_resumed, "checkpoints still fail after a full disk with free_bytes={free_bytes}");
    }
    assert!(failure_count > 0);
    drop(writer);
    assert_eq!(Writer { queue_value_bytes: 1, ..Writer::open(&database_path) }.read_generation(), generation);
}
