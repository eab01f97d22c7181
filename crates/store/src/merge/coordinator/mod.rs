//! The topology leader's loop: poll the shards, choose a causally closed cut, and run it as one job.
//!
//! A merge that applies operations appends a record of the merged vector to the topology stream. Its timestamp exceeds
//! the vector, and any transaction that has seen its effects has a greater one still. Other sites therefore need one
//! vector per merge, rather than one per operation, to keep causal order.

mod merge;
mod running_job;

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_runtime::count;
use pandofs_transport::ShardId;

use self::running_job::MIN_STEP_TIMEOUT;
use crate::VersionVector;
use crate::attachment::ReleaseTracker;
use crate::flow_control::backlog::Backlog;
use crate::flow_control::pacing::Pacing;
use crate::merge::Merges;
use crate::merge::poll::{CoordinatorReply, CoordinatorRequest, Directive, ShardReport};
use crate::replication::stability::{Announcement, Generations, LocalProgress};
use crate::shard::leader::Leader;
use crate::shard::rows::MergeState;
use pandofs_progress::SitePosition;

const POLL_TIMEOUT: Duration = Duration::from_millis(700);
const IDLE_INTERVAL: Duration = Duration::from_millis(100);
/// The site counts as idle this long after the last change.
const IDLE_DELAY: Duration = Duration::from_secs(2);
const TRIM_INTERVAL: Duration = Duration::from_millis(250);

struct Coordinator {
    merges: Rc<Merges>,
    leader: Rc<Leader>,
    directive: Directive,
    step_timeout: Duration,
    pacing: Pacing,
    backlog: Backlog,
    /// From a poll during the last merge, which has committed.
    next_reports: Option<Vec<ShardReport>>,
    last_trim: Duration,
    last_change: Duration,
    /// The parts of the site's position that the merge state does not hold.
    position: SitePosition,
    generations: Generations,
    release_tracker: ReleaseTracker,
    announcement: Announcement,
    /// Announced once the transactions that had joined by this timestamp have ended, since they saw an earlier horizon.
    next_announcement: Option<(u64, Announcement)>,
}

