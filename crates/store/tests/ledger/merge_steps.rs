//! The topology leader distinguishes a slow merge step from one whose request or reply was lost, and no step is too
//! large to finish.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use pandofs_progress::{get_site_position, wait_for_replication};
use pandofs_runtime::probe::set_observer;
use pandofs_runtime_sim::{LinkConditions, Simulation};
use pandofs_transport::{MAX_MESSAGE_BYTES, ShardId, SiteId};

use crate::application::{Counter, Request};
use crate::cluster::Cluster;
use crate::{CLIENT_COUNT, Client, SECOND, SITES};

const ORIGIN: SiteId = SITES[0];
const TARGET: SiteId = SITES[1];
/// This many failed jobs raise the timeout of a step to its maximum.
const ABORT_COUNT: u32 = 6;

/// The index of a client whose counter at [`TARGET`] is led by the topology leader's node exactly if `is_local`.
fn find_client_index(cluster: &Cluster, is_local: bool) -> u8 {
    let get_leader = |shard| cluster.administrator.list_replicas(TARGET, shard)[0];
    let is_led_locally = |index| get_leader(Counter::Transfers(index).get_shard()) == get_leader(ShardId::TOPOLOGY);
    (0..CLIENT_COUNT).find(|&index| is_led_locally(index) == is_local).unwrap()
}

/// Returns when [`TARGET`] has aborted [`ABORT_COUNT`] merges of one operation, and step 0 of the next one is running. That
/// step is on the topology leader's node if `is_step_0_local`. Step 1 is on another node.
async fn start_merge(simulation: &Simulation, is_step_0_local: bool, step_delay: Duration) -> Rc<Cluster> {
    let cluster = Cluster::start(simulation, 3);
    simulation.sleep(2 * SECOND).await;
    let faults = &cluster.step_faults[&TARGET];
    faults.abort_count.set(ABORT_COUNT);
    faults.delay.set(step_delay);
    let client = Client::create_at(&cluster, find_client_index(&cluster, is_step_0_local), ORIGIN);
    let counter = Counter::Transfers(find_client_index(&cluster, false));
    let request = Request::IncrementSlowly { id: client.create_request_id(), counter };
    client.send_request(Counter::Transfers(client.index), request).await.unwrap();
    simulation.wait_until(10 * SECOND, || faults.delayed_count.get() > 0).await;
    cluster
}

#[test]
fn a_lost_step_message_does_not_wait_for_the_step_timeout() {
    // A local step 0 is followed by a lost request, and a remote one by a lost reply.
    for is_step_0_local in [true, false] {
        Simulation::run(0, async |simulation| {
            let step_delay = SECOND / 10;
            let cluster = start_merge(simulation, is_step_0_local, step_delay).await;
            simulation.set_lan_conditions(LinkConditions { loss_probability: 1.0, ..LinkConditions::LAN });
            simulation.sleep(step_delay * 3 / 2).await;
            simulation.set_lan_conditions(LinkConditions::LAN);
            wait_for_replication(&cluster.administrator, &SITES, &SITES, 5 * SECOND).await.unwrap();
            assert_eq!(cluster.step_faults[&TARGET].delayed_count.get(), 3, "step 0 runs twice, and step 1 once");
        });
    }
}

#[test]
fn a_slow_step_is_not_aborted() {
    Simulation::run(0, async |simulation| {
        let cluster = start_merge(simulation, false, 4 * SECOND).await;
        wait_for_replication(&cluster.administrator, &SITES, &SITES, 10 * SECOND).await.unwrap();
        assert_eq!(cluster.step_faults[&TARGET].delayed_count.get(), 2, "each step runs once");
    });
}

#[test]
fn a_failing_partial_merge_is_retried_at_the_poll_interval() {
    const MAX_ABORT_COUNT: u32 = 1000;
    Simulation::run(0, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        simulation.sleep(2 * SECOND).await;
        let abort_count = &cluster.step_faults[&TARGET].abort_count;
        abort_count.set(MAX_ABORT_COUNT);
        // These operations exceed `cut_bytes`, so the cut is partial.
        let (client, counter) = (Client::create_at(&cluster, 0, ORIGIN), Counter::Transfers(0));
        for _ in 0..20 {
            let request = Request::IncrementSlowly { id: client.create_request_id(), counter };
            client.send_request(counter, request).await.unwrap();
        }
        simulation.sleep(SECOND).await;
        let attempt_count = MAX_ABORT_COUNT - abort_count.take();
        assert!((2..50).contains(&attempt_count), "{attempt_count} merge attempts with a poll interval of 50 ms");
        wait_for_replication(&cluster.administrator, &SITES, &SITES, 5 * SECOND).await.unwrap();
    });
}

