//! Anti-entropy: brings every chunk to the three nodes that should hold it, and takes it off the others.
//!
//! A pass probes those nodes for each chunk of this node, and sends what they lack. A chunk that no longer belongs here
//! is freed once all three have confirmed it. A pass runs when this node starts, when a peer starts (its disk may be
//! empty or old), when the site's nodes change, and after each scrub. The node then reports to the topology
//! leader that it has nothing left to hand over. It stores the map first, so that a restart does not take it back to an
//! earlier placement epoch.
//!
//! A spare offers each chunk that it has taken to its homes at once. If one of those does not answer, a pass follows when it does.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_transport::{MapChange, NodeId, NodeState, REPLICA_COUNT, ShardRouter, SiteMap};

use super::background_pacer::BackgroundPacer;
use super::index::{Cursor, RecordRow};
use super::repair::{REPAIR_BYTES_PER_SECOND, REPAIR_CONCURRENCY, Repair};
use super::segment::get_io_cost;
use super::store::Store;
use crate::chunk::{ChunkId, Fingerprint};
use crate::placement::{list_members, place_chunk};
use crate::protocol::MAX_BATCH_LENGTH;
use crate::replicas::Replicas;

/// The pause after each batch of probes.
const BATCH_DELAY: Duration = Duration::from_millis(2);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The least time before a pass is repeated for a node that answers, but has refused a chunk.
const RETRY_DELAY: Duration = Duration::from_secs(5);

pub struct Balancer {
    node: NodeId,
    store: Rc<Store>,
    replicas: Rc<Replicas>,
    repair: Rc<Repair>,
    pacer: RefCell<BackgroundPacer>,
    /// The epoch of the chunk nodes for which the last pass has reached all nodes.
    balanced_epoch: Cell<Option<u64>>,
    /// The epoch of the last pass and the nodes that it has not reached. `None` while a pass runs.
    last_pass: RefCell<Option<(u64, BTreeSet<NodeId>)>>,
}

impl Balancer {
    pub fn start(node: NodeId, store: Rc<Store>, replicas: Rc<Replicas>, repair: Rc<Repair>) -> Rc<Self> {
        let balancer = Rc::new(Self {
            node,
            store,
            replicas,
            repair,
            pacer: RefCell::new(BackgroundPacer::new(REPAIR_BYTES_PER_SECOND)),
            balanced_epoch: Cell::new(None),
            last_pass: RefCell::default(),
        });
        balancer.store.runtime.spawn(balancer.clone().watch_nodes());
        balancer.store.runtime.spawn(balancer.clone().run_passes());
        balancer
    }

    pub fn request_pass(&self) {
        self.store.needs_balancing.set(true);
    }

    pub fn is_balanced(&self) -> bool {
        self.balanced_epoch.get() == Some(self.get_map().chunk_nodes.epoch) && !self.has_new_work()
    }

    fn has_new_work(&self) -> bool {
        self.store.needs_balancing.get() || !self.store.misplaced_chunks.borrow().is_empty()
    }

    /// The nodes that keep this one from being balanced. `None` while a pass is due or running.
    pub fn list_failed_nodes(&self) -> Option<BTreeSet<NodeId>> {
        let (epoch, nodes) = self.last_pass.borrow().clone()?;
        let is_current = epoch == self.get_map().chunk_nodes.epoch && !self.has_new_work();
        is_current.then(|| if self.is_balanced() { BTreeSet::new() } else { nodes })
    }

    async fn watch_nodes(self: Rc<Self>) {
        let (membership, site) = (&self.replicas.membership, self.node.site);
        let (mut known_peers, mut map) = (BTreeSet::from([self.node]), membership.get_map(site));
        loop {
            for peer in list_members(membership, site).into_iter().filter(|&peer| known_peers.insert(peer)) {
                self.store.runtime.spawn(self.repair.clone().run_peer_repair(peer));
            }
            map = membership.wait_for_newer_map(site, map.version).await;
        }
    }

    async fn run_passes(self: Rc<Self>) {
        let Replicas { runtime, layout, rpc, .. } = &*self.replicas;
        let router = ShardRouter::new(runtime.clone(), rpc.get_network(), layout.clone());
        let (mut failed_nodes, mut retry_time, mut pass_epoch) = (BTreeSet::new(), Duration::ZERO, 0);
        loop {
            let (start, map) = (runtime.get_monotonic_time(), self.get_map());
            let is_retry_due = start >= retry_time && failed_nodes.iter().any(|&node| !rpc.check_suspect(node));
            let misplaced_chunks = self.store.misplaced_chunks.take();
            if self.store.needs_balancing.take() || is_retry_due || pass_epoch != map.chunk_nodes.epoch {
                self.balanced_epoch.set(None);
                self.last_pass.take();
                pass_epoch = map.chunk_nodes.epoch;
                if pass_epoch > 0 {
                    self.store.index.set_map(&map);
                }
                failed_nodes = self.run_pass(pass_epoch).await;
                self.last_pass.replace(Some((pass_epoch, failed_nodes.clone())));
                let end = runtime.get_monotonic_time();
                retry_time = end + RETRY_DELAY.max(end - start);
            } else if !misplaced_chunks.is_empty() {
                self.balanced_epoch.set(None);
                self.last_pass.take();
                for chunks in misplaced_chunks.chunks(MAX_BATCH_LENGTH) {
                    let find_record = |chunk: &ChunkId| Some((*chunk, self.store.index.find_record(chunk)?));
                    self.balance_records(&Vec::from_iter(chunks.iter().filter_map(find_record)), &mut failed_nodes)
                        .await;
                }
                self.last_pass.replace(Some((pass_epoch, failed_nodes.clone())));
            }
            // A dead node is among the chunk nodes only if there is no spare. Its return starts a new epoch.
            let is_dead = |node: &NodeId| map.find_node(node.index).is_some_and(|node| node.state == NodeState::Dead);
            // The disk of a node that is leaving is deleted, so that node needs all three confirmations.
            let is_staying = map.chunk_nodes.current.contains(&self.node.index);
            self.balanced_epoch.set(failed_nodes.iter().all(|node| is_staying && is_dead(node)).then_some(pass_epoch));
            if self.is_balanced() && map.find_node(self.node.index).is_some_and(|own| own.chunk_epoch < pass_epoch) {
                // A node whose disk fails must still be able to leave. One outdated node forms no quorum.
                let _ = runtime.run_with_timeout(RETRY_DELAY, self.store.index.write_checkpoint()).await;
                let report = MapChange::ReportChunkEpoch { epoch: pass_epoch };
                // A failed report is repeated in the next iteration.
                let _ = router.change_map(self.node.site, &report, POLL_INTERVAL).await;
            }
            runtime.sleep(POLL_INTERVAL).await;
        }
    }

