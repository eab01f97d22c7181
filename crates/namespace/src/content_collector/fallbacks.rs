//! Selects the displaced versions that a site keeps although its disks are full: those to which an incomplete file can fall back.
//!
//! Names are compared without their directories, because those can have been replaced or moved too.
//!
//! Any other can be all that remains of a lost write, as after `gzip`. So the site gives them up only if that can make room for
//! all data that it lacks.

use pandofs_chunks::{ChunkClient, Manifest};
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
    /// Whether the others are too small to make room.
    keeps_all: bool,
    pub has_recent_displacements: bool,
}

impl NeededFallbacks {
    pub async fn load(
        store: &Store,
        chunks: &ChunkClient,
        snapshot: &SiteSnapshot,
        complete: &VersionVector,
        aged: VersionVector,
    ) -> Result<Self, SnapshotError> {
        let (mut inodes, mut names, mut former_names) = (HashSet::default(), HashSet::default(), Vec::new());
        let (mut scan, mut has_recent_displacements) = (RowScan::new(store, snapshot, &list_manifest_ranges()), false);
        let (mut incomplete_manifests, mut aged_sizes) = (Vec::new(), Vec::new());
        while let Some(rows) = scan.read_page().await? {
            for row in &rows {
                let mut versions = scan.list_live_versions(row);
                versions.retain(|version| !version.is_covered_by(complete));
                if let Some(version) = versions.first() {
                    inodes.insert(version.inode);
                    incomplete_manifests
                        .extend(versions.into_iter().map(|each| each.manifest).filter(Manifest::has_chunks));
                    if let Some(RowKey::File(_)) = RowKey::decode(&row.0) {
                        names.extend(
                            decode_stored::<FileRecord>(&row.1).links.into_iter().map(|link| link.location.name),
                        );
                    }
                } else if let Some((origin, displacements)) = decode_displacements(row) {
                    has_recent_displacements |= displacements.iter().any(|each| each.time > aged.get(origin));
                    let aged_displacements = displacements.iter().filter(|each| each.time <= aged.get(origin));
                    aged_sizes.extend(
                        aged_displacements
                            .filter_map(|each| Some((each.inode, decode_manifest(each)?.get_allocated_bytes()))),
                    );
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
        let freed_bytes = aged_sizes.iter().filter(|(inode, _)| !inodes.contains(inode)).map(|(_, size)| size).sum();
        let keeps_all = freed_bytes > 0 && chunks.is_shortfall_above(&incomplete_manifests, freed_bytes).await;
        Ok(Self { inodes, aged, keeps_all, has_recent_displacements })
    }

    /// `None` unless `row` holds displacements.
    pub fn list_needed_manifests(&self, row: &Row) -> Option<Vec<Manifest>> {
        let (origin, mut displacements) = decode_displacements(row)?;
        displacements
            .retain(|each| self.keeps_all || self.inodes.contains(&each.inode) || each.time > self.aged.get(origin));
        Some(displacements.iter().filter_map(decode_manifest).collect())
    }
}

fn decode_manifest(displacement: &Displacement) -> Option<Manifest> {
    Manifest::decode(displacement.version.as_ref()?.manifest.clone()).ok()
}

fn decode_displacements((key, value): &Row) -> Option<(SiteId, Vec<Displacement>)> {
    let RowKey::Displaced { origin, .. } = RowKey::decode(key)? else { return None };
    Some((origin, decode_stored(value)))
}
