//! `Touched` rows: the versions that each other site has written or ended since its oldest recovery point.
//!
//! They tell a retirement which files to inspect, and keep those versions' chunks from being collected. Unlike history rows, they
//! also have a version that starts and ends within one merge. Merges and calls only insert them, and the shard's leader only
//! [removes](crate::touch_release) them, so they need no lock.

use std::collections::BTreeMap;

use bytes::Bytes;
use pandofs_chunks::Manifest;
use pandofs_crdt::{Change, FileChange, FileKind, FileRecord, Inode, Location, Operation, Plan, Timestamp, Version};
use pandofs_protocol::{ShardMap, Touch, TouchKind, TouchedVersion};
use pandofs_runtime::codec::{Extensions, encode};
use pandofs_runtime::{HashMap, HashSet};
use pandofs_store::{JobStep, SiteSnapshot, SnapshotError, Store, Transaction, Write, WriteBatch};
use pandofs_transport::{Layout, ShardId, SiteId};

use crate::application::NodeState;
use crate::rewrites::PathHash;
use crate::rows::{RowKey, decode_displaced_row, decode_stored, ranges};

const ROW_BYTES: usize = 32 << 10;
/// An estimate for a touch without its name and manifest.
const FIXED_BYTES: usize = 64;

const PATH_HASHES_TAG: u8 = 0;
const TRUNCATIONS_TAG: u8 = 1;

/// What the origins have stated about the operations of some touches.
#[derive(Default, PartialEq, Eq)]
pub(crate) struct TouchAnnotations {
    /// By directory.
    pub path_hashes: HashMap<Inode, PathHash>,
    /// The file and the time of each write that follows a truncation to zero.
    pub truncations: HashSet<(Inode, u64)>,
}

impl TouchAnnotations {
    pub fn add_operation(&mut self, operation: &Operation, parent_path_hash: Option<PathHash>, is_rewrite: bool) {
        if let Change::File(FileChange::Unlink { tombstone, .. }) = &operation.change {
            self.path_hashes.extend(parent_path_hash.map(|path_hash| (tombstone.link.location.parent, path_hash)));
        }
        self.truncations.extend(is_rewrite.then_some((operation.inode, operation.stamp.timestamp.time)));
    }

    /// The result is empty while a node of release 0.4.0 can run, because that cannot read a row with annotations.
    pub fn combine(state: &NodeState, parts: impl Iterator<Item = Self>) -> Self {
        let mut total = Self::default();
        if state.store.upgrade().is_some_and(|store| store.router.network.get_protocol_gate().is_open()) {
            for part in parts {
                total.path_hashes.extend(part.path_hashes);
                total.truncations.extend(part.truncations);
            }
        }
        total
    }
}

/// The value of a `Touched` row: its touches, and then extensions unless it has no annotations.
#[derive(Default, PartialEq, Eq)]
pub(crate) struct TouchRow {
    pub touches: Vec<Touch>,
    pub annotations: TouchAnnotations,
}

impl TouchRow {
    /// Copies those of `path_hashes` and `truncations` that concern `touches`.
    pub fn new(
        touches: Vec<Touch>,
        path_hashes: &HashMap<Inode, PathHash>,
        truncations: &HashSet<(Inode, u64)>,
    ) -> Self {
        let parents = touches.iter().filter_map(|touch| Some(touch.location.as_ref()?.parent));
        let operations = touches.iter().map(|touch| (touch.inode, touch.time));
        let annotations = TouchAnnotations {
            path_hashes: parents.filter_map(|parent| Some((parent, *path_hashes.get(&parent)?))).collect(),
            truncations: operations.filter(|operation| truncations.contains(operation)).collect(),
        };
        Self { touches, annotations }
    }

