//! Sites that are cut off, lost, restored from a backup, or added.

use std::pin::pin;

use futures_util::future::{join, select};
use pandofs_progress::{SyncError, get_site_position, get_site_progress, wait_for_replication};
use pandofs_progress::{list_active_sites, retire_sites};
use pandofs_runtime_sim::{LinkConditions, Simulation, select_seeds};
use pandofs_store::import::import_site;
use pandofs_transport::{RouteError, SiteId};

use crate::application::Counter;
use crate::cluster::Cluster;
use crate::{Client, SECOND, SITES, check_snapshot};

/// Returns a timestamp that precedes the transfer, but not the client's earlier ones.
async fn transfer_after_timestamp(client: &Client) -> u64 {
    let timestamp = client.router.clock.generate_timestamp();
    client.transfer_amount().await;
    timestamp
}

#[test]
fn collection_waits_for_a_site_that_is_cut_off() {
    Simulation::run(3, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        let client = Client::new(&cluster, 0);
        client.transfer_amount().await;
        simulation.partition_sites(&[&SITES[..2], &SITES[2..]]);
        let timestamp = transfer_after_timestamp(&client).await;
        simulation.sleep(60 * SECOND).await;
        assert!(SITES.iter().all(|&site| cluster.get_collectable(site) < timestamp));
        let position = get_site_position(&cluster.administrator, SITES[0], SECOND).await.unwrap();
        assert_eq!(position.blocking_sites, [SITES[2]]);

        simulation.heal_network();
        simulation
            .wait_until(30 * SECOND, || SITES.iter().all(|&site| cluster.get_collectable(site) > timestamp))
            .await;
    });
}

#[test]
fn survivors_of_a_retired_site_agree_and_collect_again() {
    for seed in 0..4 {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 3);
            let ([first, second, lost], administrator) = (SITES, &cluster.administrator);
            let clients = [0, 1, 2].map(|index| Client::new(&cluster, index));
            for round in 0..40 {
                match round {
                    20 => simulation.cut_link(first, lost),
                    30 => simulation.cut_link(second, lost),
                    _ => {}
                }
                for client in &clients {
                    client.transfer_amount().await;
                }
                simulation.sleep(SECOND / 20).await;
            }
            let seen_count = clients[1].read_counter(Counter::Transfers(2)).await;
            retire_sites(administrator, &[lost], 10 * SECOND).await.unwrap();
            let timestamp = transfer_after_timestamp(&clients[0]).await;
            simulation.heal_network();

            assert_eq!(list_active_sites(administrator, SECOND).await, [first, second]);
            wait_for_replication(administrator, &[first, second], &[first, second], 30 * SECOND).await.unwrap();
            simulation.wait_until(30 * SECOND, || cluster.get_collectable(second) > timestamp).await;
            let (counters, store_row_count) = cluster.read_site(first).await.unwrap();
            check_snapshot(first, &counters);
            assert!((seen_count..=30).contains(&counters[&Counter::Transfers(2)]));
            assert!(store_row_count < 60, "{store_row_count} rows remain");
            assert_eq!(clients[1].read_counter(Counter::Transfers(2)).await, counters[&Counter::Transfers(2)]);
            assert_eq!(get_site_progress(administrator, first, SECOND).await.lag.unwrap().len(), 1);
            assert_eq!(clients[2].try_transfer().await, Err(RouteError::Rejected));
        });
    }
}

#[test]
fn site_restored_from_a_backup_is_refused() {
    Simulation::run(4, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        let (healthy, restored) = (Client::new(&cluster, 0), Client::new(&cluster, 2));
        restored.transfer_amount().await;
        let backup = cluster.back_up_site(SITES[2]);
        restored.transfer_amount().await;
        wait_for_replication(&cluster.administrator, &SITES, &SITES, 30 * SECOND).await.unwrap();

        simulation.partition_sites(&[&SITES[..2], &SITES[2..]]);
        cluster.restore_nodes(backup);
        restored.transfer_amount().await;
        simulation.heal_network();
        simulation.sleep(20 * SECOND).await;
        assert_eq!(healthy.read_counter(Counter::Transfers(2)).await, 2);
        assert_eq!(restored.try_transfer().await, Err(RouteError::Rejected));
        let position = get_site_position(&cluster.administrator, SITES[2], SECOND).await.unwrap();
        assert_eq!(position.restored_sites, [SITES[2]]);
        healthy.transfer_amount().await;
        wait_for_replication(&cluster.administrator, &SITES[..2], &SITES[..2], 30 * SECOND).await.unwrap();
    });
}

