//! Random faults and moves of replicas under load. `Machine` checks the invariants at every callback and barrier.

use pandofs_consensus::ConsensusOptions;
use pandofs_runtime_sim::{LinkConditions, Simulation, select_seeds};
use pandofs_transport::{Placement, ShardId};

use crate::cluster::{Cluster, create_tiny_options, from_millis, get_node_id};

#[derive(Debug, Default, PartialEq, Eq)]
struct Outcome {
    command_count: usize,
    snapshot_count: u64,
    move_count: u64,
    trace_digest: u64,
}

async fn inject_fault(cluster: &mut Cluster<'_>) {
    let (simulation, node_count) = (cluster.simulation, cluster.storages.len());
    let generate_index = || simulation.generate_random_below(node_count as u64) as usize;
    let index = generate_index();
    match simulation.generate_random_below(25) {
        0 | 1 => cluster.cut_power(index),
        2 => cluster.kill_node(index),
        3 => (0..node_count).for_each(|index| cluster.cut_power(index)),
        4 => simulation.isolate_node(get_node_id(index)),
        5 => simulation.block_link(get_node_id(index), get_node_id(generate_index())),
        6 if cluster.is_running(index) => {
            cluster.get_process(index).pause();
            simulation.sleep(from_millis(simulation.generate_random_below(2000))).await;
            cluster.get_process(index).resume();
        }
        7 if cluster.is_running(index) => {
            cluster.get_process(index).set_blocking_delay(from_millis(1 << simulation.generate_random_below(8)));
        }
        // A site tolerates the loss of one disk at a time. The delay makes the promotions to voter durable.
        8 | 9 if cluster.are_all_voters() => {
            simulation.sleep(from_millis(300)).await;
            if !cluster.are_all_voters() {
                return;
            }
            cluster.wipe_node(index);
            cluster.start_node(index);
        }
        16 | 17 if cluster.are_all_voters() => {
            let stale_index = (index + 1 + generate_index() % (node_count - 1)) % node_count;
            match simulation.generate_random_below(5) {
                0 => cluster.kill_node(stale_index),
                1 => simulation.isolate_node(get_node_id(stale_index)),
                2 => simulation.reject_connections(get_node_id(stale_index)),
                3 if cluster.is_running(stale_index) => cluster.stop_node(stale_index).await,
                _ => simulation.cut_link(get_node_id(index), get_node_id(stale_index)),
            }
            if simulation.generate_random_below(2) == 0 && cluster.is_running(index) {
                simulation.sleep(from_millis(simulation.generate_random_below(1000))).await;
                cluster.stop_node(index).await;
            }
            cluster.kill_node(index);
            let old_storage = cluster.storages[index].create_copy();
            cluster.start_node(index);
            simulation.sleep(from_millis(simulation.generate_random_below(3000))).await;
            (0..node_count).filter(|&other| other != stale_index).for_each(|other| cluster.kill_node(other));
            cluster.replace_storage(index, old_storage);
            cluster.start_node(index);
            simulation.heal_network();
            if !cluster.is_running(stale_index) {
                cluster.start_node(stale_index);
            }
        }
        18..21 if cluster.is_running(index) => cluster.stop_node(index).await,
        21 | 22 if cluster.are_all_voters() => accept_loss_during_moves(cluster, index).await,
        23 | 24 if cluster.are_all_voters() => roll_back_after_exclusion(cluster, index).await,
        10 | 11 => simulation.heal_network(),
        _ => cluster.start_stopped_nodes(),
    }
}

/// The peers of `excluded_index` exclude it. Other faults then race its return, and one disk goes back in time.
async fn roll_back_after_exclusion(cluster: &mut Cluster<'_>, excluded_index: usize) {
    let (simulation, node_count) = (cluster.simulation, cluster.storages.len());
    let generate_other =
        || (excluded_index + 1 + simulation.generate_random_below(node_count as u64 - 1) as usize) % node_count;
    let sleep_below = async |millis| simulation.sleep(from_millis(simulation.generate_random_below(millis))).await;
    let (old_index, stale_index) = (generate_other(), generate_other());
    // The delay makes the promotions to voter durable.
    simulation.sleep(from_millis(300)).await;
    if !cluster.are_all_voters() {
        return;
    }
    simulation.reject_connections(get_node_id(excluded_index));
    sleep_below(3000).await;
    simulation.heal_network();
    let millis = [2, 200][simulation.generate_random_below(2) as usize];
    sleep_below(millis).await;
    simulation.isolate_node(get_node_id(stale_index));
    sleep_below(200).await;
    let old_storage = cluster.storages[old_index].create_copy();
    sleep_below(3000).await;
    (0..node_count).filter(|&other| other != stale_index).for_each(|other| cluster.kill_node(other));
    cluster.replace_storage(old_index, old_storage);
    cluster.start_node(old_index);
    simulation.heal_network();
    sleep_below(3000).await;
}

