//! A local call and the merges of a backlog that need the same locks both make progress.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_runtime_sim::Simulation;
use pandofs_transport::SiteId;

use crate::application::{Counter, Request, SHARD_COUNT};
use crate::cluster::Cluster;
use crate::overload::{FLOOD, create_clients, run_load};
use crate::{Client, SECOND, SITES};

const TARGET: SiteId = SITES[2];
/// One account on each shard.
const ACCOUNT_COUNT: u8 = SHARD_COUNT as u8;

/// Returns while [`TARGET`] merges a backlog. Each merge holds the locks of all accounts for at least `merge_time`.
async fn start_catch_up(simulation: &Simulation, merge_time: Duration) -> Rc<Cluster> {
    let cluster = Cluster::start(simulation, 3);
    simulation.partition_sites(&[&SITES[..1], &SITES[1..]]);
    run_load(simulation, &create_clients(&cluster, &SITES[..1], FLOOD), 2 * SECOND).await;
    let faults = &cluster.step_faults[&TARGET];
    faults.locked_counters.replace((0..ACCOUNT_COUNT).map(Counter::Account).collect());
    faults.delay.set(merge_time / 2);
    simulation.heal_network();
    simulation.wait_until(20 * SECOND, || count_merges(&cluster) >= 2).await;
    cluster
}

fn count_merges(cluster: &Cluster) -> usize {
    cluster.step_faults[&TARGET].lock_count.get() / usize::from(ACCOUNT_COUNT)
}

/// Returns the number of merges that have started during the call. It locks `source` and `target` one after the other.
async fn run_transfer(cluster: &Cluster, client: &Client, source: u8, target: u8) -> usize {
    let (earlier_count, index) = (count_merges(cluster), client.index);
    let request =
        Request::Transfer { id: client.create_request_id(), client: index, source, target, other_client: index };
    client.send_request(Counter::Transfers(index), request).await.unwrap();
    count_merges(cluster) - earlier_count
}

#[test]
fn a_call_gets_its_locks_after_the_second_merge_that_restarts_it() {
    for (seed, merge_time) in [(0, SECOND / 10), (1, 4 * SECOND)] {
        Simulation::run(seed, async |simulation| {
            let cluster = start_catch_up(simulation, merge_time).await;
            for (index, client) in (0..).zip(create_clients(&cluster, &[TARGET], 3)) {
                let earlier_count = count_merges(&cluster);
                simulation.wait_until(20 * SECOND, || count_merges(&cluster) > earlier_count).await;
                let (source, target) = ((index + 1) % ACCOUNT_COUNT, (index + 2) % ACCOUNT_COUNT);
                let merge_count = run_transfer(&cluster, &client, source, target).await;
                // The merge that has waited for the call can start before its reply arrives.
                assert!(merge_count <= 2, "{merge_count} merges of {merge_time:?} during one call");
            }
        });
    }
}

#[test]
fn calls_with_priority_do_not_stop_merges() {
    Simulation::run(0, async |simulation| {
        let cluster = start_catch_up(simulation, SECOND / 10).await;
        let run_client = async |client: Client| {
            while count_merges(&cluster) < 11 && client.transfer_count.get() < 100 {
                let source = client.index % ACCOUNT_COUNT;
                run_transfer(&cluster, &client, source, (source + 1) % ACCOUNT_COUNT).await;
            }
            client.transfer_count.get()
        };
        let call_counts = join_all(create_clients(&cluster, &[TARGET], FLOOD).into_iter().map(run_client)).await;
        assert!(call_counts.iter().all(|count| (3..100).contains(count)), "{call_counts:?} calls during 9 merges");
    });
}
