//! The interface to a further cache of a file's bytes and attributes, such as the kernel's.

use std::any::Any;
use std::ops::Range;

use pandofs_runtime::LocalBoxFuture;

use crate::Inode;

pub const WHOLE_FILE: Range<u64> = 0..u64::MAX;

/// Keeps the inode locked until it is dropped.
pub type InodeLock = Box<dyn Any>;

/// The client holds no borrow or mutex while it calls these methods, so they may call the synchronous methods of a
/// [`File`](super::File). It polls each future to its end, unless the last handle of the cache is dropped or fenced.
pub trait PageCache {
    /// Returns once no write, truncation or `fsync` is in progress. The client serves all calls on the file meanwhile.
    /// `None` means that the cache has given up, or needs no lock.
    fn lock_inode(&self) -> LocalBoxFuture<'_, Option<InodeLock>>;

    /// Precedes the loss of [`Level::Read`](super::Level::Read). The cache may briefly let the reads that have started finish on
    /// their version. The client serves all calls on the file meanwhile.
    fn wait_for_reads(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(async {})
    }

    /// Returns once no page in `range` has data, and the client has the stores to those pages. The client serves only
    /// write-backs of the file meanwhile, so this must not wait for a page that a waiting read keeps locked.
    fn drop_pages(&self, range: Range<u64>) -> LocalBoxFuture<'_, ()>;

    /// Returns once the client has all earlier stores to mappings. It drops no page. It must return at once if a call
    /// that waits for the client, such as a truncation, blocks the write-backs.
    fn collect_stores(&self) -> LocalBoxFuture<'_, ()>;

    /// Like [`Self::collect_stores`], but it waits for such a call. The future can be dropped.
    fn collect_blocked_stores(&self) -> LocalBoxFuture<'_, ()> {
        self.collect_stores()
    }

    /// Whether the cache has pages that can have become dirty without a call.
    fn may_have_stores(&self) -> bool;

    /// The file has just moved to another version, after [`Self::drop_pages`]. No read of that version has been served.
    fn record_replacement(&self, old_size: u64, new_size: u64);

    /// Makes the cache adopt the size, owner and mode of the file, after another client has changed them. The client
    /// serves all calls on the file meanwhile.
    fn update_size(&self) -> LocalBoxFuture<'_, ()>;

    /// Makes the cache ask for the attributes before it uses them again.
    fn expire_attributes(&self);

    /// The file is fenced: all further calls on its handles fail, and new handles get other bytes. The cache must drop
    /// its pages, and must not be attached to a new handle.
    fn retire_node(&self);

    /// The file continues as `inode`, which is its revival or a conflict copy. Its former inode is another file.
    fn change_inode(&self, inode: Inode);
}
