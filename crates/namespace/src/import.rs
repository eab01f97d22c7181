//! What an added site copies from its peer, and which file data it then fetches.

use bytes::Bytes;
use pandofs_chunks::Manifest;
use pandofs_storage::Table;
use pandofs_store::Attachment;

use crate::file::load_record;
use crate::rows::{RowKey, list_row_manifests};
use crate::stream::attach_manifest;

/// File locks are outside the copied key range. `Retained` and `Incomplete` rows are copied, because the new site lacks at
/// least the data that its source lacks, and needs the same versions to fall back to.
pub(crate) fn is_site_local(key: &[u8]) -> bool {
    matches!(RowKey::decode(key), Some(RowKey::SplitRequest(_) | RowKey::TokenSecret))
}

/// Includes the data of a deleted file, because a concurrent rename can revive it until it is purged.
pub(crate) fn list_attachments(key: &[u8], value: &[u8]) -> Vec<Attachment> {
    list_row_manifests(key, value).into_iter().map(attach_manifest).collect()
}

/// The manifests with chunks of all current versions of the file to which the row `key` belonged. A conflict or a
/// deletion moves a version to another row, so the row alone does not tell whether its data is still needed.
pub(crate) fn list_row_replacements(mut table: &Table, key: &[u8]) -> Option<Vec<Bytes>> {
    let (RowKey::File(inode)
    | RowKey::Tombstone(inode)
    | RowKey::Version { inode, .. }
    | RowKey::Retained { inode, .. }) = RowKey::decode(key)?
    else {
        return None;
    };
    let Ok(record) = load_record(inode, &mut table);
    let versions = record.into_iter().flat_map(|record| record.versions);
    let manifests = versions.filter_map(|version| Manifest::decode(version.content.data).ok());
    Some(manifests.filter(Manifest::has_chunks).map(|manifest| manifest.to_bytes()).collect())
}
