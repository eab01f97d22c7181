//! The threads of a run, and the state that those of one process share.
//!
//! Workers are numbered over all machines. A machine runs the workers at some positions of every site, so a worker and
//! its peers at the other sites are in one process, where they pass objects in memory and read one clock.

use std::any::Any;
use std::mem::take;
use std::panic::resume_unwind;
use std::path::PathBuf;
use std::pin::pin;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::{Either, select};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use pandofs_cluster_config::ClusterDirectory;
use pandofs_dev::{DevCluster, UsageError};
use pandofs_progress::{SITE_QUERY_TIMEOUT, list_active_sites};
use pandofs_runtime_host::{Identity, run_with_router, run_with_thread_limit};
use pandofs_transport::SiteId;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Barrier, watch};

use super::machines::Machines;
use super::{Latencies, PhaseStatistics, Worker};
use crate::{Settings, WorkloadResults};

const MAX_PROBLEM_COUNT: usize = 20;

pub struct Group {
    pub cluster: ClusterDirectory,
    pub settings: Settings,
    /// The sites that are not retired. Workers are numbered in this order.
    pub sites: Vec<SiteId>,
    /// Indexed by site id. Empty unless the run uses mounts.
    pub mount_points: Vec<Vec<PathBuf>>,
    /// Over all machines, as is `worker_count`.
    pub threads_per_site: usize,
    pub worker_count: usize,
    /// The indexes of the workers of this process, in ascending order.
    pub local_indexes: Vec<usize>,
    pub(super) machines: Arc<Machines>,
    /// For the workers of this process.
    pub(super) barrier: Barrier,
    /// The result of the last [`Worker::share_once`].
    pub(super) shared_value: Mutex<Arc<dyn Any + Send + Sync>>,
    /// Drawn on standard error, if that is a terminal.
    pub progress: ProgressBar,
    measurements: Mutex<Measurements>,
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
    pub fn new(cluster: &ClusterDirectory, settings: &Settings) -> Result<Arc<Self>> {
        let list_sites = async |router| list_active_sites(&router, SITE_QUERY_TIMEOUT).await;
        let sites = run_with_router(cluster, Identity::Administrator, list_sites)?;
        let mount_points =
            if settings.uses_mounts { list_mount_points(cluster, settings, &sites)? } else { Vec::new() };
        let machines = Machines::connect(settings.machine.as_ref())?;
        let settings = agree_on_settings(&machines, settings, &sites)?;
        let mount_count = machines.gather_values(mount_points.iter().map(Vec::len).max())?.into_iter().max().flatten();
        let mount_count = mount_count.map(|count| count * machines.count);
        let threads_per_site = settings.get_threads_per_site(mount_count).next_multiple_of(machines.count);
        let worker_count = threads_per_site * sites.len();
        let local_indexes = Vec::from_iter((machines.index..worker_count).step_by(machines.count));
        let progress = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
        progress.enable_steady_tick(Duration::from_millis(200));
        Ok(Arc::new(Self {
            cluster: cluster.clone(),
            settings,
            sites,
            mount_points,
            threads_per_site,
            worker_count,
            barrier: Barrier::new(local_indexes.len()),
            local_indexes,
            machines,
            shared_value: Mutex::new(Arc::new(())),
            progress,
            measurements: Mutex::default(),
        }))
    }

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

    /// The worker of this process that receives the object with `number` in a round-robin distribution.
    pub fn select_local_worker(&self, number: usize) -> usize {
        self.local_indexes[number % self.local_indexes.len()]
    }

