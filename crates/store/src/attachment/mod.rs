//! Bulk data that operations refer to: fetching it from other sites, and what its collector needs.
//!
//! The store knows an attachment only by its descriptor. An [`AttachmentData`] moves and keeps the bytes.

mod damage;
mod discard_fetches;
mod epoch;
mod fetcher;
mod logged;
mod point_needs;
mod progress;
mod queue;
mod scanner;

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use pandofs_data_sync::{DiscardContext, Ending, OpenSuccessor, VersionEnd, VersionKey, VersionLedger};
use pandofs_runtime::LocalBoxFuture;
use pandofs_storage::Table;
use pandofs_transport::{ShardId, SiteId};
use serde::{Deserialize, Serialize};

pub(crate) use self::damage::AuditValidity;
pub use self::damage::Damage;
pub use self::epoch::{ShardEpoch, find_attachment_epoch};
use self::fetcher::Fetcher;
pub use self::logged::UnmergedOperations;
pub(crate) use self::progress::AttachmentProgress;
use crate::replication::log::{Item, read_segment};
use crate::shard::leader::Leader;
use crate::{Store, StoreError, VersionVector};

const PAGE_BYTES: usize = 64 << 10;

/// Bulk data that a published operation refers to, and that each receiving site must fetch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    pub descriptor: Bytes,
    /// Counts toward the reported lag until the receiver holds the data.
    pub byte_count: u64,
    /// An earlier attachment of the same site and shard. No site needs it after this one, so it leaves the lag.
    pub superseded: Option<SupersededAttachment>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SupersededAttachment {
    /// That of the transaction that published it.
    pub timestamp: u64,
    pub byte_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FetchError {
    #[error("no reachable site holds the attachment")]
    Unavailable,
    #[error("this site has no space for the attachment")]
    NoSpace,
}

/// The object of which an attachment is one version, such as a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Subject {
    pub id: u64,
    /// Another subject to which this version can move.
    pub related_id: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NeededVersion {
    pub writer: SiteId,
    /// That of the transaction that published it.
    pub timestamp: u64,
    pub descriptor: Bytes,
    pub byte_count: u64,
}

impl NeededVersion {
    /// Copies the descriptor, which would otherwise keep a whole row of the inbox in memory.
    fn into_detached(self) -> Self {
        Self { descriptor: Bytes::copy_from_slice(&self.descriptor), ..self }
    }
}

/// A discarded version whose path an operation gives to another subject.
pub struct NamedPredecessor {
    /// That of the discarded version.
    pub subject_id: u64,
    pub version: NeededVersion,
    pub successor_id: u64,
    /// Whether the operation creates the successor, and so shows its size.
    pub is_creation: bool,
}

/// What the rows of a subject and of its related subjects refer to.
#[derive(Default)]
pub struct SubjectNeeds {
    pub versions: Vec<NeededVersion>,
    /// Hidden versions that a retirement can have lost. They are needed only if another site holds them.
    pub optional_versions: Vec<NeededVersion>,
    /// The writer and timestamp of every version, including those without an attachment.
    pub writes: Vec<(SiteId, u64)>,
    /// The related subjects that have a version or can still get one.
    pub related_ids: Vec<u64>,
    /// Set if only deleted subjects need `versions`, until they are purged: this site's timestamp of the deletion.
    pub deleted_at: Option<u64>,
    /// Whether only open handles need `versions`: all their subjects would otherwise be purged.
    pub is_purge_due: bool,
}

/// What the store needs from the layer that holds the bytes of attachments.
pub trait AttachmentData {
    /// Makes the data behind `descriptor` durable at this site. `source` probably holds it. If it `is_deleted`, all other data goes first.
    fn fetch_attachment(
        &self,
        source: SiteId,
        descriptor: Bytes,
        is_deleted: bool,
    ) -> LocalBoxFuture<'static, Result<(), FetchError>>;

    /// An unmerged version of the subject `id` has arrived from `source`, and its fetch waits for that of an earlier one.
    fn announce_attachment(&self, _source: SiteId, _id: u64, _descriptor: &Bytes) {}

    /// The subject of the attachment of an operation. Without one, the attachment is needed whatever follows.
    fn identify_operation(&self, _payload: &[u8]) -> Option<Subject> {
        None
    }

    /// The id of the subject whose version an operation overwrites or deletes, if it passes `is_relevant`. It runs for every
    /// operation.
    fn identify_ending(&self, _payload: &[u8], _is_relevant: &dyn Fn(u64) -> bool) -> Option<(u64, Ending)> {
        None
    }

    /// It runs for every operation.
    fn identify_predecessor(&self, _payload: &[u8]) -> Option<NamedPredecessor> {
        None
    }

    /// The version that an operation truncates or unlinks, if it names one. It runs for every operation.
    fn identify_discarded_version(&self, _payload: &[u8]) -> Option<NeededVersion> {
        None
    }

    /// It runs only for an operation that has an ending.
    fn identify_discard_context(&self, _payload: &[u8]) -> Option<DiscardContext> {
        None
    }

    /// The uid for which an operation creates a subject that can have attachments. It runs for every operation.
    fn identify_creator(&self, _payload: &[u8]) -> Option<u32> {
        None
    }

    /// The subject of the attachments of an imported row. Without one, they are needed if the source holds them.
    fn identify_row(&self, _key: &[u8]) -> Option<Subject> {
        None
    }

    /// The versions that `table` has for the subject `id` and for `related_ids`. `can_be_lost` tells whether a retirement can have
    /// lost the data of a writer.
    fn list_needs(
        &self,
        _table: &Table,
        _id: u64,
        _related_ids: &[u64],
        _can_be_lost: &dyn Fn(SiteId) -> bool,
    ) -> SubjectNeeds {
        SubjectNeeds::default()
    }

    /// The versions that the history in `table` has for the subject `id` as of `commit_timestamp`. A deleted subject has none.
    fn list_past_versions(&self, _table: &Table, _id: u64, _commit_timestamp: u64) -> Vec<NeededVersion> {
        Vec::new()
    }

    /// The commit timestamp from which [`Self::list_past_versions`] is constant. `None` if `table` has no history of the subject `id`.
    fn find_last_change(&self, _table: &Table, _id: u64) -> Option<u64> {
        None
    }

    /// Whether `site` does not hold all data behind `descriptor` durably. `None` if it does not answer.
    fn is_attachment_missing(&self, _descriptor: Bytes, _site: SiteId) -> LocalBoxFuture<'static, Option<bool>> {
        Box::pin(std::future::ready(Some(false)))
    }
}

