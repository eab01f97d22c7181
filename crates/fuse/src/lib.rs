//! Mounts the tree through FUSE.
//!
//! The client's event loop reads the kernel's requests, runs them concurrently
//! and writes the replies. The kernel caches names and attributes for as long as the client's leases allow. It checks
//! permissions against those attributes, as for a local disk. Nodes check again, with the credentials of each request.
//!
//! Requests on open files go to [`pandofs_vfs`], which acts on the kernel through `self_calls`.

mod adapter;
mod attributes;
mod block_mount;
mod collision_positions;
mod context;
mod control;
mod convert;
mod copies;
mod credentials;
mod directories;
mod entries;
mod errno;
mod fatal_signals;
mod filesets;
mod filesystem;
mod handles;
mod inode_numbers;
mod interrupt;
mod kernel_cache;
mod kernel_stacks;
mod kernel_version;
mod last_attributes;
mod lookup;
mod loop_device;
mod mount;
mod mount_paths;
mod negotiation;
mod nodes;
mod notifications;
mod open_files;
mod permission_checks;
mod polling;
mod process_files;
mod read_ahead;
mod reply;
mod revalidation;
mod running_programs;
mod self_calls;
mod snapshots;
mod splices;
mod squashed_root;
mod system_call;
mod system_call_numbers;
mod threads;
mod timeouts;
mod walker;
mod wire;
mod working_directories;
mod xattrs;

pub use control::{IncompleteEntry, LastCompleteVersion, MountControl, ReplicationError, SubtreeConflicts};
pub use copies::TagRequest;
pub use filesets::{FilesetFailure, FilesetRequest};
pub use kernel_cache::run_watchdog_if_requested;
pub use mount::{MountFlags, serve_mount};
pub use snapshots::{SnapshotCommand, SnapshotFailure, SnapshotOutput};
