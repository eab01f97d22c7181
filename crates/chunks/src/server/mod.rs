//! The chunk server of one node: request validation and dispatch.

mod absent_sites;
mod announcement;
mod background_pacer;
mod balance;
mod compaction;
mod disks;
mod epoch_check;
mod expected_space;
mod forwarding;
mod index;
mod leases;
mod mark_table;
mod pacer;
mod preallocation;
mod record;
mod repair;
mod scrub;
mod segment;
mod shipping;
mod small_chunks;
mod space_check;
mod space_forecast;
mod store;
mod sweep;
mod wan;
mod write_queue;
mod write_scheduler;

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_runtime::disk::Disk;
use pandofs_runtime::{SharedRuntime, probe};
use pandofs_storage::Database;
use pandofs_transport::{CallError, Layout, NodeId, RequestLimit, Role, Service, SharedNetwork, SiteId};
use tokio::sync::Mutex;

use self::absent_sites::{AbsentSiteSource, AbsentSites};
use self::announcement::Announcer;
use self::balance::Balancer;
use self::epoch_check::EpochCheck;
pub use self::epoch_check::EpochSource;
use self::leases::{Leases, omit_stored_chunks};
use self::record::Record;
use self::repair::Repair;
use self::shipping::Shipping;
use self::store::Store;
use self::sweep::Sweeper;
use self::wan::Wan;
use crate::chunk::ChunkId;
use crate::manifest::MAX_HEIGHT;
use crate::placement::list_members;
use crate::protocol::{
    MAX_BATCH_LENGTH, NodeState, PENDING_TIMEOUT, Purpose, Reply, Request, Subtree, decode_message, encode_message,
    is_valid_batch, take_bytes,
};
use crate::replicas::{BLOCKING_VERIFICATION_BYTES, Replicas};
use crate::{ChunkError, ChunkStatus};

/// Stores this node's replicas, repairs them, and fetches the chunks that it coordinates from other sites.
pub struct ChunkServer {
    runtime: SharedRuntime,
    layout: Rc<Layout>,
    store: Rc<Store>,
    replicas: Rc<Replicas>,
    epoch_check: EpochCheck,
    absent_sites: AbsentSites,
    has_absent_disk: Cell<bool>,
    repair: Rc<Repair>,
    shipping: Rc<Shipping>,
    wan: Rc<Wan>,
    balancer: Rc<Balancer>,
    announcer: Rc<Announcer>,
    leases: Leases,
    sweeper: Sweeper,
    /// Large writes are verified in parallel, but queued in the order of their arrival. Disks that are nearly full would
    /// otherwise each accept other chunks, and none of those would get a quorum.
    verification_order: Mutex<()>,
    local_request_limit: RequestLimit,
    /// For the requests that wait for those of other nodes.
    nested_request_limit: RequestLimit,
    incarnation: u64,
}