/// `imported` is the timestamp up to which the items of the inbox stand for imported rows.
fn identify_subject(data: &dyn AttachmentData, item: &Item, imported: u64) -> Option<Subject> {
    if item.timestamp <= imported { data.identify_row(&item.payload) } else { data.identify_operation(&item.payload) }
}

/// Gives one item of the log of `origin` to a ledger of the versions whose sizes pass `is_tracked`. Creations go to
/// the ledger of size 0.
fn record_operation(
    data: &dyn AttachmentData,
    origin: SiteId,
    item: &Item,
    ledger: &mut VersionLedger,
    rewrite_window: Duration,
    is_tracked: impl Fn(u64) -> bool,
) {
    if item.is_merge_record {
        return;
    }
    let byte_count = item.attachment.as_ref().map(|attachment| attachment.byte_count);
    let create_key = |subject| VersionKey { position: item.timestamp, subject };
    let discarded = data.identify_discarded_version(&item.payload).filter(|version| is_tracked(version.byte_count));
    let is_relevant = |subject| discarded.is_some() || ledger.has_subject(subject);
    if let Some((subject, ending)) = data.identify_ending(&item.payload, &is_relevant) {
        ledger.end_version(VersionEnd {
            operation: create_key(subject),
            ending,
            byte_count: byte_count.unwrap_or(0),
            discarded: discarded.map(|each| (VersionKey { position: each.timestamp, subject }, each.byte_count)),
            context: data.identify_discard_context(&item.payload),
        });
    }
    if let Some(uid) = is_tracked(0).then(|| data.identify_creator(&item.payload)).flatten() {
        ledger.add_creation(item.timestamp, uid, rewrite_window);
    }
    if let Some(NamedPredecessor { subject_id, version, successor_id, is_creation }) =
        data.identify_predecessor(&item.payload)
        && version.writer == origin
        && is_tracked(version.byte_count)
    {
        let predecessor = VersionKey { position: version.timestamp, subject: subject_id };
        ledger.add_predecessor(create_key(successor_id), predecessor, byte_count.or(is_creation.then_some(0)));
    }
    if let Some(byte_count) = byte_count.filter(|&byte_count| is_tracked(byte_count))
        && let Some(subject) = data.identify_operation(&item.payload)
    {
        ledger.add_version(create_key(subject.id), byte_count);
    }
}

/// The attachments of one node's store.
pub struct Attachments {
    store: Weak<Store>,
    data: OnceCell<Rc<dyn AttachmentData>>,
}

impl Attachments {
    pub(crate) fn new(store: Weak<Store>) -> Self {
        Self { store, data: OnceCell::new() }
    }

    pub(crate) fn start(&self, data: Rc<dyn AttachmentData>) {
        assert!(self.data.set(data).is_ok(), "the store was started twice");
    }

    /// Fetches the attachments in the log of `origin` until the term of `leader` ends.
    pub(crate) fn start_fetching(&self, leader: &Rc<Leader>, origin: SiteId) {
        let (store, data, shard_leader) = (self.get_store(), self.get_data().clone(), leader.clone());
        // The caller can be applying an entry, and so have borrowed the replica.
        leader.spawn(async move { Fetcher::new(store, data, shard_leader, origin).run().await });
    }

