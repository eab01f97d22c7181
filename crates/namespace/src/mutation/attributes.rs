//! `chmod`, `chown`, `utimensat` and changes of extended attributes.

use pandofs_crdt::{
    AccessClass, AttributeUpdate, Attributes as StoredAttributes, Call, Change, FileChange, FileKind, FileUpdate,
    Inode, Location, Operation, Plan, Stamp, Timestamp, TopologyLock, View, is_barrier,
};
use pandofs_protocol::{Attributes, Error, is_directory_inode};
use pandofs_store::{LockMode, Write};
use pandofs_transport::ShardId;

use super::content::get_next_stamp;
use super::{CallResult, Mutation};
use crate::file::File;
use crate::locks::{get_creation_lock, get_token_lock};
use crate::rows::{HeaderDelta, RowKey};
use crate::writes::write_directory_access_race;

impl Mutation<'_, '_> {
    /// Applies the update that `authorize` derives from the current attributes. `version` gets the mtime of a file.
    pub(super) fn update_attributes(
        &mut self,
        inode: Inode,
        version: Option<Timestamp>,
        authorize: impl FnOnce(FileKind, &StoredAttributes) -> Result<AttributeUpdate, Error>,
    ) -> CallResult<Attributes> {
        if !is_directory_inode(inode) {
            let file = self.lock_unrevived_file(inode)?;
            self.check_writer(file.record.get_fileset())?;
            let mut update = authorize(file.record.kind, &file.record.attributes)?
                .observe_ownership(&file.record.attributes.ownership);
            let other_version = version.filter(|version| *version != file.get_version().timestamp);
            let mtime = update.mtime.take_if(|_| other_version.is_some());
            let mut plan = match file.record.is_deleted() {
                true => self.plan_deleted_file_update(file, update),
                false => self.create_plan(&Call::SetFileAttributes { inode, update })?,
            };
            let is_loaded = |version: &Timestamp| {
                plan.files.iter().any(|each| each.inode == inode && each.after.get_version(*version).is_some())
            };
            if let Some(version) = other_version.filter(is_loaded) {
                let (stamp, update) = (get_next_stamp(&plan), AttributeUpdate { mtime, ..AttributeUpdate::default() });
                append_file_change(&mut plan, inode, stamp, |_| FileChange::SetAttributes { update, version });
            }
            self.apply_plan(&plan)?;
            self.record_kept_copies(&plan)?;
            return Ok(take_file(plan, inode).get_attributes());
        }
        // With all partitions locked, the update is newer than every mtime that they hold.
        let mut members = self.lock_members(inode)?;
        let combined = members.combine_headers();
        if !combined.is_visible() {
            return Err(Error::StaleInode.into());
        }
        self.check_writer(combined.get_fileset())?;
        let mtime_anchor = combined.attributes.mtime.get_anchor(self.service.store.site);
        let update = AttributeUpdate { mtime_anchor, ..authorize(FileKind::Directory, &combined.attributes.common)? };
        let (home, previous) =
            (self.state.shards.get_home_shard(inode), combined.attributes.common.ownership.get_value());
        if let Some(class) = update.ownership.and_then(|ownership| AccessClass::find_changed_class(previous, ownership))
        {
            self.change_access_class(members.headers[0].0, class)?;
        }
        if let Some(union) = members.union.as_ref().filter(|_| update.ownership.is_some()) {
            let key = RowKey::UnionAccessRace(union.get_representative()).encode();
            self.transaction.write(home, Write::Delete { key });
        }
        // A `chmod` that opens a union to everybody publishes the writes of its site, for which another site can have restricted it already.
        let is_public =
            update.ownership.is_some_and(|new| (new.uid, new.gid) == (previous.uid, previous.gid) && !is_barrier(new));
        let own_causes = (is_public && members.union.is_some()).then(|| self.create_first_stamp().timestamp);
        // Each member of a union gets the update, and keeps it if they separate.
        let can_widen = members.union.is_none() && self.service.store.router.network.get_protocol_gate().is_open();
        for &mut (member, ref mut header) in &mut members.headers {
            let mut update = update.clone().observe_member(&header.attributes.common.ownership, previous);
            own_causes.into_iter().for_each(|timestamp| update.lift_own_causes(timestamp));
            update.widening = update.ownership.filter(|_| can_widen).and_then(|new| header.find_widening(new));
            let plan = self.execute_call(&Call::SetDirectoryAttributes { inode: member, update })?;
            for delta in list_own_deltas(&plan, member) {
                write_directory_access_race(member, header, &delta, &mut |write| self.transaction.write(home, write));
                header.apply_delta(&delta);
            }
        }
        Ok(members.combine_headers().to_attributes(inode, members.union.as_deref()))
    }

