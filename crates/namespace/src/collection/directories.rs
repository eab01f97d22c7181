//! Purges deleted directories, and prunes the placements that refer to former parents.
//!
//! Each job in which the topology shard takes part does some of both, so a busy site needs no job for it. In step 0 that
//! shard deletes records, and in step 1 the others delete their headers. Nothing here waits for a directory's lock.
//!
//! A merge does not read these writes. It need not, because collection changes no result of a later merge.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use pandofs_crdt::{DirectoryRecord, Inode, PREFETCH_COUNT};
use pandofs_runtime::{HashMap, HashSet, probe};
use pandofs_store::{JobAborted, JobStep, LockMode, Write, WriteBatch};
use pandofs_transport::ShardId;
use smallvec::SmallVec;

use super::DIRECTORY_GRACE_GENERATIONS;
use crate::application::{NodeState, get_written_value};
use crate::locks::{get_directory_lock, get_header_lock};
use crate::rows::{Counts, RowKey, decode_stored};
use crate::search_access::write_search_access;
use crate::topology_worker::{CommitLog, JobTopology};
use crate::writes::{write_counts, write_directory};

/// One job purges and prunes this many more records than have become garbage since the previous one. So collection keeps up
/// with any load, however seldom it runs, and an old backlog goes in small jobs: each replica applies one without yielding.
const MIN_BATCH_SIZE: usize = 512;
const MAX_BATCH_SIZE: usize = 1 << 15;
/// The records that one poll tries to prune.
const PROBE_COUNT: usize = 32;

pub(crate) fn has_due_work(state: &NodeState) -> bool {
    let (horizon, through) = (state.get_stable_timestamps(ShardId::TOPOLOGY).horizon, find_purgeable_timestamp(state));
    let has_due_work = |copy: &mut JobTopology| {
        let is_unleased = |inode| !state.leases.borrow().has_lease(inode);
        through.is_some_and(|through| copy.index.list_purgeable(through).any(is_unleased))
            || copy
                .index
                .list_prunable(horizon, PROBE_COUNT)
                .into_iter()
                .any(|inode| prune_record(copy, inode, horizon).is_some())
    };
    !state.topology.has_deferred_rows() && state.topology_worker.try_access_copy(has_due_work) == Some(true)
}

/// `None` while this leader does not know all leases.
fn find_purgeable_timestamp(state: &NodeState) -> Option<u64> {
    let has_all_leases = state.store.upgrade().is_some_and(|store| state.leases.borrow().has_all_parent_leases(&store));
    has_all_leases
        .then(|| state.get_stable_timestamps(ShardId::TOPOLOGY).get_unchanged_before(DIRECTORY_GRACE_GENERATIONS))
}

/// A directory that can be purged once the earlier candidates that refer to it are, and the parents of its placements.
type Candidate = (Inode, SmallVec<[Inode; 2]>);

fn list_candidates(copy: &JobTopology, through: u64, limit: usize) -> Vec<Candidate> {
    let mut pending = VecDeque::from_iter(copy.index.list_purgeable(through).take(limit));
    let (mut candidates, mut dropped_counts) = (Vec::new(), HashMap::<Inode, u32>::default());
    while let Some(inode) = pending.pop_front().filter(|_| candidates.len() < limit) {
        let placements = copy.topology.get_record(inode).unwrap_or_default().placements;
        let parents = SmallVec::from_iter(placements.iter().map(|placement| placement.location.parent));
        pending.extend(parents.iter().filter(|&&parent| {
            let count = dropped_counts.entry(parent).or_default();
            *count += 1;
            copy.index.becomes_purgeable(parent, *count, through)
        }));
        candidates.push((inode, parents));
    }
    candidates
}

/// The record of `inode` without the placements that can never be effective. If it has none, its pruning is deferred.
fn prune_record(copy: &mut JobTopology, inode: Inode, horizon: u64) -> Option<DirectoryRecord> {
    let mut record = copy.topology.get_record(inode)?;
    let placement_count = record.placements.len();
    copy.topology.prune_placements(inode, &mut record, horizon);
    if record.placements.len() == placement_count {
        copy.index.defer_pruning(inode, horizon);
        return None;
    }
    Some(record)
}

/// The collection of one job, on the topology shard. A computation chooses the records, and the event loop locks those that no
/// local call has changed meanwhile.
#[derive(Default)]
pub(crate) struct Collection {
    batch_size: usize,
    /// The directories of the job's cut, sorted.
    changed: Arc<[Inode]>,
    /// The others that the job must not write.
    excluded: HashSet<Inode>,
}

impl Collection {
    pub fn new(changed: Arc<[Inode]>) -> Self {
        Self { changed, ..Self::default() }
    }

