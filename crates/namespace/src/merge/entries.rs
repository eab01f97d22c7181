//! Steps 1 and 3 of a merge on a data shard: names are assigned, and headers updated.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;

use pandofs_crdt::{ClaimChange, Entry, EntryChange, EntrySource, Inode, Location, Name, NameGroup, update_entries};
use pandofs_engine::{KeyRange, ScanLimit, Table};
use pandofs_protocol::NameHash;
use pandofs_runtime::{HashMap, HashSet, probe};
use pandofs_store::{JobAborted, JobStep, LockMode};
use pandofs_transport::ShardId;

use super::REPORTING_STEP;
use super::message::{Outbox, take_messages};
use crate::application::NodeState;
use crate::locks::{get_group_lock, get_header_lock};
use crate::rows::{Header, HeaderDelta, RowKey, decode_entry, decode_name_group, ranges};
use crate::writes::{write_entry, write_header};

/// A merge checks the size of a directory about this many times while it grows to the size at which it is split.
const SIZE_CHECK_COUNT: u64 = 64;

/// What one step does to one directory partition.
#[derive(Default)]
struct PartitionWork {
    delta: HeaderDelta,
    has_claim_changes: bool,
    is_announced: bool,
    needs_report: bool,
    needs_size_check: bool,
}

/// The messages of one step.
#[derive(Default)]
struct Work {
    partitions: HashMap<Inode, PartitionWork>,
    /// Sorted by name group, and within one with the removals first.
    claim_changes: Vec<ClaimChange>,
    /// The name groups, each with its range of `claim_changes`.
    groups: Vec<(NameGroup, Range<usize>)>,
}

/// `entry_changes` holds the changes of the earlier step on entry, and those of this step on return.
pub(super) async fn apply_messages(
    state: &NodeState,
    step: &mut JobStep,
    entry_changes: &mut Vec<EntryChange>,
    outbox: &mut Outbox<'_>,
) -> Result<(), JobAborted> {
    let (mut work, shard) = (collect_work(state, step).await?, outbox.shard);
    lock_rows(state, shard, step, &mut work).await?;
    let overlay = create_overlay(std::mem::take(entry_changes), &work.groups);
    let stored = read_entries(state, shard, step, &work).await?;
    for (group, range) in work.groups {
        step.yield_if_due().await?;
        let (changes, stored) = (&work.claim_changes[range.clone()], &stored[range]);
        let mut source = MergedEntries { table: step.get_table(), overlay: overlay.get(&group), changes, stored };
        let Ok(changes) = update_entries(&mut source, changes, &state.site_names);
        let delta = &mut work.partitions.get_mut(&group.parent).expect("each claim has a partition").delta;
        for EntryChange { before, after, .. } in &changes {
            delta.file_count += write_entry(before.as_ref(), after.as_ref(), &mut |write| step.write(write));
        }
        entry_changes.extend(changes);
    }
    for (directory, PartitionWork { mut delta, needs_report, needs_size_check, .. }) in work.partitions {
        step.yield_if_due().await?;
        if needs_report {
            outbox.add_report(directory, read_header(step, directory).file_count as i64 + delta.file_count > 0);
        }
        delta.set_xattr_horizon(|| state.get_stable_timestamps(shard).horizon);
        let is_inactive = delta.state.is_some() && state.is_inactive(shard, directory);
        write_header(directory, &delta, is_inactive, &mut |write| step.write(write));
        if needs_size_check && let Some(write) = state.request_split(directory, &read_header(step, directory), &delta) {
            step.write(write);
        }
    }
    Ok(())
}

async fn collect_work(state: &NodeState, step: &mut JobStep) -> Result<Work, JobAborted> {
    let (mut work, mut order, mut changes) = (Work::default(), Vec::new(), Vec::new());
    let check_interval = (state.get_split_threshold() / SIZE_CHECK_COUNT).max(1);
    for (_, message) in take_messages(step) {
        for change in message.claims {
            step.yield_if_due().await?;
            let (group, is_added) = (change.get_claim().location.get_group(), matches!(change, ClaimChange::Add(_)));
            let partition = work.partitions.entry(group.parent).or_default();
            partition.has_claim_changes = true;
            partition.needs_size_check |= is_added && group.hash.is_multiple_of(check_interval);
            order.push((group, is_added, changes.len()));
            changes.push(Some(change));
        }
        for (directory, delta) in message.headers {
            step.yield_if_due().await?;
            work.partitions.entry(directory).or_default().delta.merge(delta);
        }
        for directory in message.announced {
            work.partitions.entry(directory).or_default().is_announced = true;
        }
    }
    order.sort_unstable();
    work.claim_changes = order.iter().filter_map(|&(.., index)| changes[index].take()).collect();
    for group in order.chunk_by(|left, right| left.0 == right.0) {
        let start = work.groups.last().map_or(0, |(_, range)| range.end);
        work.groups.push((group[0].0, start..start + group.len()));
    }
    Ok(work)
}

