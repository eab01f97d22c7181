//! Merges runs on background threads, which exist only while there is work.

use std::collections::BTreeSet;
use std::io;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use pandofs_engine::KeyRange;
use pandofs_transport::ShardId;

use crate::cursor::visit_changes;
use crate::directory::{Directory, RunId, lock};
use crate::policy::select_inputs;
use crate::run::Run;
use crate::run_writer::RunWriter;

/// With two, small merges continue during a large one.
const MAX_WORKER_COUNT: usize = 2;
/// Checkpoints wait while a table has this many runs.
const MAX_RUN_COUNT: usize = 40;
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

struct Merge {
    shard: ShardId,
    /// Adjacent, and newest first.
    inputs: Vec<Arc<Run>>,
    is_oldest: bool,
}

#[derive(Default)]
struct Schedule {
    /// The inputs of the merges in progress.
    busy_runs: BTreeSet<RunId>,
    worker_count: usize,
    threads: Vec<JoinHandle<()>>,
}

pub(crate) struct Compactor {
    directory: Arc<Directory>,
    schedule: Mutex<Schedule>,
    merge_ended: Condvar,
    is_stopped: AtomicBool,
}

impl Compactor {
    pub fn new(directory: Arc<Directory>) -> Arc<Self> {
        Arc::new(Self { directory, schedule: Mutex::default(), merge_ended: Condvar::new(), is_stopped: false.into() })
    }

    /// Starts a worker if a merge is due and the limit allows it.
    pub fn start_worker(self: &Arc<Self>) {
        let mut schedule = lock(&self.schedule);
        if schedule.worker_count == MAX_WORKER_COUNT || self.select_merge(&schedule).is_none() {
            return;
        }
        let compactor = self.clone();
        match thread::Builder::new().name("compaction".into()).spawn(move || compactor.run_worker()) {
            Ok(thread) => {
                schedule.threads.retain(|thread| !thread.is_finished());
                schedule.threads.push(thread);
                schedule.worker_count += 1;
            }
            Err(error) => tracing::warn!("cannot start a compaction thread: {error}"),
        }
    }

    /// Gives up after a timeout: compaction may be waiting for disk space that only a checkpoint can release.
    pub fn wait_for_capacity(&self) {
        let is_at_run_limit = || self.directory.get_tables().0.values().any(|runs| runs.len() >= MAX_RUN_COUNT);
        let must_wait = |schedule: &mut Schedule| schedule.worker_count > 0 && is_at_run_limit();
        drop(self.merge_ended.wait_timeout_while(lock(&self.schedule), STALL_TIMEOUT, must_wait));
    }

    /// Abandons the merges in progress, and waits for their threads.
    pub fn stop(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        let threads = std::mem::take(&mut lock(&self.schedule).threads);
        threads.into_iter().for_each(|thread| drop(thread.join()));
    }

    /// The smallest merge that is due.
    fn select_merge(&self, schedule: &Schedule) -> Option<Merge> {
        let tables = self.directory.get_tables();
        let merges = tables.0.iter().filter_map(|(&shard, runs)| {
            let idle_count = runs.iter().take_while(|run| !schedule.busy_runs.contains(&run.id)).count();
            let range = select_inputs(runs, idle_count)?;
            Some(Merge { shard, is_oldest: range.end == runs.len(), inputs: runs[range].to_vec() })
        });
        merges.min_by_key(|merge| merge.inputs.iter().map(|run| run.get_byte_count()).sum::<u64>())
    }

    /// Stops at the first error. The next checkpoint starts another worker.
    fn run_worker(&self) {
        let mut schedule = lock(&self.schedule);
        while let Some(merge) = self.select_merge(&schedule) {
            let ids: Vec<_> = merge.inputs.iter().map(|run| run.id).collect();
            schedule.busy_runs.extend(&ids);
            drop(schedule);
            let result = self.merge_runs(merge);
            schedule = lock(&self.schedule);
            schedule.busy_runs.retain(|id| !ids.contains(id));
            self.merge_ended.notify_all();
            match result {
                _ if self.is_stopped.load(Ordering::Relaxed) => break,
                Ok(()) => {}
                // Like a failed read on the event loop, this must not leave a node that appears healthy.
                Err(error) if error.kind() == io::ErrorKind::InvalidData => panic!("cannot merge runs: {error}"),
                Err(error) => {
                    tracing::warn!("cannot merge runs: {error}");
                    break;
                }
            }
        }
        schedule.worker_count -= 1;
    }

    fn merge_runs(&self, Merge { shard, inputs, is_oldest }: Merge) -> io::Result<()> {
        let mut writer = RunWriter::create(&self.directory, is_oldest)?;
        visit_changes(inputs.iter().map(Arc::as_ref), &KeyRange::all(), |row| {
            if self.is_stopped.load(Ordering::Relaxed) {
                return Err(io::ErrorKind::Interrupted.into());
            }
            writer.add_row(row).map(ControlFlow::Continue)
        })?;
        self.directory.commit(vec![writer.finish()?], |tables, outputs| {
            // The inputs are gone if a checkpoint has cleared the table.
            let runs = tables.0.entry(shard).or_default();
            if let Some(start) = runs.iter().position(|run| run.id == inputs[0].id) {
                runs.splice(start..start + inputs.len(), outputs.into_iter().flatten());
            }
        })
    }
}