    fn get_map(&self) -> Rc<SiteMap> {
        self.replicas.membership.get_map(self.node.site)
    }

    /// Returns the nodes that have failed. It starts at a random chunk, so that two holders rarely send the same one.
    /// It ends early if the map leaves `placement_epoch`.
    async fn run_pass(&self, placement_epoch: u64) -> BTreeSet<NodeId> {
        let (middle, mut failed_nodes) = (self.store.runtime.generate_random().max(1), BTreeSet::new());
        for fingerprints in [middle..=Fingerprint::MAX, 0..=middle - 1] {
            let mut cursor = Cursor::for_records(&fingerprints);
            while self.replicas.get_placement_epoch() == placement_epoch
                && let Some(records) = self.store.index.scan_records(&mut cursor)
            {
                self.balance_records(&records, &mut failed_nodes).await;
                self.store.runtime.sleep(BATCH_DELAY).await;
            }
        }
        failed_nodes
    }

    async fn balance_records(&self, records: &[(ChunkId, RecordRow)], failed_nodes: &mut BTreeSet<NodeId>) {
        let placement_epoch = self.replicas.get_placement_epoch();
        // Keyed by the target, and by whether this node hands the chunks over.
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for (chunk, _) in records {
            let nodes = place_chunk(&self.replicas.membership, self.node.site, chunk);
            for &node in nodes.iter().filter(|&&node| node != self.node) {
                batches.entry((node, !nodes.contains(&self.node))).or_default().push(*chunk);
            }
        }
        batches.retain(|(node, _), _| !failed_nodes.contains(node));
        let probe_node = async |((node, is_handover), chunks): ((NodeId, bool), Vec<ChunkId>)| {
            let retain_epoch = is_handover.then(|| self.store.index.get_epoch());
            (
                node,
                self.replicas.probe_and_retain(node, chunks.clone(), retain_epoch, Some(placement_epoch)).await,
                chunks,
            )
        };
        let (mut confirmations, mut missing) = (BTreeMap::<_, usize>::new(), Vec::new());
        for (node, flags, chunks) in join_all(batches.into_iter().map(probe_node)).await {
            failed_nodes.extend(flags.is_none().then_some(node));
            for (chunk, is_present) in chunks.into_iter().zip(flags.unwrap_or_default()) {
                if is_present { *confirmations.entry(chunk).or_default() += 1 } else { missing.push((chunk, node)) }
            }
        }
        // In the order of their hashes, the chunks of one step go to many nodes.
        missing.sort_unstable();
        for group in missing.chunks(REPAIR_CONCURRENCY) {
            let step = self.send_chunks(group, placement_epoch, failed_nodes);
            for chunk in self.store.run_paced_step(&self.pacer, step).await {
                *confirmations.entry(chunk).or_default() += 1;
            }
        }
        // Under a later epoch, another node can have counted this node's replica and freed its own.
        let is_placement_current = self.replicas.get_required_placement_epoch() == placement_epoch;
        for (chunk, row) in records.iter().filter(|(chunk, _)| confirmations.get(chunk) == Some(&REPLICA_COUNT)) {
            // The new holders protect the chunk only up to the epoch that they were told.
            let Some(current) = self.store.index.find_record(chunk) else { continue };
            if current.epoch == row.epoch && is_placement_current {
                self.store.free_records(&[(*chunk, current)]);
            } else {
                self.request_pass();
            }
        }
    }

    /// Sends each chunk to its node, unless that has failed. Returns the chunks that have arrived, and their cost.
    async fn send_chunks(
        &self,
        group: &[(ChunkId, NodeId)],
        placement_epoch: u64,
        failed_nodes: &mut BTreeSet<NodeId>,
    ) -> (Vec<ChunkId>, u64) {
        let send_chunk =
            async |&(chunk, node)| (chunk, node, self.repair.send_replica(chunk, node, placement_epoch).await);
        let results = join_all(group.iter().filter(|(_, node)| !failed_nodes.contains(node)).map(send_chunk)).await;
        failed_nodes.extend(results.iter().filter(|(.., result)| result.is_err()).map(|(_, node, _)| node));
        let sent =
            Vec::from_iter(results.into_iter().filter_map(|(chunk, _, result)| (result == Ok(true)).then_some(chunk)));
        let byte_count = sent.iter().map(get_io_cost).sum();
        (sent, byte_count)
    }
}
