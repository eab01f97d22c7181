//! One merge: the choice of its cut from the shards' reports, and what runs beside it for the next one.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join;
use pandofs_runtime::{count, probe};
use pandofs_transport::{ShardId, SiteId};

use super::Coordinator;
use super::poller::Poll;
use super::running_job::RunningJob;
use crate::history::catalog::{SnapshotEvent, end_cut_at_snapshot};
use crate::merge::cut::{Cut, MergeRecord, choose_cut, compute_included_share};
use crate::merge::cut_origins::list_cut_origins;
use crate::merge::job::JobTotals;
use crate::shard::rows::MergeState;
use crate::{JobKind, StoreError, VersionVector};

/// After a cut that leaves so little, the next one comes from a new poll, and so can include what has arrived meanwhile.
const MIN_SHARE_FOR_NEW_POLL: f64 = 1.0 / 3.0;

impl Coordinator {
    /// Merges as much as `poll` allows beyond `merged`. Returns whether there was anything to merge.
    pub(super) async fn merge_cut(&mut self, poll: &Poll, merged: &VersionVector) -> bool {
        let (cut, start) = (self.create_cut(poll, merged), self.get_time());
        if cut.is_partial() && poll.cut_start != *merged {
            // Its limits count operations that are merged by now.
            self.poller.request_poll();
            return true;
        }
        let demands = Vec::from_iter(poll.reports.iter().map(|report| report.demand));
        self.flow_control.record_demands(&demands);
        let is_due = !merged.covers(&cut.through);
        if !is_due {
            self.flow_control.record_merge(start, &cut, JobTotals::default());
        } else {
            let result = self.run_merge(&cut).await;
            probe!("store.merge_aborted" if result.is_err());
            count!("merges");
            count!("merges.with_backlog", cut.is_partial());
            count!("merges.time_us", time: self.get_time() - start);
            count!("merges.poll_age_us", time: start - poll.started_at);
            self.record_job_result(result.is_ok());
            match result {
                Ok(totals) => {
                    let is_checkpoint_overdue = self.poller.directive.borrow().is_checkpoint_overdue;
                    let wait_time = (self.get_time() - start).saturating_sub(totals.work_time);
                    let totals = JobTotals { is_checkpoint_overdue, wait_time, ..totals };
                    self.flow_control.record_merge(self.get_time(), &cut, totals)
                }
                Err(_) => self.flow_control.record_failed_merge(&cut),
            }
        }
        let (merged, received) =
            (self.merges.shards.load_merge_state().merged, poll.find_minimum(|each| &each.received));
        if !merged.covers(&received) {
            self.poller.last_change.set(start);
        }
        let mut directive = self.poller.directive.borrow_mut();
        (directive.cut_start, directive.cut_bytes) = (merged, self.flow_control.get_cut_bytes());
        directive.call_rates = self.flow_control.compute_call_rates(&demands);
        drop(directive);
        self.poller.position.borrow_mut().received = received;
        self.poller.update_directive();
        is_due
    }

    /// The greatest cut after `after` that `poll` allows.
    fn create_cut(&self, poll: &Poll, after: &VersionVector) -> Cut {
        let mut limits = poll.find_minimum(|report| &report.limits);
        limits.raise_all(after);
        let records = self.read_merge_records(after, &limits);
        let markers = self.find_next_markers(&records);
        let ends = limits.iterate().map(|(origin, limit)| (origin, markers.get(&origin).copied().unwrap_or(limit)));
        let mut through = choose_cut(self.merges.shards.site, ends.collect(), &records);
        let events =
            records.iter().filter_map(|each| Some((each.origin, each.timestamp, each.snapshot_event.as_ref()?)));
        let snapshot_events = end_cut_at_snapshot(events, after, &mut through);
        let reached_markers = markers.into_iter().filter(|&(origin, marker)| through.get(origin) == marker);
        let is_included = |&(origin, first): &(_, u64)| first <= through.get(origin);
        let shards = self.merges.shards.router.layout.list_shards().zip(&poll.reports);
        let shards = shards.filter(|&(shard, report)| {
            report.first_operations.iter().any(is_included) || shard == ShardId::TOPOLOGY && report.needs_maintenance
        });
        let mergeable = poll.find_minimum(|report| &report.mergeable);
        Cut {
            included_share: compute_included_share(after, &limits, &mergeable),
            shards: shards.map(|(shard, _)| shard).collect(),
            marker_origins: reached_markers.map(|(origin, _)| origin).collect(),
            mergeable,
            byte_limit: poll.cut_bytes,
            through,
            snapshot_events,
            records,
            limits,
        }
    }

