//! Paged listings.
//!
//! The leader of the directory's home shard takes one snapshot of all partitions and members, and serves every page from it. The
//! cursor is a name hash, which has the same meaning in every snapshot and partitioning. So if the snapshot is lost,
//! the listing continues on a new one, and still returns each entry that exists throughout exactly once.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::slice;

use pandofs_crdt::{Entry, FileKind, combine_entries};
use pandofs_protocol::limits::MAX_PAGE_ENTRIES;
use pandofs_protocol::{AccessMask, DirectoryEntry, DirectoryPage, Error, Inode, ListDirectory, ListingId, NameHash};
use pandofs_runtime::probe;
use pandofs_storage::{KeyRange, ScanLimit, TableSnapshot};
use pandofs_store::{Row, SnapshotId, StoreError};
use pandofs_transport::ShardId;

use super::QueryResult;
use super::peer::PeerRequest;
use crate::locks::get_header_lock;
use crate::name_groups::GroupReader;
use crate::permissions::User;
use crate::rows::{Header, RowKey, decode_entry_row, ranges, read_entry_hash};
use crate::service::{Failure, NamespaceService};
use crate::union::{MemberRows, scan_members};

const MAX_LISTING_COUNT: usize = 4096;
/// Each page inside a name group of a union reads the whole group, so it can have this many times the requested entries.
const GROUP_PAGE_FACTOR: usize = 8;

/// The snapshot of one partition.
pub(super) struct Part {
    pub shard: ShardId,
    /// The directory, or the members of its union, oldest first. Those without rows are left out.
    pub members: Vec<(Inode, SnapshotId)>,
}

/// In partition order.
type Parts = Vec<Part>;

/// The snapshot of one listing.
struct OpenListing {
    id: ListingId,
    directory: Inode,
    parts: Parts,
    /// A bit for each part whose last page has not been read.
    unfinished_parts: Cell<u32>,
}

/// The unfinished listings. The lowest id is that of the oldest.
pub(crate) struct Listings {
    last_id: u64,
    listings: BTreeMap<u64, Rc<OpenListing>>,
}

impl Listings {
    /// `seed` makes it improbable that an id of another process is valid.
    pub fn new(seed: u64) -> Self {
        Self { last_id: seed >> 1, listings: BTreeMap::new() }
    }

    fn insert(&mut self, directory: Inode, parts: Parts) -> Rc<OpenListing> {
        if self.listings.len() >= MAX_LISTING_COUNT {
            self.listings.pop_first();
        }
        self.last_id += 1;
        let unfinished_parts = Cell::new(get_part_mask(&parts));
        let listing = OpenListing { id: ListingId(self.last_id), directory, parts, unfinished_parts };
        self.listings.entry(self.last_id).or_insert(Rc::new(listing)).clone()
    }

    fn find(&self, request: &ListDirectory) -> Option<Rc<OpenListing>> {
        self.listings.get(&request.listing?.0).filter(|listing| listing.directory == request.directory).cloned()
    }
}

impl NamespaceService {
    pub(super) async fn list_directory(
        &self,
        home: ShardId,
        user: &User,
        request: &ListDirectory,
    ) -> QueryResult<DirectoryPage> {
        let listing = self.listings.borrow().find(request);
        if let Some(listing) = listing {
            match self.continue_listing(user, request, &listing).await {
                Err(Failure::Store(StoreError::SnapshotExpired)) => {}
                result => return result,
            }
        }
        probe!("namespace.listing_resumed_on_new_snapshot" if request.cursor != NameHash::START);
        // Only the headers of the home partition are needed.
        let get_range = |shard, member| match shard == home {
            true => ranges::get_partition_range(member),
            false => ranges::get_entry_range(member, NameHash::START),
        };
        let parts = self.create_directory_snapshot(home, request.directory, get_range).await?;
        let listing = self.listings.borrow_mut().insert(request.directory, parts);
        listing.unfinished_parts.update(|parts| parts & u32::MAX << self.get_part_index(&listing, request.cursor));
        self.continue_listing(user, request, &listing).await
    }

    fn get_part_index(&self, listing: &OpenListing, cursor: NameHash) -> u16 {
        let cursor = cursor.min(NameHash(NameHash::END.0 - 1));
        if listing.parts.len() > 1 { self.state.shards.get_partition_index(cursor) } else { 0 }
    }

