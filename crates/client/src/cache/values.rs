//! The cached values of one shard, with an estimate of their size.

use std::collections::BTreeMap;

use bytes::Bytes;
use pandofs_protocol::cache::{CacheKey, LeasedValue, get_access_key};
use pandofs_protocol::{Content, DirectoryTimes, Ownership, Reply};
use pandofs_runtime::HashMap;
use pandofs_types::LeaseKey;

use crate::{Attributes, FileKind, Inode, NameHash};

/// A value with its key and its share of the hash table.
const VALUE_BYTES: usize = 2 * size_of::<(CacheKey, Value)>();
/// An entry of a listing with a name of a usual length.
const ENTRY_BYTES: usize = 160;

pub(super) type Target = (Inode, FileKind);
/// With the representative of a union.
pub(super) type ListedTarget = (Target, Option<Inode>);
/// All entries of a directory.
pub(super) type Entries = BTreeMap<(NameHash, Bytes), ListedTarget>;

pub(super) enum Value {
    Access {
        ownership: Ownership,
        representative: Option<Inode>,
        is_split: bool,
        /// Unique. A change of the directory's union can change any name, and recalls only this value.
        generation: u64,
    },
    /// One name of a name group.
    Name {
        name: Bytes,
        target: Option<Target>,
        /// The name is valid while the `Access` value of its parent has this generation.
        generation: u64,
    },
    Inode(Box<InodeValue>),
}

#[derive(Default)]
pub(super) struct InodeValue {
    pub attributes: Option<Attributes>,
    pub content: Option<Content>,
    pub entries: Option<Entries>,
    /// Of this shard's partition of a split directory.
    pub times: Option<Box<DirectoryTimes>>,
    /// Set if the response to a mutation has leased it, which shows that no other client was changing the inode.
    pub is_uncontended: bool,
    /// See [`LeasedValue::Inode`]. It is `false` if that is unknown.
    pub is_plain: bool,
}

impl Value {
    pub fn get_inode_value(&self) -> Option<&InodeValue> {
        if let Self::Inode(value) = self { Some(value) } else { None }
    }

    pub fn get_attributes(&self) -> Option<Attributes> {
        self.get_inode_value()?.attributes
    }

    fn get_size(&self) -> usize {
        VALUE_BYTES
            + match self {
                Self::Access { .. } => 0,
                Self::Name { name, .. } => name.len(),
                Self::Inode(value) => {
                    size_of::<InodeValue>()
                        + value.content.as_ref().map_or(0, |content| content.manifest.len())
                        + value.times.as_ref().map_or(0, |_| size_of::<DirectoryTimes>())
                        + value.entries.as_ref().map_or(0, |entries| entries.len() * ENTRY_BYTES)
                }
            }
    }
}

impl InodeValue {
    /// Keeps the content only if it is that of the new `attributes`.
    pub fn set_attributes(&mut self, attributes: Attributes, content: Option<Content>) {
        // A copy does not keep the buffer of a whole message alive.
        let content = content.map(|content| Content { manifest: Bytes::copy_from_slice(&content.manifest), ..content });
        self.content = content.or(self.content.take()).filter(|content| Some(content.version) == attributes.version);
        self.attributes = Some(attributes);
    }
}

#[derive(Default)]
pub(super) struct Values {
    values: HashMap<LeaseKey, (Inode, Value)>,
    size: usize,
    last_generation: u64,
}

impl Values {
    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn get(&self, key: CacheKey) -> Option<&Value> {
        self.values.get(&key.lease).filter(|(inode, _)| *inode == key.inode).map(|(_, value)| value)
    }

    pub fn insert(&mut self, key: CacheKey, value: Value) {
        self.size += value.get_size();
        self.size -= self.values.insert(key.lease, (key.inode, value)).map_or(0, |(_, previous)| previous.get_size());
    }

    pub fn remove(&mut self, key: LeaseKey) -> Option<(Inode, Value)> {
        self.values.remove(&key).inspect(|(_, value)| self.size -= value.get_size())
    }

    pub fn insert_access(
        &mut self,
        directory: Inode,
        ownership: Ownership,
        representative: Option<Inode>,
        is_split: bool,
    ) {
        self.last_generation += 1;
        let generation = self.get_generation(directory).unwrap_or(self.last_generation);
        self.insert(get_access_key(directory), Value::Access { ownership, representative, is_split, generation });
    }

    /// Has no effect without the `Access` value of the parent, which must not have changed since `target` was read.
    pub fn insert_name(&mut self, key: CacheKey, name: &[u8], target: Option<Target>) {
        match self.get_generation(key.inode) {
            Some(generation) => {
                self.insert(key, Value::Name { name: Bytes::copy_from_slice(name), target, generation })
            }
            None => drop(self.remove(key.lease)),
        }
    }

    /// What `expected_name`, which has `key`, refers to. `None` if that is unknown.
    pub fn get_target(&self, key: CacheKey, expected_name: &[u8]) -> Option<Option<Target>> {
        let Value::Name { name, target, generation } = self.get(key)? else { return None };
        (name == expected_name && self.get_generation(key.inode) == Some(*generation)).then_some(*target)
    }

    fn get_generation(&self, directory: Inode) -> Option<u64> {
        let Value::Access { generation, .. } = self.get(get_access_key(directory))? else { return None };
        Some(*generation)
    }

    /// Starts from an empty value if there is none.
    pub fn update_inode(&mut self, key: CacheKey, update: impl FnOnce(&mut InodeValue)) {
        let mut value = match self.remove(key.lease) {
            Some((inode, Value::Inode(value))) if inode == key.inode => value,
            _ => Box::default(),
        };
        update(&mut value);
        self.insert(key, Value::Inode(value));
    }

    /// `reply` is the one with which `value` has arrived.
    pub fn insert_leased(&mut self, key: CacheKey, value: LeasedValue, reply: Option<&Reply>) {
        match (value, reply) {
            (LeasedValue::Access { ownership, representative, is_split, .. }, _) => {
                self.insert_access(key.inode, ownership, representative, is_split)
            }
            (LeasedValue::Name { name, target, .. }, _) => self.insert_name(key, &name, target),
            (LeasedValue::Inode { attributes, content, is_plain }, _) => {
                self.update_inode(key, |value| {
                    value.set_attributes(attributes, content);
                    value.is_plain = is_plain;
                });
            }
            (LeasedValue::Listing { .. }, Some(Reply::Page(page))) => {
                let entries = page
                    .entries
                    .iter()
                    .map(|entry| ((entry.hash, entry.name.clone()), ((entry.inode, entry.kind), entry.representative)));
                self.update_inode(key, |value| value.entries = Some(entries.collect()));
            }
            (LeasedValue::Partition { times, .. }, _) => {
                self.update_inode(key, |value| value.times = Some(times.into()))
            }
            (LeasedValue::Listing { .. }, _) => {}
        }
    }
}
