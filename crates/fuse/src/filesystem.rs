//! Copies each request out of the kernel's buffer, and names the call that serves it.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use bytes::Bytes;
use fuser::{
    AccessFlags, Errno, FallocateFlags, FileHandle, FileType, Filesystem, Forget, INodeNo, InitFlags, IoctlFlags,
    KernelConfig, LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData,
    ReplyDirectory, ReplyDirectoryPlus, ReplyEmpty, ReplyEntry, ReplyIoctl, ReplyLock, ReplyOpen, ReplyStatfs,
    ReplyWrite, ReplyXattr, Request, RequestId, SecurityContext, SetAttr, WriteFlags, XattrFlags,
};
use futures_util::future::try_join;
use pandofs_client::LockOwner::{Fcntl, Flock};
use pandofs_client::mode_bits::ANY_EXECUTE;
use pandofs_client::{AccessMask, FileKind, LockRange, Rename, XattrMode};

use crate::adapter::{Adapter, Caller};
use crate::context::Context;
use crate::convert::{copy_name, to_file_kind, to_file_lock, to_open_options};
use crate::nodes::resolve_file_alias;
use crate::reply::{Deferred, DeferredValue};

/// The kernel's default limit of 256 pages per request.
const MAX_WRITE_BYTES: u32 = 1 << 20;
/// Read-ahead, write-back and release requests in flight.
const MAX_BACKGROUND_REQUESTS: u16 = 256;

/// Access control lists and security labels are not supported. The kernel asks for `security.capability` before writes,
/// and `ls -l` for both kinds, so they are refused without a round trip.
fn is_xattr_supported(name: &OsStr) -> bool {
    !name.as_bytes().starts_with(b"security.") && !name.as_bytes().starts_with(b"system.")
}

