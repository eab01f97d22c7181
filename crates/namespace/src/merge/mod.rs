//! The job that applies a cut of remote operations.
//!
//! | Step | Data shards | Topology shard |
//! |---|---|---|
//! | 0 | apply file operations; send claim changes and header deltas | the same for directories; announces token removals |
//! | 1 | update entries and headers; report whether announced and non-live directories have files | |
//! | 2 | | adds the reports; sends corrections if they revive or hide a directory |
//! | 3 | apply any corrections | |
//!
//! Step 1 keeps each header that it read locked, so no local call can invalidate a report, or delete a directory that
//! is getting a file. The topology shard locks only the directories that it changes, and those on which its result depends.
//!
//! The event loop takes the locks and reads the rows that a step can foresee. Everything else is a computation, which runs
//! on another thread for a large cut. A record or name group that needs further rows is left to the event loop.

mod entries;
mod entry_source;
mod files;
mod message;
mod move_log;
mod topology;

use std::mem;
use std::rc::Rc;

use pandofs_runtime::LocalBoxFuture;
use pandofs_store::{JobAborted, JobStep, JobWorker, WriteBatch};
use pandofs_transport::ShardId;

use crate::application::NodeState;

const ROUTING_STEP: u32 = 0;
const REPORTING_STEP: u32 = 1;

/// A computation needs a row that the event loop has not read for it.
struct NotPrefetched;

pub(crate) struct MergeWorker {
    state: Rc<NodeState>,
    shard: ShardId,
    /// On the topology shard: the result that awaits step 2.
    draft: topology::Draft,
    /// On a data shard: the writes of step 1, which step 3 reads on top of the committed rows.
    entry_writes: WriteBatch,
}

impl MergeWorker {
    pub fn new(state: Rc<NodeState>, shard: ShardId) -> Self {
        Self { state, shard, draft: topology::Draft::default(), entry_writes: WriteBatch::default() }
    }
}

impl JobWorker for MergeWorker {
    fn run_step<'a>(&'a mut self, step: &'a mut JobStep) -> LocalBoxFuture<'a, Result<(), JobAborted>> {
        Box::pin(async move {
            let state = &*self.state;
            match (self.shard, step.index) {
                (ShardId::TOPOLOGY, ROUTING_STEP) => self.draft = topology::apply_operations(state, step).await?,
                (ShardId::TOPOLOGY, REPORTING_STEP) => topology::schedule_next_step(step),
                (ShardId::TOPOLOGY, _) => topology::write_records(state, step, mem::take(&mut self.draft)).await?,
                (shard, ROUTING_STEP) => files::apply_operations(state, shard, step).await?,
                (shard, _) => {
                    let earlier_writes = mem::take(&mut self.entry_writes);
                    self.entry_writes = entries::apply_messages(state, shard, step, earlier_writes).await?;
                }
            }
            Ok(())
        })
    }
}
