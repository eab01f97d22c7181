//! Locked reads of a transaction, for the calls' own checks and for the planner.

use std::borrow::Cow;
use std::slice;
use std::sync::Arc;

use pandofs_crdt::{
    AccessRegister, DirectoryState, Entry, EntrySource, FileRecord, GroupEntries, Inode, LoadedRows, Location,
    NameGroup, Ownership, RecordPart, Topology, TopologyLock, Union, VacatedName, View,
};
use pandofs_protocol::{Error, NameHash, Redirect, get_inode_origin};
use pandofs_store::{Interrupt, LockMode};
use pandofs_transport::{ShardId, SiteId};
use smallvec::SmallVec;

use super::{CallResult, Mutation};
use crate::file::{File, load_copy_owner, load_partial_record};
use crate::locks::{get_directory_lock, get_group_lock, get_header_lock, get_token_lock};
use crate::name_groups::read_group_entries;
use crate::overflow::Selection;
use crate::revival::check_not_revived;
use crate::rows::{Header, RowKey, decode_entry, decode_stored};
use crate::service::Failure;

pub(super) struct LockedHeader {
    pub shard: ShardId,
    pub directory: Inode,
    pub mode: LockMode,
    /// That of `directory` alone.
    pub header: Header,
    pub union: Option<Arc<Union>>,
}

impl Mutation<'_, '_> {
    /// Also locks the other members of the directory's union. Under a shared lock, only the state, the ownership, the
    /// union and `is_split` are stable.
    pub(super) fn lock_header(
        &mut self,
        shard: ShardId,
        directory: Inode,
        mode: LockMode,
    ) -> Result<&LockedHeader, Interrupt> {
        let is_match = |each: &LockedHeader| (each.shard, each.directory) == (shard, directory) && each.mode >= mode;
        if !self.headers.iter().any(is_match) {
            let (header, union) = (self.read_header(shard, directory, mode), self.read_union(shard, directory, mode));
            match (header?, union?) {
                (header, None) => self.headers.push(LockedHeader { shard, directory, mode, header, union: None }),
                (_, Some(union)) => {
                    let headers = Vec::from_iter(union.members.iter().map(|&each| self.read_header(shard, each, mode)));
                    let headers = headers.into_iter().collect::<Result<Vec<_>, _>>()?;
                    for (&directory, header) in union.members.iter().zip(headers) {
                        self.headers.push(LockedHeader { shard, directory, mode, header, union: Some(union.clone()) });
                    }
                }
            }
        }
        Ok(self.headers.iter().find(|each| is_match(each)).expect("a directory is a member of its union"))
    }

    fn read_header(&mut self, shard: ShardId, directory: Inode, mode: LockMode) -> Result<Header, Interrupt> {
        let (lock, key) = (get_header_lock(directory), RowKey::Header(directory).encode_inline());
        Ok(Header::decode(directory, self.transaction.get(shard, lock, mode, &key)?.as_deref()))
    }

    /// The result is valid once the header is locked.
    fn read_union(
        &mut self,
        shard: ShardId,
        directory: Inode,
        mode: LockMode,
    ) -> Result<Option<Arc<Union>>, Interrupt> {
        if Some(directory) == *self.new_inode {
            return Ok(None);
        } else if shard == self.shard {
            return Ok(self.state.get_union(shard, directory));
        }
        let (lock, key) = (get_header_lock(directory), RowKey::Union(directory).encode_inline());
        Ok(self.transaction.get(shard, lock, mode, &key)?.map(|value| Arc::new(decode_stored(&value))))
    }

    /// The ownership that users see of `directory`. Locks its header on `shard` in shared mode.
    pub(super) fn lock_directory_ownership(
        &mut self,
        shard: ShardId,
        directory: Inode,
    ) -> Result<Ownership, Interrupt> {
        let LockedHeader { header, union, .. } = self.lock_header(shard, directory, LockMode::Shared)?;
        let Some(union) = union.clone() else { return Ok(header.get_ownership()) };
        let find_header = |&member| self.headers.iter().find(|each| (each.shard, each.directory) == (shard, member));
        let headers = union.members.iter().filter_map(find_header);
        Ok(AccessRegister::combine_members(headers.map(|each| &each.header.attributes.common.ownership)))
    }

    pub(super) fn lock_home_header(&mut self, directory: Inode, mode: LockMode) -> Result<&Header, Interrupt> {
        Ok(&self.lock_header(self.state.shards.get_home_shard(directory), directory, mode)?.header)
    }

