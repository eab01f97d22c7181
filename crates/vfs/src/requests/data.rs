//! Requests that read and write the bytes of a file.

use bytes::Bytes;
use futures_util::TryFutureExt;
use pandofs_client::ThreadId;

use crate::state::pages::Activity;
use crate::state::size::SizeEvent;
use crate::{Allocation, Caller, Error, Handle, HandleId, Vfs, WriteRequest};

/// What a copy holds in memory.
const COPY_PART_BYTES: u64 = 4 << 20;
/// What a copy searches at once for chunks that it can share.
const COPY_WINDOW_BYTES: u64 = 256 << 20;
/// A longer copy returns a short count, as it does on a local disk. It keeps the inode of its target locked.
const MAX_COPY_BYTES: u64 = 2 << 30;

impl Vfs {
    /// If the request is interrupted, drop the future before the reply: until then its pages count as locked.
    pub async fn read_data(
        &self,
        thread: u32,
        id: HandleId,
        offset: u64,
        length: u32,
        fills_pages: bool,
    ) -> Result<Bytes, Error> {
        let handle = self.use_handle(id)?;
        handle.file.set_thread(ThreadId(thread));
        if fills_pages {
            return handle.node.fill_pages(&handle.file, thread, offset, length as usize).await;
        }
        // Newer kernels write the pages back by themselves.
        if id.is_direct() && !self.mount.features.can_map_direct_handles {
            handle.node.collect_blocked_stores().await;
        }
        handle.prepare_direct_read().await?;
        if id.is_mappable() {
            handle.node.record_editor_read();
        }
        Ok(handle.file.read_at(offset, length as usize).await?)
    }

    /// K18. Call directly before the reply to a read that bypasses the page cache. `write_to_mapping` must write the data to the
    /// buffer of `thread` if that is a shared mapping, and return whether it is one.
    pub async fn protect_read_buffer<E>(
        &self,
        thread: u32,
        write_to_mapping: impl AsyncFnOnce() -> Result<bool, E>,
    ) -> Result<(), E> {
        self.mount.protect_read_buffer(thread, write_to_mapping).await
    }

    /// K18. Call before the reply to a fill through the handle `id`. `has_foreign_pins` tells whether `thread` is in the direct
    /// read of another file system, which is slow.
    pub async fn examine_fault(&self, thread: u32, id: HandleId, has_foreign_pins: impl AsyncFnOnce() -> bool) {
        if let Some(handle) = self.get_handle(id).ok().filter(|_| id.is_mappable()) {
            handle.node.examine_fault(thread, has_foreign_pins).await;
        }
    }

    pub async fn write_data(&self, caller: &Caller<'_>, id: HandleId, request: WriteRequest<'_>) -> Result<(), Error> {
        let handle = self.use_handle(id)?;
        handle.set_editing_user(caller);
        handle.node.write_data(&handle.file, caller.thread, request).await?;
        // After a cached write, the kernel asks for that by itself.
        if request.is_synchronous && id.is_direct() {
            let start = handle.file.get_size().saturating_sub(request.data.len() as u64);
            handle.file.sync().await.inspect_err(|_| handle.node.record_unreported_write(request.offset, start))?;
        }
        Ok(())
    }

    /// `id` is any handle of the node that has been mapped.
    pub async fn write_back(&self, id: HandleId, offset: u64, data: &[u8]) -> Result<(), Error> {
        let handle = self.use_handle(id)?;
        handle.node.write_back(&handle.file, offset, data).await
    }