impl ChunkServer {
    /// Recovers the index, registers the services of the data plane on `network`, and starts the
    /// background tasks. `disks` and `database` belong to this server alone; it writes the checkpoints itself.
    pub async fn start(
        runtime: SharedRuntime,
        network: SharedNetwork,
        layout: Rc<Layout>,
        node: NodeId,
        disks: Vec<Arc<dyn Disk>>,
        database: Rc<Database>,
        epoch_source: EpochSource,
    ) -> io::Result<Rc<Self>> {
        network.get_map_cache().set_own_site(node.site);
        let replicas = Replicas::new(runtime.clone(), network.clone(), layout.clone(), node.site, Service::ChunkPeer);
        let store = Store::open(runtime.clone(), replicas.membership.clone(), node, disks, database).await?;
        if let Some(map) = store.index.find_map() {
            replicas.membership.publish_map(node.site, Rc::new(map));
        }
        let repair = Repair::new(node, store.clone(), replicas.clone());
        let balancer = Balancer::start(node, store.clone(), replicas.clone(), repair.clone());
        let announcer = Announcer::start(node, replicas.clone());
        runtime.spawn(repair.clone().run_first_probes());
        runtime.spawn(compaction::run_compaction(store.clone(), repair.clone()));
        runtime.spawn(scrub::run_scrub(store.clone(), repair.clone(), balancer.clone()));
        runtime.spawn(scrub::check_failed_disks(store.clone(), repair.clone()));
        let wan = Wan::start(node, store.clone(), replicas.clone());
        let (shipping, incarnation) =
            (Shipping::new(store.clone(), replicas.clone(), wan.clone()), runtime.generate_random());
        let server = Rc::new(Self {
            leases: Leases::new(runtime.get_monotonic_time()),
            verification_order: Mutex::default(),
            sweeper: Sweeper::new(store.clone(), node.index),
            runtime,
            layout,
            store,
            replicas,
            epoch_check: EpochCheck::new(epoch_source),
            absent_sites: AbsentSites::default(),
            has_absent_disk: Cell::new(false),
            repair,
            shipping,
            wan,
            balancer,
            announcer,
            local_request_limit: RequestLimit::default(),
            nested_request_limit: RequestLimit::default(),
            incarnation,
        });
        for service in [Service::Chunk, Service::ChunkPeer, Service::ChunkTransfer] {
            let server = server.clone();
            network.register_handler(service, Rc::new(move |request| server.accept_request(service, request)));
        }
        server.clone().serve_forwarded_calls(node);
        Ok(server)
    }

    pub fn get_status(&self) -> ChunkStatus {
        let segments = self.store.index.list_segments();
        let incomplete_peers = self.list_incomplete_peers();
        ChunkStatus {
            stored_bytes: segments.iter().map(|(_, usage)| usage.live_bytes).sum(),
            reclaimable_bytes: segments.iter().map(|(_, usage)| usage.written_bytes - usage.live_bytes).sum(),
            is_balanced: incomplete_peers.as_ref().is_some_and(Vec::is_empty),
            only_incomplete_peer: if let Some(&[index]) = incomplete_peers.as_deref() { Some(index) } else { None },
            unchecked_milliseconds: self.repair.get_unprobed_time().as_millis() as u64,
            is_full: self.store.is_full(),
            counters: *self.store.counters.borrow(),
        }
    }

    /// The indexes of the nodes that have yet to confirm a chunk or an announcement. `None` until the balancer has checked.
    fn list_incomplete_peers(&self) -> Option<Vec<u16>> {
        let (site, failed_nodes) = (self.replicas.site, self.balancer.list_failed_nodes()?);
        let map = self.replicas.membership.get_map(site);
        let is_incomplete = |peer: NodeId| {
            failed_nodes.contains(&peer)
                || !map.is_vacant(peer.index)
                    && (self.repair.has_unconfirmed_record(peer) || self.announcer.has_pending_announcement(peer))
        };
        Some(map.list_members().filter(|&index| is_incomplete(NodeId { site, index })).collect())
    }

    fn accept_request(
        self: &Rc<Self>,
        service: Service,
        pandofs_transport::Request { caller, payload, responder }: pandofs_transport::Request,
    ) {
        let is_allowed = |request: &Request| service != Service::Chunk || request.is_allowed_for_clients();
        let message = decode_message(&payload).filter(|(request, _)| is_allowed(request) && self.is_valid(request));
        let Some((request, body)) = message else { return responder(Err(CallError::Rejected)) };
        let limit = match request {
            // A node that is full must not appear to be down.
            Request::Ping => return responder(Ok(encode_message(&Reply::Done, &[]))),
            Request::Ensure { .. } | Request::Copy { .. } => &self.nested_request_limit,
            _ => &self.local_request_limit,
        };
        let Some(permit) = limit.try_admit_request(caller.role, payload.len()) else {
            return responder(Ok(encode_message(&Reply::Pending, &[])));
        };
        let server = self.clone();
        self.runtime.spawn(async move {
            let _permit = permit;
            let reply = server
                .runtime
                .run_with_timeout(PENDING_TIMEOUT, server.serve_request(caller.role, request, body))
                .await;
            responder(reply.unwrap_or_else(|_| Ok(encode_message(&Reply::Pending, &[]))));
        });
    }

