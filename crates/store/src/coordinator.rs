//! The topology leader's loop: poll the shards, choose a causally closed cut, and run it as one job.
//!
//! A merge that applies operations appends a record of the merged vector to the topology stream. Its timestamp exceeds
//! the vector, and any transaction that has seen its effects has a greater one still. Other sites therefore need one
//! vector per merge, rather than one per operation, to keep causal order.

use std::collections::{BTreeMap, BTreeSet};

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use pandofs_runtime::codec::{decode, encode};
use pandofs_runtime::probe;
use pandofs_transport::{Service, ShardId};

use crate::admission::divide_call_rate;
use crate::backlog::Backlog;
use crate::command::{Effects, TransactionId};
use crate::cut::{MergeRecord, choose_cut};
use crate::job::{CallCounts, JobDescription, Mailboxes, StepRequest};
use crate::leader::Leader;
use crate::log::Item;
use crate::pacing::Pacing;
use crate::participant::ParticipantRequest;
use crate::poll::{CoordinatorReply, CoordinatorRequest, Directive, ShardReport};
use crate::progress::SitePosition;
use crate::rows::{MERGE_STATE_KEY, MergeState};
use crate::stability::{Announcement, Generations, LocalProgress};
use crate::transaction_table::Token;
use crate::{JobKind, LockId, LockMode, Store, StoreError, Vector, Write};

const POLL_TIMEOUT: Duration = Duration::from_millis(700);
const IDLE_INTERVAL: Duration = Duration::from_millis(100);
/// The site counts as idle this long after the last change.
const IDLE_DELAY: Duration = Duration::from_secs(2);
const TRIM_INTERVAL: Duration = Duration::from_millis(250);
/// The timeout of a step doubles with each failed job, up to the maximum.
const MIN_STEP_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_STEP_TIMEOUT: Duration = Duration::from_secs(60);

struct Coordinator {
    store: Rc<Store>,
    leader: Rc<Leader>,
    directive: Directive,
    step_timeout: Duration,
    pacing: Pacing,
    backlog: Backlog,
    last_trim: Duration,
    last_change: Duration,
    /// The parts of the site's position that the merge state does not hold.
    position: SitePosition,
    generations: Generations,
    announcement: Announcement,
    /// Announced once the transactions that had joined by this timestamp have ended, since they saw an earlier horizon.
    next_announcement: Option<(u64, Announcement)>,
}

impl Store {
    pub(crate) async fn coordinate_jobs(self: Rc<Self>, leader: Rc<Leader>) {
        let now = leader.runtime.get_monotonic_time();
        let directive = Directive { epoch: (leader.term, 0), ..Directive::default() };
        let pacing = Pacing::new(self.options.merge_time_budget, self.options.min_cut_bytes);
        let (store, step_timeout) = (self, MIN_STEP_TIMEOUT);
        let mut coordinator = Coordinator {
            store,
            leader,
            directive,
            step_timeout,
            pacing,
            backlog: Backlog::default(),
            last_trim: now,
            last_change: now,
            position: SitePosition::default(),
            generations: Generations::default(),
            announcement: Announcement::default(),
            next_announcement: None,
        };
        loop {
            let pause = coordinator.run_round().await;
            coordinator.leader.runtime.sleep(pause).await;
        }
    }
}

