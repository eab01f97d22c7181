//! The topology leader's periodic exchange with all shards, which runs beside the jobs.
//!
//! Each poll moves the watermarks, and with them the streams to the other sites. So the time that a write needs to leave
//! its site does not depend on how long merges take there, and the next cut is known when a merge ends.
//!
//! A poll needs the answers of all shards. One that is overdue is repeated, in case a message was lost, but can still complete. So a
//! slow shard delays the polls, and does not stop them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use pandofs_progress::{Retirements, SitePosition};
use pandofs_runtime::{count, probe};
use tokio::sync::Notify;

use super::failures::JobFailures;
use super::recovery::PointTrackers;
use crate::VersionVector;
use crate::merge::Merges;
use crate::merge::job::Epoch;
use crate::merge::poll::{CoordinatorReply, CoordinatorRequest, Directive, ShardReport};
use crate::replication::recovery::describe_points;
use crate::replication::stability::Announcement;
use crate::shard::command::TransactionId;
use crate::shard::leader::Leader;
use crate::shard::rollback::{CommitReport, combine_reports, record_rollback};
use crate::shard::rows::MergeState;

/// A poll is repeated after each such time without all answers.
const REPETITION_INTERVAL: Duration = Duration::from_millis(700);
/// After this time, the coordinator treats the shard as unavailable, until a poll completes.
const UNAVAILABILITY_TIME: Duration = Duration::from_secs(2);
const POLL_TIMEOUT: Duration = Duration::from_secs(10);
/// The latency of the site falls to that of its polls by half in this time.
const LATENCY_HALF_LIFE: Duration = Duration::from_secs(5);
/// A poll causes about ten messages for each shard, so a site with many shards polls less often.
const INTERVAL_PER_SHARD: Duration = Duration::from_micros(2500);
const IDLE_INTERVAL: Duration = Duration::from_millis(100);
/// The site counts as idle this long after the last change.
const IDLE_DELAY: Duration = Duration::from_secs(2);
const TRIM_INTERVAL: Duration = Duration::from_millis(250);

/// The answers of all shards to one poll.
pub(super) struct Poll {
    /// By shard.
    pub reports: Vec<ShardReport>,
    pub started_at: Duration,
    /// As in the directive.
    pub cut_start: VersionVector,
    pub cut_bytes: usize,
    pub retirements: Retirements,
}

impl Poll {
    /// The least of a vector of all reports.
    pub fn find_minimum(&self, get_vector: fn(&ShardReport) -> &VersionVector) -> VersionVector {
        let find = |origin| self.reports.iter().map(|report| get_vector(report).get(origin)).min().unwrap_or(0);
        get_vector(&self.reports[0]).iterate().map(|(origin, _)| (origin, find(origin))).collect()
    }
}

pub(super) struct Poller {
    merges: Rc<Merges>,
    leader: Rc<Leader>,
    pub directive: RefCell<Directive>,
    /// The parts of the site's position that the merge state does not hold.
    pub position: RefCell<SitePosition>,
    pub failures: RefCell<JobFailures>,
    pub announcement: RefCell<Announcement>,
    pub point_trackers: RefCell<PointTrackers>,
    /// The running job, until the shards have answered its `Prepare`. It has its timestamp from the start of its commit.
    pub open_job: Cell<Option<(TransactionId, Option<u64>)>>,
    /// About the longest time that a recent poll has taken.
    pub latency: Cell<Duration>,
    pub last_change: Cell<Duration>,
    /// The newest result that was not taken. It holds `None` if a shard did not answer.
    result: RefCell<Option<Option<Poll>>>,
    poll_ended: Notify,
    poll_requested: Notify,
}

impl Poller {
    pub fn new(merges: Rc<Merges>, leader: Rc<Leader>, cut_bytes: usize) -> Rc<Self> {
        let cut_start = merges.shards.load_merge_state().merged;
        let directive = Directive { epoch: (leader.term, 0), cut_start, cut_bytes, ..Directive::default() };
        Rc::new(Self {
            directive: RefCell::new(directive),
            position: RefCell::default(),
            failures: RefCell::default(),
            announcement: RefCell::default(),
            point_trackers: RefCell::new(PointTrackers::new(&merges.shards)),
            open_job: Cell::new(None),
            latency: Cell::default(),
            last_change: Cell::new(leader.runtime.get_monotonic_time()),
            result: RefCell::default(),
            poll_ended: Notify::new(),
            poll_requested: Notify::new(),
            merges,
            leader,
        })
    }

