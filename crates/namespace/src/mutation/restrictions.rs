//! What local transactions do for the [`Restrictions`] of merges.
//!
//! A merge publishes no restriction. It leaves an `UnpublishedRestriction` row, which the leader of that shard turns into one.

use pandofs_crdt::{
    Change, FileChange, FileUpdate, Inode, Operation, OperationContext, PathChange, Plan, Restrictions, SearchAccess,
    Stamp, Timestamp, Version, is_narrowing,
};
use pandofs_protocol::is_directory_inode;
use pandofs_runtime::codec::encode;
use pandofs_store::{Interrupt, LockMode, StoreError, VersionVector, Write};
use pandofs_transport::ShardId;

use super::attributes::append_file_change;
use super::content::get_next_stamp;
use super::{CallResult, Mutation};
use crate::file::load_partial_record;
use crate::locks::get_directory_lock;
use crate::path_changes::{CheckState, FormerAccess, PathChangeKey, lock_path_change, write_path_change};
use crate::rows::{HeaderDelta, RowKey};
use crate::search_access::write_search_access;
use crate::service::NamespaceService;

impl NamespaceService {
    /// This node must lead `shard`.
    pub(super) async fn publish_restrictions(&self, shard: ShardId) -> Result<(), StoreError> {
        for inode in self.state.list_unpublished_restrictions(shard) {
            let result = self.run_internal_mutation(shard, |mutation| mutation.publish_restrictions(inode)).await;
            self.state.get_union_checks(shard).last_timestamp.set(self.store.router.clock.generate_timestamp());
            result?;
        }
        Ok(())
    }
}

fn create_directory_operation(inode: Inode, stamp: Stamp, restrictions: &Restrictions) -> Operation {
    Operation { inode, stamp, touched_parents: [None; 2], change: Change::RestrictDirectory(restrictions.clone()) }
}

/// Adds the restrictions of the file `inode` to `plan`, which writes it. If only this site has found the race, the others must not
/// get the content first.
pub(super) fn repeat_file_restrictions(plan: &mut Plan, inode: Inode) {
    let record = plan.files.iter().find(|update| update.inode == inode).filter(|_| !plan.operations.is_empty());
    let restrictions = record.map(|update| update.after.attributes.ownership.get_restrictions());
    if let Some(restrictions) = restrictions.filter(|each| each.find_effective().is_some()).cloned() {
        append_file_change(plan, inode, get_next_stamp(plan), |_| FileChange::Restrict(restrictions));
    }
}

/// Marks the version that `plan` writes to the file `inode`, unless `writer_uid` owns that.
pub(super) fn mark_foreign_write(plan: &mut Plan, inode: Inode, writer_uid: u32) {
    let Some(FileUpdate { after, .. }) = plan.files.iter_mut().find(|update| update.inode == inode) else { return };
    if after.attributes.ownership.get_assigned_value().uid == writer_uid {
        return;
    }
    for operation in plan.operations.iter_mut().filter(|operation| operation.inode == inode) {
        if let Change::File(FileChange::Write { observed_unlinks, .. }) = &mut operation.change
            && let Some(version) = after.versions.iter_mut().find(|each| each.timestamp == operation.stamp.timestamp)
        {
            observed_unlinks.push(Version::FOREIGN_WRITER_MARK);
            version.observed_unlinks.clone_from(observed_unlinks);
        }
    }
}

impl Mutation<'_, '_> {
    /// The context with which `operation`, which is part of `plan`, is published. Stores its [`PathChange`]s.
    pub(super) fn record_operation_context(
        &mut self,
        operation: &Operation,
        plan: &Plan,
    ) -> Result<Option<OperationContext>, Interrupt> {
        if let Change::DirectoryAttributes(update) = &operation.change {
            let is_existing = ![Some(Inode::ROOT), *self.new_inode].contains(&Some(operation.inode));
            let Some(after) = update.ownership.filter(|_| is_existing) else { return Ok(None) };
            if !is_narrowing(self.lock_home_header(operation.inode, LockMode::Shared)?.get_ownership(), after) {
                return Ok(None);
            }
        }
        let context = self.create_operation_context(operation, plan);
        for change in context.iter().flat_map(|context| PathChange::list_from_operation(operation, context)) {
            let is_departure = change.former_parent.is_some();
            if !is_departure || !self.excerpt.as_ref().is_some_and(|each| each.covers_departure(change.directory)) {
                lock_path_change(self.transaction, change.directory, is_departure)?;
            }
            write_path_change(PathChangeKey::new(&change), CheckState::Unchecked, &mut |write| {
                self.transaction.write(ShardId::TOPOLOGY, write)
            });
        }
        Ok(context)
    }

    fn get_merged_vector(&self) -> VersionVector {
        let store = &self.service.store;
        store
            .router
            .layout
            .list_sites()
            .map(|site| (site, store.shards.get_merged_timestamp(self.shard, site)))
            .collect()
    }

