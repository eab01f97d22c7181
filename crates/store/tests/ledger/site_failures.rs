//! Sites that are cut off, lost, restored from a backup, or added.

use std::pin::pin;

use futures_util::future::{join, select};
use pandofs_progress::{SyncError, get_site_position, get_site_progress, wait_for_replication};
use pandofs_progress::{list_active_sites, retire_sites, wait_for_all_origins};
use pandofs_runtime_sim::{LinkConditions, Simulation, select_seeds};
use pandofs_store::accept_history;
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
fn an_import_ends_only_when_every_site_has_merged_its_snapshot() {
    Simulation::run(9, async |simulation| {
        let cluster = Cluster::start(simulation, 3).add_site();
        let ([source, first, second], added, administrator) = (SITES, SiteId(3), &cluster.administrator);
        simulation.sleep(5 * SECOND).await;
        simulation.partition_sites(&[&[source, added], &[first, second]]);
        Client::new(&cluster, 0).transfer_amount().await;
        let mut import = pin!(import_site(administrator, added, source, &|_| {}));
        assert!(administrator.runtime.run_with_timeout(30 * SECOND, &mut import).await.is_err());
        simulation.heal_network();
        import.await.unwrap();

        cluster.layout.list_nodes(source).for_each(|node| cluster.crash_node(node));
        retire_sites(administrator, &[source], 10 * SECOND).await.unwrap();
        Client::create_at(&cluster, 2, added).transfer_amount().await;
        let survivors = [first, second, added];
        wait_for_all_origins(administrator, &survivors, &survivors, 30 * SECOND).await.unwrap();
        let (counters, _) = cluster.read_site(first).await.unwrap();
        assert_eq!([0, 2].map(|index| counters[&Counter::Transfers(index)]), [1, 1]);
    });
}

#[test]
fn a_final_cut_whose_only_holder_is_lost_is_lowered() {
    Simulation::run(10, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        let ([holder, survivor, lost], administrator) = (SITES, &cluster.administrator);
        simulation.sleep(5 * SECOND).await;
        simulation.partition_sites(&[&[holder, lost], &[survivor]]);
        Client::new(&cluster, 2).transfer_amount().await;
        wait_for_replication(administrator, &[lost], &[holder], 10 * SECOND).await.unwrap();
        retire_sites(administrator, &[lost], 10 * SECOND).await.unwrap();
        let result = wait_for_all_origins(administrator, &[holder, survivor], &[survivor], 5 * SECOND).await;
        assert_eq!(result, Err(SyncError::Behind { site: survivor, origin: lost }));
        let result = wait_for_replication(administrator, &[lost], &[holder], 5 * SECOND).await;
        assert_eq!(result, Err(SyncError::Retired { site: lost }));

        [holder, lost]
            .into_iter()
            .flat_map(|site| cluster.layout.list_nodes(site))
            .for_each(|node| cluster.crash_node(node));
        let retirements = retire_sites(administrator, &[holder], 10 * SECOND).await.unwrap();
        assert_eq!(Vec::from_iter(retirements.iter().map(|retirement| retirement.site)), [holder, lost]);
        wait_for_all_origins(administrator, &[survivor], &[survivor], 10 * SECOND).await.unwrap();
        let timestamp = transfer_after_timestamp(&Client::new(&cluster, 1)).await;
        simulation.wait_until(30 * SECOND, || cluster.get_collectable(survivor) > timestamp).await;
    });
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

async fn list_awaited_sites(cluster: &Cluster, site: SiteId) -> Vec<SiteId> {
    get_site_position(&cluster.administrator, site, 5 * SECOND).await.unwrap().awaited_sites
}

/// Stops all nodes of `site` at once, and starts them again.
fn restart_site(cluster: &Cluster, site: SiteId) {
    cluster.layout.list_nodes(site).for_each(|node| cluster.crash_node(node));
    cluster.layout.list_nodes(site).for_each(|node| cluster.start_node(node));
}

