//! The topology leader's periodic exchange with each shard: what the site has done, and what the shard could merge.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use pandofs_data_sync::{FetchDirective, FetchReport};
use pandofs_runtime::probe;
use pandofs_transport::{Service, ShardId, SiteId};
use pandofs_types::CommitReceipt;
use serde::{Deserialize, Serialize};

use super::Merges;
use crate::flow_control::admission::Demand;
use crate::merge::delivery::Delivery;
use crate::merge::job::{Epoch, StepError, StepReply, StepRequest};
use crate::merge::plan::Interval;
use crate::merge::unmerged::compute_origin_limit;
use crate::shard::audit::{Audit, Audits, Decision};
use crate::shard::command::TransactionId;
use crate::shard::leader::Leader;
use crate::shard::rollback::{CommitReport, CommitVector};

use crate::{StableTimestamps, StoreError, VersionVector};
use pandofs_progress::Retirements;

const AUDIT_CALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Directive {
    /// Aborts older jobs that are not prepared.
    pub epoch: Epoch,
    /// Orders the polls of one topology leader.
    pub poll_number: u64,
    /// The running job, and a timestamp that its own exceeds. Without this, it would hold the watermark for as long as it runs.
    pub open_job: Option<(TransactionId, u64)>,
    /// At least the greatest timestamp that any shard has published. Watermarks move only when it does, so an idle site
    /// is quiet.
    pub published: u64,
    /// The least watermark of all shards.
    pub site_watermark: u64,
    pub merged: VersionVector,
    pub complete: VersionVector,
    /// By origin.
    pub fetches: BTreeMap<SiteId, FetchDirective>,
    pub damaged_ids: Vec<u64>,
    /// No recovery window keeps what the operations up to here have written or ended.
    pub releasable: VersionVector,
    /// No site needs the logs up to here.
    pub stable: VersionVector,
    pub collectable: StableTimestamps,
    pub retirements: Retirements,
    /// Set if this site is retired or has lost history.
    pub is_refused: bool,
    /// Whether the site may send its log: see [`crate::replication::verification`].
    pub is_verified: bool,
    /// `None` until all shards have answered one poll of this topology leader.
    pub commits: Option<CommitVector>,
    pub audits: Audits,
    /// The first timestamp of each shard's leader, indexed by shard.
    pub term_starts: Vec<u64>,
    pub should_trim: bool,
    /// Indexed by site.
    pub peer_merged: Vec<VersionVector>,
    /// The greatest complete positions of the other sites that this one hears.
    pub relay_complete: VersionVector,
    /// Pairs of an origin and a site to which this site relays it. With the own origin, a site to which it may not send yet.
    pub relays: Vec<(SiteId, SiteId)>,
    /// `merged`, or the end of the cut that is being merged.
    pub cut_start: VersionVector,
    /// About the most bytes that one shard contributes to a cut. The origins that have a backlog there share them.
    pub cut_bytes: usize,
    /// The most local transactions per second, indexed by shard. Empty if there is no limit.
    pub call_rates: Vec<u32>,
    /// At the leader of any shard, which can also be a follower of this one.
    pub is_checkpoint_overdue: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ShardReport {
    pub published: u64,
    pub watermark: u64,
    pub needs_maintenance: bool,
    pub demand: Demand,
    pub is_checkpoint_overdue: bool,
    pub restored_sites: Vec<SiteId>,
    pub commits: CommitReport,
    pub pending_audit: Option<Audit>,
    pub term_start: u64,
    pub received: VersionVector,
    pub complete: VersionVector,
    pub fetches: BTreeMap<SiteId, FetchReport>,
    /// How far the next cut may go.
    pub limits: VersionVector,
    /// How far it could go without `cut_bytes`.
    pub mergeable: VersionVector,
    /// A lower bound of the first operation of each origin within `limits` after `cut_start`.
    pub first_operations: Vec<(SiteId, u64)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum CoordinatorRequest {
    Poll(Box<Directive>),
    Step(StepRequest),
    GetStepIdleTime(TransactionId),
    /// The next merge will probably have this cut.
    Plan(Interval),
    /// From the leader of any shard.
    Deliver(Delivery),
    /// From the leader of any shard.
    CheckDecisions(Vec<Decision>),
    /// From the leader of any shard.
    VerifyReceipt(CommitReceipt),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum CoordinatorReply {
    Report(ShardReport),
    Step(Result<StepReply, StepError>),
    StepIdleTime(Option<Duration>),
    Accepted,
    IsCommitLost(bool),
}

impl Merges {
    pub(crate) async fn call_shard(
        &self,
        shard: ShardId,
        request: CoordinatorRequest,
        timeout: Duration,
    ) -> Result<CoordinatorReply, StoreError> {
        match self.shards.get_leader(shard) {
            Ok(leader) => {
                let reply = Box::pin(self.serve_coordinator(leader, request));
                self.shards.router.runtime.run_with_timeout(timeout, reply).await.unwrap_or(Err(StoreError::Aborted))
            }
            Err(_) => {
                Ok(self.shards.router.call_leader(self.shards.site, shard, Service::Merge, &request, timeout).await?)
            }
        }
    }

    /// The request can be lost.
    pub(super) fn request_plan(&self, shard: ShardId, interval: Interval) {
        let (router, site) = (&self.shards.router, self.shards.site);
        match self.shards.get_leader(shard) {
            Ok(leader) => self.start_planning(&leader, interval),
            Err(_) => router.notify_leader(site, shard, Service::Merge, &CoordinatorRequest::Plan(interval)),
        }
    }

    pub(crate) async fn serve_coordinator(
        &self,
        leader: Rc<Leader>,
        request: CoordinatorRequest,
    ) -> Result<CoordinatorReply, StoreError> {
        Ok(match request {
            CoordinatorRequest::Poll(directive) => {
                // The directive's merged vector extends the logs. That is valid only on the current leader: a deposed
                // one lacks the newest items, and would skip them when it fetches attachments or relays.
                let is_log_extended =
                    |origin| directive.merged.get(origin) > leader.streams.get_log(origin).available.get();
                // It also lacks the newest decisions.
                if self.shards.list_peer_sites().any(is_log_extended) || !directive.audits.requested.is_empty() {
                    let result = leader.confirm_leadership().await;
                    probe!("store.deposed_leader_polled" if result.is_err());
                    result?;
                }
                let send_decisions = async |shard, decisions| {
                    self.call_shard(shard, CoordinatorRequest::CheckDecisions(decisions), AUDIT_CALL_TIMEOUT)
                        .await
                        .map(drop)
                };
                leader.run_audits(&directive.audits.requested, send_decisions).await?;
                leader.check_receipts(&directive.term_starts, async |receipt| self.find_loss(receipt).await).await?;
                let commits = self.shards.check_rollback(&leader, &directive).await?;
                let get_order = |directive: &Directive| (directive.epoch.0, directive.poll_number);
                let is_newest = get_order(&directive) > get_order(&leader.streams.directive.borrow());
                // A poll that a step has overtaken has an older epoch, but only that of an older term is invalid.
                leader.observe_epoch(directive.epoch);
                if is_newest && leader.transactions.borrow().epoch.0 == directive.epoch.0 {
                    self.follow_directive(&leader, (*directive).clone());
                }
                CoordinatorReply::Report(self.create_report(&leader, &directive, commits))
            }
            CoordinatorRequest::Step(request) => CoordinatorReply::Step(self.run_step(leader, request).await),
            CoordinatorRequest::GetStepIdleTime(id) => CoordinatorReply::StepIdleTime(leader.get_step_idle_time(id)),
            CoordinatorRequest::Plan(interval) => {
                self.start_planning(&leader, interval);
                CoordinatorReply::Accepted
            }
            CoordinatorRequest::CheckDecisions(decisions) => {
                self.shards.check_decisions(&leader, &decisions).await?;
                CoordinatorReply::Accepted
            }
            CoordinatorRequest::VerifyReceipt(receipt) => {
                CoordinatorReply::IsCommitLost(self.shards.verify_receipt(&leader, receipt).await?)
            }
            CoordinatorRequest::Deliver(delivery) => {
                leader.mailbox.borrow_mut().add_delivery(delivery);
                CoordinatorReply::Accepted
            }
        })
    }

    async fn find_loss(&self, receipt: CommitReceipt) -> Result<bool, StoreError> {
        let reply = self.call_shard(receipt.shard, CoordinatorRequest::VerifyReceipt(receipt), AUDIT_CALL_TIMEOUT);
        reply.await.map(|reply| matches!(reply, CoordinatorReply::IsCommitLost(true)))
    }

    fn follow_directive(&self, leader: &Leader, directive: Directive) {
        let streams = &leader.streams;
        let call_rate = directive.call_rates.get(leader.shard.to_index()).copied();
        leader.admission.set_limit(leader.runtime.get_monotonic_time(), call_rate);
        streams.continuity.forget_peers(&directive.retirements);
        leader.drop_outdated_plan(&directive.merged);
        let previous = streams.directive.replace(directive.clone());
        if previous.is_verified != directive.is_verified || previous.relays != directive.relays {
            streams.get_log(self.shards.site).changed.notify_waiters();
        }
        let published = directive.published.max(self.shards.get_replica(leader.shard).borrow().marks.published);
        // A new leader must also reach what its predecessor promised, because other sites can depend on that.
        let promised = directive.peer_merged.iter().map(|merged| merged.get(self.shards.site));
        let published = promised.fold(published.max(directive.site_watermark), u64::max);
        self.shards.router.clock.observe_timestamp(published);
        if let Some((id, timestamp)) = directive.open_job {
            leader.transactions.borrow_mut().raise_hold(id, timestamp);
            // The job keeps its locks on this shard during a long step on another.
            let _ = leader.touch(id);
        }
        // While the site publishes, going up to the present saves its newest writes a second poll.
        let is_active = directive.published > previous.published;
        let target = if is_active { self.shards.router.clock.generate_timestamp() } else { published };
        leader.transactions.borrow_mut().raise_queued_holds(target);
        leader.advance_watermark(target);
        for origin in self.shards.list_peer_sites() {
            if leader.rollback_check.is_intact() {
                streams.record_durable(origin, directive.merged.get(origin));
            }
            streams.get_log(origin).unmerged.borrow_mut().discard_items(directive.merged.get(origin));
            streams.get_log(origin).attachments.follow_site(&directive, origin);
            if previous.epoch == (0, 0)
                || previous.relays != directive.relays
                || previous.retirements != directive.retirements
            {
                streams.get_log(origin).changed.notify_waiters();
            }
        }
        // An audit accepts the absence of a trimmed decision.
        if directive.should_trim
            && leader.rollback_check.is_intact()
            && let Some(trim) =
                self.shards.get_replica(leader.shard).borrow().create_trim(&directive.stable, directive.site_watermark)
        {
            drop(leader.propose_lazily(trim));
        }
    }

    fn create_report(&self, leader: &Leader, directive: &Directive, commits: CommitReport) -> ShardReport {
        let now = leader.runtime.get_monotonic_time();
        // The timestamp of a speculation must not become stable before its job has committed.
        let speculation_start = leader.transactions.borrow().release_logs.find_first_start().unwrap_or(u64::MAX);
        let mut report = ShardReport {
            published: self.shards.get_replica(leader.shard).borrow().marks.published,
            watermark: leader.streams.get_log(self.shards.site).available.get().min(speculation_start - 1),
            needs_maintenance: self.shards.get_application().needs_maintenance(leader.shard),
            demand: leader.admission.take_demand(now),
            is_checkpoint_overdue: self.shards.consensus.is_checkpoint_overdue(),
            restored_sites: leader.streams.continuity.list_restored_sites(self.shards.site),
            commits,
            term_start: leader.rollback_check.first_timestamp.get(),
            ..ShardReport::default()
        };
        if matches!(report.commits, CommitReport::RolledBack) {
            report.restored_sites.push(self.shards.site);
            return report;
        }
        if !leader.rollback_check.is_intact() {
            return ShardReport { pending_audit: Some(leader.get_audit()), ..report };
        }
        if !self.shards.get_application().can_merge(leader.shard) {
            return report;
        }
        let mut pending_bytes = Vec::new();
        for origin in self.shards.list_peer_sites() {
            let log = leader.streams.get_log(origin);
            let available = directive.retirements.limit(origin, log.available.get());
            let mergeable = log.attachments.find_mergeable(available, now, self.shards.options.attachment_delay);
            let interval = (directive.cut_start.get(origin), mergeable);
            pending_bytes.push(log.unmerged.borrow().count_bytes(interval, directive.cut_bytes));
            report.mergeable.set(origin, mergeable);
            report.received.set(origin, available);
            report.fetches.insert(origin, log.attachments.get_report(now));
            report.complete.set(origin, log.attachments.complete.get());
        }
        let byte_limit = compute_origin_limit(pending_bytes, directive.cut_bytes);
        for origin in self.shards.list_peer_sites() {
            let interval = (directive.cut_start.get(origin), report.mergeable.get(origin));
            let limit =
                leader.streams.get_log(origin).unmerged.borrow_mut().find_limit(&leader.table, interval, byte_limit);
            report.first_operations.extend(limit.first_operation.map(|timestamp| (origin, timestamp)));
            report.limits.set(origin, limit.through);
        }
        report
    }
}
