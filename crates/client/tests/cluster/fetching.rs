//! Which versions a site fetches, and in which order.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use pandofs_client::{Client, Inode, OpenOptions};
use pandofs_progress::get_site_progress;
use pandofs_runtime::hash::mix_bits;
use pandofs_runtime_sim::LinkConditions;

use crate::fixture::{AUSTIN, MUNICH, generate_content, get_received_bytes, open_path, rename_path, run_test};

const VERSION_BYTES: usize = 8192;
const WAN: LinkConditions = LinkConditions::with_delay(Duration::from_millis(125), Duration::ZERO);

/// Per replica.
/// Incompressible, because the tests count bytes.
fn generate_version(index: usize) -> Vec<u8> {
    (0..VERSION_BYTES / 8).flat_map(|word| mix_bits(!(index * VERSION_BYTES + word) as u64).to_be_bytes()).collect()
}

/// Returns the time from the end of a partition until the sites have converged.
fn measure_catch_up(version_count: usize, pause: Duration, save_version: impl AsyncFn(&Client, &[u8])) -> Duration {
    let mut catch_up_time = Duration::ZERO;
    run_test(1, async |fixture| {
        let (simulation, writer) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
        simulation.set_wan_conditions(WAN);
        fixture.cluster.wait_for_replication().await;
        simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
        for index in 0..version_count {
            save_version(&writer, &generate_version(index)).await;
        }
        simulation.sleep(pause).await;
        simulation.heal_network();
        let start = simulation.get_time();
        fixture.cluster.wait_for_replication().await;
        catch_up_time = simulation.get_time() - start;

        simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
        assert!(fixture.create_client(MUNICH).read_file(b"f").await.unwrap() == generate_version(version_count - 1));
        let fetched_count = get_received_bytes(&fixture).await as usize / VERSION_BYTES;
        assert!(fetched_count <= 10, "the site has fetched {fetched_count} of {version_count} versions");
    });
    catch_up_time
}

#[test]
fn catch_up_fetches_only_the_live_version() {
    let overwrite = async |client: &Client, content: &[u8]| client.write_file(b"f", content).await.unwrap();
    let truncate_first = async |client: &Client, content: &[u8]| {
        overwrite(client, b"").await;
        overwrite(client, content).await;
    };
    let rename_over = async |client: &Client, content: &[u8]| {
        client.write_file(b"tmp", content).await.unwrap();
        rename_path(client, "tmp", "f").await;
    };
    measure_catch_up(300, Duration::from_secs(2), overwrite);
    measure_catch_up(300, Duration::from_secs(2), truncate_first);
    measure_catch_up(300, Duration::from_secs(2), rename_over);
    // By then the origin has freed the older versions.
    let [few, many] = [200, 2000].map(|count| measure_catch_up(count, Duration::from_secs(40), overwrite));
    assert!(many < 2 * few, "10 times the versions took {many:?} instead of {few:?}");
}

#[test]
fn a_small_file_is_fetched_behind_any_number_of_large_ones() {
    run_test(2, async |fixture| {
        let (simulation, writer) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
        simulation.set_wan_conditions(WAN);
        simulation.set_wan_bandwidth(Some(5));
        let mut content = generate_content((1 << 20) + 1);
        for index in 0..150 {
            content[0] = index;
            writer.create_file(Inode::ROOT, index.to_string().as_bytes(), 0o644, &content).await.unwrap();
        }
        simulation.sleep(Duration::from_secs(5)).await;

        writer.write_file(b"small", &content[..300_000]).await.unwrap();
        // Its transfer takes 0.5 s.
        simulation.sleep(Duration::from_millis(2500)).await;
        simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
        assert!(fixture.create_client(MUNICH).read_file(b"small").await.unwrap() == content[..300_000]);
    });
}

#[test]
fn appends_ship_about_what_they_add() {
    const APPEND_COUNT: usize = 600;
    const LINE_BYTES: usize = 256;
    run_test(3, async |fixture| {
        let (simulation, writer) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
        writer.write_file(b"log", &generate_version(0)).await.unwrap();
        let file = open_path(&writer, "log", OpenOptions::WRITE).await;
        for index in 0..APPEND_COUNT {
            file.append(&generate_version(index)[..LINE_BYTES]).await.unwrap();
            file.sync().await.unwrap();
            // Each version is shipped by itself.
            simulation.sleep(Duration::from_millis(400)).await;
        }
        fixture.cluster.wait_for_replication().await;
        let bytes_per_append = get_received_bytes(&fixture).await as usize / APPEND_COUNT;
        assert!(bytes_per_append < 3 * LINE_BYTES, "an append of {LINE_BYTES} bytes has shipped {bytes_per_append}");
    });
}

#[test]
fn the_lag_of_a_growing_log_does_not_grow() {
    run_test(4, async |fixture| {
        let (cluster, writer) = (&fixture.cluster, fixture.create_client(AUSTIN));
        cluster.simulation.set_wan_conditions(WAN);
        writer.write_file(b"log", b"").await.unwrap();
        let (file, mut max_lag) = (open_path(&writer, "log", OpenOptions::WRITE).await, Duration::ZERO);
        let router = cluster.create_client_router(AUSTIN, true);
        for index in 1..=3000 {
            file.append(&generate_version(index)[..104]).await.unwrap();
            file.sync().await.unwrap();
            if index % 100 == 0 {
                let progress = get_site_progress(&router, AUSTIN, Duration::from_secs(5)).await;
                max_lag = max_lag.max(progress.lag.unwrap()[0].data_age);
            }
        }
        assert!(max_lag < 12 * 2 * WAN.delay, "the lag has reached {max_lag:?}");
    });
}

#[test]
fn thousands_of_small_files_are_in_flight() {
    const FILE_COUNT: usize = 4000;
    run_test(5, async |fixture| {
        let (simulation, writer) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
        simulation.set_wan_conditions(WAN);
        let create_file = async |index: usize| {
            writer
                .create_file(Inode::ROOT, index.to_string().as_bytes(), 0o644, &generate_version(index))
                .await
                .unwrap();
        };
        fixture.cluster.wait_for_replication().await;
        let start = simulation.get_time();
        stream::iter(0..FILE_COUNT).for_each_concurrent(64, create_file).await;
        let write_time = simulation.get_time() - start;
        fixture.cluster.wait_for_replication().await;
        let round_trip_count = (simulation.get_time() - start - write_time).div_duration_f64(2 * WAN.delay);
        assert!(round_trip_count < 16.0, "{FILE_COUNT} files took {round_trip_count} round trips");
    });
}

/// A shell ignores the error of `close`.
#[test]
fn an_append_fails_before_its_close_if_the_earlier_bytes_cannot_be_fetched() {
    run_test(9, async |fixture| {
        let (cluster, client) = (&fixture.cluster, fixture.create_client(MUNICH));
        cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
        fixture.create_client(AUSTIN).write_file(b"f", &generate_version(1)).await.unwrap();
        cluster.layout.list_nodes(AUSTIN).for_each(|node| cluster.wipe_chunks_and_restart_node(node));
        cluster.simulation.heal_network();
        while !client.lookup(Inode::ROOT, b"f").await.is_ok_and(|attributes| attributes.size > 0) {
            cluster.simulation.sleep(Duration::from_millis(100)).await;
        }
        let file = open_path(&client, "f", OpenOptions::WRITE).await;
        file.append(b"line").await.unwrap_err();
        file.write_at(VERSION_BYTES as u64, b"line").await.unwrap_err();
        file.write_at(0, &generate_version(2)).await.unwrap();
        file.append(b"line").await.unwrap();
        file.close().await.unwrap();
    });
}