    pub fn decode(value: &[u8]) -> Self {
        let (touches, extensions): (_, Extensions) = decode_stored(value);
        let annotations = TouchAnnotations {
            path_hashes: extensions.get(PATH_HASHES_TAG).unwrap_or_default(),
            truncations: extensions.get(TRUNCATIONS_TAG).unwrap_or_default(),
        };
        Self { touches, annotations }
    }

    pub fn encode(&self) -> Bytes {
        if self.annotations == TouchAnnotations::default() {
            return encode(&self.touches);
        }
        let mut extensions = Extensions::default();
        extensions.set(PATH_HASHES_TAG, &self.annotations.path_hashes);
        extensions.set(TRUNCATIONS_TAG, &self.annotations.truncations);
        encode(&(&self.touches, extensions))
    }

    pub fn get_last_time(&self) -> u64 {
        self.touches.iter().map(|touch| touch.time).max().unwrap_or(0)
    }

    fn create_insert(&self, origin: SiteId, serial: u64) -> Write {
        Write::Insert {
            key: RowKey::Touched { origin, time: self.get_last_time(), serial }.encode(),
            value: self.encode(),
        }
    }
}

/// The touches of one merge on one shard, by the origin of their operations.
#[derive(Default)]
pub(crate) struct TouchLog(BTreeMap<SiteId, Vec<Touch>>);

impl TouchLog {
    /// Call before `operation` is applied to `record`.
    pub fn record_endings(&mut self, record: &FileRecord, operation: &Operation) {
        let Some(head) = record.get_head_version().filter(|_| record.kind == FileKind::Regular) else { return };
        if let Change::File(FileChange::Write { observed, content, .. }) = &operation.change {
            let observed = observed.iter().filter(|&&timestamp| timestamp != head.timestamp);
            let versions = observed.filter_map(|&timestamp| record.get_version(timestamp)).chain([head]);
            // A job that empties an empty file can be a further attempt of a rewrite.
            for version in versions.filter(|version| version.content.size > 0 || content.size == 0) {
                self.add_touch(operation, create_touch(operation, TouchKind::Overwritten, None, record, version));
            }
        } else if let Some((kind, location)) = find_removed_name(record, operation) {
            self.add_touch(operation, create_touch(operation, kind, Some(location), record, head));
        }
    }

    /// Call after `operation` was applied to `record`.
    pub fn record_write(&mut self, record: &FileRecord, operation: &Operation) {
        if let Change::File(FileChange::Create { content, .. } | FileChange::Write { content, .. }) = &operation.change
            && record.kind == FileKind::Regular
            && content.size > 0
            && Manifest::decode(content.data.clone()).is_ok_and(|manifest| manifest.has_chunks())
            && let Some(version) = record.get_version(operation.stamp.timestamp)
        {
            self.add_touch(operation, create_touch(operation, TouchKind::Written, None, record, version));
        }
    }

    fn add_touch(&mut self, operation: &Operation, touch: Touch) {
        self.0.entry(operation.stamp.timestamp.origin).or_default().push(touch);
    }

    pub fn write_rows(self, step: &mut JobStep, TouchAnnotations { path_hashes, truncations }: &TouchAnnotations) {
        for (origin, touches) in self.0 {
            for row in split_into_rows(&touches) {
                let row = TouchRow::new(row.to_vec(), path_hashes, truncations);
                step.write(row.create_insert(origin, step.generate_timestamp()));
            }
        }
    }
}

