//! The format in which operations travel between sites: a version byte with flags, one [`Operation`], its [`ListingChanges`], an
//! optional [`OperationContext`], and [`Extensions`]. Versions 2 and 3 end after the listing changes, and version 1 before them.
//! Version 3 stands for version 2 with [`REWRITE_FLAG`].
//!
//! An operation is published on the shard that holds its record, and a manifest that refers to chunks is attached.

use bytes::Bytes;
use pandofs_chunks::Manifest;
use pandofs_crdt::{
    Change, FileChange, FileKind, FileUpdate, Inode, ListingChange, Operation, OperationContext, PathChange, is_barrier,
};
use pandofs_data_sync::DiscardContext;
use pandofs_protocol::ShardMap;
use pandofs_runtime::codec::{DecodeError, Extensions, decode, decode_prefix, encode};
use pandofs_runtime::probe;
use pandofs_store::{Attachment, JobAborted, RemoteOperations, SupersededAttachment, Transaction};
use pandofs_transport::ShardId;
use smallvec::SmallVec;

use crate::rewrites::{PathHash, Predecessor};

const STREAM_VERSION: u8 = 4;
const VERSION_MASK: u8 = 0x1F;
/// The operation creates a regular file.
const CREATION_FLAG: u8 = 0x20;
const REWRITE_FLAG: u8 = 0x40;
/// The operation names a predecessor or a discarded version.
const PREDECESSOR_FLAG: u8 = 0x80;

const PREDECESSOR_TAG: u8 = 0;
const PATH_HASH_TAG: u8 = 1;
const DISCARD_TAG: u8 = 2;
const FILESET_TAG: u8 = 3;
const DISCARDED_VERSION_TAG: u8 = 8;
const PARENT_PATH_HASH_TAG: u8 = 9;
const OWNERSHIP_TAG: u8 = 16;
const WIDENING_TAG: u8 = 24;

/// What the origin states about an operation.
#[derive(Default)]
pub(crate) struct Annotations {
    pub listing_changes: ListingChanges,
    pub context: Option<OperationContext>,
    /// For a creation, link or rename.
    pub predecessor: Option<Predecessor>,
    /// For the first attributes of a directory.
    pub path_hash: Option<PathHash>,
    /// For an operation that unlinks or empties a file with chunks.
    pub discard: Option<DiscardContext>,
    /// For an operation that deletes, truncates or shortens a version of its origin.
    pub discarded_version: Option<Predecessor>,
    /// For an unlink of a regular file.
    pub parent_path_hash: Option<PathHash>,
}

/// One for each of the `touched_parents` of an operation.
pub(crate) type ListingChanges = SmallVec<[ListingChange; 2]>;

/// `files` are the updates of the plan that `operation` belongs to.
pub(crate) fn publish_operation(
    transaction: &mut Transaction,
    shards: ShardMap,
    operation: &Operation,
    annotations: &Annotations,
    files: &[FileUpdate],
    is_rewrite: bool,
) {
    let shard = match operation.change {
        Change::Directory(_) | Change::ReportUndoneMove { .. } => ShardId::TOPOLOGY,
        Change::SetPolicy(..) => unreachable!("a policy is published on every shard"),
        Change::File(_) | Change::DirectoryAttributes(_) | Change::UnionAccess(_) | Change::RestrictDirectory(_) => {
            shards.get_home_shard(operation.inode)
        }
    };
    let attachment = create_attachment(operation)
        .map(|attachment| Attachment { superseded: find_superseded_attachment(operation, files), ..attachment });
    transaction.publish(shard, encode_operation(operation, annotations, is_rewrite), attachment);
}

pub(crate) fn encode_operation(operation: &Operation, annotations: &Annotations, is_rewrite: bool) -> Bytes {
    let Annotations { listing_changes, context, predecessor, path_hash, discard, discarded_version, parent_path_hash } =
        annotations;
    let is_write = matches!(operation.change, Change::File(FileChange::Write { .. }));
    let is_creation = matches!(operation.change, Change::File(FileChange::Create { kind: FileKind::Regular, .. }));
    let flags = u8::from(is_creation) * CREATION_FLAG
        + u8::from(is_rewrite && is_write) * REWRITE_FLAG
        + u8::from(predecessor.is_some() || discarded_version.is_some()) * PREDECESSOR_FLAG;
    let mut extensions = Extensions::default();
    predecessor.iter().for_each(|predecessor| extensions.set(PREDECESSOR_TAG, predecessor));
    operation.get_new_fileset().iter().for_each(|fileset| extensions.set(FILESET_TAG, fileset));
    path_hash.iter().for_each(|path_hash| extensions.set(PATH_HASH_TAG, path_hash));
    discard.iter().for_each(|discard| extensions.set(DISCARD_TAG, discard));
    discarded_version.iter().for_each(|version| extensions.set(DISCARDED_VERSION_TAG, version));
    parent_path_hash.iter().for_each(|path_hash| extensions.set(PARENT_PATH_HASH_TAG, path_hash));
    context.iter().flat_map(|context| context.ownership).for_each(|each| extensions.set(OWNERSHIP_TAG, &each));
    if let Change::DirectoryAttributes(update) = &operation.change {
        update.widening.iter().for_each(|widening| extensions.set(WIDENING_TAG, widening));
    }
    encode(&(STREAM_VERSION | flags, operation, listing_changes, context, extensions))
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
    payload.first().is_some_and(|&version| version == 3 || version & REWRITE_FLAG != 0)
}

