//! Calls that give a file existing content: the creation of clones, and the restoration of earlier content.

use std::collections::BTreeSet;

use bytes::Bytes;
use pandofs_crdt::{
    AttributeUpdate, Attributes as StoredAttributes, Call, FileKind, FileReplacement, Inode, LinkId, Location,
    Ownership, Plan,
};
use pandofs_protocol::limits::{MAX_XATTR_TOTAL_BYTES, validate_name};
use pandofs_protocol::{
    AttributeChanges, Attributes, ChangeToken, CreateFiles, Error, FileCopy, MAX_BATCH_FILE_COUNT, NameHash, NewFile,
    Restore, TimeUpdate, XattrMode, count_xattr_bytes, is_directory_inode, mode_bits,
};
use pandofs_store::LockMode;

use super::attributes::{append_file_update, take_file};
use super::content::{get_next_stamp, validate_manifest};
use super::{CallResult, Mutation};
use crate::file::{File, RangeSource};
use crate::lineage::Lineage;
use crate::locks::get_file_lock;
use crate::permissions::{User, resolve_time};
use crate::rows::{RowKey, ranges};
use crate::xattrs::authorize_xattr_change;

pub(crate) fn validate_copies(CreateFiles { parent, files }: &CreateFiles) -> Result<(), Error> {
    is_directory_inode(*parent).then_some(()).ok_or(Error::NotDirectory)?;
    (1..=MAX_BATCH_FILE_COUNT).contains(&files.len()).then_some(()).ok_or(Error::InvalidArgument)?;
    if files.iter().any(|file| count_xattr_bytes(&file.xattrs) > MAX_XATTR_TOTAL_BYTES) {
        return Err(Error::XattrSpaceExhausted);
    }
    files.iter().try_for_each(|file| validate_name(&file.name))
}

impl Mutation<'_, '_> {
    /// A transaction does not read its own writes. So the batch ends before a second name of one group, and a creation that
    /// also changes another record runs alone. It also ends with its partition: one that spans all shards can outlast its locks.
    pub(super) fn create_files(&mut self, CreateFiles { parent, files }: &CreateFiles) -> CallResult<Vec<Inode>> {
        let (mut groups, shards, first_hash) = (BTreeSet::new(), self.state.shards, NameHash::compute(&files[0].name));
        let is_split = self.lock_partition(*parent, first_hash)?.header.is_split;
        let files = files.iter().take_while(|file| {
            let hash = NameHash::compute(&file.name);
            (!is_split || shards.get_partition_index(hash) == shards.get_partition_index(first_hash))
                && groups.insert(hash.get_group_start())
        });
        self.copy_inodes.resize(MAX_BATCH_FILE_COUNT, None);
        let results = Vec::from_iter(files.enumerate().map(|(index, file)| {
            *self.new_inode = self.copy_inodes[index];
            let result = self.plan_copy(*parent, file);
            self.copy_inodes[index] = self.new_inode.take();
            result
        }));
        let mut plans = results.into_iter().collect::<CallResult<Vec<_>>>()?;
        let is_isolated = |(inode, plan): &&(Inode, Plan)| {
            plan.reused_name.is_none() && plan.operations.iter().all(|operation| operation.inode == *inode)
        };
        plans.truncate(plans.iter().take_while(is_isolated).count().max(1));
        let (inodes, plans): (_, Vec<_>) = plans.into_iter().unzip();
        self.apply_plan(&plans.into_iter().reduce(combine_creations).expect("a batch has a file"))?;
        Ok(inodes)
    }

    fn plan_copy(&mut self, parent: Inode, copy: &FileCopy) -> CallResult<(Inode, Plan)> {
        let location = Location::new(parent, copy.name.clone());
        let slot = self.look_up_slot(&location)?;
        if slot.entry.is_some() {
            return Err(Error::AlreadyExists.into());
        }
        let (kind, device_number, content) = self.check_new_file(&slot, &copy.file)?;
        let home = self.lock_partition(parent, NameHash::compute(&copy.name))?.shard;
        if let NewFile::Regular(content) = &copy.file {
            self.check_chunk_epochs(home, content, content.epochs.all)?;
        }
        let inode = self.allocate_inode(home, false)?;
        self.transaction.lock(home, get_file_lock(inode), LockMode::Exclusive)?;
        let created = self.user.create_ownership(slot.directory, kind, 0o600);
        let ownership = preserve_ownership(self.user, kind, created, copy.ownership);
        let update = AttributeUpdate {
            atime: Some(resolve_time(TimeUpdate::At(copy.atime), self.now)?),
            mtime: Some(resolve_time(TimeUpdate::At(copy.mtime), self.now)?),
            xattrs: select_permitted_xattrs(self.user, kind, &StoredAttributes::new(created, self.now), copy)?,
            ..AttributeUpdate::default()
        };
        let mut plan =
            self.create_plan(&Call::CreateFile { location, inode, kind, device_number, ownership, content })?;
        let stamp = get_next_stamp(&plan);
        append_file_update(&mut plan, inode, stamp, update);
        Ok((inode, plan))
    }