/// Records the file over which the local `plan` renames a version whose data may be missing. This node must lead `shard`.
pub(crate) fn record_local_replacement(
    store: &Store,
    shards: ShardMap,
    shard: ShardId,
    plan: &Plan,
    transaction: &mut Transaction,
) {
    let find_removal = |expected_kind| {
        plan.operations.iter().find_map(|operation| {
            let record = plan.files.iter().find(|update| update.inode == operation.inode)?.before.as_ref()?;
            let (kind, location) = find_removed_name(record, operation)?;
            let head = record.get_head_version().filter(|_| record.kind == FileKind::Regular)?;
            (kind == expected_kind).then_some((operation, location, record, head))
        })
    };
    if let Some((operation, location, record, head)) = find_removal(TouchKind::RenamedOver)
        && let Some((.., &Version { timestamp: Timestamp { time, origin, .. }, .. })) = find_removal(TouchKind::Renamed)
        && origin != store.site
        && time > store.attachments.get_releasable(shard).get(origin)
    {
        let touch = create_touch(operation, TouchKind::RenamedOverLocally, Some(location), record, head);
        // The chunk collector scans shard by shard, so a manifest must stay on its shard.
        let row = create_row(origin, touch.time, &[Touch { time, ..touch }]);
        transaction.write(shards.get_home_shard(operation.inode), row);
    }
}

/// The last ownership of a file that is being purged, unless it has never changed. A tombstone has no history, but a merge can
/// still restrict its access.
pub(crate) fn describe_purge(inode: Inode, record: &FileRecord) -> Option<Touch> {
    let mut assignments = record.attributes.ownership.list_current_assignments();
    let has_changed = record.kind == FileKind::Regular && assignments.any(|(timestamp, ..)| timestamp.is_some());
    let head = record.get_head_version().filter(|_| has_changed)?;
    let version = TouchedVersion { manifest: Bytes::new(), ..describe_version(record, head) };
    let location = record.find_last_unlink().map(|unlink| unlink.link.location.clone());
    Some(Touch { inode, time: record.changed_at, kind: TouchKind::Purged, location, version })
}

/// The rows have the local origin, so they are released no earlier than any older touch.
pub(crate) fn record_purges(store: &Store, touches: &[Touch], writes: &mut WriteBatch) {
    for row in split_into_rows(touches) {
        writes.push(create_row(store.site, store.router.clock.generate_timestamp(), row));
    }
}

/// A version with chunks that the `Touched` rows of one origin have.
pub(crate) struct RetainedVersion {
    pub manifest: Manifest,
    /// The last position at which the origin has overwritten it or removed a name of it.
    pub ended_at: Option<u64>,
}

pub(crate) async fn load_touch_rows(
    layout: &Layout,
    snapshot: &SiteSnapshot,
    origin: SiteId,
) -> Result<Vec<TouchRow>, SnapshotError> {
    let mut touch_rows = Vec::new();
    for shard in layout.list_shards() {
        for get_range in [ranges::get_displaced_range, ranges::get_touched_range] {
            let mut range = get_range(Some((origin, u64::MAX)));
            while let rows = snapshot.scan_page(shard, range.clone()).await?
                && let Some((last_key, _)) = rows.last()
            {
                range = range.start_after(last_key);
                touch_rows.extend(rows.iter().filter_map(|(key, value)| Some(decode_row(key, value)?.1)));
            }
        }
    }
    Ok(touch_rows)
}

pub(crate) fn list_retained_versions(rows: &[TouchRow]) -> BTreeMap<Timestamp, RetainedVersion> {
    let mut versions = BTreeMap::new();
    for Touch { time, kind, version, .. } in rows.iter().flat_map(|row| &row.touches) {
        let Some(manifest) = Manifest::decode(version.manifest.clone()).ok().filter(Manifest::has_chunks) else {
            continue;
        };
        let retained = versions.entry(version.timestamp).or_insert(RetainedVersion { manifest, ended_at: None });
        if !matches!(kind, TouchKind::Written | TouchKind::Renamed) {
            retained.ended_at = retained.ended_at.max(Some(*time));
        }
    }
    versions
}

/// The origin and the touches of a row, or `None` if it is of another kind.
pub(crate) fn decode_touches(key: &[u8], value: &[u8]) -> Option<(SiteId, Vec<Touch>)> {
    decode_row(key, value).map(|(origin, row)| (origin, row.touches))
}

