//! Runs a job once for all callers that ask for it while its previous run lasts.

use std::cell::RefCell;
use std::rc::Rc;

use futures_util::FutureExt;
use futures_util::future::Shared;
use pandofs_runtime::{LocalBoxFuture, SharedRuntime};
use tokio::sync::Mutex;

type Run<T> = Shared<LocalBoxFuture<'static, Rc<T>>>;

#[derive(Default)]
pub(super) struct SharedJob<T> {
    /// The run that has not started yet.
    next_run: RefCell<Option<Run<T>>>,
    /// Held during a run.
    mutex: Mutex<()>,
}

impl<T: 'static> SharedJob<T> {
    /// Returns the output of a run that starts after this call.
    pub fn join_next_run<F: Future<Output = T>>(
        self: &Rc<Self>,
        runtime: &SharedRuntime,
        start_job: impl FnOnce() -> F + 'static,
    ) -> Run<T> {
        let create_run = || {
            let this = self.clone();
            let run = async move {
                let _guard = this.mutex.lock().await;
                this.next_run.take();
                Rc::new(start_job().await)
            };
            let run = run.boxed_local().shared();
            runtime.spawn(run.clone().map(drop));
            run
        };
        self.next_run.borrow_mut().get_or_insert_with(create_run).clone()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    #[test]
    fn callers_during_a_run_share_the_next_one() {
        pandofs_runtime_host::run_on_runtime(async |runtime| {
            let (job, run_count, gate) =
                (Rc::new(SharedJob::default()), Rc::new(Cell::new(0)), Rc::new(Mutex::new(())));
            let join_next_run = || {
                let (run_count, gate) = (run_count.clone(), gate.clone());
                job.join_next_run(&runtime, async move || {
                    run_count.update(|count| count + 1);
                    drop(gate.lock().await);
                    run_count.get()
                })
            };
            let (guard, first) = (gate.lock().await, join_next_run());
            while run_count.get() == 0 {
                runtime.yield_now().await;
            }
            let runs = [first, join_next_run(), join_next_run()];
            drop(guard);
            assert_eq!(join_all(runs).await, [1, 2, 2].map(Rc::new));
        });
    }
}
