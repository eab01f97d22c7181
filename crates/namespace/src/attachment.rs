//! The manifests that operations and rows carry, as the store's attachments. Their subject is the file.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::rc::Rc;

use bytes::Bytes;
use pandofs_chunks::{ChunkClient, ChunkError, Manifest, Priority};
use pandofs_crdt::{Change, FileChange, FileRecord, Inode, Release, Timestamp};
use pandofs_data_sync::{DiscardContext, Ending};
use pandofs_runtime::LocalBoxFuture;
use pandofs_storage::{KeyRange, Retention, ScanLimit, Table};
use pandofs_store::{AttachmentData, FetchError, LockId, NamedPredecessor, NeededVersion, Row, Subject, SubjectNeeds};
use pandofs_transport::SiteId;

use crate::application::NodeState;
use crate::collection::FILE_GRACE_GENERATIONS;
use crate::file::{RowSource, load_record};
use crate::rewrites::Predecessor;
use crate::rows::RowKey;
use crate::stream::{
    is_rewrite, names_predecessors, peek_creator, peek_discard_context, peek_discarded_version, peek_operation,
    peek_payload_inode, peek_predecessor,
};
use crate::touches::is_part_of_rename;

pub(crate) struct FileData {
    pub state: Rc<NodeState>,
    pub chunks: Rc<ChunkClient>,
}

impl FileData {
    /// Whether `record`, which is that of `inode`, is purged as soon as it has no lease.
    fn is_purge_due(&self, inode: Inode, record: &FileRecord) -> bool {
        let stable = self.state.get_stable_timestamps(self.state.shards.get_home_shard(inode));
        record.is_deleted() && record.changed_at <= stable.get_unchanged_before(FILE_GRACE_GENERATIONS)
    }
}

impl AttachmentData for FileData {
    fn fetch_attachment(
        &self,
        source: SiteId,
        descriptor: Bytes,
        is_deleted: bool,
    ) -> LocalBoxFuture<'static, Result<(), FetchError>> {
        let chunks = self.chunks.clone();
        chunks.raise_epoch(self.state.store.upgrade().map_or(0, |store| store.attachments.get_epoch()));
        Box::pin(async move {
            let manifest = Manifest::decode(descriptor).map_err(|_| FetchError::Unavailable)?;
            let priority =
                if is_deleted { Priority::DeletedFile } else { Priority::for_version(manifest.get_allocated_bytes()) };
            chunks.ensure_content_local(&manifest, source, priority).await.map_err(|error| match error {
                ChunkError::NoSpace => FetchError::NoSpace,
                _ => FetchError::Unavailable,
            })
        })
    }

    /// A read starts again with each new version, and so would never get the pages of a file that changes in each round trip.
    fn announce_attachment(&self, source: SiteId, id: u64, descriptor: &Bytes) {
        let inode = Inode(id);
        if self.state.file_leaders.has_reader(self.state.shards.get_home_shard(inode), inode)
            && let Ok(manifest) = Manifest::decode(Bytes::copy_from_slice(descriptor))
        {
            self.chunks.start_page_fetch(manifest, source);
        }
    }

    fn identify_operation(&self, payload: &[u8]) -> Option<Subject> {
        let operation = peek_operation(payload)?;
        // A pin moves a version to the record of its conflict copy.
        let related_id = match operation.change {
            Change::File(FileChange::Write { copy_inode, .. }) => Some(copy_inode.0),
            _ => None,
        };
        Some(Subject { id: operation.inode.0, related_id })
    }

    fn identify_ending(&self, payload: &[u8], is_relevant: &dyn Fn(u64) -> bool) -> Option<(u64, Ending)> {
        let Inode(id) = peek_payload_inode(payload).filter(|inode| is_relevant(inode.0))?;
        let operation = peek_operation(payload)?;
        let ending = match &operation.change {
            Change::File(FileChange::Write { .. }) if is_rewrite(payload) => Ending::Truncation,
            Change::File(FileChange::Write { .. }) => Ending::Edit,
            Change::File(FileChange::Unlink { release: Release::None, .. }) => return None,
            Change::File(FileChange::Unlink { .. }) if is_part_of_rename(&operation) => Ending::RenameOver,
            Change::File(FileChange::Unlink { .. }) if names_predecessors(payload) => Ending::Unlink,
            Change::File(FileChange::Unlink { .. }) => Ending::UnlinkWithUnknownRewrite,
            _ => return None,
        };
        Some((id, ending))
    }

    fn identify_predecessor(&self, payload: &[u8]) -> Option<NamedPredecessor> {
        let (Predecessor { inode, timestamp, manifest }, operation) =
            (peek_predecessor(payload)?, peek_operation(payload)?);
        Some(NamedPredecessor {
            subject_id: inode.0,
            version: describe_version(timestamp, &manifest)?,
            successor_id: operation.inode.0,
            is_creation: matches!(operation.change, Change::File(FileChange::Create { .. })),
        })
    }

    fn identify_discarded_version(&self, payload: &[u8]) -> Option<NeededVersion> {
        peek_discarded_version(payload).and_then(|version| describe_version(version.timestamp, &version.manifest))
    }

    fn identify_discard_context(&self, payload: &[u8]) -> Option<DiscardContext> {
        peek_discard_context(payload)
    }

    fn identify_creator(&self, payload: &[u8]) -> Option<u32> {
        peek_creator(payload)
    }

    fn identify_row(&self, key: &[u8]) -> Option<Subject> {
        match RowKey::decode(key)? {
            RowKey::File(inode) | RowKey::Tombstone(inode) | RowKey::Version { inode, .. } => {
                Some(Subject { id: inode.0, related_id: None })
            }
            _ => None,
        }
    }

    fn list_needs(
        &self,
        mut table: &Table,
        id: u64,
        related_ids: &[u64],
        can_be_lost: &dyn Fn(SiteId) -> bool,
    ) -> SubjectNeeds {
        let (mut needs, mut is_live) = (SubjectNeeds { is_purge_due: true, ..SubjectNeeds::default() }, false);
        for &id in [id].iter().chain(related_ids) {
            let Ok(record) = load_record(Inode(id), &mut table);
            let Some(record) = record else { continue };
            needs.is_purge_due &= self.is_purge_due(Inode(id), &record);
            let copy_inodes = record.versions.iter().filter_map(|version| version.copy_inode);
            needs.related_ids.extend(copy_inodes.map(|inode| inode.0).chain([id]));
            let hidden_timestamps = list_optional_timestamps(&record, can_be_lost);
            for version in &record.versions {
                let is_optional = hidden_timestamps.contains(&version.timestamp);
                let versions = if is_optional { &mut needs.optional_versions } else { &mut needs.versions };
                versions.extend(describe_version(version.timestamp, &version.content.data));
            }
            needs.writes.extend(record.versions.iter().map(|each| (each.timestamp.origin, each.timestamp.time)));
            needs.deleted_at = needs.deleted_at.max(Some(record.changed_at));
            // Each write to an unlinked file postpones its purge.
            is_live |= !record.is_deleted() || record.get_head_version().is_some_and(|head| !head.is_released());
        }
        needs.deleted_at.take_if(|_| is_live);
        needs
    }

    fn list_past_versions(&self, table: &Table, id: u64, commit_timestamp: u64) -> Vec<NeededVersion> {
        let Ok(record) = load_record(Inode(id), &mut PastRows { table, commit_timestamp });
        let versions = record.iter().flat_map(|record| &record.versions);
        versions.filter_map(|version| describe_version(version.timestamp, &version.content.data)).collect()
    }

    fn find_last_change(&self, table: &Table, id: u64) -> Option<u64> {
        let (key, limit) = (RowKey::File(Inode(id)).encode_inline(), ScanLimit::with_row_count(1));
        table.list_row_history(&key, 0..=u64::MAX, &Retention::default(), limit).first().map(|state| state.timestamp)
    }

    fn is_attachment_missing(&self, descriptor: Bytes, site: SiteId) -> LocalBoxFuture<'static, Option<bool>> {
        let (chunks, manifest) = (self.chunks.clone(), Manifest::decode(descriptor));
        Box::pin(async move { async { chunks.is_content_lost(&manifest?, &[site]).await }.await.ok() })
    }
}

