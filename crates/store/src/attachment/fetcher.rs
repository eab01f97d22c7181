//! Fetches the attachments of received operations. The inbox is the queue, so a backlog costs no memory.
//!
//! Data that was overwritten before it was shipped can be gone at its origin. An unavailable attachment therefore counts
//! as complete once the site holds the data that has replaced it.

use std::collections::VecDeque;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::{Either, select, try_join_all};
use futures_util::stream::FuturesOrdered;
use pandofs_transport::SiteId;

use super::AttachmentData;
use crate::Store;
use crate::replication::log::{Item, read_segment};
use crate::shard::leader::Leader;

const MAX_FETCHES_IN_FLIGHT: usize = 128;
const SCAN_BYTES: usize = 128 << 10;
/// Until then the site keeps the file's last complete version, for an operator who retires the origin.
const MIN_LOSS_AGE: Duration = Duration::from_secs(600);
const ATTEMPTS_PER_LOSS_CHECK: u32 = 10;
const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone)]
struct Fetch {
    timestamp: u64,
    descriptor: Bytes,
    /// Set if the attachment is that of an imported row rather than of an operation.
    row_key: Option<Bytes>,
}

pub(super) struct Fetcher {
    pub store: Rc<Store>,
    pub data: Rc<dyn AttachmentData>,
    pub leader: Rc<Leader>,
    pub origin: SiteId,
}

impl Fetcher {
    pub async fn run(self) {
        let (leader, origin) = (&self.leader, self.origin);
        let log = leader.streams.get_log(origin);
        // The first poll tells how far earlier leaders got.
        while leader.streams.directive.borrow().epoch == (0, 0) {
            log.changed.notified().await;
        }
        let mut scanned = log.attachments.complete.get();
        let imported = self.store.shards.get_replica(leader.shard).borrow().state.imported.get(origin);
        let create_fetch = |item: Item| {
            let row_key = (item.timestamp <= imported).then_some(item.payload);
            Some(Fetch { timestamp: item.timestamp, descriptor: item.attachment?.descriptor, row_key })
        };
        // `fetches` are running for the first elements of `pending`.
        let (mut pending, mut fetches) = (VecDeque::<Fetch>::new(), FuturesOrdered::new());
        loop {
            while pending.len() < MAX_FETCHES_IN_FLIGHT && scanned < leader.streams.get_usable(origin) {
                let segment =
                    read_segment(&leader.table, origin, scanned, leader.streams.get_usable(origin), SCAN_BYTES);
                scanned = segment.through;
                pending.extend(segment.items.into_iter().filter_map(create_fetch));
                log.attachments.raise_complete(pending.front().map_or(scanned, |fetch| fetch.timestamp - 1));
                leader.runtime.yield_now().await;
            }
            for fetch in pending.iter().take(MAX_FETCHES_IN_FLIGHT).skip(fetches.len()) {
                fetches.push_back(self.fetch_attachment(fetch.clone()));
            }
            if fetches.is_empty() {
                log.changed.notified().await;
            } else if let Either::Left(_) = select(fetches.next(), pin!(log.changed.notified())).await {
                pending.pop_front();
                log.attachments.raise_complete(pending.front().map_or(scanned, |fetch| fetch.timestamp - 1));
            }
        }
    }

    async fn fetch_attachment(&self, fetch: Fetch) {
        let (leader, origin) = (&self.leader, self.origin);
        let Fetch { timestamp, descriptor, row_key } = fetch;
        let is_needed =
            || leader.streams.directive.borrow().retirements.get_final_cut(origin).is_none_or(|cut| timestamp <= cut);
        let list_replacements = || match &row_key {
            Some(key) => self.data.list_row_replacements(&leader.table, key),
            None => self.data.list_replacements(leader.shard, origin, timestamp),
        };
        let mut attempt_count = 0u32;
        while is_needed() && self.data.fetch_attachment(origin, descriptor.clone()).await.is_err() {
            attempt_count += 1;
            if attempt_count.is_multiple_of(ATTEMPTS_PER_LOSS_CHECK)
                && Duration::from_nanos(leader.runtime.get_wall_time().saturating_sub(timestamp)) >= MIN_LOSS_AGE
                && self.confirm_loss(list_replacements).await
            {
                return tracing::error!(
                    "no site holds the file data that site {} wrote at timestamp {timestamp}",
                    origin.0
                );
            }
            if let Some(replacements) = list_replacements().filter(|replacements| !replacements.contains(&descriptor)) {
                let fetch = |replacement| self.data.fetch_attachment(origin, replacement);
                if try_join_all(replacements.into_iter().map(fetch)).await.is_ok() {
                    return;
                }
            }
            // An earlier leader had fetched the data, and the site has freed it since.
            if row_key.is_none()
                && confirm_merge(leader, origin, timestamp).await
                && self.data.was_attachment_complete(leader.shard, origin, timestamp)
            {
                return;
            }
            leader.runtime.sleep(RETRY_DELAY).await;
        }
    }
}

/// Whether the table of `leader` is certain to reflect the merge of the operation of `origin` at `timestamp`.
async fn confirm_merge(leader: &Leader, origin: SiteId, timestamp: u64) -> bool {
    let is_committed = timestamp <= leader.streams.directive.borrow().merged.get(origin);
    is_committed
        && leader.confirm_leadership().await.is_ok()
        && leader.wait_for_transactions(leader.list_prepared()).await.is_ok()
}
