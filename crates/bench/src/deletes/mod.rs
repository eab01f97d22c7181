//! The `deletes` workload: mass deletion while a cut-off site blocks the collection of tombstones.
//!
//! The same calls are timed before the partition, while cleanup is blocked, and after the cleanup: in the directories
//! that are emptied, and in reference directories that keep their files.

mod resources;
mod results;

use std::rc::Rc;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use pandofs_client::Inode;
use pandofs_dev::UsageError;

use self::resources::ResourceLog;
pub use self::resources::ResourceSample;
pub use self::results::{DeleteResults, LatencyComparison};
use crate::access::Location;
use crate::driver::{Delivery, Exchange, Group, Mailboxes, Measurements, PhaseStatistics, Worker};
use crate::file_set::{Call, FileSet, Sampler, remove_file};
use crate::isolation::Isolation;
use crate::{DeleteParameters, WorkloadResults};

const REFERENCE_DIRECTORY_COUNT: u64 = 24;
const REFERENCE_FILE_COUNT: u64 = 100 * REFERENCE_DIRECTORY_COUNT;
const PROBE_SIZE: usize = 128;
const CLEANUP_POLL_INTERVAL: Duration = Duration::from_millis(250);
const POLLS_PER_RESOURCE_SAMPLE: u32 = 40;
/// The cluster is idle for this many sample durations before the last resource sample.
const IDLE_SAMPLE_DURATIONS: u32 = 6;
/// Each call, and whether it goes to the emptied directories.
const SAMPLED_CALLS: [(Call, bool); 6] = [
    (Call::Lookup, false),
    (Call::List, false),
    (Call::Lookup, true),
    (Call::List, true),
    (Call::Create, false),
    (Call::Create, true),
];

/// One worker's statistics of each of [`SAMPLED_CALLS`].
type Samples = Vec<PhaseStatistics>;

struct Directories {
    probes: Inode,
    reference: Arc<FileSet>,
    emptied: Arc<FileSet>,
}

struct Run<'a> {
    parameters: DeleteParameters,
    isolation: &'a Isolation<'a>,
    resources: ResourceLog<'a>,
    directories: OnceLock<Directories>,
    deliveries: Arc<Mailboxes<Delivery<()>>>,
    results: Mutex<DeleteResults>,
}

