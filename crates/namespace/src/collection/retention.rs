//! Keeps the last version of a file whose data the site holds in full, until a newer one is complete.
//!
//! A version that is merged ahead of its data gets a `Retained` and an `Incomplete` row, and the head that it meets gets a
//! `Retained` row. When the store has fetched the data, the version is marked complete and the older complete ones are
//! released. When none is incomplete, all are. If the data is lost with its site, the file falls back to one of these
//! versions. Only jobs write these rows, so they need no lock.

use std::collections::BTreeMap;

use bytes::Bytes;
use pandofs_chunks::Manifest;
use pandofs_crdt::{Change, FileChange, FileRecord, Inode, Operation, PinTarget, Timestamp, Version};
use pandofs_protocol::RetainedVersion;
use pandofs_runtime::codec::encode;
use pandofs_storage::{ScanLimit, Table};
use pandofs_store::{JobAborted, JobStep, Row, Write};
use pandofs_transport::{ShardId, SiteId};

use crate::application::NodeState;
use crate::file::load_record;
use crate::rows::{RowKey, decode_stored, ranges};
use crate::stream::create_attachment;

/// The versions of each origin that one job marks complete on one shard.
const BATCH_SIZE: usize = 512;

/// Retains the versions of one file during one merge.
pub(crate) struct Retention<'a> {
    state: &'a NodeState,
    shard: ShardId,
    /// The versions whose rows this merge has written.
    retained: Vec<Timestamp>,
}

impl<'a> Retention<'a> {
    pub fn new(state: &'a NodeState, shard: ShardId) -> Self {
        Self { state, shard, retained: Vec::new() }
    }

    /// Call before `operation` is applied to `record`.
    pub fn observe_operation(&mut self, step: &mut JobStep, record: &FileRecord, operation: &Operation) {
        let (inode, timestamp) = (operation.inode, operation.stamp.timestamp);
        if operation.get_content().is_none()
            || timestamp.time <= self.state.get_complete_timestamp(self.shard, timestamp.origin)
        {
            return;
        }
        let Some(attachment) = create_attachment(operation) else { return };
        if let Some(head) = record.get_head_version()
            && !self.retained.contains(&head.timestamp)
            && step.get_table().get(&RowKey::Retained { inode, timestamp: head.timestamp }.encode()).is_none()
        {
            let Version { content, mtime, copy_inode, .. } = head.clone();
            let version = RetainedVersion { manifest: content.data, mtime: mtime.value, copy_inode, is_complete: true };
            write_version(step, inode, head.timestamp, &version);
        }
        let (mtime, copy_inode) = match &operation.change {
            Change::File(FileChange::Write { mtime, copy_inode, .. }) => (*mtime, Some(*copy_inode)),
            Change::File(FileChange::Pin { target: PinTarget::Copy(source), .. }) => (source.version.mtime.value, None),
            _ => (operation.stamp.wall_time, None),
        };
        let version = RetainedVersion { manifest: attachment.descriptor, mtime, copy_inode, is_complete: false };
        write_version(step, inode, timestamp, &version);
        step.write(Write::Put { key: RowKey::Incomplete { timestamp, inode }.encode(), value: Bytes::new() });
        self.retained.push(timestamp);
    }
}

fn write_version(step: &mut JobStep, inode: Inode, timestamp: Timestamp, version: &RetainedVersion) {
    step.write(Write::Put { key: RowKey::Retained { inode, timestamp }.encode(), value: encode(version) });
}

pub(crate) fn decode_retained_row((key, value): &Row) -> (Inode, Timestamp, RetainedVersion) {
    match RowKey::decode(key) {
        Some(RowKey::Retained { inode, timestamp }) => (inode, timestamp, decode_stored(value)),
        _ => panic!("the key {key:?} is not that of a `Retained` row"),
    }
}

