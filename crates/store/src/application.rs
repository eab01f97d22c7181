//! What the store needs from the layer that gives rows and operations their meaning.

use bytes::Bytes;
use pandofs_runtime::LocalBoxFuture;
use pandofs_storage::{DeltaCombiner, HistoryTags, Table};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use crate::{
    Attachment, ComputePool, CutOrigin, JobAborted, JobStep, PendingChange, PendingValues, RemoteOperations,
    Speculation, WriteBatch,
};

/// A job is a site-wide transaction that the topology leader runs in steps. A site runs one job at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobKind {
    /// Step 0 runs on each shard that has operations in the cut. It includes the maintenance of the topology shard, and so
    /// runs there too if that is due.
    Merge,
    /// Step 0 runs on each shard for which [`Application::needs_maintenance`] was true.
    Maintenance,
}

/// One shard's part of one job. It is dropped when the job commits or aborts, and an aborted job is repeated, so a
/// worker must have no effect other than through its [`JobStep`].
pub trait JobWorker {
    /// Precedes step 0 of a merge. `operations` are this shard's part of the cut, in an order that respects causality. An
    /// earlier job may still be running, so the plan must depend on no row.
    fn plan_cut<'a>(
        &'a mut self,
        _operations: Vec<RemoteOperations>,
        _pool: &'a ComputePool,
    ) -> LocalBoxFuture<'a, Result<(), JobAborted>> {
        Box::pin(std::future::ready(Ok(())))
    }

    /// Can follow [`Self::plan_cut`] on a data shard, while an earlier job is running. Step 0 must check what this has read against
    /// [`JobStep::take_released_locks`]. It should use one thread of `pool`, because the earlier job needs the others.
    fn speculate<'a>(&'a mut self, _speculation: Speculation, _pool: &'a ComputePool) -> LocalBoxFuture<'a, ()> {
        Box::pin(std::future::ready(()))
    }

    /// After step 0, a step runs only on the shards to which the previous step sent a message. The job commits after
    /// the first step that sends none.
    ///
    /// Step 1 of a merge does not wait for a slow step 0 on another shard. It then runs twice on a data shard: with the messages of the
    /// data shards that have finished, and with the rest, which include those of the topology shard.
    fn run_step<'a>(&'a mut self, step: &'a mut JobStep) -> LocalBoxFuture<'a, Result<(), JobAborted>>;
}

/// Row keys of the application must start with a byte below `0xF0`, other than `0x40` to `0x7F`, which hold history.
pub trait Application {
    /// The function that applies each [`crate::Write::Delta`]. Deltas that are written under a shared lock must commute.
    fn get_delta_combiner(&self) -> DeltaCombiner;

    /// The rows that can be read as of an earlier timestamp.
    fn get_history_tags(&self) -> HistoryTags {
        HistoryTags::default()
    }

    /// Rebuilds in-memory state. Runs on each replica at start and after `table` was replaced by a snapshot.
    fn load_shard(&self, shard: ShardId, table: &Table);

    /// Runs on each replica, after one transaction's `writes` were applied. Keys from `0xF0` on can occur, and must be
    /// ignored.
    fn observe_writes(&self, shard: ShardId, writes: &WriteBatch);

    /// A function that is true for each key whose writes [`Self::observe_writes`] needs on `shard`. A large job can install the
    /// others as sorted runs, and its observed writes then come in several calls. `None` prevents runs.
    fn get_observed_key_filter(&self, _shard: ShardId) -> Option<fn(&[u8]) -> bool> {
        None
    }

    /// Runs on the leader of `shard` before a transaction that writes rows of the application is proposed. That waits for the
    /// result. The function must not call the store.
    fn announce_change(&self, _shard: ShardId, _change: PendingChange) -> Option<LocalBoxFuture<'static, ()>> {
        None
    }

    /// Answers [`crate::Transaction::compute_value`] on the leader of its shard.
    fn compute_value(&self, _request: &[u8], _pending: &mut PendingValues) -> Bytes {
        Bytes::new()
    }

    /// Checked before each run of the body of a transaction that the leader of `shard` coordinates. While it is false, the
    /// transaction releases its locks and waits, as for a shard without a leader.
    fn can_coordinate(&self, _shard: ShardId) -> bool {
        true
    }

    /// Polled on the leader of `shard`. While it is false, the site starts no merge.
    fn can_merge(&self, _shard: ShardId) -> bool {
        true
    }

    /// Whether step 0 of a merge of `origins` must run on the topology shard although only data shards have operations.
    fn needs_topology_step(&self, _origins: &[CutOrigin]) -> bool {
        false
    }

    /// Polled on the leader of `shard` many times a second.
    fn needs_maintenance(&self, shard: ShardId) -> bool;

    /// Runs from when this node starts to serve `shard` as its leader, and is dropped when the term ends.
    fn create_leader_task(&self, _shard: ShardId, _term: u64) -> LocalBoxFuture<'static, ()> {
        Box::pin(std::future::ready(()))
    }

    /// Completes on the leader of `shard` once the operations that follow from its applied merges have committed, or the term
    /// has ended. The result is an upper bound of the timestamps of all such operations of the shard.
    fn wait_for_derived_operations(&self, _shard: ShardId) -> LocalBoxFuture<'static, u64> {
        Box::pin(std::future::ready(0))
    }

    fn create_worker(&self, shard: ShardId, kind: JobKind) -> Box<dyn JobWorker>;

    /// Whether a row describes only the site that holds it. An added site does not copy such a row from its peer.
    fn is_site_local(&self, _key: &[u8]) -> bool {
        false
    }

    /// The data that a row needs. An added site fetches it for the rows that it has copied from a peer.
    fn list_attachments(&self, _key: &[u8], _value: &[u8]) -> Vec<Attachment> {
        Vec::new()
    }
}