    /// Records that the node runs without one of its configured disks, which can return. Call it before the first request is served.
    pub fn record_absent_disk(&self) {
        self.has_absent_disk.set(true);
    }

    /// Without one, each read waits for its whole timeout.
    pub fn set_absent_site_source(&self, source: AbsentSiteSource) {
        let _ = self.absent_sites.source.set(source);
    }

    fn is_valid(&self, request: &Request) -> bool {
        match request {
            Request::Ping | Request::GetUsage | Request::GetStatus | Request::GetState | Request::ListLinks => true,
            Request::ListLeases { .. } | Request::Balance { .. } | Request::StoreEpoch { .. } => true,
            Request::ConfirmAudit { .. } | Request::RecordSharedLoss { .. } => true,
            Request::ListSiteLeases { site } | Request::RelaySiteLeases { site, .. } => {
                site.to_index() < self.layout.sites.len()
            }
            Request::RenewLease { subtrees, .. } => are_valid_subtrees(subtrees, MAX_HEIGHT),
            Request::StartMarking { .. }
            | Request::Mark { .. }
            | Request::MeasureSnapshots { .. }
            | Request::Sweep { .. } => request.get_incarnation() == Some(self.incarnation),
            Request::Put { chunks, stored_lengths, .. } => {
                is_valid_batch(chunks) && chunks.len() == stored_lengths.len()
            }
            Request::Wan(request) => request.is_valid(self.layout.sites.len()),
            Request::Read { chunk, range } => chunk.is_valid() && chunk.is_aligned_range(range),
            Request::Copy { chunk, .. } | Request::CheckPeers { chunk } | Request::CheckSources { chunk } => {
                chunk.is_valid()
            }
            Request::CheckMissing { chunk } | Request::CheckAbsentDisk { chunk } => chunk.is_valid(),
            Request::Probe { chunks, .. } => chunks.len() <= MAX_BATCH_LENGTH && chunks.iter().all(ChunkId::is_valid),
            Request::Ensure { subtrees, purpose, .. } => {
                let max_height = if purpose.is_read() { 0 } else { MAX_HEIGHT };
                subtrees.len() <= MAX_BATCH_LENGTH
                    && are_valid_subtrees(subtrees, max_height)
                    && !matches!(purpose, Purpose::Shipping { origin, .. } if origin.to_index() >= self.layout.sites.len())
            }
        }
    }

    /// Checks the epochs of `request` around its execution.
    async fn serve_request(&self, role: Role, request: Request, body: Bytes) -> Result<Bytes, CallError> {
        let (fence, is_from_peer) =
            (request.get_fence(), matches!(role, Role::Node(node) if node.site == self.replicas.site));
        let create_refusal = || {
            let map = self.replicas.find_newer_map(fence?)?;
            probe!("chunks.outdated_placement_refused");
            Some(Ok(encode_message(&Reply::NewerMap(Box::new((*map).clone())), &[])))
        };
        if let Some(refusal) = create_refusal() {
            return refusal;
        }
        let epoch = request.get_epoch().unwrap_or(0);
        if is_from_peer {
            self.replicas.require_placement_epoch(fence.unwrap_or(0));
            self.store.index.raise_epoch(epoch);
        }
        match self.epoch_check.confirm_epoch(&self.store.index, epoch).await {
            Some(true) => {}
            Some(false) => return Err(CallError::Rejected),
            None => return Ok(encode_message(&Reply::Failed(ChunkError::NoQuorum), &[])),
        }
        let reply = self.execute_request(role, request, body).await;
        // The pass for an epoch that this node has learnt meanwhile can have missed the chunks.
        create_refusal().unwrap_or(reply)
    }