    /// For each origin, the first of `records` at which the site takes a recovery point.
    fn find_next_markers(&self, records: &[MergeRecord]) -> BTreeMap<SiteId, u64> {
        let (gossip, points) =
            (self.merges.replication.gossip.borrow(), LazyCell::new(|| self.merges.shards.load_recovery_points()));
        let is_accepted = |MergeRecord { origin, timestamp, is_marker, .. }: &&MergeRecord| {
            *is_marker
                && points
                    .get(origin)
                    .is_some_and(|each| each.accepts_marker(*timestamp, gossip.get_origin_status(*origin)))
        };
        records.iter().rev().filter(is_accepted).map(|record| (record.origin, record.timestamp)).collect()
    }

    async fn run_merge(&mut self, cut: &Cut) -> Result<JobTotals, StoreError> {
        let (state, start) = (self.merges.shards.load_merge_state(), self.get_time());
        let mut shards = cut.shards.clone();
        let origins = list_cut_origins(&self.leader.table, (&state.merged, &cut.through), &cut.records);
        if shards.first().is_some_and(|&shard| shard != ShardId::TOPOLOGY)
            && self.merges.shards.get_application().needs_topology_step(&origins)
        {
            shards.insert(0, ShardId::TOPOLOGY);
        }
        let state = MergeState { merged: cut.through.clone(), ..state };
        self.poller.directive.borrow_mut().cut_start = cut.through.clone();
        let mut job = self.start_job(JobKind::Merge, shards, state).await?;
        self.leader.update_job(job.steps.description.id, |state| state.cut_origins = origins)?;
        job.point_changes.snapshot_events.clone_from(&cut.snapshot_events);
        job.steps.description.has_backlog = cut.is_partial();
        job.point_changes.marker_origins.clone_from(&cut.marker_origins);
        // A poll of local shards and a failing job can both end without I/O, so retries must wait for the poll interval.
        if self.has_last_job_failed() {
            return job.finish().await;
        }
        if cut.included_share >= MIN_SHARE_FOR_NEW_POLL {
            return self.finish_merge(job, start).await;
        }
        self.poller.request_poll();
        job.steps.run_first_data_step().await;
        let (result, next_poll) = join(job.finish(), self.plan_next_cut(&cut.through)).await;
        self.next_poll = next_poll;
        result
    }

    /// A merge that outlasts the poll interval is followed by the next at once, so it polls for that one during its commit.
    async fn finish_merge(&self, mut job: RunningJob, start: Duration) -> Result<JobTotals, StoreError> {
        job.steps.run_remaining().await;
        if self.get_time() - start >= self.poller.get_interval() / 2 {
            self.poller.request_poll();
        }
        job.finish().await
    }

    /// Makes the shards plan the cut that follows `after`. Returns the poll that gives that cut again.
    async fn plan_next_cut(&self, after: &VersionVector) -> Option<Poll> {
        let mut poll = self.poller.take_poll().await?;
        while poll.cut_start != *after {
            poll = self.poller.take_poll().await?;
        }
        probe!("store.next_cut_polled_during_merge");
        let Cut { shards, through, .. } = self.create_cut(&poll, after);
        for shard in shards {
            self.merges.request_plan(shard, (after.clone(), through.clone()));
        }
        Some(poll)
    }

    fn read_merge_records(&self, merged: &VersionVector, limits: &VersionVector) -> Vec<MergeRecord> {
        let mut records = Vec::new();
        for (origin, limit) in limits.iterate().filter(|&(origin, limit)| limit > merged.get(origin)) {
            let mut unmerged = self.leader.streams.get_log(origin).unmerged.borrow_mut();
            records.extend(unmerged.list_merge_records(&self.leader.table, (merged.get(origin), limit)).map(|item| {
                let ((dependencies, is_marker), snapshot_event) =
                    (item.decode_merge_record(), SnapshotEvent::from_item(item));
                MergeRecord { origin, timestamp: item.timestamp, dependencies, is_marker, snapshot_event }
            }));
        }
        records
    }
}
