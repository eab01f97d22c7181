//! Named snapshots, as users see them.

use serde::{Deserialize, Serialize};

use crate::SiteId;

/// For root, and again for all other users together, apart from a few that each user can always take. Concurrent calls at several
/// sites can exceed this number.
pub const MAX_MANUAL_SNAPSHOT_COUNT: usize = 255;
pub const MAX_SNAPSHOT_NAME_BYTES: usize = 128;

/// This is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotKind {
    /// Created by a user, and taken at every site.
    Manual,
    /// Taken and deleted by one site on its own.
    Scheduled,
    /// A state that a survivor keeps of a retired site. Only root sees it, and it is not stored as a snapshot.
    Retirement,
    /// Taken by one site before a restoration. It does not count towards the limit of manual ones.
    Undo,
}

/// What all sites agree on. This is a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotDefinition {
    /// Drawn at random by the creator.
    pub id: u64,
    pub name: String,
    pub kind: SnapshotKind,
    pub origin: SiteId,
    pub owner_uid: u32,
    /// Wall times in nanoseconds.
    pub created_at: u64,
    pub expires_at: Option<u64>,
}

/// A snapshot at one site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub definition: SnapshotDefinition,
    /// The snapshot is the site's state after the transactions up to this commit timestamp.
    pub timestamp: u64,
}
