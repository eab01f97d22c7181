//! Divides the kernel's requests between the live tree and the snapshots. It must list every method that [`Adapter`] implements.

use std::ffi::OsStr;
use std::io;
use std::path::Path;

use fuser::{
    CopyFileRangeFlags, Errno, FallocateFlags, FileHandle, FileType, Filesystem, Forget, INodeNo, IoctlFlags,
    KernelConfig, LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCopyFileRange, ReplyCreate,
    ReplyData, ReplyDirectory, ReplyDirectoryPlus, ReplyEmpty, ReplyEntry, ReplyIoctl, ReplyLock, ReplyLseek,
    ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr, Request, RequestId, SecurityContext, SetAttr, Whence, WriteFlags,
    XattrFlags,
};
use pandofs_protocol::SNAPSHOT_DIRECTORY_NAME;

use super::nodes::is_snapshot_node;
use super::requests::EntriesReply;
use crate::adapter::{Adapter, Caller};
use crate::context::Context;
use crate::convert::copy_name;
use crate::errno::Failure;
use crate::reply::{Deferred, Reply};
use crate::xattrs::{copy_supported_name, join_names};

pub(crate) struct SnapshotRouter(pub Adapter);

impl SnapshotRouter {
    fn serve<R: Reply>(
        &self,
        request: &Request,
        node: INodeNo,
        reply: R,
        serve: impl AsyncFnOnce(Context) -> Result<R::Value, Failure> + Send + 'static,
    ) {
        self.0.serve_file_request(Caller::with_groups(request, "snapshot", node), reply, serve);
    }
}

/// Implements each method by `$snapshot` if one of the nodes in brackets belongs to a snapshot, and else by the adapter.
macro_rules! route_requests {
    ($this:ident, $request:ident; $($method:ident($($name:ident: $type:ty),*) [$($node:ident),*] => $snapshot:expr;)*) => {$(
        fn $method(&self, $request: &Request, $($name: $type),*) {
            let $this = self;
            if $(is_snapshot_node($node))||* { $snapshot } else { $this.0.$method($request, $($name),*) }
        }
    )*};
}

/// No file of a snapshot has a writer, so a shared lock is always free.
fn answer_lock(lock_type: LockType, reply: ReplyEmpty) {
    if lock_type == LockType::Write { reply.error(Errno::EROFS) } else { reply.ok() }
}

impl Filesystem for SnapshotRouter {
    fn init(&mut self, request: &Request, config: &mut KernelConfig) -> io::Result<()> {
        self.0.init(request, config)
    }

    fn interrupt(&self, request: &Request, id: RequestId) -> Result<(), Errno> {
        self.0.interrupt(request, id)
    }

    fn forget(&self, request: &Request, node: INodeNo, lookup_count: u64) {
        self.0.forget(request, node, lookup_count);
    }

    fn batch_forget(&self, request: &Request, nodes: &[Forget]) {
        self.0.batch_forget(request, nodes);
    }

    fn statfs(&self, request: &Request, node: INodeNo, reply: ReplyStatfs) {
        self.0.statfs(request, if is_snapshot_node(node) { INodeNo::ROOT } else { node }, reply);
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if !is_snapshot_node(parent) && name != SNAPSHOT_DIRECTORY_NAME {
            return self.0.lookup(request, parent, name, reply);
        }
        let (caller, name) = (Caller::with_groups(request, "lookup", parent), copy_name(name));
        self.0.serve_request(caller, Deferred(reply), async move |context| match is_snapshot_node(parent) {
            true => context.look_up_snapshot_entry(parent, name).await,
            false => context.look_up_index(parent, name).await,
        });
    }