    /// Keeps the `SearchAccess` row of the directory of `operation` valid, and stores its [`FormerAccess`]. `delta` is that of the operation.
    pub(super) fn update_search_access(&mut self, operation: &Operation, delta: &HeaderDelta) -> Result<(), Interrupt> {
        let directory = operation.inode;
        let Some(register) = delta.get_ownership() else { return Ok(()) };
        let is_creation = Some(directory) == *self.new_inode
            && matches!(&operation.change, Change::DirectoryAttributes(update) if update.observed_ownership.is_none());
        if !is_creation {
            let horizon = self.state.get_stable_timestamps(self.shard).horizon;
            let before = &self.lock_home_header(directory, LockMode::Exclusive)?.attributes.common.ownership;
            let mut after = before.clone();
            after.merge(register);
            let (assigned, new_assigned) = (before.get_assigned_value(), after.get_assigned_value());
            // A new owner or group can pass the barrier that another site sets meanwhile.
            let has_new_ids = (assigned.uid, assigned.gid) != (new_assigned.uid, new_assigned.gid);
            let is_changed = SearchAccess::from_register(before) != SearchAccess::from_register(&after)
                || is_narrowing(assigned, new_assigned);
            if !is_changed && !has_new_ids {
                return Ok(());
            }
            let former_access = FormerAccess {
                ownership: before.get_value(),
                is_opening: has_new_ids || is_narrowing(after.get_value(), before.get_value()),
                assigned,
                unstable_calls: before.list_unstable_calls(horizon).collect(),
            };
            let directory_lock =
                self.transaction.lock(ShardId::TOPOLOGY, get_directory_lock(directory), LockMode::Shared);
            lock_path_change(self.transaction, directory, false).and(directory_lock)?;
            if self.service.store.router.network.get_protocol_gate().is_open() {
                let key = RowKey::FormerAccess { timestamp: operation.stamp.timestamp, directory }.encode();
                self.transaction.write(ShardId::TOPOLOGY, Write::Put { key, value: encode(&former_access) });
            }
        }
        if directory == Inode::ROOT {
            return Ok(());
        }
        let access = is_creation.then(|| SearchAccess::from_register(register));
        write_search_access(directory, access, &mut |write| self.transaction.write(ShardId::TOPOLOGY, write));
        Ok(())
    }

    fn create_operation_context(&self, operation: &Operation, plan: &Plan) -> Option<OperationContext> {
        let (timestamp, get_merged) = (operation.stamp.timestamp, || self.get_merged_vector());
        match &operation.change {
            Change::File(change) => {
                let update = plan.files.iter().find(|update| update.inode == operation.inode)?;
                let context = OperationContext::from_file_change(timestamp, change, &update.after, get_merged)?;
                if !matches!(change, FileChange::Write { .. }) {
                    return Some(context);
                }
                // Only a change of access that follows the write in its transaction has not reached the other sites with it.
                let is_later_change = |other: &Operation| {
                    other.inode == operation.inode
                        && other.stamp.timestamp > timestamp
                        && matches!(other.change, Change::File(FileChange::SetAttributes { .. }))
                };
                let before = update.before.as_ref().filter(|_| plan.operations.iter().any(is_later_change));
                Some(context.with_ownership(before.unwrap_or(&update.after).attributes.ownership.get_value()))
            }
            Change::Directory(change) => {
                let (_, record) = plan.directories.iter().find(|(inode, _)| *inode == operation.inode)?;
                let mut context = OperationContext::from_directory_change(timestamp, change, record, get_merged)?;
                // A popped directory gets no excerpt, so only the topology leader places one.
                if self.shard == ShardId::TOPOLOGY {
                    let relocations = self.state.topology.borrow().list_pop_relocations(operation.inode);
                    context.parents.extend(relocations.into_iter().flat_map(|relocation| relocation.sources));
                }
                Some(context)
            }
            Change::DirectoryAttributes(_) => {
                Some(OperationContext { merged: get_merged(), ..OperationContext::default() })
            }
            _ => None,
        }
    }

    /// Adds to `plan` the restrictions of each directory that it places. A site that merges the placement together with a cycle
    /// finds nothing popped, so it must not get the placement first.
    pub(super) fn repeat_restrictions(&mut self, plan: &mut Plan) -> CallResult<()> {
        for index in 0..plan.operations.len() {
            let Operation { inode, change: Change::Directory(ref change), .. } = plan.operations[index] else {
                continue;
            };
            if change.placement.is_some() && Some(inode) != *self.new_inode {
                let header = self.lock_home_header(inode, LockMode::Shared)?;
                let restrictions = header.attributes.common.ownership.get_restrictions();
                if restrictions.find_effective().is_some() {
                    plan.operations.push(create_directory_operation(inode, get_next_stamp(plan), restrictions));
                }
            }
        }
        Ok(())
    }

    /// Publishes nothing if `inode` has been purged.
    fn publish_restrictions(&mut self, inode: Inode) -> CallResult<()> {
        let mut plan = Plan::default();
        if is_directory_inode(inode) {
            let (_, header) = self.lock_all_partitions(inode)?;
            let restrictions = header.attributes.common.ownership.get_restrictions();
            if !restrictions.is_empty() {
                plan.operations.push(create_directory_operation(inode, self.create_first_stamp(), restrictions));
            }
        } else if let Some(record) = load_partial_record(inode, &mut (&mut *self.transaction, self.shard))? {
            let change = FileChange::Restrict(record.attributes.ownership.get_restrictions().clone());
            plan.files.push(FileUpdate { inode, before: Some(record.clone()), after: record });
            append_file_change(&mut plan, inode, self.create_first_stamp(), |_| change);
        }
        self.transaction.write(self.shard, Write::Delete { key: RowKey::UnpublishedRestriction(inode).encode() });
        Ok(self.apply_plan(&plan)?)
    }

    /// The stamp of the transaction's first operation. Requires the lock of its record.
    pub(super) fn create_first_stamp(&self) -> Stamp {
        let (time, origin) = (self.transaction.get_timestamp(), self.service.store.site);
        Stamp { timestamp: Timestamp { time, origin, sequence: Timestamp::FIRST_SEQUENCE }, wall_time: self.now }
    }
}
