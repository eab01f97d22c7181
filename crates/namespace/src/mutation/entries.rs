//! Calls that add, remove and move names. Their checks are in the order of Linux, which decides the error.

use bytes::Bytes;
use pandofs_crdt::{Call, Change, Claim, DirectoryState, Entry, FileKind, FilesetId, Inode, Location, Ownership, Plan};
use pandofs_protocol::limits::{MAX_DIRECTORY_DEPTH, MAX_LINK_COUNT};
use pandofs_protocol::{AccessMask, Attributes, ChangeToken, Error, NameHash, RemovedLink, Rename, is_directory_inode};
use pandofs_store::LockMode;
use pandofs_transport::ShardId;

use super::attributes::{list_own_deltas, take_file};
use super::excerpt::ExcerptRequest;
use super::{CallResult, Mutation};
use crate::locks::get_creation_lock;
use crate::permissions::User;
use crate::rows::Header;

/// A locked name in a visible directory that the user may search.
pub(super) struct Slot {
    pub directory: Ownership,
    pub entry: Option<Entry>,
    /// That of the directory.
    pub fileset: FilesetId,
}

impl Slot {
    pub fn check_writable(&self, user: &User) -> Result<(), Error> {
        user.check_access(self.directory, FileKind::Directory, AccessMask::WRITE_EXECUTE)
    }

    pub fn check_insertable(&self, user: &User) -> Result<(), Error> {
        if self.entry.is_some() { Err(Error::AlreadyExists) } else { self.check_writable(user) }
    }

    fn get_claim(&self) -> Option<&Claim> {
        self.entry.as_ref().map(|entry| &entry.claim)
    }
}

impl Mutation<'_, '_> {
    pub(super) fn look_up_slot(&mut self, location: &Location) -> CallResult<Slot> {
        let entry = self.read_visible_entry(location)?.filter(|_| !self.is_replacing);
        let partition = self.lock_partition(location.parent, NameHash::compute(&location.name))?;
        let fileset = partition.header.get_fileset();
        let shard = partition.header.is_visible().then_some(partition.shard).ok_or(Error::NotFound)?;
        let directory = self.lock_directory_ownership(shard, location.parent)?;
        self.user.check_access(directory, FileKind::Directory, AccessMask::EXECUTE)?;
        Ok(Slot { directory, entry, fileset })
    }

    pub(super) fn make_directory(&mut self, location: Location, mode: u16) -> CallResult<Attributes> {
        let slot = self.look_up_slot(&location)?;
        if let Some(ownership) = self.user.find_tag_directory_ownership(&location).filter(|_| slot.entry.is_none()) {
            return self.insert_directory(location, ownership, Vec::new());
        }
        slot.check_insertable(self.user)?;
        self.check_writer(slot.fileset)?;
        if !self.is_replacing {
            self.check_directory_quota(slot.fileset, self.user.get_uid())?;
        }
        self.insert_directory(
            location,
            self.user.create_ownership(slot.directory, FileKind::Directory, mode),
            Vec::new(),
        )
    }

    /// Checks no permission.
    pub(super) fn insert_directory(
        &mut self,
        location: Location,
        ownership: Ownership,
        xattrs: Vec<(Bytes, Option<Bytes>)>,
    ) -> CallResult<Attributes> {
        self.insert_directory_or_fileset(location, ownership, xattrs, false)
    }

    pub(super) fn insert_directory_or_fileset(
        &mut self,
        location: Location,
        ownership: Ownership,
        xattrs: Vec<(Bytes, Option<Bytes>)>,
        is_fileset: bool,
    ) -> CallResult<Attributes> {
        let (parent, parent_fileset) = (self.choose_parent(&location, None)?, self.lock_parent_fileset(&location)?);
        let inode = self.allocate_inode(self.state.shards.choose_directory_shard(parent, &location.name), true)?;
        let header_lock = self.lock_home_header(inode, LockMode::Exclusive).map(drop);
        let creation_lock = get_creation_lock(parent, &location.name);
        let own_locks = header_lock.and(self.transaction.lock(ShardId::TOPOLOGY, creation_lock, LockMode::Exclusive));
        self.fetch_excerpt(ExcerptRequest { directory: inode, source_parent: None, target_parent: Some(parent) })?;
        own_locks?;
        self.check_depth(parent)?;
        let mut plan = self.create_plan(&Call::MakeDirectory { location, inode, ownership })?;
        if let Some(fileset) = if is_fileset { Some(FilesetId(inode)) } else { parent_fileset.to_stored() } {
            plan.assign_fileset(inode, fileset);
        }
        for operation in plan.operations.iter_mut().filter(|operation| operation.inode == inode) {
            if let Change::DirectoryAttributes(update) = &mut operation.change {
                update.xattrs.clone_from(&xattrs);
            }
        }
        self.execute_plan(&plan)?;
        let mut header = Header { state: DirectoryState::Live, ..Header::default() };
        list_own_deltas(&plan, inode).for_each(|delta| header.apply_delta(&delta));
        Ok(header.to_attributes(inode, None))
    }

