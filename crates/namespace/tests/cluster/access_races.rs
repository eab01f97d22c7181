//! Changes of owner, group and mode that race between sites.

use pandofs_fsck::check_cluster;
use pandofs_protocol::{AttributeChanges, ConflictKind, Inode, Ownership};
use pandofs_runtime_sim::Simulation;

use crate::collection::assert_collected;
use crate::session::{Session, to_text};
use crate::tree::read_common_tree;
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