/// The backup is taken before the first write, or is a copy of empty disks.
#[test]
fn a_restored_site_sends_nothing_while_every_holder_of_its_lost_history_is_cut_off() {
    for (seed, is_emptied, is_relayed) in [(0, false, false), (1, true, false), (2, false, true), (3, true, true)] {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 3);
            let ([current, outdated, restored], administrator) = (SITES, &cluster.administrator);
            let (clients, empty_disks) =
                ([0, 1, 2].map(|index| Client::new(&cluster, index)), cluster.back_up_site(restored));
            simulation.sleep(5 * SECOND).await;
            simulation.partition_sites(&[&[current, restored], &[outdated]]);
            let backup = if is_emptied { empty_disks } else { cluster.back_up_site(restored) };
            for _ in 0..3 {
                clients[2].transfer_amount().await;
            }
            wait_for_replication(administrator, &[restored], &[current], 30 * SECOND).await.unwrap();

            simulation.partition_sites(&[&[current], &[outdated], &[restored]]);
            cluster.restore_nodes(backup);
            Client::new(&cluster, 2).transfer_amount().await;
            simulation.heal_network();
            simulation.partition_sites(&[&[current], &[outdated, restored]]);
            simulation.sleep(60 * SECOND).await;
            assert_eq!(clients[1].read_counter(Counter::Transfers(2)).await, 0, "seed {seed}");
            // `outdated` has the record of the first start, which the empty disks lack.
            match is_emptied {
                true => assert_eq!(list_restored_sites(&cluster, restored).await, [restored]),
                false => assert_eq!(list_awaited_sites(&cluster, restored).await, [current]),
            }

            simulation.heal_network();
            if is_relayed {
                simulation.cut_link(current, restored);
            }
            simulation.sleep(20 * SECOND).await;
            assert_eq!(clients[2].try_transfer().await, Err(RouteError::Rejected));
            assert_eq!(accept_history(administrator, restored, SECOND).await, Ok(false));
            retire_sites(administrator, &[restored], 10 * SECOND).await.unwrap();
            simulation.sleep(10 * SECOND).await;
            for client in &clients[..2] {
                assert_eq!(client.read_counter(Counter::Transfers(2)).await, 3, "seed {seed}");
            }
        });
    }
}

/// Calls `restore` for the third site, and lets that send one transfer to the second, which is all that it reaches.
async fn resume_restored_site(cluster: &Cluster, restore: impl FnOnce()) {
    let [current, outdated, restored] = SITES;
    cluster.simulation.partition_sites(&[&[current], &[outdated], &[restored]]);
    restore();
    Client::new(cluster, 2).transfer_amount().await;
    cluster.simulation.heal_network();
    cluster.simulation.partition_sites(&[&[current], &[outdated, restored]]);
    accept_history(&cluster.administrator, restored, 5 * SECOND).await.unwrap();
    cluster.simulation.sleep(20 * SECOND).await;
}

async fn list_restored_sites(cluster: &Cluster, site: SiteId) -> Vec<SiteId> {
    get_site_position(&cluster.administrator, site, 5 * SECOND).await.unwrap().restored_sites
}

#[test]
fn a_peer_that_has_heard_a_later_start_refuses_a_resumed_site() {
    Simulation::run(14, async |simulation| {
        let (cluster, [current, outdated, restored]) = (Cluster::start(simulation, 3), SITES);
        simulation.sleep(5 * SECOND).await;
        let backup = cluster.back_up_site(restored);
        restart_site(&cluster, restored);
        simulation.sleep(10 * SECOND).await;
        simulation.partition_sites(&[&[current, restored], &[outdated]]);
        Client::new(&cluster, 2).transfer_amount().await;
        wait_for_replication(&cluster.administrator, &[restored], &[current], 30 * SECOND).await.unwrap();
        resume_restored_site(&cluster, || cluster.restore_nodes(backup)).await;
        assert_eq!(Client::new(&cluster, 1).read_counter(Counter::Transfers(2)).await, 0);
        assert_eq!(list_restored_sites(&cluster, restored).await, [restored]);

        simulation.heal_network();
        retire_sites(&cluster.administrator, &[restored], 10 * SECOND).await.unwrap();
        let survivors = [current, outdated];
        wait_for_all_origins(&cluster.administrator, &survivors, &survivors, 30 * SECOND).await.unwrap();
        assert_eq!(Client::new(&cluster, 1).read_counter(Counter::Transfers(2)).await, 1);
    });
}

