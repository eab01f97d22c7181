//! Gives a new inode to a file that another site deleted while it was open here. See [`crate::revival`].
//!
//! The result is that of a write which races the delete. So the path and the attributes come from the deleted records, and
//! the writer needs no permission on any directory. If a record is purged, only the file's owner gets access.

use std::ops::ControlFlow;

use pandofs_crdt::{
    AccessClass, AttributeUpdate, Call, Content, DirectoryState, FileChange, FileKind, FileRecord, FileUpdate, Inode,
    Location, Name, Ownership, Plan, TopologyLock, View, format_conflict_name,
};
use pandofs_protocol::{Commit, CommitOutcome, Error, NewContent, PurgedFile, Revive};
use pandofs_runtime::codec::encode;
use pandofs_store::{LockMode, Write};

use super::attributes::{append_file_change, append_file_update, take_file};
use super::content::{get_next_stamp, validate_manifest};
use super::{CallResult, Mutation};
use crate::file::File;
use crate::file_locks::FileLocks;
use crate::lineage::Lineage;
use crate::permissions::resolve_time;
use crate::revival::Revival;
use crate::rows::RowKey;
use crate::service::Failure;

const OWNER_PERMISSIONS: u32 = 0o700;
/// Each deleted ancestor takes a call, which reads all the others. A path with more counts as unknown.
const MAX_DELETED_ANCESTOR_COUNT: usize = 64;

struct DeletedDirectory {
    inode: Inode,
    name: Name,
    ownership: Ownership,
}

/// The location and the ownership of the file `inode` if its ancestors are unknown.
fn get_recovery_target(inode: Inode, ownership: Ownership) -> (Location, Ownership) {
    let location = Location::new(Inode::ROOT, format!("recovered-{inode}"));
    (location, Ownership { mode: ownership.mode & OWNER_PERMISSIONS, ..ownership })
}

impl Mutation<'_, '_> {
    /// Returns `None` if it has only recreated an ancestor.
    pub(super) fn revive_file(&mut self, Revive { commit, purged }: &Revive) -> CallResult<Option<CommitOutcome>> {
        let deleted = match (self.check_commit(commit, self.user), purged) {
            (Ok(ControlFlow::Break(CommitOutcome::Deleted(location))), _) if !location.is_local_unlink => location,
            (Ok(ControlFlow::Break(outcome)), _) => return Ok(Some(outcome)),
            (Ok(ControlFlow::Continue(_)), _) => return Err(Error::AlreadyRevived.into()),
            (Err(Failure::Error(Error::StaleInode)), Some(purged)) => {
                let target = self.check_purged_file(commit.inode, purged)?;
                return self.create_successor(commit, None, target).map(Some);
            }
            (Err(failure), _) => return Err(failure),
        };
        let file = self.lock_file(deleted.inode)?;
        let ownership = self.user.get_ownership_after_write(file.get_ownership()).unwrap_or(file.get_ownership());
        let Some((mut parent, ancestors)) = self.list_deleted_ancestors(deleted.parent)? else {
            return self.create_successor(commit, Some(file), get_recovery_target(deleted.inode, ownership)).map(Some);
        };
        for ancestor in ancestors.iter().rev() {
            let Some(existing) = self.revive_directory(parent, ancestor)? else { return Ok(None) };
            parent = existing;
        }
        self.create_successor(commit, Some(file), (Location::new(parent, deleted.name), ownership)).map(Some)
    }

    /// A host can act as any user but a squashed root, so it gains nothing from a false `purged`.
    fn check_purged_file(&mut self, inode: Inode, purged: &PurgedFile) -> CallResult<(Location, Ownership)> {
        if purged.ownership.uid == 0 && !self.user.is_root_trusted {
            return Err(Error::AccessDenied.into());
        }
        if let Some(location) = &purged.location {
            self.look_up_slot(location)?.check_writable(self.user)?;
        }
        let (default_location, ownership) = get_recovery_target(inode, purged.ownership);
        Ok((purged.location.clone().unwrap_or(default_location), ownership))
    }

    /// The first visible directory from `inode` upwards, and those before it. `None` if one of them is purged.
    fn list_deleted_ancestors(&mut self, mut inode: Inode) -> CallResult<Option<(Inode, Vec<DeletedDirectory>)>> {
        let mut ancestors = Vec::new();
        loop {
            let header = self.lock_home_header(inode, LockMode::Shared)?;
            if header.is_visible() {
                return Ok(Some((inode, ancestors)));
            } else if !header.is_known() || ancestors.len() == MAX_DELETED_ANCESTOR_COUNT {
                return Ok(None);
            }
            let ownership = header.get_ownership();
            self.lock_topology(TopologyLock::Read(inode))?;
            let named = self.state.topology.borrow().find_named_member(inode);
            self.lock_topology(TopologyLock::Read(named))?;
            let topology = self.state.topology.borrow();
            if topology.get_state(named) != DirectoryState::Deleted {
                return Ok(Some((named, ancestors)));
            }
            let Some(placement) = topology.get_placement(named) else { return Ok(None) };
            ancestors.push(DeletedDirectory { inode: named, name: placement.location.name, ownership });
            inode = placement.location.parent;
        }
    }

