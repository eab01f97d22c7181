//! A file record of which only a part is in memory, so that a call costs no more for many links or versions.
//!
//! The layer that stores a record can keep its links and versions in rows of their own. A loaded record always has its
//! first link and its head version, and all versions if it has no link. A change needs the [`RecordPart`]s that it names.

use serde::{Deserialize, Serialize};

use crate::{Content, FileRecord, Link, LinkId, Release, Version};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionRows {
    #[default]
    None,
    /// Each version other than the head has a row. They are always loaded.
    Unindexed,
    /// Those rows are indexed by content and by conflict copy, and are loaded on demand.
    Indexed {
        /// See [`FileRecord::is_head_isolated`].
        is_head_isolated: bool,
    },
}

/// Site-local: which parts of a record have rows of their own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredOverflow", into = "StoredOverflow")]
pub struct Overflow {
    /// If not 0, each link other than the first has a row, with all its placements.
    pub link_row_count: u32,
    pub unloaded_link_count: u32,
    pub version_rows: VersionRows,
    pub has_unloaded_versions: bool,
}

impl Overflow {
    /// The state of a record whose rows are all unloaded.
    pub fn new(link_row_count: u32, version_rows: VersionRows) -> Self {
        let has_unloaded_versions = version_rows != VersionRows::None;
        Self { link_row_count, unloaded_link_count: link_row_count, version_rows, has_unloaded_versions }
    }
}

/// The first two variants are the encoding of a `bool`, which data directory version 1 stores.
#[derive(Serialize, Deserialize)]
enum StoredOverflow {
    None,
    UnindexedVersions,
    Rows(u32, VersionRows),
}

impl From<StoredOverflow> for Overflow {
    fn from(stored: StoredOverflow) -> Self {
        match stored {
            StoredOverflow::None => Self::default(),
            StoredOverflow::UnindexedVersions => Self::new(0, VersionRows::Unindexed),
            StoredOverflow::Rows(link_row_count, version_rows) => Self::new(link_row_count, version_rows),
        }
    }
}

impl From<Overflow> for StoredOverflow {
    fn from(overflow: Overflow) -> Self {
        match (overflow.link_row_count, overflow.version_rows) {
            (0, VersionRows::None) => Self::None,
            (0, VersionRows::Unindexed) => Self::UnindexedVersions,
            (link_row_count, version_rows) => Self::Rows(link_row_count, version_rows),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum RecordPart<'a> {
    /// What a change of this link reads. Conflict copies are named after the first link, so for that, or for one that would
    /// precede it, this includes all versions and the next link.
    Link(LinkId),
    Versions,
    All,
    /// What a write of this content in place of the head reads.
    Overwrite(&'a Content),
}

/// Stored links and versions that a record lacks.
#[derive(Clone, Debug, Default)]
pub struct LoadedRows {
    /// The placements of each link.
    pub links: Vec<Vec<Link>>,
    /// All versions but the head.
    pub versions: Option<Vec<Version>>,
}

impl FileRecord {
    pub fn is_partial(&self) -> bool {
        self.overflow.unloaded_link_count > 0 || self.overflow.has_unloaded_versions
    }

    /// Whether the visibility or the name of a version depends on every placement, so that the record must always be loaded whole.
    pub fn needs_all_rows(&self) -> bool {
        self.versions.iter().any(|version| matches!(version.release, Release::HiddenBehind(_)))
            || self.versions.len() > 1 && !self.list_preferred_links().is_empty()
    }

    pub fn get_first_link_id(&self) -> Option<LinkId> {
        self.links.iter().map(|link| link.link_id).min()
    }

    /// Whether a write in place of the head supersedes no other version. Requires all versions.
    pub fn is_head_isolated(&self) -> bool {
        let Some((head, others)) = self.versions.split_last() else { return true };
        let is_kept =
            |other: &Version| !other.is_released() && other.copy_inode.is_some() && other.content != head.content;
        !head.is_released() && others.iter().all(is_kept)
    }

    pub fn add_rows(&mut self, LoadedRows { links, versions }: LoadedRows) {
        if !links.is_empty() {
            self.overflow.unloaded_link_count -= links.len() as u32;
            self.links.extend(links.into_iter().flatten());
            self.links.sort_by_key(|link| link.timestamp);
        }
        if let Some(versions) = versions {
            self.overflow.has_unloaded_versions = false;
            self.versions.extend(versions);
            self.versions.sort_by_key(|version| version.timestamp);
            self.versions.dedup_by_key(|version| version.timestamp);
        }
    }
}