impl Merges {
    pub(crate) async fn coordinate_jobs(self: Rc<Self>, leader: Rc<Leader>) {
        let now = leader.runtime.get_monotonic_time();
        let directive = Directive { epoch: (leader.term, 0), ..Directive::default() };
        let pacing = Pacing::new(self.shards.options.merge_time_budget, self.shards.options.cut_bytes);
        let (merges, step_timeout) = (self, MIN_STEP_TIMEOUT);
        let mut coordinator = Coordinator {
            merges,
            leader,
            directive,
            step_timeout,
            pacing,
            backlog: Backlog::default(),
            next_reports: None,
            last_trim: now,
            last_change: now,
            position: SitePosition::default(),
            generations: Generations::default(),
            release_tracker: ReleaseTracker::default(),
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
        self.leader.wait_for_last_job().await;
        let merge_interval = self.merges.shards.options.merge_interval;
        if self.merges.shards.load_merge_state().site_count > self.merges.shards.router.layout.sites.len() as u16 {
            tracing::error!("the cluster file of this node lacks a site that was added; replication is stopped");
            return IDLE_DELAY;
        }
        // A retirement lowers what the shards may report.
        let has_changed_sites = self.update_sites().await;
        let reports = match self.next_reports.take().filter(|_| !has_changed_sites) {
            None => self.poll_shards(None).await,
            reports => reports,
        };
        let Some(reports) = reports else {
            self.backlog.clear();
            self.directive.call_rates.clear();
            return merge_interval;
        };
        self.advance_generations();
        let merged_before = self.directive.merged.clone();
        self.merge_cut(&reports).await;
        self.update_releasable(&reports);
        let has_backlog = !self.backlog.is_empty();
        self.run_maintenance(&reports, self.directive.merged != merged_before, has_backlog).await;
        // Peers free what this site reports as complete, so only the stored value is reported. Any job stores it.
        let state = self.merges.shards.load_merge_state();
        if state.merged == merged_before && !state.complete.covers(&self.directive.complete) {
            let _ = self.run_maintenance_job(Vec::new(), state).await;
            self.update_directive();
        }
        match self.get_time() - self.last_change {
            _ if has_backlog => merge_interval / 10,
            quiet_time if quiet_time < IDLE_DELAY => merge_interval,
            _ => IDLE_INTERVAL.max(merge_interval),
        }
    }

    /// Runs the maintenance that `reports` ask for, unless it has had its share of the time while merges are running.
    async fn run_maintenance(&mut self, reports: &[ShardReport], has_merged: bool, has_backlog: bool) {
        let shards =
            self.merges.shards.router.layout.list_shards().zip(self.next_reports.as_deref().unwrap_or(reports));
        let shards: Vec<_> = shards.filter_map(|(shard, report)| report.needs_maintenance.then_some(shard)).collect();
        let start = self.get_time();
        if shards.is_empty() || has_merged && !self.pacing.is_maintenance_due(start, has_backlog) {
            return;
        }
        if self.run_maintenance_job(shards, self.merges.shards.load_merge_state()).await.is_ok() {
            // The rows that the job changed become stable only after the watermarks have passed it.
            self.directive.published = self.merges.shards.router.clock.get_highest_timestamp();
            self.last_change = self.get_time();
        }
        self.pacing.record_maintenance(start..self.get_time());
    }

    fn get_time(&self) -> Duration {
        self.leader.runtime.get_monotonic_time()
    }

    /// One report per shard, or `None` if a shard did not answer. With the cut of a running merge, the reports describe what
    /// follows that cut. Otherwise the poll aborts any job that is not prepared.
    async fn poll_shards(&mut self, running_cut: Option<&VersionVector>) -> Option<Vec<ShardReport>> {
        self.update_directive();
        let now = self.get_time();
        self.directive.epoch.1 += u64::from(running_cut.is_none());
        self.directive.cut_start = running_cut.unwrap_or(&self.directive.merged).clone();
        self.directive.cut_bytes = self.pacing.get_cut_bytes();
        self.directive.should_trim = now - self.last_trim >= TRIM_INTERVAL;
        if self.directive.should_trim {
            self.last_trim = now;
        }
        let poll =
            |shard| self.merges.call_shard(shard, CoordinatorRequest::Poll(self.directive.clone()), POLL_TIMEOUT);
        let replies = join_all(self.merges.shards.router.layout.list_shards().map(poll)).await;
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
        count!("merges.poll_us", time: self.get_time() - now);
        self.pacing.record_poll(self.get_time() - now);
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
            (self.merges.shards.load_merge_state(), self.get_time());
        let (directive, site, mut gossip) =
            (&mut self.directive, self.merges.shards.site, self.merges.replication.gossip.borrow_mut());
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
        if self.merges.shards.list_peer_sites().all(|peer| retirements.get_final_cut(peer).is_some()) {
            directive.stable.set(site, directive.site_watermark);
        }
        directive.peer_merged = gossip.list_positions().into_iter().map(|position| position.merged).collect();
        directive.relays = gossip.list_relay_duties(site);
        directive.is_refused = gossip.is_refused(site);
        (directive.merged, directive.retirements) = (merged, retirements);
    }

    fn update_releasable(&mut self, reports: &[ShardReport]) {
        let (shards, now) = (&self.merges.shards, self.get_time());
        let position = self.merges.replication.gossip.borrow().get_position(shards.site).clone();
        let (retention_time, reports) = (shards.options.retention_time, reports.iter().map(|report| &report.fetches));
        self.directive.releasable =
            self.release_tracker.compute_releasable(now, retention_time, shards.list_peer_sites(), &position, reports);
    }

    /// Runs between a poll and the merge that follows it, so that the merged vector covers the site's watermark.
    fn advance_generations(&mut self) {
        let (shards, state) = (&self.merges.shards, self.merges.shards.load_merge_state());
        let topology_published = shards.get_replica(ShardId::TOPOLOGY).borrow().marks.published;
        let (captured_at, next) = self.next_announcement.get_or_insert_with(|| {
            let next = Announcement { merged: state.merged.clone(), horizon: shards.get_horizon(), published: 0 };
            (shards.router.clock.generate_timestamp(), next)
        });
        if self.leader.transactions.borrow().participants.values().all(|participant| participant.hold >= *captured_at) {
            self.announcement = Announcement { published: topology_published, ..std::mem::take(next) };
            self.next_announcement = None;
        }
        let (gossip, Directive { site_watermark, published, .. }) =
            (self.merges.replication.gossip.borrow(), &self.directive);
        let peers = state.list_open_origins(shards.list_peer_sites());
        let announcements: Vec<_> = peers.map(|peer| (peer, gossip.get_announcement(peer))).collect();
        let local = LocalProgress {
            site: shards.site,
            announcement: &self.announcement,
            merged: &state.merged,
            watermark: *site_watermark,
            // The poll can precede the record of the last merge.
            published: topology_published.max(*published),
        };
        self.generations.advance(self.leader.runtime.get_monotonic_time(), &local, &announcements);
        self.directive.collectable = self.generations.stable;
        self.position.blocking_sites.clone_from(&self.generations.blocking_sites);
    }

    /// Stores sites that are new in the cluster file, and a requested retirement. Returns whether there were any.
    async fn update_sites(&mut self) -> bool {
        let (mut state, router) = (self.merges.shards.load_merge_state(), &self.merges.shards.router);
        let known_count = std::mem::replace(&mut state.site_count, router.layout.sites.len() as u16);
        let request = self.merges.replication.retire_request.take();
        if request.is_none() && known_count == state.site_count {
            return false;
        }
        for site in router.layout.list_sites().filter(|site| known_count > 0 && site.0 >= known_count) {
            state.added_at.set(site, router.clock.generate_timestamp());
        }
        if let Some(request) = request {
            state.retirements.apply_request(request, state.merged.get(request.site));
        }
        // After a failure the difference remains, and the administrator repeats the request.
        let _ = self.run_maintenance_job(Vec::new(), state).await;
        true
    }
}
