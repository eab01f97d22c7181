//! The part of a merge that depends on nothing but its cut. In a backlog, it runs while the previous merge commits.

use std::rc::Rc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::join_all;
use pandofs_runtime::{SharedRuntime, count, probe};
use pandofs_transport::SiteId;
use tokio::sync::oneshot;

use super::Merges;
use super::job::CallCounts;
use crate::shard::leader::Leader;
use crate::{JobAborted, JobKind, JobWorker, VersionVector};

/// A job gets one more thread on a shard at each of these multiples of [`crate::StoreOptions::min_offloaded_bytes`]. An
/// event loop has few threads, which its shards share.
const THREAD_THRESHOLDS: [usize; 3] = [1, 8, 16];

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
}

pub(crate) struct NextPlan(Interval, oneshot::Receiver<Result<Plan, JobAborted>>);

impl Merges {
    pub(super) fn create_pool(&self, input_bytes: usize) -> ComputePool {
        let offloaded_bytes = self.shards.options.min_offloaded_bytes;
        let thread_count = THREAD_THRESHOLDS.partition_point(|multiple| multiple * offloaded_bytes <= input_bytes);
        ComputePool { runtime: self.shards.router.runtime.clone(), thread_count }
    }

    /// Replaces the plan that `leader` keeps for the next merge.
    pub(super) fn start_planning(&self, leader: &Rc<Leader>, interval: Interval) {
        let (sender, receiver) = oneshot::channel();
        leader.runtime.spawn(self.create_plan(leader, &interval).map(|plan| drop(sender.send(plan))));
        leader.next_plan.replace(Some(NextPlan(interval, receiver)));
    }

    pub(super) async fn take_plan(&self, leader: &Leader, interval: &Interval) -> Result<Plan, JobAborted> {
        match leader.next_plan.take().filter(|NextPlan(planned, _)| planned == interval) {
            Some(NextPlan(_, receiver)) => {
                probe!("store.cut_planned_ahead");
                count!("merges.planned_ahead");
                receiver.await.unwrap_or(Err(JobAborted))
            }
            None => self.create_plan(leader, interval).await,
        }
    }

    fn create_plan(
        &self,
        leader: &Leader,
        interval: &Interval,
    ) -> impl Future<Output = Result<Plan, JobAborted>> + use<> {
        // After a failover, the leader's cluster file can lack an added site that its predecessor has reported on.
        let is_known = |origin: SiteId| origin.to_index() < self.shards.router.layout.sites.len();
        let cut = list_origins(interval).all(is_known).then(|| read_cut(leader, interval));
        let payloads = cut.iter().flat_map(|(operations, _)| operations).map(|each| each.payload.len());
        let input_bytes = payloads.sum();
        let pool = self.create_pool(input_bytes);
        let mut worker = self.shards.get_application().create_worker(leader.shard, JobKind::Merge);
        async move {
            let (operations, call_counts) = cut.ok_or(JobAborted)?;
            let operation_count = operations.len();
            worker.plan_cut(operations, &pool).await?;
            Ok(Plan { worker, call_counts, operation_count, input_bytes })
        }
    }
}

fn list_origins((after, through): &Interval) -> impl Iterator<Item = SiteId> {
    through.iterate().filter_map(|(origin, through)| (through > after.get(origin)).then_some(origin))
}

fn read_cut(leader: &Leader, interval @ (after, through): &Interval) -> (Vec<RemoteOperations>, CallCounts) {
    let (mut operations, mut call_counts) = (Vec::new(), CallCounts::default());
    for origin in list_origins(interval) {
        let mut unmerged = leader.streams.get_log(origin).unmerged.borrow_mut();
        let (items, _) =
            unmerged.read_items(&leader.table, origin, (after.get(origin), through.get(origin)), usize::MAX);
        let (items, start) = (items.filter(|item| !item.is_merge_record), operations.len());
        operations.extend(items.map(|item| RemoteOperations {
            origin,
            timestamp: item.timestamp,
            payload: item.payload.clone(),
        }));
        let calls = operations[start..].chunk_by(|left, right| left.timestamp == right.timestamp);
        call_counts.0.insert(origin, calls.count() as u64);
    }
    // An operation's timestamp exceeds those of its dependencies. The sort is stable, as one transaction requires.
    operations.sort_by_key(|operations| operations.timestamp);
    (operations, call_counts)
}
