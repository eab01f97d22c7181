//! Names the call that serves each request on a snapshot.

use fuser::{Errno, INodeNo};
use pandofs_protocol::SNAPSHOT_DIRECTORY_NAME;

use super::nodes::is_snapshot_node;
use super::requests::EntriesReply;
use crate::adapter::Caller;
use crate::errno::Failure;
use crate::reply::{
    Deferred, Reply, ReplyAttr, ReplyData, ReplyEmpty, ReplyEntry, ReplyLock, ReplyOffset, ReplyOpen, ReplyStatfs,
    ReplyXattr,
};
use crate::wire::{Operation, ReplyDirectory, ReplyDirectoryPlus, Request, Responder};
use crate::xattrs::{is_supported_name, join_names};

/// Whether [`serve_snapshot_request`] must serve `request`.
pub(crate) fn involves_snapshot(request: &Request) -> bool {
    match request.operation {
        Operation::Forget(_) | Operation::Interrupt { .. } | Operation::Destroy | Operation::Refused(_) => false,
        _ if is_snapshot_node(request.header.node) => true,
        Operation::Lookup { ref name } => name == SNAPSHOT_DIRECTORY_NAME,
        Operation::Link { source: node, .. }
        | Operation::Rename { target_parent: node, .. }
        | Operation::CopyFileRange { target_node: node, .. } => is_snapshot_node(node),
        _ => false,
    }
}

pub(crate) fn serve_snapshot_request(caller: Caller, Request { header, operation }: Request, responder: Responder) {
    let (caller, node) = (caller.with_groups(), header.node);
    match operation {
        Operation::Lookup { name } => {
            caller.serve_request(Deferred(ReplyEntry(responder)), async move |context| match is_snapshot_node(node) {
                true => context.look_up_snapshot_entry(node, name).await,
                false => context.look_up_index(node, name).await,
            })
        }
        Operation::StatFs => caller
            .serve_request(ReplyStatfs(responder), async move |context| context.read_statistics(INodeNo::ROOT).await),
        Operation::GetAttr { handle } => caller.serve_file_request(ReplyAttr(responder), async move |context| {
            context.get_snapshot_attributes(node, handle).await
        }),
        Operation::ReadLink => caller
            .serve_file_request(ReplyData(responder), async move |context| context.read_snapshot_symlink(node).await),
        Operation::Open { flags } => caller.serve_file_request(ReplyOpen(responder), async move |context| {
            context.open_snapshot_file(node, flags).await
        }),
        Operation::Read { handle, offset, length, .. } => {
            caller.serve_file_request(ReplyData(responder), async move |context| {
                context.resolve_snapshot_node(node).await?;
                Ok(context.mount.snapshots.files.get(handle)?.read_range(offset, length as usize).await?)
            })
        }
        Operation::Lseek { handle, offset, is_hole } => {
            caller.serve_file_request(ReplyOffset(responder), async move |context| {
                let content = context.mount.snapshots.files.get(handle)?;
                Ok(content.find_offset(offset, is_hole).await?.ok_or(Errno::ENXIO)?)
            })
        }
        Operation::Release { handle } => caller.serve_file_request(ReplyEmpty(responder), async move |context| {
            context.mount.snapshots.files.remove(handle);
            Ok(())
        }),
        Operation::OpenDir => caller
            .serve_file_request(ReplyOpen(responder), async move |context| context.open_snapshot_directory(node).await),
        Operation::ReadDir { handle, offset, buffer_size } => caller
            .serve_file_request(EntriesReply(ReplyDirectory::new(responder, buffer_size)), async move |context| {
                context.read_snapshot_directory(node, handle, offset).await
            }),
        Operation::ReadDirPlus { handle, offset, buffer_size } => caller
            .serve_file_request(EntriesReply(ReplyDirectoryPlus::new(responder, buffer_size)), async move |context| {
                context.read_snapshot_directory(node, handle, offset).await
            }),
        Operation::ReleaseDir { handle } => caller.serve_file_request(ReplyEmpty(responder), async move |context| {
            context.mount.snapshots.listings.remove(handle);
            Ok(())
        }),
        Operation::GetXattr { name, .. } if !is_supported_name(&name) => responder.send_error(Errno::EOPNOTSUPP),
        Operation::GetXattr { name, buffer_size } => {
            caller.serve_file_request(ReplyXattr(responder), async move |context| {
                let xattr = context.read_snapshot_xattrs(node).await?.into_iter().find(|(each, _)| *each == name);
                Ok((xattr.ok_or(Errno::ENODATA)?.1, buffer_size))
            })
        }
        Operation::ListXattr { buffer_size } => {
            caller.serve_file_request(ReplyXattr(responder), async move |context| {
                let xattrs = match context.read_snapshot_xattrs(node).await {
                    // `ls -l` lists the names of files that it cannot read.
                    Err(Failure(Errno::EACCES)) => Vec::new(),
                    result => result?,
                };
                Ok((join_names(&Vec::from_iter(xattrs.into_iter().map(|(name, _)| name))), buffer_size))
            })
        }
        Operation::Fsync { .. } | Operation::FsyncDir | Operation::SyncFs | Operation::Flush { .. } => {
            responder.send_body(&[])
        }
        // No file of a snapshot has a writer, so a shared lock is always free.
        Operation::GetLk { .. } => ReplyLock(responder).send_result(Ok(None)),
        Operation::SetLk { lock, .. } if !lock.is_exclusive => responder.send_body(&[]),
        Operation::Ioctl { .. } => responder.send_error(Errno::ENOTTY),
        // The kernel then copies by reads and writes.
        Operation::CopyFileRange { .. } => responder.send_error(Errno::EXDEV),
        Operation::Link { .. } if !is_snapshot_node(node) => responder.send_error(Errno::EXDEV),
        _ => responder.send_error(Errno::EROFS),
    }
}
