//! Changes of owner, group and mode that race between sites.

use std::time::Duration;

use futures_util::future::join;
use pandofs_fsck::check_cluster;
use pandofs_protocol::{AttributeChanges, ConflictKind, Inode, Ownership};
use pandofs_runtime_sim::Simulation;
use pandofs_transport::SiteId;

use crate::collection::assert_collected;
use crate::session::{Session, to_text};
use crate::tree::read_common_tree;
use crate::unions::run_test;
use crate::{isolate_sites, merge_sites, start_cluster};

const ROOT: Inode = Inode::ROOT;

async fn list_race_paths(session: &Session) -> Vec<String> {
    let conflicts = session.list_conflicts().await;
    assert!(conflicts.iter().all(|conflict| conflict.kind == ConflictKind::AccessRace), "{conflicts:?}");
    conflicts.iter().map(|conflict| to_text(&conflict.path)).collect()
}

#[test]
fn newer_chgrp_keeps_an_older_chmod_and_is_listed_until_the_next_change() {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation, 3, 4).await;
        let [first, second, third] = [0, 1, 2].map(|site_index| Session::open(&cluster, site_index));
        let directory = first.make_directory(ROOT, "directory").await.unwrap();
        let split = first.make_directory(ROOT, "split").await.unwrap();
        let file = first.create_file(ROOT, "file", "secret").await.unwrap();
        let names = Vec::from_iter((0..12).map(|index| index.to_string()));
        for name in &names {
            first.create_file(split, name, "").await.unwrap();
        }
        merge_sites(&cluster).await;
        isolate_sites(simulation);
        for inode in [ROOT, directory, file, split] {
            first.set_mode(inode, 0o4750).await.unwrap();
            second.set_mode(inode, 0o1711).await.unwrap();
            let changes = AttributeChanges { gid: Some(7000), mode: Some(0o777), ..AttributeChanges::default() };
            third.set_attributes(inode, changes).await.unwrap();
        }
        merge_sites(&cluster).await;
        let tree = read_common_tree(&cluster).await;
        let paths = ["", "directory", "file", "split"];
        for path in paths {
            assert_eq!(tree[path].attributes.get_ownership(), Ownership { uid: 0, gid: 7000, mode: 0o1710 }, "{path}");
        }
        assert!(first.get_attributes(split).await.unwrap().is_split);
        assert_eq!(list_race_paths(&first).await, paths);
        assert_eq!(Vec::from_iter(check_cluster(&cluster.administrator).await.list_problems()), [""; 0]);

        second.set_mode(ROOT, 0o755).await.unwrap();
        second.set_mode(split, 0o755).await.unwrap();
        second.rename((ROOT, "file"), (split, "moved")).await.unwrap();
        second.remove(ROOT, "directory", true).await.unwrap();
        merge_sites(&cluster).await;
        assert_eq!(read_common_tree(&cluster).await["split"].attributes.mode, 0o755);
        assert_eq!(list_race_paths(&first).await, ["split/moved"]);

        for name in names.iter().map(String::as_str).chain(["moved"]) {
            third.remove(split, name, false).await.unwrap();
        }
        third.remove(ROOT, "split", true).await.unwrap();
        merge_sites(&cluster).await;
        assert_collected(&cluster).await;
        assert_eq!(Vec::from_iter(check_cluster(&cluster.administrator).await.list_problems()), [""; 0]);
    });
}

#[test]
fn entry_that_is_added_to_a_private_union_stays_private_without_the_restricting_member() {
    for call in ["create", "mkdir", "rename"] {
        run_test(2, 4000, async |cluster, [p, q, _]| {
            let (own, other) = (p.make_directory(ROOT, "d").await.unwrap(), q.make_directory(ROOT, "d").await.unwrap());
            q.set_mode(other, 0o700).await.unwrap();
            // The third site relays in one direction only.
            for (connected, isolated) in [(1, 0), (0, 1)] {
                cluster.simulation.heal_network();
                cluster.simulation.partition_sites(&[&[SiteId(connected), SiteId(2)], &[SiteId(isolated)]]);
                cluster.simulation.sleep(Duration::from_secs(10)).await;
            }
            assert_eq!(p.get_attributes(own).await.unwrap().mode, 0o700);
            p.create_file(ROOT, "key", "secret").await.unwrap();
            match call {
                "create" => p.create_file(own, "key", "secret").await.map(drop),
                "mkdir" => p.make_directory(own, "key").await.map(drop),
                _ => p.rename((ROOT, "key"), (own, "key")).await,
            }
            .unwrap();
            q.remove(ROOT, "d", true).await.unwrap();
            merge_sites(cluster).await;
            assert_eq!(read_common_tree(cluster).await["d"].attributes.mode, 0o700, "{call}");
        });
    }
}

#[test]
fn member_keeps_the_last_restriction_of_one_that_has_left_its_union() {
    for (split_threshold, last_mode) in [(4000, 0o700), (4000, 0o750), (4000, 0o755), (1, 0o700)] {
        run_test(3, split_threshold, async |cluster, [p, q, _]| {
            let own = p.make_directory_with_mode(ROOT, "d", 0o755).await.unwrap();
            let other = q.make_directory_with_mode(ROOT, "d", 0o755).await.unwrap();
            for name in ["a", "b"] {
                p.make_directory(own, name).await.unwrap();
            }
            for mode in [0o700, last_mode] {
                q.set_mode(other, mode).await.unwrap();
                cluster.pull_operations(SiteId(0), &[SiteId(1)]).await;
                cluster.simulation.sleep(Duration::from_secs(1)).await;
                assert_eq!(p.get_attributes(own).await.unwrap().mode, mode);
            }
            q.remove(ROOT, "d", true).await.unwrap();
            merge_sites(cluster).await;
            assert_eq!(
                read_common_tree(cluster).await["d"].attributes.mode,
                if last_mode == 0o755 { 0o700 } else { last_mode }
            );
            assert_eq!(q.set_mode(own, 0o775).await.unwrap().mode, 0o775);
        });
    }
}

#[test]
fn sync_waits_for_the_restriction_that_a_site_records_during_it() {
    for split_threshold in [4000, 1] {
        run_test(3, split_threshold, async |cluster, sites| {
            let [p, q, r] = &sites;
            let kept = p.make_directory_with_mode(ROOT, "d", 0o755).await.unwrap();
            let removed = q.make_directory_with_mode(ROOT, "d", 0o755).await.unwrap();
            q.set_mode(removed, 0o700).await.unwrap();
            cluster.pull_operations(SiteId(2), &[SiteId(1)]).await;
            r.remove(ROOT, "d", true).await.unwrap();
            for (receiver, origin) in [(1, 2), (1, 0), (2, 0)] {
                cluster.pull_operations(SiteId(receiver), &[SiteId(origin)]).await;
            }
            // Only `p` ever shows the union, and the others receive its record 5 s after it has merged all their calls.
            let deliver_operations = async {
                for origin in [1, 2] {
                    cluster.simulation.sleep(Duration::from_secs(1)).await;
                    cluster.pull_operations(SiteId(0), &[SiteId(origin)]).await;
                }
                cluster.simulation.sleep(Duration::from_secs(5)).await;
                cluster.simulation.heal_network();
            };
            let check_modes = async {
                cluster.wait_for_replication().await;
                for (site_index, site) in sites.iter().enumerate() {
                    assert_eq!(site.get_attributes(kept).await.unwrap().mode, 0o700, "site {site_index}");
                }
            };
            join(deliver_operations, check_modes).await;
        });
    }
}
