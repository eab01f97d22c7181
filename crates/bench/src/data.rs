//! The `data` workload: sequential writes of large files, then sequential reads of those of another site.
//!
//! It has no rate, so each stream is a closed loop. A write counts once its file is closed, and so is durable.
//! Beside the writes, until all sites hold them, empty files are created at a fixed rate to time the metadata path.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::{join, join_all};
use pandofs_client::{Inode, OpenOptions};

use pandofs_dev::DevCluster;
use pandofs_transport::REPLICA_COUNT;

use crate::access::Location;
use crate::content::{check_content, generate_content};
use crate::driver::{CallSource, Exchange, Group, Mailboxes, Measurements, PhaseStatistics, Worker};
use crate::outcome::{ExpectedAttributes, Failure, Outcome, Success};
use crate::{Load, WorkloadResults};

const CALL_SIZE: usize = 64 << 10;
/// Files of up to 1 GiB.
const MAX_CALLS_PER_FILE: u64 = 1 << 14;
const STREAMS_PER_WORKER: u64 = 2;
/// By default, a run fills at most one part in this many of the free space.
const FREE_SPACE_DIVISOR: u64 = 4;
const METADATA_RATE: u64 = 200;
const WARM_UP_CALL_COUNT: u64 = 200;
const MAX_BASELINE_DURATION: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
struct File {
    inode: Inode,
    location: Location,
    content_seed: u64,
    call_count: u64,
}

impl File {
    fn generate_block(&self, index: u64) -> Vec<u8> {
        generate_content(self.content_seed.wrapping_add(index), CALL_SIZE)
    }
}

/// One worker's part of the write phase or of the read phase.
struct Phase<'a> {
    worker: &'a Worker,
    start: Instant,
    end: Instant,
    statistics: RefCell<PhaseStatistics>,
}

impl<'a> Phase<'a> {
    async fn start(worker: &'a Worker, message: &'static str, duration: Duration) -> Self {
        worker.announce_step(message, None).await;
        let start = Instant::now();
        Self { worker, start, end: start + duration, statistics: RefCell::default() }
    }

    fn is_running(&self) -> bool {
        Instant::now() < self.end
    }

    async fn record_failure(&self, failure: Failure) {
        self.worker.report_failure(&failure);
        self.statistics.borrow_mut().record_call(&Err(failure), Duration::ZERO, false);
        self.worker.runtime.sleep(RETRY_DELAY).await;
    }

    fn finish(self) -> PhaseStatistics {
        PhaseStatistics { duration: self.start.elapsed(), ..self.statistics.take() }
    }

    /// Writes files until the phase ends or `call_count` calls have been made.
    async fn write_stream(&self, directory: Inode, mut call_count: u64) -> Vec<File> {
        let mut files = Vec::new();
        while call_count > 0 && self.is_running() {
            match self.write_file(directory, &mut call_count).await {
                Ok(file) => files.push(file),
                Err(failure) => self.record_failure(failure.add_context(|| "write".into())).await,
            }
        }
        files
    }

    async fn write_file(&self, directory: Inode, remaining_call_count: &mut u64) -> Result<File, Failure> {
        let (access, id) = (self.worker.select_access(), self.worker.allocate_name_id());
        let location = Location { directory, name: format!("f{id:x}.bin") };
        let inode = access.create_file(location.clone(), Vec::new()).await?.inode;
        let handle = access.open_file(inode, location.clone(), OpenOptions::WRITE).await?;
        let content_seed = self.worker.group.settings.seed.wrapping_add(id.wrapping_mul(MAX_CALLS_PER_FILE));
        let mut file = File { inode, location, content_seed, call_count: 0 };
        let mut statistics = PhaseStatistics::default();
        while *remaining_call_count > 0 && file.call_count < MAX_CALLS_PER_FILE && self.is_running() {
            let (block, start) = (file.generate_block(file.call_count), Instant::now());
            *remaining_call_count -= 1;
            handle.write_at(file.call_count * CALL_SIZE as u64, block).await?;
            statistics.record_call(&Ok(Success::Mutation), start.elapsed(), true);
            file.call_count += 1;
            // A buffered write does not suspend, and so would keep the other stream and the network waiting.
            self.worker.runtime.yield_now().await;
        }
        handle.close().await?;
        self.statistics.replace_with(|total| PhaseStatistics::combine([&*total, &statistics]));
        Ok(file)
    }

    /// Reads each file at most once, so that the clients' caches serve nothing.
    async fn read_stream(&self, files: &[File], next_index: &Cell<usize>) {
        while let Some(file) = files.get(next_index.replace(next_index.get() + 1)).filter(|_| self.is_running()) {
            if let Err(failure) = self.read_file(file).await {
                self.record_failure(failure.add_context(|| format!("read of {file:?}"))).await;
            }
        }
    }

    async fn read_file(&self, file: &File) -> Result<(), Failure> {
        let handle =
            self.worker.select_access().open_file(file.inode, file.location.clone(), OpenOptions::READ).await?;
        for index in (0..file.call_count).take_while(|_| self.is_running()) {
            let start = Instant::now();
            let block = handle.read_at(index * CALL_SIZE as u64, CALL_SIZE).await?;
            let latency = start.elapsed();
            check_content(&block, &file.generate_block(index))?;
            self.statistics.borrow_mut().record_call(&Ok(Success::Read), latency, true);
        }
        check_content(&handle.read_at(file.call_count * CALL_SIZE as u64, 1).await?, &[])?;
        Ok(handle.close().await?)
    }
}

struct MetadataCalls {
    worker: Rc<Worker>,
    directory: Inode,
}