async fn lock_rows(state: &NodeState, shard: ShardId, step: &mut JobStep, work: &mut Work) -> Result<(), JobAborted> {
    for (&directory, PartitionWork { is_announced, delta, .. }) in &work.partitions {
        step.yield_if_due().await?;
        let mode = if *is_announced || delta.is_exclusive() { LockMode::Exclusive } else { LockMode::Shared };
        step.request_lock(get_header_lock(directory), mode)?;
    }
    for (group, _) in &work.groups {
        step.yield_if_due().await?;
        step.request_lock(get_group_lock(group.parent, NameHash::from_stem_hash(group.hash)), LockMode::Exclusive)?;
    }
    step.wait_for_locks().await?;
    for (&directory, work) in work.partitions.iter_mut().filter(|_| step.index == REPORTING_STEP) {
        work.needs_report = work.is_announced || work.has_claim_changes && state.is_inactive(shard, directory);
    }
    for (&directory, _) in work.partitions.iter().filter(|(_, work)| work.needs_report) {
        step.request_lock(get_header_lock(directory), LockMode::Exclusive)?;
    }
    step.wait_for_locks().await.map(drop)
}

/// The committed entry at the literal name of each claim change. In a group without a conflict, a claim that is removed
/// is that entry, which saves reading it.
async fn read_entries(
    state: &NodeState,
    shard: ShardId,
    step: &mut JobStep,
    Work { claim_changes, groups, .. }: &Work,
) -> Result<Vec<Option<Entry>>, JobAborted> {
    let (mut entries, mut keys, mut key_indexes) = (Vec::with_capacity(claim_changes.len()), Vec::new(), Vec::new());
    for (group, range) in groups {
        step.yield_if_due().await?;
        let may_have_conflicts = state.may_have_conflicts(shard, *group);
        for change in &claim_changes[range.clone()] {
            if let ClaimChange::Remove(claim) = change
                && !may_have_conflicts
            {
                entries.push(Some(Entry {
                    name: claim.location.name.clone(),
                    claim: claim.clone(),
                    is_contested: false,
                }));
                continue;
            }
            keys.push(RowKey::Entry(change.get_claim().location.clone()).encode());
            key_indexes.push(entries.len());
            entries.push(None);
        }
    }
    for (index, value) in key_indexes.into_iter().zip(step.read_rows(keys).await?) {
        entries[index] = value.map(|value| decode_entry(claim_changes[index].get_claim().location.clone(), &value));
    }
    Ok(entries)
}

fn read_header(step: &JobStep, directory: Inode) -> Header {
    Header::decode(directory, step.get_table().get(&RowKey::Header(directory).encode()).as_deref())
}

/// The uncommitted entries of one name group. `None` is a removed entry.
type GroupOverlay = BTreeMap<Name, Option<Entry>>;

/// Keeps those of `changes` that belong to one of `groups`.
fn create_overlay(changes: Vec<EntryChange>, groups: &[(NameGroup, Range<usize>)]) -> HashMap<NameGroup, GroupOverlay> {
    let mut overlay: HashMap<NameGroup, GroupOverlay> = HashMap::default();
    let parents: HashSet<_> = groups.iter().filter(|_| !changes.is_empty()).map(|(group, _)| group.parent).collect();
    for EntryChange { location, after, .. } in
        changes.into_iter().filter(|each| parents.contains(&each.location.parent))
    {
        let group = location.get_group();
        if groups.binary_search_by_key(&group, |(group, _)| *group).is_ok() {
            probe!("namespace.name_group_merged_twice");
            overlay.entry(group).or_default().insert(location.name, after);
        }
    }
    overlay
}

/// One locked name group, as the job has changed it so far.
struct MergedEntries<'a> {
    table: &'a Table,
    overlay: Option<&'a GroupOverlay>,
    changes: &'a [ClaimChange],
    /// The committed entry at the literal name of each of `changes`.
    stored: &'a [Option<Entry>],
}

impl EntrySource for MergedEntries<'_> {
    type Error = Infallible;

    fn read_entry(&mut self, location: &Location) -> Result<Option<Entry>, Infallible> {
        if let Some(entry) = self.overlay.and_then(|overlay| overlay.get(&location.name)) {
            return Ok(entry.clone());
        }
        let index = self.changes.iter().position(|change| change.get_claim().location == *location);
        Ok(self.stored[index.expect("only the names of changed claims are read")].clone())
    }

    fn read_name_group(&mut self, group: NameGroup) -> Result<Vec<Entry>, Infallible> {
        let prefix = ranges::get_group_prefix(group.parent, NameHash::from_stem_hash(group.hash));
        let mut entries =
            decode_name_group(group, &self.table.scan(&KeyRange::with_prefix(prefix), ScanLimit::UNLIMITED));
        if let Some(overlay) = self.overlay {
            entries.retain(|entry| !overlay.contains_key(&entry.name));
            entries.extend(overlay.values().flatten().cloned());
        }
        Ok(entries)
    }
}
