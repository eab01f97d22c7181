//! Calls that read a few rows of one shard.

use std::sync::Arc;

use pandofs_crdt::{Attributes as StoredAttributes, Claim, FileKind, Location, Union};
use pandofs_protocol::{
    AccessMask, Attributes, Call, Entry, Error, Inode, NameHash, Redirect, Reply, Statistics, is_directory_inode,
};
use pandofs_store::{Interrupt, ReadView, Store};
use pandofs_transport::ShardId;

use crate::application::NodeState;
use crate::collection::leases::are_leases_restored;
use crate::file::{File, load_copy_owner};
use crate::locks::{COUNTS_LOCK, get_group_lock, get_header_lock};
use crate::permissions::User;
use crate::removed_directory::RemovedDirectory;
use crate::revival::{Handle, OPENED_NOW, check_not_revived};
use crate::rows::{Counts, Header, RowKey, decode_entry, decode_stored};
use crate::service::Failure;
use crate::union::StoredEntries;
use crate::xattrs::{get_xattr, list_xattr_names};

type ReadResult<T> = Result<T, Failure<Interrupt>>;

pub(super) struct PointReader<'a, 'b> {
    pub view: &'a mut ReadView<'b>,
    pub state: &'a NodeState,
    pub shard: ShardId,
}

impl PointReader<'_, '_> {
    pub fn serve_call(&mut self, store: &Store, user: &User, call: &Call) -> ReadResult<Reply> {
        let site = store.site;
        let create_handle = |&inode: &Inode| Handle { site, inode, opened_at: OPENED_NOW, base: None };
        Ok(match call {
            Call::Lookup { parent, name } => {
                Reply::Entry(self.look_up_entry(user, Location::new(*parent, name.clone()))?)
            }
            Call::GetAttributes { inode, .. } | Call::GetCommittedAttributes { inode } => {
                Reply::Attributes(self.read_attributes(*inode)?.ok_or(Error::StaleInode)?)
            }
            Call::CheckAccess { inode, mask } => {
                let (kind, attributes) = self.read_stored_attributes(*inode)?;
                user.check_access(attributes.ownership.get_value(), kind, *mask)?;
                Reply::Done
            }
            Call::Open { inode, mask, is_open } => {
                let file = self.open_file(user, create_handle(inode), *mask, *is_open)?;
                if !is_open && mask.0 & AccessMask::WRITE.0 != 0 && !user.is_administrator {
                    self.state.check_writer(self.shard, file.record.get_fileset(), site)?;
                }
                Reply::File(file.to_open_file(false))
            }
            Call::GetXattr { inode, name } => {
                let (kind, attributes) = self.read_stored_attributes(*inode)?;
                Reply::Xattr(get_xattr(user, kind, &attributes, name)?)
            }
            Call::ListXattrs { inode } => {
                Reply::XattrNames(list_xattr_names(user, &self.read_stored_attributes(*inode)?.1))
            }
            &Call::LocateFile { inode, opened_at, base } => {
                let handle = Handle { site, inode, opened_at, base };
                Reply::Location(handle.load_file(self.view)?.load_location(site, self.view)?)
            }
            Call::LocateCopyOwner { inode } => match load_copy_owner(*inode, self.view)? {
                Some(owner) => {
                    Reply::Location(create_handle(&owner).load_file(self.view)?.load_location(site, self.view)?)
                }
                None => Reply::Done,
            },
            &Call::CheckHandles { inode } => {
                let mut leases = self.state.leases.borrow_mut();
                leases.prune_sets(store);
                Reply::Handles(are_leases_restored(store, self.shard).then(|| leases.has_lease(inode)))
            }
            Call::LeaseNames { .. } | Call::LeasePartition { .. } => Reply::Done,
            Call::GetStatistics { .. } => Reply::Statistics(self.read_statistics()?),
            _ => unreachable!("{call:?} is not a point read"),
        })
    }

    /// The header with the counts and times of all acknowledged calls.
    pub fn read_current_header(&mut self, directory: Inode) -> Result<Header, Interrupt> {
        self.view.wait_for_deltas(get_header_lock(directory))?;
        let mut header = self.read_header(directory)?;
        if !header.is_visible() {
            let value = self.view.get(get_header_lock(directory), &RowKey::RemovedDirectory(directory).encode())?;
            RemovedDirectory::complete_header(&mut header, value.as_deref());
        }
        Ok(header)
    }

    /// `None` if the inode is unknown, or has another home shard.
    pub fn read_attributes(&mut self, inode: Inode) -> Result<Option<Attributes>, Interrupt> {
        if is_directory_inode(inode) && self.state.shards.get_home_shard(inode) == self.shard {
            let header = self.read_current_header(inode)?;
            return Ok(header.is_known().then(|| header.to_attributes(inode, self.get_union(inode).as_deref())));
        }
        Ok(self.read_file(inode)?.map(|file| file.get_attributes()))
    }