    pub async fn run(self: Rc<Self>) {
        let runtime = &self.leader.runtime;
        let [mut last_trim, mut last_end] = [runtime.get_monotonic_time(); 2];
        loop {
            let start = runtime.get_monotonic_time();
            let should_trim = start - last_trim >= TRIM_INTERVAL;
            last_trim = if should_trim { start } else { last_trim };
            let result = self.repeat_poll(should_trim).await;
            let now = runtime.get_monotonic_time();
            let decay = 0.5f64.powf((now - std::mem::replace(&mut last_end, now)).div_duration_f64(LATENCY_HALF_LIFE));
            let poll_time = result.as_ref().map_or(Duration::ZERO, |poll| now - poll.started_at);
            self.latency.update(|latency| latency.mul_f64(decay).max(poll_time));
            self.publish_result(result);
            let pause = (start + self.get_interval()).saturating_sub(now);
            let _ = runtime.run_with_timeout(pause, self.poll_requested.notified()).await;
        }
    }

    /// Returns the first poll that completes, or `None` once all have failed. Dropping the others keeps each completed poll based on the
    /// result of the previous one.
    async fn repeat_poll(&self, should_trim: bool) -> Option<Poll> {
        let (runtime, mut polls) = (&self.leader.runtime, FuturesUnordered::new());
        let start = runtime.get_monotonic_time();
        polls.push(self.poll_shards(should_trim));
        loop {
            match runtime.run_with_timeout(REPETITION_INTERVAL, polls.next()).await {
                Ok(Some(Some(poll))) => {
                    probe!("store.overdue_poll_completed" if !polls.is_empty());
                    return Some(poll);
                }
                Ok(_) if polls.is_empty() => return None,
                Ok(_) => {}
                Err(_) => polls.push(self.poll_shards(true)),
            }
            match runtime.get_monotonic_time() - start >= UNAVAILABILITY_TIME {
                true => self.publish_result(None),
                false => self.record_published(None),
            }
        }
    }

    /// The time between the starts of two polls, unless one is requested.
    pub fn get_interval(&self) -> Duration {
        let (shards, now) = (&self.merges.shards, self.leader.runtime.get_monotonic_time());
        let shard_interval = INTERVAL_PER_SHARD * shards.router.layout.data_shard_count.into();
        let is_idle = now.saturating_sub(self.last_change.get()) >= IDLE_DELAY;
        (if is_idle { IDLE_INTERVAL } else { shard_interval.min(IDLE_INTERVAL) }).max(shards.options.merge_interval)
    }

    /// Supersedes all earlier jobs.
    pub fn start_epoch(&self) -> Epoch {
        let epoch = &mut self.directive.borrow_mut().epoch;
        epoch.1 += 1;
        *epoch
    }

    /// Starts the next poll without the usual pause.
    pub fn request_poll(&self) {
        self.poll_requested.notify_one();
    }

    /// Waits for a poll that has ended since the last call, and returns the newest. `None` if a shard did not answer it.
    pub async fn take_poll(&self) -> Option<Poll> {
        loop {
            if let Some(result) = self.result.take() {
                return result;
            }
            self.poll_ended.notified().await;
        }
    }

    fn record_published(&self, published: Option<u64>) {
        let now = self.leader.runtime.get_monotonic_time();
        self.merges.replication.gossip.borrow_mut().origin_tracker.record_poll(published, now);
    }

    fn publish_result(&self, mut result: Option<Poll>) {
        self.record_published(result.is_some().then(|| self.directive.borrow().published));
        if let (Some(poll), Some(Some(skipped))) = (&mut result, self.result.take()) {
            for (report, skipped) in poll.reports.iter_mut().zip(skipped.reports) {
                report.demand.arrival_count += skipped.demand.arrival_count;
                report.demand.blocked_count += skipped.demand.blocked_count;
            }
        }
        self.result.replace(Some(result));
        self.poll_ended.notify_one();
    }