fn decode_row(key: &[u8], value: &[u8]) -> Option<(SiteId, TouchRow)> {
    match RowKey::decode(key)? {
        RowKey::Touched { origin, .. } => Some((origin, TouchRow::decode(value))),
        RowKey::Displaced { origin, .. } => {
            let touches = decode_displaced_row(value).expect("a stored `Displaced` row is valid");
            Some((origin, TouchRow { touches, ..TouchRow::default() }))
        }
        _ => None,
    }
}

fn find_removed_name<'a>(record: &'a FileRecord, operation: &'a Operation) -> Option<(TouchKind, &'a Location)> {
    match &operation.change {
        Change::File(FileChange::Unlink { observed, tombstone, .. }) if !observed.is_empty() => {
            let kind = if is_part_of_rename(operation) { TouchKind::RenamedOver } else { TouchKind::Unlinked };
            Some((kind, &tombstone.link.location))
        }
        Change::File(FileChange::Link { observed, .. }) => {
            let link = record.links.iter().rfind(|link| observed.contains(&link.timestamp))?;
            Some((TouchKind::Renamed, &link.location))
        }
        _ => None,
    }
}

/// Whether `unlink` removes the target of a rename. The link of the other file then touches the directory instead.
pub(crate) fn is_part_of_rename(unlink: &Operation) -> bool {
    unlink.list_touched_parents().next().is_none()
}

fn create_touch(
    operation: &Operation,
    kind: TouchKind,
    removed_name: Option<&Location>,
    record: &FileRecord,
    version: &Version,
) -> Touch {
    Touch {
        inode: operation.inode,
        time: operation.stamp.timestamp.time,
        kind,
        location: removed_name.or_else(|| Some(&record.find_first_link()?.location)).cloned(),
        version: describe_version(record, version),
    }
}

pub(crate) fn describe_version(record: &FileRecord, version: &Version) -> TouchedVersion {
    TouchedVersion {
        timestamp: version.timestamp,
        manifest: version.content.data.clone(),
        mtime: version.mtime.value,
        ownership: record.attributes.ownership.get_value(),
    }
}

fn split_into_rows(mut touches: &[Touch]) -> impl Iterator<Item = &[Touch]> {
    std::iter::from_fn(move || {
        let mut byte_count = 0;
        let fits_row = |touch: &&Touch| {
            let has_space = byte_count < ROW_BYTES;
            byte_count += FIXED_BYTES + touch.version.manifest.len();
            byte_count += touch.location.as_ref().map_or(0, |location| location.name.len());
            has_space
        };
        touches.split_off(..touches.iter().take_while(fits_row).count()).filter(|row| !row.is_empty())
    })
}

/// `serial` must be unique on the shard, among the rows of `origin` with the same time.
pub(crate) fn create_row(origin: SiteId, serial: u64, touches: &[Touch]) -> Write {
    TouchRow { touches: touches.to_vec(), ..TouchRow::default() }.create_insert(origin, serial)
}

#[cfg(test)]
mod tests {
    use pandofs_crdt::{FileTime, Ownership};

    use super::*;

    #[test]
    fn touched_row_has_its_stored_encoding() {
        let version = TouchedVersion {
            timestamp: Timestamp { time: 4, origin: SiteId(5), sequence: 6 },
            manifest: "m".into(),
            mtime: FileTime::from_nanoseconds(7_000_000_008),
            ownership: Ownership { uid: 9, gid: 10, mode: 11 },
        };
        let location = Some(Location::new(Inode(3), "f"));
        let touch = Touch { inode: Inode(1), time: 2, kind: TouchKind::RenamedOver, location, version };
        let Write::Insert { key, value } = create_row(SiteId(5), 12, &[touch]) else { panic!("expected an insert") };
        assert_eq!(key[..], [42, 0, 5, 0, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 0, 0, 0, 0, 12]);
        assert_eq!(value[..], [1, 1, 2, 3, 1, 3, 1, b'f', 4, 5, 6, 1, b'm', 14, 8, 9, 10, 11]);
    }
}
