//! Keeps a further cache of a file's bytes, such as the kernel's, consistent with the open file.
//!
//! That cache writes back whole pages of a mapping. If another client has changed a page since it was cached, its other
//! bytes would undo that change. So the bytes that the other client has changed are put back.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::{Rc, Weak};

use pandofs_chunks::{FileEditor, Manifest};
use pandofs_protocol::Content;
use pandofs_runtime::LocalBoxFuture;

use crate::file_state::FileState;
use crate::page_reads::PageReads;
use crate::{Attributes, Client, Error, File};

/// The bytes that are compared at once.
const COMPARISON_BYTES: u64 = 1 << 20;

pub trait PageCache {
    /// Starts to write back and drop the pages from `offset` on, of a file that now has `size`. It must not call the
    /// client.
    fn start_invalidation(self: Rc<Self>, offset: u64, size: u64);

    /// Completes with the invalidations that have been started.
    fn wait_for_invalidation(&self) -> LocalBoxFuture<'_, ()>;

    /// Completes once the client has the pages of the mappings that have been removed.
    fn wait_for_write_back(&self) -> LocalBoxFuture<'_, ()>;
}

/// The base of a file before and after it moved to the version of another client.
struct Rebase(Manifest, Manifest);

#[derive(Default)]
pub(crate) struct Pages {
    caches: RefCell<Vec<Weak<dyn PageCache>>>,
    /// The rebases whose invalidation is still running.
    rebases: RefCell<Vec<Rc<Rebase>>>,
    /// The unsaved write-backs, each with the number of its last edit.
    written_ranges: RefCell<Vec<(Range<u64>, u64)>>,
    pub has_been_mapped: Cell<bool>,
    pub reads: PageReads,
}

impl Pages {
    pub fn list_caches(&self) -> Vec<Rc<dyn PageCache>> {
        self.caches.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    pub fn has_cache(&self) -> bool {
        self.caches.borrow().iter().any(|cache| cache.strong_count() > 0)
    }

    /// `current` is a cache that already has the change.
    pub fn start_invalidation(&self, offset: u64, size: u64, current: Option<&Rc<dyn PageCache>>) {
        for cache in self.list_caches() {
            if !current.is_some_and(|current| Rc::ptr_eq(current, &cache)) {
                cache.start_invalidation(offset, size);
            }
        }
    }

    pub async fn wait_for_invalidation(&self) {
        for cache in self.list_caches() {
            cache.wait_for_invalidation().await;
        }
    }

    pub fn has_unsaved_write_back(&self) -> bool {
        !self.written_ranges.borrow().is_empty()
    }

    pub fn mark_saved(&self, number: u64) {
        self.written_ranges.borrow_mut().retain(|(_, last_number)| *last_number > number);
    }

    fn record_write_back(&self, range: Range<u64>, number: u64) {
        let mut ranges = self.written_ranges.borrow_mut();
        let start = ranges.pop_if(|(last, _)| last.end == range.start).map_or(range.start, |(last, _)| last.start);
        ranges.push((start..range.end, number));
    }
}

impl File {
    /// Has `cache` invalidated when the bytes change. Reads and edits then stay on their version until
    /// [`Self::get_attributes`] or a commit. If `is_write_through` is set, `cache` has the edits of this handle already.
    pub fn attach_cache(&mut self, cache: Rc<dyn PageCache>, is_write_through: bool) {
        let mut caches = self.state.pages.caches.borrow_mut();
        caches.retain(|other| other.upgrade().is_some_and(|other| !Rc::ptr_eq(&other, &cache)));
        caches.push(Rc::downgrade(&cache));
        self.write_through_cache = is_write_through.then_some(cache);
    }

    /// Writes pages of a shared mapping. They never extend the file.
    pub async fn write_back_pages(&self, offset: u64, mut data: Vec<u8>) -> Result<(), Error> {
        let (state, pages) = (&self.state, &self.state.pages);
        pages.has_been_mapped.set(true);
        self.check_claim();
        let rebases = pages.rebases.borrow().clone();
        for rebase in rebases {
            let (old, new) = self.client.read_rebase(&rebase, offset..offset + data.len() as u64).await?;
            for ((byte, old), new) in data.iter_mut().zip(old).zip(new) {
                *byte = if *byte == old { new } else { *byte };
            }
        }
        let length = state.editor.get_size().saturating_sub(offset).min(data.len() as u64);
        if length > 0 {
            self.write_at(offset, &data[..length as usize]).await?;
            pages.record_write_back(offset..offset + length, state.get_last_edit().number);
        }
        Ok(())
    }
}

impl Client {
    /// Makes another writer's version the base of `state`, whose version lock must be held, and applies the uncommitted
    /// edits to it.
    pub(crate) async fn rebase_state(
        &self,
        state: &Rc<FileState>,
        attributes: Attributes,
        content: Content,
    ) -> Result<(), Error> {
        let rebase = Rc::new(Rebase(state.editor.get_base(), Manifest::decode(content.manifest)?));
        state.editor.rebase(rebase.1.clone());
        state.set_base(attributes, content.version);
        if !state.pages.has_cache() {
            return Ok(());
        }
        state.pages.rebases.borrow_mut().push(rebase.clone());
        let result = self.restore_changed_bytes(state, &rebase).await.inspect_err(|_| state.fence_handles());
        state.pages.start_invalidation(0, state.editor.get_size(), None);
        let (caches, state) = (state.pages.list_caches(), Rc::downgrade(state));
        self.get_runtime().spawn(async move {
            for cache in caches {
                cache.wait_for_invalidation().await;
            }
            state
                .upgrade()
                .inspect(|state| state.pages.rebases.borrow_mut().retain(|other| !Rc::ptr_eq(other, &rebase)));
        });
        result
    }

    /// Orders the unsaved write-backs before the other client's writes.
    async fn restore_changed_bytes(&self, state: &FileState, rebase: &Rebase) -> Result<(), Error> {
        let ranges = state.pages.written_ranges.borrow().clone();
        for (range, _) in ranges {
            for start in range.clone().step_by(COMPARISON_BYTES as usize) {
                let (old, new) = self.read_rebase(rebase, start..range.end.min(start + COMPARISON_BYTES)).await?;
                let (mut index, pairs) = (0, Vec::from_iter(old.iter().zip(&new).map(|(old, new)| old != new)));
                for run in pairs.chunk_by(|first, second| first == second) {
                    if run[0] {
                        state.editor.write_at(start + index as u64, &new[index..index + run.len()]).await?;
                    }
                    index += run.len();
                }
            }
        }
        Ok(())
    }

    /// The bytes of `range` in the old and in the new base, up to the end of the new one.
    async fn read_rebase(&self, Rebase(old, new): &Rebase, range: Range<u64>) -> Result<(Vec<u8>, Vec<u8>), Error> {
        let read = async |manifest: &Manifest| {
            let editor = FileEditor::new(self.shared.chunks.clone(), manifest.clone());
            editor.read_range(range.start, (range.end - range.start) as usize).await.map(Vec::from)
        };
        let (mut old, new) = (read(old).await?, read(new).await?);
        old.resize(new.len(), 0);
        Ok((old, new))
    }
}