    /// `hash` is that of the name of `location`. The header of its parent must have been read.
    pub fn read_claim(&mut self, location: Location, hash: NameHash) -> Result<Option<Claim>, Interrupt> {
        if let Some(union) = self.get_union(location.parent) {
            let entry = union.read_entry(&mut StoredEntries(self.view), &location.name, &self.state.site_names)?;
            return Ok(entry.map(|entry| entry.claim));
        }
        let value = self.view.get(get_group_lock(location.parent, hash), &RowKey::Entry(location.clone()).encode())?;
        Ok(value.map(|value| decode_entry(location, &value).claim))
    }

    fn look_up_entry(&mut self, user: &User, location: Location) -> ReadResult<Entry> {
        let (parent, hash) = (location.parent, NameHash::compute(&location.name));
        let header = self.read_header(parent)?;
        if header.is_split && self.state.shards.get_partition_shard(parent, hash) != self.shard {
            return Err(Failure::Redirect(Redirect::SplitDirectory(parent)));
        } else if !header.is_split && self.state.shards.get_home_shard(parent) != self.shard {
            // Only a split directory is looked up outside its home shard, so this partition has been purged.
            return Err(Error::NotFound.into());
        } else if !header.is_visible() {
            return Err(Error::NotFound.into());
        }
        user.check_access(header.get_ownership(), FileKind::Directory, AccessMask::EXECUTE)?;
        let claim = self.read_claim(location, hash)?.ok_or(Error::NotFound)?;
        let inode = claim.get_handle();
        Ok(Entry { inode, kind: claim.kind, attributes: self.read_attributes(inode)? })
    }

    fn open_file(&mut self, user: &User, handle: Handle, mask: AccessMask, is_open: bool) -> ReadResult<File> {
        if is_directory_inode(handle.inode) {
            return Err(Error::IsDirectory.into());
        }
        let file = handle.load_file(self.view)?;
        if is_open {
            user.check_handle_access(handle.inode, file.get_ownership(), mask)?;
        } else if file.inode != handle.inode || file.get_link_count() == 0 {
            return Err(Error::StaleInode.into());
        } else {
            user.check_open(file.get_ownership(), file.record.kind, mask)?;
        }
        Ok(file)
    }

    fn read_statistics(&mut self) -> Result<Statistics, Interrupt> {
        let value = self.view.get(COUNTS_LOCK, &RowKey::Counts.encode())?;
        let counts: Counts = value.map(|value| decode_stored(&value)).unwrap_or_default();
        let mut statistics = Statistics { tombstone_count: counts.tombstone_count as u64, ..Statistics::default() };
        match self.shard {
            ShardId::TOPOLOGY => {
                statistics.directory_count =
                    (counts.visible_count as u64).saturating_sub(self.state.count_joined_members())
            }
            _ => statistics.file_count = (counts.visible_count + counts.extra_name_count.max(0)) as u64,
        }
        Ok(statistics)
    }

    pub fn read_stored_attributes(&mut self, inode: Inode) -> ReadResult<(FileKind, StoredAttributes)> {
        let attributes = if is_directory_inode(inode) {
            Some(self.read_header(inode)?)
                .filter(Header::is_known)
                .map(|header| (FileKind::Directory, header.attributes.common))
        } else {
            let file = self.read_file(inode)?;
            file.iter().try_for_each(|file| check_not_revived(file, self.view))?;
            file.map(|file| (file.record.kind, file.record.attributes))
        };
        Ok(attributes.ok_or(Error::StaleInode)?)
    }

    /// The header that users see, with its current state and ownership.
    pub fn read_header(&mut self, directory: Inode) -> Result<Header, Interrupt> {
        let Some(union) = self.get_union(directory) else { return self.read_member_header(directory) };
        let headers = union.members.iter().map(|&member| self.read_member_header(member));
        Ok(Header::combine_members(headers.collect::<Result<Vec<_>, _>>()?.iter()))
    }

    /// The result is current if the same run reads the header of `directory`.
    pub fn get_union(&self, directory: Inode) -> Option<Arc<Union>> {
        self.state.get_union(self.shard, directory)
    }

    fn read_member_header(&mut self, directory: Inode) -> Result<Header, Interrupt> {
        let value = self.view.get(get_header_lock(directory), &RowKey::Header(directory).encode())?;
        Ok(Header::decode(directory, value.as_deref()))
    }

    pub fn read_file(&mut self, inode: Inode) -> Result<Option<File>, Interrupt> {
        if self.state.shards.get_home_shard(inode) != self.shard {
            return Ok(None);
        }
        File::load(inode, self.view)
    }
}
