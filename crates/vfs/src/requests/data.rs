//! Requests that read and write the bytes of a file.

use bytes::Bytes;
use pandofs_client::ThreadId;
use pandofs_client::open_file::Level;

use crate::state::pages::Activity;
use crate::{Allocation, Caller, Error, HandleId, Vfs, WriteRequest};

/// What a copy holds in memory.
const COPY_PART_BYTES: u64 = 4 << 20;
/// What a copy searches at once for chunks that it can share.
const COPY_WINDOW_BYTES: u64 = 256 << 20;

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
            handle.node.collect_mapped_stores().await;
        }
        handle.prepare_direct_read().await?;
        if id.is_mappable() {
            handle.node.record_editor_read();
        }
        Ok(handle.file.read_at(offset, length as usize).await?)
    }

    /// Whether a flag of the call can matter for a write at `offset`. `is_append` is the flag of its handle. The kernel sends an
    /// append with its own size as the offset, so a write elsewhere is none if that size was current.
    pub fn is_append_ambiguous(&self, id: HandleId, offset: u64, is_append: bool) -> bool {
        self.get_handle(id).is_ok_and(|handle| {
            handle.file.get_level() < Level::Write
                || handle.file.get_size() != offset && (is_append || handle.node.may_offset_be_outdated())
        })
    }

    pub async fn write_data(&self, caller: &Caller<'_>, id: HandleId, request: WriteRequest<'_>) -> Result<(), Error> {
        let handle = self.use_handle(id)?;
        handle.set_editing_user(caller);
        handle.node.write_data(&handle.file, caller.thread, request).await?;
        // After a cached write, the kernel asks for that by itself.
        if request.is_synchronous && id.is_direct() {
            handle.file.sync().await?;
        }
        Ok(())
    }

    /// `id` is any handle of the node that has been mapped.
    pub async fn write_back(&self, id: HandleId, offset: u64, data: &[u8]) -> Result<(), Error> {
        let handle = self.use_handle(id)?;
        handle.node.write_back(&handle.file, offset, data).await
    }

    /// Copies from one version of `source` (K8), and shares its whole chunks. Returns the number of bytes.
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
        let source_size = {
            let _wait = target.node.start_activity(Activity::SourceWait);
            source.prepare_direct_read().await?.size
        };
        let length = length.min(source_size.saturating_sub(source_offset));
        let snapshot = source.file.read_snapshot(&(source_offset..source_offset + length))?;
        let (mut position, end) = (source_offset, source_offset + length);
        let get_target_offset = |position: u64| target_offset + (position - source_offset);
        let copy_bytes = async |position: &mut u64, end: u64| {
            while *position < end {
                let range = *position..end.min(*position + COPY_PART_BYTES);
                let wait = target.node.start_activity(Activity::SourceWait);
                let data = snapshot.read_padded(&range).await.map_err(pandofs_client::Error::from)?;
                drop(wait);
                let (offset, data) = (get_target_offset(range.start), data.as_slice());
                let request = WriteRequest {
                    offset,
                    data,
                    is_direct: true,
                    is_append: false,
                    may_be_append: false,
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
                let wait = target.node.start_activity(Activity::SourceWait);
                let runs = snapshot.retain_chunk_runs(&window).await.map_err(pandofs_client::Error::from)?;
                drop(wait);
                for run in runs {
                    copy_bytes(&mut position, run.get_range().start).await?;
                    target.node.write_chunks(&target.file, caller.thread, get_target_offset(position), &run).await?;
                    position = run.get_range().end;
                }
                copy_bytes(&mut position, window.end).await?;
            }
            Ok(())
        };
        match copy_windows.await {
            Err(error) if position == source_offset => Err(error),
            _ => Ok(position - source_offset),
        }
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
        handle.node.allocate_range(&handle.file, caller.thread, offset..offset.saturating_add(length), mode).await
    }

    /// Serves `SEEK_HOLE` and `SEEK_DATA`.
    pub async fn find_offset(&self, id: HandleId, offset: u64, is_hole: bool) -> Result<u64, Error> {
        let handle = self.use_handle(id)?;
        let file = &handle.file;
        file.get_attributes().await?;
        // The kernel does not write back first, so the stores to a mapping can be in any hole.
        let found = match handle.node.may_have_stores() {
            true if is_hole => file.get_size(),
            true => offset,
            false => file.find_offset(offset, is_hole).await?,
        };
        if (if is_hole { offset } else { found }) < file.get_size() { Ok(found) } else { Err(Error::NoSuchOffset) }
    }
}
