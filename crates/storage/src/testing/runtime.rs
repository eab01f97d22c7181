//! A runtime whose caller decides when blocking jobs and tasks run.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use pandofs_runtime::{LocalBoxFuture, Runtime};

/// Time does not advance in it.
#[derive(Default)]
pub struct TestRuntime {
    jobs: RefCell<Vec<Box<dyn FnOnce() + Send>>>,
    tasks: RefCell<Vec<LocalBoxFuture<'static, ()>>>,
}

impl TestRuntime {
    pub fn new() -> Rc<Self> {
        Rc::default()
    }

    pub fn run_jobs(&self) {
        self.jobs.take().into_iter().for_each(|job| job());
    }

    /// Runs jobs and tasks until `future` completes.
    pub fn run_to_completion<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        let mut context = Context::from_waker(Waker::noop());
        loop {
            self.run_jobs();
            let mut tasks = self.tasks.take();
            tasks.retain_mut(|task| task.as_mut().poll(&mut context).is_pending());
            self.tasks.borrow_mut().extend(tasks);
            if let Poll::Ready(output) = future.as_mut().poll(&mut context) {
                return output;
            }
        }
    }

    /// Drops all jobs and tasks, as a crash does.
    pub fn cancel_all(&self) {
        drop((self.jobs.take(), self.tasks.take()));
    }
}

impl Runtime for TestRuntime {
    fn get_monotonic_time(&self) -> Duration {
        Duration::ZERO
    }

    fn get_wall_time(&self) -> u64 {
        0
    }

    fn generate_random(&self) -> u64 {
        0
    }

    fn sleep(&self, _: Duration) -> LocalBoxFuture<'static, ()> {
        Box::pin(std::future::pending())
    }

    fn yield_now(&self) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    fn spawn_boxed(&self, task: LocalBoxFuture<'static, ()>) {
        self.tasks.borrow_mut().push(task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.jobs.borrow_mut().push(job);
    }
}