    /// Locks the partition that holds `hash`, in shared mode.
    pub(super) fn lock_partition(&mut self, directory: Inode, hash: NameHash) -> Result<&LockedHeader, Interrupt> {
        let mut shard = self.state.get_entry_shard(self.shard, directory, hash);
        if self.lock_header(shard, directory, LockMode::Shared)?.header.is_split {
            shard = self.state.shards.get_partition_shard(directory, hash);
        }
        self.lock_header(shard, directory, LockMode::Shared)
    }

    /// Locks all partitions exclusively, and returns their shards and their combined header.
    pub(super) fn lock_all_partitions(&mut self, directory: Inode) -> Result<(Vec<ShardId>, Header), Interrupt> {
        let mut combined = self.lock_home_header(directory, LockMode::Exclusive)?.clone();
        let shards: Vec<_> = self.state.shards.list_partition_shards(directory, combined.is_split).collect();
        let mut result = Ok(());
        for &shard in &shards[1..] {
            result = result.and(self.lock_header(shard, directory, LockMode::Exclusive).map(|partition| {
                combined.file_count += partition.header.file_count;
                combined.attributes.merge(&partition.header.attributes);
            }));
        }
        result.map(|()| (shards, combined))
    }

    /// Like [`Self::lock_all_partitions`], for each member of the union of `directory`, or else for it alone.
    pub(super) fn lock_members(&mut self, directory: Inode) -> Result<LockedMembers, Interrupt> {
        let home = self.state.shards.get_home_shard(directory);
        let union = self.lock_header(home, directory, LockMode::Exclusive)?.union.clone();
        let members = union.as_ref().map_or(slice::from_ref(&directory), |union| &union.members);
        let headers = members.iter().map(|&member| Ok((member, self.lock_all_partitions(member)?.1)));
        Ok(LockedMembers { headers: headers.collect::<Result<_, _>>()?, union })
    }

    /// The entry that users see at `location`. The planner takes over the rows that are read.
    pub(super) fn read_visible_entry(&mut self, location: &Location) -> CallResult<Option<Entry>> {
        let (entry, state) = (CheckedEntries(self).read_entry(location)?, self.state);
        match self.read_parent_union(location)? {
            Some(union) => union.read_entry(&mut CheckedEntries(self), &location.name, &state.site_names),
            None => Ok(entry),
        }
    }

    /// The member of the union of `location.parent` in which the planner will put that name.
    pub(super) fn choose_parent(&mut self, location: &Location, source_parent: Option<Inode>) -> CallResult<Inode> {
        let site = self.service.store.site;
        let choose = |union: Arc<Union>| union.choose_member(source_parent, |member| get_inode_origin(member) == site);
        Ok(self.read_parent_union(location)?.map_or(location.parent, choose))
    }

    /// The file `inode`, which can be deleted.
    pub(super) fn lock_file(&mut self, inode: Inode) -> CallResult<File> {
        let shard = self.state.shards.get_home_shard(inode);
        let file = File::load(inode, &mut (&mut *self.transaction, shard))?;
        Ok(file.ok_or(Error::StaleInode)?)
    }

    /// Like [`Self::lock_file`], for a call that the client repeats on the revived file, if there is one.
    pub(super) fn lock_unrevived_file(&mut self, inode: Inode) -> CallResult<File> {
        let file = self.lock_file(inode)?;
        check_not_revived(&file, &mut (&mut *self.transaction, self.state.shards.get_home_shard(inode))).map(|()| file)
    }

    fn read_entry_on(
        &mut self,
        shard: ShardId,
        location: &Location,
        hash: NameHash,
    ) -> Result<Option<Entry>, Interrupt> {
        let (lock, key) = (get_group_lock(location.parent, hash), RowKey::Entry(location.clone()).encode_inline());
        let value = self.transaction.get(shard, lock, LockMode::Exclusive, &key)?;
        Ok(value.map(|value| decode_entry(location.clone(), &value)))
    }
}

pub(super) struct LockedMembers {
    /// Oldest first.
    pub headers: SmallVec<[(Inode, Header); 1]>,
    pub union: Option<Arc<Union>>,
}

impl LockedMembers {
    /// The header that users see.
    pub fn combine_headers(&self) -> Cow<'_, Header> {
        match &self.headers[..] {
            [(_, header)] => Cow::Borrowed(header),
            headers => Cow::Owned(Header::combine_members(headers.iter().map(|(_, header)| header))),
        }
    }
}

/// Keeps the entries that it reads in [`Mutation::checked_entries`].
struct CheckedEntries<'m, 'a, 'b>(&'m mut Mutation<'a, 'b>);