async fn publish_operation(cluster: &Cluster) {
    let (client, counter) = (Client::create_at(cluster, 0, ORIGIN), Counter::Transfers(0));
    client.send_request(counter, Request::IncrementSlowly { id: client.create_request_id(), counter }).await.unwrap();
}

#[test]
fn the_effects_of_one_operation_can_exceed_a_log_entry_and_a_message() {
    Simulation::run(0, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        cluster.step_faults[&TARGET].output_bytes.set(MAX_MESSAGE_BYTES + (1 << 20));
        publish_operation(&cluster).await;
        wait_for_replication(&cluster.administrator, &SITES, &SITES, 5 * SECOND).await.unwrap();
        assert_eq!(Client::create_at(&cluster, 1, TARGET).read_counter(Counter::Transfers(0)).await, 1);
    });
}

#[test]
fn a_step_that_makes_progress_outlasts_every_timeout() {
    Simulation::run(0, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        cluster.step_faults[&TARGET].work_seconds.set(70);
        publish_operation(&cluster).await;
        wait_for_replication(&cluster.administrator, &SITES, &SITES, 75 * SECOND).await.unwrap();
    });
}

#[test]
fn a_merge_that_keeps_failing_is_reported_until_it_succeeds() {
    Simulation::run(0, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        let get_failure = async || get_site_position(&cluster.administrator, TARGET, SECOND).await.unwrap().job_failure;
        cluster.step_faults[&TARGET].abort_count.set(u32::MAX);
        publish_operation(&cluster).await;
        simulation.sleep(2 * SECOND).await;
        assert_eq!(get_failure().await, None);
        simulation.sleep(6 * SECOND).await;
        let (failure, shard) = (get_failure().await.unwrap(), Counter::Transfers(0).get_shard());
        assert!(failure.starts_with(&format!("merges keep failing: {shard}: ")), "{failure}");
        cluster.step_faults[&TARGET].abort_count.set(0);
        wait_for_replication(&cluster.administrator, &SITES, &SITES, 5 * SECOND).await.unwrap();
        assert_eq!(get_failure().await, None);
    });
}

#[test]
fn a_shard_that_answers_late_delays_merges_and_fails_none() {
    const OPERATION_COUNT: i64 = 5;
    Simulation::run(0, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        simulation.sleep(2 * SECOND).await;
        let writer = Client::create_at(&cluster, find_client_index(&cluster, false), ORIGIN);
        let counter = Counter::Transfers(writer.index);
        let slow_node = cluster.administrator.list_replicas(TARGET, counter.get_shard())[0];
        cluster.get_process(slow_node).set_request_delay(SECOND * 9 / 10);
        simulation.sleep(3 * SECOND).await;
        let abort_count = Rc::new(Cell::new(0));
        let counted = abort_count.clone();
        set_observer(Some(Box::new(move |name, _| {
            counted.update(|count| count + u32::from(name == "store.merge_aborted"))
        })));
        for _ in 0..OPERATION_COUNT {
            writer
                .send_request(counter, Request::IncrementSlowly { id: writer.create_request_id(), counter })
                .await
                .unwrap();
            simulation.sleep(5 * SECOND).await;
        }
        simulation.sleep(5 * SECOND).await;
        set_observer(None);
        assert_eq!(cluster.step_faults[&TARGET].merged_padding_count.get(), OPERATION_COUNT as u64);
        assert_eq!(abort_count.get(), 0);
        assert_eq!(Client::create_at(&cluster, 0, TARGET).read_counter(counter).await, OPERATION_COUNT);
    });
}

#[test]
fn a_call_that_waits_for_a_merge_delays_no_other_call_on_its_way_to_other_sites() {
    Simulation::run(0, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        simulation.set_wan_conditions(LinkConditions::LAN);
        simulation.sleep(2 * SECOND).await;
        let (faults, locked) = (&cluster.step_faults[&TARGET], Counter::Transfers(0));
        faults.locking_seconds.set(1);
        publish_operation(&cluster).await;
        simulation.wait_until(SECOND, || faults.locking_seconds.get() == 0).await;
        let increment = async |index, counter| {
            let client = Client::create_at(&cluster, index, TARGET);
            client
                .send_request(counter, Request::IncrementSlowly { id: client.create_request_id(), counter })
                .await
                .unwrap();
        };
        let check_other_call = async {
            simulation.sleep(SECOND / 20).await;
            increment(2, Counter::Transfers(2)).await;
            simulation.sleep(SECOND * 4 / 10).await;
            assert_eq!(Client::create_at(&cluster, 3, ORIGIN).read_counter(Counter::Transfers(2)).await, 1);
        };
        join(increment(4, locked), check_other_call).await;
    });
}
