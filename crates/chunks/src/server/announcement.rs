//! Tells every node of the site that one has started, perhaps with an empty or old disk.
//!
//! The node tells only three *relays*, which tell the others. So a site that starts as a whole does not open a connection
//! between every two nodes. A relay that restarts announces its own start, which has the same effect.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use pandofs_transport::{NodeId, REPLICA_COUNT, Service};

use crate::placement::list_members;
use crate::protocol::{Reply, Request, decode_message, encode_message};
use crate::replicas::Replicas;

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_secs(5);

pub struct Announcer {
    node: NodeId,
    replicas: Rc<Replicas>,
    /// The peers to which a task is relaying, each with whether a further start has been announced meanwhile.
    relay_tasks: RefCell<BTreeMap<NodeId, bool>>,
    /// The receiver of each request that is being sent.
    undelivered: RefCell<Vec<NodeId>>,
}

impl Announcer {
    pub fn start(node: NodeId, replicas: Rc<Replicas>) -> Rc<Self> {
        let announcer =
            Rc::new(Self { node, replicas, relay_tasks: RefCell::default(), undelivered: RefCell::default() });
        announcer.replicas.runtime.spawn(announcer.clone().announce_own_start());
        announcer
    }

    /// Whether `peer` has yet to learn of a start from this node, and so to send the chunks that the started node lacks.
    pub fn has_pending_announcement(&self, peer: NodeId) -> bool {
        self.relay_tasks.borrow().get(&peer) == Some(&true) || self.undelivered.borrow().contains(&peer)
    }

    /// A new process can know an outdated map, so it also tells the relays of each later one.
    async fn announce_own_start(self: Rc<Self>) {
        let (membership, site) = (&self.replicas.membership, self.node.site);
        let (mut map, mut notified_indexes) = (membership.get_map(site), Vec::new());
        loop {
            let relay_indexes = Vec::from_iter(map.chunk_nodes.current.iter().take(REPLICA_COUNT).copied());
            if relay_indexes != notified_indexes {
                self.notify_relays(&relay_indexes);
            }
            notified_indexes = relay_indexes;
            map = membership.wait_for_newer_map(site, map.version).await;
        }
    }

    fn notify_relays(self: &Rc<Self>, relay_indexes: &[u16]) {
        for &index in relay_indexes {
            let (announcer, request) = (self.clone(), Request::Balance { relay_indexes: relay_indexes.to_vec() });
            if index == self.node.index {
                self.relay_start(relay_indexes);
            } else {
                let relay = NodeId { index, ..self.node };
                self.replicas.runtime.spawn(async move { announcer.deliver_request(relay, &request).await });
            }
        }
    }

    /// If this node is one of `relay_indexes`, it tells all that are not.
    pub fn relay_start(self: &Rc<Self>, relay_indexes: &[u16]) {
        if !relay_indexes.contains(&self.node.index) {
            return;
        }
        for peer in list_members(&self.replicas.membership, self.node.site) {
            if !relay_indexes.contains(&peer.index) && self.relay_tasks.borrow_mut().insert(peer, true).is_none() {
                self.replicas.runtime.spawn(self.clone().relay_to_peer(peer));
            }
        }
    }

    async fn relay_to_peer(self: Rc<Self>, peer: NodeId) {
        while self.relay_tasks.borrow_mut().insert(peer, false) == Some(true) {
            self.deliver_request(peer, &Request::Balance { relay_indexes: Vec::new() }).await;
            self.replicas.runtime.sleep(RETRY_DELAY).await;
        }
        self.relay_tasks.borrow_mut().remove(&peer);
    }

    /// Bypasses the health checks, so that a peer that starts a moment later does not become suspect.
    async fn deliver_request(&self, peer: NodeId, request: &Request) {
        let (network, payload) = (self.replicas.rpc.get_network(), encode_message(request, &[]));
        let send_request = async || {
            let reply = network.call(peer.into(), Service::ChunkPeer, payload.clone(), RETRY_DELAY).await;
            reply.is_ok_and(|reply| matches!(decode_message(&reply), Some((Reply::Done, _))))
        };
        self.undelivered.borrow_mut().push(peer);
        let mut retry_delay = FIRST_RETRY_DELAY;
        while list_members(&self.replicas.membership, peer.site).contains(&peer) && !send_request().await {
            self.replicas.runtime.sleep(retry_delay).await;
            retry_delay = RETRY_DELAY.min(2 * retry_delay);
        }
        let mut undelivered = self.undelivered.borrow_mut();
        let index = undelivered.iter().position(|&node| node == peer).expect("this call has added the peer");
        undelivered.swap_remove(index);
    }
}
