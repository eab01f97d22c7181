//! The job that applies a cut of remote operations.
//!
//! | Step | Data shards | Topology shard |
//! |---|---|---|
//! | 0 | apply file operations; send claim changes and header deltas | the same for directories; announces token removals; purges |
//! | 1 | update entries and headers; report whether announced and non-live directories have files | writes the records; prunes placements |
//! | 2 | | adds the reports; sends corrections if they revive or hide a directory, and the unions that change |
//! | 3 | apply any corrections and unions; split a member whose union is split | |
//! | 4 | take their partitions of such a member | records the split |
//!
//! A race that leaves an inode in another directory adds the work of [`exposure`] to these steps. Step 1 also looks for
//! such races between different directories: see [`departures`], [`undone_moves`] and [`openings`].
//!
//! Step 1 keeps each header that it read locked, so no local call can invalidate a report, or delete a directory that
//! is getting a file. The topology shard locks only the directories that it changes, and those on which its result depends.
//!
//! The event loop takes the locks and reads the rows that a step can foresee. Everything else is a computation, which runs
//! on another thread for a large cut. A record or name group that needs further rows is left to the event loop.

mod departures;
mod entries;
mod entry_source;
mod evaluation;
mod exposure;
mod file_drafts;
mod files;
mod inherited_access;
mod merged_tree;
mod message;
pub(crate) mod move_log;
mod openings;
mod topology;
mod undone_moves;
mod unions;

use std::mem;
use std::rc::Rc;

use pandofs_runtime::{LocalBoxFuture, count};
use pandofs_store::{ComputePool, JobAborted, JobStep, JobWorker, RemoteOperations, Speculation, WriteBatch};
use pandofs_transport::ShardId;

pub(crate) use self::departures::{check_local_changes, has_many_unchecked_changes};
pub(crate) use self::undone_moves::encode_report;
use crate::application::NodeState;
use crate::collection::directories::Collection;
use crate::filesets::policies::PolicyChanges;

const ROUTING_STEP: u32 = 0;
const REPORTING_STEP: u32 = 1;
const FINISHING_STEP: u32 = 2;
const RESTRICTING_STEP: u32 = 3;
const SPLITTING_STEP: u32 = 4;
const LAST_STEP: u32 = 6;

/// A computation needs a row that the event loop has not read for it.
struct NotPrefetched;

pub(crate) struct MergeWorker {
    state: Rc<NodeState>,
    shard: ShardId,
    /// On the topology shard: the input of step 0.
    cut: topology::Plan,
    /// On a data shard: the same.
    plans: Vec<files::Plan>,
    /// On the topology shard: the result that awaits step 2.
    draft: topology::Draft,
    collection: Collection,
    splits: topology::Splits,
    exposure: exposure::ExposureCheck,
    /// On a data shard: the result of step 0.
    file_writes: WriteBatch,
    entries: entries::Progress,
    /// On each shard: a further input of step 0.
    policy_changes: PolicyChanges,
}

impl MergeWorker {
    pub fn new(state: Rc<NodeState>, shard: ShardId) -> Self {
        let (cut, plans, draft, collection, splits, exposure, file_writes, entries) = Default::default();
        Self {
            state,
            shard,
            cut,
            plans,
            draft,
            collection,
            splits,
            exposure,
            file_writes,
            entries,
            policy_changes: PolicyChanges::default(),
        }
    }

    async fn run_splitting_step(&mut self, step: &mut JobStep) -> Result<(), JobAborted> {
        let (state, shard, mut restrictions) = (&*self.state, self.shard, Vec::new());
        let mut requests = message::Message::default();
        for (_, message) in message::decode_messages(mem::take(&mut step.messages)) {
            requests.ownership_requests.extend(message.ownership_requests);
            unions::accept_splits(state, shard, step, message.splits, &mut self.splits.records).await?;
            restrictions.extend(message.restrictions);
        }
        if !requests.ownership_requests.is_empty() {
            exposure::answer_requests(state, shard, step, requests, &self.file_writes, &self.entries.writes).await?;
        }
        exposure::apply_restrictions(state, shard, step, restrictions, &self.file_writes, &self.entries.writes).await
    }
}

impl JobWorker for MergeWorker {
    fn plan_cut<'a>(
        &'a mut self,
        mut items: Vec<RemoteOperations>,
        pool: &'a ComputePool,
    ) -> LocalBoxFuture<'a, Result<(), JobAborted>> {
        Box::pin(async move {
            self.policy_changes = PolicyChanges::extract_from(&mut items)?;
            match self.shard {
                ShardId::TOPOLOGY => self.cut = topology::Plan::create(&self.state, items, pool).await?,
                _ => self.plans = files::plan_operations(items, pool).await?,
            }
            Ok(())
        })
    }

    fn speculate<'a>(&'a mut self, speculation: Speculation, pool: &'a ComputePool) -> LocalBoxFuture<'a, ()> {
        Box::pin(files::draft_plans(&self.state, self.shard, &mut self.plans, speculation, pool))
    }

    fn run_step<'a>(&'a mut self, step: &'a mut JobStep) -> LocalBoxFuture<'a, Result<(), JobAborted>> {
        Box::pin(async move {
            let state = &*self.state;
            mem::take(&mut self.policy_changes).apply_changes(step).await?;
            match (self.shard, step.index) {
                (ShardId::TOPOLOGY, ROUTING_STEP) => {
                    self.collection = Collection::new(self.cut.list_directories());
                    self.draft = topology::apply_operations(state, step, mem::take(&mut self.cut)).await?;
                    let mut take_time = state.topology_worker.start_timer();
                    topology::purge_directories(state, step, &mut self.collection).await?;
                    count!("merges.topology_phases.purge_us", time: take_time());
                }
                (ShardId::TOPOLOGY, REPORTING_STEP) => {
                    let mut take_time = state.topology_worker.start_timer();
                    self.exposure = exposure::ExposureCheck::start(state, step, &mut self.draft).await?;
                    count!("merges.topology_phases.search_us", time: take_time());
                    let rows = self.draft.write_records(step);
                    mem::take(&mut self.collection).prune_records(state, step).await?;
                    state.topology_worker.preload_rows(step, rows);
                    count!("merges.topology_phases.prune_us", time: take_time());
                    topology::schedule_next_step(step);
                }
                (_, SPLITTING_STEP | LAST_STEP) => self.run_splitting_step(step).await?,
                (ShardId::TOPOLOGY, FINISHING_STEP) => {
                    self.splits = topology::finish_draft(state, step, mem::take(&mut self.draft)).await?;
                }
                (ShardId::TOPOLOGY, _) => {
                    self.exposure =
                        mem::take(&mut self.exposure).receive_reports(state, step, &self.splits.members).await?;
                }
                (shard, ROUTING_STEP) => {
                    self.file_writes = files::apply_plans(state, shard, step, mem::take(&mut self.plans)).await?;
                }
                (shard, FINISHING_STEP) => {
                    for (_, requests) in message::decode_messages(mem::take(&mut step.messages)) {
                        exposure::answer_requests(
                            state,
                            shard,
                            step,
                            requests,
                            &self.file_writes,
                            &self.entries.writes,
                        )
                        .await?;
                    }
                }
                (shard, _) => {
                    self.entries = entries::apply_messages(state, shard, step, mem::take(&mut self.entries)).await?;
                }
            }
            Ok(())
        })
    }
}
