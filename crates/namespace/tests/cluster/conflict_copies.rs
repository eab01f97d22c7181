//! The access, location and number of conflict copies.

use pandofs_crdt::MAX_INHERITING_COPY_COUNT;
use pandofs_protocol::{Call, ConflictKind, Inode, Reply, ShardMap, XattrMode};
use pandofs_transport::{ShardId, SiteId};

use crate::large_records::add_versions;
use crate::session::{Session, to_bytes, to_text};
use crate::tree::read_common_tree;
use crate::unions::{list_names, run_test};
use crate::{isolate_sites, merge_sites};

const ROOT: Inode = Inode::ROOT;

#[test]
fn copy_gets_each_chmod_of_its_file_that_does_not_follow_a_call_on_it() {
    run_test(1, 4000, async |cluster, [p, q, r]| {
        let file = p.create_file(ROOT, "f", "").await.unwrap();
        merge_sites(cluster).await;
        add_versions(cluster, file, 2).await;
        let [renamed, unchanged] = &p.list_conflicts().await[..] else { panic!("the file has two copies") };
        let get_modes = async || {
            merge_sites(cluster).await;
            [r.get_attributes(renamed.inode).await, r.get_attributes(unchanged.inode).await]
                .map(|each| each.unwrap().mode)
        };
        isolate_sites(&cluster.simulation);
        q.rename((ROOT, &to_text(&renamed.path)), (ROOT, "kept")).await.unwrap();
        p.set_mode(file, 0o600).await.unwrap();
        assert_eq!(get_modes().await, [0o600, 0o600]);
        p.rename((ROOT, "f"), (ROOT, "g")).await.unwrap();
        p.set_mode(file, 0o660).await.unwrap();
        assert_eq!(get_modes().await, [0o600, 0o660]);
    });
}

#[test]
fn copy_appears_beside_a_link_that_its_writer_can_reach() {
    for link_count in [1, 12] {
        run_test(2, 4000, async |cluster, [p, _, r]| {
            let private = p.make_directory_with_mode(ROOT, "private", 0o700).await.unwrap();
            let (nested, shared) =
                (p.make_directory(private, "nested").await.unwrap(), p.make_directory(ROOT, "shared").await.unwrap());
            let file = p.create_file(nested, "first", "").await.unwrap();
            p.set_mode(file, 0o666).await.unwrap();
            p.link(file, nested, "second").await.unwrap();
            for index in 0..link_count {
                p.link(file, shared, &index.to_string()).await.unwrap();
            }
            merge_sites(cluster).await;
            isolate_sites(&cluster.simulation);
            for site_index in 0..2 {
                let writer = Session::open_as(cluster, site_index, 10, true);
                writer.write_file(file, &site_index.to_string()).await.unwrap();
            }
            r.remove(nested, "first", false).await.unwrap();
            merge_sites(cluster).await;
            assert_eq!(list_names(&p, nested).await, ["second"]);
            assert_eq!(list_names(&p, shared).await[1], "0.conflict-p");
        });
    }
}

#[test]
fn each_copy_is_within_reach_of_its_writer_although_the_writers_share_no_link() {
    for (unreachable_count, is_renamed) in [(1, false), (1, true), (12, false)] {
        run_test(7, 4000, async |cluster, [p, _, r]| {
            let private = p.make_directory_with_mode(ROOT, "private", 0o700).await.unwrap();
            let file = p.create_file(private, "0", "").await.unwrap();
            p.set_mode(file, 0o666).await.unwrap();
            for index in 1..unreachable_count {
                p.link(file, private, &index.to_string()).await.unwrap();
            }
            let (writers, mut homes) =
                ([0, 1].map(|index| Session::open_as(cluster, index, 10 + u32::from(index), true)), Vec::new());
            for (writer, name) in writers.iter().zip(["first", "second"]) {
                homes.push(writer.make_directory_with_mode(ROOT, name, 0o700).await.unwrap());
                merge_sites(cluster).await;
                p.link(file, homes[homes.len() - 1], "f").await.unwrap();
            }
            merge_sites(cluster).await;
            isolate_sites(&cluster.simulation);
            if is_renamed {
                p.rename((private, "0"), (private, "renamed")).await.unwrap();
            }
            for (writer, content) in writers.iter().chain([&r]).zip(["one", "two", "three"]) {
                writer.write_file(file, content).await.unwrap();
            }
            merge_sites(cluster).await;
            assert_eq!(list_names(&r, homes[0]).await, ["f", "f.conflict-p"]);
            assert_eq!(list_names(&r, homes[1]).await, ["f", "f.conflict-q"]);
            r.remove(homes[0], "f", false).await.unwrap();
            r.remove(homes[1], "f", false).await.unwrap();
            merge_sites(cluster).await;
            assert_eq!(list_names(&p, homes[0]).await, ["f.conflict-p"]);
            assert_eq!(list_names(&p, private).await.len(), unreachable_count);
        });
    }
}

