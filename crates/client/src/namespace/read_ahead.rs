//! Fills the cache ahead of a thread that traverses a tree, such as that of `find`, `grep -r` or `tar`.
//!
//! When a thread lists a directory that it has found in a listing, the directories below and after that one are leased
//! with their entries. When it opens files that it has found in a listing, so are the manifests of the next ones, and the
//! chunks of small files are read. When it looks up names of a listing that are not cached, the names after them are leased.
//!
//! The distance grows with what the thread has used, which bounds the waste. Nothing here decides a result: all values go
//! through the cache. See `journal/path-walks.md`.

use std::cell::OnceCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use pandofs_chunks::{MAX_INLINE_BYTES, Manifest};
use pandofs_protocol::{Call, DirectoryPage, ListDirectory, Reply};
use pandofs_runtime::{HashMap, HashSet};

use crate::cache::BUSY_READ_COUNT;
use crate::hints::InodeCache;
use crate::namespace::listing_leases::{LEASE_BATCH_SIZE, lease_entries, start_leasing};
use crate::{Client, DirectoryEntry, FileKind, Inode, NameHash, ThreadId};

/// A traversal ends after this time without progress, and the read of a chunk is given up.
const IDLE_TIME: Duration = Duration::from_secs(1);
const MAX_TRAVERSAL_COUNT: usize = 64;
/// Beyond these, the oldest pages are forgotten: of one traversal, and their entries over all traversals.
const MAX_PAGE_COUNT: usize = 64;
const MAX_ENTRY_COUNT: usize = 1 << 18;
const REQUESTED_GENERATION_SIZE: usize = 4096;
/// The most that are read ahead in one directory.
const MAX_DIRECTORY_COUNT: usize = 16;
const MAX_FILE_COUNT: usize = 32;
/// The subdirectories that are read ahead in a directory that is itself read ahead.
const MAX_NESTED_COUNT: usize = 4;
/// Each further lookup of a listed name that reaches a node leases one more batch of names, up to the maximum.
const IGNORED_MISS_COUNT: usize = 3;
const MAX_BATCH_COUNT: usize = 4;
/// Larger files are left to the kernel's read-ahead.
const MAX_FILE_BYTES: u64 = 256 << 10;

struct ListedPage {
    directory: Inode,
    content: Rc<DirectoryPage>,
    /// The index of each inode.
    indexes: OnceCell<HashMap<Inode, usize>>,
    /// The indexes of the batches of names that have been requested.
    requested_batches: HashSet<usize>,
}

impl ListedPage {
    fn find_index(&self, inode: Inode) -> Option<usize> {
        let list_indexes = || self.content.entries.iter().map(|entry| entry.inode).zip(0..).collect();
        self.indexes.get_or_init(list_indexes).get(&inode).copied()
    }

    fn find_batch(&self, hash: NameHash) -> Option<usize> {
        let index = self.content.entries.binary_search_by_key(&hash, |entry| entry.hash).ok()?;
        Some(index / LEASE_BATCH_SIZE)
    }
}

struct Traversal {
    /// The pages of the directories on the path to the one that was listed last.
    pages: Vec<ListedPage>,
    requested: InodeCache<()>,
    /// The entries of `pages` that the thread has listed, has opened, and has looked up at a node.
    directory_count: usize,
    file_count: usize,
    miss_count: usize,
    end_time: Duration,
}

impl Traversal {
    /// The index in `pages` and the index in that page.
    fn find_entry(&self, inode: Inode) -> Option<(usize, usize)> {
        self.pages.iter().enumerate().rev().find_map(|(depth, page)| Some((depth, page.find_index(inode)?)))
    }

    /// Of the first `count` entries of `kind` from `index` on, those that have not been requested.
    fn take_entries(&mut self, (depth, index): (usize, usize), kind: FileKind, count: usize) -> Vec<DirectoryEntry> {
        let entries = self.pages[depth].content.entries[index..].iter().filter(|entry| entry.kind == kind).take(count);
        let entries = Vec::from_iter(entries.filter(|entry| self.requested.get(entry.inode).is_none()).cloned());
        entries.iter().for_each(|entry| self.requested.insert(entry.inode, ()));
        entries
    }

