//! Passes the requests on open files to [`pandofs_vfs`].

use bytes::Bytes;
use fuser::{Errno, FallocateFlags, FileHandle, FopenFlags, INodeNo, OpenFlags, WriteFlags};
use futures_util::FutureExt;
use pandofs_client::{Capabilities, Credentials, Inode, ThreadId};
use pandofs_vfs::{Allocation, Caller, Handle, HandleId, WriteRequest};
use std::rc::Rc;

use crate::context::Context;
use crate::convert::{is_plain_read, to_open_flags};
use crate::credentials::read_credentials;
use crate::errno::Failure;
use crate::reply::Registration;
use crate::self_calls::ReadReply;
use crate::system_call::SystemCall;
use crate::threads::is_own_thread;

/// A `WRITE` request.
pub(crate) struct Write {
    pub handle: HandleId,
    pub offset: u64,
    pub data: Bytes,
    pub write_flags: WriteFlags,
    /// The current flags of the handle, which `fcntl` can have changed.
    pub open_flags: OpenFlags,
    /// Whether the bytes have bypassed the page cache.
    pub is_direct: bool,
}

impl Context {
    /// Like [`Self::resolve_node`], for a request that can come through a descriptor without naming its handle.
    pub async fn resolve_open_node(&self, node: INodeNo) -> Result<Inode, Failure> {
        if let Some(handle) = self.mount.vfs.find_handle(node.0) {
            handle.get_file().update_inode().await?;
        }
        Ok(self.resolve_node(node))
    }

    /// Attributes the next call on `handle` to the thread of this request.
    pub fn use_handle(&self, FileHandle(id): FileHandle) -> HandleId {
        if let Ok(handle) = self.mount.vfs.get_handle(HandleId(id)) {
            handle.get_file().set_thread(ThreadId(self.thread_id));
        }
        HandleId(id)
    }

    /// Like [`Self::use_handle`]. A write-back can name the thread of this mount that has started it, whose job has made no store.
    pub fn use_written_handle(&self, handle: FileHandle, write_flags: WriteFlags) -> HandleId {
        let is_own_write_back = write_flags.contains(WriteFlags::FUSE_WRITE_CACHE) && is_own_thread(self.thread_id);
        if is_own_write_back { HandleId(handle.0) } else { self.use_handle(handle) }
    }

    pub async fn run_edit<T>(
        &self,
        edit: impl AsyncFnOnce(&Caller) -> Result<T, pandofs_vfs::Error>,
    ) -> Result<T, Failure> {
        let read_user = || self.read_editing_user();
        Ok(edit(&Caller { client: &self.client, thread: self.thread_id, read_user: &read_user }).await?)
    }

    fn read_editing_user(&self) -> Credentials {
        let mut user = read_credentials(self.client.get_credentials().clone(), self.thread_id);
        // The nodes ignore the capabilities of a squashed root, so its commit clears the set-id bits.
        if user.is_root() && self.mount.flags.is_root_squashed {
            user.capabilities = Some(Box::new(Capabilities { bits: 0, mapped_ids: None }));
        }
        user
    }

    pub async fn open_file(self, node: INodeNo, flags: OpenFlags) -> Result<Registration, Failure> {
        if let Some(registration) = self.serve_control_open() {
            return Ok(registration);
        }
        let (inode, options) = (self.resolve_node(node), to_open_flags(flags).get_open_options());
        let file = match is_plain_read(flags) {
            true => self.read_as_caller(async |client| client.open_file(inode, options).await).await?,
            false => self.client.open_file(inode, options).await?,
        };
        let handle = self.mount.vfs.attach_opened_file(self.thread_id, node.0, file, to_open_flags(flags)).await?;
        Ok(self.register_handle(handle))
    }

    pub fn register_handle(self, handle: Rc<Handle>) -> Registration {
        Box::new(move || {
            let (id, mut flags) = (self.mount.vfs.register_handle(handle), FopenFlags::FOPEN_KEEP_CACHE);
            flags.set(FopenFlags::FOPEN_DIRECT_IO, id.is_direct());
            self.mount.open_file_count.send_modify(|count| *count += 1);
            (FileHandle(id.0), flags)
        })
    }