impl Coordinator {
    /// Returns the pause before the next round.
    async fn run_round(&mut self) -> Duration {
        // An earlier leader may have left a job.
        self.wait_for_last_job().await;
        let merge_interval = self.store.options.merge_interval;
        if self.store.load_merge_state().site_count > self.store.router.layout.sites.len() as u16 {
            tracing::error!("the cluster file of this node lacks a site that was added; replication is stopped");
            return IDLE_DELAY;
        }
        self.update_sites().await;
        let start = self.get_time();
        let Some(reports) = self.poll_shards().await else {
            self.backlog.clear();
            self.directive.call_rates.clear();
            return merge_interval;
        };
        self.pacing.record_poll(self.get_time() - start);
        self.advance_generations();
        let merged_before = self.directive.merged.clone();
        self.merge_cut(&reports).await;
        self.limit_calls(&reports);
        let has_backlog = !self.backlog.is_empty();
        self.run_maintenance(&reports, self.directive.merged != merged_before, has_backlog).await;
        // Peers free what this site reports as complete, so only the stored value is reported. Any job stores it.
        let state = self.store.load_merge_state();
        if state.merged == merged_before && !state.complete.covers(&self.directive.complete) {
            let _ = self.run_job(JobKind::Maintenance, Vec::new(), state).await;
            self.update_directive();
        }
        match self.get_time() - self.last_change {
            _ if has_backlog => merge_interval / 10,
            quiet_time if quiet_time < IDLE_DELAY => merge_interval,
            _ => IDLE_INTERVAL.max(merge_interval),
        }
    }

    fn limit_calls(&mut self, reports: &[ShardReport]) {
        let demands: Vec<_> = reports.iter().map(|report| report.call_demand).collect();
        let call_rate = self.backlog.compute_call_rate().map(|rate| rate.max(self.store.options.min_call_rate.into()));
        self.directive.call_rates = call_rate.map(|rate| divide_call_rate(rate, &demands)).unwrap_or_default();
    }

    /// Runs the maintenance that `reports` ask for, unless it has had its share of the time while merges are running.
    async fn run_maintenance(&mut self, reports: &[ShardReport], has_merged: bool, has_backlog: bool) {
        let shards = self.store.router.layout.list_shards().zip(reports);
        let shards: Vec<_> = shards.filter_map(|(shard, report)| report.needs_maintenance.then_some(shard)).collect();
        let start = self.get_time();
        if shards.is_empty() || has_merged && !self.pacing.is_maintenance_due(start, has_backlog) {
            return;
        }
        if self.run_job(JobKind::Maintenance, shards, self.store.load_merge_state()).await.is_ok() {
            // The rows that the job changed become stable only after the watermarks have passed it.
            self.directive.published = self.store.router.clock.get_highest_timestamp();
            self.last_change = self.get_time();
        }
        self.pacing.record_maintenance(start..self.get_time());
    }

    /// The merge state is final only when the last job is resolved.
    async fn wait_for_last_job(&self) {
        let job = self.leader.transactions.borrow().job;
        // This fails only when the term ends, and then no further job can join.
        let _ = self.leader.wait_for_transactions(job.into_iter().collect()).await;
    }

    fn get_time(&self) -> Duration {
        self.leader.runtime.get_monotonic_time()
    }

    /// One report per shard, or `None` if a shard did not answer.
    async fn poll_shards(&mut self) -> Option<Vec<ShardReport>> {
        self.update_directive();
        let now = self.get_time();
        self.directive.epoch.1 += 1;
        self.directive.cut_bytes = self.pacing.get_cut_bytes();
        self.directive.should_trim = now - self.last_trim >= TRIM_INTERVAL;
        if self.directive.should_trim {
            self.last_trim = now;
        }
        let poll = |shard| self.call_shard(shard, CoordinatorRequest::Poll(self.directive.clone()), POLL_TIMEOUT);
        let replies = join_all(self.store.router.layout.list_shards().map(poll)).await;
        let shard_count = replies.len();
        let get_report = |reply| if let Ok(CoordinatorReply::Report(report)) = reply { Some(report) } else { None };
        let reports: Vec<_> = replies.into_iter().filter_map(get_report).collect();
        if let Some(published) =
            reports.iter().map(|report| report.published).max().filter(|&max| max > self.directive.published)
        {
            (self.directive.published, self.last_change) = (published, now);
        }
        if reports.len() < shard_count {
            return None;
        }
        let site_watermark = reports.iter().map(|report| report.watermark).min()?;
        self.directive.site_watermark = self.directive.site_watermark.max(site_watermark);
        let restored_sites: BTreeSet<_> =
            reports.iter().flat_map(|report| report.restored_sites.iter().copied()).collect();
        self.position.restored_sites = restored_sites.into_iter().collect();
        Some(reports)
    }

