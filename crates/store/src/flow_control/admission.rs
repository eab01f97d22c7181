//! Spaces the local transactions of one shard, so that the site keeps to the rate that its `backlog` allows.
//!
//! A transaction is delayed by a bounded time and is never refused, and a limit lapses unless polls renew it.

use std::cell::Cell;
use std::time::Duration;

use pandofs_runtime::{Runtime, count};
use serde::{Deserialize, Serialize};

/// Half of the time after which a client tries another replica.
const MAX_DELAY: Duration = Duration::from_millis(500);
/// The unused rate of this much time remains available for a burst.
const BURST_TIME: Duration = Duration::from_millis(50);
const LIMIT_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Limit {
    calls_per_second: f64,
    expires_at: Duration,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Demand {
    /// The transactions since the previous poll.
    pub arrival_count: u64,
    /// Those of them that have waited for a lock of a job.
    pub blocked_count: u64,
    pub waiting_count: u64,
}

#[derive(Default)]
pub(crate) struct Admission {
    limit: Cell<Option<Limit>>,
    next_start: Cell<Duration>,
    arrival_count: Cell<u64>,
    blocked_count: Cell<u64>,
}

impl Admission {
    pub fn set_limit(&self, now: Duration, calls_per_second: Option<u32>) {
        let expires_at = now + LIMIT_LIFETIME;
        self.limit.set(calls_per_second.map(|rate| Limit { calls_per_second: rate.max(1).into(), expires_at }));
    }

    pub fn take_demand(&self, now: Duration) -> Demand {
        let delay = self.next_start.get().saturating_sub(now);
        let waiting_count = self.limit.get().map_or(0, |limit| (delay.as_secs_f64() * limit.calls_per_second) as u64);
        Demand { arrival_count: self.arrival_count.take(), blocked_count: self.blocked_count.take(), waiting_count }
    }

    pub fn record_blocked_call(&self) {
        count!("calls.blocked_by_job");
        self.blocked_count.update(|count| count + 1);
    }

    pub async fn wait_for_turn(&self, runtime: &dyn Runtime) {
        self.arrival_count.update(|count| count + 1);
        let Some(Limit { calls_per_second, expires_at }) = self.limit.get() else { return };
        let now = runtime.get_monotonic_time();
        if now >= expires_at {
            return self.limit.set(None);
        }
        let start = self.next_start.get().clamp(now.saturating_sub(BURST_TIME), now + MAX_DELAY);
        self.next_start.set(start + Duration::from_secs_f64(calls_per_second.recip()));
        if start > now {
            runtime.sleep(start - now).await;
        }
    }
}

/// Divides `calls_per_second` in proportion to the `demands` of the shards, which evens out their delays. An idle shard
/// still gets half of an equal share.
pub(crate) fn divide_call_rate(calls_per_second: f64, demands: &[Demand]) -> Vec<u32> {
    let get_weight = |demand: &Demand| (demand.arrival_count + demand.waiting_count + 1) as f64;
    let total_weight: f64 = demands.iter().map(get_weight).sum();
    let compute_share = |demand| (get_weight(demand) / total_weight).max(0.5 / demands.len() as f64);
    demands.iter().map(|demand| (calls_per_second * compute_share(demand)) as u32).collect()
}
