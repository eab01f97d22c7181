//! Keeps the chunks of a client's open files from being collected.
//!
//! While it has such files, a client lists their subtrees to three nodes. The collector of each site waits
//! [`LEASE_DELAY`] after its snapshot before it reads the lists, so a file that is open only briefly sends nothing. Leases
//! serve availability alone: after a lapse a read or a commit can fail, but neither can yield wrong bytes.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_transport::{NodeId, REPLICA_COUNT, SiteId};

use crate::chunk::ChunkId;
use crate::placement::{list_members, place_chunk};
use crate::protocol::{Reply, Request, Subtree};
use crate::replicas::Replicas;

/// The time within which a running client reports a subtree that it has started to use.
pub const LEASE_DELAY: Duration = Duration::from_secs(8);
const UPDATE_INTERVAL: Duration = Duration::from_secs(2);
/// An unchanged list is sent at every so many updates. That is within [`LEASE_DELAY`], for nodes that have restarted.
const RENEWAL_UPDATE_COUNT: u64 = 3;

pub trait LeaseHolder {
    fn list_used_subtrees(&self) -> Vec<Subtree>;
}

pub struct Lease {
    replicas: Rc<Replicas>,
    holders: RefCell<BTreeMap<u64, Rc<dyn LeaseHolder>>>,
    last_holder_id: Cell<u64>,
    is_renewing: Cell<bool>,
}

/// Removes its holder from the lease when it is dropped.
pub struct LeaseGuard {
    lease: Rc<Lease>,
    holder_id: u64,
}

impl Drop for LeaseGuard {
    fn drop(&mut self) {
        self.lease.holders.borrow_mut().remove(&self.holder_id);
    }
}

impl Lease {
    pub fn new(replicas: Rc<Replicas>) -> Rc<Self> {
        Rc::new(Self { replicas, holders: RefCell::default(), last_holder_id: Cell::new(0), is_renewing: false.into() })
    }

    pub fn add_holder(self: &Rc<Self>, holder: Rc<dyn LeaseHolder>) -> LeaseGuard {
        self.last_holder_id.update(|id| id + 1);
        self.holders.borrow_mut().insert(self.last_holder_id.get(), holder);
        if !self.is_renewing.replace(true) {
            self.replicas.runtime.spawn(self.clone().run_renewals());
        }
        LeaseGuard { lease: self.clone(), holder_id: self.last_holder_id.get() }
    }

    /// Ends when there is no holder left.
    async fn run_renewals(self: Rc<Self>) {
        let (replicas, client, mut sent) = (&self.replicas, self.replicas.runtime.generate_random(), Vec::new());
        for update_count in 0u64.. {
            replicas.runtime.sleep(UPDATE_INTERVAL).await;
            let mut subtrees: Vec<_> =
                self.holders.borrow().values().flat_map(|holder| holder.list_used_subtrees()).collect();
            subtrees.sort_unstable();
            subtrees.dedup();
            if subtrees != sent || !subtrees.is_empty() && update_count.is_multiple_of(RENEWAL_UPDATE_COUNT) {
                sent = subtrees.clone();
                let request = Request::RenewLease { client, subtrees };
                let nodes = place_chunk(&replicas.membership, replicas.site, &ChunkId::compute(&client.to_be_bytes()));
                let replies = join_all(nodes.map(|node| replicas.send_query(node, &request))).await;
                if !replies.iter().any(|reply| matches!(reply, Some((Reply::Done, _)))) {
                    tracing::warn!("no node has renewed the lease of {} subtrees", sent.len());
                }
            }
            if sent.is_empty() && self.holders.borrow().is_empty() {
                break;
            }
        }
        self.is_renewing.set(false);
    }
}

impl Replicas {
    /// Asks `nodes` for the leases of `site`. `None` if all nodes of one lease can be among those that have not answered.
    pub async fn list_leases(&self, site: SiteId, nodes: Vec<NodeId>) -> Option<BTreeSet<Subtree>> {
        let request = Request::ListLeases { includes_stored_chunks: site == self.site };
        let query_node = async |node: NodeId| match self.send_query(node, &request).await? {
            (Reply::Leases(subtrees), _) => Some((node.index, subtrees)),
            _ => None,
        };
        let answers = BTreeMap::from_iter(join_all(nodes.into_iter().map(query_node)).await.into_iter().flatten());
        let chunk_nodes = &self.membership.get_map(site).chunk_nodes;
        let count_silent = |indexes: &[u16]| indexes.iter().filter(|index| !answers.contains_key(index)).count();
        chunk_nodes
            .list_sets()
            .all(|indexes| count_silent(indexes) < REPLICA_COUNT)
            .then(|| answers.into_values().flatten().collect())
    }

    /// Asks each of the sites `relays` for the leases of `site`. They ask only sites that neither this one reaches nor `visited` has.
    pub async fn list_relayed_leases(
        &self,
        site: SiteId,
        relays: &[SiteId],
        visited: &[SiteId],
    ) -> Option<BTreeSet<Subtree>> {
        let find_node =
            |&relay| list_members(&self.membership, relay).into_iter().find(|&node| !self.rpc.check_suspect(node));
        let nodes = Vec::from_iter(relays.iter().filter_map(find_node));
        let visited = visited.iter().copied().chain([self.site]).chain(nodes.iter().map(|node| node.site)).collect();
        let request = match self.membership.get_protocol_gate().is_open() {
            true => Request::RelaySiteLeases { site, visited },
            false => Request::ListSiteLeases { site },
        };
        for node in nodes {
            if let Some((Reply::Leases(subtrees), _)) = self.send_query(node, &request).await {
                return Some(subtrees.into_iter().collect());
            }
        }
        None
    }
}
