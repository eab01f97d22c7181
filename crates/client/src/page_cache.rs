//! Keeps a further cache of a file's bytes, such as the kernel's, consistent with the open file.
//!
//! That cache writes back whole pages of a mapping. If a rebase, or a handle that bypasses the cache, has changed a page
//! since it was cached, its other bytes would undo that change. So each such change is kept until the cache has dropped
//! the old pages, and is applied to the bytes of a write-back that were not stored to.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::{Rc, Weak};

use futures_util::future::try_join;
use pandofs_chunks::{FileEditor, Manifest, Snapshot, merge_bytes};
use pandofs_protocol::Content;
use pandofs_runtime::LocalBoxFuture;
use tokio::sync::Mutex;

use crate::file_state::FileState;
use crate::mapping_claim::ClaimGap;
use crate::page_reads::PageReads;
use crate::set_id_bits::EditSource;
use crate::{Attributes, ChunkError, Client, Error, File, FileTime, Inode};

pub(crate) const WHOLE_FILE: Range<u64> = 0..u64::MAX;

pub trait PageCache {
    /// Starts to write back and drop the pages from `offset` on, of a file that now has `size`. It must not call the
    /// client.
    fn start_invalidation(self: Rc<Self>, offset: u64, size: u64);

    /// Precedes the invalidation for a version that is shorter than `content`, which has `size`.
    fn keep_longer_content(&self, _content: Snapshot, _size: u64) {}

    /// Follows the start of the invalidation for another version.
    fn record_replacement(&self) {}

    /// Completes with the invalidations that have been started.
    fn wait_for_invalidation(&self) -> LocalBoxFuture<'_, ()>;

    /// Completes once the client has the pages of the mappings that have been removed.
    fn wait_for_write_back(&self) -> LocalBoxFuture<'_, ()>;

    /// The file has been revived as `inode`, and its former inode is another file from now on. It must not call the client.
    fn change_inode(&self, _inode: Inode) {}
}

/// A change of the content that cached pages can lack.
struct Change {
    range: Range<u64>,
    /// What the pages hold in `range`, and the offset of that in the snapshot.
    old: (Snapshot, u64),
    new: Snapshot,
    /// The ranges that the cache has read or written since.
    current_ranges: RefCell<Vec<Range<u64>>>,
    /// Set if another claimant can have made the change, so that a write-back of the old pages can fence the file.
    claim_gap: Option<ClaimGap>,
}

impl Change {
    /// Applies the change to the bytes of `data`, which starts at `offset`, that still have their old value. Returns
    /// `false` if `claim_gap` forbids that merge.
    async fn update_pages(&self, offset: u64, data: &mut [u8]) -> Result<bool, Error> {
        if self.claim_gap == Some(ClaimGap::Refusal) {
            return Ok(false);
        }
        let clip_range = |range: &Range<u64>, to: &Range<u64>| range.start.max(to.start)..range.end.min(to.end);
        let range = clip_range(&self.range, &(offset..offset + data.len() as u64));
        if range.is_empty() {
            return Ok(true);
        }
        let old_start = self.old.1 + (range.start - self.range.start);
        let old_range = old_start..old_start + (range.end - range.start);
        let (old, mut new) = try_join(self.old.0.read_padded(&old_range), self.new.read_padded(&range)).await?;
        for current in self.current_ranges.borrow().iter().map(|current| clip_range(current, &range)) {
            if !current.is_empty() {
                let indexes = (current.start - range.start) as usize..(current.end - range.start) as usize;
                new[indexes.clone()].copy_from_slice(&old[indexes]);
            }
        }
        let data = &mut data[(range.start - offset) as usize..];
        if self.claim_gap.is_some() && old != new {
            return Ok(false);
        }
        merge_bytes(data, &old, &new);
        Ok(true)
    }
}

type ChangeQueue = RefCell<VecDeque<Rc<Change>>>;

#[derive(Default)]
pub(crate) struct Pages {
    caches: RefCell<Vec<Weak<dyn PageCache>>>,
    /// Those whose invalidation is still running, oldest first.
    changes: ChangeQueue,
    /// For each running write-back, the changes that it has yet to apply.
    write_backs: RefCell<Vec<Weak<ChangeQueue>>>,
    /// Held during a rebase, which no edit may overlap.
    edit_lock: Mutex<()>,
    /// The error of the last refused write-back, and the client's last number at that time. The cache does not repeat it.
    pub write_back_error: Cell<Option<(Error, u64)>>,
    /// Whether the write-through cache can lack the next edit.
    is_cache_distrusted: Cell<bool>,
    pub has_been_mapped: Cell<bool>,
    /// Set until a refresh has followed the next grant of the claim.
    pub claim_gap: Cell<Option<ClaimGap>>,
    /// A commit has changed the file while another client had its claim, and that client may not know yet.
    pub is_mapped_elsewhere: Cell<bool>,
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