    /// Refreshes the site's own report and the directive from the merge state and from what other sites have reported.
    fn update_directive(&mut self) {
        let (MergeState { merged, complete, retirements, site_count, .. }, now) =
            (self.store.load_merge_state(), self.get_time());
        let (directive, site, mut gossip) = (&mut self.directive, self.store.site, self.store.gossip.borrow_mut());
        directive.complete.raise_all(&complete);
        let position = SitePosition {
            merged: merged.clone(),
            complete,
            retirements: retirements.clone(),
            site_count,
            ..self.position.clone()
        };
        gossip.update_report(site, self.leader.term, now, position, &self.announcement);
        directive.stable = gossip.compute_stable(&retirements);
        if self.store.list_peer_sites().all(|peer| retirements.get_final_cut(peer).is_some()) {
            directive.stable.set(site, directive.site_watermark);
        }
        directive.peer_merged = gossip.list_positions().into_iter().map(|position| position.merged).collect();
        directive.relays = gossip.list_relay_duties(site);
        directive.is_refused = gossip.is_refused(site);
        (directive.merged, directive.retirements) = (merged, retirements);
    }

    /// Runs between a poll and the merge that follows it, so that the merged vector covers the site's watermark.
    fn advance_generations(&mut self) {
        let (store, state) = (&self.store, self.store.load_merge_state());
        let (captured_at, next) = self.next_announcement.get_or_insert_with(|| {
            let next = Announcement { merged: state.merged.clone(), horizon: store.get_horizon(), published: 0 };
            (store.router.clock.generate_timestamp(), next)
        });
        if self.leader.transactions.borrow().participants.values().all(|participant| participant.hold >= *captured_at) {
            let published = store.get_replica(ShardId::TOPOLOGY).borrow().marks.published;
            self.announcement = Announcement { published, ..std::mem::take(next) };
            self.next_announcement = None;
        }
        let (gossip, Directive { site_watermark, published, .. }) = (store.gossip.borrow(), &self.directive);
        let peers = state.list_open_origins(store.list_peer_sites());
        let announcements: Vec<_> = peers.map(|peer| (peer, gossip.get_announcement(peer))).collect();
        let local = LocalProgress {
            site: store.site,
            announcement: &self.announcement,
            merged: &state.merged,
            watermark: *site_watermark,
            published: *published,
        };
        self.generations.advance(self.leader.runtime.get_monotonic_time(), &local, &announcements);
        self.directive.collectable = self.generations.stable;
        self.position.blocking_sites.clone_from(&self.generations.blocking_sites);
    }

    /// Stores sites that are new in the cluster file, and a requested retirement.
    async fn update_sites(&mut self) {
        let (mut state, router) = (self.store.load_merge_state(), &self.store.router);
        let known_count = std::mem::replace(&mut state.site_count, router.layout.sites.len() as u16);
        let request = self.store.retire_request.take();
        if request.is_none() && known_count == state.site_count {
            return;
        }
        for site in router.layout.list_sites().filter(|site| known_count > 0 && site.0 >= known_count) {
            state.added_at.set(site, router.clock.generate_timestamp());
        }
        if let Some(request) = request {
            state.retirements.apply_request(request, state.merged.get(request.site));
        }
        // After a failure the difference remains, and the administrator repeats the request.
        let _ = self.run_job(JobKind::Maintenance, Vec::new(), state).await;
    }

