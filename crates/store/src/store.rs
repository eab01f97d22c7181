//! One node's store: its replicas, the shards that it leads, and the services that it offers.

use std::cell::{Cell, OnceCell, RefCell};
use std::future::Future;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{FutureExt, TryFutureExt};
use pandofs_consensus::{Consensus, NotLeader, StateMachine};
use pandofs_storage::Database;
use pandofs_transport::{RouteError, Service, ShardId, ShardRequest, ShardRouter, SiteId, register_shard_service};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Application;
use crate::StableTimestamps;
use crate::attachment::{AttachmentData, Attachments};
use crate::command::TransactionId;
use crate::gossip::Gossip;
use crate::leader::Leader;
use crate::replica::Replica;
use crate::round_trip::RoundTrip;
use crate::rows::{MERGE_STATE_KEY, MergeState, load_or_default};
use crate::time_slice::TimeSlice;
use pandofs_progress::RetireRequest;

#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// The pause between two merges. A longer one makes merges cheaper per operation and remote writes visible later.
    pub merge_interval: Duration,
    /// Cuts are sized so that a merge takes about this long, plus a multiple of the round trip inside the site.
    pub merge_time_budget: Duration,
    /// The least and the greatest limit on what one shard contributes to a cut from one origin's log.
    pub cut_bytes: (usize, usize),
    /// A shard's part of a job with less input stays on the event loop, which is faster than hops to another thread.
    pub min_offloaded_bytes: usize,
    /// The local calls per second that a site admits however far its merges are behind.
    pub min_call_rate: u32,
    /// How long a cut waits for the attachments of its operations.
    pub attachment_delay: Duration,
    /// The uncompressed size of a batch between sites.
    pub stream_batch_bytes: usize,
    /// How long the outcome of a request is kept for its retries.
    pub session_retention: Duration,
    /// Whether the site was added to a running cluster, and so serves only after [`crate::import::import_site`].
    pub is_added_site: bool,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            merge_interval: Duration::from_millis(20),
            merge_time_budget: Duration::from_millis(60),
            cut_bytes: (32 << 10, 512 << 10),
            min_offloaded_bytes: 16 << 10,
            min_call_rate: 1000,
            attachment_delay: Duration::from_millis(300),
            stream_batch_bytes: 256 << 10,
            session_retention: Duration::from_secs(15 * 60),
            is_added_site: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StoreError {
    /// This attempt had no effect.
    #[error("this node does not lead the shard")]
    NotLeader { leader_index: Option<u16> },
    /// This attempt had no effect.
    #[error("a lock or another shard stayed unavailable")]
    Aborted,
    /// A retry with the same request id tells the outcome.
    #[error("the transaction may or may not have committed")]
    OutcomeUnknown,
    #[error("the request is malformed or too large, or a later request of its slot has completed")]
    InvalidRequest,
    #[error("the snapshot has expired, or its shard has a new leader")]
    SnapshotExpired,
    #[error("this site is retired or has lost part of its history, and accepts no writes")]
    SiteRefused,
    /// This attempt had no effect.
    #[error("the request started so long ago that the outcome of its earlier attempts is no longer recorded")]
    RequestExpired,
    #[error("the request timed out: the shard has no reachable leader, or is overloaded")]
    TimedOut,
}

impl StoreError {
    /// The error that tells a [`ShardRouter`] whether the request can have had an effect, and where to retry it.
    pub fn to_route_error(self) -> RouteError {
        match self {
            Self::NotLeader { leader_index } => RouteError::NotLeader { leader_index },
            Self::Aborted | Self::SnapshotExpired => RouteError::NotLeader { leader_index: None },
            Self::OutcomeUnknown | Self::TimedOut => RouteError::NoReply,
            Self::InvalidRequest | Self::SiteRefused | Self::RequestExpired => RouteError::Rejected,
        }
    }
}

impl From<NotLeader> for StoreError {
    fn from(NotLeader { leader_index }: NotLeader) -> Self {
        Self::NotLeader { leader_index }
    }
}

impl From<RouteError> for StoreError {
    fn from(error: RouteError) -> Self {
        match error {
            RouteError::NotLeader { .. } => Self::Aborted,
            RouteError::NoReply => Self::OutcomeUnknown,
            RouteError::Rejected => Self::InvalidRequest,
        }
    }
}

