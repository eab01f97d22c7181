//! The parts of a merge that concern unions. A cut that touches none skips all of them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use pandofs_crdt::{DirectoryRecord, DirectoryState, EntryChange, Inode, Location, Union};
use pandofs_runtime::{HashMap, HashSet, probe};
use pandofs_storage::TableSnapshot;
use pandofs_store::{JobAborted, JobStep, LockMode, Write, WriteBatch};
use pandofs_transport::ShardId;

use super::message::{Outbox, UnionUpdate};
use crate::application::NodeState;
use crate::locks::get_header_lock;
use crate::rows::{HeaderDelta, RowKey, combine_deltas, decode_entry, decode_stored, ranges};
use crate::split::{SplitMessage, accept_partition, distribute_entries};
use crate::union::successors::write_successor;
use crate::writes::{write_collision, write_union};

/// Updates the `Collision` rows for `changes` of members, by the representative of their committed union. `writes` are
/// those of the job on this shard.
pub(super) async fn write_collisions(
    step: &mut JobStep,
    changes: BTreeMap<Inode, (Arc<Union>, Vec<EntryChange>)>,
    writes: &WriteBatch,
) -> Result<(), JobAborted> {
    if changes.is_empty() {
        return Ok(());
    }
    let encode_key = |location: Location| RowKey::Entry(location).encode();
    let mut keys = Vec::new();
    for (union, changes) in changes.values() {
        for change in changes {
            step.yield_if_due().await?;
            keys.extend(
                union.list_locations(&change.location.name).filter(|each| *each != change.location).map(encode_key),
            );
        }
    }
    let (values, writes) = (step.read_rows(keys.clone()).await?, writes.clone());
    let compute_writes = move || {
        let mut rows = HashMap::from_iter(keys.iter().map(|key| &key[..]).zip(values.iter().map(Option::as_deref)));
        for write in writes.iter() {
            let Some(row) = rows.get_mut(write.get_key()) else { continue };
            *row = if let Write::Insert { value, .. } | Write::Put { value, .. } = write { Some(value) } else { None };
        }
        let read_entry = |location: &Location| {
            let value = rows[&encode_key(location.clone())[..]];
            Ok::<_, Infallible>(value.map(|value| decode_entry(location.clone(), value)))
        };
        let mut collision_writes = WriteBatch::default();
        for (union, changes) in changes.values() {
            let Ok(collisions) = union.update_collisions(changes, read_entry);
            collisions.into_iter().for_each(|each| write_collision(each, &mut |write| collision_writes.push(write)));
        }
        collision_writes
    };
    let collision_writes = step.run_computation(compute_writes).await?;
    step.write_all(collision_writes);
    Ok(())
}

/// The end of step 3. `writes` are those of the job on `shard`.
pub(super) async fn apply_updates(
    state: &NodeState,
    shard: ShardId,
    step: &mut JobStep,
    updates: Vec<UnionUpdate>,
    writes: &WriteBatch,
) -> Result<(), JobAborted> {
    step.lock_all(updates.iter().map(|update| (get_header_lock(update.member), LockMode::Exclusive))).await?;
    let mut outbox = Outbox::new(state, shard);
    let departed = updates.iter().filter(|update| update.union.is_none()).map(|update| update.member);
    let (deleted, timestamp) = (find_deleted_directories(departed.collect(), writes), step.generate_timestamp());
    for UnionUpdate { member, union, needs_split } in updates {
        step.yield_if_due().await?;
        write_union(shard, member, union.as_ref(), &mut |write| step.write(write));
        if let Some(previous) = state.get_union(shard, member) {
            write_successor(member, &previous, timestamp, |each| deleted.contains(&each), &mut |write| {
                step.write(write)
            });
        }
        if needs_split {
            probe!("namespace.member_split_by_merge");
            let rows = read_partition(step, member, writes);
            let messages = distribute_entries(state, step, member, union.as_ref(), rows).await?;
            messages.into_iter().for_each(|(shard, message)| outbox.add_split(shard, message));
        }
    }
    step.send_all(outbox.encode_messages());
    Ok(())
}

/// Those of `directories` that are deleted after `writes`.
fn find_deleted_directories(directories: Vec<Inode>, writes: &WriteBatch) -> HashSet<Inode> {
    if directories.is_empty() {
        return HashSet::default();
    }
    let keys = HashMap::from_iter(directories.into_iter().map(|each| (RowKey::Header(each).encode(), each)));
    let states = HashMap::from_iter(writes.iter().filter_map(|write| match write {
        Write::Delta { key, delta } => Some((*keys.get(key)?, decode_stored::<HeaderDelta>(delta).state?)),
        _ => None,
    }));
    states.into_iter().filter(|(_, state)| *state == DirectoryState::Deleted).map(|(directory, _)| directory).collect()
}

/// The header and the entries that `directory` has after `writes`.
fn read_partition(step: &JobStep, directory: Inode, writes: &WriteBatch) -> TableSnapshot {
    let range = ranges::get_partition_range(directory);
    let mut rows = step.get_table().create_snapshot(&range);
    for write in writes.iter().filter(|write| range.contains(write.get_key())) {
        match write {
            Write::Insert { key, value } | Write::Put { key, value } => rows.put(key, value),
            Write::Delete { key } => rows.delete(key),
            Write::Delta { key, delta } => {
                rows.put(key, combine_deltas(key, rows.get(key).as_deref(), &[delta]).expect("a header remains"));
            }
        }
    }
    rows
}

/// Step 4. `new_records` are those that step 2 has written of the split directories.
pub(super) async fn accept_splits(
    state: &NodeState,
    shard: ShardId,
    step: &mut JobStep,
    splits: Vec<SplitMessage>,
    new_records: &mut HashMap<Inode, DirectoryRecord>,
) -> Result<(), JobAborted> {
    for split in splits {
        let new_record = new_records.remove(&split.directory);
        accept_partition(state, shard, step, split, new_record).await?;
    }
    Ok(())
}
