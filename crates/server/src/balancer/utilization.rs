//! Whether moving a leadership helps, by the measured utilization of both event loops, in permille.
//!
//! A move pauses its shard's writes for up to a lease, so it must lower the higher utilization by a clear margin.

use pandofs_consensus::ReplicaLoad;

/// An event loop is relieved of leaderships from here on. On two cores, the kernel then uses most of the remaining time.
const BUSY_PERMILLE: u64 = 500;
/// A target that stays below this can take any leadership.
const LIGHT_PERMILLE: u64 = 300;
/// From here on, a target whose capacity is unknown is tried, as if it were one and a half times as fast.
const SATURATED_PERMILLE: u64 = 800;
/// A move must leave its target this far below the present utilization of its source. A smaller margin lets noise move leaders.
const MARGIN_PERCENT: u64 = 25;
/// A leadership that costs less stays where it is.
const MIN_RELIEF_PERMILLE: u64 = 30;

/// The utilizations of `source` and `target` after a move.
fn predict_utilizations(source: ReplicaLoad, target: ReplicaLoad) -> (u64, u64) {
    let source_capacity = source.capacity.unwrap_or(u64::MAX / 2);
    let assumed_capacity =
        if source.utilization_permille >= SATURATED_PERMILLE { source_capacity / 2 * 3 } else { source_capacity };
    let convert_work = |capacity: u64| source.leader_work.saturating_mul(1000) / capacity.max(1);
    (
        source.utilization_permille.saturating_sub(convert_work(source_capacity)),
        target.utilization_permille.saturating_add(convert_work(target.capacity.unwrap_or(assumed_capacity))),
    )
}

fn subtract_margin(load: ReplicaLoad) -> u64 {
    load.utilization_permille - load.utilization_permille / (100 / MARGIN_PERCENT)
}

/// The higher of the two utilizations after a move, if the move is worth its cost.
pub fn predict_relief(source: ReplicaLoad, target: ReplicaLoad) -> Option<u64> {
    let (source_permille, target_permille) = predict_utilizations(source, target);
    let is_significant = source.utilization_permille - source_permille >= MIN_RELIEF_PERMILLE;
    let is_busy = source.utilization_permille >= BUSY_PERMILLE;
    (is_busy && is_significant && target_permille <= subtract_margin(source))
        .then_some(source_permille.max(target_permille))
}

/// Whether a move that evens the number of leaderships undoes no relief.
pub fn has_spare_capacity(source: ReplicaLoad, target: ReplicaLoad) -> bool {
    predict_utilizations(source, target).1 <= LIGHT_PERMILLE.max(subtract_margin(source))
}