/// The rows of `table` as of `commit_timestamp`.
struct PastRows<'a> {
    table: &'a Table,
    commit_timestamp: u64,
}

impl RowSource for PastRows<'_> {
    type Error = Infallible;

    fn get_row(&mut self, _: LockId, key: &[u8]) -> Result<Option<Bytes>, Infallible> {
        Ok(self.table.get_as_of(key, self.commit_timestamp))
    }

    fn scan_rows(&mut self, _: LockId, prefix: &[u8]) -> Result<Vec<Row>, Infallible> {
        Ok(self.table.scan_as_of(&KeyRange::with_prefix(prefix), self.commit_timestamp, ScanLimit::UNLIMITED).rows)
    }
}

/// Hidden versions are needed, like deleted files until they are purged, because a concurrent rename can reveal them. Those
/// that a live file hides are optional if their writer passes `can_be_lost`: nothing would replace their lost data.
fn list_optional_timestamps(record: &FileRecord, can_be_lost: &dyn Fn(SiteId) -> bool) -> BTreeSet<Timestamp> {
    let all_timestamps = record.versions.iter().map(|version| version.timestamp);
    let mut timestamps =
        BTreeSet::from_iter(all_timestamps.filter(|each| !record.is_deleted() && can_be_lost(each.origin)));
    if !timestamps.is_empty() {
        let copies = record.list_copies().into_iter().map(|(_, version)| version);
        for version in copies.chain(record.get_head_version()) {
            timestamps.remove(&version.timestamp);
        }
    }
    timestamps
}

/// `None` if the version has no chunks.
fn describe_version(timestamp: Timestamp, manifest: &Bytes) -> Option<NeededVersion> {
    let manifest = Manifest::decode(manifest.clone()).ok().filter(Manifest::has_chunks)?;
    let (descriptor, byte_count) = (manifest.to_bytes(), manifest.get_allocated_bytes());
    Some(NeededVersion { writer: timestamp.origin, timestamp: timestamp.time, descriptor, byte_count })
}
