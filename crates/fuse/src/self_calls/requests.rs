//! Answers the requests of control threads, from what the mount already knows.

use std::time::Duration;

use fuser::{Errno, FileAttr, FileHandle, FileType, FopenFlags, INodeNo};
use nix::unistd::{getegid, geteuid};
use pandofs_client::Attributes;
use pandofs_vfs::HandleId;

use super::{Activity, CONTROL_DIRECTORY_NODE};
use crate::context::Context;
use crate::convert::to_file_attr;
use crate::errno::Failure;
use crate::nodes::NodeId;
use crate::reply::{DeferredValue, Registration};
use crate::timeouts::TimedAttributes;

pub(crate) const CONTROL_HANDLE: FileHandle = FileHandle(HandleId::CONTROL.0);
/// The control directory never changes.
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);

impl Context {
    /// `None` unless the request is from a control thread, or in the control directory.
    pub fn serve_control_lookup(
        &self,
        parent: INodeNo,
        name: &[u8],
    ) -> Option<Result<DeferredValue<TimedAttributes>, Failure>> {
        let calls = &self.mount.self_calls;
        let entry = match (calls.find_activity(self.thread_id), parent.0) {
            (Some(_), CONTROL_DIRECTORY_NODE) => self.look_up_open_node(name),
            (Some(_), _) => (name == calls.directory.name.as_bytes()).then(get_directory_attributes),
            (None, CONTROL_DIRECTORY_NODE) => None,
            (None, _) => return None,
        };
        Some(entry.map(|entry| Box::new(move || entry) as _).ok_or(Errno::ENOENT.into()))
    }

    /// `None` if the request is to be served like that of any other thread.
    pub fn serve_control_attributes(&self, node: INodeNo) -> Option<Result<TimedAttributes, Failure>> {
        if node.0 == CONTROL_DIRECTORY_NODE {
            return Some(Ok(get_directory_attributes()));
        }
        let activity = self.mount.self_calls.find_activity(self.thread_id)?;
        if node == INodeNo::ROOT {
            return Some(Ok(self.create_uncached_reply(self.mount.last_attributes.find_attributes(node.0)?)));
        }
        let Some(attributes) = self.mount.vfs.get_control_attributes(node.0) else {
            return Some(Err(Errno::ENOENT.into()));
        };
        match activity {
            Activity::Opening => self.mount.kernel_cache.expire_attributes(node.0),
            Activity::Other => self.mount.vfs.record_sent_attributes(node.0, &attributes),
        }
        Some(Ok(self.create_uncached_reply(attributes)))
    }

    /// `None` unless the request is from a control thread.
    pub fn serve_control_open(&self) -> Option<Registration> {
        self.mount.self_calls.find_activity(self.thread_id)?;
        let flags = FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
        Some(Box::new(move || (CONTROL_HANDLE, flags)))
    }

    fn look_up_open_node(&self, name: &[u8]) -> Option<TimedAttributes> {
        let node: NodeId = str::from_utf8(name).ok()?.parse().ok()?;
        let attributes = self.mount.vfs.get_control_attributes(node)?;
        self.mount.vfs.record_lookup(attributes.inode, node);
        self.mount.kernel_cache.expire_attributes(node);
        let mut entry = self.create_uncached_reply(attributes);
        (entry.node, entry.attributes.ino) = (node, INodeNo(node));
        Some(entry)
    }

    fn create_uncached_reply(&self, attributes: Attributes) -> TimedAttributes {
        let number = self.mount.kernel_cache.inode_numbers.narrow_number(attributes.get_inode_number());
        let attributes = FileAttr { ino: INodeNo(number), ..to_file_attr(&attributes) };
        TimedAttributes { node: number, attributes, attribute_timeout: Duration::ZERO, entry_timeout: Duration::ZERO }
    }
}

fn get_directory_attributes() -> TimedAttributes {
    let time = std::time::UNIX_EPOCH;
    let attributes = FileAttr {
        ino: INodeNo(CONTROL_DIRECTORY_NODE),
        size: 0,
        blocks: 0,
        atime: time,
        mtime: time,
        ctime: time,
        crtime: time,
        kind: FileType::Directory,
        perm: 0o100,
        nlink: 1,
        uid: geteuid().as_raw(),
        gid: getegid().as_raw(),
        rdev: 0,
        blksize: 0,
        flags: 0,
    };
    TimedAttributes {
        node: CONTROL_DIRECTORY_NODE,
        attributes,
        attribute_timeout: DIRECTORY_TIMEOUT,
        entry_timeout: DIRECTORY_TIMEOUT,
    }
}
