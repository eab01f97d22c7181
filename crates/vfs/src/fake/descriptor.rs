//! The system calls on an open file of the model.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use pandofs_client::{AttributeChanges, FileLock, LockOwner, LockRange};

use super::inode::{KernelInode, Page};
use super::{FakeMount, MAX_FILL_BYTES, MAX_WRITE_BYTES, PAGE_BYTES};
use crate::state::pages::ALL_PAGES;
use crate::{Allocation, Error, HandleId, OpenFlags, WriteRequest};

/// The only descriptor of an open file description, and its shared mapping. Dropping it removes both, without the request
/// of [`Self::close`].
pub struct Descriptor {
    mount: Rc<FakeMount>,
    inode: Rc<KernelInode>,
    id: HandleId,
    thread: u32,
    is_append: bool,
}

impl Descriptor {
    pub(super) fn new(
        mount: &Rc<FakeMount>,
        inode: Rc<KernelInode>,
        id: HandleId,
        thread: u32,
        flags: OpenFlags,
    ) -> Self {
        inode.mappable_handles.borrow_mut().extend(id.is_mappable().then_some(id));
        Self { mount: mount.clone(), inode, id, thread, is_append: flags.is_append }
    }

    pub fn is_mappable(&self) -> bool {
        self.id.is_mappable()
    }

    /// The size that `sendfile` uses, without a request.
    pub fn get_cached_size(&self) -> u64 {
        self.inode.size.get()
    }

    /// `lseek(SEEK_END)`.
    pub async fn seek_end(&self) -> Result<u64, Error> {
        let _lock = self.inode.lock.lock().await;
        self.update_attributes().await.map(|()| self.get_cached_size())
    }

    async fn update_attributes(&self) -> Result<(), Error> {
        let (mount, inode, version) = (&self.mount, &self.inode, self.inode.attribute_version.get());
        if inode.attribute_deadline.get() <= mount.client.get_runtime().get_monotonic_time() {
            mount.wait_for_scheduler().await;
            let attributes = mount.vfs.get_attributes(self.thread, inode.id, Some(self.id)).await?;
            mount.deliver_attributes(inode, version, attributes.expect("the node has a handle")).await;
        }
        Ok(())
    }

    /// The page that contains `offset`. It has data at the last poll.
    async fn fill_page(&self, offset: u64) -> Result<Rc<Page>, Error> {
        let page = self.inode.get_page(offset);
        if page.data.borrow().is_none() {
            let _lock = page.lock.lock().await;
            if page.data.borrow().is_none() {
                self.inode.wait_for_write_backs(&(page.offset..page.offset + 1)).await;
                let read = self.mount.vfs.read_data(self.thread, self.id, page.offset, PAGE_BYTES as u32, true);
                let mut data = self.mount.send_request(read).await?.to_vec();
                data.resize(PAGE_BYTES as usize, 0);
                page.data.replace(Some(data));
            }
        }
        Ok(page)
    }

    /// `POSIX_FADV_WILLNEED`. It locks the pages that have no data, up to the first that has, and then fills them in requests
    /// of [`MAX_FILL_BYTES`], one at a time. It ignores their errors.
    pub async fn read_ahead(&self, range: Range<u64>) {
        let offsets = (range.start..range.end.min(self.get_cached_size())).step_by(PAGE_BYTES as usize);
        let pages = Vec::from_iter(offsets.map(|offset| self.inode.get_page(offset)));
        let mut locks = VecDeque::from_iter(
            pages.iter().map_while(|page| page.lock.try_lock().ok().filter(|_| page.data.borrow().is_none())),
        );
        for batch in pages[..locks.len()].chunks((MAX_FILL_BYTES / PAGE_BYTES) as usize) {
            let (offset, length) = (batch[0].offset, batch.len() * PAGE_BYTES as usize);
            self.inode.wait_for_write_backs(&(offset..offset + length as u64)).await;
            let read = self.mount.vfs.read_data(self.thread, self.id, offset, length as u32, true);
            if let Ok(mut data) = self.mount.send_request(read).await.map(Vec::from) {
                data.resize(length, 0);
                for (page, data) in batch.iter().zip(data.chunks(PAGE_BYTES as usize)) {
                    page.data.replace(Some(data.to_vec()));
                }
            }
            locks.drain(..batch.len());
        }
    }