#[test]
fn copy_is_within_reach_of_a_writer_whose_search_outlasts_an_election() {
    run_test(7, 4000, async |cluster, [p, q, _]| {
        let writer = Session::open_as(cluster, 0, 10, true);
        let home = writer.make_directory_with_mode(ROOT, "home", 0o700).await.unwrap();
        let topology_leader = cluster.find_leader(SiteId(0), ShardId::TOPOLOGY).await.unwrap();
        let mut files = Vec::new();
        for index in 0..8 {
            let private = p.make_directory_with_mode(ROOT, &index.to_string(), 0o700).await.unwrap();
            let shard = ShardMap::new(&cluster.layout).get_home_shard(private);
            if cluster.find_leader(SiteId(0), shard).await != Some(topology_leader) {
                files.push(p.create_file(private, "f", "").await.unwrap());
            }
        }
        p.set_mode(files[0], 0o666).await.unwrap();
        p.link(files[0], home, "f").await.unwrap();
        merge_sites(cluster).await;
        isolate_sites(&cluster.simulation);
        cluster.simulation.isolate_node(topology_leader);
        writer.write_file(files[0], "one").await.unwrap();
        q.write_file(files[0], "two").await.unwrap();
        merge_sites(cluster).await;
        assert_eq!(list_names(&writer, home).await, ["f", "f.conflict-p"]);
    });
}

#[test]
fn copy_keeps_its_extended_attributes_when_those_of_its_file_change() {
    run_test(6, 4000, async |cluster, [p, q, _]| {
        let (file, name) = (p.create_file(ROOT, "f", "").await.unwrap(), to_bytes("user.state"));
        let set_xattr = |value| {
            p.call(Call::SetXattr {
                inode: file,
                name: name.clone(),
                value: to_bytes(value),
                mode: XattrMode::CreateOrReplace,
            })
        };
        set_xattr("old").await.unwrap();
        merge_sites(cluster).await;
        add_versions(cluster, file, 12).await;
        set_xattr("new").await.unwrap();
        merge_sites(cluster).await;
        let entries = q.list_directory(ROOT).await.unwrap();
        assert_eq!(entries.len(), 13);
        for inode in entries.into_iter().map(|entry| entry.inode) {
            let expected = Reply::Xattr(to_bytes(if inode == file { "new" } else { "old" }));
            assert_eq!(q.call(Call::GetXattr { inode, name: name.clone() }).await, Ok(expected));
        }
    });
}

#[test]
fn file_with_many_copies_and_large_attributes_can_be_removed() {
    const COPY_COUNT: usize = 200;
    run_test(3, 4000, async |cluster, [p, _, _]| {
        let inode = p.create_file(ROOT, "f", "").await.unwrap();
        for name in ["user.first", "user.second"].map(to_bytes) {
            p.call(Call::SetXattr { inode, name, value: vec![1; 65_000].into(), mode: XattrMode::Create })
                .await
                .unwrap();
        }
        merge_sites(cluster).await;
        add_versions(cluster, inode, COPY_COUNT).await;
        p.remove(ROOT, "f", false).await.unwrap();
        assert_eq!(list_names(&p, ROOT).await.len(), COPY_COUNT);
    });
}

#[test]
fn racing_link_saves_a_deleted_version_of_a_file_with_many_links() {
    for (saving_count, hiding_count) in [(0, 12), (1, 12), (12, 1), (12, 12)] {
        run_test(4, 4000, async |cluster, [p, q, r]| {
            let file = p.create_file(ROOT, "f", "").await.unwrap();
            merge_sites(cluster).await;
            isolate_sites(&cluster.simulation);
            r.write_file(file, "racing").await.unwrap();
            p.write_file(file, "saved").await.unwrap();
            while q.get_attributes(file).await.unwrap().size == 0 {
                cluster.pull_operations(SiteId(1), &[SiteId(0)]).await;
            }
            q.remove(ROOT, "f", false).await.unwrap();
            while r.list_conflicts().await.iter().all(|conflict| conflict.kind != ConflictKind::Revived) {
                cluster.pull_operations(SiteId(2), &[SiteId(0), SiteId(1)]).await;
            }
            for (session, prefix, link_count) in [(&r, "hiding", hiding_count), (&p, "saving", saving_count)] {
                for index in 0..link_count {
                    session.link(file, ROOT, &format!("{prefix}-{index}")).await.unwrap();
                }
            }
            r.write_file(file, "again").await.unwrap();
            if saving_count == 1 {
                while r.look_up(ROOT, "saving-0").await.is_err() {
                    cluster.pull_operations(SiteId(2), &[SiteId(0)]).await;
                }
                r.remove(ROOT, "saving-0", false).await.unwrap();
            }
            merge_sites(cluster).await;
            let tree = read_common_tree(cluster).await;
            assert_eq!(tree.values().any(|node| node.content.as_deref() == Some("saved")), saving_count > 0);
        });
    }
}

#[test]
fn chmod_reaches_more_pinned_copies_than_one_transaction_changes() {
    run_test(5, 4000, async |cluster, [p, _, _]| {
        let file = p.create_file(ROOT, "f", "").await.unwrap();
        merge_sites(cluster).await;
        add_versions(cluster, file, 2 * MAX_INHERITING_COPY_COUNT + 1).await;
        p.rename((ROOT, "f"), (ROOT, "g")).await.unwrap();
        for mode in [0o600, 0o660] {
            p.set_mode(file, mode).await.unwrap();
            merge_sites(cluster).await;
            let tree = read_common_tree(cluster).await;
            assert!(tree.values().all(|node| node.content.is_none() || node.attributes.mode == mode));
        }
    });
}
