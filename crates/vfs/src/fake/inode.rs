//! The model of a kernel inode and its pages.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, RwLock, watch};

use super::{FakeMount, PAGE_BYTES};
use crate::state::pages::ALL_PAGES;
use crate::{Error, HandleId, NodeId};

#[derive(Default)]
pub struct Page {
    pub offset: u64,
    pub lock: Mutex<()>,
    pub data: RefCell<Option<Vec<u8>>>,
    pub is_dirty: Cell<bool>,
    /// What has been zeroed since the last cached write has copied its data.
    pub zeroed_ranges: RefCell<Vec<Range<usize>>>,
    /// Keeps the write-backs of the page in order.
    write_back_lock: Mutex<()>,
}

#[derive(Default)]
pub struct KernelInode {
    pub id: NodeId,
    pub lock: Arc<Mutex<()>>,
    pub size: Cell<u64>,
    /// Only the replies to a control descriptor set it.
    pub ownership: Cell<pandofs_protocol::Ownership>,
    /// Set during a truncation, and a cached write that extends the file. Attribute replies are then ignored.
    pub is_size_unstable: Cell<bool>,
    pub attribute_version: Cell<u64>,
    pub attribute_deadline: Cell<Duration>,
    /// A write-back names the first.
    pub mappable_handles: RefCell<Vec<HandleId>>,
    /// A truncation holds it exclusively.
    pub write_back_gate: RwLock<()>,
    pub write_back_error: Cell<Option<Error>>,
    /// The offsets of the write-backs that have not been answered.
    write_backs: watch::Sender<Vec<u64>>,
    pages: RefCell<BTreeMap<u64, Rc<Page>>>,
}

impl KernelInode {
    pub fn new(id: NodeId) -> Self {
        Self { id, ..Self::default() }
    }

    /// The page that contains `offset`.
    pub fn get_page(&self, offset: u64) -> Rc<Page> {
        let offset = offset / PAGE_BYTES * PAGE_BYTES;
        self.pages.borrow_mut().entry(offset).or_insert_with(|| Rc::new(Page { offset, ..Page::default() })).clone()
    }

    pub fn list_pages(&self, range: Range<u64>) -> Vec<Rc<Page>> {
        self.pages.borrow().range(range).map(|(_, page)| page.clone()).collect()
    }

    pub fn expire_attributes(&self) {
        self.attribute_version.update(|version| version + 1);
        self.attribute_deadline.set(Duration::ZERO);
    }

    pub async fn apply_attributes(self: &Rc<Self>, mount: &Rc<FakeMount>, version: u64, size: u64, deadline: Duration) {
        if version == self.attribute_version.get() && !self.is_size_unstable.get() {
            self.expire_attributes();
            self.attribute_deadline.set(deadline);
            if self.size.replace(size) != size {
                mount.wait_for_scheduler().await;
                self.truncate_pages(mount, size).await;
            }
        }
    }

    /// Zeroes the pages from `size` on, and then drops them all.
    pub async fn truncate_pages(self: &Rc<Self>, mount: &Rc<FakeMount>, size: u64) {
        self.zero_pages(mount, size..ALL_PAGES.end).await;
        mount.wait_for_scheduler().await;
        self.invalidate_pages(mount, ALL_PAGES).await;
    }

    /// Drops the pages within `range` without a write-back, and zeroes the rest of it.
    pub async fn zero_pages(&self, mount: &FakeMount, range: Range<u64>) {
        mount.inject_delay(&mount.zeroing_delay).await;
        for page in self.list_pages(range.start / PAGE_BYTES * PAGE_BYTES..range.end) {
            let _lock = page.lock.lock().await;
            let (start, end) = (range.start.saturating_sub(page.offset), PAGE_BYTES.min(range.end - page.offset));
            if end - start == PAGE_BYTES {
                page.is_dirty.set(false);
                page.data.take();
            } else if let Some(data) = &mut *page.data.borrow_mut() {
                data[start as usize..end as usize].fill(0);
                page.zeroed_ranges.borrow_mut().push(start as usize..end as usize);
            }
        }
    }

    pub async fn invalidate_pages(self: &Rc<Self>, mount: &Rc<FakeMount>, range: Range<u64>) {
        for page in self.list_pages(range) {
            let _lock = page.lock.lock().await;
            let was_dirty = self.start_write_back(mount, &page);
            page.data.take();
            if was_dirty {
                self.wait_for_write_backs(&(page.offset..page.offset + 1)).await;
            }
        }
    }

    pub async fn start_write_backs(self: &Rc<Self>, mount: &Rc<FakeMount>) {
        for page in self.list_pages(ALL_PAGES).into_iter().filter(|page| page.is_dirty.get()) {
            let _lock = page.lock.lock().await;
            self.start_write_back(mount, &page);
        }
    }

    /// Returns whether the page was dirty.
    fn start_write_back(self: &Rc<Self>, mount: &Rc<FakeMount>, page: &Rc<Page>) -> bool {
        let Some(mut data) = page.data.borrow().clone().filter(|_| page.is_dirty.take()) else { return false };
        let (inode, mount, page) = (self.clone(), mount.clone(), page.clone());
        let handle = self.mappable_handles.borrow()[0];
        self.write_backs.send_modify(|offsets| offsets.push(page.offset));
        mount.client.get_runtime().clone().spawn(async move {
            let _guards = (page.write_back_lock.lock().await, inode.write_back_gate.read().await);
            data.truncate(inode.size.get().saturating_sub(page.offset) as usize);
            if !data.is_empty()
                && let Err(error) = mount.send_request(mount.vfs.write_back(handle, page.offset, &data)).await
            {
                inode.write_back_error.set(Some(error));
            }
            inode.write_backs.send_modify(|offsets| {
                offsets.swap_remove(offsets.iter().position(|&offset| offset == page.offset).expect("it was pushed"));
            });
        });
        true
    }

    pub fn has_write_backs(&self, range: &Range<u64>) -> bool {
        self.write_backs.borrow().iter().any(|offset| range.contains(offset))
    }

    pub async fn wait_for_write_backs(&self, range: &Range<u64>) {
        let mut write_backs = self.write_backs.subscribe();
        drop(write_backs.wait_for(|offsets| !offsets.iter().any(|offset| range.contains(offset))).await);
    }
}