pub struct Store {
    pub router: Rc<ShardRouter>,
    pub site: SiteId,
    pub attachments: Attachments,
    pub(crate) options: StoreOptions,
    pub(crate) consensus: Rc<Consensus>,
    pub(crate) gossip: RefCell<Gossip>,
    pub(crate) job_slice: Rc<TimeSlice>,
    pub(crate) retire_request: Cell<Option<RetireRequest>>,
    /// Indexed by site.
    pub(crate) round_trips: Vec<RoundTrip>,
    this: Weak<Self>,
    application: OnceCell<Rc<dyn Application>>,
    /// Indexed by shard. Those that this node does not hold stay empty.
    replicas: Vec<RefCell<Replica>>,
    leaders: Vec<RefCell<Option<Rc<Leader>>>>,
    last_id: Cell<TransactionId>,
}

impl Store {
    pub fn new(
        router: Rc<ShardRouter>,
        site: SiteId,
        database: &Database,
        consensus: Rc<Consensus>,
        options: StoreOptions,
    ) -> Rc<Self> {
        let shards = router.layout.list_shards();
        let create_replica = |shard| RefCell::new(Replica::new(site, shard, database.get_table(shard)));
        Rc::new_cyclic(|this| Self {
            site,
            attachments: Attachments::new(this.clone()),
            options,
            consensus,
            gossip: RefCell::default(),
            job_slice: Rc::default(),
            retire_request: Cell::new(None),
            round_trips: router.layout.list_sites().map(|_| RoundTrip::default()).collect(),
            this: this.clone(),
            application: OnceCell::new(),
            replicas: shards.clone().map(create_replica).collect(),
            leaders: shards.map(|_| RefCell::default()).collect(),
            last_id: Cell::new(TransactionId { process: router.runtime.generate_random(), sequence: 0 }),
            router,
        })
    }

    /// Starts consensus and serves other nodes. Call it once.
    pub fn start(self: &Rc<Self>, application: Rc<dyn Application>, attachment_data: Rc<dyn AttachmentData>) {
        assert!(self.application.set(application).is_ok(), "the store was started twice");
        self.attachments.start(attachment_data);
        self.register_service(Service::Transaction, |store, leader, request| async move {
            store.serve_participant(&leader, request).await
        });
        self.register_service(Service::Merge, |store, leader, request| async move {
            store.serve_coordinator(leader, request).await
        });
        self.register_service(Service::Stream, |store, leader, request| store.serve_peer_site(leader, request));
        self.register_service(Service::Progress, |store, leader, request| async move {
            store.report_progress(&leader, request).await
        });
        self.register_service(Service::Snapshot, |store, leader, request| async move {
            Ok(store.serve_snapshot(leader.shard, request).await)
        });
        self.register_service(Service::AttachmentEpoch, |store, leader, epoch| async move {
            store.attachments.serve_epoch(leader, epoch).await
        });
        self.register_service(Service::Retirement, |store, _, request| {
            std::future::ready(store.request_retirement(request))
        });
        self.register_service(Service::Import, |store, leader, request| async move {
            store.serve_import(&leader, request).await
        });
        self.register_service(Service::Leadership, |_, _, ()| std::future::ready(Ok(())));
        self.consensus.start(self.clone());
    }

    /// Every operation of another site that this site has not merged has a greater timestamp. The node must hold a
    /// replica of the topology shard.
    pub fn get_horizon(&self) -> u64 {
        let state = self.load_merge_state();
        // A site that is not in the stored count has not been imported yet.
        let known_sites = self.list_peer_sites().filter(|site| state.site_count == 0 || site.0 < state.site_count);
        let timestamps =
            state.list_open_origins(known_sites).map(|origin| state.merged.get(origin).max(state.added_at.get(origin)));
        timestamps.min().unwrap_or_else(|| self.router.clock.get_highest_timestamp().saturating_sub(1))
    }

    /// What may be collected on `shard`. It allows nothing unless this node leads the shard.
    pub fn get_stable_timestamps(&self, shard: ShardId) -> StableTimestamps {
        self.get_leader(shard).map(|leader| leader.streams.directive.borrow().collectable).unwrap_or_default()
    }

    pub fn is_leading(&self, shard: ShardId) -> bool {
        self.get_leader(shard).is_ok()
    }

    /// The monotonic time since which this node has led `shard`, if it does.
    pub fn get_leadership_start(&self, shard: ShardId) -> Option<Duration> {
        self.get_leader(shard).ok().map(|leader| leader.started_at)
    }

    /// Whether the replicas of `shard`, which this node leads, have only their reserve of disk space left.
    pub fn is_out_of_space(&self, shard: ShardId) -> bool {
        self.consensus.is_out_of_space(shard)
    }

    pub(crate) fn load_merge_state(&self) -> MergeState {
        load_or_default(&self.get_replica(ShardId::TOPOLOGY).borrow().table, MERGE_STATE_KEY)
    }

    pub(crate) fn get_application(&self) -> &dyn Application {
        self.application.get().expect("the store was started").as_ref()
    }

    pub(crate) fn get_handle(&self) -> Rc<Self> {
        self.this.upgrade().expect("the store is referenced")
    }