    /// Returns the attributes of the inode that has the content.
    pub(super) fn restore_file(&mut self, restore: &Restore) -> CallResult<Attributes> {
        let (inode, site) = (restore.expected.inode, self.service.store.site);
        if !self.user.is_root() {
            return Err(Error::NotPermitted.into());
        }
        let (file, home) = (self.lock_file(inode)?, self.state.shards.get_home_shard(inode));
        if file.record.kind != FileKind::Regular {
            return Err(Error::InvalidArgument.into());
        } else if file.record.is_deleted()
            || ChangeToken::from(file.get_attributes()) != restore.expected
            || self.load_delegation(inode)?.is_some_and(|row| Some(row.holder) != self.user.holder)
        {
            return Err(Error::FileChanged.into());
        }
        self.check_chunk_epochs(home, &restore.content, restore.content.epochs.all)?;
        let lineage = Lineage::load_for_file(&file, site, &mut (&mut *self.transaction, home))?;
        let (restored_inode, plan) = self.plan_restoration(&file, restore)?;
        self.apply_plan(&plan)?;
        self.record_kept_copies(&plan)?;
        if let Some(write) =
            lineage.record_commit(&file, file.get_version().timestamp, self.transaction.get_timestamp())
        {
            self.transaction.write(home, write);
        }
        Ok(take_file(plan, restored_inode).get_attributes())
    }

    fn plan_restoration(&mut self, file: &File, restore: &Restore) -> CallResult<(Inode, Plan)> {
        let (inode, home) = (file.inode, self.state.shards.get_home_shard(file.inode));
        let content = validate_manifest(&restore.content.manifest)?;
        let (mtime, new_inode) = (resolve_time(restore.content.mtime, self.now)?, self.allocate_inode(home, false)?);
        let Some(ownership) = restore.new_ownership else {
            let call = Call::WriteFile {
                inode,
                base: None,
                content,
                mtime,
                copy_inode: new_inode,
                first_copy_inode: None,
                attributes: None,
            };
            return Ok((inode, self.create_plan(&call)?));
        };
        let (unloaded_link_ids, copy_inode) = (self.list_unloaded_link_ids(file)?, self.generate_inode(home, false)?);
        let ownership = Ownership { mode: ownership.mode & u32::from(mode_bits::ALL), ..ownership };
        let replacement = FileReplacement { inode, unloaded_link_ids, copy_inode, new_inode, ownership, content };
        let mut plan = self.create_plan(&Call::ReplaceFile(replacement))?;
        let attributes = &file.record.attributes;
        let update = AttributeUpdate {
            atime: Some(attributes.atime.value),
            mtime: Some(mtime),
            xattrs: attributes.list_xattrs().map(|(name, value)| (name.clone(), Some(value.clone()))).collect(),
            ..AttributeUpdate::default()
        };
        let stamp = get_next_stamp(&plan);
        append_file_update(&mut plan, new_inode, stamp, update);
        Ok((new_inode, plan))
    }

    fn list_unloaded_link_ids(&mut self, file: &File) -> CallResult<Vec<LinkId>> {
        let row_count = if file.is_copy { 0 } else { file.record.overflow.link_row_count as usize };
        let Some(first) = file.record.get_first_link_id().filter(|_| row_count > 0) else { return Ok(Vec::new()) };
        let source = &mut (&mut *self.transaction, self.state.shards.get_home_shard(file.inode));
        let rows = source.scan_first_rows(
            get_file_lock(file.inode),
            ranges::get_link_range_after(file.inode, first),
            row_count,
        )?;
        let decode_link_id = |(key, _): &(Bytes, _)| match RowKey::decode(key) {
            Some(RowKey::Link { link_id, .. }) => Some(link_id),
            _ => None,
        };
        Ok(rows.iter().filter_map(decode_link_id).collect())
    }
}

/// Both plans create files in one directory. The first operation states the change of its listing for all of them.
fn combine_creations(mut plan: Plan, mut other: Plan) -> Plan {
    other.operations.iter_mut().for_each(|operation| operation.touched_parents = [None; 2]);
    plan.operations.extend(other.operations);
    plan.files.extend(other.files);
    plan.entries.extend(other.entries);
    plan.collisions.extend(other.collisions);
    plan
}

/// What `user` can make of a file with the ownership `created`, by the `chown` and `chmod` of `cp -a`.
fn preserve_ownership(user: &User, kind: FileKind, created: Ownership, source: Ownership) -> Ownership {
    let authorize =
        |changes: AttributeChanges| user.authorize_changes(created, kind, &changes, Default::default()).ok();
    let ownership =
        AttributeChanges::list_preserving_changes(source, kind).into_iter().find_map(|each| authorize(each)?.ownership);
    let ownership = ownership.unwrap_or(created);
    if kind == FileKind::Symlink { Ownership { mode: created.mode, ..ownership } } else { ownership }
}

fn select_permitted_xattrs(
    user: &User,
    kind: FileKind,
    created: &StoredAttributes,
    copy: &FileCopy,
) -> Result<Vec<(Bytes, Option<Bytes>)>, Error> {
    let mut xattrs = Vec::new();
    for (name, value) in &copy.xattrs {
        match authorize_xattr_change(user, kind, created, (name, Some(value), XattrMode::Create)) {
            Err(Error::NotPermitted) => {}
            result => xattrs.extend(result?.xattrs),
        }
    }
    Ok(xattrs)
}
