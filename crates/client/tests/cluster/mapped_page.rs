//! A page cache for a file of one page, which a test maps and locks as a kernel would.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use pandofs_client::open_file::{InodeLock, PageCache};
use pandofs_client::{Client, Error, File, Inode, OpenOptions};
use pandofs_runtime::{LocalBoxFuture, SharedRuntime};
use tokio::sync::Mutex;

use crate::fixture::open_path;

const PAGE_BYTES: usize = 4096;

#[derive(Default)]
pub struct Page {
    file: Weak<File>,
    bytes: RefCell<Option<Vec<u8>>>,
    is_dirty: Cell<bool>,
    pub collection_count: Cell<usize>,
    pub size_update_delay: RefCell<Option<(SharedRuntime, Duration)>>,
    pub inode_lock: Arc<Mutex<()>>,
    /// Held during a collection.
    pub collection_lock: Mutex<()>,
}

pub struct MappedFile {
    pub file: Rc<File>,
    pub page: Rc<Page>,
}

impl MappedFile {
    pub async fn open(client: &Client, path: &str, options: OpenOptions) -> Self {
        let claims_mapping = options == OpenOptions::READ_WRITE;
        let file = Rc::new(open_path(client, path, OpenOptions { claims_mapping, ..options }).await);
        let page = Rc::new(Page { file: Rc::downgrade(&file), ..Page::default() });
        file.attach_cache(page.clone(), claims_mapping).await;
        Self { file, page }
    }

    /// Calls the client only for a page fault.
    pub async fn load_bytes(&self) -> Result<Vec<u8>, Error> {
        if self.page.bytes.borrow().is_none() {
            let bytes = self.file.read_pages(0, PAGE_BYTES).await?;
            self.page.bytes.replace(Some(bytes.into()));
        }
        Ok(self.page.bytes.borrow().clone().unwrap())
    }

    pub async fn store_byte(&self, index: usize, byte: u8) -> Result<(), Error> {
        self.load_bytes().await?;
        self.page.bytes.borrow_mut().as_mut().unwrap()[index] = byte;
        self.page.is_dirty.set(true);
        Ok(())
    }

    pub async fn sync_mapping(&self) -> Result<(), Error> {
        self.page.collect_stores().await;
        self.file.sync().await
    }
}

impl PageCache for Page {
    fn lock_inode(&self) -> LocalBoxFuture<'_, Option<InodeLock>> {
        Box::pin(async { Some(Box::new(self.inode_lock.clone().lock_owned().await) as InodeLock) })
    }

    fn drop_pages(&self, _: Range<u64>) -> LocalBoxFuture<'_, ()> {
        Box::pin(async {
            self.collect_stores().await;
            self.bytes.take();
        })
    }

    fn collect_stores(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(async {
            let _guard = self.collection_lock.lock().await;
            self.collection_count.update(|count| count + 1);
            let dirty_bytes = self.bytes.borrow().clone().filter(|_| self.is_dirty.take());
            if let Some((file, bytes)) = self.file.upgrade().zip(dirty_bytes) {
                file.write_back(0, &bytes).await.unwrap();
            }
        })
    }

    fn may_have_stores(&self) -> bool {
        self.is_dirty.get()
    }

    fn record_replacement(&self, _: u64, _: u64) {
        assert_eq!(*self.bytes.borrow(), None, "a page has outlasted its version");
    }

    fn update_size(&self) -> LocalBoxFuture<'_, ()> {
        match &*self.size_update_delay.borrow() {
            Some((runtime, delay)) => runtime.sleep(*delay),
            None => Box::pin(async {}),
        }
    }

    fn expire_attributes(&self) {}

    fn retire_node(&self) {
        self.bytes.take();
    }

    fn change_inode(&self, _: Inode) {}
}
