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
mod legacy_requests;
mod lookup;
mod mount;
mod mount_paths;
mod negotiation;
mod nodes;
mod notifications;
mod open_files;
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
mod self_calls;
mod size_lookups;
mod snapshots;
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
pub use snapshots::{SnapshotCommand, SnapshotFailure, SnapshotOutput};

/// `PANDOFS_OPEN_FILES=delegations` selects the open-file layer of `pandofs_vfs`. It is off until that passes all cases.
fn is_legacy() -> bool {
    static IS_LEGACY: std::sync::LazyLock<bool> =
        std::sync::LazyLock::new(|| std::env::var_os("PANDOFS_OPEN_FILES").is_none_or(|name| name != "delegations"));
    *IS_LEGACY
}
