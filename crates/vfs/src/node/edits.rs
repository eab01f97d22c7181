//! Writes, truncations and allocations. The caller of each holds the inode lock.

use std::ops::Range;
use std::time::Duration;

use pandofs_client::open_file::{Edit, File, Level};
use pandofs_client::{ChunkRun, ThreadId};
use pandofs_runtime::LocalBoxFuture;

use super::Node;
use super::write_backs::StaleRange;
use crate::state::bursts::BurstEvent;
use crate::state::last_write::LastWrite;
use crate::state::pages::{ALL_PAGES, Activity, PageEvent};
use crate::state::readers::ReaderEvent;
use crate::state::size::SizeEvent;
use crate::{Error, HandleId};

/// A size update that takes longer is waiting for the page of a slow fill.
const SIZE_UPDATE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct WriteRequest<'a> {
    /// For an append, the kernel's guess.
    pub offset: u64,
    pub data: &'a [u8],
    /// Whether the write has bypassed the page cache.
    pub is_direct: bool,
    /// Whether the handle has `O_APPEND`.
    pub is_append: bool,
    /// Reads the flag of the system call, which is slow. `None` if the call has no flags.
    pub read_append_flag: Option<&'a dyn Fn() -> LocalBoxFuture<'a, AppendFlag>>,
    /// `O_DSYNC` or `O_SYNC`.
    pub is_synchronous: bool,
}

/// What a single call says about its offset. FUSE does not pass that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AppendFlag {
    Absent,
    /// `RWF_APPEND`.
    Append,
    /// `RWF_NOAPPEND`.
    NoAppend,
    /// The mount cannot read the arguments of the call.
    Unknown,
}

/// The mode of `fallocate`.
#[derive(Clone, Copy)]
pub struct Allocation {
    pub zeroes_range: bool,
    pub keeps_size: bool,
}

/// Reports the end of an edit when it is dropped.
struct RunningEdit<'a> {
    node: &'a Node,
    thread: u32,
    write_bytes: u64,
    is_growth: bool,
    is_misplaced: bool,
    /// The size before the edit, and the end to which the kernel raises its size afterwards.
    kernel_sizes: Option<[u64; 2]>,
}

impl RunningEdit<'_> {
    /// Call once `range` has been written. The kernel assumes that it starts at `kernel_offset`.
    fn record_write(&mut self, old_size: u64, range: Range<u64>, kernel_offset: u64) {
        (self.is_growth, self.is_misplaced) = (range.end > old_size, range.start != kernel_offset);
        if self.is_growth {
            self.node.apply_size_event(SizeEvent::Grown);
        }
        self.kernel_sizes = Some([old_size, kernel_offset.saturating_add(range.end - range.start)]);
    }

    /// Ends an edit during which the kernel has no page locked. Others do not wait for a refresh of this mount once it has
    /// committed, so its readers get the size first.
    async fn finish_edit(&self, edit: Edit<'_>) -> Result<(), Error> {
        let node = self.node;
        if (self.is_misplaced || node.get_state().size.is_stale()) && node.has_handle(HandleId::is_readable) {
            // After a misplaced append, the kernel's size can exceed the file's, and would show the padding of a new last page.
            let _suspension = node.start_activity(Activity::Suspension);
            node.raise_to_current_size().await;
        }
        Ok(edit.finish().await?)
    }
}

impl Drop for RunningEdit<'_> {
    fn drop(&mut self) {
        let Self { node, thread, write_bytes, is_growth, is_misplaced, kernel_sizes } = *self;
        node.apply_page_event(PageEvent::Ended(Activity::Edit));
        node.apply_size_event(SizeEvent::EditEnded { thread, write_bytes, is_growth, is_misplaced });
        node.record_edit_end(kernel_sizes);
        node.state.borrow_mut().last_write.iter_mut().for_each(|write| write.is_growth = is_growth);
        if write_bytes > 0 || kernel_sizes.is_some() {
            node.start_size_updates();
        }
    }
}

