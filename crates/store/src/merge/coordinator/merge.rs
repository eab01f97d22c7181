//! One merge: the choice of its cut from the shards' reports, and what its outcome means for the next round.

use pandofs_runtime::codec::decode;
use pandofs_runtime::{count, probe};

use super::Coordinator;
use super::poller::Poll;
use crate::flow_control::admission::divide_call_rate;
use crate::flow_control::pacing::has_priority;
use crate::merge::cut::{MergeRecord, choose_cut};
use crate::merge::job::CallCounts;
use crate::merge::poll::ShardReport;
use crate::shard::rows::MergeState;
use crate::{JobKind, StoreError, VersionVector};

impl Coordinator {
    /// Merges as much as `poll` allows beyond `merged`.
    pub(super) async fn merge_cut(&mut self, poll: &Poll, merged: &VersionVector) {
        let (reports, peers) = (&poll.reports, self.merges.shards.list_peer_sites());
        let find_minimum = |get_vector: fn(&ShardReport) -> &VersionVector| -> VersionVector {
            let find = |origin| reports.iter().map(|report| get_vector(report).get(origin)).min().unwrap_or(0);
            peers.clone().map(|origin| (origin, find(origin))).collect()
        };
        let (received, complete) = (find_minimum(|report| &report.received), find_minimum(|report| &report.complete));
        let (mut limits, mergeable) = (find_minimum(|report| &report.limits), find_minimum(|report| &report.mergeable));
        let is_partial = !limits.covers(&mergeable);
        if is_partial && poll.cut_start != *merged {
            // Its limits count operations that are merged by now.
            return self.poller.request_poll();
        }
        limits.raise_all(merged);
        let cut = choose_cut(self.merges.shards.site, limits.clone(), &self.read_merge_records(merged, &limits));
        let start = self.get_time();
        if merged.covers(&cut) {
            self.backlog.record_merge(start, &cut, &limits, VersionVector::default(), CallCounts::default());
        } else {
            let result = self.run_merge(reports, &cut, is_partial).await;
            let local_call_count = reports.iter().map(|report| report.demand.arrival_count).sum();
            let has_priority = result.as_ref().is_ok_and(|counts| has_priority(local_call_count, counts.get_maximum()));
            match result {
                Ok(call_counts) => self.backlog.record_merge(self.get_time(), &cut, &limits, mergeable, call_counts),
                Err(_) => self.backlog.clear(),
            }
            let (has_backlog, time) = (!self.backlog.is_empty(), self.get_time() - start);
            self.pacing.record_merge(poll.cut_bytes, time, has_backlog, has_priority);
            count!("merges");
            count!("merges.with_backlog", has_backlog);
            count!("merges.time_us", time: time);
        }
        let MergeState { merged, import_source, .. } = self.merges.shards.load_merge_state();
        if !merged.covers(&received) {
            self.poller.last_change.set(start);
        }
        let mut directive = self.poller.directive.borrow_mut();
        // The inbox of an import's source also stands for the data that other origins wrote before the snapshot.
        if import_source.is_none_or(|(source, timestamp)| complete.get(source) >= timestamp) {
            let complete = merged.iterate().map(|(origin, merged)| (origin, merged.min(complete.get(origin))));
            directive.complete.raise_all(&complete.collect());
        }
        (directive.cut_start, directive.cut_bytes) = (merged, self.pacing.get_cut_bytes());
        directive.call_rates = self.compute_call_rates(reports);
        drop(directive);
        self.poller.position.borrow_mut().received = received;
        self.poller.update_directive();
    }

    async fn run_merge(
        &mut self,
        reports: &[ShardReport],
        cut: &VersionVector,
        is_partial: bool,
    ) -> Result<CallCounts, StoreError> {
        let has_operations =
            |report: &ShardReport| report.first_operations.iter().any(|&(origin, first)| first <= cut.get(origin));
        let shards = self.merges.shards.router.layout.list_shards().zip(reports);
        let shards = shards.filter_map(|(shard, report)| has_operations(report).then_some(shard)).collect();
        let state = MergeState { merged: cut.clone(), ..self.merges.shards.load_merge_state() };
        self.poller.directive.borrow_mut().cut_start = cut.clone();
        let mut job = self.start_job(JobKind::Merge, shards, state).await?;
        // Once the shards have taken this cut from their inboxes, they can read the next one.
        job.run_step().await;
        // A poll of local shards and a failing job can both end without I/O, so retries must wait for the poll interval.
        if is_partial && !self.has_last_merge_failed {
            probe!("store.next_cut_polled_during_merge");
            self.poller.request_poll();
        }
        let result = job.finish().await;
        probe!("store.merge_aborted" if result.is_err());
        self.has_last_merge_failed = result.is_err();
        self.adjust_step_timeout(result.is_ok());
        result
    }

    fn read_merge_records(&self, merged: &VersionVector, limits: &VersionVector) -> Vec<MergeRecord> {
        let mut records = Vec::new();
        for (origin, limit) in limits.iterate() {
            let mut unmerged = self.leader.streams.get_log(origin).unmerged.borrow_mut();
            let interval = (merged.get(origin), limit);
            let (items, _) = unmerged.read_items(&self.leader.table, origin, interval, usize::MAX);
            records.extend(items.filter(|item| item.is_merge_record).map(|item| MergeRecord {
                origin,
                timestamp: item.timestamp,
                dependencies: decode(&item.payload).expect("a site's merge record holds a vector"),
            }));
        }
        records
    }

    fn compute_call_rates(&self, reports: &[ShardReport]) -> Vec<u32> {
        let demands: Vec<_> = reports.iter().map(|report| report.demand).collect();
        let call_rate =
            self.backlog.compute_call_rate().map(|rate| rate.max(self.merges.shards.options.min_call_rate.into()));
        call_rate.map(|rate| divide_call_rate(rate, &demands)).unwrap_or_default()
    }
}