    /// Drops the pages that are not on the path to `directory`. Returns the directories after it that are to be read ahead.
    fn enter_directory(&mut self, directory: Inode) -> Vec<DirectoryEntry> {
        let Some((depth, index)) = self.find_entry(directory) else {
            self.pages.retain(|page| page.directory != directory);
            return Vec::new();
        };
        let parent = self.pages[depth].directory;
        self.pages.truncate(self.pages.iter().rposition(|page| page.directory == parent).unwrap_or(depth) + 1);
        self.directory_count += 1;
        self.requested.insert(directory, ());
        self.take_entries((depth, index + 1), FileKind::Directory, self.get_directory_distance())
    }

    fn get_directory_distance(&self) -> usize {
        (2 * self.directory_count.saturating_sub(1)).min(MAX_DIRECTORY_COUNT)
    }

    fn get_file_distance(&self) -> usize {
        (4 * self.file_count.saturating_sub(1)).min(MAX_FILE_COUNT)
    }
}

#[derive(Default)]
pub(crate) struct Traversals(HashMap<ThreadId, Traversal>);

impl Traversals {
    /// Drops the traversals that have ended, and counts the entries that the others keep.
    fn count_entries(&mut self, now: Duration) -> usize {
        self.0.retain(|_, traversal| now < traversal.end_time);
        self.0.values().flat_map(|traversal| &traversal.pages).map(|page| page.content.entries.len()).sum()
    }

    fn find_traversal(&mut self, thread: ThreadId, now: Duration) -> Option<&mut Traversal> {
        self.0.get_mut(&thread).filter(|traversal| now < traversal.end_time)
    }

    fn start_traversal(&mut self, thread: ThreadId, now: Duration) -> Option<&mut Traversal> {
        let create_traversal = || Traversal {
            pages: Vec::new(),
            requested: InodeCache::new(REQUESTED_GENERATION_SIZE),
            directory_count: 0,
            file_count: 0,
            miss_count: 0,
            end_time: now,
        };
        let has_room = self.0.len() < MAX_TRAVERSAL_COUNT || self.0.contains_key(&thread);
        has_room.then(|| self.0.entry(thread).or_insert_with(create_traversal))
    }
}

impl Client {
    /// Call for each page that this thread reads of the open `directory`. `cursor` is its start.
    pub(crate) fn record_listed_page(&self, directory: Inode, cursor: NameHash, content: Rc<DirectoryPage>) {
        if self.shared.connection.cache.get().is_none() {
            return;
        }
        let (mut traversals, now) = (self.shared.traversals.borrow_mut(), self.get_runtime().get_monotonic_time());
        let mut entry_count = traversals.count_entries(now);
        let Some(traversal) = traversals.start_traversal(self.thread, now) else { return };
        traversal.end_time = now + IDLE_TIME;
        while !traversal.pages.is_empty() && (traversal.pages.len() >= MAX_PAGE_COUNT || entry_count > MAX_ENTRY_COUNT)
        {
            entry_count -= traversal.pages.remove(0).content.entries.len();
        }
        let siblings = if cursor == NameHash::START { traversal.enter_directory(directory) } else { Vec::new() };
        let start = (traversal.pages.len(), 0);
        traversal.pages.push(ListedPage {
            directory,
            content,
            indexes: OnceCell::new(),
            requested_batches: HashSet::default(),
        });
        self.start_reading_files(
            directory,
            traversal.take_entries(start, FileKind::Regular, traversal.get_file_distance()),
        );
        let distance = traversal.get_directory_distance();
        let (nested_count, with_content) =
            (distance * MAX_NESTED_COUNT / MAX_DIRECTORY_COUNT, traversal.file_count > 1);
        for entry in traversal.take_entries(start, FileKind::Directory, distance).into_iter().chain(siblings) {
            let client = self.clone();
            self.get_runtime().spawn(async move {
                let subdirectories = client.lease_directory(entry.inode, with_content).await.unwrap_or_default();
                let nested = subdirectories.into_iter().take(nested_count);
                join_all(nested.map(|inode| client.lease_directory(inode, with_content))).await;
            });
        }
    }