    async fn poll_shards(&self, should_trim: bool) -> Option<Poll> {
        let (shards, started_at) = (&self.merges.shards, self.leader.runtime.get_monotonic_time());
        self.update_directive();
        self.directive.borrow_mut().poll_number += 1;
        let get_hold =
            |timestamp: Option<u64>| timestamp.map_or_else(|| self.leader.clock.generate_timestamp(), |each| each - 1);
        let open_job = self.open_job.get().map(|(id, timestamp)| (id, get_hold(timestamp)));
        let directive = Directive { should_trim, open_job, ..self.directive.borrow().clone() };
        let poll = async |shard| {
            let request = CoordinatorRequest::Poll(directive.clone().into());
            let Ok(CoordinatorReply::Report(report)) = self.merges.call_shard(shard, request, POLL_TIMEOUT).await
            else {
                return None;
            };
            self.raise_published(report.published);
            Some(report)
        };
        let replies = join_all(shards.router.layout.list_shards().map(poll)).await;
        let (shard_count, now) = (replies.len(), self.leader.runtime.get_monotonic_time());
        let reports = Vec::from_iter(replies.into_iter().flatten());
        self.directive.borrow_mut().is_checkpoint_overdue = reports.iter().any(|report| report.is_checkpoint_overdue);
        if reports.iter().any(|report| matches!(report.commits, CommitReport::RolledBack)) {
            record_rollback(&self.leader).await.ok()?;
        }
        if reports.len() < shard_count {
            return None;
        }
        count!("merges.polls");
        count!("merges.poll_us", time: now - started_at);
        self.directive.borrow_mut().audits.advance(reports.iter().filter_map(|report| report.pending_audit));
        if directive.commits.is_none() || !self.directive.borrow().audits.is_empty() {
            self.request_poll();
        }
        let commits = combine_reports(directive.commits.clone(), reports.iter().map(|report| &report.commits));
        self.directive.borrow_mut().commits = Some(commits);
        self.directive.borrow_mut().term_starts = reports.iter().map(|report| report.term_start).collect();
        let site_watermark = &mut self.directive.borrow_mut().site_watermark;
        *site_watermark = reports.iter().map(|report| report.watermark).min()?.max(*site_watermark);
        let restored_sites = BTreeSet::from_iter(reports.iter().flat_map(|report| &report.restored_sites).copied());
        self.position.borrow_mut().restored_sites = restored_sites.into_iter().collect();
        let Directive { cut_start, cut_bytes, retirements, .. } = directive;
        Some(Poll { reports, started_at, cut_start, cut_bytes, retirements })
    }

    /// If the next job must write a marker, the position that it must exceed.
    pub fn find_due_marker(&self) -> Option<u64> {
        let gossip = self.merges.replication.gossip.borrow();
        let get_synced = |peer| gossip.get_position(peer).synced.get(self.merges.shards.site);
        gossip.origin_tracker.find_due_marker(get_synced, self.leader.runtime.get_monotonic_time())
    }

    pub fn record_marker(&self, marker: u64) {
        let now = self.leader.runtime.get_monotonic_time();
        self.merges.replication.gossip.borrow_mut().origin_tracker.record_marker(marker, now);
        self.raise_published(marker);
        self.request_poll();
    }

    /// Makes all watermarks reach `timestamp`.
    pub fn raise_published(&self, timestamp: u64) {
        let published = &mut self.directive.borrow_mut().published;
        if timestamp > *published {
            *published = timestamp;
            self.last_change.set(self.leader.runtime.get_monotonic_time());
        }
    }

    /// Refreshes the site's own report and the directive from the merge state and from what other sites have reported.
    pub fn update_directive(&self) {
        let (shards, now) = (&self.merges.shards, self.leader.runtime.get_monotonic_time());
        let MergeState { merged, complete, retirements, site_count, .. } = shards.load_merge_state();
        let (directive, site) = (&mut *self.directive.borrow_mut(), shards.site);
        let mut gossip = self.merges.replication.gossip.borrow_mut();
        directive.complete.raise_all(&complete);
        let damage = shards.load_damage();
        directive.damaged_ids = damage.subject_ids;
        let mut position = SitePosition {
            damaged_file_count: damage.subject_count,
            audit_state: self.merges.replication.get_audit_state(shards),
            merged: merged.clone(),
            complete,
            retirements: retirements.clone(),
            site_count,
            job_failure: self.failures.borrow().describe_failure(now),
            ..self.position.borrow().clone()
        };
        let rolled_back_site = shards.find_rolled_back_site().filter(|site| !position.restored_sites.contains(site));
        position.restored_sites.extend(rolled_back_site);
        let points = shards.load_recovery_points();
        describe_points(&mut position, &points);
        gossip.update_report(site, self.leader.term, now, position, &self.announcement.borrow());
        directive.stable = gossip.compute_stable(&retirements);
        if shards.list_peer_sites().all(|peer| retirements.get_final_cut(peer).is_some()) {
            directive.stable.set(site, directive.site_watermark);
        }
        for peer in shards.list_peer_sites().filter(|&peer| retirements.get_final_cut(peer).is_none()) {
            directive.stable.set(site, directive.stable.get(site).min(gossip.find_trimmable_position(site, peer, now)));
        }
        directive.peer_merged = gossip.iterate_positions().map(|(_, position)| position.merged.clone()).collect();
        directive.relays = gossip.list_relay_duties(site);
        directive.relay_complete = VersionVector::default();
        for peer in shards.list_peer_sites().filter(|peer| !gossip.get_position(site).silent_sites.contains(peer)) {
            directive.relay_complete.raise_all(&gossip.get_position(peer).complete);
        }
        directive.is_refused = gossip.is_refused(site);
        directive.is_verified = self.merges.replication.is_verified();
        (directive.merged, directive.retirements) = (merged, retirements);
        self.point_trackers.borrow().update_directive(directive, shards, &points, &gossip);
    }
}