    /// Returns the arguments of [`delete_partitions`] for each data shard.
    pub async fn purge_records(
        &mut self,
        state: &NodeState,
        step: &mut JobStep,
    ) -> Result<BTreeMap<ShardId, Vec<Inode>>, JobAborted> {
        let (through, leased_count) = (find_purgeable_timestamp(state), state.leased_tombstone_count.get());
        // The computation would wait until the index has the previous cut.
        if step.has_backlog && through == state.exhausted_purge_timestamp.get() {
            return Ok(BTreeMap::new());
        }
        let garbage_count = state.topology_worker.try_access_copy(|copy| copy.index.get_new_garbage_count());
        if garbage_count.is_some_and(|count| count > MIN_BATCH_SIZE) {
            step.offload_computations()?;
        }
        let choose_candidates = move |copy: &mut JobTopology| {
            let batch_size = MAX_BATCH_SIZE.min(MIN_BATCH_SIZE + copy.index.take_new_garbage_count());
            (batch_size, through.map(|through| list_candidates(copy, through, batch_size + leased_count)))
        };
        let commits = state.topology_worker.record_commits();
        let candidates;
        (self.batch_size, candidates) = state.topology_worker.run_computation(step, choose_candidates).await?;
        state.exhausted_purge_timestamp.set(through.filter(|_| candidates.as_ref().is_some_and(Vec::is_empty)));
        let (mut partitions, mut counts, mut leased_count) = (BTreeMap::<_, Vec<_>>::new(), Counts::default(), 0);
        // The candidates to which a remaining record refers.
        let mut referenced = HashSet::default();
        for (inode, parents) in candidates.into_iter().flatten() {
            step.yield_if_due().await?;
            self.exclude_changed_records(&commits, |record| {
                referenced.extend(record.placements.iter().map(|placement| placement.location.parent));
            });
            let is_leased = state.leases.borrow().has_lease(inode);
            leased_count += usize::from(is_leased);
            if is_leased || referenced.contains(&inode) || !self.try_claim_record(step, inode)? {
                referenced.extend(parents);
                continue;
            }
            probe!("namespace.directory_purged");
            step.write(Write::Delete { key: RowKey::Directory(inode).encode_inline() });
            write_search_access(inode, None, &mut |write| step.write(write));
            counts.tombstone_count -= 1;
            let home = state.shards.get_home_shard(inode).0;
            let mut shards = home..=home;
            if state.is_split(ShardId::TOPOLOGY, inode) {
                step.write(Write::Delete { key: RowKey::Split(inode).encode_inline() });
                shards = 1..=state.shards.get_data_shard_count();
            }
            shards.for_each(|shard| partitions.entry(ShardId(shard)).or_default().push(inode));
        }
        state.leased_tombstone_count.set(leased_count);
        write_counts(counts, &mut |write| step.write(write));
        Ok(partitions)
    }

    /// During a backlog, most pruning is left for later: a record is also pruned when it grows.
    pub async fn prune_records(mut self, state: &NodeState, step: &mut JobStep) -> Result<(), JobAborted> {
        let horizon = state.get_stable_timestamps(ShardId::TOPOLOGY).horizon;
        let limit = if step.has_backlog { MIN_BATCH_SIZE } else { self.batch_size };
        let (commits, changed_at) = (state.topology_worker.record_commits(), step.generate_timestamp());
        let encode_records = move |copy: &mut JobTopology| {
            let (mut pruned, mut writes) = (Vec::new(), WriteBatch::default());
            for inodes in copy.index.list_prunable(horizon, limit).chunks(PREFETCH_COUNT) {
                copy.topology.prefetch_ancestors(inodes);
                for &inode in inodes {
                    if let Some(record) = prune_record(copy, inode, horizon) {
                        pruned.push(inode);
                        write_directory(inode, &DirectoryRecord { changed_at, ..record }, &mut |write| {
                            writes.push(write)
                        });
                    }
                }
            }
            (pruned, writes)
        };
        let (pruned, writes) = state.topology_worker.run_computation(step, encode_records).await?;
        for (inode, write) in pruned.into_iter().zip(writes.iter()) {
            step.yield_if_due().await?;
            self.exclude_changed_records(&commits, |_| {});
            if self.try_claim_record(step, inode)? {
                probe!("namespace.placements_pruned");
                step.write(write);
            }
        }
        // The mirror applies the rows of the previous job at once, if any remain when this one commits.
        state.topology.catch_up(step).await
    }

    /// Passes each record that local calls have written since the last call to `observe`.
    fn exclude_changed_records(&mut self, commits: &CommitLog, mut observe: impl FnMut(DirectoryRecord)) {
        for write in commits.take_transactions().iter().flat_map(WriteBatch::iter) {
            if let Some(RowKey::Directory(inode)) = RowKey::decode(write.get_key()) {
                self.excluded.insert(inode);
                get_written_value(&write).map(decode_stored).into_iter().for_each(&mut observe);
            }
        }
    }

    fn try_claim_record(&mut self, step: &mut JobStep, inode: Inode) -> Result<bool, JobAborted> {
        Ok(self.changed.binary_search(&inode).is_err()
            && self.excluded.insert(inode)
            && step.try_lock(get_directory_lock(inode), LockMode::Exclusive)?)
    }
}

pub(crate) async fn delete_partitions(
    state: &NodeState,
    shard: ShardId,
    step: &mut JobStep,
    directories: &[Inode],
) -> Result<(), JobAborted> {
    step.lock_all(directories.iter().map(|&directory| (get_header_lock(directory), LockMode::Exclusive))).await?;
    for &directory in directories {
        let is_split = state.is_split(shard, directory);
        if state.shards.list_partition_shards(directory, is_split).any(|partition| partition == shard) {
            step.write(Write::Delete { key: RowKey::Header(directory).encode() });
            step.write(Write::Delete { key: RowKey::Inactive(directory).encode() });
            step.write(Write::Delete { key: RowKey::DirectoryRevival(directory).encode() });
            step.write(Write::Delete { key: RowKey::RemovedDirectory(directory).encode() });
            step.write(Write::Delete { key: RowKey::AccessRace(directory).encode() });
        }
        if is_split {
            step.write(Write::Delete { key: RowKey::Split(directory).encode() });
        }
    }
    Ok(())
}
