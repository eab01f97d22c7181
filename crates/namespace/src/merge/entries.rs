//! Steps 1 and 3 of a merge on a data shard: names are assigned, and headers updated.
//!
//! Step 1 can run twice, each time with the messages of some shards. Names depend only on the final claims, so the result is the same.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_crdt::{ClaimChange, EntryChange, Inode, NameGroup, Stamp, Union, sort_claim_changes, update_group};
use pandofs_protocol::NameHash;
use pandofs_runtime::HashMap;
use pandofs_storage::KeyRange;
use pandofs_store::{JobAborted, JobStep, LockId, LockMode, LockSet, Row, WriteBatch};
use pandofs_transport::ShardId;

use super::REPORTING_STEP;
use super::entry_source::{GroupedChange, MergedEntries, Overlay, StoredEntry};
use super::message::{Message, Outbox, UnionUpdate};
use super::unions;
use crate::application::NodeState;
use crate::collection::directories::delete_partitions;
use crate::locks::{get_group_lock, get_header_lock};
use crate::name_groups::{MAX_INLINE_GROUP_SIZE, scan_name_group};
use crate::rows::{Header, HeaderDelta, RowKey};
use crate::union::scan::request_access_scan;
use crate::writes::{write_directory_access_race, write_entry, write_header};

/// A merge checks the size of a directory about this many times while it grows to the size at which it is split.
const SIZE_CHECK_COUNT: u64 = 64;

/// What one step does to one directory partition.
#[derive(Default)]
struct PartitionWork {
    delta: HeaderDelta,
    has_file_changes: bool,
    needs_report: bool,
    needs_size_check: bool,
    /// The committed header, if [`Self::needs_header`].
    header: Option<Box<Header>>,
}

impl PartitionWork {
    fn get_lock_mode(&self) -> LockMode {
        // A read of extended attributes waits only for an exclusive holder.
        let changes_xattrs = self.delta.attributes.as_ref().is_some_and(|each| each.common.has_xattr_registers());
        if self.needs_report || self.delta.is_exclusive() || changes_xattrs {
            LockMode::Exclusive
        } else {
            LockMode::Shared
        }
    }

    fn needs_header(&self) -> bool {
        self.needs_report || self.needs_size_check || self.delta.get_ownership().is_some()
    }

    /// Whether the delta can be written without any state of the shard.
    fn is_blind_write(&self) -> bool {
        !self.needs_report && !self.needs_size_check && self.delta.state.is_none() && self.delta.attributes.is_none()
    }
}

/// The messages of one step, and the writes that have followed from them so far.
#[derive(Default)]
struct Work {
    partitions: HashMap<Inode, PartitionWork>,
    changes: Vec<GroupedChange>,
    /// The committed entry at the literal name of each of `changes`.
    stored: Vec<StoredEntry>,
    overlay: Overlay,
    writes: WriteBatch,
    /// As in [`Progress`].
    file_counts: HashMap<Inode, i64>,
    /// The time of the merge at this site.
    stamp: Stamp,
    union_updates: Vec<UnionUpdate>,
    purged: Vec<Inode>,
    /// The committed union of each of `partitions` that has one.
    unions: HashMap<Inode, Arc<Union>>,
    /// The changes to the entries of those, by representative.
    member_changes: BTreeMap<Inode, (Arc<Union>, Vec<EntryChange>)>,
}

/// What a job has done to the entries and headers of one shard, which its later steps read on top of the committed rows.
#[derive(Default)]
pub(super) struct Progress {
    pub writes: WriteBatch,
    /// The changes of [`Header::file_count`].
    file_counts: HashMap<Inode, i64>,
}

/// What the event loop must do for a [`Work`].
#[derive(Default)]
struct Accesses {
    locks: LockSet,
    /// Each added claim's index in [`Work::changes`], and the key of its entry.
    additions: (Vec<usize>, Vec<Bytes>),
    /// Each removed claim's index.
    removals: Vec<(usize, NameGroup)>,
}

/// What the keys of [`Work::list_reads`] are read for.
struct Reads {
    /// The index in [`Work::changes`] for each of the first keys.
    change_indexes: Vec<usize>,
    /// The directory for each of the others, which are those of headers.
    directories: Vec<Inode>,
}