    /// Runs `step` on machine 0, and returns its result on all machines.
    pub fn run_on_first_machine<T: Serialize + DeserializeOwned>(&self, step: impl FnOnce() -> Result<T>) -> Result<T> {
        let value = (self.machines.index == 0).then(step).transpose()?;
        self.machines.gather_values(value)?.swap_remove(0).context("machine 0 sent no value")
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

/// Returns `settings` with the seed of machine 0, if all else is equal on all machines.
fn agree_on_settings(machines: &Machines, settings: &Settings, sites: &[SiteId]) -> Result<Settings> {
    let common = Settings { seed: 0, machine: None, mount_points: Vec::new(), ..settings.clone() };
    let description = format!("{common:?} at {sites:?}");
    let all = machines.gather_values((settings.seed, description.clone()))?;
    for (index, (_, other)) in all.iter().enumerate() {
        ensure!(
            *other == description,
            UsageError(format!("machine {index} runs {other}, but this one runs {description}"))
        );
    }
    Ok(Settings { seed: all[0].0, ..settings.clone() })
}

fn list_mount_points(cluster: &ClusterDirectory, settings: &Settings, sites: &[SiteId]) -> Result<Vec<Vec<PathBuf>>> {
    let mut mount_points = vec![Vec::new(); cluster.get_layout().sites.len()];
    for (name, path) in &settings.mount_points {
        mount_points[cluster.find_site(name)?.to_index()].push(path.clone());
    }
    if settings.mount_points.is_empty() {
        let dev_cluster =
            DevCluster::open(cluster.get_path()).context("--via mount needs --mount, or a local cluster")?;
        mount_points = dev_cluster.load_summary()?.sites.into_iter().map(|site| site.mounts).collect();
    }
    for &site in sites {
        let message = format!(
            "--via mount needs a mount at each site, but has none at {}",
            cluster.get_layout().get_site_name(site)
        );
        ensure!(!mount_points[site.to_index()].is_empty(), UsageError(message));
    }
    Ok(mount_points)
}

/// Stops the other workers when its thread fails or panics, since they would wait for it at the next barrier.
struct AbortGuard<'a>(Option<&'a watch::Sender<bool>>);

impl Drop for AbortGuard<'_> {
    fn drop(&mut self) {
        self.0.map(|is_aborted| is_aborted.send_replace(true));
    }
}

impl Group {
    /// Runs `program` on every worker thread. Returns the results of all machines, in the order of the workers.
    pub fn run_workers<T: Send + Serialize + DeserializeOwned>(
        self: &Arc<Self>,
        program: impl AsyncFn(Rc<Worker>) -> Result<T> + Sync,
    ) -> Result<(Vec<T>, Measurements)> {
        let is_aborted = watch::Sender::new(false);
        let run_thread = |index| -> Result<Option<(usize, T)>> {
            let (mut guard, mut receiver) = (AbortGuard(Some(&is_aborted)), is_aborted.subscribe());
            run_with_thread_limit(super::load::BLOCKING_THREAD_LIMIT, async |runtime| {
                let worker = Worker::new(self.clone(), index, runtime)?;
                match select(pin!(program(worker)), pin!(receiver.wait_for(|is_aborted| *is_aborted))).await {
                    Either::Left((result, _)) => result.map(|output| Some((index, output))).inspect(|_| guard.0 = None),
                    Either::Right(_) => Ok(None),
                }
            })
        };
        let outputs: Result<Vec<_>> = thread::scope(|scope| {
            let run_thread = &run_thread;
            let threads: Vec<_> =
                self.local_indexes.iter().map(|&index| scope.spawn(move || run_thread(index))).collect();
            threads.into_iter().map(|thread| thread.join().unwrap_or_else(|payload| resume_unwind(payload))).collect()
        });

        let outputs = Vec::from_iter(outputs?.into_iter().flatten());
        let mut measurements = take(&mut *self.measurements.lock().expect("no worker has panicked"));
        let part = (outputs, take(&mut measurements.visibility), take(&mut measurements.problems));
        let mut outputs = Vec::new();
        for (machine_outputs, visibility, problems) in self.machines.gather_values(part)? {
            outputs.extend(machine_outputs);
            measurements.visibility.merge(&visibility);
            measurements.problems.extend(problems);
        }
        outputs.sort_by_key(|(index, _)| *index);
        Ok((outputs.into_iter().map(|(_, output)| output).collect(), measurements))
    }
}
