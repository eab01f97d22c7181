//! Calls that give a file content: its creation, and the commit of a new version.

use bytes::Bytes;
use pandofs_chunks::Manifest;
use pandofs_crdt::{AttributeUpdate, Call, Content, FileKind, FileTime, Inode, Location, Plan};
use pandofs_protocol::limits::MAX_SYMLINK_BYTES;
use pandofs_protocol::{
    AccessMask, Commit, CommitOutcome, Create, Error, FileLocation, NameHash, NewFile, OpenFile, TimeUpdate,
    is_directory_inode,
};
use pandofs_transport::ShardId;

use super::attributes::{append_file_update, take_file};
use super::{CallResult, Mutation};
use crate::permissions::resolve_time;

impl Mutation<'_, '_> {
    pub(super) fn create_file(&mut self, create: &Create) -> CallResult<OpenFile> {
        let (kind, device_number, content) = validate_new_file(&create.file)?;
        let location = Location::new(create.parent, create.name.clone());
        let slot = self.look_up_slot(&location)?;
        if let Some(entry) = &slot.entry {
            return self.open_existing_file(entry.claim.inode, create.open_existing.ok_or(Error::AlreadyExists)?);
        }
        slot.check_writable(self.user)?;
        if matches!(kind, FileKind::BlockDevice | FileKind::CharacterDevice) && !self.user.is_root() {
            return Err(Error::NotPermitted.into());
        }
        let home = self.lock_partition(create.parent, NameHash::compute(&create.name))?.shard;
        if let NewFile::Regular(content) = &create.file {
            self.check_chunk_epoch(home, &content.manifest, content.epochs.all)?;
        }
        let inode = self.allocate_inode(home, false)?;
        let ownership = self.user.create_ownership(slot.directory, kind, create.mode);
        let mut plan =
            self.create_plan(&Call::CreateFile { location, inode, kind, device_number, ownership, content })?;
        if let NewFile::Regular(content) = &create.file
            && content.mtime != TimeUpdate::Now
        {
            append_mtime(&mut plan, inode, resolve_time(content.mtime, self.now)?);
        }
        self.apply_plan(&plan)?;
        Ok(take_file(plan, inode).to_open_file(true))
    }

    /// Refuses a manifest whose chunks are protected only up to `chunk_epoch`, if a later collection has started.
    fn check_chunk_epoch(&mut self, shard: ShardId, manifest: &Bytes, chunk_epoch: u64) -> CallResult<()> {
        if Manifest::decode(manifest.clone()).is_ok_and(|manifest| manifest.has_chunks()) {
            let epoch = self.transaction.lock_attachment_epoch(shard)?;
            if chunk_epoch < epoch {
                return Err(Error::OutdatedChunks { epoch }.into());
            }
        }
        Ok(())
    }

    fn open_existing_file(&mut self, inode: Inode, mask: AccessMask) -> CallResult<OpenFile> {
        if is_directory_inode(inode) {
            return Err(Error::IsDirectory.into());
        }
        let file = self.lock_file(inode)?;
        self.user.check_open(file.get_ownership(), file.record.kind, mask)?;
        Ok(file.to_open_file(false))
    }

    pub(super) fn commit_content(&mut self, commit: &Commit) -> CallResult<CommitOutcome> {
        let (inode, site) = (commit.inode, self.service.store.site);
        if is_directory_inode(inode) {
            return Err(Error::IsDirectory.into());
        }
        let (content, mtime) =
            (validate_manifest(&commit.content.manifest)?, resolve_time(commit.content.mtime, self.now)?);
        if let Some(holder) = commit.lock_holder {
            self.load_file_locks(inode)?.check_holder(holder)?;
        }
        let file = self.lock_file(inode)?;
        if file.record.kind != FileKind::Regular {
            return Err(Error::InvalidArgument.into());
        }
        self.user.check_handle_access(file.get_ownership(), AccessMask::WRITE)?;
        if file.record.is_deleted() {
            let FileLocation { is_local_unlink, parent, name, .. } = file.get_location(site);
            return Ok(CommitOutcome::Deleted { is_local_unlink, parent, name });
        }
        if let Some(version) = file.find_successor(commit.base, site, commit.rebase_on_remote) {
            return Ok(CommitOutcome::Stale {
                attributes: file.get_version_attributes(version),
                content: file.get_content(version),
            });
        }
        let base = Some(commit.base).filter(|base| *base != file.get_version().timestamp);
        let epoch = if base.is_none() { commit.content.epochs.added } else { commit.content.epochs.all };
        self.check_chunk_epoch(self.state.shards.get_home_shard(inode), &commit.content.manifest, epoch)?;
        let copy_inode = self.allocate_inode(self.state.shards.get_home_shard(inode), false)?;
        let ownership = self.user.get_ownership_after_write(file.get_ownership());
        let attributes = ownership.map(|_| AttributeUpdate { ownership, ..AttributeUpdate::default() });
        let plan = self.execute_call(&Call::WriteFile { inode, base, content, mtime, copy_inode, attributes })?;
        Ok(CommitOutcome::Committed(take_file(plan, inode).get_attributes()))
    }
}

fn validate_manifest(manifest: &Bytes) -> Result<Content, Error> {
    let size = Manifest::decode(manifest.clone()).map_err(|_| Error::InvalidManifest)?.get_size();
    Ok(Content { data: manifest.clone(), size })
}

/// Returns the kind, the device number and the content.
fn validate_new_file(file: &NewFile) -> Result<(FileKind, u64, Content), Error> {
    match file {
        NewFile::Regular(content) => Ok((FileKind::Regular, 0, validate_manifest(&content.manifest)?)),
        NewFile::Symlink { target } if target.is_empty() => Err(Error::NotFound),
        NewFile::Symlink { target } if target.len() > MAX_SYMLINK_BYTES => Err(Error::NameTooLong),
        NewFile::Symlink { target } if target.contains(&0) => Err(Error::InvalidArgument),
        NewFile::Symlink { target } => {
            Ok((FileKind::Symlink, 0, Content { data: target.clone(), size: target.len() as u64 }))
        }
        NewFile::Special { kind: kind @ (FileKind::Fifo | FileKind::Socket), .. } => Ok((*kind, 0, Content::default())),
        NewFile::Special { kind: kind @ (FileKind::BlockDevice | FileKind::CharacterDevice), device } => {
            Ok((*kind, *device, Content::default()))
        }
        NewFile::Special { .. } => Err(Error::InvalidArgument),
    }
}

/// Extends the `plan` that creates `inode` with an operation that sets its mtime.
fn append_mtime(plan: &mut Plan, inode: Inode, mtime: FileTime) {
    let stamps = plan.operations.iter().map(|operation| operation.stamp);
    let mut stamp = stamps.max_by_key(|stamp| stamp.timestamp).expect("a creation has an operation");
    stamp.timestamp.sequence += 1;
    append_file_update(plan, inode, stamp, AttributeUpdate { mtime: Some(mtime), ..AttributeUpdate::default() });
}
