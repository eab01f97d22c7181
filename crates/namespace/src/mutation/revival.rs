//! Gives a new inode to a file that another site deleted while it was open here. See [`crate::revival`].

use pandofs_crdt::{FileChange, FileRecord, FileUpdate, Inode, Location, Plan, format_conflict_name};
use pandofs_protocol::{AccessMask, Create, DeletedFile, Error, NewContent, NewFile, OpenFile, is_directory_inode};
use pandofs_runtime::codec::encode;
use pandofs_store::Write;

use super::attributes::{append_file_change, take_file};
use super::content::{get_next_stamp, validate_manifest};
use super::{CallResult, Mutation};
use crate::file::File;
use crate::permissions::resolve_time;
use crate::revival::Revival;
use crate::rows::RowKey;

impl Mutation<'_, '_> {
    pub(super) fn revive_file(&mut self, create: &Create, deleted: DeletedFile) -> CallResult<OpenFile> {
        let NewFile::Regular(content) = &create.file else { return Err(Error::InvalidArgument.into()) };
        if is_directory_inode(deleted.inode) {
            return Err(Error::IsDirectory.into());
        }
        let last = self.lock_handle_target(deleted.inode)?.map(|target| target.file);
        if let Some(last) = &last {
            if last.inode != deleted.inode || last.get_link_count() > 0 {
                return Err(Error::AlreadyRevived.into());
            }
            self.user.check_handle_access(last.get_ownership(), AccessMask::WRITE)?;
        }
        let home = self.state.shards.get_home_shard(deleted.inode);
        let inode = self.allocate_inode(home, false)?;
        let location = self.find_free_location(Location::new(create.parent, create.name.clone()), inode)?;
        let slot = self.look_up_slot(&location)?;
        let create_empty = Create { file: NewFile::Regular(NewContent::EMPTY), ..create.clone() };
        let (mut plan, _) = self.plan_creation(&create_empty, location, &slot, Some(home))?;
        self.append_content(&mut plan, inode, content)?;
        transfer_predecessors(&mut plan, inode, deleted.inode, last);
        self.apply_plan(&plan)?;
        let value = encode(&Revival { inode, base: deleted.base, timestamp: self.transaction.get_timestamp() });
        self.transaction.write(home, Write::Put { key: RowKey::Revival(deleted.inode).encode(), value });
        Ok(take_file(plan, inode).to_open_file(true))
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

    /// `requested`, or else the first conflict name of `inode` that has no entry.
    fn find_free_location(&mut self, requested: Location, inode: Inode) -> CallResult<Location> {
        let site_name = self.service.store.router.layout.get_site_name(self.service.store.site);
        let (mut location, mut attempt) = (requested.clone(), 0);
        while self.look_up_slot(&location)?.entry.is_some() {
            attempt += 1;
            location.name = format_conflict_name(&requested.name, site_name, inode, attempt);
        }
        Ok(location)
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