    pub(super) fn link_file(&mut self, inode: Inode, target: Location) -> CallResult<Attributes> {
        let file =
            if is_directory_inode(inode) { Err(Error::NotPermitted.into()) } else { self.lock_unrevived_file(inode) };
        let slot = self.look_up_slot(&target)?;
        slot.check_insertable(self.user)?;
        let file = file?;
        if file.record.get_fileset() != slot.fileset {
            return Err(Error::CrossesFilesets.into());
        }
        self.user.check_link_source(file.get_ownership(), file.record.kind)?;
        match file.get_link_count() {
            0 => return Err(Error::NotFound.into()),
            MAX_LINK_COUNT.. => return Err(Error::TooManyLinks.into()),
            _ => {}
        }
        Ok(take_file(self.execute_call(&Call::LinkFile { inode, target })?, inode).get_attributes())
    }

    /// `rmdir` if `is_directory`, else `unlink`.
    pub(super) fn remove_entry(&mut self, location: Location, is_directory: bool) -> CallResult<RemovedLink> {
        let slot = self.look_up_slot(&location)?;
        let claim = slot.get_claim().ok_or(Error::NotFound)?;
        let request =
            ExcerptRequest { directory: claim.inode, source_parent: Some(claim.location.parent), target_parent: None };
        let excerpt = (is_directory && claim.is_directory()).then(|| self.fetch_excerpt(request));
        self.check_deletable(&slot, claim, is_directory)?;
        excerpt.transpose()?;
        Ok(describe_removal(&self.execute_call(&Call::RemoveEntry { location })?, claim.get_handle()))
    }

    /// An absent name is reported as such, so that the caller need not repeat its lookup.
    pub(super) fn remove_expected_directory(
        &mut self,
        location: Location,
        expected: Option<Inode>,
    ) -> CallResult<RemovedLink> {
        let slot = self.look_up_slot(&location)?;
        slot.get_claim().ok_or(Error::NotFound)?;
        self.check_inode(&slot, expected)?;
        self.remove_entry(location, true)
    }

    pub(super) fn remove_unchanged_file(
        &mut self,
        location: Location,
        expected: ChangeToken,
    ) -> CallResult<RemovedLink> {
        let slot = self.look_up_slot(&location)?;
        self.check_unchanged(&slot, expected)?;
        self.remove_entry(location, false)
    }

    fn check_unchanged(&mut self, slot: &Slot, expected: ChangeToken) -> CallResult<()> {
        let inode = slot.get_claim().ok_or(Error::NotFound)?.inode;
        if is_directory_inode(inode) || ChangeToken::from(self.lock_file(inode)?.get_attributes()) != expected {
            return Err(Error::FileChanged.into());
        }
        Ok(())
    }

