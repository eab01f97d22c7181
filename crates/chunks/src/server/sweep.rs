//! A node's part of garbage collection: it keeps the leases of clients, and frees what the collector has not marked.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use super::index::Cursor;
use super::store::Store;
use crate::chunk::Fingerprint;
use crate::lease::LEASE_DELAY;
use crate::protocol::{Subtree, SweepBatch};
use crate::replicas::Replicas;

/// A lease ends this long after its last renewal.
const LEASE_TIMEOUT: Duration = Duration::from_secs(120);
/// The subtrees of all leases together. They fit one reply.
const MAX_LEASED_SUBTREE_COUNT: usize = 1 << 20;
/// A renewal takes time in proportion to this.
const MAX_LEASE_COUNT: usize = 1 << 14;

struct Lease {
    subtrees: Vec<Subtree>,
    expiry: Duration,
}

pub struct Leases {
    /// Keyed by client.
    leases: RefCell<BTreeMap<u64, Lease>>,
    change_count: Cell<u64>,
    /// Until then a lease can be missing, because the node has just started or has refused a renewal.
    incomplete_until: Cell<Duration>,
}

impl Leases {
    pub fn new(now: Duration) -> Self {
        Self { leases: RefCell::default(), change_count: Cell::new(0), incomplete_until: Cell::new(now + LEASE_DELAY) }
    }

    /// Replaces the lease of `client`. Returns false if the node has too many leases or leased subtrees.
    pub fn renew_lease(&self, client: u64, subtrees: Vec<Subtree>, now: Duration) -> bool {
        let mut leases = self.leases.borrow_mut();
        let others = leases.iter().filter(|(other, _)| **other != client);
        if leases.len() >= MAX_LEASE_COUNT && !leases.contains_key(&client)
            || others.map(|(_, lease)| lease.subtrees.len()).sum::<usize>() + subtrees.len() > MAX_LEASED_SUBTREE_COUNT
        {
            self.incomplete_until.set(now + LEASE_TIMEOUT);
            return false;
        }
        if leases.remove(&client).is_some_and(|previous| previous.subtrees != subtrees) {
            self.change_count.update(|count| count + 1);
        }
        if !subtrees.is_empty() {
            leases.insert(client, Lease { subtrees, expiry: now + LEASE_TIMEOUT });
        }
        true
    }

    /// Ends the leases that have expired, and returns how often a lease has changed or ended.
    pub fn expire_leases(&self, now: Duration) -> u64 {
        let expired_count = self.leases.borrow_mut().extract_if(.., |_, lease| lease.expiry <= now).count();
        self.change_count.update(|count| count + expired_count as u64);
        self.change_count.get()
    }

    /// `None` if a lease can be missing.
    pub fn list_subtrees(&self, now: Duration) -> Option<Vec<Subtree>> {
        let leases = self.leases.borrow();
        (now >= self.incomplete_until.get())
            .then(|| leases.values().flat_map(|lease| &lease.subtrees).copied().collect())
    }
}

/// Removes the data chunks that this site holds from `subtrees`. No other site has to keep those for its clients.
pub async fn omit_stored_chunks(replicas: &Replicas, mut subtrees: Vec<Subtree>) -> Vec<Subtree> {
    let chunks = subtrees.extract_if(.., |subtree| subtree.height == 0).map(|subtree| subtree.chunk).collect();
    subtrees
        .extend(replicas.list_unconfirmed_chunks(chunks).await.into_iter().map(|chunk| Subtree { chunk, height: 0 }));
    subtrees
}

impl Store {
    /// Frees the chunks of `batch` that are neither marked nor used in its epoch. Returns whether any was kept only for
    /// the latter reason.
    pub async fn sweep_chunks(&self, batch: &SweepBatch) -> bool {
        let mut cursor = Cursor::for_complete_subtrees(&batch.fingerprints);
        while let Some(subtrees) = self.index.scan_complete_subtrees(&mut cursor) {
            for (subtree, epoch) in subtrees.iter().filter(|(_, epoch)| *epoch < batch.epoch) {
                // An older mark can have missed a sweep. A mark of a data chunk saves less than its rewriting costs.
                if epoch + 1 == batch.epoch && subtree.height > 0 && batch.is_referenced(&subtree.chunk) {
                    self.index.mark_complete(subtree, batch.epoch);
                } else {
                    self.index.unmark_complete(subtree);
                }
            }
            self.runtime.yield_now().await;
        }
        let (mut cursor, mut has_deferred) = (Cursor::for_records(&batch.fingerprints), false);
        while let Some(mut records) = self.index.scan_records(&mut cursor) {
            records.retain(|(chunk, _)| !batch.is_referenced(chunk) && !batch.is_leased(chunk));
            has_deferred |= records.extract_if(.., |(_, row)| row.epoch >= batch.epoch).count() > 0;
            self.free_records(&records);
            self.runtime.yield_now().await;
        }
        if *batch.fingerprints.end() == Fingerprint::MAX
            && self.expected_space.borrow_mut().record_sweep(batch.has_evictable_chunks)
        {
            self.compaction_requested.notify_one();
        }
        has_deferred
    }
}
