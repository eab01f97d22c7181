//! The values that a read lets its client cache.
//!
//! Each value is read in the same step in which its key is granted, so any later change recalls it.

use bytes::Bytes;
use pandofs_crdt::{FileKind, Location, Union, is_plain_name};
use pandofs_protocol::cache::{CacheKey, LeasedValue, get_access_key, get_inode_key, get_name_key};
use pandofs_protocol::{
    AccessMask, Attributes, Call, Inode, NameHash, Ownership, RemovedLink, Rename, Reply, is_directory_inode,
};
use pandofs_store::{GrantPolicy, Interrupt, SessionId};

use super::point::PointReader;
use crate::permissions::User;

pub(super) struct LeaseReader<'a, 'b> {
    pub reader: PointReader<'a, 'b>,
    pub session: SessionId,
    pub user: &'a User,
    pub values: Vec<LeasedValue>,
}

impl LeaseReader<'_, '_> {
    /// Leases what the client needs to answer `call` itself.
    pub fn lease_values(mut self, call: &Call) -> Result<Vec<LeasedValue>, Interrupt> {
        match call {
            Call::Lookup { parent, name } => self.lease_names(*parent, std::slice::from_ref(name), true)?,
            Call::LeaseNames { parent, names, with_content } => self.lease_names(*parent, names, *with_content)?,
            Call::GetAttributes { inode, .. }
            | Call::GetCommittedAttributes { inode }
            | Call::CheckAccess { inode, .. }
            | Call::Open { inode, .. } => self.lease_inode(*inode, true)?,
            Call::LeasePartition { directory, .. } => self.lease_directory(*directory, GrantPolicy::UnlessContended)?,
            _ => {}
        }
        Ok(self.values)
    }

    /// Leases the attributes that the mutation `call` has changed and `reply` lacks. Its client will probably use them.
    pub fn lease_changes(mut self, call: &Call, reply: &Reply) -> Result<Vec<LeasedValue>, Interrupt> {
        for parent in call.list_parents() {
            self.lease_directory(parent, GrantPolicy::UnlessContended)?;
        }
        let inode = match (call, reply) {
            (Call::Rename(Rename { target_parent, target_name, .. }), _) => {
                self.reader.read_header(*target_parent)?;
                let location = Location::new(*target_parent, target_name.clone());
                self.reader.read_claim(location, NameHash::compute(target_name))?.map(|claim| claim.inode)
            }
            (_, Reply::Removed(Some(RemovedLink { inode, remaining_link_count: 1.. }))) => Some(*inode),
            _ => None,
        };
        inode.filter(|&inode| !is_directory_inode(inode)).map_or(Ok(()), |file| self.lease_inode(file, false))?;
        Ok(self.values)
    }

    fn grant_key(&mut self, key: CacheKey) -> bool {
        self.reader.view.grant_lease(self.session, key.lease, GrantPolicy::UnlessContended)
    }

    /// Leases what a path walk needs of `directory`. Returns its ownership, and whether it is split.
    fn lease_access(&mut self, directory: Inode) -> Result<Option<(Ownership, bool)>, Interrupt> {
        if !self.grant_key(get_access_key(directory)) {
            return Ok(None);
        }
        let header = self.reader.read_header(directory)?;
        let (ownership, is_split) = (header.get_ownership(), header.is_split);
        let representative = self.reader.get_union(directory).as_deref().map(Union::get_representative);
        let value = LeasedValue::Access { directory, ownership, representative, is_split };
        self.values.extend(header.is_visible().then_some(value));
        Ok(header.is_visible().then_some((ownership, is_split)))
    }

    fn lease_names(&mut self, parent: Inode, names: &[Bytes], with_content: bool) -> Result<(), Interrupt> {
        let Some((ownership, is_split)) = self.lease_access(parent)? else { return Ok(()) };
        if self.user.check_access(ownership, FileKind::Directory, AccessMask::EXECUTE).is_err() {
            self.values.pop();
            return Ok(());
        }
        let (shards, shard) = (self.reader.state.shards, self.reader.shard);
        // In a union, each name with a conflict suffix can cost a read of its whole name group, so a batch omits those.
        let is_union_batch = names.len() > 1 && self.reader.get_union(parent).is_some();
        for name in names.iter().filter(|name| !is_union_batch || is_plain_name(name)) {
            let hash = NameHash::compute(name);
            let owner = if is_split { shards.get_partition_shard(parent, hash) } else { shards.get_home_shard(parent) };
            if owner == shard && self.grant_key(get_name_key(parent, name)) {
                let claim = self.reader.read_claim(Location::new(parent, name.clone()), hash)?;
                let target = claim.map(|claim| (claim.get_handle(), claim.kind));
                self.values.push(LeasedValue::Name { parent, name: name.clone(), target });
                target.map_or(Ok(()), |(inode, _)| self.lease_inode(inode, with_content))?;
            }
        }
        Ok(())
    }

    /// Leases neither a deleted inode nor a conflict copy, which changes under the lock of its owner.
    fn lease_inode(&mut self, inode: Inode, with_content: bool) -> Result<(), Interrupt> {
        let PointReader { state, shard, .. } = self.reader;
        if state.shards.get_home_shard(inode) != shard {
            return Ok(());
        } else if is_directory_inode(inode) {
            // The kernel caches the name of a directory only under its access key.
            self.lease_access(inode)?;
            // The kernel checks a directory's attributes before and after each lookup in it.
            let is_split = state.is_split(shard, inode);
            let policy = if is_split { GrantPolicy::UnlessContended } else { GrantPolicy::EvenIfContended };
            return self.lease_directory(inode, policy);
        }
        if self.grant_key(get_inode_key(inode))
            && let Some(file) = self.reader.read_file(inode)?.filter(|file| !file.is_copy)
            && let attributes @ Attributes { link_count: 1.., .. } = file.get_attributes()
        {
            let is_readable = self.user.check_access(file.get_ownership(), file.record.kind, AccessMask::READ).is_ok();
            let content = (with_content && is_readable).then(|| file.get_content(file.get_version()));
            let is_plain = file.record.tombstones.is_empty() && file.record.attributes.list_xattrs().next().is_none();
            self.values.push(LeasedValue::Inode { attributes, content, is_plain });
        }
        Ok(())
    }

    /// Leases what the partition on this shard contributes to the attributes of `directory`.
    fn lease_directory(&mut self, directory: Inode, policy: GrantPolicy) -> Result<(), Interrupt> {
        if !self.reader.view.grant_lease(self.session, get_inode_key(directory).lease, policy) {
            return Ok(());
        }
        let header = self.reader.read_current_header(directory)?;
        if header.is_visible() && self.reader.state.shards.get_home_shard(directory) == self.reader.shard {
            let attributes = header.to_attributes(directory, self.reader.get_union(directory).as_deref());
            self.values.push(LeasedValue::Inode { attributes, content: None, is_plain: false });
        }
        if header.is_visible() && header.is_split {
            self.values.push(LeasedValue::Partition { directory, times: header.get_times() });
        }
        Ok(())
    }
}
