//! Searches and copy-on-write updates of the extent tree.
//!
//! The tree is a B+ tree keyed by file offset. An update rewrites only the pages on the paths to its changes. Pages
//! split when they overflow and disappear when they are empty; they are never merged.
//!
//! The extents after the last page stay in the root, as its *tail*, until they fill half of it. So an append usually
//! rewrites no page, and another site fetches only its chunk, in one round trip.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use pandofs_runtime::LocalBoxFuture;

use crate::chunk::ChunkId;
use crate::manifest::{Entry, encode_page, split_root};
use crate::protocol::PutMessage;
use crate::single_flight::TaskHandle;
use crate::upload_budget::UploadBudget;
use crate::{ChunkClient, ChunkError};

/// The children of one page that are rewritten at a time.
const REWRITE_CONCURRENCY: usize = 8;

/// The extents below `root` that overlap `range`, in order and not clipped.
pub async fn find_extents(
    client: &Rc<ChunkClient>,
    root: &[Entry],
    range: &Range<u64>,
) -> Result<Vec<Entry>, ChunkError> {
    let (pages, tail) = split_root(select_overlapping(root, range));
    let mut level = pages.to_vec();
    while level.first().is_some_and(|entry| entry.get_height() > 0) {
        for parent in std::mem::take(&mut level) {
            level.extend_from_slice(select_overlapping(&client.read_page(&parent).await?, range));
        }
    }
    level.extend_from_slice(tail);
    Ok(level)
}

pub fn select_overlapping<'a>(entries: &'a [Entry], range: &Range<u64>) -> &'a [Entry] {
    let rest = &entries[entries.partition_point(|entry| entry.end <= range.start)..];
    &rest[..rest.partition_point(|entry| entry.start.max(range.start) < range.end)]
}

/// Replaces `range` with an extent that covers exactly `range`, or with a hole.
#[derive(Clone)]
pub struct Change {
    pub range: Range<u64>,
    pub extent: Option<Entry>,
}

/// The parts of the sorted, disjoint `changes` that lie within `range`.
fn clip_changes(changes: &[Change], range: &Range<u64>) -> Vec<Change> {
    let rest = &changes[changes.partition_point(|change| change.range.end <= range.start)..];
    let clip_change = |change: &Change| Change {
        range: change.range.start.max(range.start)..change.range.end.min(range.end),
        extent: change.extent.map(|extent| extent.clip_extent(range)),
    };
    rest.iter().take_while(|change| change.range.start < range.end).map(clip_change).collect()
}

/// The parts of `range` that none of the sorted, disjoint `changes` replaces.
pub fn list_unchanged_ranges(changes: &[Change], range: Range<u64>) -> Vec<Range<u64>> {
    let (mut ranges, mut offset) = (Vec::new(), range.start);
    for change in clip_changes(changes, &range) {
        ranges.extend((offset < change.range.start).then_some(offset..change.range.start));
        offset = change.range.end;
    }
    ranges.extend((offset < range.end).then_some(offset..range.end));
    ranges
}

fn merge_extents(extents: &[Entry], changes: &[Change]) -> Vec<Entry> {
    let mut merged: Vec<_> = changes.iter().filter_map(|change| change.extent).collect();
    for extent in extents {
        let unchanged = list_unchanged_ranges(changes, extent.start..extent.end);
        merged.extend(unchanged.iter().map(|range| extent.clip_extent(range)));
    }
    merged.sort_by_key(|extent| extent.start);
    merged
}

/// One update. A chunk's id is known before it is stored, so all levels upload at once, beside the file's data.
pub struct TreeWriter<'a> {
    client: &'a Rc<ChunkClient>,
    uploads: RefCell<Vec<TaskHandle<Result<(), ChunkError>>>>,
}

impl<'a> TreeWriter<'a> {
    pub fn new(client: &'a Rc<ChunkClient>) -> Self {
        Self { client, uploads: RefCell::default() }
    }