    /// Copies from one version of `source` (K8), and shares its whole chunks. Returns the number of bytes, which is
    /// short if the caller has been killed.
    pub async fn copy_range(
        &self,
        caller: &Caller<'_>,
        source: HandleId,
        source_offset: u64,
        target: HandleId,
        target_offset: u64,
        length: u64,
    ) -> Result<u64, Error> {
        let (source, target) = (self.use_handle(source)?, self.use_handle(target)?);
        target.set_editing_user(caller);
        let _copy = target.node.start_activity(Activity::Copy);
        // The caller has the inode lock, so the previous copy has ended.
        target.node.apply_size_event(SizeEvent::PartialPageDropExpected { offsets: [None; 2] });
        let source_size = wait_for_source(caller, &target, source.prepare_direct_read()).await?.size;
        let length = length.min(source_size.saturating_sub(source_offset)).min(MAX_COPY_BYTES);
        target.node.check_copy_range(target.id, &(target_offset..target_offset + length))?;
        let snapshot = source.file.read_snapshot(&(source_offset..source_offset + length))?;
        let (mut position, end) = (source_offset, source_offset + length);
        let get_target_offset = |position: u64| target_offset + (position - source_offset);
        let copy_bytes = async |position: &mut u64, end: u64| {
            while *position < end {
                let range = *position..end.min(*position + COPY_PART_BYTES);
                let read = snapshot.read_padded(&range).err_into::<pandofs_client::Error>();
                let data = wait_for_source(caller, &target, read.err_into()).await?;
                let (offset, data) = (get_target_offset(range.start), data.as_slice());
                let request = WriteRequest {
                    offset,
                    data,
                    is_direct: true,
                    is_append: false,
                    read_append_flag: None,
                    is_synchronous: false,
                };
                target.node.write_data(&target.file, caller.thread, request).await?;
                *position = range.end;
            }
            Ok::<_, Error>(())
        };
        let copy_windows = async {
            while position < end {
                // Aligned windows split no chunk of a file that was written in order.
                let window = position..end.min((position + 1).next_multiple_of(COPY_WINDOW_BYTES));
                let runs = snapshot.retain_chunk_runs(&window).err_into::<pandofs_client::Error>();
                for run in wait_for_source(caller, &target, runs.err_into()).await? {
                    copy_bytes(&mut position, run.get_range().start).await?;
                    target.node.write_chunks(&target.file, caller.thread, get_target_offset(position), &run).await?;
                    position = run.get_range().end;
                }
                copy_bytes(&mut position, window.end).await?;
            }
            Ok(())
        };
        let result = copy_windows.await;
        target.node.apply_size_event(SizeEvent::PageDropExpected);
        match result {
            Err(error) if position == source_offset => return Err(error),
            _ => target.sync_synchronous_edit(target_offset).await?,
        }
        target.node.finish_copy(target.id, &(target_offset..get_target_offset(position)))?;
        Ok(position - source_offset)
    }

    pub async fn allocate_range(
        &self,
        caller: &Caller<'_>,
        id: HandleId,
        offset: u64,
        length: u64,
        mode: Allocation,
    ) -> Result<(), Error> {
        let handle = self.use_handle(id)?;
        handle.set_editing_user(caller);
        handle.node.allocate_range(&handle.file, caller.thread, offset..offset.saturating_add(length), mode).await?;
        handle.node.apply_size_event(SizeEvent::PageDropExpected);
        handle.sync_synchronous_edit(offset).await
    }

    /// Serves `SEEK_HOLE` and `SEEK_DATA`.
    pub async fn find_offset(&self, id: HandleId, offset: u64, is_hole: bool) -> Result<u64, Error> {
        let handle = self.use_handle(id)?;
        let file = &handle.file;
        file.get_attributes().await?;
        // The kernel does not write back first, so the stores to a mapping can be in any hole.
        let found = match handle.node.may_have_dirty_pages() {
            true if is_hole => file.get_size(),
            true => offset,
            false => file.find_offset(offset, is_hole).await?,
        };
        if (if is_hole { offset } else { found }) < file.get_size() { Ok(found) } else { Err(Error::NoSuchOffset) }
    }
}

impl Handle {
    /// Call after a copy or an allocation at `offset`. Their requests have no flags, and the kernel sends no `fsync` after them.
    async fn sync_synchronous_edit(&self, offset: u64) -> Result<(), Error> {
        if self.id.is_synchronous() {
            self.file.sync().await.inspect_err(|_| self.node.record_unreported_write(offset, offset))?;
        }
        Ok(())
    }
}

/// Runs `read`, which has no effect, for a copy into `target`.
async fn wait_for_source<T>(
    caller: &Caller<'_>,
    target: &Handle,
    read: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let _wait = target.node.start_activity(Activity::SourceWait);
    caller.client.wait_unless_interrupted(read).await?
}