#[test]
fn a_site_that_holds_a_second_history_is_refused_and_passes_it_to_no_other() {
    for seed in 0..4 {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 3);
            let ([current, outdated, restored], administrator) = (SITES, &cluster.administrator);
            let clients = [0, 1, 2].map(|index| Client::new(&cluster, index));
            simulation.sleep(5 * SECOND).await;
            simulation.partition_sites(&[&[current, restored], &[outdated]]);
            let backup = cluster.back_up_site(restored);
            for _ in 0..3 {
                clients[2].transfer_amount().await;
            }
            wait_for_replication(administrator, &[restored], &[current], 30 * SECOND).await.unwrap();
            resume_restored_site(&cluster, || cluster.restore_nodes(backup)).await;
            clients[0].transfer_amount().await;

            cluster.layout.list_nodes(restored).for_each(|node| cluster.crash_node(node));
            simulation.heal_network();
            simulation.sleep(30 * SECOND).await;
            assert_eq!(clients[0].read_counter(Counter::Transfers(2)).await, 3, "seed {seed}");
            assert_eq!(clients[1].read_counter(Counter::Transfers(2)).await, 1, "seed {seed}");
            // That transfer depends on the first history.
            assert_eq!(clients[1].read_counter(Counter::Transfers(0)).await, 0, "seed {seed}");
            assert_eq!(list_restored_sites(&cluster, outdated).await, [outdated, restored]);
            assert_eq!(clients[1].try_transfer().await, Err(RouteError::Rejected));
            for (origin, target) in [(current, outdated), (outdated, current)] {
                let result = wait_for_replication(administrator, &[origin], &[target], SECOND).await;
                assert_eq!(result, Err(SyncError::Restored { site: outdated }));
            }

            retire_sites(administrator, &[outdated, restored], 10 * SECOND).await.unwrap();
            let timestamp = transfer_after_timestamp(&clients[0]).await;
            simulation.wait_until(30 * SECOND, || cluster.get_collectable(current) > timestamp).await;
        });
    }
}

#[test]
fn a_second_founding_that_reaches_another_peer_is_reported() {
    Simulation::run(15, async |simulation| {
        let (cluster, [first, second, founded]) = (Cluster::start(simulation, 3), SITES);
        let mut empty_disks = Some(cluster.back_up_site(founded));
        for (peer, other) in [(first, second), (second, first)] {
            simulation.heal_network();
            simulation.partition_sites(&[&[peer, founded], &[other]]);
            empty_disks.take_if(|_| peer == second).into_iter().for_each(|disks| cluster.restore_nodes(disks));
            Client::new(&cluster, 2).transfer_amount().await;
            wait_for_replication(&cluster.administrator, &[founded], &[peer], 30 * SECOND).await.unwrap();
        }
        simulation.heal_network();
        simulation.sleep(20 * SECOND).await;
        assert_eq!(Client::new(&cluster, 0).read_counter(Counter::Transfers(2)).await, 1);
        assert_eq!(list_restored_sites(&cluster, second).await, [second, founded]);
    });
}

