//! Mounts the tree through FUSE.
//!
//! One thread reads the kernel's requests and queues them for the client's event loop, which runs them concurrently
//! and writes the replies. The kernel caches names and attributes for as long as the client's leases allow. It checks
//! permissions against those attributes, as for a local disk. Nodes check again, with the credentials of each request.

mod adapter;
mod attributes;
mod collision_positions;
mod context;
mod control;
mod convert;
mod credentials;
mod direct_reads;
mod directories;
mod entries;
mod errno;
mod excess_sizes;
mod file_nodes;
mod files;
mod filesystem;
mod handles;
mod inode_numbers;
mod interrupt;
mod kernel_cache;
mod kernel_version;
mod last_attributes;
mod lookup;
mod mount;
mod mount_paths;
mod negotiation;
mod nodes;
mod notifications;
mod open_node;
mod page_fills;
mod page_notifications;
mod page_versions;
mod polling;
mod process_files;
mod processes;
mod read_ahead;
mod reply;
mod revalidation;
mod size_lookups;
mod splices;
mod squashed_root;
mod stalled_reads;
mod system_call;
mod threads;
mod timeouts;
mod walker;
mod working_directories;
mod xattrs;

pub use control::{IncompleteEntry, LastCompleteVersion, MountControl, ReplicationError, SubtreeConflicts};
pub use mount::{MountFlags, serve_mount};