    /// For each origin, the timestamp up to which the data that its operations have displaced is no longer needed as a
    /// fallback. It allows nothing unless this node leads `shard`.
    pub fn get_releasable(&self, shard: ShardId) -> VersionVector {
        let store = self.get_store();
        let Ok(leader) = store.shards.get_leader(shard) else { return VersionVector::default() };
        let directive = leader.streams.directive.borrow();
        let mut releasable = directive.releasable.clone();
        if directive.poll_number == 0 {
            return releasable;
        }
        // A local change matters for as long as anything that another site has displaced before it is retained.
        let limits = store
            .shards
            .list_peer_sites()
            .filter(|&origin| !directive.retirements.is_recovered(origin, directive.complete.get(origin)))
            .map(|origin| (releasable.get(origin), directive.merged.get(origin)));
        let limits = limits.filter_map(|(released, merged)| (released < merged).then_some(released));
        let aged_time = leader.runtime.get_monotonic_time().checked_sub(store.shards.options.rewrite_window);
        let aged =
            aged_time.map_or(0, |time| store.replication.commit_times[shard.to_index()].borrow().find_committed(time));
        releasable.set(store.site, limits.fold(aged, u64::min));
        releasable
    }

    /// Whether the retirement of `origin` has started, as the leader of `shard` has heard. True unless this node is that leader.
    pub fn is_retiring(&self, shard: ShardId, origin: SiteId) -> bool {
        let leader = self.get_store().shards.get_leader(shard);
        !leader.is_ok_and(|leader| leader.streams.directive.borrow().retirements.get(origin).is_none())
    }

    /// Whether the retirement of `origin` has ended. False unless this node leads `shard`.
    pub fn is_recovered(&self, shard: ShardId, origin: SiteId) -> bool {
        self.get_store().shards.get_leader(shard).is_ok_and(|leader| {
            let directive = leader.streams.directive.borrow();
            directive.retirements.is_recovered(origin, directive.complete.get(origin))
        })
    }

    /// The operations of `origin` up to this position are older than the rewrite window. 0 unless this node leads `shard`.
    pub fn get_aged_position(&self, shard: ShardId, origin: SiteId) -> u64 {
        let Ok(leader) = self.get_store().shards.get_leader(shard) else { return 0 };
        leader.streams.get_log(origin).attachments.directive.borrow().awaited_discards.start.saturating_sub(1)
    }

    /// Has an effect only if this node leads `shard`. See [`VersionLedger::record_open_successors`].
    pub fn set_open_successors(&self, shard: ShardId, origin: SiteId, successors: Vec<OpenSuccessor>) {
        if let Ok(leader) = self.get_store().shards.get_leader(shard) {
            leader.streams.get_log(origin).attachments.open_successors.replace(successors);
        }
    }

    /// The position of this site's last operation on `shard`, of which this node must have a replica.
    pub fn get_last_operation(&self, shard: ShardId) -> u64 {
        self.get_store().shards.get_replica(shard).borrow().marks.operation
    }

    /// One page of the subjects whose attachments from `origin` on `shard` the site may lack, and the `after` of the next
    /// page. The first `after` is 0. With this site as `origin`, they are those of [`Self::store_damage`].
    pub async fn list_pending_subjects(
        &self,
        shard: ShardId,
        origin: SiteId,
        after: u64,
    ) -> Result<(BTreeSet<Subject>, Option<u64>), StoreError> {
        let store = self.get_store();
        let leader = store.shards.get_leader(shard)?;
        if origin == store.site {
            return Ok((
                leader
                    .streams
                    .directive
                    .borrow()
                    .damaged_ids
                    .iter()
                    .map(|&id| Subject { id, related_id: None })
                    .collect(),
                None,
            ));
        }
        if !store.shards.list_peer_sites().any(|peer| peer == origin) {
            return Ok(Default::default());
        }
        leader.confirm_leadership().await?;
        let (complete, usable) =
            (leader.streams.get_log(origin).attachments.complete.get(), leader.streams.get_usable(origin));
        let segment = read_segment(&leader.table, origin, after.max(complete), usable, PAGE_BYTES);
        let imported = store.shards.get_replica(shard).borrow().state.imported.get(origin);
        let items = segment.items.iter().filter(|item| item.attachment.is_some());
        let subjects = items.filter_map(|item| identify_subject(&**self.get_data(), item, imported)).collect();
        Ok((subjects, (segment.through < usable).then_some(segment.through)))
    }

    fn get_data(&self) -> &Rc<dyn AttachmentData> {
        self.data.get().expect("the store was started")
    }

    fn get_store(&self) -> Rc<Store> {
        self.store.upgrade().expect("the store owns its attachments")
    }
}
