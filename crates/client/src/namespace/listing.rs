//! Directory listings.
//!
//! Entries come in the order of their name hashes, and a cursor is a hash. So a cursor stays valid through deletes and
//! splits, and an entry that exists throughout is listed exactly once. After the first page, tasks fetch the following
//! ones ahead of the reader, from several partitions at once.

use std::collections::VecDeque;
use std::rc::Rc;

use pandofs_protocol::limits::MAX_PAGE_ENTRIES;
use pandofs_protocol::{Call, DirectoryPage, ListDirectory, ListingId, ShardMap};
use tokio::sync::{mpsc, oneshot};

use crate::error::expect_reply;
use crate::handle_leases::DirectoryLease;
use crate::namespace::listing_leases::{LEASE_BATCH_SIZE, lease_pages, start_leasing};
use crate::{AccessMask, Client, DirectoryEntry, Error, Inode, NameHash};

/// The partitions that are read at once, and the pages that are buffered of each.
const PREFETCHED_PARTITION_COUNT: usize = 4;
const PREFETCHED_PAGE_COUNT: usize = 12;
/// The number of lease calls for the current page that are ahead of the reader.
const PREFETCHED_BATCH_COUNT: usize = 8;

pub(crate) type PageReceiver = mpsc::Receiver<Result<DirectoryPage, Error>>;

/// Reads one directory, a page at a time, without `.` and `..`.
pub struct Listing {
    client: Client,
    directory: Inode,
    /// Set if the directory [is open](ListDirectory::is_open).
    handle_lease: Option<Rc<DirectoryLease>>,
    page: Option<Page>,
    /// The pages that follow `page`, by partition.
    partitions: VecDeque<PageReceiver>,
    /// Whether the pages of `partitions` are leased before they arrive.
    leases_pages: bool,
    /// Where the first partition starts that is not in `partitions`.
    prefetch_end: NameHash,
}

struct Page {
    /// The cursor for which it was fetched.
    start: NameHash,
    content: Rc<DirectoryPage>,
    /// The entries before this index are leased, or are being leased by `batches`.
    leased_count: usize,
    /// Each with the index of its first entry.
    batches: VecDeque<(usize, oneshot::Receiver<()>)>,
}

impl Page {
    fn get_end(&self) -> NameHash {
        self.content.next_cursor.unwrap_or(NameHash::END)
    }

    fn find_index(&self, cursor: NameHash) -> usize {
        self.content.entries.partition_point(|entry| entry.hash < cursor)
    }
}

impl Client {
    /// Sends nothing: the first read takes the snapshot and checks the permissions.
    pub fn open_listing(&self, directory: Inode) -> Listing {
        Listing {
            client: self.clone(),
            directory,
            handle_lease: None,
            page: None,
            partitions: VecDeque::new(),
            leases_pages: false,
            prefetch_end: NameHash::END,
        }
    }

    /// `opendir`: checks the permissions now, and the listing keeps them.
    pub async fn open_directory(&self, directory: Inode) -> Result<Listing, Error> {
        self.check_access(directory, AccessMask::READ).await?;
        Ok(Listing { handle_lease: Some(self.lease_open_directory(directory)), ..self.open_listing(directory) })
    }

    /// All entries of `directory`, in hash order.
    pub async fn list_directory(&self, directory: Inode) -> Result<Vec<DirectoryEntry>, Error> {
        let (mut listing, mut entries, mut cursor) = (self.open_listing(directory), Vec::new(), NameHash::START);
        while let page @ [.., last] = listing.read_entries(cursor).await? {
            cursor = NameHash(last.hash.0 + 1);
            entries.extend_from_slice(page);
        }
        Ok(entries)
    }

    pub(crate) async fn fetch_page(
        &self,
        directory: Inode,
        cursor: NameHash,
        listing: Option<ListingId>,
        is_open: bool,
    ) -> Result<DirectoryPage, Error> {
        let call = Call::ListDirectory(ListDirectory {
            directory,
            cursor,
            listing,
            is_open,
            max_entry_count: MAX_PAGE_ENTRIES,
        });
        let page = expect_reply!(self.send_call(call).await?, Page)?;
        if page.next_cursor.is_some_and(|end| end <= cursor) {
            return Err(Error::UnexpectedReply);
        }
        Ok(page)
    }
}

impl Listing {
    /// The next entries whose hash is at least `cursor`. The result is empty only at the end of the directory. The future
    /// may be dropped at any point.
    pub async fn read_entries(&mut self, mut cursor: NameHash) -> Result<&[DirectoryEntry], Error> {
        while cursor < NameHash::END {
            match &self.page {
                Some(page) if (page.start..page.get_end()).contains(&cursor) => {
                    if page.find_index(cursor) < page.content.entries.len() {
                        break;
                    }
                    cursor = page.get_end();
                }
                _ => self.load_page(cursor).await?,
            }
        }
        let page = self.page.as_ref().filter(|_| cursor < NameHash::END);
        Ok(page.map_or(&[], |page| &page.content.entries[page.find_index(cursor)..]))
    }