    route_requests! { this, request;
        getattr(node: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) [node]
            => this.serve(request, node, reply, async move |context| context.get_snapshot_attributes(node).await);
        readlink(node: INodeNo, reply: ReplyData) [node]
            => this.serve(request, node, reply, async move |context| context.read_snapshot_symlink(node).await);
        open(node: INodeNo, flags: OpenFlags, kills_set_id: bool, reply: ReplyOpen) [node]
            => this.serve(request, node, reply, async move |context| context.open_snapshot_file(node, flags).await);
        read(
            node: INodeNo, handle: FileHandle, offset: u64, length: u32, flags: OpenFlags, owner: Option<LockOwner>,
            reply: ReplyData
        ) [node] => this.serve(request, node, reply, async move |context| {
            context.resolve_snapshot_node(node).await?;
            Ok(context.mount.snapshots.files.get(handle)?.read_range(offset, length as usize).await?)
        });
        lseek(node: INodeNo, handle: FileHandle, offset: u64, whence: Whence, reply: ReplyLseek) [node]
            => this.serve(request, node, reply, async move |context| {
                let content = context.mount.snapshots.files.get(handle)?;
                Ok(content.find_offset(offset, whence == Whence::Hole).await?.ok_or(Errno::ENXIO)?)
            });
        release(
            node: INodeNo, handle: FileHandle, flags: OpenFlags, owner: Option<LockOwner>, flushes: bool, reply: ReplyEmpty
        ) [node] => this.serve(request, node, reply, async move |context| {
            context.mount.snapshots.files.remove(handle);
            Ok(())
        });
        opendir(node: INodeNo, flags: OpenFlags, reply: ReplyOpen) [node]
            => this.serve(request, node, reply, async move |context| context.open_snapshot_directory(node).await);
        readdir(node: INodeNo, handle: FileHandle, offset: u64, reply: ReplyDirectory) [node]
            => this.serve(request, node, EntriesReply(reply), async move |context| {
                context.read_snapshot_directory(node, handle, offset).await
            });
        readdirplus(node: INodeNo, handle: FileHandle, offset: u64, reply: ReplyDirectoryPlus) [node]
            => this.serve(request, node, EntriesReply(reply), async move |context| {
                context.read_snapshot_directory(node, handle, offset).await
            });
        releasedir(node: INodeNo, handle: FileHandle, flags: OpenFlags, reply: ReplyEmpty) [node]
            => this.serve(request, node, reply, async move |context| {
                context.mount.snapshots.listings.remove(handle);
                Ok(())
            });
        getxattr(node: INodeNo, name: &OsStr, buffer_size: u32, reply: ReplyXattr) [node] => {
            let Some(name) = copy_supported_name(name) else { return reply.error(Errno::EOPNOTSUPP) };
            this.serve(request, node, reply, async move |context| {
                let xattr = context.read_snapshot_xattrs(node).await?.into_iter().find(|(each, _)| *each == name);
                Ok((xattr.ok_or(Errno::ENODATA)?.1, buffer_size))
            });
        };
        listxattr(node: INodeNo, buffer_size: u32, reply: ReplyXattr) [node]
            => this.serve(request, node, reply, async move |context| {
                let xattrs = match context.read_snapshot_xattrs(node).await {
                    // `ls -l` lists the names of files that it cannot read.
                    Err(Failure(Errno::EACCES)) => Vec::new(),
                    result => result?,
                };
                Ok((join_names(&Vec::from_iter(xattrs.into_iter().map(|(name, _)| name))), buffer_size))
            });

        fsync(node: INodeNo, handle: FileHandle, is_data_only: bool, reply: ReplyEmpty) [node] => reply.ok();
        fsyncdir(node: INodeNo, handle: FileHandle, is_data_only: bool, reply: ReplyEmpty) [node] => reply.ok();
        syncfs(node: INodeNo, reply: ReplyEmpty) [node] => reply.ok();
        flush(node: INodeNo, handle: FileHandle, owner: LockOwner, reply: ReplyEmpty) [node] => reply.ok();
        getlk(
            node: INodeNo, handle: FileHandle, owner: LockOwner, start: u64, end: u64, lock_type: LockType, reply: ReplyLock
        ) [node] => reply.send_result(Ok(None));
        setlk(
            node: INodeNo, handle: FileHandle, owner: LockOwner, start: u64, end: u64, lock_type: LockType, pid: u32,
            is_blocking: bool, reply: ReplyEmpty
        ) [node] => answer_lock(lock_type, reply);
        flock(
            node: INodeNo, handle: FileHandle, owner: LockOwner, lock_type: LockType, pid: u32, is_blocking: bool,
            reply: ReplyEmpty
        ) [node] => answer_lock(lock_type, reply);
        ioctl(
            node: INodeNo, handle: FileHandle, flags: IoctlFlags, number: u32, input: &[u8], size: u32, reply: ReplyIoctl
        ) [node] => reply.error(Errno::ENOTTY);
        // The kernel then copies by reads and writes.
        copy_file_range(
            source: INodeNo, source_handle: FileHandle, source_offset: u64, target: INodeNo, target_handle: FileHandle,
            target_offset: u64, length: u64, flags: CopyFileRangeFlags, reply: ReplyCopyFileRange
        ) [source, target] => reply.error(Errno::EXDEV);
        link(node: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) [node, parent]
            => reply.error(if is_snapshot_node(parent) { Errno::EROFS } else { Errno::EXDEV });

        setattr(node: INodeNo, changes: SetAttr, handle: Option<FileHandle>, kills_set_id: bool, reply: ReplyAttr) [node]
            => reply.error(Errno::EROFS);
        mknod(
            parent: INodeNo, name: &OsStr, file_type: FileType, mode: Mode, umask: Mode, device: u32, owner: Owner,
            contexts: &[SecurityContext<'_>], reply: ReplyEntry
        ) [parent] => reply.error(Errno::EROFS);
        mkdir(
            parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, owner: Owner, contexts: &[SecurityContext<'_>],
            reply: ReplyEntry
        ) [parent] => reply.error(Errno::EROFS);
        symlink(
            parent: INodeNo, name: &OsStr, target: &Path, owner: Owner, contexts: &[SecurityContext<'_>], reply: ReplyEntry
        ) [parent] => reply.error(Errno::EROFS);
        create(
            parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, flags: OpenFlags, kills_set_id: bool, owner: Owner,
            contexts: &[SecurityContext<'_>], reply: ReplyCreate
        ) [parent] => reply.error(Errno::EROFS);
        unlink(parent: INodeNo, name: &OsStr, reply: ReplyEmpty) [parent] => reply.error(Errno::EROFS);
        rmdir(parent: INodeNo, name: &OsStr, reply: ReplyEmpty) [parent] => reply.error(Errno::EROFS);
        rename(
            source_parent: INodeNo, source_name: &OsStr, target_parent: INodeNo, target_name: &OsStr, flags: RenameFlags,
            owner: Option<Owner>, reply: ReplyEmpty
        ) [source_parent, target_parent] => reply.error(Errno::EROFS);
        write(
            node: INodeNo, handle: FileHandle, offset: u64, data: &[u8], write_flags: WriteFlags, flags: OpenFlags,
            owner: Option<LockOwner>, reply: ReplyWrite
        ) [node] => reply.error(Errno::EROFS);
        fallocate(node: INodeNo, handle: FileHandle, offset: u64, length: u64, mode: FallocateFlags, reply: ReplyEmpty) [node]
            => reply.error(Errno::EROFS);
        setxattr(
            node: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, position: u32, kills_set_id: bool, reply: ReplyEmpty
        ) [node] => reply.error(Errno::EROFS);
        removexattr(node: INodeNo, name: &OsStr, reply: ReplyEmpty) [node] => reply.error(Errno::EROFS);
    }
}

#[cfg(test)]
mod tests {
    /// A method that the router lacks would silently get the default of `fuser`.
    #[test]
    fn the_router_has_each_method_of_the_adapter() {
        let (_, adapter) = include_str!("../filesystem.rs").split_once("impl Filesystem for Adapter").unwrap();
        let lines = adapter.lines().take_while(|&line| line != "}");
        let names = Vec::from_iter(lines.filter_map(|line| Some(line.strip_prefix("    fn ")?.split_once('(')?.0)));
        let is_routed = |name: &&str| {
            [format!("\n    fn {name}("), format!("\n        {name}(")]
                .iter()
                .any(|start| include_str!("router.rs").contains(start))
        };
        assert!(names.contains(&"lookup"));
        assert_eq!(names.iter().find(|name| !is_routed(name)), None);
    }
}