pub(super) async fn apply_messages(
    state: &NodeState,
    shard: ShardId,
    step: &mut JobStep,
    Progress { writes: earlier_writes, file_counts }: Progress,
) -> Result<Progress, JobAborted> {
    let (messages, site_names) = (mem::take(&mut step.messages), state.site_names.clone());
    let check_interval = (state.get_split_threshold() / SIZE_CHECK_COUNT).max(1);
    let plan = move || {
        let work = Work { file_counts, ..Work::new(messages, &earlier_writes, check_interval) };
        (work.list_accesses(), work, earlier_writes)
    };
    let (mut accesses, mut work, mut all_writes) = step.run_computation(plan).await?;
    let mut member_locks = Vec::new();
    work.add_unions(state, shard, step, &mut member_locks).await?;
    step.request_locks(mem::take(&mut accesses.locks))?;
    step.lock_all(member_locks).await?;
    if step.index == REPORTING_STEP {
        lock_inactive_partitions(state, shard, step, &mut work).await?;
    }
    let (reads, keys) = work.list_reads(state, shard, accesses);
    work.stamp = state.create_stamp(step.generate_timestamp());
    let apply = move |values| {
        work.store_rows(reads, values);
        work.update_prefetched_groups(&site_names);
        for (directory, PartitionWork { delta, .. }) in work.partitions.extract_if(|_, each| each.is_blind_write()) {
            write_header(directory, &delta, false, &mut |write| work.writes.push(write));
        }
        work
    };
    let mut work = step.compute_from_rows([(keys, apply)]).await?.remove(0);
    let (changes, stored) = (mem::take(&mut work.changes), mem::take(&mut work.stored));
    for (changes, stored) in split_groups(&changes, &stored) {
        work = update_scanned_group(state, step, work, changes, stored).await?;
    }
    write_headers(state, shard, step, work.partitions, &work.file_counts, &mut work.writes).await?;
    step.write_all(work.writes.clone());
    all_writes.append(work.writes);
    unions::write_collisions(step, work.member_changes, &all_writes).await?;
    unions::apply_updates(state, shard, step, work.union_updates, &all_writes).await?;
    delete_partitions(state, shard, step, &work.purged).await?;
    Ok(Progress { writes: all_writes, file_counts: work.file_counts })
}

/// Reads the whole name group of `changes`, which has no limit on its size.
async fn update_scanned_group(
    state: &NodeState,
    step: &mut JobStep,
    mut work: Work,
    changes: &[GroupedChange],
    stored: &[StoredEntry],
) -> Result<Work, JobAborted> {
    let NameGroup { parent, hash } = changes[0].0;
    let scan = async |range: &KeyRange, limit| {
        step.yield_if_slice_ended().await?;
        Ok(step.get_table().scan(range, limit))
    };
    let rows = scan_name_group(parent, NameHash::from_stem_hash(hash), scan).await?;
    if rows.len() > MAX_INLINE_GROUP_SIZE {
        step.offload_computations()?;
        let (changes, stored, site_names) = (changes.to_vec(), stored.to_vec(), state.site_names.clone());
        let update = move || {
            work.try_update_group(&changes, &stored, Some(&rows), &site_names);
            work
        };
        return step.run_computation(update).await;
    }
    work.try_update_group(changes, stored, Some(&rows), &state.site_names);
    Ok(work)
}

impl Work {
    fn new(messages: Vec<(ShardId, Bytes)>, earlier_writes: &WriteBatch, check_interval: u64) -> Self {
        let change_count = messages.iter().map(|(_, message)| Message::peek_claim_change_count(message)).sum();
        let mut work = Self { changes: Vec::with_capacity(change_count), ..Self::default() };
        for (_, message) in messages {
            let message = Message::decode(
                &message,
                |change| work.changes.push((change.get_claim().location.get_group(), change)),
                |(directory, delta)| work.partitions.entry(directory).or_default().delta.merge(delta),
            );
            work.union_updates.extend(message.unions);
            work.purged.extend(message.purged);
            for directory in message.announced {
                work.partitions.entry(directory).or_default().needs_report = true;
            }
        }
        sort_claim_changes(&mut work.changes);
        for (group, change) in &work.changes {
            let partition = work.partitions.entry(group.parent).or_default();
            partition.has_file_changes |= !change.get_claim().is_directory();
            // The hash of the group would be equal for all names with one long prefix.
            partition.needs_size_check |= matches!(change, ClaimChange::Add(claim)
                if NameHash::compute(&claim.location.name).0.is_multiple_of(check_interval));
        }
        work.overlay = Overlay::new(earlier_writes, &work.changes);
        work
    }

