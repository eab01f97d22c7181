//! The values that a read lets its client cache.
//!
//! Each value is read in the same step in which its key is granted, so any later change recalls it.

use bytes::Bytes;
use pandofs_crdt::{FileKind, Location};
use pandofs_protocol::cache::{LeasedValue, get_access_key, get_inode_key, get_name_key};
use pandofs_protocol::{AccessMask, Call, Inode, NameHash, is_directory_inode};
use pandofs_store::{Interrupt, SessionId};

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
            Call::LeaseNames { parent, names } => self.lease_names(*parent, names, false)?,
            Call::GetAttributes { inode, .. } | Call::CheckAccess { inode, .. } | Call::Open { inode, .. } => {
                self.lease_inode(*inode, true)?
            }
            &Call::LeasePartition { directory, .. }
                if self.reader.view.grant_lease(self.session, get_inode_key(directory).lease) =>
            {
                self.values.push(LeasedValue::Partition { directory })
            }
            _ => {}
        }
        Ok(self.values)
    }

    fn lease_names(&mut self, parent: Inode, names: &[Bytes], with_content: bool) -> Result<(), Interrupt> {
        if !self.reader.view.grant_lease(self.session, get_access_key(parent).lease) {
            return Ok(());
        }
        let (header, shards, shard) = (self.reader.read_header(parent)?, self.reader.state.shards, self.reader.shard);
        let (ownership, is_split) = (header.get_ownership(), header.is_split);
        if !header.is_visible() || self.user.check_access(ownership, FileKind::Directory, AccessMask::EXECUTE).is_err()
        {
            return Ok(());
        }
        self.values.push(LeasedValue::Access { directory: parent, ownership, is_split });
        for name in names {
            let hash = NameHash::compute(name);
            let owner = if is_split { shards.get_partition_shard(parent, hash) } else { shards.get_home_shard(parent) };
            if owner == shard && self.reader.view.grant_lease(self.session, get_name_key(parent, name).lease) {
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
        let is_home = self.reader.state.shards.get_home_shard(inode) == self.reader.shard;
        if !is_home || !self.reader.view.grant_lease(self.session, get_inode_key(inode).lease) {
            return Ok(());
        }
        let value = if is_directory_inode(inode) {
            self.reader.read_attributes(inode)?.map(|attributes| (attributes, None))
        } else {
            self.reader.read_file(inode)?.filter(|file| !file.is_copy).map(|file| {
                let is_readable =
                    self.user.check_access(file.get_ownership(), file.record.kind, AccessMask::READ).is_ok();
                (file.get_attributes(), (with_content && is_readable).then(|| file.get_content(file.get_version())))
            })
        };
        let value = value.filter(|(attributes, _)| attributes.link_count > 0);
        self.values.extend(value.map(|(attributes, content)| LeasedValue::Inode { attributes, content }));
        Ok(())
    }
}