    /// Adds the operations for [`Plan::list_files_to_track`].
    pub(super) fn track_files(&self, plan: &mut Plan) {
        if self.service.store.router.network.get_protocol_gate().is_open() {
            for inode in plan.list_files_to_track() {
                append_file_change(plan, inode, get_next_stamp(plan), |_| FileChange::Track);
            }
        }
    }

    /// Locks the name as `mkdir` does, so that no merge places another directory there meanwhile.
    fn change_access_class(&mut self, inode: Inode, class: AccessClass) -> CallResult<()> {
        if inode == Inode::ROOT {
            return Ok(());
        }
        self.lock_topology(TopologyLock::Write(inode))?;
        let placement = self.state.topology.borrow().get_placement(inode);
        let Location { parent, name } = placement.ok_or(Error::StaleInode)?.location;
        self.transaction.lock(ShardId::TOPOLOGY, get_creation_lock(parent, &name), LockMode::Exclusive)?;
        self.transaction.lock(ShardId::TOPOLOGY, get_token_lock(parent), LockMode::Shared)?;
        self.execute_call(&Call::ChangeAccessClass { inode, class }).map(drop)
    }

    /// An open handle can change the attributes of a deleted file. That changes no name, so it needs no planner. It is
    /// replicated, because a concurrent write can still revive the file.
    pub(super) fn plan_deleted_file_update(&self, File { inode, record, .. }: File, update: AttributeUpdate) -> Plan {
        let timestamp =
            Timestamp { time: self.transaction.get_timestamp(), origin: self.service.store.site, sequence: 0 };
        let files = vec![FileUpdate { inode, before: Some(record.clone()), after: record }];
        let mut plan = Plan { files, ..Plan::default() };
        append_file_update(&mut plan, inode, Stamp { timestamp, wall_time: self.now }, update);
        plan
    }
}

/// Adds to `plan`, which includes the record of `inode`, an operation that sets its attributes.
pub(super) fn append_file_update(plan: &mut Plan, inode: Inode, stamp: Stamp, update: AttributeUpdate) {
    append_file_change(plan, inode, stamp, |version| FileChange::SetAttributes { update, version });
}

/// `create_change` gets the timestamp of the head version.
pub(super) fn append_file_change(
    plan: &mut Plan,
    inode: Inode,
    stamp: Stamp,
    create_change: impl FnOnce(Timestamp) -> FileChange,
) {
    let record = &mut plan.files.iter_mut().find(|each| each.inode == inode).expect("the plan has the record").after;
    let change = create_change(record.get_head_version().expect("a stored record has a version").timestamp);
    record.apply_change(stamp, &change);
    plan.operations.push(Operation { inode, stamp, touched_parents: [None; 2], change: Change::File(change) });
}

/// The file `inode` as `plan` leaves it.
pub(super) fn take_file(plan: Plan, inode: Inode) -> File {
    let update = plan.files.into_iter().find(|update| update.inode == inode).expect("the plan changes the call's file");
    File { inode, record: update.after, is_copy: false }
}

/// What `plan` changes in the attributes of `directory`.
pub(super) fn list_own_deltas(plan: &Plan, directory: Inode) -> impl Iterator<Item = HeaderDelta> {
    plan.operations.iter().filter(move |operation| operation.inode == directory).filter_map(HeaderDelta::from_operation)
}
