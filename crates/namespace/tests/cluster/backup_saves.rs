//! Writes that race a save with a backup.

use std::time::Duration;

use pandofs_protocol::Inode;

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