fn decode_incomplete_row((key, _): &Row) -> (Inode, Timestamp) {
    match RowKey::decode(key) {
        Some(RowKey::Incomplete { inode, timestamp }) => (inode, timestamp),
        _ => panic!("the key {key:?} is not that of an `Incomplete` row"),
    }
}

pub(crate) fn has_due_work(state: &NodeState, shard: ShardId, table: &Table) -> bool {
    !table.scan(&ranges::get_retained_range(None), ScanLimit::with_row_count(1)).is_empty()
        && !scan_completed_rows(state, shard, table, 1).is_empty()
}

/// At most `row_count` `Incomplete` rows of each origin, whose data has arrived since.
fn scan_completed_rows(state: &NodeState, shard: ShardId, table: &Table, row_count: usize) -> Vec<Row> {
    let scan_origin = |origin| {
        let range = ranges::get_incomplete_range(origin, 0, state.get_complete_timestamp(shard, origin));
        table.scan(&range, ScanLimit::with_row_count(row_count))
    };
    (0..state.site_names.len() as u16).map(SiteId).flat_map(scan_origin).collect()
}

pub(crate) async fn release_versions(state: &NodeState, shard: ShardId, step: &mut JobStep) -> Result<(), JobAborted> {
    let mut completed: BTreeMap<Inode, Vec<Timestamp>> = BTreeMap::new();
    for row in scan_completed_rows(state, shard, step.get_table(), BATCH_SIZE) {
        let (inode, timestamp) = decode_incomplete_row(&row);
        completed.entry(inode).or_default().push(timestamp);
        step.write(Write::Delete { key: row.0 });
    }
    for (inode, timestamps) in completed {
        step.yield_if_due().await?;
        let rows = step.get_table().scan(&ranges::get_retained_range(Some(inode)), ScanLimit::UNLIMITED);
        let is_complete =
            |(_, timestamp, version): &(_, _, RetainedVersion)| version.is_complete || timestamps.contains(timestamp);
        let (mut complete, incomplete): (Vec<_>, Vec<_>) = rows.iter().map(decode_retained_row).partition(is_complete);
        if let Some((_, timestamp, version)) = complete.pop_if(|_| !incomplete.is_empty()) {
            write_version(step, inode, timestamp, &RetainedVersion { is_complete: true, ..version });
        }
        for (_, timestamp, _) in complete {
            step.write(Write::Delete { key: RowKey::Retained { inode, timestamp }.encode() });
        }
    }
    Ok(())
}

/// The manifests of the files to which the transaction of `origin` at `time` gave incomplete versions. `None` until the
/// transaction is merged, and once its data was complete.
///
/// Hidden versions count, like deleted files until they are purged, because a concurrent rename can reveal them. Those
/// that a live file hides do not count if `is_origin_retired`: nothing would replace their lost data.
pub(crate) fn list_replacements(
    mut table: &Table,
    origin: SiteId,
    time: u64,
    is_origin_retired: bool,
) -> Option<Vec<Bytes>> {
    let rows = table.scan(&ranges::get_incomplete_range(origin, time, time), ScanLimit::UNLIMITED);
    let mut manifests = Vec::new();
    for (inode, timestamp) in rows.iter().map(decode_incomplete_row) {
        let version: RetainedVersion = decode_stored(&table.get(&RowKey::Retained { inode, timestamp }.encode())?);
        // A pin moves a version to the record of its conflict copy.
        for inode in [inode].into_iter().chain(version.copy_inode) {
            let Ok(record) = load_record(inode, &mut table);
            let Some(record) = record else { continue };
            let mut versions = Vec::from_iter(&record.versions);
            if is_origin_retired && !record.is_deleted() {
                let copies = record.list_copies().into_iter().map(|(_, version)| version);
                versions = copies.chain(record.get_head_version()).collect();
            }
            manifests.extend(versions.into_iter().map(|version| version.content.data.clone()));
        }
    }
    manifests.retain(|manifest| Manifest::decode(manifest.clone()).is_ok_and(|manifest| manifest.has_chunks()));
    (!rows.is_empty()).then_some(manifests)
}
