//! The format in which operations travel between sites: a version byte, one [`Operation`], and its [`ListingChanges`].
//! Version 1 lacks the latter. Version 3 is like 2, and marks the first write after a truncation to zero.
//! If the version byte has [`CONTEXT_FLAG`], an [`OperationContext`] follows.
//!
//! An operation is published on the shard that holds its record, and a manifest that refers to chunks is attached.

use pandofs_chunks::Manifest;
use pandofs_crdt::{Change, FileChange, FileKind, FileUpdate, Inode, ListingChange, Operation, OperationContext};
use pandofs_protocol::ShardMap;
use pandofs_runtime::codec::{decode, decode_prefix, encode};
use pandofs_store::{Attachment, JobAborted, RemoteOperations, SupersededAttachment, Transaction};
use pandofs_transport::ShardId;
use smallvec::SmallVec;

const STREAM_VERSION: u8 = 2;
const REWRITE_VERSION: u8 = 3;
const CONTEXT_FLAG: u8 = 0x80;

/// One for each of the `touched_parents` of an operation.
pub(crate) type ListingChanges = SmallVec<[ListingChange; 2]>;

/// `files` are the updates of the plan that `operation` belongs to.
pub(crate) fn publish_operation(
    transaction: &mut Transaction,
    shards: ShardMap,
    operation: &Operation,
    listing_changes: &ListingChanges,
    context: Option<OperationContext>,
    files: &[FileUpdate],
    is_rewrite: bool,
) {
    let shard = match operation.change {
        Change::Directory(_) => ShardId::TOPOLOGY,
        Change::File(_) | Change::DirectoryAttributes(_) | Change::UnionAccess(_) | Change::RestrictDirectory(_) => {
            shards.get_home_shard(operation.inode)
        }
    };
    let attachment = create_attachment(operation)
        .map(|attachment| Attachment { superseded: find_superseded_attachment(operation, files), ..attachment });
    let is_write = matches!(operation.change, Change::File(FileChange::Write { .. }));
    let version = if is_rewrite && is_write { REWRITE_VERSION } else { STREAM_VERSION };
    let payload = match context {
        Some(context) => encode(&(version | CONTEXT_FLAG, operation, listing_changes, context)),
        None => encode(&(version, operation, listing_changes)),
    };
    transaction.publish(shard, payload, attachment);
}

/// The attachment of the version that `operation` replaces, if this site has written that version to this record.
fn find_superseded_attachment(operation: &Operation, files: &[FileUpdate]) -> Option<SupersededAttachment> {
    let Change::File(FileChange::Write { observed, .. }) = &operation.change else { return None };
    let record = files.iter().find(|update| update.inode == operation.inode)?.before.as_ref()?;
    let version = record.versions.iter().find(|version| {
        version.timestamp.origin == operation.stamp.timestamp.origin
            && observed.contains(&version.timestamp)
            && version.copy_inode != Some(operation.inode)
            && !record.materialized.contains(&version.timestamp)
    })?;
    let manifest = Manifest::decode(version.content.data.clone()).ok().filter(Manifest::has_chunks)?;
    Some(SupersededAttachment { timestamp: version.timestamp.time, byte_count: manifest.get_allocated_bytes() })
}

fn create_attachment(operation: &Operation) -> Option<Attachment> {
    if matches!(operation.change, Change::File(FileChange::Create { kind, .. }) if kind != FileKind::Regular) {
        return None;
    }
    Manifest::decode(operation.get_content()?.data.clone()).ok().filter(Manifest::has_chunks).map(attach_manifest)
}

pub(crate) fn attach_manifest(manifest: Manifest) -> Attachment {
    Attachment { descriptor: manifest.to_bytes(), byte_count: manifest.get_allocated_bytes(), superseded: None }
}

/// The first field of what [`decode_operation`] returns.
pub(crate) fn peek_inode(item: &RemoteOperations) -> Option<Inode> {
    peek_payload_inode(&item.payload)
}

pub(crate) fn peek_payload_inode(payload: &[u8]) -> Option<Inode> {
    decode_prefix(payload.get(1..)?)
}

pub(crate) fn is_rewrite(payload: &[u8]) -> bool {
    payload.first().is_some_and(|version| version & !CONTEXT_FLAG == REWRITE_VERSION)
}

/// The operation of a `payload` of any version.
pub(crate) fn peek_operation(payload: &[u8]) -> Option<Operation> {
    decode_prefix(payload.get(1..)?)
}

/// An operation cannot be skipped, so one that this build cannot read stops merging until the node is upgraded.
pub(crate) fn decode_operation(
    item: &RemoteOperations,
) -> Result<(Operation, ListingChanges, Option<OperationContext>), JobAborted> {
    let origin = item.origin.0;
    let result = match item.payload.first() {
        Some(1) => decode(&item.payload[1..]).map(|operation| (operation, ListingChanges::new(), None)),
        Some(&(STREAM_VERSION | REWRITE_VERSION)) => {
            decode(&item.payload[1..]).map(|(operation, changes)| (operation, changes, None))
        }
        Some(version) if matches!(version ^ CONTEXT_FLAG, STREAM_VERSION | REWRITE_VERSION) => {
            decode(&item.payload[1..]).map(|(operation, changes, context)| (operation, changes, Some(context)))
        }
        version => {
            tracing::error!(
                "site {origin} sends operations of version {version:?}; this build reads 1 to {REWRITE_VERSION}"
            );
            return Err(JobAborted);
        }
    };
    result.map_err(|error| {
        tracing::error!("site {origin} sent a malformed operation: {error}");
        JobAborted
    })
}
