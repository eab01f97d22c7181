//! The leases that clients have listed to this node.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use crate::lease::LEASE_DELAY;
use crate::protocol::Subtree;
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
