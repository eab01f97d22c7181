//! The open files of a mount. This crate keeps the kernel's pages and sizes consistent with the client library, which holds
//! the leases and delegations. It knows the kernel only through the trait [`Kernel`].
//!
//! A *node* is a kernel inode. A *cached* handle uses the page cache of its node, and a *direct* one bypasses it. A *fill*
//! is a read into the page cache, and a *write-back* brings the stores to a mapping. The kernel pads a short fill with
//! zeros, up to its own size of the node.
//!
//! | Rule | What the mount does |
//! |---|---|
//! | K1 | It takes the inode lock before a delegation is returned, so that no `write` or truncation is cut in two. It gives up on an append only if that waits for the grant of another file. |
//! | K2 | To drop pages, it suspends fills and edits, and invalidates around the pages that waiting requests keep locked. It fails a read-ahead that keeps further pages locked. |
//! | K3 | It waits for the write-backs in flight, which an invalidation does not do on older kernels. |
//! | K4 | To collect stores, it starts the write-backs, and applies K3 unless the kernel has waited for them. It outlasts a truncation, which blocks them. |
//! | K5 | After a change of size that the kernel does not apply itself, it sends the size until it reads it back. Attribute replies, locks and short fills wait for that. |
//! | K6 | A direct write first applies K2 and K3 to its range. |
//! | K7 | If pages can differ from the result of a cached write, it invalidates them, and until then ignores their stale bytes in write-backs. |
//! | K8 | It serves `copy_file_range` from one version. |
//! | K9 | It keeps readers from seeing the padding of a last page as data: see `state::size`, `state::readers` and `state::padding`. |
//! | K11 | It applies K5 as soon as another mount has changed an open file, because some calls use the kernel's size and owner without a request. It sends the owner until it reads it back too. |
//! | K15 | It runs only one call at a time that unmaps or cleans the pages of a mappable node, and sends no attributes meanwhile. Before Linux 6.2, a page that is cleaned while it is being unmapped can lose stores. |
//! | K16 | Before another mount's commit, it lets the running `read` calls finish for up to 100 ms, and holds back new ones. |
//! | K17 | If a node can be mapped, it raises the kernel's size by a call that zeroes no page, before fills and `fallocate`. While the kernel can still zero a page from an earlier size, data beyond that size waits, or else write-backs ignore its zeros and make `fsync` fail: see `node::zeroed_bytes`. |
//! | K18 | If pages can have been dropped during a direct read into a shared mapping, it also writes the data through that mapping: see `node::mapping_changes`. |
//! | K19 | It decides whether a write is an append once it has the delegation, and ignores the kernel's truncation after a failed write: see `node::outdated_sizes`. |
//! | K20 | If a mapping can be in use, it leaves a copy that shares a page with other bytes to the kernel's reads and writes. Otherwise the first fill of that page waits for the end of the copy, or else makes `fsync` fail: see `node::copies`. |
//!
//! # The order of waits
//!
//! Each step may wait for later ones. Where the kernel makes it wait for an earlier one, the last column ends that cycle.
//!
//! | Step | Waits for | Stops waiting |
//! |---|---|---|
//! | 1. A fill, an edit or the source of a copy | A grant, and so the recalls of other mounts | |
//! | 2. A recall | The inode lock (K1), and then steps 3 to 6 | For that lock, once its owner is in step 1 for another file or site |
//! | 3. The collection of stores | A truncation of the file, and then step 6 | At once in the commit of a truncation. In that of another file, once the truncation needs remote data |
//! | 4. A commit | The refreshes of other mounts | |
//! | 5. A refresh | The kernel's size and owner | During a copy, a truncation or a waiting edit, and once updates have no effect beside a locked page. It still raises the size |
//! | 6. An invalidation or a write-back | Pages | For the pages that step 1 keeps locked (K2) |
//!
//! A short fill also waits for the kernel's size, except if a truncation ignores that while it waits for the fill's page.
//!
//! `state` holds the pure state machines, `node` drives those of one open node, and `requests` has the entry points.

mod error;
#[cfg(feature = "testing")]
pub mod fake;
mod handle;
mod kernel;
mod node;
mod requests;
mod state;

pub use error::Error;
pub use handle::Handle;
pub use kernel::{ControlCall, InodeLock, Kernel, KernelCall, KernelFeatures, NoControlDescriptor, NodeId};
pub use node::edits::{Allocation, AppendFlag, WriteRequest};
pub use requests::{Caller, Vfs};
pub use state::handle_id::{HandleId, OpenFlags};
