//! Runs a task of the topology leader on the leader of each shard, so that rows are scanned where they are.
//!
//! A task can take minutes. The topology leader repeats its request until the reply has the result, and the task runs only while a
//! request waits for it. Tasks are idempotent, so a node that has forgotten one starts it again.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{Shared, try_join_all};
use pandofs_chunks::{ChunkClient, Collector};
use pandofs_runtime::LocalBoxFuture;
use pandofs_store::{SiteSnapshot, SnapshotHandle, Store, StoreError};
use pandofs_transport::{RouteError, Service, ShardId, ShardRequest, register_shard_service};
use serde::{Deserialize, Serialize};

use super::RoundError;
use super::audit::{AuditResult, AuditTask};
use super::marking::{MarkResult, MarkTask};
use super::snapshot_audit::{SnapshotAuditResult, SnapshotAuditTask};

const POLL_TIME: Duration = Duration::from_secs(2);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);
const CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// A task that no request has asked for in this time is dropped when the next one starts.
const ABANDONMENT_TIMEOUT: Duration = CALL_TIMEOUT;

#[derive(Serialize, Deserialize)]
pub(super) enum Task {
    Mark(MarkTask),
    Audit(AuditTask),
    /// From protocol version 5 on.
    AuditSnapshots(SnapshotAuditTask),
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum TaskResult {
    Marked(MarkResult),
    Audited(AuditResult),
    Failed(String),
    SnapshotsAudited(SnapshotAuditResult),
}

/// Returns the result of each shard, or the first failure.
pub(super) async fn run_on_shards(store: &Store, task: &Task) -> Result<Vec<TaskResult>, RoundError> {
    let (router, request) = (&store.router, (store.router.runtime.generate_random(), task));
    let run_on_shard = async |shard| loop {
        let call =
            router.call_with_retries(store.site, shard, Service::ContentScan, &request, ATTEMPT_TIMEOUT, CALL_TIMEOUT);
        match call.await.map_err(StoreError::from)? {
            Some(TaskResult::Failed(cause)) => return Err(RoundError::Shard { shard, cause }),
            Some(result) => return Ok(result),
            None => {}
        }
    };
    try_join_all(router.layout.list_shards().map(&run_on_shard)).await
}

struct RunningTask {
    result: Shared<LocalBoxFuture<'static, TaskResult>>,
    last_request_time: Duration,
}

/// What a task can use.
pub(super) struct Worker {
    pub store: Rc<Store>,
    pub chunks: Rc<ChunkClient>,
    pub collector: Collector,
}

impl Worker {
    pub fn serve_tasks(store: Rc<Store>, chunks: Rc<ChunkClient>) {
        let worker = Rc::new(Self { collector: Collector::new(&chunks), chunks, store: store.clone() });
        let tasks = RefCell::new(BTreeMap::<(ShardId, u64), RunningTask>::new());
        register_shard_service(
            &store.router,
            Service::ContentScan,
            move |ShardRequest { shard, body: (id, task), .. }| {
                let (runtime, mut tasks) = (worker.store.router.runtime.clone(), tasks.borrow_mut());
                let now = runtime.get_monotonic_time();
                tasks.retain(|_, task| now < task.last_request_time + ABANDONMENT_TIMEOUT);
                let result = worker.store.shards.get_leadership_start(shard).map(|_| {
                    let running = tasks.entry((shard, id)).or_insert_with(|| RunningTask {
                        result: worker.clone().run_task(shard, task).boxed_local().shared(),
                        last_request_time: now,
                    });
                    running.last_request_time = now;
                    running.result.clone()
                });
                async move {
                    let result = result.ok_or(RouteError::NotLeader { leader_index: None })?;
                    Ok(runtime.run_with_timeout(POLL_TIME, result).await.ok())
                }
            },
        );
    }

    pub fn open_snapshot(&self, handle: &SnapshotHandle) -> Result<SiteSnapshot, StoreError> {
        SiteSnapshot::from_handle(&self.store.router, self.store.site, handle.clone()).ok_or(StoreError::InvalidRequest)
    }

    pub fn get_time(&self) -> Duration {
        self.store.router.runtime.get_monotonic_time()
    }

    async fn run_task(self: Rc<Self>, shard: ShardId, task: Task) -> TaskResult {
        let result = match task {
            Task::Mark(task) => task.mark_shard(&self, shard).await.map(TaskResult::Marked),
            Task::Audit(task) => task.audit_shard(&self, shard).await.map(TaskResult::Audited),
            Task::AuditSnapshots(task) => task.audit_shard(&self, shard).await.map(TaskResult::SnapshotsAudited),
        };
        result.unwrap_or_else(|error| TaskResult::Failed(error.to_string()))
    }
}