    /// `pread`.
    pub async fn read_at(&self, offset: u64, length: usize) -> Result<Vec<u8>, Error> {
        if self.id.is_direct() {
            let read = self.mount.vfs.read_data(self.thread, self.id, offset, length as u32, false);
            return Ok(self.mount.send_request(read).await?.to_vec());
        }
        self.update_attributes().await?;
        // A `read` ends at the size that it has found at its start.
        let length = length.min(self.get_cached_size().saturating_sub(offset) as usize);
        self.mount.wait_for_scheduler().await;
        self.load_bytes(offset, length).await
    }

    /// `pread` of the first page, by a thread that is preempted for `duration` between taking the page and reading the size.
    /// With `is_other_thread`, that is not the thread which has sent the requests.
    pub async fn read_with_preemption(&self, duration: Duration, is_other_thread: bool) -> Result<Vec<u8>, Error> {
        let thread = if is_other_thread { u32::MAX } else { self.thread };
        self.update_attributes().await?;
        let mut bytes = self.fill_page(0).await?.data.borrow().clone().expect("it was filled");
        self.mount.preempted_threads.borrow_mut().insert(thread);
        self.mount.client.get_runtime().sleep(duration).await;
        self.mount.preempted_threads.borrow_mut().remove(&thread);
        bytes.truncate(self.get_cached_size() as usize);
        Ok(bytes)
    }

    /// Reads through the mapping, up to the kernel's size.
    pub async fn load_bytes(&self, offset: u64, length: usize) -> Result<Vec<u8>, Error> {
        let (mut bytes, get_end) = (Vec::new(), || self.get_cached_size().min(offset + length as u64));
        while let position = offset + bytes.len() as u64
            && position < get_end()
        {
            let page = self.fill_page(position).await?;
            let range = position - page.offset..get_end().clamp(position, page.offset + PAGE_BYTES) - page.offset;
            bytes
                .extend(&page.data.borrow().as_ref().expect("it was filled")[range.start as usize..range.end as usize]);
        }
        Ok(bytes)
    }

    /// Replaces the byte at `offset` atomically through the mapping. Returns `false` if that is beyond the kernel's size.
    pub async fn store_byte(&self, offset: u64, update: impl FnOnce(u8) -> u8) -> Result<bool, Error> {
        assert!(self.id.is_mappable(), "handle {:?} cannot be mapped for writing", self.id);
        let page = self.fill_page(offset).await?;
        let is_in_file = offset < self.get_cached_size();
        if let Some(data) = page.data.borrow_mut().as_mut().filter(|_| is_in_file) {
            let byte = &mut data[(offset - page.offset) as usize];
            *byte = update(*byte);
            page.is_dirty.set(true);
        }
        Ok(is_in_file)
    }

    /// `pwrite`, which ignores `offset` after `O_APPEND`. After an error, a prefix of `data` can have been written.
    pub async fn write_at(&self, offset: u64, data: &[u8]) -> Result<(), Error> {
        let _lock = self.inode.lock.lock().await;
        let offset = if self.is_append { self.get_cached_size() } else { offset };
        let (end, mut position, mut result) = (offset + data.len() as u64, offset, Ok(()));
        self.inode.is_size_unstable.set(!self.id.is_direct() && end > self.get_cached_size());
        while position < end && result.is_ok() {
            result =
                self.write_part(position, &data[(position - offset) as usize..]).await.map(|count| position += count);
        }
        if position > offset {
            self.inode.size.update(|size| size.max(position));
        }
        self.inode.expire_attributes();
        self.inode.is_size_unstable.set(false);
        result
    }

