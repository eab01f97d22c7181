//! What a retirement takes from snapshots, what it leaves in the recovery window, and how long that stays.

use std::time::Duration;

use pandofs_admin::{AdminClient, recover_lost_files};
use pandofs_progress::retire_sites;
use pandofs_transport::SiteId;

use crate::fallbacks::{read_tree, retire_munich, run_script};
use crate::fixture::{AUSTIN, MUNICH, run_test, run_test_with_sites};

const TIMEOUT: Duration = Duration::from_secs(60);
const DAY: Duration = Duration::from_secs(24 * 3600);

#[test]
fn a_lost_file_falls_back_to_a_snapshot_if_the_window_has_no_content_for_it() {
    for has_snapshot in [false, true] {
        run_test(1, async |fixture| {
            let [reader, writer] = [AUSTIN, MUNICH].map(|site| AdminClient::new(&fixture.create_client(site)));
            run_script(&fixture, &writer, "", "write f; sleep 3").await;
            let old_content = reader.read_file(b"f").await.unwrap();
            if has_snapshot {
                reader.create_snapshot("first", None).await.unwrap();
            }
            run_script(&fixture, &writer, "", "rm f; sleep 120").await;
            fixture.cluster.simulation.drop_wan_file_data();
            run_script(&fixture, &writer, "", "write f; sleep 3").await;
            retire_munich(&fixture).await;
            let expected = if has_snapshot { old_content } else { Default::default() };
            assert!(read_tree(&reader).await == [("f".into(), expected)].into(), "{has_snapshot}");
        });
    }
}

#[test]
fn the_window_of_a_retired_site_stays_for_30_days() {
    run_test(2, async |fixture| {
        let (cluster, reader) = (&fixture.cluster, AdminClient::new(&fixture.create_client(AUSTIN)));
        run_script(&fixture, &fixture.create_client(MUNICH), "", "write f; sleep 3; rm f; sleep 3").await;
        retire_munich(&fixture).await;
        for (day_count, is_retained) in [(29, true), (31, false)] {
            let offset = (day_count * DAY).as_nanos() as i64;
            cluster.layout.list_nodes(AUSTIN).for_each(|node| cluster.get_process(node).set_clock_offset(offset));
            cluster.simulation.sleep(Duration::from_secs(610)).await;
            let snapshots = reader.list_snapshots().await.unwrap();
            assert_eq!(
                snapshots.iter().any(|each| each.definition.name == "retired-munich"),
                is_retained,
                "{day_count}"
            );
        }
    });
}

#[test]
fn a_deleted_version_that_does_not_fit_at_a_survivor_is_reported() {
    const HAIFA: SiteId = SiteId(2);
    const DUMP_BYTES: usize = 8 << 20;
    run_test_with_sites(3, &["austin", "munich", "haifa"], Default::default(), async |fixture| {
        let (cluster, writer) = (&fixture.cluster, fixture.create_client(MUNICH));
        fixture.set_capacity(HAIFA, 6 << 20);
        writer.write_file(b"dump", &fixture.generate_bytes(DUMP_BYTES)).await.unwrap();
        run_script(&fixture, &writer, "", "sleep 10; rm dump; sleep 3").await;
        cluster.layout.list_nodes(MUNICH).for_each(|node| cluster.kill_node(node));
        let retirements = retire_sites(&cluster.administrator, &[MUNICH], TIMEOUT).await.unwrap();
        let result = recover_lost_files(&cluster.administrator, &retirements, TIMEOUT, |_| {}).await.unwrap();
        assert_eq!(result.unsaved_versions, [("dump".into(), DUMP_BYTES as u64)]);
        assert!(result.directory_names.is_empty());
    });
}