#[test]
fn a_site_that_is_restored_from_before_its_first_contact_sends_nothing() {
    Simulation::run(11, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        let [current, outdated, restored] = SITES;
        simulation.partition_sites(&[&[current], &[outdated], &[restored]]);
        simulation.sleep(5 * SECOND).await;
        let backup = cluster.back_up_site(restored);
        simulation.heal_network();
        simulation.partition_sites(&[&[current, restored], &[outdated]]);
        Client::new(&cluster, 2).transfer_amount().await;
        wait_for_replication(&cluster.administrator, &[restored], &[current], 30 * SECOND).await.unwrap();

        cluster.restore_nodes(backup);
        simulation.heal_network();
        simulation.partition_sites(&[&[current], &[outdated, restored]]);
        let client = Client::new(&cluster, 2);
        client.transfer_amount().await;
        simulation.sleep(30 * SECOND).await;
        assert_eq!(Client::new(&cluster, 1).read_counter(Counter::Transfers(2)).await, 0);
        assert_eq!(list_awaited_sites(&cluster, restored).await, [current]);
        simulation.heal_network();
        simulation.sleep(20 * SECOND).await;
        assert_eq!(client.try_transfer().await, Err(RouteError::Rejected));
    });
}

#[test]
fn a_site_that_is_restored_with_a_layout_from_before_an_addition_sends_nothing() {
    Simulation::run(12, async |simulation| {
        let original = Cluster::start(simulation, 3);
        let ([first, second, restored], added) = (SITES, SiteId(3));
        simulation.sleep(5 * SECOND).await;
        let (backup, cluster) = (original.back_up_site(restored), original.add_site());
        simulation.sleep(5 * SECOND).await;
        import_site(&cluster.administrator, added, first, &|_| {}).await.unwrap();
        simulation.partition_sites(&[&[first, second], &[restored, added]]);
        Client::new(&cluster, 2).transfer_amount().await;
        wait_for_replication(&cluster.administrator, &[restored], &[added], 30 * SECOND).await.unwrap();

        original.restore_nodes(backup);
        simulation.heal_network();
        Client::new(&original, 2).transfer_amount().await;
        simulation.sleep(30 * SECOND).await;
        assert_eq!(list_restored_sites(&cluster, restored).await, [restored]);
        assert_eq!(Client::new(&cluster, 0).read_counter(Counter::Transfers(2)).await, 1);
    });
}

#[test]
fn a_restarted_site_whose_layout_lacks_an_added_site_sends_nothing() {
    Simulation::run(12, async |simulation| {
        let (original, [first, second, restored]) = (Cluster::start(simulation, 3), SITES);
        simulation.sleep(5 * SECOND).await;
        simulation.partition_sites(&[&[first, second, SiteId(3)], &[restored]]);
        let (backup, cluster) = (original.back_up_site(restored), original.add_site());
        simulation.sleep(5 * SECOND).await;
        original.restore_nodes(backup);
        simulation.heal_network();
        Client::new(&original, 2).transfer_amount().await;
        simulation.sleep(30 * SECOND).await;
        assert_eq!(list_awaited_sites(&cluster, restored).await, [first, second]);
    });
}

#[test]
fn an_imported_site_detects_a_restore_of_its_idle_source() {
    Simulation::run(13, async |simulation| {
        let original = Cluster::start(simulation, 3);
        retire_sites(&original.administrator, &SITES[1..], 10 * SECOND).await.unwrap();
        let cluster = original.add_site();
        let (source, added, administrator) = (SITES[0], SiteId(3), &cluster.administrator);
        simulation.sleep(5 * SECOND).await;
        simulation.cut_link(source, added);
        let (backup, client) = (cluster.back_up_site(source), Client::new(&cluster, 0));
        client.transfer_amount().await;
        import_site(administrator, added, source, &|_| {}).await.unwrap();
        cluster.restore_nodes(backup);
        simulation.heal_network();
        simulation.sleep(20 * SECOND).await;
        assert_eq!(client.try_transfer().await, Err(RouteError::Rejected));
    });
}