impl Node {
    fn register_edit(&self, thread: u32, write_bytes: u64) -> RunningEdit<'_> {
        // If this part of a `write` fails, the kernel derives its size from the end of the previous one.
        let is_misplaced = write_bytes > 0 && self.get_state().size.may_write_continue();
        self.state.borrow_mut().last_write = (write_bytes > 0).then_some(LastWrite {
            thread,
            end_time: None,
            is_growth: false,
            min_rollback_size: None,
        });
        self.apply_reader_event(ReaderEvent::EditArrived { thread });
        self.apply_size_event(SizeEvent::EditArrived { write_bytes });
        self.apply_page_event(PageEvent::Started(Activity::Edit));
        RunningEdit { node: self, thread, write_bytes, is_growth: false, is_misplaced, kernel_sizes: None }
    }

    pub(super) async fn start_edit<'a>(
        &self,
        file: &'a File,
        replaced: Range<u64>,
        level: Level,
    ) -> Result<Edit<'a>, Error> {
        let _wait = self.start_activity(Activity::EditWait);
        let edit = file.start_edit(replaced, level).await?;
        self.wait_until(|state| !state.pages.has_activity(Activity::Suspension)).await;
        self.check_retirement().map(|()| edit)
    }

    /// K9b. A cached write must not call this, because the update can be waiting for its page.
    async fn wait_for_running_updates(&self) {
        if self.get_state().size.has_running_update() && self.has_handle(HandleId::is_readable) {
            let _wait = self.start_activity(Activity::EditWait);
            let updates = self.wait_until(|state| !state.size.has_running_update());
            let _ = self.get_runtime().run_with_timeout(SIZE_UPDATE_TIMEOUT, updates).await;
        }
    }

    pub async fn write_data(&self, file: &File, thread: u32, request: WriteRequest<'_>) -> Result<(), Error> {
        let _direct_write = request.is_direct.then(|| self.start_activity(Activity::DirectWrite));
        let record_append = |event| {
            if request.is_append {
                self.state.borrow_mut().bursts.handle_event(event, self.get_time());
            }
        };
        record_append(BurstEvent::AppendArrived);
        let result = self.apply_write_request(file, thread, request).await;
        record_append(BurstEvent::AppendEnded);
        if let Some(write) = self.state.borrow_mut().last_write.as_mut().filter(|_| result.is_ok()) {
            write.end_time = Some(self.get_time());
        }
        result
    }

    async fn apply_write_request(&self, file: &File, thread: u32, request: WriteRequest<'_>) -> Result<(), Error> {
        let (mut running, length) = (self.register_edit(thread, request.data.len() as u64), request.data.len() as u64);
        file.set_thread(ThreadId(thread));
        let get_range = |is_append| {
            let offset = if is_append { file.get_size() } else { request.offset };
            offset..offset.saturating_add(length)
        };
        let mut apply_write = |edit: &mut Edit, is_append: bool| {
            let (range, old_size) = (get_range(is_append), file.get_size());
            edit.write_bytes((!is_append).then_some(request.offset), request.data)?;
            running.record_write(old_size, range, request.offset);
            Ok::<_, Error>(())
        };
        if request.is_direct {
            let (mut edit, is_append) = self.start_write(file, &request, Level::Write).await?;
            self.wait_for_running_updates().await;
            self.drop_range(get_range(is_append)).await;
            self.record_extension(get_range(is_append).end);
            apply_write(&mut edit, is_append)?;
            return running.finish_edit(edit).await;
        }
        let kernel_range = request.offset..request.offset.saturating_add(length);
        let invalidate_range = |range: Range<u64>, is_refused| {
            if let Ok(old_bytes) = file.take_snapshot(&range) {
                let (offset, data) = (range.start, request.data.to_vec());
                self.invalidate_stale_range(StaleRange {
                    offset,
                    data,
                    old_bytes,
                    is_refused,
                    current_pages: Default::default(),
                    is_answered: Default::default(),
                });
            }
        };
        let is_damaged = self.may_be_zeroed(request.offset, request.data);
        let write = async {
            if is_damaged {
                return Err(Error::ZeroedWrite);
            }
            let _write = self.start_activity(Activity::CachedWrite { pages: self.align_range(kernel_range.clone()) });
            let (mut edit, is_append) = self.start_write(file, &request, Level::Map).await?;
            self.delay_extension(get_range(is_append).end).await;
            let range = get_range(is_append);
            if range != kernel_range || self.get_state().pages.may_be_refilled(thread, &range) {
                invalidate_range(range.clone(), false);
            }
            if range != kernel_range {
                invalidate_range(kernel_range.clone(), true);
            }
            self.record_cached_data(&kernel_range);
            apply_write(&mut edit, is_append).map(|()| edit)
        };
        let result = write.await.inspect_err(|_| invalidate_range(kernel_range.clone(), true));
        self.apply_page_event(PageEvent::CachedWriteEnded);
        // The kernel does not use a page of which it has only a part.
        let page_bytes = self.mount.features.page_bytes;
        if kernel_range.start.next_multiple_of(page_bytes) + page_bytes <= kernel_range.end {
            self.apply_page_event(PageEvent::Written(kernel_range));
        }
        let result = async { Ok(result?.finish().await?) }.await;
        self.wait_for_unlocked_stale_ranges().await;
        result
    }

    /// Like a direct write of the bytes of `run`.
    pub async fn write_chunks(&self, file: &File, thread: u32, offset: u64, run: &ChunkRun) -> Result<(), Error> {
        let (mut running, range) =
            (self.register_edit(thread, run.get_length()), offset..offset.saturating_add(run.get_length()));
        file.set_thread(ThreadId(thread));
        let mut edit = self.start_edit(file, range.clone(), Level::Write).await?;
        self.wait_for_running_updates().await;
        self.drop_range(range.clone()).await;
        let old_size = file.get_size();
        self.record_extension(range.end);
        edit.write_chunks(offset, run)?;
        running.record_write(old_size, range, offset);
        running.finish_edit(edit).await
    }

    pub async fn set_size(&self, file: &File, thread: u32, size: u64) -> Result<(), Error> {
        let mut running = self.register_edit(thread, 0);
        file.set_thread(ThreadId(thread));
        let mut edit = self.start_edit(file, size..u64::MAX, Level::Write).await?;
        self.delay_extension(size).await;
        self.wait_for_size_raise().await;
        let old_size = file.get_size();
        // K9c: the kernel would zero the new last page under a running read. Dirty pages cannot be dropped now.
        if size < old_size && self.has_handle(HandleId::is_readable) && !self.may_have_stores() {
            self.drop_range(size..ALL_PAGES.end).await;
        }
        edit.set_size(size)?;
        running.is_growth = size > old_size;
        if size < old_size {
            self.apply_size_event(SizeEvent::Invalidated { is_shorter: false });
        }
        Ok(edit.finish().await?)
    }

    /// Space is not reserved: chunks are immutable, so each write needs new space anyway.
    pub async fn allocate_range(
        &self,
        file: &File,
        thread: u32,
        range: Range<u64>,
        mode: Allocation,
    ) -> Result<(), Error> {
        let mut running = self.register_edit(thread, 0);
        file.set_thread(ThreadId(thread));
        if mode.zeroes_range {
            let mut edit = self.start_edit(file, range.clone(), Level::Write).await?;
            self.drop_range(range.clone()).await;
            edit.punch_hole(range.start, range.end - range.start)?;
            running.kernel_sizes = Some([file.get_size(); 2]);
            running.finish_edit(edit).await?;
        }
        if !mode.keeps_size {
            let mut edit = self.start_edit(file, range.end..range.end, Level::Write).await?;
            self.wait_for_running_updates().await;
            self.prepare_extension(file.get_size(), range.end).await?;
            let old_size = file.get_size();
            if range.end > old_size {
                edit.set_size(range.end)?;
            }
            running.record_write(old_size, range.clone(), range.start);
            running.finish_edit(edit).await?;
        }
        Ok(file.finish_allocation().await?)
    }
}
