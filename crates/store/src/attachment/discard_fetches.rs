//! Fetches the discarded versions that the ledgers ask for: predecessors, and those for which a `sync` waits.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::pin::pin;
use std::slice;

use futures_util::future::{AbortHandle, abortable, select};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use pandofs_data_sync::{DiscardFetch, VersionKey};

use super::NeededVersion;
use super::fetcher::{Availability, Fetcher, SIZE_CLASSES};
use crate::replication::log::{Item, read_segment};

impl Fetcher {
    pub async fn run_discard_fetches(&self) {
        let (mut running, mut fetches) = (BTreeMap::<_, AbortHandle>::new(), FuturesUnordered::new());
        loop {
            let requested = self.list_requested_fetches();
            running.extract_if(.., |key, _| !requested.contains(key)).for_each(|(_, handle)| handle.abort());
            for (class_index, fetch) in requested {
                running.entry((class_index, fetch)).or_insert_with(|| {
                    let (task, handle) = abortable(self.fetch_discard(class_index, fetch));
                    fetches.push(task);
                    handle
                });
            }
            let run_fetches = (&mut fetches).count().then(|_| pending::<()>());
            select(pin!(run_fetches), pin!(self.get_progress().report_created.notified())).await;
        }
    }

    /// Each with the index of its size class.
    fn list_requested_fetches(&self) -> BTreeSet<(usize, DiscardFetch)> {
        let (directive, mut requested) = (self.get_progress().directive.borrow(), BTreeSet::new());
        for (index, class) in self.classes.iter().enumerate() {
            let queue = class.queue.borrow();
            for is_optional in [false, true] {
                let fetches =
                    queue.ledger.list_discard_fetches(&directive).filter(|each| each.is_optional == is_optional);
                requested.extend(fetches.take(SIZE_CLASSES[index].1).map(|fetch| (index, fetch)));
            }
        }
        requested
    }

    async fn fetch_discard(&self, class_index: usize, fetch: DiscardFetch) {
        let queue = &self.classes[class_index].queue;
        if let Some(version) = self.load_discarded_version(fetch) {
            loop {
                let had_relay_passed = self.has_relay_passed(&version);
                if self.fetch_versions(slice::from_ref(&version), fetch.is_optional).await {
                    return queue.borrow_mut().record_fetch(fetch.version);
                }
                let availability = Box::pin(self.check_availability(&version, fetch.is_optional, had_relay_passed));
                if availability.await != Availability::Obtainable {
                    break;
                }
                self.wait_for_retry().await;
            }
        }
        queue.borrow_mut().ledger.record_unobtainable_discard(fetch.version);
    }

    fn load_discarded_version(&self, DiscardFetch { version, source, .. }: DiscardFetch) -> Option<NeededVersion> {
        let VersionKey { position, subject } = source;
        let describe_version = |item: Item| {
            self.data.identify_operation(&item.payload).filter(|each| each.id == subject)?;
            if source != version {
                let predecessor = self.data.identify_predecessor(&item.payload).map(|each| each.version);
                let named = predecessor.or_else(|| self.data.identify_discarded_version(&item.payload));
                return named.filter(|each| each.timestamp == version.position);
            }
            let (descriptor, byte_count) = item.attachment.map(|each| (each.descriptor, each.byte_count))?;
            Some(NeededVersion { writer: self.origin, timestamp: position, descriptor, byte_count })
        };
        let segment = read_segment(&self.leader.table, self.origin, position - 1, position, usize::MAX);
        segment.items.into_iter().rev().find_map(describe_version).map(NeededVersion::into_detached)
    }
}
