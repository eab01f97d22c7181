//! Identifiers and wire types that several layers share. It has no logic that needs I/O.

mod identifiers;
mod lease;
mod lock;
mod receipt;
mod request;
mod snapshot;
mod version_vector;

pub use identifiers::{NodeId, ShardId, SiteId};
pub use lease::{LEASE_TIME, LeaseExtension, LeaseKey, LeasePoll, LeaseRenewal, LeaseWriter, POLL_TIME, SessionId};
pub use lock::{LockId, LockMode};
pub use receipt::CommitReceipt;
pub use request::RequestId;
pub use snapshot::{MAX_MANUAL_SNAPSHOT_COUNT, MAX_SNAPSHOT_NAME_BYTES, Snapshot, SnapshotDefinition, SnapshotKind};
pub use version_vector::VersionVector;