    pub(super) fn rename_entry(&mut self, rename: &Rename) -> CallResult<Option<RemovedLink>> {
        let source = Location::new(rename.source_parent, rename.source_name.clone());
        let target = Location::new(rename.target_parent, rename.target_name.clone());
        let (source_slot, target_slot) = (self.look_up_slot(&source), self.look_up_slot(&target));
        let prefetch = self.prefetch_vacated_name(&target).and(self.prefetch_unlinked_version(&target));
        let prefetch = prefetch.and(self.prefetch_vacated_name(&source));
        let source_slot = source_slot?;
        let moved = source_slot.get_claim().ok_or(Error::NotFound)?;
        let source_parent = Some(moved.location.parent);
        // While the target's header is being fetched, the excerpt is requested for a parent that is in no union.
        let target_parent = Some(self.choose_parent(&target, source_parent).unwrap_or(target.parent));
        let request = ExcerptRequest { directory: moved.inode, source_parent, target_parent };
        let excerpt = moved.is_directory().then(|| self.fetch_excerpt(request));
        let moved_ownership = self.lock_ownership(moved);
        let (target_slot, moved_ownership) = (target_slot?, moved_ownership?);
        if source_slot.fileset != target_slot.fileset {
            return Err(Error::CrossesFilesets.into());
        }
        self.check_inode(&target_slot, rename.expected_target)?;
        if let Some(expected) = rename.unchanged_target {
            self.check_unchanged(&target_slot, expected)?;
        }
        let replaced = target_slot.get_claim();
        match replaced {
            Some(_) if rename.no_replace => return Err(Error::AlreadyExists.into()),
            Some(replaced) if replaced.inode == moved.inode => return Ok(None),
            _ => {}
        }
        source_slot.check_writable(self.user)?;
        self.user.check_mutable(moved_ownership)?;
        self.user.check_sticky_removal(source_slot.directory, moved_ownership)?;
        match replaced {
            Some(replaced) => self.check_deletable(&target_slot, replaced, moved.is_directory())?,
            None => target_slot.check_writable(self.user)?,
        }
        if moved.is_directory() && source_parent != target_parent {
            self.user.check_access(moved_ownership, FileKind::Directory, AccessMask::WRITE)?;
            self.check_depth(target.parent)?;
        }
        excerpt.transpose()?;
        prefetch?;
        self.check_reused_name(&source, moved.inode)?;
        let plan = self.execute_call(&Call::RenameEntry { source, target })?;
        Ok(replaced.map(|replaced| describe_removal(&plan, replaced.get_handle())))
    }

    /// Checks that `expected`, if any, is the inode of `slot`, or a member of its union.
    pub(super) fn check_inode(&mut self, slot: &Slot, expected: Option<Inode>) -> CallResult<()> {
        let is_match = match (slot.get_claim(), expected) {
            (_, None) => true,
            (Some(claim), Some(expected)) if claim.handle.is_some() => {
                self.lock_members(claim.inode)?.headers.iter().any(|(member, _)| *member == expected)
            }
            (claim, expected) => claim.map(|claim| claim.inode) == expected,
        };
        if is_match { Ok(()) } else { Err(Error::StaleInode.into()) }
    }

    /// Checks that the entry of `claim` can be removed, or replaced by one that is a directory if `is_directory`.
    pub(super) fn check_deletable(&mut self, slot: &Slot, claim: &Claim, is_directory: bool) -> CallResult<()> {
        slot.check_writable(self.user)?;
        // The exclusive locks come first, because upgrading a shared one can deadlock.
        let members = (is_directory && claim.is_directory()).then(|| self.lock_members(claim.inode)).transpose()?;
        if self.user.is_restricted_in(slot.directory) {
            self.user.check_sticky_removal(slot.directory, self.lock_ownership(claim)?)?;
        }
        match members {
            Some(members) if members.combine_headers().get_entry_count() > 0 => Err(Error::NotEmpty.into()),
            None if is_directory => Err(Error::NotDirectory.into()),
            None if claim.is_directory() => Err(Error::IsDirectory.into()),
            _ => Ok(()),
        }
    }

    /// Checks that `parent` can take a subdirectory. The limit is approximate under concurrent moves, so it needs no lock.
    /// An excerpt is given only below the limit.
    fn check_depth(&self, parent: Inode) -> Result<(), Error> {
        let is_at_limit = self.shard == ShardId::TOPOLOGY
            && self.state.topology.borrow().list_ancestors(parent).nth(MAX_DIRECTORY_DEPTH - 1).is_some();
        if is_at_limit { Err(Error::TooDeep) } else { Ok(()) }
    }

    fn lock_ownership(&mut self, claim: &Claim) -> CallResult<Ownership> {
        if claim.is_directory() {
            return Ok(self.lock_directory_ownership(self.state.shards.get_home_shard(claim.inode), claim.inode)?);
        }
        let file = self.lock_file(claim.inode)?;
        let ownership = file.get_ownership();
        self.checked_file = (!file.is_copy).then_some((file.inode, file.record));
        Ok(ownership)
    }
}

fn describe_removal(plan: &Plan, inode: Inode) -> RemovedLink {
    let update = plan.files.iter().find(|update| update.inode == inode);
    RemovedLink { inode, remaining_link_count: update.map_or(0, |update| update.after.get_link_count() as u32) }
}
