//! A runtime whose blocking jobs can be held, like those of one blocked disk, while the process's other jobs run.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime::{LocalBoxFuture, Runtime, SharedRuntime};

type Job = Box<dyn FnOnce() + Send>;

pub struct GatedRuntime {
    inner: SharedRuntime,
    /// `Some` while jobs are held.
    held_jobs: RefCell<Option<Vec<Job>>>,
}

impl GatedRuntime {
    pub fn new(inner: SharedRuntime) -> Rc<Self> {
        Rc::new(Self { inner, held_jobs: RefCell::default() })
    }

    pub fn hold_jobs(&self) {
        self.held_jobs.borrow_mut().get_or_insert_default();
    }

    pub fn release_jobs(&self) {
        self.held_jobs.take().into_iter().flatten().for_each(|job| self.inner.spawn_blocking(job));
    }
}

impl Runtime for GatedRuntime {
    fn get_monotonic_time(&self) -> Duration {
        self.inner.get_monotonic_time()
    }

    fn get_wall_time(&self) -> u64 {
        self.inner.get_wall_time()
    }

    fn generate_random(&self) -> u64 {
        self.inner.generate_random()
    }

    fn sleep(&self, duration: Duration) -> LocalBoxFuture<'static, ()> {
        self.inner.sleep(duration)
    }

    fn yield_now(&self) -> LocalBoxFuture<'static, ()> {
        self.inner.yield_now()
    }

    fn spawn_boxed(&self, task: LocalBoxFuture<'static, ()>) {
        self.inner.spawn_boxed(task);
    }

    fn spawn_blocking(&self, job: Job) {
        match &mut *self.held_jobs.borrow_mut() {
            Some(jobs) => jobs.push(job),
            None => self.inner.spawn_blocking(job),
        }
    }
}
