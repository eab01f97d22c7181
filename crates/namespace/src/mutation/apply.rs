//! Turns a plan into the writes and stream items of its transaction.

use pandofs_crdt::{
    Collision, CollisionChange, DirectoryState, EntryChange, FileUpdate, Inode, ListingChange, Plan, Stamp, Timestamp,
    UnionChange,
};
use pandofs_protocol::NameHash;
use pandofs_store::{Interrupt, LockMode, Write};
use pandofs_transport::ShardId;
use smallvec::SmallVec;

use super::Mutation;
use super::view::LockedHeader;
use crate::locks::get_file_lock;
use crate::rows::{Counts, HeaderDelta};
use crate::snapshots::former_names::TrackedState;
use crate::stream::publish_operation;
use crate::union::successors::write_successor;
use crate::writes::{
    FileSummary, FileTotals, write_collision, write_counts, write_directory, write_entry, write_file, write_header,
    write_union,
};

/// By directory and shard. Most calls change one or two headers.
#[derive(Default)]
pub(super) struct HeaderDeltas(SmallVec<[((Inode, ShardId), HeaderDelta); 4]>);

impl HeaderDeltas {
    pub fn get_delta(&mut self, directory: Inode, shard: ShardId) -> &mut HeaderDelta {
        let index = self.0.binary_search_by_key(&(directory, shard), |(key, _)| *key).unwrap_or_else(|index| {
            self.0.insert(index, ((directory, shard), HeaderDelta::default()));
            index
        });
        &mut self.0[index].1
    }
}

impl Mutation<'_, '_> {
    pub(super) fn apply_plan(&mut self, plan: &Plan) -> Result<(), Interrupt> {
        self.apply_commit_plan(plan, false)
    }

    pub(super) fn apply_commit_plan(&mut self, plan: &Plan, is_rewrite: bool) -> Result<(), Interrupt> {
        let mut deltas = HeaderDeltas::default();
        for update in &plan.files {
            self.apply_file_update(update)?;
        }
        for change in &plan.entries {
            self.apply_entry_change(change, &mut deltas)?;
        }
        self.write_vacated_names(plan)?;
        for change in &plan.collisions {
            let (CollisionChange::Remove(Collision { location, .. })
            | CollisionChange::Set(Collision { location, .. })) = change;
            let shard = self.lock_partition(location.parent, NameHash::compute(&location.name))?.shard;
            write_collision(change.clone(), &mut |write| self.transaction.write(shard, write));
        }
        for change in &plan.unions {
            self.apply_union_change(change, plan)?;
        }
        for change in &plan.states {
            self.add_header_delta(change.inode, HeaderDelta::from_state(change.after), &mut deltas)?;
        }
        for operation in &plan.operations {
            let mut annotations = self.track_rewrite(operation, plan, is_rewrite, &mut deltas)?;
            for parent in operation.list_touched_parents() {
                annotations.listing_changes.push(self.add_touch(
                    parent,
                    operation.stamp,
                    &plan.entries,
                    &mut deltas,
                )?);
            }
            if let Some(delta) = HeaderDelta::from_operation(operation) {
                self.update_search_access(operation, &delta)?;
                self.add_header_delta(operation.inode, delta, &mut deltas)?;
            }
            annotations.context = self.record_operation_context(operation, plan)?;
            publish_operation(self.transaction, self.state.shards, operation, &annotations, &plan.files, is_rewrite);
        }
        for &mut ((directory, shard), ref mut delta) in &mut deltas.0 {
            delta.set_xattr_horizon(|| self.state.get_stable_timestamps(self.shard).horizon);
            write_header(directory, delta, Some(directory) != *self.new_inode, &mut |write| {
                self.transaction.write(shard, write)
            });
            let locked = self.headers.iter().find(|each| (each.directory, each.shard) == (directory, shard));
            if let Some(write) = locked.and_then(|locked| self.state.request_split(directory, &locked.header, delta)) {
                self.transaction.write(shard, write);
            }
        }
        let new_record_count = plan.directories.iter().filter(|(inode, _)| Some(*inode) == *self.new_inode).count();
        let write = &mut |write: Write<&[u8]>| self.transaction.write(ShardId::TOPOLOGY, write);
        plan.directories.iter().for_each(|(inode, record)| write_directory(*inode, record, write));
        write_counts(Counts::from_state_changes(new_record_count, &plan.states), write);
        Ok(())
    }

