//! Drives a `Database` and its checkpoints.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use pandofs_storage::{Database, Engine, Table};
use pandofs_runtime::{LocalBoxFuture, Runtime};
use pandofs_transport::ShardId;

use crate::{Rows, SHARD_COUNT};

const CHECKPOINT_BYTES: usize = 64 << 20;

/// Runs each blocking job on a thread of its own.
#[derive(Default)]
struct ThreadRuntime {
    tasks: RefCell<Vec<LocalBoxFuture<'static, ()>>>,
}

impl Runtime for ThreadRuntime {
    fn get_monotonic_time(&self) -> Duration {
        unreachable!()
    }

    fn get_wall_time(&self) -> u64 {
        unreachable!()
    }

    fn generate_random(&self) -> u64 {
        unreachable!()
    }

    fn sleep(&self, _: Duration) -> LocalBoxFuture<'static, ()> {
        unreachable!()
    }

    fn yield_now(&self) -> LocalBoxFuture<'static, ()> {
        unreachable!()
    }

    fn spawn_boxed(&self, task: LocalBoxFuture<'static, ()>) {
        self.tasks.borrow_mut().push(task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        std::thread::spawn(job);
    }
}

pub struct LayeredRows {
    runtime: Rc<ThreadRuntime>,
    database: Rc<Database>,
    pub tables: Vec<Table>,
    checkpoint_durations: Rc<RefCell<Vec<Duration>>>,
}

impl LayeredRows {
    pub fn new(engine: Arc<dyn Engine>) -> Self {
        let runtime = Rc::new(ThreadRuntime::default());
        let database = Database::new(runtime.clone(), engine);
        let tables = (0..SHARD_COUNT).map(|shard| database.get_table(ShardId(shard as u16))).collect();
        Self { runtime, database, tables, checkpoint_durations: Rc::default() }
    }

    fn poll_tasks(&self) {
        let mut context = Context::from_waker(Waker::noop());
        self.runtime.tasks.borrow_mut().retain_mut(|task| task.as_mut().poll(&mut context).is_pending());
    }

    pub fn wait_for_checkpoint(&self) {
        while !self.runtime.tasks.borrow().is_empty() {
            std::thread::sleep(Duration::from_millis(1));
            self.poll_tasks();
        }
    }

    pub fn get_median_checkpoint_duration(&self) -> Duration {
        let mut durations = self.checkpoint_durations.take();
        durations.sort();
        durations.get(durations.len() / 2).copied().unwrap_or_default()
    }
}

impl Rows for LayeredRows {
    fn get_row(&self, shard: ShardId, key: &[u8]) -> Option<Bytes> {
        self.tables[usize::from(shard.0)].get(key)
    }

    fn write_rows(&self, shard: ShardId, header: (&[u8], &[u8]), rows: [(&[u8], Option<&[u8]>); 2]) {
        let table = &self.tables[usize::from(shard.0)];
        table.put(header.0, header.1);
        for (key, value) in rows {
            match value {
                Some(value) => table.insert(key, value),
                None => table.delete(key),
            }
        }
    }

    fn run_maintenance(&self) {
        self.poll_tasks();
        if self.database.get_dirty_bytes() >= 2 * CHECKPOINT_BYTES {
            self.wait_for_checkpoint();
        }
        let is_due = self.database.get_dirty_bytes() >= CHECKPOINT_BYTES;
        if is_due && self.runtime.tasks.borrow().is_empty() {
            let (start, durations) = (Instant::now(), self.checkpoint_durations.clone());
            let checkpoint = self.database.write_checkpoint();
            self.runtime.spawn_boxed(Box::pin(async move {
                checkpoint.await.unwrap();
                durations.borrow_mut().push(start.elapsed());
            }));
        }
    }
}
