//! Writes that race a save with a backup.

use std::time::Duration;

use pandofs_protocol::Inode;
use pandofs_transport::SiteId;

use crate::tree::read_common_tree;
use crate::unions::{list_names, run_test};
use crate::{isolate_sites, merge_sites};

const ROOT: Inode = Inode::ROOT;

#[test]
fn racing_write_keeps_a_name_only_if_the_file_was_replaced() {
    for (split_threshold, is_renamed_into_place) in [(4000, false), (1, false), (1, true)] {
        run_test(1, split_threshold, async |cluster, [p, q, _]| {
            let (saved, moved) =
                (p.create_file(ROOT, "f", "0").await.unwrap(), p.create_file(ROOT, "g", "0").await.unwrap());
            let save_file = async |text| {
                p.rename((ROOT, "f"), (ROOT, "f~")).await.unwrap();
                p.create_file(ROOT, if is_renamed_into_place { "tmp" } else { "f" }, text).await.unwrap();
                if is_renamed_into_place {
                    p.rename((ROOT, "tmp"), (ROOT, "f")).await.unwrap();
                }
                cluster.simulation.sleep(Duration::from_millis(100)).await;
            };
            merge_sites(cluster).await;
            isolate_sites(&cluster.simulation);
            save_file("1").await;
            p.rename((ROOT, "g"), (ROOT, "g.old")).await.unwrap();
            q.write_file(saved, "racing").await.unwrap();
            q.write_file(moved, "other").await.unwrap();
            merge_sites(cluster).await;
            assert_ne!(q.look_up(ROOT, "f").await, Ok(saved));
            assert!(p.list_conflicts().await.iter().any(|conflict| conflict.inode == saved));
            save_file("2").await;
            merge_sites(cluster).await;
            assert_eq!(list_names(&q, ROOT).await, ["f", "f.conflict-p", "f~", "g.old"]);
            assert!(read_common_tree(cluster).await.values().any(|node| node.content.as_deref() == Some("racing")));
        });
    }
}

#[test]
fn racing_write_survives_a_slow_save_with_a_backup_in_another_directory() {
    for (split_threshold, is_linked) in [(4000, false), (4000, true), (9, false)] {
        run_test(2, split_threshold, async |cluster, [p, q, _]| {
            let (backups, names) = (p.make_directory(ROOT, "backups").await.unwrap(), ["a", "b", "c", "d", "e"]);
            for name in names {
                p.create_file(ROOT, name, "0").await.unwrap();
            }
            merge_sites(cluster).await;
            isolate_sites(&cluster.simulation);
            for name in names {
                let file = p.look_up(ROOT, name).await.unwrap();
                q.write_file(file, "racing").await.unwrap();
                match is_linked {
                    true => drop(p.link(file, backups, name).await.unwrap()),
                    false => p.rename((ROOT, name), (backups, name)).await.unwrap(),
                }
            }
            // With the low threshold, the directory is split while the names are free.
            for index in 0..10 {
                p.create_file(ROOT, &index.to_string(), "1").await.unwrap();
            }
            cluster.simulation.sleep(Duration::from_secs(30)).await;
            for (index, name) in names.into_iter().enumerate() {
                p.rename((ROOT, &index.to_string()), (ROOT, name)).await.unwrap();
            }
            merge_sites(cluster).await;
            assert!(!p.list_conflicts().await.is_empty());
            for name in names {
                p.rename((ROOT, name), (backups, name)).await.unwrap();
            }
            merge_sites(cluster).await;
            let tree = read_common_tree(cluster).await;
            let holders = Vec::from_iter(tree.iter().filter(|(_, node)| node.content.as_deref() == Some("racing")));
            assert_eq!(holders.len(), names.len());
            assert!(holders.iter().all(|(path, _)| path.starts_with("backups/")));
        });
    }
}

#[test]
fn write_after_a_rename_does_not_race_the_reuse_of_the_name() {
    run_test(3, 4000, async |cluster, [p, q, _]| {
        let file = p.create_file(ROOT, "tmp", "0").await.unwrap();
        p.rename((ROOT, "tmp"), (ROOT, "f")).await.unwrap();
        cluster.pull_operations(SiteId(1), &[SiteId(0)]).await;
        for text in ["1", "2"] {
            q.write_file(file, text).await.unwrap();
        }
        p.create_file(ROOT, "tmp", "3").await.unwrap();
        merge_sites(cluster).await;
        assert_eq!(list_names(&q, ROOT).await, ["f", "tmp"]);
    });
}

#[test]
fn racing_write_survives_the_next_rotation_before_its_site_has_merged_the_reuse_by_a_third_site() {
    for (split_threshold, has_writer_answered) in [(4000, false), (1, false), (4000, true)] {
        run_test(4, split_threshold, async |cluster, [p, q, r]| {
            let file = p.create_file(ROOT, "log", "0").await.unwrap();
            cluster.pull_operations(SiteId(1), &[SiteId(0)]).await;
            q.write_file(file, "racing").await.unwrap();
            p.rename((ROOT, "log"), (ROOT, "log.1")).await.unwrap();
            cluster.pull_operations(SiteId(2), &[SiteId(0)]).await;
            r.create_file(ROOT, "log", "1").await.unwrap();
            cluster.pull_operations(SiteId(0), &[SiteId(1), SiteId(2)]).await;
            if has_writer_answered {
                cluster.pull_operations(SiteId(1), &[SiteId(0), SiteId(2)]).await;
                cluster.simulation.sleep(Duration::from_secs(1)).await;
                cluster.pull_operations(SiteId(0), &[SiteId(1), SiteId(2)]).await;
            }
            p.rename((ROOT, "log"), (ROOT, "log.1")).await.unwrap();
            merge_sites(cluster).await;
            let tree = read_common_tree(cluster).await;
            // Otherwise both sites can add a link.
            if has_writer_answered {
                assert_eq!(list_names(&q, ROOT).await, ["log.1", "log.conflict-p"]);
            }
            assert!(tree.values().any(|node| node.content.as_deref() == Some("racing")));
            assert_eq!(tree["log.1"].content.as_deref(), Some("1"));
        });
    }
}

#[test]
fn write_that_races_an_unlink_gets_a_further_link_only_if_it_has_also_raced_the_remaining_one() {
    for (creator_index, reuser_index, is_backup) in
        [(0, 0, false), (1, 0, false), (2, 1, false), (0, 0, true), (1, 2, true)]
    {
        run_test(5, 4000, async |cluster, sessions| {
            let ([p, q, _], creator) = (&sessions, &sessions[creator_index]);
            let file = creator.create_file(ROOT, "a", "0").await.unwrap();
            if !is_backup {
                creator.link(file, ROOT, "b").await.unwrap();
            }
            merge_sites(cluster).await;
            isolate_sites(&cluster.simulation);
            q.write_file(file, "racing").await.unwrap();
            if is_backup {
                p.link(file, ROOT, "b").await.unwrap();
            }
            p.remove(ROOT, "a", false).await.unwrap();
            merge_sites(cluster).await;
            sessions[reuser_index].create_file(ROOT, "a", "1").await.unwrap();
            merge_sites(cluster).await;
            cluster.simulation.sleep(Duration::from_secs(1)).await;
            merge_sites(cluster).await;
            assert_eq!(
                list_names(p, ROOT).await.len(),
                if is_backup { 3 } else { 2 },
                "{creator_index} {reuser_index}"
            );
        });
    }
}
