//! How busy an event loop is, with which shards, and how fast it is. The balancer moves leaders by these figures.
//!
//! *Work* is counted in bytes of applied entries, which do not depend on the machine. Elapsed busy time includes all that
//! slows a machine: its cores, its other processes and its hypervisor.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

const WINDOW: Duration = Duration::from_secs(30);
/// The work of a read, in bytes.
pub const READ_WORK: u64 = 128;
/// A leader spends about this many times as long on the work of a shard as a follower.
const LEADER_COST_RATIO: u64 = 5;
/// Below this utilization, periodic tasks distort the capacity.
const MIN_MEASURED_PERMILLE: u64 = 200;

/// The last measurement of one replica and of its event loop.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaLoad {
    /// Whether the event loop still leads the shards that it led during the measurement.
    pub is_current: bool,
    pub utilization_permille: u64,
    /// The work per second that moves with the shard's leadership.
    pub leader_work: u64,
    /// The work per second that would saturate the event loop. `None` until it has been a busy leader.
    pub capacity: Option<u64>,
}

#[derive(Default)]
pub struct LoadMeter {
    led_shards: Vec<ShardId>,
    /// The monotonic time and the busy time at the start of the window.
    start_times: (Duration, Duration),
    work: BTreeMap<ShardId, u64>,
    /// Per second, in the last complete window.
    measured_work: BTreeMap<ShardId, u64>,
    measured: ReplicaLoad,
}

impl LoadMeter {
    pub fn add_work(&mut self, shard: ShardId, work: u64) {
        *self.work.entry(shard).or_default() += work;
    }

    /// A change of `led_shards` starts a new window.
    pub fn handle_tick(&mut self, now: Duration, busy_time: Duration, led_shards: Vec<ShardId>) {
        let (elapsed_time, elapsed_busy_time) = (now - self.start_times.0, busy_time - self.start_times.1);
        if led_shards == self.led_shards && elapsed_time < WINDOW {
            return;
        }
        let work = mem::take(&mut self.work);
        self.start_times = (now, busy_time);
        self.measured.is_current = mem::replace(&mut self.led_shards, led_shards) == self.led_shards;
        if !self.measured.is_current {
            return;
        }
        let divide_by_time = |(shard, work)| (shard, work * 1000 / elapsed_time.as_millis() as u64);
        self.measured_work = work.into_iter().map(divide_by_time).collect();
        let permille = (1000.0 * elapsed_busy_time.div_duration_f64(elapsed_time)) as u64;
        self.measured.utilization_permille = permille;
        if permille >= MIN_MEASURED_PERMILLE && !self.led_shards.is_empty() {
            let follower_work = self.measured_work.values().sum::<u64>() / LEADER_COST_RATIO;
            let leader_work: u64 = self.led_shards.iter().map(|&shard| self.get_load(shard).leader_work).sum();
            self.measured.capacity = Some(((follower_work + leader_work) * 1000 / permille).max(1));
        }
    }

    pub fn get_load(&self, shard: ShardId) -> ReplicaLoad {
        let work = self.measured_work.get(&shard).copied().unwrap_or(0);
        ReplicaLoad { leader_work: work - work / LEADER_COST_RATIO, ..self.measured }
    }
}
