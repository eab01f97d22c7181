//! The job that applies a cut of remote operations.
//!
//! | Step | Data shards | Topology shard |
//! |---|---|---|
//! | 0 | apply file operations; send claim changes and header deltas | announces token removals |
//! | 1 | update entries and headers; report whether announced and non-live directories have files | applies directory operations |
//! | 2 | | adds the reports; sends claim and state changes |
//! | 3 | update entries and headers | |
//!
//! Step 1 keeps each header that it read locked, so no local call can invalidate a report, or delete a directory that
//! is getting a file. The topology shard locks only the directories that it changes, and those on which its result depends.

mod entries;
mod files;
mod message;
mod move_log;
mod topology;

use std::rc::Rc;

use pandofs_crdt::{EntryChange, Operation};
use pandofs_runtime::LocalBoxFuture;
use pandofs_store::{JobAborted, JobStep, JobWorker};
use pandofs_transport::ShardId;

use self::message::Outbox;
use crate::application::NodeState;
use crate::stream::decode_operation;

const ROUTING_STEP: u32 = 0;
const REPORTING_STEP: u32 = 1;

pub(crate) struct MergeWorker {
    state: Rc<NodeState>,
    shard: ShardId,
    /// On the topology shard: the operations that await step 1, and the result that awaits step 2.
    directory_operations: Vec<Operation>,
    draft: topology::Draft,
    /// On a data shard: the changes of step 1, which step 3 reads on top of the committed rows.
    entry_changes: Vec<EntryChange>,
}

impl MergeWorker {
    pub fn new(state: Rc<NodeState>, shard: ShardId) -> Self {
        Self {
            state,
            shard,
            directory_operations: Vec::new(),
            draft: topology::Draft::default(),
            entry_changes: Vec::new(),
        }
    }
}

impl JobWorker for MergeWorker {
    fn run_step<'a>(&'a mut self, step: &'a mut JobStep) -> LocalBoxFuture<'a, Result<(), JobAborted>> {
        Box::pin(async move {
            let mut outbox = Outbox::new(&self.state, self.shard);
            match (self.shard, step.index) {
                (ShardId::TOPOLOGY, ROUTING_STEP) => {
                    self.directory_operations = route_operations(step, &mut outbox).await?;
                    topology::announce_directories(&self.directory_operations, &mut outbox);
                    outbox.schedule_next_step();
                }
                (ShardId::TOPOLOGY, REPORTING_STEP) => {
                    self.draft = topology::draft_records(&self.state, step, &self.directory_operations).await?;
                    outbox.schedule_next_step();
                }
                (ShardId::TOPOLOGY, _) => {
                    topology::write_records(&self.state, step, std::mem::take(&mut self.draft), &mut outbox).await?;
                }
                (_, ROUTING_STEP) => {
                    let operations = route_operations(step, &mut outbox).await?;
                    files::apply_operations(&self.state, step, &operations, &mut outbox).await?;
                }
                _ => entries::apply_messages(&self.state, step, &mut self.entry_changes, &mut outbox).await?,
            }
            outbox.send_messages(step);
            Ok(())
        })
    }
}

/// Decodes the shard's part of the cut, and routes what it changes in directory attributes.
async fn route_operations(step: &mut JobStep, outbox: &mut Outbox<'_>) -> Result<Vec<Operation>, JobAborted> {
    let items = std::mem::take(&mut step.operations);
    let mut operations = Vec::with_capacity(items.len());
    for item in &items {
        step.yield_if_due().await?;
        let operation = decode_operation(item)?;
        outbox.add_attribute_changes(&operation);
        operations.push(operation);
    }
    Ok(operations)
}
