//! Paged listings.
//!
//! The leader of the directory's home shard takes one snapshot of all partitions, and serves every page from it. The
//! cursor is a name hash, which has the same meaning in every snapshot and partitioning. So if the snapshot is lost,
//! the listing continues on a new one, and still returns each entry that exists throughout exactly once.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use pandofs_crdt::FileKind;
use pandofs_protocol::limits::MAX_PAGE_ENTRIES;
use pandofs_protocol::{AccessMask, DirectoryEntry, DirectoryPage, Error, Inode, ListDirectory, ListingId, NameHash};
use pandofs_runtime::probe;
use pandofs_storage::{ScanLimit, TableSnapshot};
use pandofs_store::{SnapshotId, StoreError};
use pandofs_transport::ShardId;

use super::QueryResult;
use super::peer::{PeerRequest, SnapshotParts};
use crate::permissions::User;
use crate::rows::{Header, RowKey, decode_entry_row, ranges, read_entry_hash};
use crate::service::{Failure, NamespaceService};

const MAX_LISTING_COUNT: usize = 4096;

/// The snapshot of one listing.
struct OpenListing {
    id: ListingId,
    directory: Inode,
    /// In partition order.
    parts: SnapshotParts,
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

    fn insert(&mut self, directory: Inode, parts: SnapshotParts) -> Rc<OpenListing> {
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
        let parts = self.create_directory_snapshot(home, request.directory).await?;
        let listing = self.listings.borrow_mut().insert(request.directory, parts);
        listing.unfinished_parts.update(|parts| parts & u32::MAX << self.get_part_index(&listing, request.cursor));
        self.continue_listing(user, request, &listing).await
    }

    fn get_part_index(&self, listing: &OpenListing, cursor: NameHash) -> u16 {
        let cursor = cursor.min(NameHash(NameHash::END.0 - 1));
        if listing.parts.len() > 1 { self.state.shards.get_partition_index(cursor) } else { 0 }
    }

    async fn create_directory_snapshot(&self, home: ShardId, directory: Inode) -> Result<SnapshotParts, StoreError> {
        let range = ranges::get_partition_range(directory);
        if !self.state.is_split(home, directory) {
            let id = self.store.reads.create_snapshot(home, range.clone()).await?;
            if !self.read_snapshot_header(home, id, directory)?.is_split {
                return Ok(vec![Some((home, id))]);
            }
            self.store.reads.close_snapshot(home, id);
        }
        // Only the header of the home partition is needed.
        let others = self.state.shards.list_partition_shards(directory, true).skip(1);
        let others = others.map(|shard| (shard, ranges::get_entry_range(directory, NameHash::START)));
        self.create_snapshot_parts(std::iter::once((home, range)).chain(others)).await
    }

    fn read_snapshot_header(&self, shard: ShardId, id: SnapshotId, directory: Inode) -> Result<Header, StoreError> {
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
                let next_index = (index + 1..parts.len() as u16).find(|&each| parts[usize::from(each)].is_some());
                page.next_cursor = next_index.map(|each| self.state.shards.get_partition_start(each));
            }
        }
        let is_finished = result.is_err() || listing.unfinished_parts.get() == 0;
        if is_finished && self.listings.borrow_mut().listings.remove(&listing.id.0).is_some() {
            parts[0].into_iter().for_each(|(home, id)| self.store.reads.close_snapshot(home, id));
            self.close_snapshot_parts(&parts[1..]).await;
        }
        result
    }

    async fn read_next_page(
        &self,
        user: &User,
        request: &ListDirectory,
        parts: &SnapshotParts,
        index: u16,
    ) -> QueryResult<DirectoryPage> {
        let (home, home_id) = parts[0].ok_or(Error::NotFound)?;
        let header = self.read_snapshot_header(home, home_id, request.directory)?;
        if !header.is_visible() {
            return Err(Error::NotFound.into());
        }
        user.check_access(header.get_ownership(), FileKind::Directory, AccessMask::READ)?;
        Ok(match parts[usize::from(index)].filter(|_| request.cursor < NameHash::END) {
            None => DirectoryPage::default(),
            Some((shard, id)) if index == 0 => self.read_page(shard, id, request)?,
            Some((shard, id)) => self.call_peer(shard, &PeerRequest::ReadPage(id, *request)).await?,
        })
    }

    /// A page of one partition.
    pub(super) fn read_page(
        &self,
        shard: ShardId,
        id: SnapshotId,
        request: &ListDirectory,
    ) -> Result<DirectoryPage, StoreError> {
        self.store.reads.read_snapshot(shard, id, |snapshot| scan_page(snapshot, request))
    }
}

/// A bit for each part that has rows.
fn get_part_mask(parts: &SnapshotParts) -> u32 {
    parts.iter().enumerate().map(|(index, part)| u32::from(part.is_some()) << index).sum()
}

fn scan_page(snapshot: &TableSnapshot, request: &ListDirectory) -> DirectoryPage {
    let max_entry_count = request.max_entry_count.clamp(1, MAX_PAGE_ENTRIES) as usize;
    let mut range = ranges::get_entry_range(request.directory, request.cursor);
    let mut entries: Vec<DirectoryEntry> = Vec::new();
    loop {
        let row_count = max_entry_count.saturating_sub(entries.len()) + 1;
        let rows = snapshot.scan(&range, ScanLimit::with_row_count(row_count));
        for row in &rows {
            let hash = read_entry_hash(&row.0);
            if entries.len() >= max_entry_count && entries.last().is_some_and(|last| last.hash != hash) {
                return DirectoryPage { entries, next_cursor: Some(hash), ..DirectoryPage::default() };
            }
            let entry = decode_entry_row(row);
            let (inode, kind) = (entry.claim.inode, entry.claim.kind);
            entries.push(DirectoryEntry { name: entry.name, hash, inode, representative: None, kind });
        }
        match rows.get(row_count - 1) {
            Some((last_key, _)) => range = range.start_after(last_key),
            None => return DirectoryPage { entries, ..DirectoryPage::default() },
        }
    }
}
