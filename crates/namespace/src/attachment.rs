//! The manifests that operations and rows carry, as the store's attachments. Their subject is the file.

use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use pandofs_chunks::{ChunkClient, ChunkError, Manifest, Priority};
use pandofs_crdt::{Change, FileChange, FileRecord, Inode, Location, Release, Version};
use pandofs_protocol::NameHash;
use pandofs_runtime::LocalBoxFuture;
use pandofs_storage::Table;
use pandofs_store::{AttachmentData, FetchError, NeededVersion, ReplacementKind, Subject, SubjectNeeds};
use pandofs_transport::SiteId;

use crate::application::NodeState;
use crate::collection::FILE_GRACE_GENERATIONS;
use crate::file::load_record;
use crate::rows::RowKey;
use crate::stream::{is_rewrite, peek_operation, peek_payload_inode};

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

    fn identify_operation(&self, payload: &[u8]) -> Option<Subject> {
        let operation = peek_operation(payload)?;
        // A pin moves a version to the record of its conflict copy.
        let related_id = match operation.change {
            Change::File(FileChange::Write { copy_inode, .. }) => Some(copy_inode.0),
            _ => None,
        };
        Some(Subject { id: operation.inode.0, related_id })
    }

    fn identify_replacement(
        &self,
        payload: &[u8],
        is_relevant: &dyn Fn(u64) -> bool,
    ) -> Option<(u64, ReplacementKind)> {
        let Inode(id) = peek_payload_inode(payload).filter(|inode| is_relevant(inode.0))?;
        let operation = peek_operation(payload)?;
        let kind = match &operation.change {
            Change::File(FileChange::Write { .. }) if is_rewrite(payload) => {
                ReplacementKind::Discard { path_id: id, name_id: None, has_remote_path: false }
            }
            Change::File(FileChange::Write { .. }) => ReplacementKind::Edit,
            Change::File(FileChange::Unlink { release: Release::None, .. }) => return None,
            // In a rename, the link of the other file touches the directory.
            Change::File(FileChange::Unlink { .. }) if operation.list_touched_parents().next().is_none() => {
                ReplacementKind::Rename
            }
            Change::File(FileChange::Unlink { tombstone, .. }) => {
                let (path_id, name_id) = compute_path_ids(&tombstone.link.location);
                let shards = &self.state.shards;
                let has_remote_path =
                    shards.get_home_shard(tombstone.link.location.parent) != shards.get_home_shard(Inode(id));
                ReplacementKind::Discard { path_id, name_id: Some(name_id), has_remote_path }
            }
            _ => return None,
        };
        Some((id, kind))
    }

    fn identify_new_path(&self, payload: &[u8]) -> Option<(u64, u64)> {
        match peek_operation(payload)?.change {
            Change::File(FileChange::Create { location, .. } | FileChange::Link { location, .. }) => {
                Some(compute_path_ids(&location))
            }
            _ => None,
        }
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
            needs.versions.extend(list_needed_versions(&record, can_be_lost).filter_map(describe_version));
            needs.writes.extend(record.versions.iter().map(|each| (each.timestamp.origin, each.timestamp.time)));
            needs.deleted_at = needs.deleted_at.max(Some(record.changed_at));
            // Each write to an unlinked file postpones its purge.
            is_live |= !record.is_deleted() || record.get_head_version().is_some_and(|head| !head.is_released());
        }
        needs.deleted_at.take_if(|_| is_live);
        needs
    }

    fn is_attachment_missing(&self, descriptor: Bytes, site: SiteId) -> LocalBoxFuture<'static, Option<bool>> {
        let (chunks, manifest) = (self.chunks.clone(), Manifest::decode(descriptor));
        Box::pin(async move { async { chunks.is_content_lost(&manifest?, &[site]).await }.await.ok() })
    }
}

/// The `path_id` and the `name_id`.
fn compute_path_ids(Location { parent, name }: &Location) -> (u64, u64) {
    let name_id = NameHash::compute(name).0;
    (name_id ^ parent.0.reverse_bits(), name_id)
}

/// Hidden versions count, like deleted files until they are purged, because a concurrent rename can reveal them. Those
/// that a live file hides do not count if their writer passes `can_be_lost`: nothing would replace their lost data.
fn list_needed_versions<'a>(
    record: &'a FileRecord,
    can_be_lost: &dyn Fn(SiteId) -> bool,
) -> impl Iterator<Item = &'a Version> {
    let mut versions = Vec::from_iter(&record.versions);
    if !record.is_deleted() && versions.iter().any(|version| can_be_lost(version.timestamp.origin)) {
        let copies = record.list_copies().into_iter().map(|(_, version)| version);
        let visible = BTreeSet::from_iter(copies.chain(record.get_head_version()).map(|version| version.timestamp));
        versions.retain(|version| !can_be_lost(version.timestamp.origin) || visible.contains(&version.timestamp));
    }
    versions.into_iter()
}

/// `None` if the version has no chunks.
fn describe_version(Version { timestamp, content, .. }: &Version) -> Option<NeededVersion> {
    let manifest = Manifest::decode(content.data.clone()).ok().filter(Manifest::has_chunks)?;
    let (descriptor, byte_count) = (manifest.to_bytes(), manifest.get_allocated_bytes());
    Some(NeededVersion { writer: timestamp.origin, timestamp: timestamp.time, descriptor, byte_count })
}