impl EntrySource for CheckedEntries<'_, '_, '_> {
    type Error = Failure<Interrupt>;

    fn read_entry(&mut self, location: &Location) -> CallResult<Option<Entry>> {
        let entry = self.0.read_entry(location)?;
        self.0.checked_entries.push((location.clone(), entry.clone()));
        Ok(entry)
    }

    fn read_name_group(&mut self, group: NameGroup) -> CallResult<GroupEntries> {
        self.0.read_name_group(group)
    }
}

impl EntrySource for Mutation<'_, '_> {
    type Error = Failure<Interrupt>;

    fn read_entry(&mut self, location: &Location) -> CallResult<Option<Entry>> {
        if let Some(index) = self.checked_entries.iter().position(|(checked, _)| checked == location) {
            return Ok(self.checked_entries.swap_remove(index).1);
        }
        let hash = NameHash::compute(&location.name);
        let expected_shard = self.state.get_entry_shard(self.shard, location.parent, hash);
        let shard = self.lock_partition(location.parent, hash).map(|partition| partition.shard);
        let entry = self.read_entry_on(shard.unwrap_or(expected_shard), location, hash);
        Ok(shard.and(entry)?)
    }

    fn read_name_group(&mut self, group: NameGroup) -> CallResult<GroupEntries> {
        let shard = self.lock_partition(group.parent, NameHash::from_stem_hash(group.hash))?.shard;
        Ok(read_group_entries(group, &mut (&mut *self.transaction, shard))?)
    }
}

impl View for Mutation<'_, '_> {
    fn read_file(&mut self, inode: Inode) -> CallResult<Option<FileRecord>> {
        if let Some((_, record)) = self.checked_file.take_if(|(checked, _)| *checked == inode) {
            return Ok(Some(record));
        }
        let shard = self.state.shards.get_home_shard(inode);
        Ok(load_partial_record(inode, &mut (&mut *self.transaction, shard))?)
    }

    fn read_file_part(&mut self, inode: Inode, record: &FileRecord, part: RecordPart<'_>) -> CallResult<LoadedRows> {
        let shard = self.state.shards.get_home_shard(inode);
        Ok(Selection::from_part(part).read_rows(inode, record, &mut (&mut *self.transaction, shard))?)
    }

    fn read_copy_owner(&mut self, inode: Inode) -> CallResult<Option<Inode>> {
        let shard = self.state.shards.get_home_shard(inode);
        Ok(load_copy_owner(inode, &mut (&mut *self.transaction, shard))?)
    }

    fn read_vacated_name(&mut self, location: &Location) -> CallResult<Option<VacatedName>> {
        Ok(self.find_vacated_name(location)?)
    }

    fn get_merged_time(&self, origin: SiteId) -> u64 {
        self.service.store.shards.get_merged_timestamp(self.shard, origin)
    }

    fn read_parent_state(&mut self, location: &Location) -> CallResult<DirectoryState> {
        Ok(self.lock_partition(location.parent, NameHash::compute(&location.name))?.header.state)
    }

    fn read_parent_union(&mut self, location: &Location) -> CallResult<Option<Arc<Union>>> {
        match self.headers.iter().find(|each| each.directory == location.parent && each.header.is_visible()) {
            Some(locked) => Ok(locked.union.clone()),
            None => Ok(self.lock_partition(location.parent, NameHash::compute(&location.name))?.union.clone()),
        }
    }

    fn lock_topology(&mut self, lock: TopologyLock) -> CallResult<()> {
        if self.shard != ShardId::TOPOLOGY {
            let is_covered = self.excerpt.as_ref().is_some_and(|excerpt| excerpt.covers_lock(lock));
            return if is_covered { Ok(()) } else { Err(Failure::Redirect(Redirect::Topology)) };
        }
        let (directory, mode) = match lock {
            TopologyLock::Read(directory) => (directory, LockMode::Shared),
            TopologyLock::Write(directory) => {
                self.transaction.lock(self.shard, get_token_lock(directory), LockMode::Exclusive)?;
                (directory, LockMode::Exclusive)
            }
        };
        Ok(self.transaction.lock(self.shard, get_directory_lock(directory), mode)?)
    }

    fn access_topology<T>(&mut self, access: impl FnOnce(&mut Topology) -> T) -> CallResult<T> {
        Ok(match &mut self.excerpt {
            Some(excerpt) => access(&mut excerpt.topology),
            None => access(&mut self.state.topology.borrow_mut()),
        })
    }
}
