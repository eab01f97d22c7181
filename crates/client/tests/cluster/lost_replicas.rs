//! A site that has lost all replicas of chunks that it counts as holding.

use std::time::Duration;

use pandofs_progress::{SyncError, get_site_position, wait_for_replication};

use crate::fixture::{AUSTIN, MUNICH, run_test};

const TIMEOUT: Duration = Duration::from_secs(200);

#[test]
fn a_site_reports_its_lost_replicas_until_it_has_fetched_them_again() {
    run_test(1, async |fixture| {
        let (cluster, simulation) = (&fixture.cluster, &fixture.cluster.simulation);
        let get_damaged_count =
            async || get_site_position(&cluster.administrator, MUNICH, TIMEOUT).await.unwrap().damaged_file_count;
        // The first has a page.
        let files = [(AUSTIN, b"a", 33 << 20), (MUNICH, b"m", 100_000)]
            .map(|(site, name, length)| (site, name, fixture.generate_bytes(length)));
        for (site, name, content) in &files {
            fixture.create_client(*site).write_file(*name, content).await.unwrap();
        }
        cluster.wait_for_replication().await;
        simulation.cut_link(AUSTIN, MUNICH);
        cluster.layout.list_nodes(MUNICH).for_each(|node| cluster.wipe_chunks_and_restart_node(node));
        simulation.sleep(Duration::from_secs(30)).await;
        assert_eq!(get_damaged_count().await, 2);

        simulation.set_wan_bandwidth(Some(10));
        simulation.heal_network();
        wait_for_replication(&cluster.administrator, &[AUSTIN], &[MUNICH], TIMEOUT).await.unwrap();
        assert_eq!(get_damaged_count().await, 0);
        simulation.cut_link(AUSTIN, MUNICH);
        for (_, name, content) in &files {
            assert!(fixture.create_client(MUNICH).read_file(*name).await.unwrap() == content);
        }
    });
}

#[test]
fn sync_fails_from_the_loss_on_while_nodes_restart() {
    run_test(2, async |fixture| {
        let cluster = &fixture.cluster;
        fixture.create_client(MUNICH).write_file(b"f", &fixture.generate_bytes(100_000)).await.unwrap();
        cluster.wait_for_replication().await;
        cluster.list_nodes().into_iter().for_each(|node| cluster.wipe_chunks_and_restart_node(node));
        for _ in 0..2 {
            let result =
                wait_for_replication(&cluster.administrator, &[AUSTIN], &[MUNICH], Duration::from_secs(20)).await;
            assert_eq!(result, Err(SyncError::Damaged { site: MUNICH }));
            // The nodes then start with segments, and so suspect no loss.
            fixture.create_client(MUNICH).write_file(b"other", &fixture.generate_bytes(100_000)).await.unwrap();
            cluster.layout.list_nodes(MUNICH).for_each(|node| cluster.restart_node(node));
        }
    });
}
