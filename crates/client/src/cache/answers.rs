//! Replies to reads from cached values. A call that a node would refuse for its permissions is left to the node.

use bytes::Bytes;
use pandofs_protocol::cache::{get_access_key, get_inode_key};
use pandofs_protocol::limits::validate_name;
use pandofs_protocol::{Call, DirectoryPage, Entry, ListDirectory, OpenFile, Ownership, Reply, is_directory_inode};
use pandofs_transport::ShardId;

use super::Cache;
use super::values::{ListedTarget, Target, Value};
use crate::{AccessMask, Attributes, Credentials, DirectoryEntry, FileKind, Inode, NameHash, NamespaceError};

impl Cache {
    /// What the leader of `shard` would reply to `call`, if that is known.
    pub fn answer_call(
        &self,
        shard: ShardId,
        user: &Credentials,
        call: &Call,
    ) -> Option<Result<Reply, NamespaceError>> {
        let reply = match *call {
            Call::Lookup { parent, ref name } => {
                validate_name(name).ok()?;
                let (ownership, target) = self.find_name(shard, parent, name)?;
                self.check_access(user, ownership, FileKind::Directory, AccessMask::EXECUTE)?;
                let Some((inode, kind)) = target else {
                    return Some(Err(NamespaceError::NotFound));
                };
                Reply::Entry(Entry { inode, kind, attributes: self.find_attributes(inode) })
            }
            Call::GetAttributes { inode, combine_partitions } => {
                Reply::Attributes(self.find_attributes(inode).filter(|found| !(found.is_split && combine_partitions))?)
            }
            Call::GetCommittedAttributes { inode } => Reply::Attributes(self.find_attributes(inode)?),
            Call::CheckAccess { inode, mask } => {
                let (ownership, kind) = self.find_ownership(inode)?;
                self.check_access(user, ownership, kind, mask).map(|()| Reply::Done)?
            }
            // A writer asks a node, so that a site without a quorum refuses it before it writes.
            Call::Open { inode, mask, .. } if mask.0 & AccessMask::WRITE.0 == 0 => {
                let (attributes, content) = self.read_value(shard, get_inode_key(inode), |value| {
                    value.get_attributes().zip(value.get_inode_value()?.content.clone())
                })?;
                if mask == AccessMask::NONE && attributes.kind != FileKind::Symlink {
                    return None;
                }
                self.check_access(user, attributes.get_ownership(), attributes.kind, mask)?;
                Reply::File(OpenFile { attributes, content, is_created: false, unchecked_size: None })
            }
            Call::ListXattrs { inode } if self.is_plain_file(inode) => Reply::XattrNames(Vec::new()),
            Call::ListDirectory(ListDirectory { directory, cursor: NameHash::START, .. }) => {
                self.check_access(user, self.find_ownership(directory)?.0, FileKind::Directory, AccessMask::READ)?;
                let entries = self.read_value(shard, get_inode_key(directory), list_entries)?;
                Reply::Page(DirectoryPage { entries, ..DirectoryPage::default() })
            }
            _ => return None,
        };
        Some(Ok(reply))
    }

    pub fn has_name(&self, shard: ShardId, parent: Inode, name: &[u8]) -> bool {
        self.read_name(shard, parent, name).is_some()
    }

    /// Whether a lookup of `name` would be answered without a node, with the attributes of `inode`.
    pub fn has_entry(&self, shard: ShardId, parent: Inode, name: &[u8], inode: Inode) -> bool {
        self.has_name(shard, parent, name)
            && (self.shard_map.get_home_shard(inode) != shard || self.find_attributes(inode).is_some())
    }

    /// The encoded manifest of `inode`, if it is cached.
    pub fn find_manifest(&self, inode: Inode) -> Option<Bytes> {
        self.read_value(self.shard_map.get_home_shard(inode), get_inode_key(inode), |value| {
            Some(value.get_inode_value()?.content.as_ref()?.manifest.clone())
        })
    }

    /// The ownership of `parent`, if `shard` is the one that holds `name`.
    pub(super) fn find_access(&self, shard: ShardId, parent: Inode, name: &[u8]) -> Option<Ownership> {
        self.read_value(shard, get_access_key(parent), |value| {
            let Value::Access { ownership, is_split, .. } = *value else { return None };
            let is_on_shard = !is_split || self.shard_map.get_partition_shard(parent, NameHash::compute(name)) == shard;
            is_on_shard.then_some(ownership)
        })
    }

    /// The ownership of `parent`, and what `name` refers to. A listing is used only to prove that a name is absent: one
    /// that is present is worth a call, which leases its attributes too.
    pub(super) fn find_name(&self, shard: ShardId, parent: Inode, name: &Bytes) -> Option<(Ownership, Option<Target>)> {
        let ownership = self.find_access(shard, parent, name)?;
        let target =
            self.read_name(shard, parent, name).or_else(|| self.is_unlisted(shard, parent, name).then_some(None));
        Some((ownership, target?))
    }

    pub fn find_attributes(&self, inode: Inode) -> Option<Attributes> {
        self.read_value(self.shard_map.get_home_shard(inode), get_inode_key(inode), Value::get_attributes)
    }

    /// Whether `inode` is known to have no extended attribute, and never to have lost a name.
    pub fn is_plain_file(&self, inode: Inode) -> bool {
        let is_plain = |value: &Value| Some(value.get_inode_value()?.is_plain);
        self.read_value(self.shard_map.get_home_shard(inode), get_inode_key(inode), is_plain) == Some(true)
    }

    fn find_ownership(&self, inode: Inode) -> Option<(Ownership, FileKind)> {
        self.find_attributes(inode).map(|attributes| (attributes.get_ownership(), attributes.kind)).or_else(|| {
            self.read_value(self.shard_map.get_home_shard(inode), get_access_key(inode), |value| match value {
                Value::Access { ownership, .. } if is_directory_inode(inode) => Some((*ownership, FileKind::Directory)),
                _ => None,
            })
        })
    }

    fn check_access(&self, user: &Credentials, ownership: Ownership, kind: FileKind, mask: AccessMask) -> Option<()> {
        let mut user = user.clone();
        if !self.is_root_trusted.get() {
            user.squash_root();
        }
        user.has_access(ownership, kind, mask).then_some(())
    }
}

fn list_entries(value: &Value) -> Option<Vec<DirectoryEntry>> {
    let create_entry = |((hash, name), &((inode, kind), representative)): (&(NameHash, Bytes), &ListedTarget)| {
        DirectoryEntry { name: name.clone(), hash: *hash, inode, representative, kind }
    };
    Some(value.get_inode_value()?.entries.as_ref()?.iter().map(create_entry).collect())
}
