//! The rows that hold links and versions outside the record of their file.

use pandofs_crdt::{FileRecord, Inode, Link, LinkId, Version, VersionRows};
use pandofs_namespace::rows::{RowKey, list_version_terms};
use pandofs_runtime::codec::encode;

use crate::report::{Violations, report};

#[derive(Default)]
pub struct OverflowRows {
    /// The link id in each key, and the placements in its value.
    pub links: Vec<(LinkId, Vec<Link>)>,
    pub versions: Vec<Version>,
}

impl OverflowRows {
    /// The index rows and their values that must accompany these rows.
    pub fn list_index_rows(&self, inode: Inode, record: &FileRecord) -> Vec<(RowKey, Vec<u8>)> {
        let placements = self.links.iter().flat_map(|(_, placements)| placements);
        let mut rows = Vec::from_iter(
            placements
                .map(|link| (RowKey::LinkIndex { inode, timestamp: link.timestamp }, encode(&link.link_id).into())),
        );
        if matches!(record.overflow.version_rows, VersionRows::Indexed { .. }) {
            for version @ &Version { timestamp, .. } in &self.versions {
                let keys = list_version_terms(version).map(|term| RowKey::VersionIndex { inode, term, timestamp });
                rows.extend(keys.map(|key| (key, Vec::new())));
            }
        }
        rows
    }

    /// Checks what `record` states about these rows, on which calls rely instead of reading them, and adds them to it.
    pub fn complete_record(self, inode: Inode, record: &mut FileRecord, violations: &mut Violations) {
        let follows_record = |link_id| !record.links.is_empty() && record.links.iter().all(|own| own.link_id < link_id);
        let is_valid = |(link_id, placements): &(LinkId, Vec<Link>)| {
            follows_record(*link_id) && !placements.is_empty() && placements.iter().all(|link| link.link_id == *link_id)
        };
        if self.links.len() != record.overflow.link_row_count as usize || !self.links.iter().all(is_valid) {
            report!(violations, CorruptRow, "the link rows of file {inode} do not match its record");
        }
        if self.versions.is_empty() != (record.overflow.version_rows == VersionRows::None) {
            report!(violations, CorruptRow, "the version rows of file {inode} do not match its record");
        }
        let is_superseded_with_head = |version: &Version| {
            version.is_released()
                || version.copy_inode.is_none()
                || record.versions.iter().any(|head| head.content == version.content)
        };
        if record.overflow.version_rows == (VersionRows::Indexed { is_head_isolated: true })
            && self.versions.iter().any(is_superseded_with_head)
        {
            report!(violations, WrongDerivedState, "file {inode} states that a write supersedes only its head version");
        }
        record.links.extend(self.links.into_iter().flat_map(|(_, placements)| placements));
        record.versions.extend(self.versions);
    }
}
