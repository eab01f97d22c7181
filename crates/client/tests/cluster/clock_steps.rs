//! The lag, truncations and the collection of file data, after a wall clock was ahead.

use std::time::Duration;

use pandofs_client::{Inode, OpenOptions};
use pandofs_progress::get_site_progress;

use crate::fixture::{AUSTIN, Fixture, MUNICH, open_path, run_test};
use crate::truncation::TRUNCATE;

const SECOND: Duration = Duration::from_secs(1);
const HOUR_NANOSECONDS: i64 = 3_600_000_000_000;

impl Fixture {
    fn set_austin_clock(&self, offset_nanoseconds: i64) {
        let cluster = &self.cluster;
        cluster
            .layout
            .list_nodes(AUSTIN)
            .for_each(|node| cluster.get_process(node).set_clock_offset(offset_nanoseconds));
    }

    async fn write_with_clock_ahead(&self) {
        self.set_austin_clock(HOUR_NANOSECONDS);
        self.create_client(AUSTIN).write_file(b"f", &self.generate_bytes(2 << 20)).await.unwrap();
        self.cluster.simulation.sleep(2 * SECOND).await;
        self.set_austin_clock(0);
    }

    async fn get_lag_seconds(&self) -> u64 {
        get_site_progress(&self.cluster.administrator, AUSTIN, 10 * SECOND).await.lag.unwrap()[0].data_age.as_secs()
    }
}

#[test]
fn a_clock_step_does_not_expire_a_truncation() {
    run_test(1, async |fixture| {
        let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        client.write_file(b"f", b"old").await.unwrap();
        let appender = open_path(&other, "f", OpenOptions::WRITE).await;
        let rewriter = open_path(&client, "f", TRUNCATE).await;
        fixture.set_austin_clock(HOUR_NANOSECONDS);
        appender.append(b"+").await.and(appender.close().await).unwrap();
        rewriter.append(b"new").await.and(rewriter.close().await).unwrap();
        assert_eq!(other.read_file(b"f").await.unwrap(), "+new");
    });
}

#[test]
fn the_lag_keeps_growing_after_a_clock_is_set_back_and_leaders_change() {
    run_test(1, async |fixture| {
        let cluster = &fixture.cluster;
        cluster.wait_for_replication().await;
        cluster.simulation.cut_link(AUSTIN, MUNICH);
        fixture.write_with_clock_ahead().await;
        cluster.simulation.sleep(70 * SECOND).await;
        assert!((72..75).contains(&fixture.get_lag_seconds().await));
        for node in cluster.layout.list_nodes(AUSTIN) {
            cluster.get_process(node).pause();
            cluster.simulation.sleep(5 * SECOND).await;
            assert!((77..110).contains(&fixture.get_lag_seconds().await));
            cluster.get_process(node).resume();
            cluster.simulation.sleep(5 * SECOND).await;
        }
    });
}

#[test]
fn timestamps_that_stand_still_neither_inflate_the_lag_nor_stop_collection() {
    run_test(2, async |fixture| {
        let (simulation, austin) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
        fixture.write_with_clock_ahead().await;
        fixture.cluster.wait_for_replication().await;
        austin.remove_file(Inode::ROOT, b"f").await.unwrap();
        for index in 0..80 {
            austin.write_file(b"small", &[index]).await.unwrap();
            assert!(fixture.get_lag_seconds().await < 2);
            simulation.sleep(SECOND).await;
        }
        for node in fixture.cluster.layout.list_nodes(MUNICH) {
            assert_eq!(fixture.create_chunk_client(MUNICH).get_node_status(node).await.unwrap().stored_bytes, 0);
        }
    });
}

#[test]
fn the_lag_covers_a_write_after_a_clock_is_set_back_and_all_nodes_restart() {
    run_test(3, async |fixture| {
        let cluster = &fixture.cluster;
        cluster.wait_for_replication().await;
        cluster.simulation.cut_link(AUSTIN, MUNICH);
        fixture.set_austin_clock(HOUR_NANOSECONDS / 60);
        cluster.simulation.drop_wan_file_data();
        fixture.create_client(AUSTIN).write_file(b"f", &fixture.generate_bytes(2 << 20)).await.unwrap();
        cluster.simulation.sleep(5 * SECOND).await;
        fixture.set_austin_clock(0);
        for age in [30, 60, 90] {
            cluster.simulation.sleep(20 * SECOND).await;
            cluster.layout.list_nodes(AUSTIN).for_each(|node| cluster.restart_node(node));
            cluster.simulation.sleep(10 * SECOND).await;
            let lag = get_site_progress(&cluster.administrator, AUSTIN, 10 * SECOND).await.lag.unwrap();
            assert!(lag.is_empty(), "no clock has measured the downtime, but lag={lag:?}, age={age}");
        }
        cluster.simulation.heal_network();
        cluster.simulation.drop_wan_file_data();
        cluster.simulation.sleep(10 * SECOND).await;
        let lag = fixture.get_lag_seconds().await;
        assert!((105..170).contains(&lag), "lag={lag}");
    });
}
