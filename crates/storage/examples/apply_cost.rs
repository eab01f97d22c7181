//! Measures what one replica spends on storing the results of merges, with checkpoints and compaction.
//!
//! Usage: `apply_cost DIRECTORY rows|runs history|plain CUT_COUNT`. A call creates a record and an entry, or changes an earlier record.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs};

use pandofs_runtime_host::HostDisk;
use pandofs_storage::testing::TestRuntime;
use pandofs_storage::{Database, HistoryTags, LsmEngine, LsmOptions, PreparedRun, Retention, WriteId, WriteKind};
use pandofs_types::ShardId;

const CALLS_PER_CUT: u64 = 50_000;
const CHECKPOINT_BYTES: usize = 64 << 20;

fn generate_writes(cut: u64) -> Vec<(Vec<u8>, WriteKind, Vec<u8>)> {
    let hash =
        |value: u64| value.wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(29).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let create_record = |inode: u64, kind| {
        let random_bytes = (0..6).flat_map(|index| hash(inode * 8 + index + cut).to_le_bytes());
        ([&[1][..], &inode.to_be_bytes()].concat(), kind, random_bytes.chain([7; 80]).collect())
    };
    let mut writes = Vec::new();
    for call in cut * CALLS_PER_CUT..(cut + 1) * CALLS_PER_CUT {
        if call % 4 == 3 && cut > 0 {
            writes.push(create_record(hash(call) % (cut * CALLS_PER_CUT) / 4 * 4, WriteKind::Put));
        } else {
            let prefix = [&[16][..], &(hash(call) % 1000).to_be_bytes(), &[1], &hash(!call).to_be_bytes()].concat();
            let key = [prefix, format!("file-{call}").into_bytes()].concat();
            writes.extend([
                create_record(call, WriteKind::Insert),
                (key, WriteKind::Insert, call.to_be_bytes().repeat(2)),
            ]);
        }
    }
    writes
}

fn main() {
    let [_, directory, mode, history, cut_count] = &Vec::from_iter(env::args())[..] else {
        panic!("expected the arguments DIRECTORY rows|runs history|plain CUT_COUNT")
    };
    let tags = HistoryTags::new(if history == "history" { &[1, 16] } else { &[] });
    let options =
        LsmOptions { uses_compaction_threads: false, history_combiner: Some(|_, _, _| None), ..LsmOptions::default() };
    let engine = LsmEngine::open(HostDisk::open(directory.as_ref()).unwrap(), &options).unwrap();
    let (runtime, cut_count) = (TestRuntime::new(), cut_count.parse::<u64>().unwrap());
    let database = Database::new(runtime.clone(), Arc::new(engine));
    let (table, mut times) = (database.get_table(ShardId(1)), [Duration::ZERO; 3]);
    for cut in 0..cut_count {
        let (writes, id) = (generate_writes(cut), WriteId { timestamp: (cut + 1) << 30, ..WriteId::default() });
        let writes = writes.iter().map(|(key, kind, value)| (&key[..], *kind, &value[..]));
        let start = Instant::now();
        let bytes = (mode == "runs").then(|| PreparedRun::build(writes.clone(), tags).to_bytes());
        let build_end = Instant::now();
        match bytes {
            Some(bytes) => table.install_run(&PreparedRun::from_bytes(bytes).unwrap(), id),
            None => writes.zip(0..).for_each(|((key, kind, value), index)| {
                if kind == WriteKind::Insert {
                    table.insert(key, value)
                } else {
                    table.put(key, value)
                }
                if tags.contains_key(key) {
                    table.record_history(key, kind, value, WriteId { index, ..id });
                }
            }),
        }
        table.store_retention(&Retention::new(cut << 30, []));
        let apply_end = Instant::now();
        if database.get_dirty_bytes() >= CHECKPOINT_BYTES || database.has_deep_table() || cut + 1 == cut_count {
            runtime.run_to_completion(database.write_checkpoint()).unwrap();
        }
        let durations = [build_end - start, apply_end - build_end, apply_end.elapsed()];
        times.iter_mut().zip(durations).for_each(|(sum, duration)| *sum += duration);
    }
    let call_count = cut_count * CALLS_PER_CUT;
    let [build, apply, store] = times.map(|time| time.as_nanos() / u128::from(call_count));
    let stored_bytes: u64 =
        fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len()).sum();
    let counters = fs::read_to_string("/proc/self/io").unwrap();
    let written_bytes: u64 = counters.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse().ok()).unwrap();
    let [written, stored] = [written_bytes, stored_bytes].map(|bytes| bytes / call_count);
    println!(
        "per call: build {build} ns, apply {apply} ns, store {store} ns, {written} bytes written, {stored} stored"
    );
}