    /// Merges as much as `reports` allow.
    async fn merge_cut(&mut self, reports: &[ShardReport]) {
        let peers = self.store.list_peer_sites();
        let find_minimum = |get_vector: fn(&ShardReport) -> &Vector| -> Vector {
            let find = |origin| reports.iter().map(|report| get_vector(report).get(origin)).min().unwrap_or(0);
            peers.clone().map(|origin| (origin, find(origin))).collect()
        };
        let (received, complete) = (find_minimum(|report| &report.received), find_minimum(|report| &report.complete));
        let (limits, mergeable) = (find_minimum(|report| &report.limits), find_minimum(|report| &report.mergeable));
        let cut = choose_cut(self.store.site, limits.clone(), &self.read_merge_records(&limits));
        let start = self.get_time();
        if self.directive.merged.covers(&cut) {
            self.backlog.clear();
        } else {
            let has_operations =
                |report: &ShardReport| report.first_operations.iter().any(|&(origin, first)| first <= cut.get(origin));
            let shards = self.store.router.layout.list_shards().zip(reports);
            let shards = shards.filter_map(|(shard, report)| has_operations(report).then_some(shard)).collect();
            let state = MergeState { merged: cut.clone(), ..self.store.load_merge_state() };
            let result = self.run_job(JobKind::Merge, shards, state).await;
            probe!("store.merge_aborted" if result.is_err());
            match result {
                Ok(call_counts) => self.backlog.record_merge(self.get_time(), &cut, &limits, mergeable, call_counts),
                Err(_) => self.backlog.clear(),
            }
            let has_backlog = !self.backlog.is_empty();
            self.pacing.record_merge(self.get_time() - start, has_backlog);
            tracing::debug!(has_backlog, cut_bytes = self.directive.cut_bytes, time = ?self.get_time() - start, "ran a merge");
        }
        let MergeState { merged, import_source, .. } = self.store.load_merge_state();
        // The inbox of an import's source also stands for the data that other origins wrote before the snapshot.
        if import_source.is_none_or(|(source, timestamp)| complete.get(source) >= timestamp) {
            let complete = merged.iterate().map(|(origin, merged)| (origin, merged.min(complete.get(origin))));
            self.directive.complete.raise_all(&complete.collect());
        }
        if !merged.covers(&received) {
            self.last_change = start;
        }
        self.position.received = received;
        self.update_directive();
    }

    fn read_merge_records(&self, limits: &Vector) -> Vec<MergeRecord> {
        let mut records = Vec::new();
        for (origin, limit) in limits.iterate() {
            let mut unmerged = self.leader.streams.get_log(origin).unmerged.borrow_mut();
            let interval = (self.directive.merged.get(origin), limit);
            let (items, _) = unmerged.read_items(&self.leader.table, origin, interval, usize::MAX);
            records.extend(items.filter(|item| item.is_merge_record).map(|item| MergeRecord {
                origin,
                timestamp: item.timestamp,
                dependencies: decode(&item.payload).expect("a site's merge record holds a vector"),
            }));
        }
        records
    }

    /// Runs a job whose first step is on `shards`. A merge goes up to `state.merged`. The job stores `state`.
    async fn run_job(
        &mut self,
        kind: JobKind,
        shards: Vec<ShardId>,
        state: MergeState,
    ) -> Result<CallCounts, StoreError> {
        self.directive.epoch.1 += 1;
        let (id, epoch, after) = (self.store.generate_id(), self.directive.epoch, self.store.load_merge_state().merged);
        let job = JobDescription { id, epoch, kind, after, through: state.merged.clone() };
        // This registration ties the commit to the term in which the merged vector was read.
        let mut tokens = BTreeMap::from([(ShardId::TOPOLOGY, self.leader.join_job(id, epoch, None)?)]);
        // The next leader recognizes a prepared job by this lock, and a job may have no step on the topology shard.
        self.leader.wait_for_lock(id, LockId::JOB, LockMode::Exclusive).await?;
        // A cut without operations adds no dependency, and a record of it would keep the sites merging for ever.
        let needs_record = kind == JobKind::Merge && !shards.is_empty();
        let result = match self.run_steps(&job, shards, &mut tokens).await {
            Ok(call_counts) => self.commit_job(id, state, needs_record, &tokens).await.map(|()| call_counts),
            Err(error) => Err(error),
        };
        self.step_timeout = if result.is_ok() { MIN_STEP_TIMEOUT } else { MAX_STEP_TIMEOUT.min(2 * self.step_timeout) };
        if let Err(error) = result {
            tracing::info!(?kind, %error, "a job failed and will be repeated");
            self.leader.transactions.borrow_mut().abandon(id);
            tokens.keys().for_each(|&shard| self.store.notify_participant(shard, ParticipantRequest::Release { id }));
        }
        self.wait_for_last_job().await;
        result
    }

