//! Runs the same calls through both protocols, and prints a table. Each call takes effect at its start.

mod leases;
mod site;
mod timestamps;
mod traffic;

use std::collections::HashMap;

use crate::leases::Leases;
use crate::site::{Mount, POLL_TIME, Protocol, Site};
use crate::timestamps::Timestamps;
use crate::traffic::{CallKind, Random, generate_call, generate_remote_change};

const WARM_UP_TIME: u64 = 10_000_000;
const MEASURED_TIME: u64 = 10_000_000;
/// One call every 25 µs, and one change from another site with every fourth.
const CALL_INTERVAL: u64 = 25;
const MERGE_INTERVAL: u64 = 20_000;
/// One more mount is paused permanently at this interval.
const PAUSE_INTERVAL: u64 = 2_000_000;

/// The time until a mount has applied an invalidation: 50 µs, and 5 ms for one in a hundred.
fn generate_mount_delay(random: &mut Random) -> u64 {
    if random.generate_below(100) == 0 { 5000 } else { 50 }
}

fn run_traffic(name: &str, protocol: &mut dyn Protocol, mount_count: usize, shard_count: u64) {
    let mut site =
        Site { shard_count, mounts: (0..mount_count).map(|_| Mount::default()).collect(), ..Site::default() };
    let (mut random, mut paused_count, mut merge_delay) = (Random(1), 0, 0);
    let (mut latencies, mut merge_delays): ([Vec<u64>; 3], Vec<u64>) = Default::default();
    for now in (0..WARM_UP_TIME + MEASURED_TIME).step_by(CALL_INTERVAL as usize) {
        if now == WARM_UP_TIME {
            (latencies, merge_delays, site.request_count, site.stale_stat_count) = Default::default();
        }
        if now >= WARM_UP_TIME && now % PAUSE_INTERVAL == 0 {
            site.mounts[paused_count].paused_at = Some(now);
            paused_count += 1;
        }
        if now % POLL_TIME == 0 {
            site.request_count +=
                (0..mount_count).map(|mount| site.list_polled_shards(mount, now).len() as u64).sum::<u64>();
        }
        if now % (4 * CALL_INTERVAL) == 0 {
            merge_delay = merge_delay.max(protocol.merge_change(&mut site, generate_remote_change(&mut random), now));
        }
        if now % MERGE_INTERVAL == 0 {
            merge_delays.push(std::mem::take(&mut merge_delay));
        }
        let mount = paused_count + random.generate_below((mount_count - paused_count) as u64) as usize;
        let call = generate_call(&mut random, mount);
        latencies[call.kind as usize].push(protocol.run_call(&mut site, mount, &call, now));
    }
    let compute_mean = |values: &[u64]| values.iter().sum::<u64>() / values.len() as u64;
    let [stat, open, write] = [CallKind::Stat, CallKind::Open, CallKind::Write].map(|kind| &latencies[kind as usize]);
    println!(
        "| {mount_count}, {shard_count} | {name} | {:.2} | {} | {} | {} | {} | {} | {} |",
        site.request_count as f64 / (MEASURED_TIME / CALL_INTERVAL) as f64,
        compute_mean(stat),
        compute_mean(open),
        compute_mean(write),
        write.iter().filter(|&&latency| latency > 10_000).count(),
        merge_delays.iter().max().unwrap_or(&0) / 1000,
        site.stale_stat_count,
    );
}

fn main() {
    println!(
        "| Mounts, shards | Protocol | Requests per call | `stat`, µs | Open, µs | Write, µs | Writes over 10 ms | Longest merge \
         delay, ms | Stale `stat` results |\n|---|---|---|---|---|---|---|---|---|"
    );
    for (mount_count, shard_count) in [(16, 12), (200, 12), (200, 96), (800, 96)] {
        run_traffic(
            "Leases",
            &mut Leases { random: Random(2), recall_times: HashMap::new() },
            mount_count,
            shard_count,
        );
        let (commit_times, watermarks, delivery_times) = Default::default();
        let mut timestamps = Timestamps { random: Random(2), commit_times, watermarks, delivery_times };
        run_traffic("Timestamps", &mut timestamps, mount_count, shard_count);
    }
}
