//! What a collector of attachment data needs from the store.
//!
//! Each shard has an *attachment epoch*, which only rises. A transaction that adds a reference to data reads it under a
//! shared lock, and refuses data that is not protected in that epoch. So a snapshot that is taken after all shards were
//! raised holds every reference that was accepted under an earlier epoch.

use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use pandofs_runtime::codec::encode;
use pandofs_storage::Table;
use pandofs_transport::{Service, ShardId, ShardRouter, SiteId};
use serde::{Deserialize, Serialize};

use super::Attachments;
use crate::shard::leader::Leader;
use crate::shard::rows::{ATTACHMENT_EPOCH_KEY, decode_stored, load_or_default};
use crate::{Interrupt, LockId, LockMode, RequestId, StoreError, Transaction, Write};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardEpoch {
    pub epoch: u64,
    /// The timestamp of the shard's last transaction.
    pub last_change: u64,
}

fn load_epoch(table: &Table) -> u64 {
    load_or_default(table, ATTACHMENT_EPOCH_KEY)
}

/// The first epoch of a shard of `site` that is at least `minimum`, or that is known to be the site's highest. `None` if
/// no such answer arrives in time. `router` must have a node's certificate.
pub async fn find_attachment_epoch(router: Rc<ShardRouter>, site: SiteId, minimum: u64) -> Option<u64> {
    let read_epoch = async |shard| {
        let reply =
            router.call_with_retries(site, shard, Service::AttachmentEpoch, &0u64, ATTEMPT_TIMEOUT, ATTEMPT_TIMEOUT);
        let ShardEpoch { epoch, .. } = reply.await.ok()?;
        // The topology shard is raised first.
        (epoch >= minimum || shard == ShardId::TOPOLOGY).then_some(epoch)
    };
    let reads: FuturesUnordered<_> = router.layout.list_shards().map(read_epoch).collect();
    reads.filter_map(std::future::ready).next().await
}

impl Transaction<'_> {
    /// The epoch of `shard`, which cannot rise before this transaction ends.
    pub fn lock_attachment_epoch(&mut self, shard: ShardId) -> Result<u64, Interrupt> {
        self.read_attachment_epoch(shard, LockMode::Shared)
    }

    fn read_attachment_epoch(&mut self, shard: ShardId, mode: LockMode) -> Result<u64, Interrupt> {
        Ok(self.get(shard, LockId::ATTACHMENT_EPOCH, mode, ATTACHMENT_EPOCH_KEY)?.map_or(0, |row| decode_stored(&row)))
    }
}

impl Attachments {
    /// The highest epoch that this node has applied. Data that is fetched for an item of its logs must be protected in
    /// it: the snapshots of later epochs hold the item.
    pub fn get_epoch(&self) -> u64 {
        let store = self.get_store();
        let shards = store.router.layout.list_shards();
        shards.map(|shard| load_epoch(&store.shards.get_replica(shard).borrow().table)).max().unwrap_or(0)
    }

    /// Raises all shards of this site to at least `epoch`, and returns their states. Epoch 0 only reads them.
    pub async fn raise_epochs(&self, epoch: u64) -> Result<Vec<ShardEpoch>, StoreError> {
        try_join_all(self.get_store().router.layout.list_shards().map(|shard| self.raise_epoch(shard, epoch))).await
    }

    pub async fn raise_epoch(&self, shard: ShardId, epoch: u64) -> Result<ShardEpoch, StoreError> {
        let (store, service) = (self.get_store(), Service::AttachmentEpoch);
        Ok(store.router.call_with_retries(store.site, shard, service, &epoch, ATTEMPT_TIMEOUT, CALL_TIMEOUT).await?)
    }

    pub(crate) async fn serve_epoch(&self, leader: Rc<Leader>, epoch: u64) -> Result<ShardEpoch, StoreError> {
        let (store, shard) = (self.get_store(), leader.shard);
        leader.confirm_leadership().await?;
        if load_epoch(&leader.table) < epoch {
            let id = store.transactions.generate_id();
            let started_at = store.router.clock.generate_timestamp();
            let request =
                RequestId { client: id.process, slot: shard.0.into(), sequence: id.sequence, shard, started_at };
            let raise_epoch = |transaction: &mut Transaction| {
                let value = encode(&transaction.read_attachment_epoch(shard, LockMode::Exclusive)?.max(epoch));
                transaction.write(shard, Write::Put { key: ATTACHMENT_EPOCH_KEY.into(), value });
                Ok(())
            };
            store.transactions.run_transaction(shard, request, raise_epoch).await?;
        }
        Ok(ShardEpoch {
            epoch: load_epoch(&leader.table),
            last_change: store.shards.get_replica(shard).borrow().marks.committed,
        })
    }
}
