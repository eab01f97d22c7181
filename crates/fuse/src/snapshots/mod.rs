//! The read-only trees below `.snapshot`, and the commands that manage snapshots.
//!
//! Their nodes and handles are separate from those of the live tree. The kernel caches none of their names, so
//! each step of a path is checked at a node against the caller and the present modes.

mod commands;
mod nodes;
mod requests;
mod router;

pub use commands::{SnapshotCommand, SnapshotFailure, SnapshotOutput};
pub(crate) use nodes::SnapshotState;
pub(crate) use router::{involves_snapshot, serve_snapshot_request};
