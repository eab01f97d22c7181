//! Requests on open directories.
//!
//! An offset names the position after an entry: 1 after `.`, 2 after `..`, and then 2 plus the listing's cursor. It
//! depends on no state of the handle, so `seekdir` works, also after deletes and splits.

use std::cell::RefCell;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use bytes::Bytes;
use fuser::{FileHandle, FileType, FopenFlags, INodeNo, ReplyDirectory};
use pandofs_client::{AccessMask, Inode, Listing, NameHash};
use tokio::sync::Mutex;

use crate::context::Context;
use crate::convert::to_file_type;
use crate::errno::Failure;
use crate::reply::Registration;

const FIRST_ENTRY_OFFSET: u64 = 2;

pub(crate) struct OpenDirectory {
    pub inode: Inode,
    listing: Mutex<Listing>,
    /// The rest of the reply to the last control command.
    pub unread_reply: RefCell<Bytes>,
}

impl Context {
    pub async fn open_directory(self, inode: Inode) -> Result<Registration, Failure> {
        self.client.check_access(inode, AccessMask::READ).await?;
        let directory = OpenDirectory {
            inode,
            listing: Mutex::new(self.client.open_listing(inode)),
            unread_reply: RefCell::default(),
        };
        Ok(Box::new(move || (self.mount.directories.insert(directory), FopenFlags::empty())))
    }

    /// Changes no state but the listing's buffer, so it can be dropped at any point.
    pub async fn read_directory(
        &self,
        handle: FileHandle,
        offset: u64,
        reply: &mut ReplyDirectory,
    ) -> Result<(), Failure> {
        let directory = self.mount.directories.get(handle)?;
        let mut listing = directory.listing.lock().await;
        if offset == 0 {
            listing.discard_snapshot();
            if reply.add(INodeNo(directory.inode.0), 1, FileType::Directory, ".") {
                return Ok(());
            }
        }
        if offset < FIRST_ENTRY_OFFSET {
            let parent = self.client.get_parent(directory.inode).await?;
            if reply.add(INodeNo(parent.0), FIRST_ENTRY_OFFSET, FileType::Directory, "..") {
                return Ok(());
            }
        }
        let entries = listing.read_entries(NameHash(offset.saturating_sub(FIRST_ENTRY_OFFSET))).await?;
        for (index, entry) in entries.iter().enumerate() {
            // A reader that stops between two names with one hash sees the first again, rather than missing the second.
            let is_last_of_hash = entries.get(index + 1).is_none_or(|next| next.hash != entry.hash);
            let next_offset = FIRST_ENTRY_OFFSET + entry.hash.0 + u64::from(is_last_of_hash);
            if reply.add(INodeNo(entry.inode.0), next_offset, to_file_type(entry.kind), OsStr::from_bytes(&entry.name))
            {
                break;
            }
        }
        Ok(())
    }
}
