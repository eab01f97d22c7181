//! What formats 1 to 3 have in place of `Touched` rows.
//!
//! | Format | An overwritten version | A version whose name was removed |
//! |---|---|---|
//! | 1 | A `Retained` row, which the leader converts | Only the `Tombstone` row, from which the leader derives a touch |
//! | 2 and 3 | A `Displaced` row, which is read as touches until it is released | The same |

use std::time::Duration;

use bytes::Bytes;
use pandofs_crdt::{FileKind, FileRecord, FileTime, Inode, Location};
use pandofs_protocol::{Touch, TouchKind, TouchedVersion};
use pandofs_runtime::codec::{DecodeError, decode};
use pandofs_storage::{KeyRange, ScanLimit, Table};
use pandofs_store::{Store, StoreError, Write, WriteBatch};
use pandofs_transport::{ShardId, SiteId};
use serde::Deserialize;

use crate::file::load_record;
use crate::rows::{RowKey, decode_stored, ranges};
use crate::touches::{create_row, describe_version};

const BATCH_LIMIT: ScanLimit = ScanLimit { row_count: 512, byte_count: 1 << 20 };
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// An element of a `Displaced` row.
#[derive(Deserialize)]
struct Displacement {
    inode: Inode,
    time: u64,
    /// The name that was removed or changed.
    location: Option<Location>,
    /// `None` for a directory.
    version: Option<TouchedVersion>,
}

/// Decodes the value of a `Displaced` row. It omits the former names of directories.
pub fn decode_displaced_row(value: &[u8]) -> Result<Vec<Touch>, DecodeError> {
    let convert_displacement = |Displacement { inode, time, location, version }| {
        let version = version?;
        let kind = match location {
            Some(_) => TouchKind::Unlinked,
            None if version.manifest.is_empty() => TouchKind::Purged,
            None => TouchKind::Overwritten,
        };
        Some(Touch { inode, time, kind, location, version })
    };
    Ok(decode::<Vec<Displacement>>(value)?.into_iter().filter_map(convert_displacement).collect())
}

/// The value of a `Retained` row.
#[derive(Deserialize)]
pub(crate) struct RetainedVersion {
    pub manifest: Bytes,
    mtime: FileTime,
    _copy_inode: Option<Inode>,
    _is_complete: bool,
}

/// Writes the touches for the `Retained` and `Tombstone` rows of `shard`, which this node leads. It must precede the first purge.
/// A repetition changes nothing.
pub(crate) async fn convert_fallbacks(store: &Store, shard: ShardId, table: &Table) {
    while let Err(error) = convert_rows(store, shard, table).await {
        tracing::debug!("the conversion of the fallbacks of {shard} failed, and is repeated: {error}");
        store.router.runtime.sleep(RETRY_INTERVAL).await;
    }
}

async fn convert_rows(store: &Store, shard: ShardId, table: &Table) -> Result<(), StoreError> {
    let commit_writes = async |writes| store.transactions.begin_shard_transaction(shard).await?.commit(writes).await;
    let mut range = ranges::get_tombstone_range();
    while let Some(writes) = convert_tombstones(table, store.site, &mut range) {
        if !writes.is_empty() {
            commit_writes(writes).await?;
        }
        store.router.runtime.yield_now().await;
    }
    while let writes = convert_retained_rows(table, store.site, || store.router.clock.generate_timestamp())
        && !writes.is_empty()
    {
        commit_writes(writes).await?;
    }
    Ok(())
}

