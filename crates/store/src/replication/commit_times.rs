//! When this node's replicas have applied their transactions, by its monotonic clock.
//!
//! The difference of two timestamps is no duration once a wall clock has been set: timestamps jump with a clock that is ahead,
//! and stand still after its correction. Followers keep the times too, for when they lead.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use super::Replication;
use crate::shard::command::Command;
use crate::shard::leader::Leader;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_SAMPLE_COUNT: usize = 8192;
/// Smaller increases come from the skew between nodes, or from the ceiling of a previous leader.
pub(super) const MIN_CLOCK_STEP: Duration = Duration::from_secs(1);

/// Samples of the time, and of the greatest timestamp that one replica had committed by then.
#[derive(Default)]
pub(crate) struct CommitTimes(VecDeque<(Duration, u64)>);

impl CommitTimes {
    /// A timestamp that was committed by `time`, or 0.
    pub fn find_committed(&self, time: Duration) -> u64 {
        self.0.partition_point(|sample| sample.0 <= time).checked_sub(1).map_or(0, |index| self.0[index].1)
    }

    /// Whether this node was running before it applied the transaction with `timestamp`.
    pub fn has_earlier_sample(&self, timestamp: u64) -> bool {
        self.0.front().is_some_and(|sample| sample.1 < timestamp)
    }

    /// Corrects the `estimate` of the age of the transaction with `timestamp`. This node has led the shard since `term_start`.
    pub fn correct_age(&self, estimate: Duration, timestamp: u64, now: Duration, term_start: Duration) -> Duration {
        let index = self.0.partition_point(|sample| sample.1 < timestamp);
        let min_age = self.0.get(index).map_or(Duration::ZERO, |sample| now - sample.0);
        match index.checked_sub(1).map(|index| self.0[index].0) {
            // A follower can apply a transaction long after its commit.
            Some(earliest) if estimate < min_age || earliest > term_start && estimate > now - earliest => {
                now - earliest
            }
            _ => estimate.max(min_age),
        }
    }

    fn add_sample(&mut self, now: Duration, committed: u64) {
        let samples = &mut self.0;
        // The replica can have been removed from this node.
        while samples.pop_back_if(|last| last.1 > committed).is_some() {}
        if samples.iter().nth_back(1).is_some_and(|sample| sample.1 == committed) {
            samples.pop_back();
        }
        samples.push_back((now, committed));
        if samples.len() > MAX_SAMPLE_COUNT {
            let (spacing, mut next_time) = ((now - samples[0].0) / (MAX_SAMPLE_COUNT / 2) as u32, Duration::ZERO);
            samples.retain(|&(time, _)| (time >= next_time).then(|| next_time = time + spacing).is_some());
        }
    }

    /// Removes what is needed neither for times from `time` on, nor for timestamps from `timestamp` on.
    fn trim_samples(&mut self, time: Duration, timestamp: u64) {
        let obsolete_count = self.0.partition_point(|sample| sample.0 <= time && sample.1 < timestamp);
        self.0.drain(..obsolete_count.saturating_sub(1));
    }
}

impl Replication {
    /// Records that the wall clock was set back while operations are in the lag, because a restart loses the samples.
    fn store_clock_lead(&self, leader: &Leader) {
        let replica = self.shards.get_replica(leader.shard).borrow();
        let clock_lead = leader.clock.get_highest_timestamp().saturating_sub(leader.runtime.get_wall_time());
        let has_lag = replica.state.trimmed_logs.get(self.shards.site) <= replica.marks.operation;
        let volume = replica.load_volume(replica.marks.operation).filter(|_| has_lag);
        drop(replica);
        if volume
            .is_some_and(|volume| Duration::from_nanos(clock_lead.saturating_sub(volume.clock_lead)) > MIN_CLOCK_STEP)
        {
            drop(leader.propose_lazily(Command::RaiseClockLead(clock_lead + SAMPLE_INTERVAL.as_nanos() as u64)));
        }
    }

    pub(crate) async fn sample_commit_times(self: Rc<Self>) {
        let (shards, runtime) = (&self.shards, &self.shards.router.runtime);
        loop {
            let now = runtime.get_monotonic_time();
            for (shard, times) in shards.router.layout.list_shards().zip(&self.commit_times) {
                let (replica, mut times) = (shards.get_replica(shard).borrow(), times.borrow_mut());
                times.add_sample(now, replica.marks.committed);
                let log_start = Some(replica.state.trimmed_logs.get(shards.site).max(1))
                    .filter(|&start| start <= replica.marks.operation);
                times.trim_samples(now.saturating_sub(shards.options.rewrite_window), log_start.unwrap_or(u64::MAX));
            }
            for leader in shards.router.layout.list_shards().filter_map(|shard| shards.get_leader(shard).ok()) {
                self.store_clock_lead(&leader);
            }
            runtime.sleep(SAMPLE_INTERVAL).await;
        }
    }
}