    fn apply_union_change(
        &mut self,
        UnionChange { inode, before, after }: &UnionChange,
        plan: &Plan,
    ) -> Result<(), Interrupt> {
        let is_deleted =
            |member| plan.states.iter().any(|each| (each.inode, each.after) == (member, DirectoryState::Deleted));
        let timestamp = self.transaction.get_timestamp();
        for shard in self.lock_all_partitions(*inode)?.0.into_iter().chain([ShardId::TOPOLOGY]) {
            let write = &mut |write: Write<&[u8]>| self.transaction.write(shard, write);
            write_union(shard, *inode, after.as_deref(), write);
            if let Some(before) = before.as_ref().filter(|_| shard != ShardId::TOPOLOGY) {
                write_successor(*inode, before, timestamp, is_deleted, write);
            }
        }
        Ok(())
    }

    fn apply_file_update(&mut self, FileUpdate { inode, before, after }: &FileUpdate) -> Result<(), Interrupt> {
        let shard = self.state.shards.get_home_shard(*inode);
        if Some(*inode) == *self.new_inode {
            self.transaction.lock(shard, get_file_lock(*inode), LockMode::Exclusive)?;
        }
        let timestamp =
            Timestamp { time: self.transaction.get_timestamp(), origin: self.service.store.site, sequence: 0 };
        let mut totals = FileTotals::new(timestamp.time);
        let write = &mut |write: Write<&[u8]>| self.transaction.write(shard, write);
        let copies = write_file(*inode, before.as_ref().map(FileSummary::new), after, &mut totals, write);
        totals.write_rows(write);
        before.as_ref().map(TrackedState::new).unwrap_or_default().write_losses(after, timestamp, write);
        let results =
            copies.into_iter().map(|copy| self.transaction.lock(shard, get_file_lock(copy), LockMode::Exclusive));
        results.fold(Ok(()), Result::and)
    }

    fn apply_entry_change(&mut self, change: &EntryChange, deltas: &mut HeaderDeltas) -> Result<(), Interrupt> {
        let (parent, before, after) = (change.location.parent, change.before.as_ref(), change.after.as_ref());
        let shard = self.lock_partition(parent, NameHash::compute(&change.location.name))?.shard;
        self.has_revived_link |= after.is_some_and(|entry| entry.claim.is_revived);
        let delta = deltas.get_delta(parent, shard);
        delta.file_count += write_entry(before, after, &mut |write| self.transaction.write(shard, write));
        delta.listing.mtime.apply_entry_change(change);
        let [was_directory, is_directory] =
            [before, after].map(|entry| entry.is_some_and(|each| each.claim.is_directory()));
        let subdirectory_count = i64::from(is_directory) - i64::from(was_directory);
        if subdirectory_count != 0 {
            self.add_header_delta(parent, HeaderDelta { subdirectory_count, ..HeaderDelta::default() }, deltas)?;
        }
        Ok(())
    }

    /// Any partition can take the new mtime, so it goes to one that is locked already.
    fn add_touch(
        &mut self,
        directory: Inode,
        stamp: Stamp,
        entries: &[EntryChange],
        deltas: &mut HeaderDeltas,
    ) -> Result<ListingChange, Interrupt> {
        if self.headers.iter().all(|each| each.directory != directory) {
            self.lock_home_header(directory, LockMode::Shared)?;
        }
        let LockedHeader { shard, header, .. } =
            self.headers.iter().find(|each| each.directory == directory).expect("a partition is locked");
        let changed = entries.iter().filter(|each| each.location.parent == directory);
        let (mtime, site) = (Some(&header.attributes.mtime).filter(|_| !header.is_split), stamp.timestamp.origin);
        let change = ListingChange {
            entry_digest: changed.fold(0, |sum, each| sum.wrapping_add(each.get_digest_change())),
            // A partition has only part of the digest. With constants, the offset changes little between calls.
            anchor: mtime.map_or(0, |mtime| mtime.get_anchor(site)),
            operation_count: mtime.map_or(0, |mtime| mtime.get_operation_count(site)),
        };
        deltas.get_delta(directory, *shard).merge(HeaderDelta::from_touch(stamp, Some(change)));
        Ok(change)
    }

    /// Adds `delta` to the home partition, and to the others what they keep a copy of.
    fn add_header_delta(
        &mut self,
        directory: Inode,
        delta: HeaderDelta,
        deltas: &mut HeaderDeltas,
    ) -> Result<(), Interrupt> {
        if delta.is_exclusive() {
            for shard in self.lock_all_partitions(directory)?.0.into_iter().skip(1) {
                deltas.get_delta(directory, shard).merge(delta.to_partition_copy());
            }
        } else {
            self.lock_home_header(directory, LockMode::Shared)?;
        }
        deltas.get_delta(directory, self.state.shards.get_home_shard(directory)).merge(delta);
        Ok(())
    }
}