    /// Starts to store `data`. [`Self::update_root`] waits for it.
    pub async fn write_chunk(&self, data: &[u8]) -> ChunkId {
        self.client.wait_for_budget(UploadBudget::has_room_for_page).await;
        let chunk = ChunkId::compute(data);
        let epochs = self.client.get_epochs();
        let message = PutMessage::new(chunk, data, epochs.added, epochs.placement);
        self.uploads.borrow_mut().push(self.client.start_upload(data.len(), move || message, drop));
        chunk
    }

    /// Applies the sorted, disjoint `changes`, and returns the new root once the new pages are durable.
    pub async fn update_root(self, root: &[Entry], changes: &[Change]) -> Result<Vec<Entry>, ChunkError> {
        let (pages, tail) = split_root(root);
        let (max_count, tail_start) = (self.client.options.root_entry_count, pages.last().map_or(0, |page| page.end));
        let mut tail = merge_extents(tail, &clip_changes(changes, &(tail_start..u64::MAX)));
        let mut changes = clip_changes(changes, &(0..tail_start));
        if tail.len() > if pages.is_empty() { max_count } else { max_count / 2 } {
            changes
                .extend(tail.drain(..).map(|extent| Change { range: extent.start..extent.end, extent: Some(extent) }));
        }
        let mut root = self.update_entries(pages, &changes).await?;
        while root.len() > max_count.div_ceil(2) {
            root = self.write_pages(&root).await;
        }
        root.append(&mut tail);
        for upload in self.uploads.into_inner() {
            upload.join().await?;
        }
        Ok(root)
    }

    /// The replacements of `entries`: any number of entries of the same height.
    fn update_entries<'b>(
        &'b self,
        entries: &'b [Entry],
        changes: &'b [Change],
    ) -> LocalBoxFuture<'b, Result<Vec<Entry>, ChunkError>> {
        if entries.first().is_none_or(|entry| entry.get_height() == 0) {
            return std::future::ready(Ok(merge_extents(entries, changes))).boxed_local();
        }
        // A page also takes the changes in the hole that follows it, and the first page those that precede it.
        let updates = entries.iter().enumerate().map(move |(index, parent)| {
            let start = if index == 0 { 0 } else { parent.start };
            let end = entries.get(index + 1).map_or(u64::MAX, |next| next.start);
            self.update_page(parent, clip_changes(changes, &(start..end)))
        });
        stream::iter(updates).buffered(REWRITE_CONCURRENCY).try_concat().boxed_local()
    }

    async fn update_page(&self, parent: &Entry, changes: Vec<Change>) -> Result<Vec<Entry>, ChunkError> {
        let span = parent.start..parent.end;
        let unchanged = list_unchanged_ranges(&changes, span.clone());
        if unchanged == [span] && changes.iter().all(|change| change.extent.is_none()) {
            return Ok(vec![*parent]);
        }
        // A page that is replaced entirely is not read: it may not have arrived at this site.
        let mut entries = if unchanged.is_empty() {
            merge_extents(&[], &changes)
        } else {
            self.update_entries(&self.client.read_page(parent).await?, &changes).await?
        };
        while entries.first().is_some_and(|entry| entry.get_height() < parent.get_height()) {
            entries = self.write_pages(&entries).await;
        }
        Ok(entries)
    }

    /// Distributes the non-empty `entries` evenly over the fewest pages, and returns their parent entries.
    async fn write_pages(&self, entries: &[Entry]) -> Vec<Entry> {
        let page_count = entries.len().div_ceil(self.client.options.page_entry_count);
        let mut parents = Vec::with_capacity(page_count);
        for index in 0..page_count {
            let page = &entries[index * entries.len() / page_count..(index + 1) * entries.len() / page_count];
            let parent = Entry::create_parent(self.write_chunk(&encode_page(page)).await, page);
            self.client.cache_page(parent, page.into());
            parents.push(parent);
        }
        parents
    }
}