    /// Like [`Self::read_entries`], but returns at most `count` entries. If the client caches, it then has most of them,
    /// with the attributes of those that are not directories.
    pub async fn read_leased_entries(&mut self, cursor: NameHash, count: usize) -> Result<&[DirectoryEntry], Error> {
        let Some(first) = self.read_entries(cursor).await?.first().map(|entry| entry.hash) else { return Ok(&[]) };
        let page = self.page.as_mut().expect("the entries are on the page");
        if page.start > NameHash::START && !std::mem::replace(&mut self.leases_pages, true) {
            let lease_partition = |pages| lease_pages(&self.client, self.directory, pages);
            self.partitions = self.partitions.drain(..).map(lease_partition).collect();
        }
        let (index, entries) = (page.find_index(first), &page.content.entries);
        // Names with equal hashes stay together.
        let last_hash = entries[(index + count.max(1)).min(entries.len()) - 1].hash;
        let end = entries.partition_point(|entry| entry.hash <= last_hash);
        // A reader that needs only names requests the attributes of its first entries too.
        let prefetch_count = if cursor == NameHash::START { 0 } else { PREFETCHED_BATCH_COUNT * LEASE_BATCH_SIZE };
        page.leased_count = page.leased_count.max(index);
        while page.leased_count < (end + prefetch_count).min(entries.len()) {
            let batch = &entries[page.leased_count..(page.leased_count + LEASE_BATCH_SIZE).min(entries.len())];
            page.batches
                .extend(start_leasing(&self.client, self.directory, batch).map(|task| (page.leased_count, task)));
            page.leased_count += batch.len();
        }
        while let Some((_, task)) = page.batches.front_mut().filter(|(start, _)| *start < end) {
            let _ = task.await;
            page.batches.pop_front();
        }
        Ok(&entries[index..end])
    }

    /// Makes the next read use a new snapshot, as `rewinddir` requires.
    pub fn discard_snapshot(&mut self) {
        self.page = None;
        self.partitions.clear();
    }

    async fn load_page(&mut self, cursor: NameHash) -> Result<(), Error> {
        let previous = self.page.as_ref();
        let (is_next, listing) =
            (previous.is_some_and(|page| page.get_end() == cursor), previous.and_then(|page| page.content.listing));
        let mut prefetched = None;
        while prefetched.is_none()
            && is_next
            && let Some(partition) = self.partitions.front_mut()
        {
            prefetched = partition.recv().await;
            if prefetched.is_none() {
                self.partitions.pop_front();
            }
        }
        let content = match prefetched {
            Some(result) => result.inspect_err(|_| self.partitions.clear())?,
            None => {
                self.partitions.clear();
                let content =
                    self.client.fetch_page(self.directory, cursor, listing, self.handle_lease.is_some()).await?;
                self.prefetch_end = content.next_cursor.unwrap_or(NameHash::END);
                content
            }
        };
        self.start_prefetching(&content);
        let content = Rc::new(content);
        if self.handle_lease.is_some() {
            self.client.record_listed_page(self.directory, cursor, content.clone());
        }
        self.page = Some(Page { start: cursor, content, leased_count: 0, batches: VecDeque::new() });
        Ok(())
    }

    fn start_prefetching(&mut self, page: &DirectoryPage) {
        let shards = ShardMap::new(&self.client.get_router().layout);
        while self.partitions.len() < PREFETCHED_PARTITION_COUNT && self.prefetch_end < NameHash::END {
            let (mut cursor, mut listing) = (self.prefetch_end, page.listing);
            let index = shards.get_partition_index(cursor);
            let end = page.partitions.map_or(NameHash::END, |_| shards.get_partition_start(index + 1));
            self.prefetch_end = end;
            if page.partitions.is_some_and(|partitions| partitions & 1 << index == 0) {
                continue;
            }
            let (client, directory, (sender, receiver)) =
                (self.client.clone(), self.directory, mpsc::channel(PREFETCHED_PAGE_COUNT));
            let is_open = self.handle_lease.is_some();
            self.client.get_runtime().spawn(async move {
                while cursor < end
                    && let Ok(permit) = sender.reserve().await
                {
                    let result = client.fetch_page(directory, cursor, listing, is_open).await;
                    let page = result.as_ref().ok();
                    cursor = page.and_then(|page| page.next_cursor).unwrap_or(NameHash::END);
                    listing = page.and_then(|page| page.listing);
                    permit.send(result);
                }
            });
            self.partitions.push_back(if self.leases_pages {
                lease_pages(&self.client, directory, receiver)
            } else {
                receiver
            });
        }
    }
}
