//! Steps 1 and 3 of a merge on a data shard: names are assigned, and headers updated.

use std::collections::BTreeMap;
use std::convert::Infallible;

use pandofs_crdt::{
    ClaimChange, DirectoryState, Entry, EntryChange, EntrySource, Inode, Location, Name, NameGroup, update_entries,
};
use pandofs_engine::{KeyRange, ScanLimit, Table};
use pandofs_protocol::NameHash;
use pandofs_runtime::{HashMap, HashSet, probe};
use pandofs_store::{JobAborted, JobStep, LockMode};

use super::REPORTING_STEP;
use super::message::{Outbox, take_messages};
use crate::application::NodeState;
use crate::locks::{get_group_lock, get_header_lock};
use crate::rows::{Header, HeaderDelta, RowKey, decode_entry, decode_name_group, ranges};
use crate::writes::{write_entry, write_header};

/// What one step does to one directory partition.
#[derive(Default)]
struct PartitionWork {
    delta: HeaderDelta,
    claim_changes: Vec<ClaimChange>,
    is_announced: bool,
}

/// `entry_changes` holds the changes of the earlier step on entry, and those of this step on return.
pub(super) async fn apply_messages(
    state: &NodeState,
    step: &mut JobStep,
    entry_changes: &mut Vec<EntryChange>,
    outbox: &mut Outbox<'_>,
) -> Result<(), JobAborted> {
    let partitions = collect_work(step).await?;
    let overlay = create_overlay(std::mem::take(entry_changes), &partitions);
    for (directory, PartitionWork { mut delta, mut claim_changes, is_announced }) in partitions {
        let mode = if is_announced || delta.is_exclusive() { LockMode::Exclusive } else { LockMode::Shared };
        step.lock(get_header_lock(directory), mode).await?;
        let needs_report = step.index == REPORTING_STEP
            && (is_announced
                || !claim_changes.is_empty() && read_header(step, directory).state != DirectoryState::Live);
        if needs_report {
            step.lock(get_header_lock(directory), LockMode::Exclusive).await?;
        }
        claim_changes.sort_by_cached_key(get_group);
        for group_changes in claim_changes.chunk_by(|left, right| get_group(left) == get_group(right)) {
            let group = get_group(&group_changes[0]);
            step.lock(get_group_lock(directory, NameHash::from_stem_hash(group.hash)), LockMode::Exclusive).await?;
            let mut source = MergedEntries { table: step.get_table(), overlay: overlay.get(&group) };
            let Ok(changes) = update_entries(&mut source, group_changes, &state.site_names);
            for EntryChange { before, after, .. } in &changes {
                delta.file_count += write_entry(before.as_ref(), after.as_ref(), &mut |write| step.write(write));
            }
            entry_changes.extend(changes);
        }
        if needs_report {
            outbox.add_report(directory, read_header(step, directory).file_count as i64 + delta.file_count > 0);
        }
        delta.set_xattr_horizon(|| state.get_stable_timestamps(outbox.shard).horizon);
        write_header(directory, &delta, &mut |write| step.write(write));
        let can_grow = delta.file_count + delta.subdirectory_count > 0;
        if can_grow && let Some(write) = state.request_split(directory, &read_header(step, directory), &delta) {
            step.write(write);
        }
    }
    Ok(())
}

async fn collect_work(step: &mut JobStep) -> Result<HashMap<Inode, PartitionWork>, JobAborted> {
    let mut partitions: HashMap<Inode, PartitionWork> = HashMap::default();
    for (_, message) in take_messages(step) {
        for change in message.claims {
            step.yield_if_due().await?;
            partitions.entry(change.get_claim().location.parent).or_default().claim_changes.push(change);
        }
        for (directory, delta) in message.headers {
            partitions.entry(directory).or_default().delta.merge(delta);
        }
        for directory in message.announced {
            partitions.entry(directory).or_default().is_announced = true;
        }
    }
    Ok(partitions)
}

fn get_group(change: &ClaimChange) -> NameGroup {
    change.get_claim().location.get_group()
}

fn read_header(step: &JobStep, directory: Inode) -> Header {
    Header::decode(directory, step.get_table().get(&RowKey::Header(directory).encode()).as_deref())
}

/// The uncommitted entries of one name group. `None` is a removed entry.
type GroupOverlay = BTreeMap<Name, Option<Entry>>;

/// Keeps those of `changes` that belong to a name group that `partitions` changes again.
fn create_overlay(
    changes: Vec<EntryChange>,
    partitions: &HashMap<Inode, PartitionWork>,
) -> HashMap<NameGroup, GroupOverlay> {
    let mut overlay: HashMap<NameGroup, GroupOverlay> = HashMap::default();
    if changes.is_empty() {
        return overlay;
    }
    let groups: HashSet<_> = partitions.values().flat_map(|work| &work.claim_changes).map(get_group).collect();
    for EntryChange { location, after, .. } in changes {
        let group = location.get_group();
        if groups.contains(&group) {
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
}

impl EntrySource for MergedEntries<'_> {
    type Error = Infallible;

    fn read_entry(&mut self, location: &Location) -> Result<Option<Entry>, Infallible> {
        if let Some(entry) = self.overlay.and_then(|overlay| overlay.get(&location.name)) {
            return Ok(entry.clone());
        }
        let value = self.table.get(&RowKey::Entry(location.clone()).encode());
        Ok(value.map(|value| decode_entry(location.clone(), &value)))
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