    fn list_accesses(&self) -> Accesses {
        let mut accesses = Accesses::default();
        let mut locks = Vec::with_capacity(self.partitions.len() + self.changes.len());
        for (&directory, partition) in &self.partitions {
            locks.push((get_header_lock(directory), partition.get_lock_mode()));
        }
        for (index, (group, change)) in self.changes.iter().enumerate() {
            let lock = get_group_lock(group.parent, NameHash::from_stem_hash(group.hash));
            locks.push((lock, LockMode::Exclusive));
            match change {
                ClaimChange::Add(_) => accesses.additions.extend([(index, encode_entry_key(change))]),
                ClaimChange::Remove(_) => accesses.removals.push((index, *group)),
            }
        }
        Accesses { locks: LockSet::from_iter(locks), ..accesses }
    }

    /// Finds the unions, and adds the locks of their other members. Until the merge holds those, a union can only shrink.
    async fn add_unions(
        &mut self,
        state: &NodeState,
        shard: ShardId,
        step: &mut JobStep,
        locks: &mut Vec<(LockId, LockMode)>,
    ) -> Result<(), JobAborted> {
        for (&directory, partition) in &self.partitions {
            step.yield_if_due().await?;
            let Some(union) = state.get_union(shard, directory) else { continue };
            locks.extend(union.members.iter().map(|&member| (get_header_lock(member), partition.get_lock_mode())));
            self.unions.insert(directory, union);
        }
        for (group, _) in self.changes.iter().take_while(|_| !self.unions.is_empty()) {
            step.yield_if_due().await?;
            let members = self.unions.get(&group.parent).into_iter().flat_map(|union| &union.members);
            let hash = NameHash::from_stem_hash(group.hash);
            locks.extend(members.map(|&member| (get_group_lock(member, hash), LockMode::Exclusive)));
        }
        Ok(())
    }

    /// The job must hold all its locks.
    fn list_reads(&self, state: &NodeState, shard: ShardId, accesses: Accesses) -> (Reads, Vec<Bytes>) {
        let Accesses { additions: (mut change_indexes, mut keys), removals, .. } = accesses;
        for (index, _) in removals.into_iter().filter(|&(_, group)| state.may_have_conflicts(shard, group)) {
            change_indexes.push(index);
            keys.push(encode_entry_key(&self.changes[index].1));
        }
        let partitions = self.partitions.iter().filter(|(_, partition)| partition.needs_header());
        let mut directories = Vec::from_iter(partitions.map(|(&directory, _)| directory));
        directories.sort_unstable();
        keys.extend(directories.iter().map(|&directory| RowKey::Header(directory).encode()));
        (Reads { change_indexes, directories }, keys)
    }

    fn store_rows(&mut self, Reads { change_indexes, directories }: Reads, values: Vec<Option<Bytes>>) {
        let mut values = values.into_iter();
        self.stored = vec![StoredEntry::RemovedClaim; self.changes.len()];
        for (index, value) in change_indexes.into_iter().zip(values.by_ref()) {
            self.stored[index] = StoredEntry::Row(value);
        }
        for (directory, value) in directories.into_iter().zip(values) {
            self.partitions.entry(directory).or_default().header =
                Some(Header::decode(directory, value.as_deref()).into());
        }
    }

    /// Keeps only the changes of the groups that have to be scanned.
    fn update_prefetched_groups(&mut self, site_names: &[String]) {
        let (changes, stored) = (mem::take(&mut self.changes), mem::take(&mut self.stored));
        for (changes, stored) in split_groups(&changes, &stored) {
            if !self.try_update_group(changes, stored, None, site_names) {
                self.changes.extend_from_slice(changes);
                self.stored.extend_from_slice(stored);
            }
        }
    }