impl Filesystem for Adapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // Nodes clear the set-id bits. If the kernel did, it would send a `chmod` that the writer may not make.
        let capabilities = InitFlags::FUSE_HANDLE_KILLPRIV
            | InitFlags::FUSE_HANDLE_KILLPRIV_V2
            | InitFlags::FUSE_ATOMIC_O_TRUNC
            | InitFlags::FUSE_POSIX_LOCKS
            | InitFlags::FUSE_FLOCK_LOCKS
            | InitFlags::FUSE_DO_READDIRPLUS
            | InitFlags::FUSE_READDIRPLUS_AUTO
            | InitFlags::FUSE_CACHE_SYMLINKS
            | InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP;
        config.add_capabilities(capabilities & config.capabilities()).expect("the kernel offers the capabilities");
        config.set_max_write(MAX_WRITE_BYTES).expect("MAX_WRITE_BYTES fits the session's buffer");
        config.set_max_background(MAX_BACKGROUND_REQUESTS).expect("MAX_BACKGROUND_REQUESTS is positive");
        Ok(())
    }

    fn interrupt(&self, _: &Request, id: RequestId) -> Result<(), Errno> {
        self.interrupt_request(id);
        Ok(())
    }

    /// The kernel asks again for the attributes of a `stat`, so those of a directory need not be current.
    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = copy_name(name);
        self.serve_request(Caller::with_groups(request), Deferred(reply), async move |context| {
            context.create_entry_reply(parent, name, Context::look_up_name).await
        });
    }

    fn forget(&self, _: &Request, node: INodeNo, lookup_count: u64) {
        self.forget_nodes(vec![(node.0, lookup_count)]);
    }

    fn batch_forget(&self, _: &Request, nodes: &[Forget]) {
        self.forget_nodes(nodes.iter().map(|node| (node.ino().0, node.nlookup())).collect());
    }

    fn getattr(&self, request: &Request, node: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        self.serve_request(Caller::new(request), reply, async move |context| {
            let inode = resolve_file_alias(context.resolve_node(node));
            Ok(context.mount.lease_attributes(node.0, context.get_attributes(inode, handle).await?))
        });
    }

    fn setattr(
        &self,
        request: &Request,
        node: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        _kill_suid_gid: bool,
        reply: ReplyAttr,
    ) {
        self.serve_request(Caller::with_groups(request), reply, async move |context| {
            let inode = context.resolve_node(node);
            let attributes = context.set_attributes(inode, changes, handle).await?;
            if attributes.kind == FileKind::Directory && attributes.mode & ANY_EXECUTE != ANY_EXECUTE {
                context.mount.kernel_cache.wait_for_dentries(inode).await;
            }
            Ok(context.mount.lease_attributes(node.0, attributes))
        });
    }

    fn access(&self, request: &Request, inode: INodeNo, mask: AccessFlags, reply: ReplyEmpty) {
        self.serve_request(Caller::with_groups(request), reply, async move |context| {
            Ok(context.client.check_access(context.resolve_node(inode), AccessMask(mask.bits() as u8)).await?)
        });
    }

    fn readlink(&self, request: &Request, inode: INodeNo, reply: ReplyData) {
        self.serve_request(Caller::new(request), reply, async move |context| {
            Ok(context.client.read_symlink(context.resolve_node(inode)).await?)
        });
    }

    fn mknod(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        file_type: FileType,
        mode: Mode,
        _umask: Mode,
        device: u32,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let (name, mode) = (copy_name(name), mode.bits());
        self.serve_request(Caller::with_groups(request), reply, async move |context| {
            let (client, directory) = (&context.client, context.resolve_node(parent));
            let attributes = match to_file_kind(file_type) {
                FileKind::Regular => client.create_file(directory, &name, mode, b"").await?,
                kind => client.create_special_file(directory, &name, mode, kind, device.into()).await?,
            };
            Ok(context.mount.lease_entry((parent.0, name), attributes.inode.0, attributes))
        });
    }

    fn mkdir(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _umask: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let name = copy_name(name);
        self.serve_request(Caller::with_groups(request), Deferred(reply), async move |context| {
            let create_directory = async |context: Context, parent, name: Bytes| {
                Ok(context.client.create_directory(parent, &name, mode.bits()).await?)
            };
            context.create_entry_reply(parent, name, create_directory).await
        });
    }

    fn symlink(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let (name, target) = (copy_name(name), copy_name(target.as_os_str()));
        self.serve_request(Caller::with_groups(request), reply, async move |context| {
            let attributes = context.client.create_symlink(context.resolve_node(parent), &name, &target).await?;
            Ok(context.mount.lease_entry((parent.0, name), attributes.inode.0, attributes))
        });
    }

    fn link(&self, request: &Request, inode: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = copy_name(name);
        self.serve_request(Caller::with_groups(request), reply, async move |context| {
            let attributes =
                context.client.create_link(context.resolve_node(inode), context.resolve_node(parent), &name).await?;
            Ok(context.mount.lease_entry((parent.0, name), attributes.inode.0, attributes))
        });
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = copy_name(name);
        self.serve_request(Caller::with_groups(request), reply, async move |context| {
            let parent = context.resolve_node(parent);
            context.client.remove_file(parent, &name).await?;
            context.mount.kernel_cache.forget_dentry(parent, &name);
            Ok(())
        });
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = copy_name(name);
        self.serve_request(Caller::with_groups(request), reply, async move |context| {
            let parent = context.resolve_node(parent);
            context.client.remove_directory(parent, &name).await?;
            context.mount.kernel_cache.forget_dentry(parent, &name);
            Ok(())
        });
    }

    fn rename(
        &self,
        request: &Request,
        source_parent: INodeNo,
        source_name: &OsStr,
        target_parent: INodeNo,
        target_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return reply.error(Errno::EINVAL);
        }
        let (source, target) = ((source_parent.0, copy_name(source_name)), (target_parent.0, copy_name(target_name)));
        self.serve_request(Caller::with_groups(request), Deferred(reply), async move |context| {
            let rename = Rename {
                source_parent: context.resolve_node(source_parent),
                source_name: source.1.clone(),
                target_parent: context.resolve_node(target_parent),
                target_name: target.1.clone(),
                no_replace: flags.contains(RenameFlags::RENAME_NOREPLACE),
            };
            let (source_parent, target_parent) = (rename.source_parent, rename.target_parent);
            context.client.rename_entry(rename).await?;
            context
                .mount
                .kernel_cache
                .move_dentry((source_parent, &source.1), (target_parent, target.clone()), &context.client)
                .await;
            Ok(Box::new(move || context.mount.nodes.borrow_mut().record_rename(&source, target)) as DeferredValue<()>)
        });
    }

    fn create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _umask: Mode,
        flags: OpenFlags,
        _kill_suid_gid: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let name = copy_name(name);
        self.serve_request(Caller::with_groups(request), reply, async move |context| {
            let directory = context.resolve_node(parent);
            let file = context.client.create_and_open(directory, &name, mode.bits(), to_open_options(flags)).await?;
            let attributes = file.get_known_attributes();
            Ok((
                context.mount.lease_entry((parent.0, name), attributes.inode.0, attributes),
                context.register_file(file, flags, true),
            ))
        });
    }

    fn open(&self, request: &Request, inode: INodeNo, flags: OpenFlags, _kill_suid_gid: bool, reply: ReplyOpen) {
        self.serve_request(Caller::with_groups(request), reply, async move |context| {
            let file = context.client.open_file(context.resolve_node(inode), to_open_options(flags)).await?;
            Ok(context.register_file(file, flags, false))
        });
    }

    fn read(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.serve_request(Caller::new(request), reply, async move |context| {
            context.read_file(handle, offset, length).await
        });
    }

    fn write(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        write_flags: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let data = data.to_vec();
        self.serve_request(Caller::new(request), reply, async move |context| {
            context.write_file(handle, offset, &data, write_flags, flags).await
        });
    }

    fn fallocate(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        self.serve_request(Caller::new(request), reply, async move |context| {
            context.allocate_range(handle, offset, length, mode).await
        });
    }

    fn fsync(&self, request: &Request, _: INodeNo, handle: FileHandle, _is_data_only: bool, reply: ReplyEmpty) {
        self.serve_request(Caller::new(request), reply, async move |context| {
            Ok(context.mount.files.get(handle)?.sync().await?)
        });
    }

    fn flush(&self, request: &Request, _: INodeNo, handle: FileHandle, owner: LockOwner, reply: ReplyEmpty) {
        self.serve_request(Caller::new(request), reply, async move |context| {
            context.flush_file(handle, Fcntl(owner.0)).await
        });
    }

    fn release(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _flush: bool,
        reply: ReplyEmpty,
    ) {
        self.serve_request(Caller::new(request), reply, async move |context| context.release_file(handle).await);
    }

    fn getlk(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        lock_type: LockType,
        reply: ReplyLock,
    ) {
        let lock = to_file_lock(Fcntl(owner.0), LockRange { start, end }, lock_type, 0);
        self.serve_request(Caller::new(request), reply, async move |context| {
            Ok(context.mount.files.get(handle)?.find_conflicting_lock(lock).await?)
        });
    }

    fn setlk(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        lock_type: LockType,
        pid: u32,
        is_blocking: bool,
        reply: ReplyEmpty,
    ) {
        let lock = to_file_lock(Fcntl(owner.0), LockRange { start, end }, lock_type, pid);
        self.serve_lock(Caller::new(request), reply, handle, lock, lock_type, is_blocking);
    }

    fn flock(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        lock_type: LockType,
        pid: u32,
        is_blocking: bool,
        reply: ReplyEmpty,
    ) {
        let lock = to_file_lock(Flock(owner.0), LockRange::WHOLE_FILE, lock_type, pid);
        self.serve_lock(Caller::new(request), reply, handle, lock, lock_type, is_blocking);
    }

    fn opendir(&self, request: &Request, inode: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        self.serve_request(Caller::with_groups(request), reply, async move |context| {
            context.open_directory(inode).await
        });
    }

    fn readdir(&self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, reply: ReplyDirectory) {
        self.serve_listing(Caller::new(request), reply, handle, offset);
    }

    fn readdirplus(&self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, reply: ReplyDirectoryPlus) {
        self.serve_listing(Caller::new(request), reply, handle, offset);
    }

    fn releasedir(&self, request: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.serve_request(Caller::new(request), reply, async move |context| {
            context.mount.directories.remove(handle);
            Ok(())
        });
    }

    /// A change to a directory is saved when its call returns.
    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _is_data_only: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn statfs(&self, request: &Request, _: INodeNo, reply: ReplyStatfs) {
        self.serve_request(Caller::new(request), reply, async move |context| {
            Ok(try_join(context.client.get_disk_usage(), context.client.get_statistics()).await?)
        });
    }

    fn getxattr(&self, request: &Request, inode: INodeNo, name: &OsStr, buffer_size: u32, reply: ReplyXattr) {
        if !is_xattr_supported(name) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let name = copy_name(name);
        self.serve_request(Caller::with_groups(request), reply, async move |context| {
            Ok((context.client.get_xattr(context.resolve_node(inode), &name).await?, buffer_size))
        });
    }

    fn listxattr(&self, request: &Request, inode: INodeNo, buffer_size: u32, reply: ReplyXattr) {
        self.serve_request(Caller::with_groups(request), reply, async move |context| {
            let names = context.client.list_xattrs(context.resolve_node(inode)).await?;
            Ok((names.iter().flat_map(|name| name.iter().chain(b"\0")).copied().collect(), buffer_size))
        });
    }

    fn setxattr(
        &self,
        request: &Request,
        inode: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
        _position: u32,
        _kill_sgid: bool,
        reply: ReplyEmpty,
    ) {
        let mode = match flags {
            _ if !is_xattr_supported(name) => return reply.error(Errno::EOPNOTSUPP),
            _ if flags.is_empty() => XattrMode::CreateOrReplace,
            XattrFlags::XATTR_CREATE => XattrMode::Create,
            XattrFlags::XATTR_REPLACE => XattrMode::Replace,
            _ => return reply.error(Errno::EINVAL),
        };
        let (name, value) = (copy_name(name), Bytes::copy_from_slice(value));
        self.serve_request(Caller::with_groups(request), reply, async move |context| {
            Ok(context.client.set_xattr(context.resolve_node(inode), &name, value, mode).await?)
        });
    }

    fn removexattr(&self, request: &Request, inode: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        if !is_xattr_supported(name) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let name = copy_name(name);
        self.serve_request(Caller::with_groups(request), reply, async move |context| {
            Ok(context.client.remove_xattr(context.resolve_node(inode), &name).await?)
        });
    }

    fn ioctl(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        flags: IoctlFlags,
        number: u32,
        input: &[u8],
        _: u32,
        reply: ReplyIoctl,
    ) {
        if !flags.contains(IoctlFlags::FUSE_IOCTL_DIR) {
            return reply.error(Errno::ENOTTY);
        }
        let input = input.to_vec();
        self.serve_cancellable_request(Caller::with_groups(request), reply, async move |context| {
            context.serve_ioctl(handle, number, &input).await
        });
    }
}
