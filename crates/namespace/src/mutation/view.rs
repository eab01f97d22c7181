//! Locked reads of a transaction, for the calls' own checks and for the planner.

use pandofs_crdt::{
    DirectoryState, Entry, EntrySource, FileRecord, Inode, LoadedRows, Location, NameGroup, RecordPart, Topology,
    TopologyLock, View,
};
use pandofs_protocol::{Error, NameHash, Redirect};
use pandofs_store::{Interrupt, LockMode};
use pandofs_transport::ShardId;

use super::{CallResult, Mutation};
use crate::file::{File, load_copy_owner, load_partial_record};
use crate::locks::{get_directory_lock, get_group_lock, get_header_lock, get_token_lock};
use crate::overflow::Selection;
use crate::revival::HandleTarget;
use crate::rows::{Header, RowKey, decode_entry, decode_name_group, ranges};
use crate::service::Failure;

pub(super) struct LockedHeader {
    pub shard: ShardId,
    pub directory: Inode,
    pub mode: LockMode,
    pub header: Header,
}

impl Mutation<'_, '_> {
    /// Under a shared lock, only the state, the ownership and `is_split` are stable.
    pub(super) fn lock_header(
        &mut self,
        shard: ShardId,
        directory: Inode,
        mode: LockMode,
    ) -> Result<&LockedHeader, Interrupt> {
        let is_match = |each: &LockedHeader| (each.shard, each.directory) == (shard, directory) && each.mode >= mode;
        let index = match self.headers.iter().position(is_match) {
            Some(index) => index,
            None => {
                let value = self.transaction.get(
                    shard,
                    get_header_lock(directory),
                    mode,
                    &RowKey::Header(directory).encode_inline(),
                )?;
                let header = Header::decode(directory, value.as_deref());
                self.headers.push(LockedHeader { shard, directory, mode, header });
                self.headers.len() - 1
            }
        };
        Ok(&self.headers[index])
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

    /// The file `inode`, which can be deleted.
    pub(super) fn lock_file(&mut self, inode: Inode) -> CallResult<File> {
        let shard = self.state.shards.get_home_shard(inode);
        let file = File::load(inode, &mut (&mut *self.transaction, shard))?;
        Ok(file.ok_or(Error::StaleInode)?)
    }

    pub(super) fn lock_handle_target(&mut self, inode: Inode) -> Result<Option<HandleTarget>, Interrupt> {
        HandleTarget::load(inode, &mut (&mut *self.transaction, self.state.shards.get_home_shard(inode)))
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

    fn read_name_group(&mut self, group: NameGroup) -> CallResult<Vec<Entry>> {
        let (parent, hash) = (group.parent, NameHash::from_stem_hash(group.hash));
        let (shard, prefix) = (self.lock_partition(parent, hash)?.shard, ranges::get_group_prefix(parent, hash));
        let rows = self.transaction.scan(shard, get_group_lock(parent, hash), LockMode::Exclusive, &prefix)?;
        Ok(decode_name_group(group, &rows))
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

    fn read_parent_state(&mut self, location: &Location) -> CallResult<DirectoryState> {
        Ok(self.lock_partition(location.parent, NameHash::compute(&location.name))?.header.state)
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