    pub fn mark_current(&self, range: &Range<u64>) {
        for change in self.changes.borrow().iter() {
            change.current_ranges.borrow_mut().push(range.clone());
        }
    }
}

impl FileState {
    /// The content of `range`, if a cache can write it back.
    fn take_cached_snapshot(&self, range: &Range<u64>) -> Option<Snapshot> {
        (self.claim.borrow().strong_count() > 0).then(|| self.editor.take_snapshot(range))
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

    /// Declares that the write-through cache can have lost the next edit, which then invalidates it.
    pub fn distrust_cache(&self) {
        self.state.pages.is_cache_distrusted.set(true);
    }

    /// Call when the cache starts a read, so that no other thread replaces its pages meanwhile.
    pub fn record_cached_read(&self) {
        self.record_access(false);
        self.state.pages.reads.start_call(self.client.get_runtime(), self.get_caller().thread);
    }

    /// Writes pages of a shared mapping. They never extend the file. After an error, each [`Self::sync`] of the writable
    /// handles that are open now fails.
    pub async fn write_back_pages(&self, offset: u64, mut data: Vec<u8>) -> Result<(), Error> {
        let (editor, pages) = (&self.state.editor, &self.state.pages);
        pages.has_been_mapped.set(true);
        let changes = Rc::new(pages.changes.clone());
        pages.write_backs.borrow_mut().retain(|other| other.strong_count() > 0);
        pages.write_backs.borrow_mut().push(Rc::downgrade(&changes));
        let write_pages = async || {
            self.check_claim().await?;
            editor.wait_for_capacity().await?;
            loop {
                let guard = pages.edit_lock.lock().await;
                let Some(change) = changes.borrow_mut().pop_front() else {
                    editor.stage_write_back(offset, &data)?;
                    pages.start_invalidation(offset, editor.get_size(), self.write_through_cache.as_ref());
                    return Ok(());
                };
                drop(guard);
                if !change.update_pages(offset, &mut data).await? {
                    self.state.fence_mapping();
                    return self.state.check_not_fenced();
                }
            }
        };
        let result = async {
            self.keep_mapped_version().await?;
            self.apply_edit_from(EditSource::WriteBack, write_pages).await
        };
        let result = result.await;
        result
            .inspect_err(|&error| pages.write_back_error.set(Some((error, self.client.shared.files.get_last_number()))))
    }

    /// Runs `edit`, which changes only bytes in `range` and past the end of the file, and updates the caches.
    pub(crate) async fn change_range(
        &self,
        range: Range<u64>,
        edit: impl FnOnce(&FileEditor) -> Result<(), ChunkError>,
    ) -> Result<(), Error> {
        let _guard = self.state.pages.edit_lock.lock().await;
        self.run_edit(range, self.write_through_cache.as_ref(), edit)
    }

    /// Like [`Self::change_range`], for an append. A write-through cache has put `data` at `cached_offset`.
    pub(crate) async fn append_bytes(&self, data: &[u8], cached_offset: Option<u64>) -> Result<(), Error> {
        let (state, _guard) = (&self.state, self.state.pages.edit_lock.lock().await);
        let (offset, get_range) = (self.get_size(), |offset: u64| offset..offset + data.len() as u64);
        let wrong_offset = cached_offset.filter(|&cached_offset| cached_offset != offset);
        let current_cache = self.write_through_cache.as_ref().filter(|_| wrong_offset.is_none());
        self.run_edit(get_range(offset), current_cache, |editor| editor.stage_write(None, data))?;
        if let Some(wrong_offset) = wrong_offset {
            state.pages.start_invalidation(0, self.get_size(), None);
            self.client.record_change(
                state,
                get_range(wrong_offset),
                (state.editor.take_snapshot(&get_range(offset)), offset),
                None,
            );
        }
        Ok(())
    }

    /// Removes a refused write from the write-through cache, which would save it with the stores to the same page.
    pub(crate) fn undo_cached_write(&self, offset: u64, data: &[u8]) {
        let (cached, length) =
            (FileEditor::new(self.client.shared.chunks.clone(), Manifest::default()), data.len() as u64);
        if self.write_through_cache.is_some() && cached.stage_write(Some(0), data).is_ok() {
            self.state.pages.start_invalidation(0, self.get_size(), None);
            self.client.record_change(
                &self.state,
                offset..offset.saturating_add(length),
                (cached.take_snapshot(&(0..length)), 0),
                None,
            );
        }
    }

    /// `current_cache` already has the result of `edit`.
    fn run_edit(
        &self,
        range: Range<u64>,
        current_cache: Option<&Rc<dyn PageCache>>,
        edit: impl FnOnce(&FileEditor) -> Result<(), ChunkError>,
    ) -> Result<(), Error> {
        self.client.start_effect()?;
        let (state, first_offset) = (&self.state, range.start.min(self.get_size()));
        let current_cache = current_cache.filter(|_| !state.pages.is_cache_distrusted.take());
        let old = if current_cache.is_none() { state.take_cached_snapshot(&range) } else { None };
        edit(&state.editor)?;
        self.record_earlier_stores();
        state.pages.start_invalidation(first_offset, self.get_size(), current_cache);
        match old {
            Some(old) => self.client.record_change(state, range.clone(), (old, range.start), None),
            None => state.pages.mark_current(&range),
        }
        Ok(())
    }
}

impl Client {
    /// Makes another writer's version the base of `state`, whose version lock must be held, and applies the uncommitted
    /// edits to it. An error leaves `state` unchanged.
    pub(crate) async fn rebase_state(
        &self,
        state: &Rc<FileState>,
        attributes: Attributes,
        content: Content,
    ) -> Result<(), Error> {
        let _guard = state.pages.edit_lock.lock().await;
        let old = state.take_cached_snapshot(&WHOLE_FILE);
        let (manifest, size) = (Manifest::decode(content.manifest)?, state.editor.get_size());
        let caches = if manifest.get_size() < state.editor.get_base().get_size() {
            state.pages.list_caches()
        } else {
            Vec::new()
        };
        let snapshots =
            Vec::from_iter(caches.into_iter().map(|cache| (cache, state.editor.take_snapshot(&WHOLE_FILE))));
        let (is_local_change, mut has_conflict) = (content.version.origin == self.get_site(), false);
        let handle_conflict = async {
            has_conflict = true;
            // The watch may not have reported a new session yet.
            if is_local_change { state.confirm_claim().await } else { Ok(()) }
        };
        state.editor.rebase_and_merge(manifest, handle_conflict).await?;
        snapshots.into_iter().for_each(|(cache, content)| cache.keep_longer_content(content, size));
        state.set_base(attributes, content.version);
        state.set_site_update(is_local_change);
        self.finish_base_change(state, old, state.find_claim_gap().filter(|_| is_local_change), has_conflict);
        Ok(())
    }

