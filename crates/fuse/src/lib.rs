//! Mounts the tree through FUSE.
//!
//! One thread reads the kernel's requests and queues them for the client's event loop, which runs them concurrently
//! and writes the replies. The kernel caches no name and no attribute, and drops a file's pages whenever it is opened.
//! It checks no permission either: nodes do, with the credentials that each request carries.

mod adapter;
mod context;
mod control;
mod convert;
mod credentials;
mod directories;
mod errno;
mod files;
mod filesystem;
mod handles;
mod interrupt;
mod lookup;
mod mount;
mod nodes;
mod read_ahead;
mod reply;

pub use control::{MountControl, ReplicationError, SubtreeConflicts};
pub use mount::{MountFlags, serve_mount};