/// False for an operation of formats 1 to 3.
pub(crate) fn names_predecessors(payload: &[u8]) -> bool {
    payload.first().is_some_and(|version| version & VERSION_MASK >= STREAM_VERSION)
}

/// The path change that `operation` of `item` can be, if it is of formats 1 to 3. It counts as having observed no other site.
pub(crate) fn find_contextless_change(item: &RemoteOperations, operation: &Operation) -> Option<PathChange> {
    let is_change = match &operation.change {
        _ if names_predecessors(&item.payload) => false,
        Change::Directory(_) => true,
        // In version 1, a change of access has the form of the first attributes.
        Change::DirectoryAttributes(update) => {
            update.ownership.is_some_and(is_barrier)
                && (update.observed_ownership.is_some() || item.payload[0] == 1)
                && operation.inode != Inode::ROOT
        }
        _ => false,
    };
    is_change.then(|| PathChange::list_from_operation(operation, &OperationContext::default()).next()).flatten()
}

pub(crate) fn peek_predecessor(payload: &[u8]) -> Option<Predecessor> {
    peek_named_versions(payload)?.predecessor
}

pub(crate) fn peek_discarded_version(payload: &[u8]) -> Option<Predecessor> {
    peek_named_versions(payload)?.discarded_version
}

/// Decodes nothing if the operation names no version.
fn peek_named_versions(payload: &[u8]) -> Option<Annotations> {
    payload.first().filter(|&version| version & PREDECESSOR_FLAG != 0)?;
    Some(decode_current_version(&payload[1..]).ok()?.1)
}

pub(crate) fn peek_discard_context(payload: &[u8]) -> Option<DiscardContext> {
    decode_current_version(payload.get(1..).filter(|_| names_predecessors(payload))?).ok()?.1.discard
}

/// The owner of the regular file that the operation creates. Decodes no other operation.
pub(crate) fn peek_creator(payload: &[u8]) -> Option<u32> {
    payload.first().filter(|&version| version & CREATION_FLAG != 0)?;
    let Change::File(FileChange::Create { ownership, .. }) = peek_operation(payload)?.change else { return None };
    Some(ownership.uid)
}

fn decode_current_version(body: &[u8]) -> Result<(Operation, Annotations), DecodeError> {
    let (mut operation, listing_changes, mut context, extensions): (
        Operation,
        _,
        Option<OperationContext>,
        Extensions,
    ) = decode(body)?;
    context.iter_mut().for_each(|context| context.ownership = extensions.get(OWNERSHIP_TAG));
    extensions.get(FILESET_TAG).into_iter().for_each(|fileset| operation.set_new_fileset(fileset));
    if let Change::DirectoryAttributes(update) = &mut operation.change {
        update.widening = extensions.get(WIDENING_TAG);
    }
    let (predecessor, path_hash) = (extensions.get(PREDECESSOR_TAG), extensions.get(PATH_HASH_TAG));
    if let Some(Predecessor { inode, .. }) = predecessor {
        probe!("namespace.predecessor_received" with (operation.inode, inode));
    }
    let (discard, discarded_version) = (extensions.get(DISCARD_TAG), extensions.get(DISCARDED_VERSION_TAG));
    let parent_path_hash = extensions.get(PARENT_PATH_HASH_TAG);
    Ok((
        operation,
        Annotations { listing_changes, context, predecessor, path_hash, discard, discarded_version, parent_path_hash },
    ))
}

/// The operation of a `payload` of any version.
pub(crate) fn peek_operation(payload: &[u8]) -> Option<Operation> {
    decode_prefix(payload.get(1..)?)
}

/// An operation cannot be skipped, so one that this build cannot read stops merging until the node is upgraded.
pub(crate) fn decode_operation(item: &RemoteOperations) -> Result<(Operation, Annotations), JobAborted> {
    let origin = item.origin.0;
    let result = match item.payload.first().map(|version| version & VERSION_MASK) {
        Some(1) => decode(&item.payload[1..]).map(|operation| (operation, Annotations::default())),
        Some(2 | 3) => decode(&item.payload[1..])
            .map(|(operation, listing_changes)| (operation, Annotations { listing_changes, ..Annotations::default() })),
        Some(STREAM_VERSION) => decode_current_version(&item.payload[1..]),
        version => {
            tracing::error!(
                "site {origin} sends operations of version {version:?}; this build reads 1 to {STREAM_VERSION}"
            );
            return Err(JobAborted);
        }
    };
    result.map_err(|error| {
        tracing::error!("site {origin} sent a malformed operation: {error}");
        JobAborted
    })
}
