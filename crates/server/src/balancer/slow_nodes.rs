//! Which nodes lead nothing because they are slow.
//!
//! A verdict can be wrong, and leading can be what slows a node. So only few nodes count as slow at one time, and each verdict
//! lasts twice as long as the site's previous one. That bounds the moves whatever is measured.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long the first node counts as slow after its last such measurement.
const FIRST_BACKOFF: Duration = Duration::from_secs(120);
const MAX_BACKOFF: Duration = Duration::from_secs(3600);
/// A site has at most one slow node for this many, or one.
const NODES_PER_SLOW_NODE: usize = 20;

#[derive(Default)]
pub struct SlowNodes {
    /// By node index, the time of the last measurement as slow.
    measured_times: BTreeMap<u16, Duration>,
    backoff: Duration,
    last_slow_time: Duration,
}

impl SlowNodes {
    pub fn contains(&self, node_index: u16) -> bool {
        self.measured_times.contains_key(&node_index)
    }

    /// Returns those of the `measured` nodes that have started to count as slow.
    pub fn record_verdicts(&mut self, measured: &BTreeSet<u16>, node_count: usize, now: Duration) -> Vec<u16> {
        self.measured_times.retain(|index, time| measured.contains(index) || now < *time + self.backoff);
        if now > self.last_slow_time + 2 * MAX_BACKOFF {
            self.backoff = Duration::ZERO;
        }
        let room = (node_count / NODES_PER_SLOW_NODE).max(1).saturating_sub(self.measured_times.len());
        let added = Vec::from_iter(measured.iter().copied().filter(|&index| !self.contains(index)).take(room));
        if !added.is_empty() {
            self.backoff = (2 * self.backoff).clamp(FIRST_BACKOFF, MAX_BACKOFF);
        }
        for &index in measured {
            if self.contains(index) || added.contains(&index) {
                self.measured_times.insert(index, now);
                self.last_slow_time = now;
            }
        }
        added
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slowness_that_follows_the_leaderships_causes_few_verdicts() {
        let (mut slow_nodes, mut verdict_count) = (SlowNodes::default(), 0);
        for second in 0..3600 {
            let leader = (0..6).find(|&index| !slow_nodes.contains(index));
            verdict_count +=
                slow_nodes.record_verdicts(&leader.into_iter().collect(), 6, Duration::from_secs(second)).len();
        }
        assert_eq!(verdict_count, 5);
    }
}
