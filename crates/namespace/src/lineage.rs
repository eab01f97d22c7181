//! Which versions of a file descend from which by the writes of this site alone.
//!
//! Edits may be applied again only to such a descendant of their base. Any other version has bytes that the writer has not
//! seen, or lacks some that it has.
//!
//! The local versions, in the order of their timestamps, form *segments*, in which each replaces the preceding one. A file
//! that no other site writes has one segment, and no `Lineage` row.

use bytes::Bytes;
use pandofs_crdt::Inode;
use pandofs_protocol::VersionId;
use pandofs_runtime::codec::encode;
use pandofs_storage::Table;
use pandofs_store::Write;
use pandofs_transport::SiteId;
use serde::{Deserialize, Serialize};

use crate::file::{File, RowSource, load_copy_owner};
use crate::locks::get_file_lock;
use crate::rows::{RowKey, decode_stored};

/// The edits of a handle whose base is in an older segment become a concurrent version.
const MAX_SEGMENT_COUNT: usize = 64;

/// The second field of the row.
type UnusedField = Vec<(Inode, VersionId)>;

#[derive(Default, Serialize, Deserialize)]
struct Segment {
    /// The time of its first version.
    started_at: u64,
    /// The base of that version, and the versions with equal content that it has replaced too.
    bases: Vec<VersionId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Lineage {
    site: SiteId,
    /// Oldest first. The ancestors of earlier versions are unknown.
    segments: Vec<Segment>,
}

impl Lineage {
    pub fn create_unknown(site: SiteId) -> Self {
        Self { site, segments: Vec::new() }
    }

    pub fn load<S: RowSource>(inode: Inode, site: SiteId, source: &mut S) -> Result<Self, S::Error> {
        let value = source.get_row(get_file_lock(inode), &RowKey::Lineage(inode).encode_inline())?;
        let decode_row = |value: Bytes| decode_stored::<(_, UnusedField)>(&value).0;
        Ok(Self { site, segments: value.map_or_else(|| vec![Segment::default()], decode_row) })
    }

    /// A conflict copy has the lineage of its file until it is pinned.
    pub fn load_for_file<S: RowSource>(file: &File, site: SiteId, source: &mut S) -> Result<Self, S::Error> {
        let owner = if file.is_copy { load_copy_owner(file.inode, source)? } else { None };
        Self::load(owner.unwrap_or(file.inode), site, source)
    }

    /// The write that gives `copy` the row of `owner`, if that has one. A merge needs it when another site has pinned `copy`.
    pub fn inherit_row(owner: Inode, copy: Inode, table: &Table) -> Option<Write> {
        let value = table.get(&RowKey::Lineage(owner).encode_inline())?;
        Some(Write::Put { key: RowKey::Lineage(copy).encode(), value })
    }

    pub fn is_descendant(&self, version: VersionId, ancestor: VersionId) -> bool {
        let mut reached = vec![version];
        for Segment { started_at, bases } in self.segments.iter().rev() {
            let is_member = |each: &VersionId| each.origin == self.site && each.time >= *started_at;
            let Some(newest) = reached.extract_if(.., |each| is_member(each)).max() else { continue };
            if is_member(&ancestor) && ancestor < newest || bases.contains(&ancestor) {
                return true;
            }
            reached.extend(bases);
        }
        false
    }

    /// The change of the row, if any, for a version at `time` that replaces `base` of `file`.
    pub fn record_commit(self, file: &File, base: VersionId, time: u64) -> Option<Write> {
        let versions = if file.is_copy { std::slice::from_ref(file.get_version()) } else { &file.record.versions };
        let Some(content) = versions.iter().find(|each| each.timestamp == base).map(|each| &each.content) else {
            return Some(self.start_segment(file.inode, vec![base], time));
        };
        let bases = Vec::from_iter(versions.iter().filter(|each| each.content == *content).map(|each| each.timestamp));
        let newest_local = versions.iter().map(|each| each.timestamp).rfind(|each| each.origin == self.site);
        let continues_segment =
            bases == newest_local.as_slice() && self.segments.last().is_some_and(|last| base.time >= last.started_at);
        (!continues_segment).then(|| self.start_segment(file.inode, bases, time))
    }

    /// The row of `inode` after its version at `started_at` has replaced `bases`.
    pub fn start_segment(mut self, inode: Inode, bases: Vec<VersionId>, started_at: u64) -> Write {
        self.segments.push(Segment { started_at, bases });
        self.create_row(inode)
    }

    /// `inode` is the file itself, or a pinned conflict copy, which inherits the segments.
    pub fn create_row(&self, inode: Inode) -> Write {
        let segments = &self.segments[self.segments.len().saturating_sub(MAX_SEGMENT_COUNT)..];
        Write::Put { key: RowKey::Lineage(inode).encode(), value: encode(&(segments, UnusedField::new())) }
    }
}