    async fn execute_request(&self, role: Role, request: Request, body: Bytes) -> Result<Bytes, CallError> {
        let to_reply = |result: Result<(), ChunkError>| result.map_or_else(Reply::Failed, |()| Reply::Done);
        let reply = match request {
            Request::Ping => Reply::Done,
            Request::CheckPeers { chunk } => to_reply(self.replicas.check_peers(&chunk)),
            Request::CheckSources { chunk } => match self.absent_sites.are_only_sources(&self.replicas, &chunk).await {
                true => Reply::Failed(ChunkError::Unavailable),
                false => Reply::Done,
            },
            Request::GetUsage => {
                self.store.disks.get_usage().await.map_or(Reply::Failed(ChunkError::Unavailable), Reply::Usage)
            }
            Request::Put { chunks, stored_lengths, .. } => {
                let records = self.verify_records(chunks, stored_lengths, body).await.ok_or(CallError::Rejected)?;
                let is_deferred = |result: &_| *result == Err(ChunkError::NoSpace) && self.should_defer_write(role);
                let result = self.store.write_chunks(records).await;
                result.filter(|result| !is_deferred(result)).map_or(Reply::Pending, to_reply)
            }
            Request::Copy { chunk, source_index, .. } => to_reply(self.repair.copy_replica(chunk, source_index).await),
            Request::Read { chunk, range } => match self.read_chunk(chunk, range).await {
                Some(record) => return Ok(encode_message(&Reply::Data, &[&record.proof, &record.data])),
                None => Reply::Failed(ChunkError::Unavailable),
            },
            Request::Wan(request) => {
                return Box::pin(self.wan.execute_request(request)).await.ok_or(CallError::Rejected);
            }
            Request::Probe { chunks, retain_epoch, .. } => {
                let mut flags = Vec::with_capacity(chunks.len());
                for chunk in &chunks {
                    self.store.queue.wait_for_write(chunk).await;
                    flags.push(match retain_epoch {
                        Some(_) => self.store.retain_chunk(chunk),
                        None => self.store.index.find_record(chunk).is_some(),
                    });
                }
                Reply::Present(flags)
            }
            Request::Ensure { subtrees, purpose, epoch, placement_epoch } => {
                match self.replicas.wait_for_placement_epoch(placement_epoch).await {
                    Ok(()) => to_reply(Box::pin(self.shipping.ensure_subtrees(subtrees, purpose, epoch)).await),
                    Err(error) => Reply::Failed(error),
                }
            }
            Request::RenewLease { client, subtrees } => {
                let is_renewed = self.leases.renew_lease(client, subtrees, self.runtime.get_monotonic_time());
                if is_renewed { Reply::Done } else { Reply::Pending }
            }
            Request::GetStatus => Reply::Status(self.get_status()),
            Request::ListLinks => Reply::Links(self.wan.list_link_statuses()),
            Request::CheckMissing { chunk } if self.store.can_be_on_absent_disk(&chunk) => {
                Reply::Failed(ChunkError::Unavailable)
            }
            Request::CheckAbsentDisk { chunk } => {
                match self.has_absent_disk.get() && self.store.can_be_on_absent_disk(&chunk) {
                    true => Reply::Failed(ChunkError::Unavailable),
                    false => Reply::Done,
                }
            }
            Request::GetState | Request::CheckMissing { .. } => Reply::State(NodeState {
                incarnation: self.incarnation,
                change_count: self.store.get_added_count()
                    + self.leases.expire_leases(self.runtime.get_monotonic_time()),
                has_lost_data: self.store.has_lost_data.get(),
                has_chunks: self.get_status().stored_bytes > 0,
                is_full: self.store.is_full(),
                is_filling: self.store.space_forecast.borrow().is_filling(self.runtime.get_monotonic_time()),
            }),
            Request::ListLeases { includes_stored_chunks } => {
                match self.leases.list_subtrees(self.runtime.get_monotonic_time()) {
                    None => Reply::Failed(ChunkError::Unavailable),
                    Some(subtrees) if includes_stored_chunks => Reply::Leases(subtrees),
                    Some(subtrees) => Reply::Leases(Box::pin(omit_stored_chunks(&self.replicas, subtrees)).await),
                }
            }
            Request::ListSiteLeases { site } => {
                Box::pin(self.list_site_leases(site, self.layout.list_sites().collect())).await
            }
            Request::RelaySiteLeases { site, visited } => Box::pin(self.list_site_leases(site, visited)).await,
            Request::StartMarking { epoch, .. } => {
                to_reply(self.sweeper.start_round(epoch).await.ok_or(ChunkError::Unavailable))
            }
            Request::Mark { epoch, batch, .. } => {
                to_reply(Box::pin(self.sweeper.add_marks(epoch, batch)).await.ok_or(ChunkError::Unavailable))
            }
            Request::MeasureSnapshots { epoch, .. } => self
                .sweeper
                .measure_snapshots(epoch)
                .await
                .map_or(Reply::Failed(ChunkError::Unavailable), Reply::SnapshotUsage),
            Request::Sweep { order, .. } => match Box::pin(self.sweeper.sweep_chunks(order)).await {
                Some(has_deferred) => Reply::Swept { has_deferred },
                None => Reply::Failed(ChunkError::Unavailable),
            },
            Request::ConfirmAudit { incarnation } => {
                if incarnation == self.incarnation {
                    self.store.has_lost_data.set(false);
                    self.store.index.set_unaudited_loss(false);
                }
                Reply::Done
            }
            Request::RecordSharedLoss { incarnation } => {
                self.store.has_shared_loss.update(|has_loss| has_loss || incarnation == self.incarnation);
                Reply::Done
            }
            Request::StoreEpoch { .. } => {
                to_reply(Box::pin(self.store.index.store_epoch()).await.map_err(|_| ChunkError::NoQuorum))
            }
            Request::Balance { relay_indexes } => {
                self.announcer.relay_start(&relay_indexes);
                self.balancer.request_pass();
                Reply::Done
            }
        };
        Ok(encode_message(&reply, &[]))
    }