    /// `get_range` gives the rows of a member that the snapshot of a shard must contain.
    pub(super) async fn create_directory_snapshot(
        &self,
        home: ShardId,
        directory: Inode,
        get_range: impl Fn(ShardId, Inode) -> KeyRange + Copy,
    ) -> Result<Parts, StoreError> {
        loop {
            // The layout of the directory is known only from the snapshot, so it is guessed, and checked afterwards.
            let get_layout = || (self.state.get_union(home, directory), self.state.is_split(home, directory));
            let (union, is_split) = get_layout();
            let members = union.as_ref().map_or(slice::from_ref(&directory), |union| &union.members);
            let parts = self.create_member_snapshots(home, members, is_split, get_range).await?;
            // The snapshots wait only for writers of their ranges, which do not contain the `Union` row. A prepared merge
            // that changes it can be visible already, on another shard or through an earlier leader.
            let result = self.store.reads.wait_for_prepared_holders(home, get_header_lock(directory)).await;
            if result.is_ok() && get_layout() == (union, is_split) {
                return Ok(parts);
            }
            self.close_parts(&parts).await;
            result?;
        }
    }

    async fn create_member_snapshots(
        &self,
        home: ShardId,
        members: &[Inode],
        is_split: bool,
        get_range: impl Fn(ShardId, Inode) -> KeyRange + Copy,
    ) -> Result<Parts, StoreError> {
        if let ([directory], false) = (members, is_split) {
            let id = self.store.reads.create_snapshot(home, get_range(home, *directory)).await?;
            return Ok(vec![Part { shard: home, members: vec![(*directory, id)] }]);
        }
        let shards = self.state.shards.list_partition_shards(members[0], is_split);
        let ranges = shards.clone().flat_map(|shard| members.iter().map(move |&each| (shard, get_range(shard, each))));
        let snapshots = self.create_snapshot_parts(ranges).await?;
        let create_part = |(shard, snapshots): (ShardId, &[Option<(ShardId, SnapshotId)>])| {
            let members = members.iter().zip(snapshots).filter_map(|(&member, each)| Some((member, each.as_ref()?.1)));
            Part { shard, members: members.collect() }
        };
        Ok(shards.zip(snapshots.chunks(members.len())).map(create_part).collect())
    }

    async fn close_parts(&self, parts: &Parts) {
        parts[0].members.iter().for_each(|&(_, id)| self.store.reads.close_snapshot(parts[0].shard, id));
        let others = parts[1..].iter().flat_map(|part| part.members.iter().map(|&(_, id)| (part.shard, id)));
        self.close_snapshot_parts(others).await;
    }

    pub(super) fn read_snapshot_header(
        &self,
        shard: ShardId,
        id: SnapshotId,
        directory: Inode,
    ) -> Result<Header, StoreError> {
        let value =
            self.store.reads.read_snapshot(shard, id, |snapshot| snapshot.get(&RowKey::Header(directory).encode()))?;
        Ok(Header::decode(directory, value.as_deref()))
    }

    /// Reads one page. Closes the snapshot after an error, and when each of its parts has been read to its end.
    async fn continue_listing(
        &self,
        user: &User,
        request: &ListDirectory,
        listing: &OpenListing,
    ) -> QueryResult<DirectoryPage> {
        let (index, parts) = (self.get_part_index(listing, request.cursor), &listing.parts);
        let mut result = self.read_next_page(user, request, parts, index).await;
        if let Ok(page) = &mut result {
            (page.listing, page.partitions) = (Some(listing.id), (parts.len() > 1).then(|| get_part_mask(parts)));
            if page.next_cursor.is_none() {
                listing.unfinished_parts.update(|unfinished| unfinished & !(1 << index));
                let next_index =
                    (index + 1..parts.len() as u16).find(|&each| !parts[usize::from(each)].members.is_empty());
                page.next_cursor = next_index.map(|each| self.state.shards.get_partition_start(each));
            }
        }
        let is_finished = result.is_err() || listing.unfinished_parts.get() == 0;
        if is_finished && self.listings.borrow_mut().listings.remove(&listing.id.0).is_some() {
            self.close_parts(parts).await;
        }
        result
    }

    async fn read_next_page(
        &self,
        user: &User,
        request: &ListDirectory,
        parts: &Parts,
        index: u16,
    ) -> QueryResult<DirectoryPage> {
        let read_header = |&(member, id): &_| self.read_snapshot_header(parts[0].shard, id, member);
        let mut headers = parts[0].members.iter().map(read_header).collect::<Result<Vec<_>, _>>()?;
        let header = if headers.len() > 1 { Some(Header::combine_members(headers.iter())) } else { headers.pop() };
        let header = header.filter(Header::is_visible).ok_or(Error::NotFound)?;
        match request.is_open {
            true => user.check_handle_access(request.directory, header.get_ownership(), AccessMask::READ)?,
            false => user.check_access(header.get_ownership(), FileKind::Directory, AccessMask::READ)?,
        }
        let Part { shard, members } = &parts[usize::from(index)];
        Ok(match index {
            _ if members.is_empty() || request.cursor >= NameHash::END => DirectoryPage::default(),
            0 => self.read_page(*shard, members, request).await?,
            _ => self.call_peer(*shard, &PeerRequest::ReadPage(members.clone(), *request)).await?,
        })
    }