#[test]
fn site_added_under_load_catches_up_and_replicates() {
    for seed in 0..4 {
        Simulation::run(seed, async |simulation| {
            let original = Cluster::start(simulation, 3);
            let early_client = Client::new(&original, 1);
            for _ in 0..20 {
                early_client.transfer_amount().await;
            }
            simulation.sleep(5 * SECOND).await;
            let (cluster, added) = (original.add_site(), SiteId(3));
            let (client, administrator) = (Client::new(&cluster, 0), &cluster.administrator);
            let write_continuously = async {
                for _ in 0..100 {
                    client.transfer_amount().await;
                    simulation.sleep(SECOND / 20).await;
                }
            };
            let import = async {
                simulation.sleep(2 * SECOND).await;
                assert!(cluster.read_site(added).await.is_err(), "the site serves before its import");
                // The first attempt is interrupted after it has loaded some rows.
                let (sender, mut receiver) = tokio::sync::watch::channel(());
                let report_rows = |_| sender.send(()).unwrap();
                select(pin!(import_site(administrator, added, SITES[0], &report_rows)), pin!(receiver.changed())).await;
                for _ in 0..2 {
                    import_site(administrator, added, SITES[2], &|_| {}).await.unwrap();
                }
            };
            join(write_continuously, import).await;
            let timestamp = transfer_after_timestamp(&Client::create_at(&cluster, 2, added)).await;

            let sites: Vec<_> = cluster.layout.list_sites().collect();
            wait_for_replication(administrator, &sites, &sites, 30 * SECOND).await.unwrap();
            let read_replicated = async |site| {
                let (mut counters, _) = cluster.read_site(site).await.unwrap();
                counters.retain(|counter, _| !matches!(counter, Counter::Serial(_)));
                counters
            };
            let expected = read_replicated(added).await;
            assert_eq!([0, 1, 2].map(|index| expected[&Counter::Transfers(index)]), [100, 20, 1]);
            for site in SITES {
                assert_eq!(read_replicated(site).await, expected);
            }
            simulation
                .wait_until(30 * SECOND, || sites.iter().all(|&site| cluster.get_collectable(site) > timestamp))
                .await;
        });
    }
}

#[test]
fn a_restored_site_sends_nothing_to_a_peer_that_has_missed_its_lost_history() {
    for seed in 0..4 {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 3);
            let ([current, outdated, restored], administrator) = (SITES, &cluster.administrator);
            let clients = [0, 1, 2].map(|index| Client::new(&cluster, index));
            clients[2].transfer_amount().await;
            wait_for_replication(administrator, &SITES, &SITES, 30 * SECOND).await.unwrap();
            simulation.sleep(3 * SECOND).await;
            simulation.partition_sites(&[&[current, restored], &[outdated]]);
            let backup = cluster.back_up_site(restored);
            for _ in 0..3 {
                clients[2].transfer_amount().await;
            }
            wait_for_replication(administrator, &[restored], &[current], 30 * SECOND).await.unwrap();

            simulation.partition_sites(&[&[current], &[outdated], &[restored]]);
            cluster.restore_nodes(backup);
            clients[2].transfer_amount().await;
            simulation.sleep(20 * SECOND).await;
            simulation.heal_network();
            simulation.sleep(20 * SECOND).await;
            assert_eq!(clients[2].try_transfer().await, Err(RouteError::Rejected));
            let lag = get_site_progress(administrator, restored, SECOND).await.lag;
            let result = wait_for_replication(administrator, &[restored], &[current], SECOND).await;

            retire_sites(administrator, &[restored], 10 * SECOND).await.unwrap();
            simulation.sleep(10 * SECOND).await;
            for client in &clients[..2] {
                assert_eq!(client.read_counter(Counter::Transfers(2)).await, 4, "seed {seed}");
            }
            assert_eq!((lag, result), (None, Err(SyncError::Restored { site: restored })));
        });
    }
}

#[test]
fn replication_continues_at_a_round_trip_of_eight_seconds() {
    Simulation::run(5, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        simulation.set_wan_conditions(LinkConditions::with_delay(4 * SECOND, SECOND / 10));
        simulation.sleep(5 * SECOND).await;
        Client::new(&cluster, 0).transfer_amount().await;
        simulation.sleep(120 * SECOND).await;
        assert_eq!(Client::new(&cluster, 1).read_counter(Counter::Transfers(0)).await, 1);
    });
}

#[test]
fn a_call_that_was_lost_on_a_slow_link_does_not_delay_replication_after_the_repair() {
    for seed in select_seeds(0..4) {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 3);
            let client = Client::new(&cluster, 0);
            simulation.set_wan_conditions(LinkConditions::with_delay(9 * SECOND, SECOND / 10));
            for second in 0..80 {
                if second == 78 {
                    simulation.partition_sites(&[&SITES[..1], &SITES[1..]]);
                }
                client.transfer_amount().await;
                simulation.sleep(SECOND).await;
            }
            simulation.set_wan_conditions(LinkConditions::with_delay(SECOND / 10, SECOND / 100));
            simulation.heal_network();
            let start = simulation.get_time();
            wait_for_replication(&cluster.administrator, &SITES, &SITES, 60 * SECOND).await.unwrap();
            let duration = simulation.get_time() - start;
            assert!(duration < 15 * SECOND, "seed {seed}: replication took {duration:?}");
        });
    }
}
