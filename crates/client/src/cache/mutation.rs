//! Keeps the cache current through this client's own mutations, so that they need no recall.
//!
//! A mutation names the keys that it is expected to change. Nodes leave those with this client, which does not use their
//! values meanwhile, and afterwards derives the new ones from the reply. Any key that it fails to name is recalled as
//! usual, so a wrong expectation costs only time.
//!
//! The new attributes of a parent cannot be derived. The response leases them if no other client is changing the directory.
//! Until one has, a mutation gives up that key unless it also protects a listing, so that the next writer need not recall it.

use bytes::Bytes;
use pandofs_protocol::cache::{CacheRequest, LeasedValue, get_access_key, get_inode_key, get_name_key};
use pandofs_protocol::limits::{MAX_PAGE_ENTRIES, MAX_WRITER_KEY_COUNT};
use pandofs_protocol::{Call, CommitResult, Content, Create, NewContent, Rename, Reply, is_directory_inode};
use pandofs_transport::ShardId;
use pandofs_types::{LeaseKey, LeaseWriter};

use super::Cache;
use super::changes::Stamp;
use super::values::{InodeValue, Target, Value, Values};
use crate::rpc::connection::Connection;
use crate::{Attributes, Error, FileKind, Inode, NameHash};

/// If it is dropped before [`Self::finish`], its outcome counts as unknown.
pub(crate) struct Mutation<'a> {
    cache: &'a Cache,
    connection: &'a Connection,
    keys: Vec<LeaseKey>,
    /// The directories whose entries it changes.
    parents: Vec<Inode>,
    released_keys: Vec<LeaseKey>,
    release_timestamp: u64,
    /// The shard that it is first sent to.
    shard: ShardId,
    start: Stamp,
    /// The names that it changes, each with the shard that held it at the start, as far as this client knew.
    names: Vec<(Inode, Bytes, ShardId)>,
    /// For a rename: the inode that it moves, if that is known and differs from any that it replaces.
    moved: Option<Target>,
    is_finished: bool,
}

impl<'a> Mutation<'a> {
    pub fn start(cache: &'a Cache, connection: &'a Connection, shard: ShardId, call: &Call) -> Self {
        let (keys, names, start) = (Vec::new(), Vec::new(), cache.get_stamp());
        let mut mutation = Self {
            cache,
            connection,
            keys,
            parents: call.list_parents(),
            released_keys: Vec::new(),
            release_timestamp: cache.router.clock.get_highest_timestamp(),
            shard,
            start,
            names,
            moved: None,
            is_finished: false,
        };
        match call {
            Call::Create(Create { parent, name, .. }) | Call::MakeDirectory { parent, name, .. } => {
                mutation.expect_entry_change(*parent, name);
            }
            Call::Link { inode, parent, name } => {
                mutation.expect_entry_change(*parent, name);
                mutation.expect_inode_change(*inode);
            }
            Call::Unlink { parent, name }
            | Call::UnlinkUnchanged { parent, name, .. }
            | Call::RemoveDirectory { parent, name, .. } => {
                let removed = mutation.expect_entry_change(*parent, name).flatten();
                removed.into_iter().for_each(|(inode, _)| mutation.expect_inode_change(inode));
            }
            Call::Rename(rename) => {
                let moved = mutation.expect_entry_change(rename.source_parent, &rename.source_name).flatten();
                let replaced = mutation.expect_entry_change(rename.target_parent, &rename.target_name);
                mutation.keys.extend(moved.map(|(inode, _)| get_inode_key(inode).lease));
                replaced.flatten().into_iter().for_each(|(inode, _)| mutation.expect_inode_change(inode));
                mutation.moved = moved.filter(|_| replaced.is_some_and(|replaced| replaced != moved));
            }
            Call::SetAttributes { inode, .. } | Call::SetXattr { inode, .. } | Call::RemoveXattr { inode, .. } => {
                mutation.expect_inode_change(*inode);
            }
            Call::CommitFiles(commit) => {
                let files = commit.files.iter().take(MAX_WRITER_KEY_COUNT).filter(|file| file.version.is_some());
                files.for_each(|file| mutation.expect_inode_change(file.file.inode));
            }
            Call::SetLocks(request) => mutation.expect_inode_change(request.inode),
            _ => {}
        }
        mutation.parents.iter().for_each(|&parent| cache.reset_check_count(parent));
        let released = mutation.parents.iter().filter(|&&parent| mutation.try_release_parent(parent));
        mutation.released_keys = released.map(|&parent| get_inode_key(parent).lease).collect();
        mutation.keys.sort();
        mutation.keys.dedup();
        mutation.keys.iter().for_each(|&key| cache.changes.borrow_mut().start_mutation(key));
        mutation.keys.iter().for_each(|&key| cache.open_files.end_attribute_leases(key));
        mutation
    }

