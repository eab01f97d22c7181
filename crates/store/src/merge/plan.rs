//! The part of a merge that needs no lock. In a backlog, it runs beside the previous merge, and ends with a [`Speculation`].

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use pandofs_runtime::{SharedRuntime, count, probe};
use pandofs_transport::{ShardId, SiteId};
use tokio::sync::oneshot;

use super::Merges;
use super::job::CallCounts;
use super::speculation::{Speculation, SpeculationProgress};
use crate::replication::log::{EncodedSegment, read_rows};
use crate::shard::leader::Leader;
use crate::transaction::release_log::ReleaseLog;
use crate::{JobAborted, JobKind, JobWorker, Shards, VersionVector};

/// A job gets one more thread on a shard at each of these multiples of [`crate::StoreOptions::min_offloaded_bytes`]. An
/// event loop has few threads, which its shards share.
const THREAD_THRESHOLDS: [usize; 3] = [1, 8, 16];
/// With this much input on one shard, a job yields the cores to local calls. Only a backlog gives that much.
const MIN_BACKGROUND_BYTES: usize = 256 << 10;

/// The event loop reads about this much of a cut in one turn.
const READ_SLICE_BYTES: usize = 512 << 10;

/// A plan that no merge takes is dropped after this time, because it holds a log that grows and the watermark of the site.
const PLAN_LIFETIME: Duration = Duration::from_secs(10);

/// The operations after the first vector, up to the second.
pub(crate) type Interval = (VersionVector, VersionVector);

/// One call of [`crate::Transaction::publish`] at another site.
#[derive(Clone, Debug)]
pub struct RemoteOperations {
    pub origin: SiteId,
    pub timestamp: u64,
    pub payload: Bytes,
}

/// Runs the computations of a job: on the event loop if the shard has little input, and otherwise on other threads.
pub struct ComputePool {
    runtime: SharedRuntime,
    pub(super) thread_count: usize,
    /// Whether the threads are those of [`pandofs_runtime::Runtime::spawn_background`].
    pub(super) is_background: bool,
}

impl ComputePool {
    /// The number of computations between which the work should be divided.
    pub fn get_part_count(&self) -> usize {
        self.thread_count.max(1)
    }

    pub async fn run_computations<T: Send + 'static>(
        &self,
        computations: impl IntoIterator<Item = impl FnOnce() -> T + Send + 'static>,
    ) -> Vec<T> {
        match self.thread_count {
            0 => computations.into_iter().map(|computation| computation()).collect(),
            _ if self.is_background => {
                join_all(computations.into_iter().map(|each| self.runtime.run_in_background(each))).await
            }
            _ => join_all(computations.into_iter().map(|each| self.runtime.run_blocking(each))).await,
        }
    }
}

/// A worker that has planned its shard's part of a cut.
pub(super) struct Plan {
    pub worker: Box<dyn JobWorker>,
    pub call_counts: CallCounts,
    pub operation_count: usize,
    pub input_bytes: usize,
    /// Set if the worker has speculated.
    pub release_log: Option<Rc<ReleaseLog>>,
    /// What it has read then.
    pub read_bytes: usize,
}

pub(crate) struct NextPlan {
    interval: Interval,
    receiver: oneshot::Receiver<Result<Plan, JobAborted>>,
    progress: Arc<SpeculationProgress>,
}

impl Drop for NextPlan {
    fn drop(&mut self) {
        self.progress.is_stopped.store(true, Ordering::Relaxed);
    }
}

impl Shards {
    pub(super) fn create_pool(&self, input_bytes: usize) -> ComputePool {
        let offloaded_bytes = self.options.min_offloaded_bytes;
        let thread_count = THREAD_THRESHOLDS.partition_point(|multiple| multiple * offloaded_bytes <= input_bytes);
        let is_background = input_bytes >= MIN_BACKGROUND_BYTES;
        ComputePool { runtime: self.router.runtime.clone(), thread_count, is_background }
    }
}

impl Merges {
    /// Replaces the plan that `leader` keeps for the next merge.
    pub(super) fn start_planning(&self, leader: &Rc<Leader>, interval: Interval) {
        let ((sender, receiver), progress) = (oneshot::channel(), Arc::<SpeculationProgress>::default());
        leader.next_plan.replace(Some(NextPlan { interval: interval.clone(), receiver, progress: progress.clone() }));
        let (shards, weak_leader, runtime) = (self.shards.clone(), Rc::downgrade(leader), leader.runtime.clone());
        leader.runtime.spawn(async move {
            if let Some(leader) = weak_leader.upgrade() {
                drop(sender.send(plan_ahead(&shards, &leader, &interval, &progress).await));
            }
            runtime.sleep(PLAN_LIFETIME).await;
            if let Some(leader) = weak_leader.upgrade() {
                leader.next_plan.borrow_mut().take_if(|plan| Arc::ptr_eq(&plan.progress, &progress));
            }
        });
    }