    /// Returns the directory in `parent` that has the name or a conflict name of `deleted`, and gives the same access.
    /// Without one, creates it and returns `None`, because a transaction does not read its own writes.
    fn revive_directory(&mut self, parent: Inode, deleted: &DeletedDirectory) -> CallResult<Option<Inode>> {
        for location in self.generate_locations(Location::new(parent, deleted.name.clone()), deleted.inode) {
            let Some(entry) = self.read_visible_entry(&location)? else {
                return self.insert_directory(location, deleted.ownership).map(|_| None);
            };
            let (inode, home) = (entry.claim.inode, self.state.shards.get_home_shard(entry.claim.inode));
            if entry.claim.is_directory()
                && AccessClass::from(self.lock_directory_ownership(home, inode)?) == deleted.ownership.into()
            {
                return Ok(Some(inode));
            }
        }
        Err(Error::AlreadyExists.into())
    }

    /// `deleted` is `None` if the record of `commit.inode` is purged.
    fn create_successor(
        &mut self,
        commit: &Commit,
        deleted: Option<File>,
        (location, ownership): (Location, Ownership),
    ) -> CallResult<CommitOutcome> {
        let (predecessor, site) = (deleted.as_ref().map_or(commit.inode, |file| file.inode), self.service.store.site);
        let home = self.state.shards.get_home_shard(predecessor);
        let source = &mut (&mut *self.transaction, home);
        let lineage =
            if deleted.is_some() { Lineage::load(predecessor, site, source)? } else { Lineage::create_unknown(site) };
        let locks = FileLocks::load(predecessor, source)?;
        let inode = self.allocate_inode(home, false)?;
        let (location, kind, content) =
            (self.find_free_location(location, inode)?, FileKind::Regular, Content::default());
        let call = Call::CreateFile { location, inode, kind, device_number: 0, ownership, content };
        let mut plan =
            self.run_at_time(resolve_time(commit.ctime, self.now)?, |mutation| mutation.create_plan(&call))?;
        let attributes = deleted.as_ref().map(|file| &file.record.attributes);
        let xattrs = attributes.into_iter().flat_map(|attributes| attributes.list_xattrs());
        let atime = commit.atime.map(|update| resolve_time(update, self.now)).transpose()?;
        let update = AttributeUpdate {
            atime: atime.or(attributes.map(|attributes| attributes.atime.value)),
            xattrs: xattrs.map(|(name, value)| (name.clone(), Some(value.clone()))).collect(),
            ..AttributeUpdate::default()
        };
        let stamp = get_next_stamp(&plan);
        append_file_update(&mut plan, inode, stamp, update);
        self.append_content(&mut plan, inode, &commit.content)?;
        transfer_predecessors(&mut plan, inode, predecessor, deleted);
        self.apply_plan(&plan)?;
        self.update_truncation_mark(predecessor, commit);
        let (base, timestamp) = (commit.base, self.transaction.get_timestamp());
        let key = RowKey::Revival { inode: predecessor, successor: Some(inode) }.encode();
        self.transaction.write(home, Write::Put { key, value: encode(&Revival { inode, base, timestamp }) });
        self.transaction.write(home, lineage.start_segment(inode, vec![base], timestamp));
        locks.transfer_locks(inode).into_iter().for_each(|write| self.transaction.write(home, write));
        Ok(CommitOutcome::Committed(take_file(plan, inode).get_attributes()))
    }

    /// Adds `new` as the second version. Any write supersedes a first one, so that could not become a conflict copy.
    fn append_content(&mut self, plan: &mut Plan, inode: Inode, new: &NewContent) -> CallResult<()> {
        let (content, mtime) = (validate_manifest(&new.manifest)?, resolve_time(new.mtime, self.now)?);
        let home = self.state.shards.get_home_shard(inode);
        self.check_chunk_epochs(home, new, new.epochs.all)?;
        let copy_inode = self.generate_inode(home, false)?;
        append_file_change(plan, inode, get_next_stamp(plan), |first| FileChange::Write {
            observed: vec![first],
            observed_unlinks: Vec::new(),
            content,
            mtime,
            copy_inode,
        });
        Ok(())
    }

    fn find_free_location(&mut self, requested: Location, inode: Inode) -> CallResult<Location> {
        for location in self.generate_locations(requested, inode) {
            if self.read_visible_entry(&location)?.is_none() {
                return Ok(location);
            }
        }
        Err(Error::AlreadyExists.into())
    }

    /// `requested`, and then its conflict names for `inode`.
    fn generate_locations(&self, requested: Location, inode: Inode) -> impl Iterator<Item = Location> + use<> {
        let site_name = self.service.store.router.layout.get_site_name(self.service.store.site).to_owned();
        (0..u32::MAX).map(move |attempt| match attempt {
            0 => requested.clone(),
            _ => Location::new(requested.parent, format_conflict_name(&requested.name, &site_name, inode, attempt)),
        })
    }
}

/// Makes the record of `inode` in `plan` the owner of the `Revival` rows of `deleted` and of its predecessors.
fn transfer_predecessors(plan: &mut Plan, inode: Inode, deleted: Inode, deleted_file: Option<File>) {
    let mut predecessors = Vec::new();
    if let Some(File { record, .. }) = deleted_file.filter(|file| !file.record.predecessors.is_empty()) {
        predecessors.extend(&record.predecessors);
        let after = FileRecord { predecessors: Box::default(), ..record.clone() };
        plan.files.push(FileUpdate { inode: deleted, before: Some(record), after });
    }
    predecessors.push(deleted);
    let update = plan.files.iter_mut().find(|update| update.inode == inode).expect("the plan creates the inode");
    update.after.predecessors = predecessors.into();
}
