//! Selects the displaced versions that a site keeps although its disks are full: those to which an incomplete file can fall back.
//!
//! Names are compared without their directories, because those can have been replaced or moved too.

use pandofs_chunks::Manifest;
use pandofs_crdt::{FileRecord, Inode};
use pandofs_protocol::Displacement;
use pandofs_runtime::HashSet;
use pandofs_store::{Row, SiteSnapshot, SnapshotError, Store, VersionVector};
use pandofs_transport::SiteId;

use super::scan::RowScan;
use crate::rows::{RowKey, decode_stored, list_manifest_ranges};

pub(super) struct NeededFallbacks {
    /// The files that can be incomplete, and those that had one of their present or former names.
    inodes: HashSet<Inode>,
    /// The successor of a later displacement may not have been written yet.
    aged: VersionVector,
    pub has_recent_displacements: bool,
}

impl NeededFallbacks {
    pub async fn load(
        store: &Store,
        snapshot: &SiteSnapshot,
        complete: &VersionVector,
        aged: VersionVector,
    ) -> Result<Self, SnapshotError> {
        let (mut inodes, mut names, mut former_names) = (HashSet::default(), HashSet::default(), Vec::new());
        let (mut scan, mut has_recent_displacements) = (RowScan::new(store, snapshot, &list_manifest_ranges()), false);
        while let Some(rows) = scan.read_page().await? {
            for row in &rows {
                if let Some(version) =
                    scan.list_live_versions(row).iter().find(|version| !version.is_covered_by(complete))
                {
                    inodes.insert(version.inode);
                    if let Some(RowKey::File(_)) = RowKey::decode(&row.0) {
                        names.extend(
                            decode_stored::<FileRecord>(&row.1).links.into_iter().map(|link| link.location.name),
                        );
                    }
                } else if let Some((origin, displacements)) = decode_displacements(row) {
                    has_recent_displacements |= displacements.iter().any(|each| each.time > aged.get(origin));
                    // A name that was recently removed can get another file, which falls back to any of its earlier ones.
                    let recent = displacements.iter().filter(|each| each.time > aged.get(origin));
                    names.extend(recent.filter_map(|each| Some(each.location.as_ref()?.name.clone())));
                    former_names
                        .extend(displacements.into_iter().filter_map(|each| Some((each.inode, each.location?.name))));
                }
            }
        }
        names.extend(former_names.iter().filter(|(inode, _)| inodes.contains(inode)).map(|(_, name)| name.clone()));
        inodes.extend(former_names.iter().filter(|(_, name)| names.contains(name)).map(|(inode, _)| *inode));
        Ok(Self { inodes, aged, has_recent_displacements })
    }

    /// `None` unless `row` holds displacements.
    pub fn list_needed_manifests(&self, row: &Row) -> Option<Vec<Manifest>> {
        let (origin, mut displacements) = decode_displacements(row)?;
        displacements.retain(|each| self.inodes.contains(&each.inode) || each.time > self.aged.get(origin));
        Some(displacements.into_iter().filter_map(|each| Manifest::decode(each.version?.manifest).ok()).collect())
    }
}

fn decode_displacements((key, value): &Row) -> Option<(SiteId, Vec<Displacement>)> {
    let RowKey::Displaced { origin, .. } = RowKey::decode(key)? else { return None };
    Some((origin, decode_stored(value)))
}
