//! The maintenance job: each shard does a bounded amount of whatever work is due on it.

use std::rc::Rc;

use pandofs_crdt::Inode;
use pandofs_runtime::LocalBoxFuture;
use pandofs_runtime::codec::encode;
use pandofs_store::{JobAborted, JobStep, JobWorker};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use crate::application::NodeState;
use crate::collection::directories::{self, Collection};
use crate::merge::{check_local_changes, has_many_unchecked_changes};
use crate::rows::decode_stored;
use crate::split::{self, SplitMessage};

/// What step 0 asks of another shard.
#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Split(Box<SplitMessage>),
    PurgeDirectories(Vec<Inode>),
}

pub(crate) fn needs_maintenance(state: &NodeState, shard: ShardId) -> bool {
    if shard == ShardId::TOPOLOGY {
        return directories::has_due_work(state) || has_many_unchecked_changes(state);
    }
    state.get_split_candidate(shard).is_some()
}

pub(crate) struct MaintenanceWorker {
    pub state: Rc<NodeState>,
    pub shard: ShardId,
}

impl MaintenanceWorker {
    async fn run_due_work(&self, step: &mut JobStep) -> Result<(), JobAborted> {
        let (state, shard) = (&*self.state, self.shard);
        if shard == ShardId::TOPOLOGY {
            if has_many_unchecked_changes(state) {
                check_local_changes(state, step).await?;
            }
            let mut collection = Collection::default();
            for (shard, inodes) in collection.purge_records(state, step).await? {
                step.send(shard, encode(&Message::PurgeDirectories(inodes)));
            }
            return collection.prune_records(state, step).await;
        }
        let Some(directory) = state.get_split_candidate(shard) else { return Ok(()) };
        for (shard, message) in split::split_if_too_large(state, step, directory).await? {
            step.send(shard, encode(&Message::Split(Box::new(message))));
        }
        Ok(())
    }
}

impl JobWorker for MaintenanceWorker {
    fn run_step<'a>(&'a mut self, step: &'a mut JobStep) -> LocalBoxFuture<'a, Result<(), JobAborted>> {
        Box::pin(async move {
            if step.index == 0 {
                self.run_due_work(step).await?;
            }
            for (_, message) in std::mem::take(&mut step.messages) {
                match decode_stored(&message) {
                    Message::Split(message) => {
                        split::accept_partition(&self.state, self.shard, step, *message, None).await?
                    }
                    Message::PurgeDirectories(inodes) => {
                        directories::delete_partitions(&self.state, self.shard, step, &inodes).await?;
                    }
                }
            }
            Ok(())
        })
    }
}