    /// Call when this thread opens `inode` for reading.
    pub(crate) fn record_opened_file(&self, inode: Inode) {
        let (mut traversals, now) = (self.shared.traversals.borrow_mut(), self.get_runtime().get_monotonic_time());
        let Some(traversal) = traversals.find_traversal(self.thread, now) else { return };
        let Some((depth, index)) = traversal.find_entry(inode) else { return };
        (traversal.file_count, traversal.end_time) = (traversal.file_count + 1, now + IDLE_TIME);
        traversal.requested.insert(inode, ());
        // Files are requested in batches, once half of the last one has been used.
        let (distance, next) = (traversal.get_file_distance(), (depth, index + 1));
        let mut files = traversal.take_entries(next, FileKind::Regular, distance / 2);
        if !files.is_empty() {
            files.extend(traversal.take_entries(next, FileKind::Regular, distance));
            self.start_reading_files(traversal.pages[depth].directory, files);
        }
    }

    /// Call before this thread looks `name` up. `find` reads a whole directory first, so the kernel asks for no attributes
    /// with its entries, except with the first few.
    pub(crate) fn record_lookup(&self, parent: Inode, name: &Bytes) {
        let (mut traversals, now) = (self.shared.traversals.borrow_mut(), self.get_runtime().get_monotonic_time());
        let (connection, Some(traversal)) = (&self.shared.connection, traversals.find_traversal(self.thread, now))
        else {
            return;
        };
        let (hash, pages) = (NameHash::compute(name), traversal.pages.iter_mut().rev());
        let mut batches =
            pages.filter(|page| page.directory == parent).filter_map(|page| Some((page.find_batch(hash)?, page)));
        let Some((first_index, page)) = batches.next() else { return };
        traversal.end_time = now + IDLE_TIME;
        if connection
            .cache
            .get()
            .is_some_and(|cache| cache.has_name(connection.get_entry_shard(parent, name), parent, name))
        {
            return;
        }
        traversal.miss_count += 1;
        let batch_count = traversal.miss_count.saturating_sub(IGNORED_MISS_COUNT).min(MAX_BATCH_COUNT);
        for (index, batch) in
            page.content.entries.chunks(LEASE_BATCH_SIZE).enumerate().skip(first_index).take(batch_count)
        {
            if page.requested_batches.insert(index) {
                start_leasing(self, parent, batch);
            }
        }
    }

    /// Leases the first entries of `directory`, and its listing if those are all. Returns the subdirectories among them.
    async fn lease_directory(&self, directory: Inode, with_content: bool) -> Option<Vec<Inode>> {
        let (cache, shard) = (self.shared.connection.cache.get()?, self.get_home_shard(directory));
        if self.shared.connection.is_split(directory) {
            return None;
        }
        cache.record_reads(shard, BUSY_READ_COUNT);
        cache.wait_for_lease(shard).await;
        let (cursor, max_entry_count) = (NameHash::START, LEASE_BATCH_SIZE as u32);
        let call =
            Call::ListDirectory(ListDirectory { directory, cursor, listing: None, is_open: false, max_entry_count });
        let Ok(Reply::Page(DirectoryPage { mut entries, .. })) = self.send_call(call).await else { return None };
        entries.truncate(LEASE_BATCH_SIZE);
        lease_entries(self, directory, &entries, with_content).await;
        Some(entries.iter().filter(|entry| entry.kind == FileKind::Directory).map(|entry| entry.inode).collect())
    }

    fn start_reading_files(&self, directory: Inode, files: Vec<DirectoryEntry>) {
        let (Some(cache), Some(first)) = (self.shared.connection.cache.get().cloned(), files.first()) else { return };
        cache.record_reads(self.shared.connection.get_entry_shard(directory, &first.name), BUSY_READ_COUNT);
        let client = self.clone();
        self.get_runtime().spawn(async move {
            lease_entries(&client, directory, &files, true).await;
            let manifests = files.iter().filter_map(|file| Manifest::decode(cache.find_manifest(file.inode)?).ok());
            let stored =
                manifests.filter(|each| (MAX_INLINE_BYTES as u64 + 1..=MAX_FILE_BYTES).contains(&each.get_size()));
            let chunks = &client.shared.chunks;
            let read_file = async |manifest| drop(chunks.read_range(&manifest, 0, MAX_FILE_BYTES as usize).await);
            let _ = client.get_runtime().run_with_timeout(IDLE_TIME, join_all(stored.map(read_file))).await;
        });
    }
}