    /// Sends one request, and returns its length.
    async fn write_part(&self, offset: u64, data: &[u8]) -> Result<u64, Error> {
        let (is_direct, page) = (self.id.is_direct(), self.inode.get_page(offset));
        let start = (offset - page.offset) as usize;
        let data = &data[..data.len().min(if is_direct { MAX_WRITE_BYTES } else { PAGE_BYTES as usize - start })];
        let (mut page_lock, mut data) = (None, data.to_vec());
        if !is_direct {
            page_lock = Some(page.lock.lock().await);
            self.inode.wait_for_write_backs(&(page.offset..page.offset + 1)).await;
            if data.len() as u64 == PAGE_BYTES {
                page.data.replace(Some(data.clone()));
            }
            if let Some(page_data) = page.data.borrow_mut().as_mut() {
                page_data[start..][..data.len()].copy_from_slice(&data);
                page_lock = None;
            }
            page.zeroed_ranges.take();
            self.mount.inject_delay(&self.mount.write_delay).await;
            for range in page.zeroed_ranges.take() {
                (start..).zip(&mut data).filter(|(index, _)| range.contains(index)).for_each(|(_, byte)| *byte = 0);
            }
        }
        let data = data.as_slice();
        let request = WriteRequest {
            offset,
            data,
            is_direct,
            is_append: self.is_append,
            read_append_flag: None,
            is_synchronous: false,
        };
        self.mount
            .send_edit(self.thread, async |caller| self.mount.vfs.write_data(caller, self.id, request).await)
            .await?;
        drop(page_lock);
        Ok(data.len() as u64)
    }

    /// `copy_file_range` into this file. It drops the pages that it overlaps, without a further write-back.
    pub async fn copy_range(&self, source: &Self, source_offset: u64, offset: u64, length: u64) -> Result<u64, Error> {
        match self.send_copy(source, source_offset, offset, length).await {
            Err(Error::UnalignedCopy) => {
                let data = source.read_at(source_offset, length as usize).await?;
                self.write_at(offset, &data).await.map(|()| data.len() as u64)
            }
            result => result,
        }
    }

    async fn send_copy(&self, source: &Self, source_offset: u64, offset: u64, length: u64) -> Result<u64, Error> {
        let (mount, inode) = (&self.mount, &self.inode);
        let source_lock = source.inode.lock.lock().await;
        source.inode.start_write_backs(mount).await;
        source.inode.wait_for_write_backs(&ALL_PAGES).await;
        drop(source_lock);
        let _lock = inode.lock.lock().await;
        inode.start_write_backs(mount).await;
        inode.wait_for_write_backs(&ALL_PAGES).await;
        inode.is_size_unstable.set(offset + length > inode.size.get());
        let result = mount
            .send_edit(self.thread, async |caller| {
                mount.vfs.copy_range(caller, source.id, source_offset, self.id, offset, length).await
            })
            .await;
        if let Ok(count @ 1..) = result {
            inode
                .zero_pages(mount, offset / PAGE_BYTES * PAGE_BYTES..(offset + count).next_multiple_of(PAGE_BYTES))
                .await;
            inode.size.update(|size| size.max(offset + count));
            inode.expire_attributes();
        }
        inode.is_size_unstable.set(false);
        result
    }

    /// `posix_fallocate`. Like Linux 7.3, it zeroes the pages from the kernel's former size.
    pub async fn allocate_range(&self, range: Range<u64>) -> Result<(), Error> {
        let (mount, inode, mode) = (&self.mount, &self.inode, Allocation { zeroes_range: false, keeps_size: false });
        let _lock = inode.lock.lock().await;
        inode.is_size_unstable.set(true);
        let (offset, length) = (range.start, range.end - range.start);
        let result = mount
            .send_edit(self.thread, async |caller| {
                mount.vfs.allocate_range(caller, self.id, offset, length, mode).await
            })
            .await;
        let old_size = inode.size.get();
        inode.expire_attributes();
        if result.is_ok() && old_size < range.end {
            inode.size.set(range.end);
            inode.zero_pages(mount, old_size..range.end).await;
        }
        inode.is_size_unstable.set(false);
        result
    }

    /// `ftruncate`.
    pub async fn set_size(&self, size: u64) -> Result<(), Error> {
        self.truncate_inode(Some(self.id), size).await
    }