impl Run<'_> {
    /// Returns the samples before the partition, while cleanup is blocked, and after it.
    async fn run_worker(&self, worker: Rc<Worker>) -> Result<[Samples; 3]> {
        self.resources.record_sample(&worker, "start").await?;
        self.create_files(&worker).await?;
        let before = self.sample_calls(&worker, false).await?;
        let isolate = async || {
            worker.sync_cluster().await?;
            self.isolation.isolate_site().await
        };
        worker.run_once(isolate).await?;

        let peers = if self.is_connected(&worker) { self.isolation.connected_sites } else { &[] };
        let exchange =
            Exchange::with_sites(&worker, &self.deliveries, self.directories.wait().probes, PROBE_SIZE, peers);
        exchange.is_measuring.set(true);
        exchange.start(&worker);
        worker.measure_cpu_time(self.delete_files(&worker)).await?;
        self.measure_visibility(&worker, &exchange).await?;
        let blocked = self.sample_calls(&worker, true).await?;
        self.resources.record_sample(&worker, "blocked").await?;
        let tombstone_count = count_tombstones(&worker).await?;
        self.record_result(&worker, |results| results.blocked_tombstone_count = tombstone_count);

        self.heal_and_clean_up(&worker).await?;
        let after = self.sample_calls(&worker, true).await?;
        exchange.finish().await?;
        self.audit_directories(&worker).await?;
        let idle_duration = self.parameters.sample_load.duration * IDLE_SAMPLE_DURATIONS;
        worker.announce_step("Waiting for idle nodes to release disk space", Some(idle_duration.as_secs())).await;
        worker.runtime.sleep(idle_duration).await;
        self.resources.record_sample(&worker, "end").await?;
        Ok([before, blocked, after])
    }

    fn is_connected(&self, worker: &Worker) -> bool {
        self.isolation.connected_sites.contains(&worker.site)
    }

    /// Only the coordinator's figures are kept.
    fn record_result(&self, worker: &Worker, record: impl FnOnce(&mut DeleteResults)) {
        if worker.is_coordinator() {
            record(&mut self.results.lock().expect("no worker has panicked"));
        }
    }

    async fn create_files(&self, worker: &Worker) -> Result<()> {
        let DeleteParameters { file_count, files_per_directory, .. } = self.parameters;
        let create_directories = async || {
            let (top, directory_count) =
                (worker.create_run_directory().await?, file_count.div_ceil(files_per_directory));
            let probes = worker.set_up_directory(Location { directory: top, name: "probes".into() }).await?;
            let reference =
                FileSet::create_directories(worker, top, "reference", REFERENCE_DIRECTORY_COUNT, REFERENCE_FILE_COUNT)
                    .await?;
            let emptied = FileSet::create_directories(worker, top, "emptied", directory_count, file_count).await?;
            self.directories.get_or_init(|| Directories { probes, reference, emptied });
            worker.sync_cluster().await
        };
        worker.run_once(create_directories).await?;
        worker.announce_step("Creating files", Some(file_count + REFERENCE_FILE_COUNT)).await;
        let Directories { reference, emptied, .. } = self.directories.wait();
        let create_file =
            async |files: &FileSet, index| worker.set_up_file(files.get_location(index), &[]).await.map(drop);
        let (start, worker_count) = (Instant::now(), worker.group.worker_count);
        self.run_share(worker, worker_count, "creating", async |index| create_file(emptied, index).await).await?;
        self.record_result(worker, |results| {
            results.creates_per_second = file_count as f64 / start.elapsed().as_secs_f64()
        });
        let step_count = if worker.is_coordinator() { REFERENCE_FILE_COUNT } else { 0 };
        worker.run_closed_loop(step_count, async |index| create_file(reference, index).await).await?;
        worker.run_once(async || worker.sync_cluster().await).await
    }

    /// The first `worker_count` workers run `step` for the index of each file. Returns when all have finished.
    async fn run_share(
        &self,
        worker: &Worker,
        worker_count: usize,
        stage: &str,
        step: impl AsyncFn(u64) -> Result<()>,
    ) -> Result<()> {
        let get_start =
            |index: usize| self.parameters.file_count * index.min(worker_count) as u64 / worker_count as u64;
        let (start, step_count) = (get_start(worker.index), get_start(worker.index + 1) - get_start(worker.index));
        let run_step = async |index| {
            self.resources.record_progress(worker, stage, index, step_count).await?;
            step(start + index).await
        };
        worker.run_closed_loop(step_count, run_step).await?;
        worker.wait_for_workers().await;
        self.resources.record_sample(worker, format!("{stage} 100%")).await
    }

    async fn delete_files(&self, worker: &Worker) -> Result<()> {
        let (files, connected_sites) = (&self.directories.wait().emptied, self.isolation.connected_sites);
        worker.announce_step("Deleting files", Some(files.file_count)).await;
        // The reverse order makes most sites delete the files of other sites.
        let delete_file = async |index| remove_file(worker, files.get_location(files.file_count - 1 - index)).await;
        let start = Instant::now();
        self.run_share(worker, connected_sites.len() * worker.group.threads_per_site, "deleting", delete_file).await?;
        let end = Instant::now();
        let replicate = async || {
            worker.sync_sites(connected_sites).await?;
            self.record_result(worker, |results| {
                results.deletes_per_second = files.file_count as f64 / (end - start).as_secs_f64();
                results.replicate_seconds = end.elapsed().as_secs_f64();
            });
            Ok(())
        };
        worker.run_once(replicate).await
    }

    /// Closes the visibility statistics of the deletes, and measures again without them.
    async fn measure_visibility(&self, worker: &Worker, exchange: &Exchange<()>) -> Result<()> {
        exchange.wait_for_probes().await;
        let take_visibility = async || {
            worker.group.update_measurements(|measurements| {
                let p99_ms = std::mem::take(&mut measurements.visibility).get_quantile_ms(0.99);
                self.record_result(worker, |results| results.deleting_visibility_p99_ms = p99_ms);
            });
            Ok(())
        };
        worker.run_once(take_visibility).await?;
        worker.runtime.sleep(self.parameters.sample_load.duration).await;
        exchange.stop_sending().await;
        Ok(())
    }

    async fn sample_calls(&self, worker: &Rc<Worker>, are_deleted: bool) -> Result<Samples> {
        let (Directories { reference, emptied, .. }, mut samples) = (self.directories.wait(), Samples::new());
        for (call, is_emptied) in SAMPLED_CALLS {
            let sampler =
                Sampler::new(worker, if is_emptied { emptied } else { reference }, is_emptied && are_deleted, call);
            let is_comparable = call != Call::List || !is_emptied || are_deleted;
            let is_active = is_comparable && self.is_connected(worker);
            samples.push(sampler.measure_latency(self.parameters.sample_load, is_active).await?);
        }
        Ok(samples)
    }

    async fn heal_and_clean_up(&self, worker: &Rc<Worker>) -> Result<()> {
        worker.wait_for_workers().await;
        let start = Instant::now();
        let heal = async || {
            self.isolation.heal_network().await?;
            worker.sync_cluster().await
        };
        worker.run_once(heal).await?;
        self.record_result(worker, |results| results.converge_seconds = start.elapsed().as_secs_f64());
        worker.announce_step("Waiting for the cleanup", None).await;
        let (timeout, cleanup_start) = (worker.group.settings.sync_timeout, Instant::now());
        for poll_count in 0.. {
            if poll_count % POLLS_PER_RESOURCE_SAMPLE == 0 {
                self.resources.record_sample(worker, "cleanup").await?;
            }
            match count_tombstones(worker).await? {
                0 => break,
                count if cleanup_start.elapsed() > timeout => {
                    let site_name = worker.get_layout().get_site_name(worker.site);
                    worker.group.report_problem(format!("{site_name} still has {count} tombstones after {timeout:?}"));
                    break;
                }
                _ => worker.runtime.sleep(CLEANUP_POLL_INTERVAL).await,
            }
        }
        worker.wait_for_workers().await;
        let cleanup_seconds = (cleanup_start.elapsed() <= timeout).then(|| start.elapsed().as_secs_f64());
        self.record_result(worker, |results| results.cleanup_seconds = cleanup_seconds);
        Ok(())
    }

    /// Every site lists every emptied directory.
    async fn audit_directories(&self, worker: &Rc<Worker>) -> Result<()> {
        let files = &self.directories.wait().emptied;
        let sampler = Sampler::new(worker, files, true, Call::List);
        let audit = async |index| {
            let result = sampler.check_listing(index as usize).await;
            result.unwrap_or_else(|failure| worker.report_failure(&failure.add_context(|| "audit".into())));
            Ok(())
        };
        let is_first_of_site = worker.index.is_multiple_of(worker.group.threads_per_site);
        worker.run_closed_loop(if is_first_of_site { files.directories.len() as u64 } else { 0 }, audit).await
    }
}