    /// A page of one partition.
    pub(super) async fn read_page(
        &self,
        shard: ShardId,
        members: &[(Inode, SnapshotId)],
        request: &ListDirectory,
    ) -> Result<DirectoryPage, StoreError> {
        let max_entry_count = request.max_entry_count.clamp(1, MAX_PAGE_ENTRIES) as usize;
        if let [(member, id)] = *members {
            return self
                .store
                .reads
                .read_snapshot(shard, id, |rows| scan_page(rows, member, request.cursor, max_entry_count));
        }
        let inodes = Vec::from_iter(members.iter().map(|&(member, _)| member));
        let scan = |index: usize, range: &_, limit| {
            self.store.reads.read_snapshot(shard, members[index].1, |rows| rows.scan(range, limit))
        };
        let (cursor, start) = (request.cursor, request.cursor.get_group_start());
        let MemberRows { mut rows, end } = scan_members(&inodes, start, max_entry_count, scan)?;
        let (entries, end) = if end.get_group_start() > start {
            rows.retain(|(key, _)| read_entry_hash(key) < end.get_group_start());
            (combine_rows(&rows, cursor, &self.state.site_names), end.get_group_start())
        } else {
            let site_names = self.state.site_names.clone();
            let create_page = move |rows: Vec<Row>| {
                let mut entries = combine_rows(&rows, cursor, &site_names);
                let last = entries.get(GROUP_PAGE_FACTOR * max_entry_count - 1);
                let end = last.map_or(start.get_group_end(), |last| NameHash(last.hash.0 + 1));
                entries.retain(|entry| entry.hash < end);
                (entries, end)
            };
            GroupReader::new(&self.store.router.runtime).process_group(&inodes, start, scan, create_page).await?
        };
        Ok(DirectoryPage { entries, next_cursor: (end < NameHash::END).then_some(end), ..DirectoryPage::default() })
    }
}

/// What a union lists from `cursor` on for `rows`, which are whole name groups of its members, in the order of the groups.
pub(crate) fn combine_rows(rows: &[Row], cursor: NameHash, site_names: &[String]) -> Vec<DirectoryEntry> {
    let get_group = |(key, _): &Row| read_entry_hash(key).get_group_start();
    let mut entries = Vec::with_capacity(rows.len());
    for group in rows.chunk_by(|left, right| get_group(left) == get_group(right)) {
        let combined = combine_entries(group.iter().map(decode_entry_row).collect(), site_names);
        entries.extend(combined.into_iter().map(|entry| describe_entry(NameHash::compute(&entry.name), entry)));
    }
    entries.retain(|entry| entry.hash >= cursor);
    entries.sort_by(|left, right| (left.hash, &left.name).cmp(&(right.hash, &right.name)));
    entries
}

pub(crate) fn describe_entry(hash: NameHash, Entry { name, claim, .. }: Entry) -> DirectoryEntry {
    let representative = claim.handle.and(Some(claim.inode));
    DirectoryEntry { name: name.into(), hash, inode: claim.get_handle(), representative, kind: claim.kind }
}

/// A bit for each part that has rows.
fn get_part_mask(parts: &Parts) -> u32 {
    parts.iter().enumerate().map(|(index, part)| u32::from(!part.members.is_empty()) << index).sum()
}

fn scan_page(snapshot: &TableSnapshot, directory: Inode, cursor: NameHash, max_entry_count: usize) -> DirectoryPage {
    let mut range = ranges::get_entry_range(directory, cursor);
    let mut entries: Vec<DirectoryEntry> = Vec::new();
    loop {
        let row_count = max_entry_count.saturating_sub(entries.len()) + 1;
        let rows = snapshot.scan(&range, ScanLimit::with_row_count(row_count));
        for row in &rows {
            let hash = read_entry_hash(&row.0);
            if entries.len() >= max_entry_count && entries.last().is_some_and(|last| last.hash != hash) {
                return DirectoryPage { entries, next_cursor: Some(hash), ..DirectoryPage::default() };
            }
            entries.push(describe_entry(hash, decode_entry_row(row)));
        }
        match rows.get(row_count - 1) {
            Some((last_key, _)) => range = range.start_after(last_key),
            None => return DirectoryPage { entries, ..DirectoryPage::default() },
        }
    }
}