#[test]
fn a_restarted_site_sends_once_the_silent_site_is_relayed_retired_or_waived() {
    for (seed, remedy) in (0..).zip(["relay", "retire", "accept"]) {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 3);
            let ([restarted, peer, silent], administrator) = (SITES, &cluster.administrator);
            simulation.sleep(5 * SECOND).await;
            simulation.partition_sites(&[&[restarted, peer], &[silent]]);
            restart_site(&cluster, restarted);
            Client::new(&cluster, 0).transfer_amount().await;
            simulation.sleep(10 * SECOND).await;
            assert_eq!(list_awaited_sites(&cluster, restarted).await, [silent]);
            match remedy {
                "relay" => {
                    simulation.heal_network();
                    simulation.cut_link(restarted, silent);
                }
                "retire" => drop(retire_sites(administrator, &[silent], 10 * SECOND).await.unwrap()),
                _ => assert_eq!(accept_history(administrator, restarted, SECOND).await, Ok(true)),
            }
            wait_for_replication(administrator, &[restarted], &[peer], 10 * SECOND).await.expect(remedy);
            assert_eq!(list_awaited_sites(&cluster, restarted).await, []);
        });
    }
}

#[test]
fn a_rolling_restart_does_not_wait_for_a_site_that_is_cut_off() {
    Simulation::run(6, async |simulation| {
        let (cluster, [restarted, peer, silent]) = (Cluster::start(simulation, 3), SITES);
        simulation.sleep(5 * SECOND).await;
        simulation.partition_sites(&[&[restarted, peer], &[silent]]);
        let client = Client::new(&cluster, 0);
        for node in cluster.layout.list_nodes(restarted).chain(cluster.layout.list_nodes(restarted)) {
            cluster.crash_node(node);
            client.transfer_amount().await;
            wait_for_replication(&cluster.administrator, &[restarted], &[peer], 2 * SECOND).await.unwrap();
            cluster.start_node(node);
            simulation.sleep(3 * SECOND).await;
        }
    });
}

#[test]
fn a_new_cluster_starts_site_by_site() {
    Simulation::run(7, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        SITES[1..].iter().flat_map(|&site| cluster.layout.list_nodes(site)).for_each(|node| cluster.crash_node(node));
        for index in 1..SITES.len() {
            Client::new(&cluster, index as u8 - 1).transfer_amount().await;
            simulation.sleep(10 * SECOND).await;
            assert_eq!(list_awaited_sites(&cluster, SITES[0]).await, []);
            cluster.layout.list_nodes(SITES[index]).for_each(|node| cluster.start_node(node));
            let sites = &SITES[..=index];
            wait_for_replication(&cluster.administrator, sites, sites, 15 * SECOND).await.unwrap();
        }
    });
}

#[test]
fn operations_that_a_waiting_site_has_sent_before_its_restart_are_relayed() {
    Simulation::run(8, async |simulation| {
        let cluster = Cluster::start(simulation, 3).add_site();
        let ([restarted, current, outdated], silent, administrator) = (SITES, SiteId(3), &cluster.administrator);
        simulation.sleep(5 * SECOND).await;
        import_site(administrator, silent, current, &|_| {}).await.unwrap();
        simulation.sleep(5 * SECOND).await;
        simulation.partition_sites(&[&[restarted, current], &[outdated], &[silent]]);
        Client::new(&cluster, 0).transfer_amount().await;
        wait_for_replication(administrator, &[restarted], &[current], 10 * SECOND).await.unwrap();
        restart_site(&cluster, restarted);
        simulation.sleep(5 * SECOND).await;
        simulation.heal_network();
        simulation.partition_sites(&[&SITES, &[silent]]);
        wait_for_replication(administrator, &[restarted], &[outdated], 10 * SECOND).await.unwrap();
        simulation.sleep(5 * SECOND).await;
        assert_eq!(list_awaited_sites(&cluster, restarted).await, [silent]);
    });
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