    pub(super) async fn take_plan(&self, leader: &Leader, interval: &Interval) -> Result<Plan, JobAborted> {
        match leader.next_plan.take().filter(|plan| plan.interval == *interval) {
            Some(mut plan) => {
                probe!("store.cut_planned_ahead");
                count!("merges.planned_ahead");
                plan.progress.is_stopped.store(true, Ordering::Relaxed);
                (&mut plan.receiver).await.unwrap_or(Err(JobAborted))
            }
            None => create_plan(&self.shards, leader, interval).await,
        }
    }
}

impl Leader {
    /// Drops the next plan if a merge that had no step 0 on this shard has gone beyond its start.
    pub(super) fn drop_outdated_plan(&self, merged: &VersionVector) {
        self.next_plan.borrow_mut().take_if(|plan| !plan.interval.0.covers(merged));
    }
}

async fn plan_ahead(
    shards: &Shards,
    leader: &Leader,
    interval: &Interval,
    progress: &Arc<SpeculationProgress>,
) -> Result<Plan, JobAborted> {
    let mut plan = create_plan(shards, leader, interval).await?;
    leader.check_active().map_err(|_| JobAborted)?;
    let pool = shards.create_pool(plan.input_bytes);
    // On the event loop, it would only delay the running merge.
    if leader.shard != ShardId::TOPOLOGY && pool.thread_count > 0 && !progress.is_stopped.load(Ordering::Relaxed) {
        let byte_limit = shards.options.large_cut_factor * shards.options.merge_write_budget;
        let (speculation, release_log) = Speculation::start(leader, byte_limit, progress.clone());
        if pool.is_background {
            speculation.reader.index_rows(&leader.runtime).await;
        }
        plan.worker.speculate(speculation, &pool).await;
        (plan.release_log, plan.read_bytes) = (Some(release_log), progress.read_bytes.load(Ordering::Relaxed));
    }
    Ok(plan)
}

async fn create_plan(shards: &Shards, leader: &Leader, interval: &Interval) -> Result<Plan, JobAborted> {
    // After a failover, the leader's cluster file can lack an added site that its predecessor has reported on.
    if list_origins(interval).any(|origin| origin.to_index() >= shards.router.layout.sites.len()) {
        return Err(JobAborted);
    }
    let segments = read_cut(leader, interval).await?;
    let frame_bytes = segments.iter().filter(|(_, each)| each.has_frames()).map(|(_, each)| each.byte_count).sum();
    let decoded = shards.create_pool(frame_bytes).run_computations([move || decode_cut(segments)]).await.pop();
    let (operations, call_counts, input_bytes) = decoded.expect("the computation has a result");
    let (operation_count, pool) = (operations.len(), shards.create_pool(input_bytes));
    leader.check_active().map_err(|_| JobAborted)?;
    let mut worker = shards.get_application().create_worker(leader.shard, JobKind::Merge);
    worker.plan_cut(operations, &pool).await?;
    Ok(Plan { worker, call_counts, operation_count, input_bytes, release_log: None, read_bytes: 0 })
}

fn list_origins((after, through): &Interval) -> impl Iterator<Item = SiteId> {
    through.iterate().filter_map(|(origin, through)| (through > after.get(origin)).then_some(origin))
}

async fn read_cut(leader: &Leader, interval: &Interval) -> Result<Vec<(SiteId, EncodedSegment)>, JobAborted> {
    let (mut segments, mut slice_bytes) = (Vec::new(), 0);
    for origin in list_origins(interval) {
        let (mut after, through) = (interval.0.get(origin), interval.1.get(origin));
        while after < through {
            if slice_bytes >= READ_SLICE_BYTES {
                slice_bytes = 0;
                leader.runtime.yield_now().await;
            }
            // After the end of the term, a snapshot can replace the table.
            leader.check_active().map_err(|_| JobAborted)?;
            let segment = read_rows(&leader.table, origin, after, through, READ_SLICE_BYTES);
            (after, slice_bytes) = (segment.through, slice_bytes + segment.byte_count);
            segments.push((origin, segment));
        }
    }
    Ok(segments)
}

/// Also returns the total size of the payloads.
fn decode_cut(segments: Vec<(SiteId, EncodedSegment)>) -> (Vec<RemoteOperations>, CallCounts, usize) {
    let (mut operations, mut call_counts) = (Vec::new(), CallCounts::default());
    for (origin, segment) in segments {
        let (items, start) = (segment.into_items().filter(|item| !item.is_merge_record), operations.len());
        operations.extend(items.map(|item| RemoteOperations {
            origin,
            timestamp: item.timestamp,
            payload: item.payload,
        }));
        let calls = operations[start..].chunk_by(|left, right| left.timestamp == right.timestamp);
        *call_counts.0.entry(origin).or_default() += calls.count() as u64;
    }
    // An operation's timestamp exceeds those of its dependencies. The sort is stable, as one transaction requires.
    operations.sort_by_key(|operations| operations.timestamp);
    let byte_count = operations.iter().map(|each| each.payload.len()).sum();
    (operations, call_counts, byte_count)
}