    pub async fn release_handle(&self, handle: HandleId) -> Result<(), Failure> {
        let result = self.mount.vfs.release_file(handle).await;
        self.mount.unread_replies.borrow_mut().remove(&handle);
        self.mount.open_file_count.send_modify(|count| *count -= 1);
        if result.is_err() {
            self.mount.self_calls.block_unmount(&self.mount.client).await;
        }
        Ok(result?)
    }

    pub async fn read_data(
        &self,
        handle: HandleId,
        offset: u64,
        length: u32,
        is_direct: bool,
    ) -> Result<Bytes, Failure> {
        let (vfs, thread) = (&self.mount.vfs, self.thread_id);
        if !is_direct {
            let has_foreign_pins =
                async || match SystemCall::read(&self.mount, thread).await.and_then(SystemCall::to_read_call) {
                    Some(call) => self.mount.self_calls.is_foreign_direct_read(thread, call).await,
                    None => false,
                };
            vfs.examine_fault(thread, handle, async || Box::pin(has_foreign_pins()).await).await;
        }
        let data = vfs.read_data(thread, handle, offset, length, !is_direct).await?;
        if is_direct && !data.is_empty() {
            let write_to_mapping = async || {
                let call = SystemCall::read(&self.mount, thread).await.and_then(SystemCall::to_read_call);
                let Some(call) = call else { return Ok(false) };
                let reply =
                    ReadReply { thread, node: vfs.get_handle(handle)?.get_node_id(), offset, data: data.clone() };
                self.mount.self_calls.write_to_mapping(call, reply).await.map_err(|error| {
                    tracing::warn!(thread, %error, "cannot write the result of a read to its shared mapping");
                    Failure(Errno::EIO)
                })
            };
            vfs.protect_read_buffer(thread, async || Box::pin(write_to_mapping()).await).await?;
        }
        Ok(data)
    }

    pub async fn write_data(&self, write: Write) -> Result<u32, Failure> {
        let (vfs, Write { handle, offset, data, write_flags, open_flags, is_direct }) = (&self.mount.vfs, write);
        if write_flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            vfs.write_back(handle, offset, &data).await?;
            return Ok(data.len() as u32);
        }
        let read_append_flag = || SystemCall::read_append_flag(&self.mount, self.thread_id).boxed_local();
        let request = WriteRequest {
            offset,
            data: &data,
            is_direct,
            is_append: open_flags.0 & libc::O_APPEND != 0,
            read_append_flag: Some(&read_append_flag),
            is_synchronous: open_flags.0 & libc::O_DSYNC != 0,
        };
        self.run_edit(async |caller| vfs.write_data(caller, handle, request).await).await?;
        Ok(data.len() as u32)
    }

    /// `source` and `target` have a handle and an offset.
    pub async fn copy_range(
        &self,
        source: (FileHandle, u64),
        target: (FileHandle, u64),
        length: u64,
    ) -> Result<u64, Failure> {
        let (vfs, source_handle, target_handle) = (&self.mount.vfs, HandleId(source.0.0), self.use_handle(target.0));
        self.run_edit(async |caller| {
            vfs.copy_range(caller, source_handle, source.1, target_handle, target.1, length).await
        })
        .await
    }

    /// Space is not reserved: chunks are immutable, so each write needs new space anyway.
    pub async fn allocate_space(
        &self,
        handle: HandleId,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
    ) -> Result<(), Failure> {
        if !FallocateFlags::all().contains(mode) {
            return Err(Errno::EOPNOTSUPP.into());
        }
        let mode = Allocation {
            zeroes_range: mode.intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE),
            keeps_size: mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE),
        };
        self.run_edit(async |caller| self.mount.vfs.allocate_range(caller, handle, offset, length, mode).await).await
    }
}