    pub(crate) fn get_replica(&self, shard: ShardId) -> &RefCell<Replica> {
        &self.replicas[shard.to_index()]
    }

    pub(crate) fn get_leader(&self, shard: ShardId) -> Result<Rc<Leader>, StoreError> {
        let leader = self.get_any_leader(shard)?;
        if leader.is_serving.get() { Ok(leader) } else { Err(StoreError::NotLeader { leader_index: None }) }
    }

    /// Starts the tasks of a new leader, unless its shard awaits an import.
    fn start_serving(&self, leader: &Rc<Leader>, replica: &Replica) {
        if leader.is_serving.get() || self.options.is_added_site && !replica.state.import.is_active() {
            return;
        }
        // A merge would skip the operations of an unknown site.
        if replica.state.received.iterate().skip(self.router.layout.sites.len()).any(|(_, through)| through > 0) {
            tracing::error!("the cluster file of this node lacks a site that was added; {} is stopped", leader.shard);
            return;
        }
        leader.is_serving.set(true);
        self.router.clock.observe_timestamp(replica.state.ceiling.max(replica.marks.committed));
        leader.streams.load_positions(&replica.state);
        leader.spawn(self.get_handle().supervise_transactions(leader.clone()));
        leader.spawn(self.get_handle().sweep_leases(leader.clone()));
        leader.spawn(self.get_application().create_leader_task(leader.shard));
        self.start_streams(leader);
        if leader.shard == ShardId::TOPOLOGY {
            self.start_gossip(leader);
            leader.spawn(self.get_handle().coordinate_jobs(leader.clone()));
        }
    }

    fn get_any_leader(&self, shard: ShardId) -> Result<Rc<Leader>, StoreError> {
        let leader = self.leaders.get(shard.to_index()).ok_or(StoreError::InvalidRequest)?.borrow().clone();
        leader.ok_or_else(|| StoreError::NotLeader { leader_index: self.consensus.get_leader_index(shard) })
    }

    pub(crate) fn list_peer_sites(&self) -> impl Iterator<Item = SiteId> + Clone + use<> {
        let site = self.site;
        self.router.layout.list_sites().filter(move |&other| other != site)
    }

    pub(crate) fn generate_id(&self) -> TransactionId {
        let last_id = self.last_id.get();
        self.last_id.set(TransactionId { sequence: last_id.sequence + 1, ..last_id });
        self.last_id.get()
    }

    fn register_service<Q, R, F>(&self, service: Service, serve: impl Fn(Rc<Self>, Rc<Leader>, Q) -> F + 'static)
    where
        Q: DeserializeOwned,
        R: Serialize + 'static,
        F: Future<Output = Result<R, StoreError>> + 'static,
    {
        let store = self.get_handle();
        register_shard_service(&self.router, service, move |ShardRequest { shard, body, .. }| {
            let leader = if service == Service::Import { store.get_any_leader(shard) } else { store.get_leader(shard) };
            // The leader is the right node even if it fails the request, so the router must not try another.
            let failed =
                |error| if error == StoreError::InvalidRequest { RouteError::Rejected } else { RouteError::NoReply };
            match leader {
                Ok(leader) => serve(store.clone(), leader, body).map_err(failed).left_future(),
                Err(error) => std::future::ready(Err(error.to_route_error())).right_future(),
            }
        });
    }
}

impl StateMachine for Store {
    fn load_shard(&self, shard: ShardId) {
        let mut replica = self.get_replica(shard).borrow_mut();
        replica.table.set_delta_combiner(self.get_application().get_delta_combiner());
        replica.load();
        self.get_application().load_shard(shard, &replica.table);
    }

    fn apply_entry(&self, shard: ShardId, entry: Bytes) {
        let leader = self.leaders[shard.to_index()].borrow().clone();
        let mut replica = self.get_replica(shard).borrow_mut();
        match leader {
            Some(leader) => {
                leader.apply_proposal(&mut replica, self.get_application(), &entry);
                self.start_serving(&leader, &replica);
            }
            None => replica.apply_entry(self.get_application(), &entry),
        }
    }

    fn start_leading(&self, shard: ShardId, term: u64) {
        let leader = Leader::new(self, &self.get_replica(shard).borrow(), term);
        self.leaders[shard.to_index()].replace(Some(leader.clone()));
        leader.spawn(leader.clone().log_outcomes());
        leader.spawn(self.get_handle().expire_sessions(leader.clone()));
        self.start_serving(&leader, &self.get_replica(shard).borrow());
    }

    fn stop_leading(&self, shard: ShardId) {
        if let Some(leader) = self.leaders[shard.to_index()].take() {
            leader.stop();
        }
    }
}
