//! What an added site copies from its peer, and which file data it then fetches.

use pandofs_store::Attachment;

use crate::rows::{RowKey, list_row_manifests};
use crate::stream::attach_manifest;

/// File locks are outside the copied key range. `Touched` rows are copied, because the new site lacks at least the data
/// that its source lacks, and needs the same versions to fall back to.
pub(crate) fn is_site_local(key: &[u8]) -> bool {
    matches!(
        RowKey::decode(key),
        Some(
            RowKey::SplitRequest(_)
                | RowKey::Unlinked(..)
                | RowKey::Truncated(_)
                | RowKey::TokenSecret
                | RowKey::VacatedName(_)
                | RowKey::FormerName(_)
                | RowKey::RacedName(_)
                | RowKey::FormerAccess { .. }
                | RowKey::RemoteUnlink(_)
                | RowKey::Lineage(_)
                | RowKey::DirectoryRevival(_)
                | RowKey::RemovedDirectory(_)
        )
    )
}

/// Includes the data of a deleted file, because a concurrent rename can revive it until it is purged.
pub(crate) fn list_attachments(key: &[u8], value: &[u8]) -> Vec<Attachment> {
    list_row_manifests(key, value).into_iter().map(attach_manifest).collect()
}