    pub fn get_request(&self) -> CacheRequest {
        let (keys, released_keys) = (self.keys.clone(), self.released_keys.clone());
        let (holder, release_timestamp) = (self.cache.holder.get(), self.release_timestamp);
        let session = &self.cache.get_shard(self.shard).borrow().session;
        let session = session.id.filter(|_| session.is_polled && !self.parents.is_empty());
        CacheRequest::Write { writer: LeaseWriter { holder, keys, released_keys, release_timestamp }, session }
    }

    /// Returns what `name` refers to, if that is known.
    fn expect_entry_change(&mut self, parent: Inode, name: &Bytes) -> Option<Option<Target>> {
        self.keys.extend([get_name_key(parent, name).lease, get_inode_key(parent).lease]);
        let shard = self.connection.get_entry_shard(parent, name);
        self.names.push((parent, name.clone(), shard));
        self.cache.find_name(shard, parent, name).map(|(_, target)| target)
    }

    /// Whether the key of `parent` is worth nothing after this mutation. A further cache then drops what it has under it.
    fn try_release_parent(&self, parent: Inode) -> bool {
        let key = get_inode_key(parent);
        let is_kept = [self.cache.shard_map.get_home_shard(parent), self.shard].into_iter().any(|shard| {
            let values = &self.cache.get_shard(shard).borrow().values;
            values
                .get(key)
                .and_then(Value::get_inode_value)
                .is_some_and(|value| value.entries.is_some() || value.is_uncontended)
        });
        !is_kept && (self.cache.recall_handler)(key.lease).is_none()
    }

    fn expect_inode_change(&mut self, inode: Inode) {
        self.keys.push(get_inode_key(inode).lease);
        self.keys.extend(is_directory_inode(inode).then(|| get_access_key(inode).lease));
    }

    /// `result` must be that of an attempt that was sent after the start, and `values` those of its response.
    pub fn finish(mut self, call: &Call, result: &Result<Reply, Error>, mut values: Vec<LeasedValue>) {
        if matches!(result, Err(Error::OutcomeUnknown { .. })) {
            return;
        }
        self.is_finished = true;
        let changed_keys = self.finish_keys();
        let is_parent = |key: &LeaseKey| self.parents.iter().any(|&parent| get_inode_key(parent).lease == *key);
        values.retain(|value| {
            self.keys.contains(&value.get_key().lease) && !changed_keys.contains(&value.get_key().lease)
        });
        for &parent in &self.parents {
            let key = get_inode_key(parent).lease;
            if values.iter().any(|value| value.get_key().lease == key) {
                // They replace those of this shard, and the other partitions are unchanged.
                continue;
            } else if self.released_keys.contains(&key) || changed_keys.contains(&key) {
                self.drop_value(key);
            } else if result.is_ok() {
                self.drop_attributes(parent);
            }
        }
        let is_applied = changed_keys.iter().all(is_parent)
            && !self.has_moved_names()
            && match result {
                Ok(reply) => self.apply_reply(call, reply).is_some(),
                Err(error) => matches!(error, Error::Namespace(_)),
            };
        if !is_applied {
            self.keys.iter().for_each(|&key| self.drop_value(key));
        }
        for value in values {
            let key = value.get_key();
            let is_inserted = self.update_values(self.shard, |cached| {
                cached.insert_leased(key, value, None);
                cached.update_inode(key, |value| value.is_uncontended = true);
            });
            is_inserted.unwrap_or_else(|| self.drop_value(key.lease));
        }
        self.cache.limit_size();
    }