impl CallSource for MetadataCalls {
    async fn make_call(&self) -> Outcome {
        let location = Location { directory: self.directory, name: format!("e{:x}", self.worker.allocate_name_id()) };
        ExpectedAttributes::for_new_file(0)
            .check(&self.worker.select_access().create_file(location, Vec::new()).await?)?;
        Ok(Success::Mutation)
    }
}

/// Every site stores what all sites write. All replicas of a local cluster share one disk.
async fn compute_default_byte_limit(worker: &Worker) -> Result<u64> {
    let usage = worker.repeat_call(async || worker.select_client().get_disk_usage().await).await?;
    let layout = worker.get_layout();
    let node_count = layout.sites.iter().map(|site| site.node_names.len() as u64).sum();
    let sharing_factor = if DevCluster::open(worker.group.cluster.get_path()).is_ok() { node_count } else { 1 };
    Ok(usage.available_bytes / FREE_SPACE_DIVISOR / sharing_factor / layout.sites.len() as u64)
}

pub fn run_workload(group: &Arc<Group>, duration: Duration, bytes_per_site: Option<u64>) -> Result<Measurements> {
    let threads_per_site = group.threads_per_site;
    let deliveries = Exchange::create_deliveries(group);
    let written_files = Mailboxes::new(group.worker_count);
    let (outputs, mut measurements) = group.run_workers(async |worker| {
        let set_up = async || {
            let byte_limit = match bytes_per_site {
                Some(byte_limit) => byte_limit,
                None => compute_default_byte_limit(&worker).await?,
            };
            let directory = worker.create_run_directory().await?;
            let probe_directory = worker.set_up_directory(Location { directory, name: "probes".into() }).await?;
            worker.sync_cluster().await.map(|()| (directory, probe_directory, byte_limit))
        };
        let (directory, probe_directory, byte_limit) = *worker.share_once(set_up).await?;
        let calls_per_stream = (byte_limit / CALL_SIZE as u64).div_ceil(STREAMS_PER_WORKER * threads_per_site as u64);
        let exchange = Exchange::new(&worker, &deliveries, probe_directory, CALL_SIZE);
        let calls = Rc::new(MetadataCalls { worker: worker.clone(), directory });
        let load = Load { rate: METADATA_RATE, duration: MAX_BASELINE_DURATION.min(duration / 2) };
        // The first calls of each client connect and find the leaders, which would inflate the baseline.
        worker.announce_step("Warming up", None).await;
        let create_file = async |_| {
            let _ = calls.make_call().await.inspect_err(|failure| worker.report_failure(failure));
            Ok(())
        };
        worker.run_closed_loop(WARM_UP_CALL_COUNT, create_file).await?;
        worker.run_once(async || worker.sync_cluster().await).await?;
        worker.announce_step("Measuring the baseline", Some(load.duration.as_secs())).await;
        let baseline = worker.run_open_loop(&calls, load, || false).await?;
        let run = async {
            let phase = Phase::start(&worker, "Writing", duration / 2).await;
            exchange.is_measuring.set(true);
            exchange.start(&worker);
            let is_replicated = Cell::new(false);
            let replicate = async {
                let files =
                    join_all((0..STREAMS_PER_WORKER).map(|_| phase.write_stream(directory, calls_per_stream))).await;
                let writes = phase.finish();
                let reader_index = (worker.index + threads_per_site) % worker.group.worker_count;
                written_files.lock_queue(reader_index).extend(files.concat());
                let is_synced = exchange.finish().await;
                is_replicated.set(true);
                (writes, is_synced)
            };
            let load = Load { duration: duration + worker.group.settings.sync_timeout, ..load };
            let ((writes, is_synced), metadata) =
                join(replicate, worker.run_open_loop(&calls, load, || is_replicated.get())).await;
            let (is_synced, metadata) = (is_synced?, metadata?);

            let phase = Phase::start(&worker, "Reading", duration / 2).await;
            let files = Vec::from_iter(written_files.lock_queue(worker.index).drain(..).filter(|_| is_synced));
            let next_index = Cell::new(0);
            join_all((0..STREAMS_PER_WORKER).map(|_| phase.read_stream(&files, &next_index))).await;
            let reads = phase.finish();
            // The last empty files were created after the first sync had started.
            worker.run_once(async || if is_synced { worker.sync_cluster().await } else { Ok(()) }).await?;
            Ok(([writes, reads], baseline, metadata))
        };
        worker.measure_cpu_time(run).await
    })?;
    measurements.set_phase(&Vec::from_iter(outputs.iter().flat_map(|(phases, ..)| phases)));
    let compute_mb_per_second = |phase_index: usize| {
        let parts: Vec<_> = outputs.iter().map(|(phases, ..)| &phases[phase_index]).collect();
        PhaseStatistics::compute_slowest_rate(&parts, threads_per_site) * CALL_SIZE as f64 / 1e6
    };
    let written_bytes = outputs.iter().map(|([writes, _], ..)| writes.counts.succeeded).sum::<u64>() * CALL_SIZE as u64;
    let replica_count = group.cluster.get_layout().sites.len() * REPLICA_COUNT;
    let baseline = PhaseStatistics::combine(outputs.iter().map(|(_, baseline, _)| baseline));
    let metadata = PhaseStatistics::combine(outputs.iter().map(|(.., metadata)| metadata));
    measurements.results = WorkloadResults::Data {
        write_mb_per_second_per_site: compute_mb_per_second(0),
        read_mb_per_second_per_site: compute_mb_per_second(1),
        write_mb_per_second_all_replicas: written_bytes as f64 * replica_count as f64
            / 1e6
            / metadata.duration.as_secs_f64(),
        metadata_p99_ms: metadata.latencies.get_quantile_ms(0.99),
        baseline_p99_ms: baseline.latencies.get_quantile_ms(0.99),
    };
    Ok(measurements)
}