/// All nodes lose power while moves advance, and all but `lost_index` return with their disks. No command may be lost.
async fn accept_loss_during_moves(cluster: &mut Cluster<'_>, lost_index: usize) {
    let (simulation, node_count) = (cluster.simulation, cluster.storages.len());
    simulation.sleep(from_millis(300)).await;
    if !cluster.are_all_voters() {
        return;
    }
    for shard in cluster.layout.list_shards() {
        cluster.advance_random_move(shard);
        simulation.sleep(from_millis(simulation.generate_random_below(20))).await;
    }
    (0..node_count).for_each(|index| cluster.cut_power(index));
    simulation.heal_network();
    let survivors = (0..node_count).filter(|&index| index != lost_index);
    survivors.clone().for_each(|index| cluster.start_node(index));
    loop {
        simulation.sleep(from_millis(1500)).await;
        let accept_loss = |index| cluster.get_machine(index).consensus.accept_loss(lost_index as u16);
        if survivors.clone().flat_map(accept_loss).count() == 0 {
            return;
        }
    }
}

fn run_seed(seed: u64) -> Outcome {
    Simulation::run(seed, async |simulation| {
        let options = ConsensusOptions {
            retained_log_bytes: 8 << (10 + 2 * simulation.generate_random_below(4)),
            ..create_tiny_options()
        };
        let mut cluster = Cluster::new(simulation, [3, 4, 3, 5][seed as usize % 4], 3, options);
        cluster.load_bytes.set(200);
        cluster.load_interval.set(from_millis(10));
        cluster.start_stopped_nodes();
        let probability = [0.0, 0.01, 0.1][(seed % 3) as usize];
        simulation.set_lan_conditions(LinkConditions {
            loss_probability: probability,
            duplication_probability: probability,
            reordering_probability: probability,
            ..LinkConditions::LAN
        });
        for _ in 0..50 {
            let maximum_millis = [20, 300, 2000][simulation.generate_random_below(3) as usize];
            simulation.sleep(from_millis(simulation.generate_random_below(maximum_millis))).await;
            inject_fault(&mut cluster).await;
            for _ in 0..3 {
                simulation.sleep(from_millis(simulation.generate_random_below(maximum_millis / 4))).await;
                cluster.advance_random_move(ShardId(simulation.generate_random_below(4) as u16));
            }
        }
        simulation.heal_network();
        simulation.set_lan_conditions(LinkConditions::LAN);
        cluster.start_stopped_nodes();
        cluster.load_bytes.set(0);
        cluster.check_convergence().await;
        Outcome {
            command_count: cluster.history.borrow().commands.values().map(Vec::len).sum(),
            snapshot_count: (0..3).map(|index| cluster.get_status(index).installed_snapshot_count).sum(),
            move_count: cluster.get_map().placements.iter().map(Placement::get_generation).sum(),
            trace_digest: simulation.get_trace_digest(),
        }
    })
}

#[test]
fn replicas_apply_one_history_under_random_faults() {
    let (mut command_count, mut snapshot_count, mut move_count) = (0, 0, 0);
    for seed in select_seeds(0..120) {
        println!("seed {seed}");
        let outcome = run_seed(seed);
        command_count += outcome.command_count;
        snapshot_count += outcome.snapshot_count;
        move_count += outcome.move_count;
    }
    println!("{command_count} commands, {move_count} moves, {snapshot_count} snapshots in the last processes");
    assert!(command_count > 0 && snapshot_count > 0 && move_count > 0);
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(run_seed(2), run_seed(2));
}