    /// Returns those that something else has changed meanwhile, or is about to.
    fn finish_keys(&self) -> Vec<LeaseKey> {
        let mut changes = self.cache.changes.borrow_mut();
        self.keys.iter().copied().filter(|&key| !changes.finish_mutation(key, self.start)).collect()
    }

    /// Whether this client has learnt of a split since the start. The key of a name can then have been granted on the
    /// home shard before the split, where the writers of its new partition do not recall it.
    fn has_moved_names(&self) -> bool {
        self.names.iter().any(|(parent, name, shard)| self.connection.get_entry_shard(*parent, name) != *shard)
    }

    /// `None` if the new values are not known.
    fn apply_reply(&self, call: &Call, reply: &Reply) -> Option<()> {
        match (call, reply) {
            (Call::Create(Create { parent, name, .. }), Reply::File(file)) if file.is_created => {
                self.set_entry(*parent, name, Some((file.attributes.inode, file.attributes.kind)));
                self.insert_inode(file.attributes, Some(file.content.clone()));
            }
            (Call::MakeDirectory { parent, name, .. }, Reply::Attributes(attributes)) => {
                self.set_entry(*parent, name, Some((attributes.inode, FileKind::Directory)));
                self.insert_inode(*attributes, None);
            }
            (Call::Link { parent, name, .. }, Reply::Attributes(attributes)) => {
                self.set_entry(*parent, name, Some((attributes.inode, attributes.kind)));
                self.set_attributes(*attributes, None);
            }
            (
                Call::Unlink { parent, name } | Call::RemoveDirectory { parent, name, .. },
                Reply::Removed(Some(removed)),
            ) => {
                self.set_entry(*parent, name, None);
                self.drop_inode(removed.inode);
            }
            (Call::Rename(rename), Reply::Removed(replaced)) => {
                self.move_entry(rename)?;
                replaced.iter().for_each(|replaced| self.drop_inode(replaced.inode));
            }
            (Call::SetAttributes { .. }, Reply::Attributes(attributes))
                if attributes.link_count > 0 && !attributes.is_split =>
            {
                self.set_attributes(*attributes, None);
                self.set_access(attributes);
            }
            (Call::CommitFiles(commit), Reply::Commits(CommitResult::Committed(results))) => {
                for (file, attributes) in commit.files.iter().zip(results).take(MAX_WRITER_KEY_COUNT) {
                    if let Some(version) = &file.version {
                        self.apply_commit(file.file.inode, &version.content, attributes.as_ref()?)?;
                    }
                }
            }
            (Call::SetLocks(_), Reply::Locks(_)) => {}
            _ => return None,
        }
        Some(())
    }

    fn apply_commit(&self, inode: Inode, content: &NewContent, attributes: &Attributes) -> Option<()> {
        let content = Content { version: attributes.version?, manifest: content.manifest.clone(), is_copy: false };
        (attributes.inode == inode).then(|| self.set_attributes(*attributes, Some(content)))
    }

    fn move_entry(&self, Rename { source_parent, source_name, target_parent, target_name, .. }: &Rename) -> Option<()> {
        // Both names are as they were at the start only if no recall can have been missed.
        for (parent, name) in [(*source_parent, source_name), (*target_parent, target_name)] {
            self.cache.find_name(self.connection.get_entry_shard(parent, name), parent, name)?;
            self.update_values(self.connection.get_entry_shard(parent, name), |_| {})?;
        }
        let moved = self.moved?;
        self.set_entry(*source_parent, source_name, None);
        self.set_entry(*target_parent, target_name, Some(moved));
        self.drop_attributes(moved.0);
        // A listing also has the representative of a union, which the reply lacks.
        if moved.1 == FileKind::Directory {
            self.update_inode(*target_parent, |value| value.entries = None);
        }
        Some(())
    }