    pub(super) async fn truncate_inode(&self, handle: Option<HandleId>, size: u64) -> Result<(), Error> {
        let (inode, vfs) = (&self.inode, &self.mount.vfs);
        let (_lock, gate) = (inode.lock.lock().await, inode.write_back_gate.write().await);
        inode.is_size_unstable.set(true);
        let number = vfs.get_handle(self.id)?.get_file().get_known_attributes().inode;
        let reply = self.mount.send_edit(self.thread, async |caller| {
            let result =
                vfs.set_attributes(caller, inode.id, number, handle, Some(size), AttributeChanges::default()).await;
            result.map(|attributes| vfs.finish_attribute_change(self.thread, inode.id, attributes).size)
        });
        let result = reply.await.inspect(|&size| inode.size.set(size));
        inode.expire_attributes();
        drop(gate);
        if let Ok(size) = result {
            inode.truncate_pages(&self.mount, size).await;
        }
        inode.is_size_unstable.set(false);
        result.map(drop)
    }

    /// `sync_file_range`.
    pub async fn start_write_back(&self) {
        self.inode.start_write_backs(&self.mount).await;
    }

    /// What the kernel does when memory is short.
    pub fn drop_clean_pages(&self) {
        let is_droppable = |page: &Rc<Page>| !page.is_dirty.get() && page.lock.try_lock().is_ok();
        self.inode.list_pages(ALL_PAGES).into_iter().filter(is_droppable).for_each(|page| drop(page.data.take()));
    }

    /// `fsync`.
    pub async fn sync(&self) -> Result<(), Error> {
        let _lock = self.inode.lock.lock().await;
        self.inode.start_write_backs(&self.mount).await;
        self.inode.wait_for_write_backs(&ALL_PAGES).await;
        self.inode.write_back_error.take().map_or(Ok(()), Err)?;
        self.mount.send_request(self.mount.vfs.sync_file(self.id)).await
    }

    /// Releases the `fcntl` locks whose owner is the id of the thread. The release of the handle follows in the background.
    pub async fn close(self) -> Result<(), Error> {
        self.inode.start_write_backs(&self.mount).await;
        let lock = self.inode.lock.lock().await;
        self.inode.wait_for_write_backs(&ALL_PAGES).await;
        drop(lock);
        self.inode.write_back_error.take().map_or(Ok(()), Err)?;
        let flush = self.mount.vfs.flush_file(self.thread, self.id, LockOwner::Fcntl(self.thread.into()));
        self.mount.send_request(flush).await
    }

    pub async fn take_lock(&self, lock: FileLock, is_blocking: bool) -> Result<(), Error> {
        let request = async {
            let handle = self.mount.vfs.prepare_lock_call(self.thread, self.id).await?;
            let file = handle.get_file();
            if !is_blocking {
                file.try_lock(lock).await?;
            } else if !file.take_free_lock(lock).await? {
                file.wait_for_lock(lock).await?;
            }
            self.mount.vfs.finish_lock(&handle).await;
            Ok(())
        };
        self.mount.send_request(request).await
    }

    pub async fn unlock_range(&self, owner: LockOwner, range: LockRange) -> Result<(), Error> {
        let request = async {
            let handle = self.mount.vfs.prepare_lock_call(self.thread, self.id).await?;
            Ok(handle.get_file().unlock_range(owner, range).await?)
        };
        self.mount.send_request(request).await
    }

    pub async fn find_conflicting_lock(&self, lock: FileLock) -> Result<Option<FileLock>, Error> {
        let request = async {
            let handle = self.mount.vfs.prepare_lock_call(self.thread, self.id).await?;
            Ok(handle.get_file().find_conflicting_lock(lock).await?)
        };
        self.mount.send_request(request).await
    }
}

impl Drop for Descriptor {
    fn drop(&mut self) {
        let (mount, inode, id) = (self.mount.clone(), self.inode.clone(), self.id);
        self.mount.client.get_runtime().spawn(async move {
            if id.is_mappable() {
                inode.start_write_backs(&mount).await;
                inode.mappable_handles.borrow_mut().retain(|&other| other != id);
                inode.wait_for_write_backs(&ALL_PAGES).await;
            }
            let _ = mount.vfs.release_file(id).await;
        });
    }
}
