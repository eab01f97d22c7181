//! The threads of a run, and the state that they share.

use std::panic::resume_unwind;
use std::pin::pin;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{Either, select};
use indicatif::{ProgressBar, ProgressStyle};
use pandofs_cluster::ClusterDirectory;
use pandofs_host::run_on_runtime;
use tokio::sync::{Barrier, watch};

use super::{Latencies, PhaseStatistics, Worker};
use crate::{Settings, WorkloadResults};

const MAX_PROBLEM_COUNT: usize = 20;

pub struct Group {
    pub cluster: ClusterDirectory,
    pub settings: Settings,
    pub threads_per_site: usize,
    pub worker_count: usize,
    pub barrier: Barrier,
    pub progress: ProgressBar,
    measurements: Mutex<Measurements>,
    has_final_sync_failed: AtomicBool,
}

/// What the workers have measured, apart from what their program returns.
#[derive(Default)]
pub struct Measurements {
    pub directory: String,
    /// The phase whose latencies are reported, over all workers.
    pub phase: PhaseStatistics,
    pub visibility: Latencies,
    pub cpu_time: Option<Duration>,
    /// The user operations that `cpu_time` is divided by.
    pub operation_count: u64,
    pub results: WorkloadResults,
    /// The first wrong answers and failed checks.
    pub problems: Vec<String>,
}

impl Measurements {
    /// Sets the reported phase from each worker's part. Its successful calls are the user operations.
    pub fn set_phase(&mut self, parts: &[&PhaseStatistics]) {
        self.phase = PhaseStatistics::combine(parts.iter().copied());
        self.operation_count = self.phase.counts.succeeded;
    }
}

impl Group {
    pub fn update_measurements(&self, update: impl FnOnce(&mut Measurements)) {
        update(&mut self.measurements.lock().expect("no worker has panicked"));
    }

    pub fn report_problem(&self, message: String) {
        self.update_measurements(|measurements| {
            if measurements.problems.len() < MAX_PROBLEM_COUNT {
                measurements.problems.push(message);
            }
        });
    }

    pub fn fail_final_sync(&self, error: &anyhow::Error) {
        self.has_final_sync_failed.store(true, Ordering::Relaxed);
        self.report_problem(format!("{error:#}"));
    }

    pub fn is_final_sync_complete(&self) -> bool {
        !self.has_final_sync_failed.load(Ordering::Relaxed)
    }

    /// Shows `message`, with a bar if the step has a `length`.
    pub fn start_step(&self, message: &'static str, length: Option<u64>) {
        let template = if length.is_some() { "{spinner} {msg} {wide_bar} {pos}/{len}" } else { "{spinner} {msg}" };
        self.progress.set_style(ProgressStyle::with_template(template).expect("the template is valid"));
        self.progress.set_message(message);
        self.progress.set_position(0);
        self.progress.set_length(length.unwrap_or(0));
    }
}

/// It is drawn on standard error, if that is a terminal.
pub fn create_spinner(message: &'static str) -> ProgressBar {
    let spinner = ProgressBar::new_spinner().with_message(message);
    spinner.enable_steady_tick(Duration::from_millis(200));
    spinner
}

/// Stops the other workers when its thread fails or panics, since they would wait for it at the next barrier.
struct AbortGuard<'a>(Option<&'a watch::Sender<bool>>);

impl Drop for AbortGuard<'_> {
    fn drop(&mut self) {
        self.0.map(|is_aborted| is_aborted.send_replace(true));
    }
}

/// Runs `program` on every worker thread. Returns its results in the order of the workers, which are grouped by site.
pub fn run_workers<T: Send>(
    cluster: &ClusterDirectory,
    settings: &Settings,
    program: impl AsyncFn(Rc<Worker>) -> Result<T> + Sync,
) -> Result<(Vec<T>, Measurements)> {
    let threads_per_site = settings.get_threads_per_site();
    let worker_count = threads_per_site * cluster.get_layout().sites.len();
    let group = Arc::new(Group {
        cluster: cluster.clone(),
        settings: settings.clone(),
        threads_per_site,
        worker_count,
        barrier: Barrier::new(worker_count),
        progress: create_spinner("Connecting"),
        measurements: Mutex::default(),
        has_final_sync_failed: AtomicBool::new(false),
    });
    let is_aborted = watch::Sender::new(false);
    let run_thread = |index| -> Result<Option<T>> {
        let (mut guard, mut receiver) = (AbortGuard(Some(&is_aborted)), is_aborted.subscribe());
        run_on_runtime(async |runtime| {
            let worker = Worker::new(group.clone(), index, runtime)?;
            match select(pin!(program(worker)), pin!(receiver.wait_for(|is_aborted| *is_aborted))).await {
                Either::Left((result, _)) => result.map(Some).inspect(|_| guard.0 = None),
                Either::Right(_) => Ok(None),
            }
        })
    };
    let outputs: Result<Vec<_>> = thread::scope(|scope| {
        let run_thread = &run_thread;
        let threads: Vec<_> = (0..worker_count).map(|index| scope.spawn(move || run_thread(index))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap_or_else(|payload| resume_unwind(payload))).collect()
    });
    group.progress.finish_and_clear();
    let measurements = std::mem::take(&mut *group.measurements.lock().expect("no worker has panicked"));
    Ok((outputs?.into_iter().flatten().collect(), measurements))
}