    async fn run_steps(
        &self,
        job: &JobDescription,
        shards: Vec<ShardId>,
        tokens: &mut BTreeMap<ShardId, Token>,
    ) -> Result<CallCounts, StoreError> {
        let mut call_counts = CallCounts::default();
        let mut mailboxes: Mailboxes = shards.into_iter().map(|shard| (shard, Vec::new())).collect();
        for index in 0.. {
            if mailboxes.is_empty() {
                break;
            }
            let start = self.get_time();
            let run_step = async |(shard, messages)| {
                let request = StepRequest { job: job.clone(), token: tokens.get(&shard).copied(), index, messages };
                (shard, self.call_shard(shard, CoordinatorRequest::Step(request), self.step_timeout).await)
            };
            let replies = join_all(std::mem::take(&mut mailboxes).into_iter().map(run_step)).await;
            tracing::debug!(index, shard_count = replies.len(), time = ?self.get_time() - start, "ran a step");
            let mut result = self.leader.touch(job.id);
            for (shard, reply) in replies {
                let Ok(CoordinatorReply::Step(Some(reply))) = reply else {
                    result = Err(StoreError::Aborted);
                    continue;
                };
                tokens.insert(shard, reply.token);
                call_counts.add_all(&reply.call_counts);
                for (destination, message) in reply.outbound {
                    mailboxes.entry(destination).or_default().push((shard, message));
                }
            }
            result?;
        }
        Ok(call_counts)
    }

    async fn commit_job(
        &self,
        id: TransactionId,
        mut state: MergeState,
        needs_record: bool,
        tokens: &BTreeMap<ShardId, Token>,
    ) -> Result<(), StoreError> {
        let clock = &self.store.router.clock;
        state.merged.iterate().for_each(|(_, timestamp)| clock.observe_timestamp(timestamp));
        let timestamp = clock.generate_timestamp();
        let items = if needs_record { Item::encode_merge_record(timestamp, &state.merged) } else { Bytes::new() };
        state.complete.raise_all(&self.directive.complete);
        let writes = [Write::Put { key: MERGE_STATE_KEY, value: &encode(&state) }].into_iter().collect();
        let mut branches: Vec<_> = tokens.iter().map(|(&shard, &token)| (shard, token, Effects::default())).collect();
        branches[ShardId::TOPOLOGY.to_index()].2 = Effects { writes, items, ..Effects::default() };
        self.store.commit_branches(id, timestamp, branches).await
    }

    async fn call_shard(
        &self,
        shard: ShardId,
        request: CoordinatorRequest,
        timeout: Duration,
    ) -> Result<CoordinatorReply, StoreError> {
        let store = &self.store;
        match store.get_leader(shard) {
            Ok(leader) => {
                let reply =
                    self.leader.runtime.run_with_timeout(timeout, store.serve_coordinator(leader, request)).await;
                reply.unwrap_or(Err(StoreError::Aborted))
            }
            Err(_) => Ok(store.router.call_leader(store.site, shard, Service::Merge, &request, timeout).await?),
        }
    }
}