/// Removes a batch of rows from `range`, and returns the touches of those that another site than `site` has deleted.
fn convert_tombstones(table: &Table, site: SiteId, range: &mut KeyRange) -> Option<WriteBatch> {
    let (rows, mut writes) = (table.scan(range, BATCH_LIMIT), WriteBatch::default());
    *range = range.clone().start_after(&rows.last()?.0);
    for (key, value) in rows {
        let record: FileRecord = decode_stored(&value);
        if let Some(RowKey::Tombstone(inode)) = RowKey::decode(&key)
            && let Some(head) = record.get_head_version().filter(|head| head.content.size > 0)
            && let Some(unlink) = record.find_last_unlink().filter(|unlink| unlink.removed_at.origin != site)
            && record.kind == FileKind::Regular
        {
            let (location, version) = (Some(unlink.link.location.clone()), describe_version(&record, head));
            let touch = Touch { inode, time: unlink.removed_at.time, kind: TouchKind::Unlinked, location, version };
            let row = create_row(unlink.removed_at.origin, inode.0, &[touch]);
            if table.get(row.get_key()).is_none() {
                writes.push(row);
            }
        }
    }
    Some(writes)
}

/// Each `Retained` version of a file counts as overwritten by the next one. The last is in the file's record, or was
/// replaced by inline content. What a write at the local `site` has overwritten is no fallback.
fn convert_retained_rows(mut table: &Table, site: SiteId, generate_serial: impl Fn() -> u64) -> WriteBatch {
    let mut writes = WriteBatch::default();
    for (key, _) in table.scan(&ranges::get_incomplete_range(), BATCH_LIMIT) {
        writes.push(Write::Delete { key });
    }
    let rows = table.scan(&ranges::get_retained_range(), BATCH_LIMIT);
    // The last row of a full batch is converted with the next batch, which has its successor.
    for (index, (key, value)) in rows.iter().enumerate().take(rows.len() - usize::from(BATCH_LIMIT.is_reached(&rows))) {
        writes.push(Write::Delete { key: key.clone() });
        if let Some(RowKey::Retained { inode, timestamp }) = RowKey::decode(key)
            && let Some(RowKey::Retained { inode: next_inode, timestamp: successor }) =
                rows.get(index + 1).and_then(|(key, _)| RowKey::decode(key))
            && next_inode == inode
            && successor.origin != site
            && let Ok(Some(record)) = load_record(inode, &mut table)
        {
            let (RetainedVersion { manifest, mtime, .. }, ownership) =
                (decode_stored(value), record.attributes.ownership.get_value());
            let version = TouchedVersion { timestamp, manifest, mtime, ownership };
            let touch = Touch { inode, time: successor.time, kind: TouchKind::Overwritten, location: None, version };
            writes.push(create_row(successor.origin, generate_serial(), &[touch]));
        }
    }
    writes
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pandofs_crdt::{Content, FileChange, Ownership, Release, Stamp, Timestamp, Tombstone};
    use pandofs_runtime::codec::encode;
    use pandofs_runtime_sim::Simulation;
    use pandofs_storage::{Database, MemoryEngine};

    use super::*;

    #[test]
    fn displaced_row_is_read_as_touches() {
        let version = TouchedVersion {
            timestamp: Timestamp { time: 4, origin: SiteId(5), sequence: 6 },
            manifest: "m".into(),
            mtime: FileTime::from_nanoseconds(7_000_000_008),
            ownership: Ownership { uid: 9, gid: 10, mode: 11 },
        };
        let location = Some(Location::new(Inode(3), "f"));
        let expected = Touch { inode: Inode(1), time: 2, kind: TouchKind::Unlinked, location, version };
        let unlink = [1, 2, 1, 3, 1, b'f', 1, 4, 5, 6, 1, b'm', 14, 8, 9, 10, 11];
        let overwrite = [1, 2, 0, 1, 4, 5, 6, 1, b'm', 14, 8, 9, 10, 11];
        let purge = [1, 2, 0, 1, 4, 5, 6, 0, 14, 8, 9, 10, 11];
        let directory_move = [1, 2, 1, 3, 1, b'd', 0];
        let touches = decode_displaced_row(&[&[4][..], &unlink, &overwrite, &purge, &directory_move].concat()).unwrap();
        assert_eq!(touches[0], expected);
        let kinds = Vec::from_iter(touches.iter().map(|touch| touch.kind));
        assert_eq!(kinds, [TouchKind::Unlinked, TouchKind::Overwritten, TouchKind::Purged]);
    }

    #[test]
    fn a_file_that_another_site_has_deleted_gets_one_touch() {
        let database = Database::new(Simulation::new(0).get_runtime(), Arc::new(MemoryEngine::new()));
        let (table, location) = (database.get_table(ShardId(1)), Location::new(Inode(3), "f"));
        for origin in [SiteId(1), SiteId(2)] {
            let [created_at, removed_at] = [4, 5].map(|time| Timestamp { time, origin, sequence: 0 });
            let create_stamp = |timestamp| Stamp { timestamp, wall_time: FileTime::default() };
            let (mut record, content) = (FileRecord::default(), Content { data: "m".into(), size: 1 });
            let (kind, ownership, location) = (FileKind::Regular, Ownership::default(), location.clone());
            let creation = FileChange::Create {
                kind,
                device_number: 0,
                ownership,
                location,
                content,
                fileset: Default::default(),
            };
            record.apply_change(create_stamp(created_at), &creation);
            let tombstone =
                Tombstone { removed_at, link: record.links[0].clone(), observed_versions: vec![created_at] };
            let unlink = FileChange::Unlink { observed: vec![created_at], tombstone, release: Release::None };
            record.apply_change(create_stamp(removed_at), &unlink);
            table.put(RowKey::Tombstone(Inode(origin.0.into())).encode(), encode(&record));
        }
        let convert_rows = || convert_tombstones(&table, SiteId(2), &mut ranges::get_tombstone_range()).unwrap();
        let writes = convert_rows();
        let [Write::Insert { key, value }] = Vec::from_iter(writes.iter())[..] else { panic!("expected one insert") };
        let Some((SiteId(1), touches)) = crate::touches::decode_touches(key, value) else { panic!("{key:?}") };
        let [Touch { inode: Inode(1), time: 5, kind: TouchKind::Unlinked, .. }] = touches[..] else {
            panic!("{touches:?}")
        };
        assert_eq!((&touches[0].location, &touches[0].version.manifest[..]), (&Some(location), &b"m"[..]));
        table.put(key, value);
        assert!(convert_rows().is_empty());
    }

    #[test]
    fn retained_rows_of_version_1_become_touches() {
        let database = Database::new(Simulation::new(0).get_runtime(), Arc::new(MemoryEngine::new()));
        let (table, inode, version_count) =
            (database.get_table(ShardId(1)), Inode(7), BATCH_LIMIT.row_count as u64 + 10);
        table.put(RowKey::File(inode).encode(), encode(&FileRecord::default()));
        for time in 1..=version_count {
            // Version 3 was written at the local site.
            let timestamp = Timestamp { time, origin: SiteId(if time == 3 { 2 } else { 1 }), sequence: 0 };
            // The manifest "m", an mtime, no conflict copy, and incomplete.
            table.put(RowKey::Retained { inode, timestamp }.encode(), [1, b'm', 14, 8, 0, 0]);
            table.put(RowKey::Incomplete { timestamp, inode }.encode(), []);
        }
        let mut times = Vec::new();
        for _ in 0..2 {
            let writes = convert_retained_rows(&table, SiteId(2), || 0);
            for write in writes.iter() {
                let Write::Insert { value, .. } = write else {
                    table.delete(write.get_key());
                    continue;
                };
                let [Touch { time, version, .. }] = &decode_stored::<Vec<_>>(value)[..] else { panic!("{value:?}") };
                assert_eq!((&version.manifest[..], version.mtime.seconds), (&b"m"[..], 7));
                times.push((version.timestamp.time, *time));
            }
        }
        assert_eq!(times, Vec::from_iter((1..version_count).filter(|&time| time != 2).map(|time| (time, time + 1))));
        assert_eq!(table.scan(&KeyRange::all(), BATCH_LIMIT).len(), 1);
    }
}