    fn set_entry(&self, parent: Inode, name: &Bytes, target: Option<Target>) {
        let (key, shard) = (get_name_key(parent, name), self.connection.get_entry_shard(parent, name));
        self.drop_value(key.lease);
        if !self.cache.changes.borrow().has_changed_since(get_access_key(parent).lease, self.start) {
            self.update_values(shard, |values| values.insert_name(key, name, target));
        }
        self.update_inode(parent, |value| {
            value.entries.take_if(|entries| {
                let position = (NameHash::compute(name), name.clone());
                match target {
                    Some(target) => entries.insert(position, (target, None)),
                    None => entries.remove(&position),
                };
                entries.len() > MAX_PAGE_ENTRIES as usize
            });
        });
    }

    /// For the inode that the mutation has created.
    fn insert_inode(&self, attributes: Attributes, content: Option<Content>) {
        let (inode, changes) = (attributes.inode, self.cache.changes.borrow());
        let has_changed = |key| changes.is_pending(key) || changes.has_changed_since(key, self.start);
        if has_changed(get_inode_key(inode).lease) || has_changed(get_access_key(inode).lease) {
            return;
        }
        self.set_access(&attributes);
        self.update_values(self.cache.shard_map.get_home_shard(inode), |values| {
            values.update_inode(get_inode_key(inode), |value| {
                value.set_attributes(attributes, content);
                value.entries = is_directory_inode(inode).then(Default::default);
                value.is_plain = !is_directory_inode(inode);
            });
        });
    }

    fn set_attributes(&self, attributes: Attributes, content: Option<Content>) {
        self.update_inode(attributes.inode, |value| value.set_attributes(attributes, content));
    }

    /// Has no effect for a file. A directory must not be split.
    fn set_access(&self, attributes: &Attributes) {
        let inode = attributes.inode;
        if is_directory_inode(inode) {
            self.drop_value(get_access_key(inode).lease);
            self.update_values(self.cache.shard_map.get_home_shard(inode), |values| {
                values.insert_access(inode, attributes.get_ownership(), attributes.representative, false)
            });
        }
    }

    /// Has no effect unless `inode` has a value: the mutation can have locked it too weakly to be granted its key.
    fn update_inode(&self, inode: Inode, update: impl FnOnce(&mut InodeValue)) {
        let (key, shard) = (get_inode_key(inode), self.cache.shard_map.get_home_shard(inode));
        let updated = self.update_values(shard, |values| {
            if values.get(key).is_some() {
                values.update_inode(key, update);
            }
        });
        if updated.is_none() {
            self.drop_value(key.lease);
        }
    }

    /// `None` unless the session of `shard` is the one that it had at the start, to which the keys were granted.
    fn update_values(&self, shard: ShardId, update: impl FnOnce(&mut Values)) -> Option<()> {
        let mut shard = self.cache.get_shard(shard).borrow_mut();
        (shard.session.id.is_some() && shard.session.changed_at <= self.start).then(|| update(&mut shard.values))
    }

    /// Keeps the content or the listing of `inode`.
    fn drop_attributes(&self, inode: Inode) {
        let (key, home) = (get_inode_key(inode), self.cache.shard_map.get_home_shard(inode));
        self.update_inode(inode, |value| (value.attributes, value.times, value.is_plain) = (None, None, false));
        for shard in self.cache.router.layout.list_shards().filter(|&shard| is_directory_inode(inode) && shard != home)
        {
            self.cache.get_shard(shard).borrow_mut().values.remove(key.lease);
        }
    }

    fn drop_inode(&self, inode: Inode) {
        self.drop_value(get_inode_key(inode).lease);
        if is_directory_inode(inode) {
            self.drop_value(get_access_key(inode).lease);
        }
    }

    /// The keys of a split directory can have values on several shards.
    fn drop_value(&self, key: LeaseKey) {
        self.cache.shards.iter().for_each(|shard| drop(shard.borrow_mut().values.remove(key)));
    }
}

impl Drop for Mutation<'_> {
    /// The mutation can still commit, without a recall from its holder. So the client becomes another holder.
    fn drop(&mut self) {
        if !self.is_finished {
            self.finish_keys();
            self.cache.holder.set(self.cache.router.runtime.generate_random());
            self.cache.router.layout.list_shards().for_each(|shard| self.cache.reset_shard(shard));
        }
    }
}
