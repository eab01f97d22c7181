//! Bulk data that operations refer to: fetching it from other sites, and what its collector needs.
//!
//! The store knows an attachment only by its descriptor. An [`AttachmentData`] moves and keeps the bytes.

mod epoch;
mod fetcher;
mod loss;
mod progress;

use std::cell::OnceCell;
use std::rc::{Rc, Weak};

use bytes::Bytes;
use pandofs_runtime::LocalBoxFuture;
use pandofs_storage::Table;
use pandofs_transport::{ShardId, SiteId};
use serde::{Deserialize, Serialize};

pub use self::epoch::{ShardEpoch, UnmergedOperations, find_attachment_epoch};
use self::fetcher::Fetcher;
pub(crate) use self::progress::AttachmentProgress;
use crate::Store;
use crate::shard::leader::Leader;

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
#[error("no reachable site holds the attachment")]
pub struct AttachmentUnavailable;

/// What the store needs from the layer that holds the bytes of attachments.
pub trait AttachmentData {
    /// Called when an attachment of the copied row `key` is unavailable. Returns the descriptors that the subject of the
    /// row needs now, according to `table`. With `None` the store keeps waiting for the attachment.
    fn list_row_replacements(&self, _table: &Table, _key: &[u8]) -> Option<Vec<Bytes>> {
        None
    }

    /// Makes the data behind `descriptor` durable at this site. The store repeats the call until it succeeds.
    fn fetch_attachment(
        &self,
        origin: SiteId,
        descriptor: Bytes,
    ) -> LocalBoxFuture<'static, Result<(), AttachmentUnavailable>>;

    /// Whether it is certain that none of `sites` holds the data behind `descriptor`.
    fn is_attachment_lost(&self, _descriptor: Bytes, _sites: Vec<SiteId>) -> LocalBoxFuture<'static, bool> {
        Box::pin(std::future::ready(false))
    }

    /// Whether the site has ever held the attachment of the operation of `origin` at `timestamp`, which is merged into
    /// `shard`, or its replacements.
    fn was_attachment_complete(&self, _shard: ShardId, _origin: SiteId, _timestamp: u64) -> bool {
        false
    }

    /// Called when the attachment of the operation of `origin` at `timestamp` is unavailable. If the operation is merged
    /// into `shard`, returns the descriptors that the site needs instead: none if its data was purged since.
    fn list_replacements(&self, _shard: ShardId, _origin: SiteId, _timestamp: u64) -> Option<Vec<Bytes>> {
        None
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
        let fetcher =
            Fetcher { store: self.get_store(), data: self.get_data().clone(), leader: leader.clone(), origin };
        leader.spawn(fetcher.run());
    }

    /// The site holds the attachments that `origin` published on `shard` up to the result, or their replacements. The
    /// result is 0 unless this node leads the shard, and while an import has not fetched the data of its rows.
    pub fn get_complete_timestamp(&self, shard: ShardId, origin: SiteId) -> u64 {
        let store = self.get_store();
        let Ok(leader) = store.shards.get_leader(shard) else { return 0 };
        let get_complete = |origin| leader.streams.get_log(origin).attachments.complete.get();
        let imported = &store.shards.get_replica(shard).borrow().state.imported;
        let is_importing = store.shards.list_peer_sites().any(|peer| get_complete(peer) < imported.get(peer));
        if is_importing { 0 } else { get_complete(origin) }
    }

    fn get_data(&self) -> &Rc<dyn AttachmentData> {
        self.data.get().expect("the store was started")
    }

    fn get_store(&self) -> Rc<Store> {
        self.store.upgrade().expect("the store owns its attachments")
    }
}