async fn count_tombstones(worker: &Worker) -> Result<u64> {
    Ok(worker.repeat_call(async || worker.select_client().get_statistics().await).await?.tombstone_count)
}

fn compare_latencies(outputs: &[[Samples; 3]]) -> Vec<LatencyComparison> {
    let mut comparisons = Vec::new();
    for (index, (call, is_emptied)) in SAMPLED_CALLS.into_iter().enumerate() {
        let stages =
            [0, 1, 2].map(|stage| PhaseStatistics::combine(outputs.iter().map(|output| &output[stage][index])));
        for percentile in [50, 99] {
            let name = format!("{call:?} in {}, p{percentile}", if is_emptied { "emptied" } else { "reference" });
            let values = stages.each_ref().map(|stage| stage.latencies.get_quantile_ms(f64::from(percentile) / 100.0));
            comparisons.push(LatencyComparison::new(name.to_lowercase(), values));
        }
    }
    comparisons
}

pub fn run_workload(group: &Arc<Group>, parameters: DeleteParameters) -> Result<Measurements> {
    let isolation = &Isolation::new(group)?;
    let message = "this workload needs a cluster of `pandofs dev up`, and runs in one process";
    let cluster = isolation.cluster.as_ref().filter(|_| group.settings.machine.is_none());
    let cluster = cluster.ok_or_else(|| UsageError(message.into()))?;
    let (resources, deliveries) =
        (ResourceLog::new(cluster, isolation.connected_sites), Exchange::create_deliveries(group));
    let run =
        Run { parameters, isolation, resources, directories: OnceLock::new(), deliveries, results: Mutex::default() };
    let (outputs, mut measurements) = group.run_workers(async |worker| run.run_worker(worker).await)?;
    measurements.set_phase(&Vec::from_iter(outputs.iter().flat_map(|[_, blocked, _]| blocked)));
    measurements.operation_count = parameters.file_count;
    let resources = run.resources.into_samples();
    let mut disk_sizes = resources.iter().map(|sample| sample.disk_mib);
    measurements.results = WorkloadResults::Deletes(Box::new(DeleteResults {
        disk_peak_mib: disk_sizes.clone().max().unwrap_or(0),
        disk_before_mib: disk_sizes.next().unwrap_or(0),
        disk_end_mib: disk_sizes.next_back().unwrap_or(0),
        latencies: compare_latencies(&outputs),
        resources,
        ..run.results.into_inner().expect("no worker has panicked")
    }));
    Ok(measurements)
}
