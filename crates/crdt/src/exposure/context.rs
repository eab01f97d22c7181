//! What the site of an operation knew about the operation's record.

use pandofs_types::VersionVector;
use serde::{Deserialize, Serialize};

use super::Parents;
use crate::{DirectoryChange, DirectoryRecord, FileChange, FileRecord, Ownership, Timestamp};

/// It travels with each write, link, move, change of the access of a file, narrowing and report of an undone move, and is not stored. Operations of formats 1 to 3 have none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OperationContext {
    /// For each other site, the time through which its operations on the record had been merged.
    pub merged: VersionVector,
    /// For a write: the directories in which the file had its links. For a placement: those of the popped placements, in
    /// which another site can show the directory.
    pub parents: Parents,
    /// Whether the file had further links, which the write did not load.
    pub has_unloaded_links: bool,
    /// For a write: the ownership of the file, unless everybody could read that. An extension of the stream item carries it.
    #[serde(skip)]
    pub ownership: Option<Ownership>,
}

impl OperationContext {
    /// `record` includes `change`. `get_merged` returns a lower bound of what the site has merged.
    pub fn from_file_change(
        timestamp: Timestamp,
        change: &FileChange,
        record: &FileRecord,
        get_merged: impl FnOnce() -> VersionVector,
    ) -> Option<Self> {
        let parents = match change {
            FileChange::Link { .. } => Parents::new(),
            FileChange::SetAttributes { update, .. } if update.ownership.is_some() => Parents::new(),
            FileChange::Write { .. } if record.is_deleted() => {
                record.find_first_link().map(|link| link.location.parent).into_iter().collect()
            }
            FileChange::Write { .. } => record.list_parents(),
            _ => return None,
        };
        let merged = if record.is_partial() { get_merged() } else { VersionVector::default() };
        let context =
            Self { merged, parents, has_unloaded_links: record.overflow.unloaded_link_count > 0, ownership: None };
        let context = context.with_observed(timestamp, record.versions.iter().map(|version| version.timestamp));
        if !matches!(change, FileChange::Write { .. }) {
            return Some(context);
        }
        // The `observed_unlinks` of a write can omit a rename that its site has merged.
        let placements = record.links.iter().map(|link| link.timestamp);
        Some(context.with_observed(timestamp, placements.chain(record.tombstones.iter().map(|each| each.removed_at))))
    }

    /// Like [`Self::from_file_change`].
    pub fn from_directory_change(
        timestamp: Timestamp,
        change: &DirectoryChange,
        record: &DirectoryRecord,
        get_merged: impl FnOnce() -> VersionVector,
    ) -> Option<Self> {
        let placement = change.placement.as_ref()?;
        let is_mkdir = placement.creation.is_some() && placement.timestamp.pin.is_none();
        let observed = record.placements.iter().map(|each| each.timestamp.get_operation_timestamp());
        (!is_mkdir).then(|| Self { merged: get_merged(), ..Self::default() }.with_observed(timestamp, observed))
    }

    /// For a write to a file with `ownership`.
    pub fn with_ownership(self, ownership: Ownership) -> Self {
        Self { ownership: Some(ownership).filter(|each| !each.is_readable_by_all()), ..self }
    }

    fn with_observed(mut self, timestamp: Timestamp, observed: impl Iterator<Item = Timestamp>) -> Self {
        let remote = observed.filter(|each| each.origin != timestamp.origin);
        remote.for_each(|each| self.merged.raise(each.origin, each.time));
        self
    }

    /// Whether the operation at `timestamp`, which has this context, follows the one at `other`, unless both are of one site.
    pub fn has_observed(&self, timestamp: Timestamp, other: Timestamp) -> bool {
        other.origin == timestamp.origin || other.time <= self.merged.get(other.origin)
    }
}
