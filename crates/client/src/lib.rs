//! The client library that mounts, commands and benchmarks share.
//!
//! A [`Client`] is single-threaded, runs any number of calls concurrently, and sends them directly to the shard leaders of
//! one site. A namespace call is saved when it returns; the data of a [`File`] when `sync` or `close` returns.
//!
//! ```no_run
//! # use std::rc::Rc;
//! # use pandofs_client::{Client, Credentials, Error, Inode};
//! # use pandofs_transport::{ShardRouter, SiteId};
//! # async fn run_example(router: Rc<ShardRouter>) -> Result<(), Error> {
//! let client = Client::new(router, SiteId(0), Credentials::ROOT);
//! let directory = client.create_directory(Inode::ROOT, b"results", 0o755).await?;
//! client.create_file(directory.inode, b"timing.txt", 0o644, b"met\n").await?;
//! assert_eq!(client.read_file(b"results/timing.txt").await?, "met\n");
//! # Ok(())
//! # }
//! ```

mod cache;
mod cancellation;
mod client;
mod error;
mod file_clock;
mod handle_leases;
mod hints;
mod namespace;
pub mod open_file;
mod rpc;

pub use cache::{LeasePolicy, RecallHandler};
pub use cancellation::Cancellation;
pub use client::{Client, ThreadId};
pub use error::Error;
pub use handle_leases::DirectoryLease;
pub use namespace::conflicts::Conflict;
pub use namespace::filesets::FilesetSummary;
pub use namespace::listing::Listing;
pub use open_file::{File, OpenOptions};
pub use pandofs_chunks::{ChunkError, ChunkRun, Snapshot};
pub use pandofs_protocol::cache::{get_access_key, get_inode_key, get_name_key, get_owner_key};
pub use pandofs_protocol::{
    AccessMask, AttributeChanges, Attributes, BlockingHolder, Capabilities, Capability, ChangeToken, ConflictKind,
    Credentials, DirectoryEntry, Error as NamespaceError, FileKind, FileLock, FileTime, FilesetId, FilesetUsage,
    HolderId, Inode, LockOwner, LockRange, MappedIds, NameHash, PathComponent, Policy, PolicySetting, Quota, Rename,
    Statistics, TimeUpdate, Usage, UsageReport, VersionId, Writer, XattrMode, is_directory_inode, limits, mode_bits,
};
pub use pandofs_transport::{DEFAULT_CALL_TIMEOUT, HARD_CALL_TIMEOUT};
pub use pandofs_types::LeaseKey;
