//! Paged listings.
//!
//! The leader of the directory's home shard takes one snapshot of all partitions, and serves every page from it. The
//! cursor is a name hash, which has the same meaning in every snapshot and partitioning. So if the snapshot is lost,
//! the listing continues on a new one, and still returns each entry that exists throughout exactly once.

use std::collections::BTreeMap;

use pandofs_crdt::FileKind;
use pandofs_engine::{ScanLimit, TableSnapshot};
use pandofs_protocol::limits::MAX_PAGE_ENTRIES;
use pandofs_protocol::{AccessMask, DirectoryEntry, DirectoryPage, Error, Inode, ListDirectory, ListingId, NameHash};
use pandofs_runtime::probe;
use pandofs_store::{SnapshotId, StoreError};
use pandofs_transport::ShardId;

use super::QueryResult;
use super::peer::{PeerRequest, SnapshotParts};
use super::point::PointReader;
use crate::permissions::User;
use crate::rows::{Header, RowKey, decode_entry_row, ranges, read_entry_hash};
use crate::service::{Failure, NamespaceService};

const MAX_LISTING_COUNT: usize = 4096;

/// The snapshots of unfinished listings, in partition order. A listing gets a new id with each page, so the lowest id
/// is that of the least recently used one.
pub(crate) struct Listings {
    next_id: u64,
    snapshots: BTreeMap<u64, (Inode, SnapshotParts)>,
}

impl Listings {
    /// `seed` makes it improbable that an id of another process is valid.
    pub fn new(seed: u64) -> Self {
        Self { next_id: seed >> 1, snapshots: BTreeMap::new() }
    }

    fn insert(&mut self, directory: Inode, parts: SnapshotParts) -> ListingId {
        if self.snapshots.len() >= MAX_LISTING_COUNT {
            self.snapshots.pop_first();
        }
        self.next_id += 1;
        self.snapshots.insert(self.next_id, (directory, parts));
        ListingId(self.next_id)
    }

    fn take(&mut self, request: &ListDirectory) -> Option<SnapshotParts> {
        let (directory, parts) = self.snapshots.remove(&request.listing?.0)?;
        (directory == request.directory).then_some(parts)
    }
}

impl NamespaceService {
    pub(super) async fn list_directory(
        &self,
        home: ShardId,
        user: &User,
        request: &ListDirectory,
    ) -> QueryResult<DirectoryPage> {
        let parts = self.listings.borrow_mut().take(request);
        if let Some(parts) = parts {
            match self.continue_listing(user, request, parts).await {
                Err(Failure::Store(StoreError::SnapshotExpired)) => {}
                result => return result,
            }
        }
        probe!("namespace.listing_resumed_on_new_snapshot" if request.cursor != NameHash::START);
        let parts = self.create_directory_snapshot(home, request.directory).await?;
        self.continue_listing(user, request, parts).await
    }

    async fn create_directory_snapshot(&self, home: ShardId, directory: Inode) -> Result<SnapshotParts, StoreError> {
        let range = ranges::get_partition_range(directory);
        if !self.state.is_split(home, directory) {
            let id = self.store.create_snapshot(home, range.clone()).await?;
            if !self.read_snapshot_header(home, id, directory)?.is_split {
                return Ok(vec![Some((home, id))]);
            }
            self.store.close_snapshot(home, id);
        }
        // Only the header of the home partition is needed.
        let others = self.state.shards.list_partition_shards(directory, true).skip(1);
        let others = others.map(|shard| (shard, ranges::get_entry_range(directory, NameHash::START)));
        self.create_snapshot_parts(std::iter::once((home, range)).chain(others)).await
    }

    fn read_snapshot_header(&self, shard: ShardId, id: SnapshotId, directory: Inode) -> Result<Header, StoreError> {
        let value =
            self.store.read_snapshot(shard, id, |snapshot| snapshot.get(&RowKey::Header(directory).encode()))?;
        Ok(Header::decode(directory, value.as_deref()))
    }

    /// Reads one page, then keeps or closes the snapshot.
    async fn continue_listing(
        &self,
        user: &User,
        request: &ListDirectory,
        parts: SnapshotParts,
    ) -> QueryResult<DirectoryPage> {
        let mut result = self.read_next_page(user, request, &parts).await;
        match &mut result {
            Ok(DirectoryPage { next_cursor: Some(_), listing, .. }) => {
                *listing = Some(self.listings.borrow_mut().insert(request.directory, parts));
            }
            _ => {
                parts[0].into_iter().for_each(|(home, id)| self.store.close_snapshot(home, id));
                self.close_snapshot_parts(&parts[1..]).await;
            }
        }
        result
    }

    async fn read_next_page(
        &self,
        user: &User,
        request: &ListDirectory,
        parts: &SnapshotParts,
    ) -> QueryResult<DirectoryPage> {
        let (home, home_id) = parts[0].ok_or(Error::NotFound)?;
        let header = self.read_snapshot_header(home, home_id, request.directory)?;
        if !header.is_visible() {
            return Err(Error::NotFound.into());
        }
        let check_access = |mask| user.check_access(header.get_ownership(), FileKind::Directory, mask);
        check_access(AccessMask::READ)?;
        if request.cursor >= NameHash::END {
            return Ok(DirectoryPage { entries: Vec::new(), next_cursor: None, listing: None });
        }
        let with_attributes = request.with_attributes && check_access(AccessMask::EXECUTE).is_ok();
        let request = ListDirectory { with_attributes, ..*request };
        let index = if header.is_split { self.state.shards.get_partition_index(request.cursor) } else { 0 };
        let mut page = match parts[usize::from(index)] {
            None => DirectoryPage { entries: Vec::new(), next_cursor: None, listing: None },
            Some((shard, id)) if index == 0 => self.read_page(shard, id, &request).await?,
            Some((shard, id)) => self.call_peer(shard, &PeerRequest::ReadPage(id, request)).await?,
        };
        if page.next_cursor.is_none() {
            let next_index = (index + 1..parts.len() as u16).find(|&each| parts[usize::from(each)].is_some());
            page.next_cursor = next_index.map(|each| self.state.shards.get_partition_start(each));
        }
        Ok(page)
    }

    /// A page of one partition. The attributes are current, and not those of the snapshot.
    pub(super) async fn read_page(
        &self,
        shard: ShardId,
        id: SnapshotId,
        request: &ListDirectory,
    ) -> Result<DirectoryPage, StoreError> {
        let mut page = self.store.read_snapshot(shard, id, |snapshot| scan_page(snapshot, request))?;
        if request.with_attributes && !page.entries.is_empty() {
            let (shards, mut completed_count) = (self.state.shards, 0);
            let attributes = self.store.read(shard, |view| {
                let mut reader = PointReader { view, shards, shard };
                for entry in &mut page.entries[completed_count..] {
                    entry.attributes = reader.read_attributes(entry.inode)?.filter(|each| each.link_count > 0);
                    completed_count += 1;
                }
                Ok(())
            });
            attributes.await?;
        }
        Ok(page)
    }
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
                return DirectoryPage { entries, next_cursor: Some(hash), listing: None };
            }
            let entry = decode_entry_row(row);
            let (inode, kind) = (entry.claim.inode, entry.claim.kind);
            entries.push(DirectoryEntry { name: entry.name, hash, inode, kind, attributes: None });
        }
        match rows.get(row_count - 1) {
            Some((last_key, _)) => range = range.start_after(last_key),
            None => return DirectoryPage { entries, next_cursor: None, listing: None },
        }
    }
}