    /// Whether a write that has found no space waits for collection. That frees nothing on a node without segments.
    fn should_defer_write(&self, role: Role) -> bool {
        let (index, now) = (&self.store.index, self.runtime.get_monotonic_time());
        let is_from_client = !matches!(role, Role::Node(_));
        index.has_segments()
            && self.store.expected_space.borrow_mut().should_defer_write(is_from_client, index.get_epoch(), now)
    }

    /// The records in the `body` of a [`Request::Put`], if it has exactly those chunks.
    async fn verify_records(
        &self,
        chunks: Vec<ChunkId>,
        stored_lengths: Vec<u32>,
        mut body: Bytes,
    ) -> Option<Vec<Record>> {
        let is_large = chunks.iter().map(ChunkId::get_length).sum::<usize>() >= BLOCKING_VERIFICATION_BYTES;
        let verify_body = move || {
            let take_record = |(chunk, length)| Record::from_stored_bytes(chunk, take_bytes(&mut body, length)?);
            let records: Option<Vec<_>> = chunks.into_iter().zip(stored_lengths).map(take_record).collect();
            records.filter(|_| body.is_empty())
        };
        if !is_large {
            return verify_body();
        }
        let verification = self.runtime.run_computation(verify_body);
        let _turn = self.verification_order.lock().await;
        verification.await
    }

    async fn list_site_leases(&self, site: SiteId, visited: Vec<SiteId>) -> Reply {
        let mut leases = self.replicas.list_leases(site, list_members(&self.replicas.membership, site)).await;
        if leases.is_none() {
            let relays = self.layout.list_sites().filter(|relay| !visited.contains(relay) && *relay != site);
            leases = self.replicas.list_relayed_leases(site, &Vec::from_iter(relays), &visited).await;
        }
        leases.map_or(Reply::Failed(ChunkError::Unavailable), |leases| Reply::Leases(Vec::from_iter(leases)))
    }

    async fn read_chunk(&self, chunk: ChunkId, range: Range<usize>) -> Option<Record> {
        let record = self.store.read_chunk(chunk, range).await;
        match &record {
            Some(record) => self.store.counters.borrow_mut().read_bytes += record.data.len() as u64,
            None => self.repair.request_local_repair(chunk),
        }
        record
    }
}

fn are_valid_subtrees(subtrees: &[Subtree], max_height: u8) -> bool {
    subtrees.iter().all(|subtree| subtree.chunk.is_valid() && subtree.height <= max_height)
}