    /// Like [`Self::rebase_state`], for another writer's truncation of the base.
    pub(crate) async fn clear_base(&self, state: &Rc<FileState>) {
        let _guard = state.pages.edit_lock.lock().await;
        let old = state.take_cached_snapshot(&WHOLE_FILE);
        for cache in state.pages.list_caches() {
            cache.keep_longer_content(state.editor.take_snapshot(&WHOLE_FILE), state.editor.get_size());
        }
        state.editor.clear_base();
        self.finish_base_change(state, old, state.find_claim_gap().filter(|gap| *gap >= ClaimGap::Expiry), true);
    }

    /// Ends a change of the base, before which the content was `old`. `has_conflict` is set if it changes a page with a store.
    fn finish_base_change(
        &self,
        state: &Rc<FileState>,
        old: Option<Snapshot>,
        claim_gap: Option<ClaimGap>,
        has_conflict: bool,
    ) {
        state.renew_edit_times(FileTime::from_nanoseconds(self.get_runtime().get_wall_time()));
        state.pages.start_invalidation(0, state.editor.get_size(), None);
        state.pages.list_caches().iter().for_each(|cache| cache.record_replacement());
        if let Some(old) = old {
            self.record_change(state, WHOLE_FILE, (old, 0), claim_gap);
        }
        if claim_gap.is_some_and(|gap| has_conflict || gap == ClaimGap::Refusal) && state.editor.has_write_back() {
            state.fence_mapping();
        }
    }

    /// Keeps the change of `range` from `old` to the current content until the running invalidations have ended.
    fn record_change(
        &self,
        state: &Rc<FileState>,
        range: Range<u64>,
        old: (Snapshot, u64),
        claim_gap: Option<ClaimGap>,
    ) {
        let (pages, new) = (&state.pages, state.editor.take_snapshot(&range));
        let change = Rc::new(Change { range, old, new, current_ranges: RefCell::default(), claim_gap });
        pages.changes.borrow_mut().push_back(change.clone());
        for changes in pages.write_backs.borrow().iter().filter_map(Weak::upgrade) {
            changes.borrow_mut().push_back(change.clone());
        }
        let (caches, state) = (pages.list_caches(), Rc::downgrade(state));
        self.get_runtime().spawn(async move {
            for cache in caches {
                cache.wait_for_invalidation().await;
            }
            state
                .upgrade()
                .inspect(|state| state.pages.changes.borrow_mut().retain(|other| !Rc::ptr_eq(other, &change)));
        });
    }
}
