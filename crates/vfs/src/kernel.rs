//! What this crate needs from the kernel.

use std::ops::Range;
use std::time::Duration;

pub use pandofs_client::open_file::InodeLock;
use pandofs_protocol::Ownership;
use pandofs_runtime::LocalBoxFuture;

/// The id of a *node*, which is a kernel inode. It has one size and one page cache.
pub type NodeId = u64;

/// A call that has already started. Dropping the future abandons the result, and the call still runs to its end.
pub type KernelCall<T> = LocalBoxFuture<'static, T>;

/// The mount cannot open the node, as an unprivileged mount after `umount --lazy`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoControlDescriptor;

/// A call on the *control descriptor* of a node, which is the mount's own direct handle of it. The first call opens it.
pub type ControlCall<T> = KernelCall<Result<T, NoControlDescriptor>>;

#[derive(Clone, Copy, Debug)]
pub struct KernelFeatures {
    pub page_bytes: u64,
    /// Whether a direct handle can be mapped with `MAP_SHARED`.
    pub can_map_direct_handles: bool,
    /// Whether a `read` can sleep on another thread's fill, and then use that page although it has been dropped.
    pub may_read_dropped_pages: bool,
}

/// No method blocks. Each call can take any time, and must not delay other calls.
pub trait Kernel {
    fn get_features(&self) -> KernelFeatures;

    /// Whether no further control descriptor can be opened, as in an unprivileged mount after `umount --lazy`.
    fn is_unreachable(&self) -> bool;

    /// Takes effect before it returns. The kernel also ignores the attributes in the replies to all earlier requests.
    fn expire_attributes(&self, node: NodeId);

    /// Drops the pages in `range`, which is aligned, not empty, and ends at or before `1 << 62`. It writes dirty pages back
    /// first, and waits at each locked page.
    fn invalidate_pages(&self, node: NodeId, range: Range<u64>) -> KernelCall<()>;

    /// Takes the inode lock. If the future has been dropped, the lock is released at once.
    fn lock_inode(&self, node: NodeId) -> ControlCall<InodeLock>;

    /// The kernel's size of the node. It sends no request, and waits for no lock.
    fn read_cached_size(&self, node: NodeId) -> ControlCall<u64>;

    /// The same for the owner, group and mode.
    fn read_cached_ownership(&self, node: NodeId) -> ControlCall<Ownership>;

    /// Raises the kernel's size to at least `size`, which is positive. Unlike an attribute reply, this zeroes no page, and has effect
    /// during an edit too. Afterwards it can wait for the lock of the last page.
    fn raise_size(&self, node: NodeId, size: u64) -> KernelCall<()>;

    /// Makes the kernel ask for [`Vfs::get_control_attributes`](crate::Vfs::get_control_attributes). It can ignore them.
    fn refresh_attributes(&self, node: NodeId) -> ControlCall<()>;

    /// Queues a write-back for each dirty page, and drops no page. Returns whether the kernel has also waited for the replies to
    /// all write-backs of the node.
    fn start_write_back(&self, node: NodeId) -> ControlCall<bool>;

    /// Completes once the mount has answered the write-backs in `range`, which has at most 1 GiB. It can also wait for the
    /// inode lock, and for locked pages.
    fn probe_write_backs(&self, node: NodeId, range: Range<u64>) -> ControlCall<()>;

    /// The runnable threads of the processes that have `node` open. It can take tens of milliseconds.
    fn list_runnable_openers(&self, node: NodeId) -> KernelCall<Vec<u32>>;

    /// The processor time that each of `threads` has had, or `None` if it is not runnable, or known to hold no page for a read.
    fn read_run_times(&self, threads: Vec<u32>) -> KernelCall<Vec<Option<Duration>>>;

    /// Precedes a change of mode or owner, after which an unprivileged mount may be unable to open the descriptor.
    fn prepare_permission_change(&self, node: NodeId) -> KernelCall<()>;

    /// The node has no handle any more. Running calls keep the descriptor until they end.
    fn close_control_descriptor(&self, node: NodeId);
}