    /// Fails only without the `rows` of the group.
    fn try_update_group(
        &mut self,
        changes: &[GroupedChange],
        stored: &[StoredEntry],
        rows: Option<&[Row]>,
        site_names: &[String],
    ) -> bool {
        let (group, mut entry_changes) = (changes[0].0, Vec::with_capacity(1));
        let mut source = MergedEntries { rows, overlay: self.overlay.get_group(group), changes, stored };
        if update_group(&mut source, changes, site_names, &mut entry_changes).is_err() {
            return false;
        }
        let delta = &mut self.partitions.entry(group.parent).or_default().delta;
        let file_count = delta.file_count;
        for change @ EntryChange { before, after, .. } in &entry_changes {
            delta.listing.mtime.apply_entry_change(change);
            if before.as_ref().map(|entry| entry.claim.inode) != after.as_ref().map(|entry| entry.claim.inode) {
                delta.listing.record_merge(self.stamp);
            }
            delta.file_count += write_entry(before.as_ref(), after.as_ref(), &mut |write| self.writes.push(write));
        }
        if delta.file_count != file_count {
            *self.file_counts.entry(group.parent).or_default() += delta.file_count - file_count;
        }
        if let Some(union) = self.unions.get(&group.parent) {
            let (_, changes) =
                self.member_changes.entry(union.get_representative()).or_insert((union.clone(), Vec::new()));
            changes.extend(entry_changes);
        }
        true
    }
}

fn split_groups<'a>(
    changes: &'a [GroupedChange],
    mut stored: &'a [StoredEntry],
) -> impl Iterator<Item = (&'a [GroupedChange], &'a [StoredEntry])> {
    let groups = changes.chunk_by(|left, right| left.0 == right.0);
    groups.map(move |changes| (changes, stored.split_off(..changes.len()).expect("each change has a stored entry")))
}

fn encode_entry_key(change: &ClaimChange) -> Bytes {
    RowKey::Entry(change.get_claim().location.clone()).encode()
}

/// A partition that is not live is reported on, like an announced one, if its files change.
async fn lock_inactive_partitions(
    state: &NodeState,
    shard: ShardId,
    step: &mut JobStep,
    work: &mut Work,
) -> Result<(), JobAborted> {
    let mut locks = Vec::new();
    for (&directory, work) in &mut work.partitions {
        if work.has_file_changes && state.is_inactive(shard, directory) {
            work.needs_report = true;
            locks.push((get_header_lock(directory), LockMode::Exclusive));
        }
    }
    step.lock_all(locks).await
}

async fn write_headers(
    state: &NodeState,
    shard: ShardId,
    step: &mut JobStep,
    partitions: HashMap<Inode, PartitionWork>,
    file_counts: &HashMap<Inode, i64>,
    writes: &mut WriteBatch,
) -> Result<(), JobAborted> {
    let mut outbox = Outbox::new(state, shard);
    for (directory, PartitionWork { mut delta, needs_report, needs_size_check, header, .. }) in partitions {
        step.yield_if_due().await?;
        let get_header = || header.as_deref().expect("the header was read");
        if needs_report {
            let added_count = file_counts.get(&directory).copied().unwrap_or(0);
            outbox.add_report(directory, get_header().file_count as i64 + added_count > 0);
        }
        if delta.get_ownership().is_some() && shard == state.shards.get_home_shard(directory) {
            write_directory_access_race(directory, get_header(), &delta, &mut |write| step.write(write));
            state.get_union(shard, directory).inspect(|union| request_access_scan(state, shard, step, union));
        }
        delta.set_xattr_horizon(|| state.get_stable_timestamps(shard).horizon);
        let is_inactive = delta.state.is_some() && state.is_inactive(shard, directory);
        write_header(directory, &delta, is_inactive, &mut |write| writes.push(write));
        if needs_size_check && let Some(write) = state.request_split(directory, get_header(), &delta) {
            step.write(write);
        }
    }
    step.send_all(outbox.encode_messages());
    Ok(())
}
