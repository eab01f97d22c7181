//! Faults that users have reported in other replicated file systems. `journal/field-cases.md` lists all of them.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_client::{
    AttributeChanges, Client, Error, FileTime, Inode, NameHash, NamespaceError, OpenOptions, Rename, TimeUpdate,
};
use pandofs_fsck::check_cluster;
use pandofs_progress::get_site_progress;
use pandofs_runtime_sim::LinkConditions;
use pandofs_transport::{NodeId, SiteId};

use crate::fixture::{generate_content, list_names, open_path};
use crate::sites::{P, Q, R, run_on_sites};

const COLLECTION_TIME: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

fn create_mtime_change(time: FileTime) -> AttributeChanges {
    AttributeChanges { mtime: Some(TimeUpdate::At(time)), ..AttributeChanges::default() }
}

async fn create_files(client: &Client, directory: Inode, numbers: std::ops::Range<usize>) {
    for batch in Vec::from_iter(numbers).chunks(500) {
        let create =
            async |number: &usize| client.create_file(directory, number.to_string().as_bytes(), 0o644, b"").await;
        assert!(join_all(batch.iter().map(create)).await.iter().all(Result::is_ok));
    }
}

#[test]
fn crossing_moves_lose_no_directory() {
    run_on_sites(3, async |sites| {
        sites
            .run_script(P, "mkdir a/c; mkdir b/d/e; create a/c/f 1; create b/d/e/g 2; mkdir x; mkdir y; mkdir z")
            .await;
        sites.isolate_sites().await;
        sites.run_script(P, "mv a b/d/e/a; mv x y/x").await;
        sites.run_script(Q, "mv b/d a/c/d; mv y z/y").await;
        sites.run_script(R, "mv z x/z").await;
        sites.simulation.heal_network();
        for _ in 0..100 {
            let report = check_cluster(&sites.cluster.administrator).await;
            assert!(report.is_clean() && report.sites.iter().all(|site| site.entry_count == Some(10)), "{report:#?}");
            sites.simulation.sleep(POLL_INTERVAL * 4).await;
        }
        let expected = "b/ b/d/ b/d/e/ b/d/e/a/ b/d/e/a/c/ b/d/e/a/c/f=1 b/d/e/g=2 z/ z/y/ z/y/x/";
        assert_eq!(sites.merge_sites().await, expected);
        assert_eq!(sites.list_conflicts().await, ["MoveUndone b/d q b/d/e/a/c/d", "MoveUndone z r z/y/x/z"]);
    });
}

#[test]
fn the_second_of_two_crossing_moves_at_one_site_fails() {
    run_on_sites(1, async |sites| {
        sites.run_script(P, "mkdir a; mkdir b").await;
        let second = &Client::new(sites.cluster.create_client_router(P, true), P, pandofs_client::Credentials::ROOT);
        let prepare_move = async |name: &'static str, target: &str| Rename {
            source_parent: Inode::ROOT,
            source_name: name.into(),
            target_parent: second.resolve_path(target.as_bytes()).await.unwrap(),
            target_name: name.into(),
            no_replace: false,
            expected_target: None,
            unchanged_target: None,
        };
        let (a_into_b, b_into_a) = (prepare_move("a", "b").await, prepare_move("b", "a").await);
        let results = join(sites.get_client(P).rename_entry(a_into_b), second.rename_entry(b_into_a)).await;
        let refusal = Err(Error::Namespace(NamespaceError::MoveIntoDescendant));
        let expected = if results.0.is_ok() { ((Ok(()), refusal), "b/ b/a/") } else { ((refusal, Ok(())), "a/ a/b/") };
        assert_eq!((results, sites.merge_sites().await.as_str()), expected);
    });
}

#[test]
fn two_renames_of_one_object_leave_one_name() {
    run_on_sites(2, async |sites| {
        sites.run_script(P, "create f 1; mkdir d; create d/g 2; create h 3; ln h link").await;
        sites.isolate_sites().await;
        sites.run_script(P, "mv f f1; mv d d1; mv h h1").await;
        sites.run_script(Q, "mv f f2; mv d d2; mv h h2").await;
        assert_eq!(sites.merge_sites().await, "d2/ d2/g=2 f2=1 h2=3 link=3");
        assert_eq!(sites.get_client(P).lookup(Inode::ROOT, b"link").await.unwrap().link_count, 2);
        assert_eq!(sites.list_conflicts().await, ["RenameLost d2 p d1", "RenameLost f2 p f1", "RenameLost h2 p h1"]);
    });
}

#[test]
fn an_edit_follows_its_renamed_directory() {
    run_on_sites(2, async |sites| {
        sites.run_script(P, "mkdir p; create p/f 0").await;
        sites.isolate_sites().await;
        let file = open_path(sites.get_client(P), "p/f", OpenOptions::WRITE).await;
        file.append(b"1").await.unwrap();
        file.sync().await.unwrap();
        sites.run_script(P, "create p/g new").await;
        sites.run_script(Q, "mv p q; mv q r").await;
        sites.merge_sites().await;
        file.append(b"2").await.unwrap();
        file.close().await.unwrap();
        assert_eq!(sites.merge_sites().await, "r/ r/f=012 r/g=new");
        assert_eq!(sites.list_conflicts().await, [""; 0]);
    });
}

#[test]
fn a_create_survives_a_rename_over_its_directory() {
    run_on_sites(2, async |sites| {
        sites.run_script(P, "mkdir active; mkdir backup").await;
        sites.isolate_sites().await;
        sites.run_script(P, "create active/f 1; create backup/g 2").await;
        sites.run_script(Q, "mv active backup").await;
        assert_eq!(sites.merge_sites().await, "backup.conflict-p/ backup.conflict-p/g=2 backup/ backup/f=1");
    });
}

#[test]
fn a_delayed_shard_shows_only_states_that_the_writer_had() {
    for index in 0..3 {
        run_on_sites(2, async |sites| {
            let delay_node = async {
                sites.simulation.cut_link(NodeId { site: P, index }, Q);
                sites.run_script(P, "create n 1; rm n; mkdir n").await;
                for number in 0..100 {
                    sites.run_script(P, &format!("create n/{number:02} 1")).await;
                    if number == 50 {
                        sites.simulation.heal_network();
                    }
                    sites.simulation.sleep(POLL_INTERVAL * 8).await;
                }
            };
            let observe = async {
                let (reader, deadline) = (sites.get_client(Q), sites.simulation.get_time() + COLLECTION_TIME);
                let mut names = Vec::new();
                while names.len() < 100 {
                    assert!(sites.simulation.get_time() < deadline, "replication has stalled");
                    let entries = reader.list_directory(Inode::ROOT).await.unwrap();
                    assert!(entries.iter().all(|entry| entry.name == "n"), "{entries:?}");
                    if let Some(entry) = entries.iter().find(|entry| entry.kind == pandofs_client::FileKind::Directory)
                    {
                        names = list_names(reader, entry.inode).await;
                        assert_eq!(names, Vec::from_iter((0..names.len()).map(|number| format!("{number:02}"))));
                    }
                    sites.simulation.sleep(POLL_INTERVAL).await;
                }
            };
            join(delay_node, observe).await;
            sites.merge_sites().await;
        });
    }
}

#[test]
fn a_returning_site_revives_no_deleted_file() {
    run_on_sites(3, async |sites| {
        let writer = sites.get_client(P);
        create_files(writer, Inode::ROOT, 0..700).await;
        sites.cluster.wait_for_replication().await;
        sites.cluster.layout.list_nodes(Q).for_each(|node| sites.cluster.kill_node(node));
        for number in 0..350 {
            sites.run_script(P, &format!("rm {number}")).await;
        }
        writer.write_file(b"large", &generate_content(8 << 20)).await.unwrap();
        sites.run_script(P, "rm large").await;
        sites.simulation.sleep(COLLECTION_TIME).await;
        let count_tombstones = async |site| sites.get_client(site).get_statistics().await.unwrap().tombstone_count;
        assert_eq!((count_tombstones(P).await, count_tombstones(R).await), (351, 351));

        sites.cluster.layout.list_nodes(Q).for_each(|node| sites.cluster.restart_node(node));
        sites.simulation.sleep(COLLECTION_TIME).await;
        assert_eq!(sites.merge_sites().await, Vec::from_iter((350..700).map(|number| format!("{number}="))).join(" "));
        assert_eq!(join_all([P, Q, R].map(count_tombstones)).await, [0; 3]);
    });
}

#[test]
fn an_edit_with_the_old_size_and_mtime_survives_a_delete() {
    run_on_sites(2, async |sites| {
        sites.run_script(P, "create f old").await;
        sites.isolate_sites().await;
        let before = sites.get_client(Q).lookup(Inode::ROOT, b"f").await.unwrap();
        sites.run_script(P, "rm f").await;
        sites.run_script(Q, "write f new").await;
        sites.get_client(Q).set_attributes(before.inode, create_mtime_change(before.mtime)).await.unwrap();
        assert_eq!(sites.merge_sites().await, "f=new");
        assert_eq!(sites.list_conflicts().await, ["Revived f q -"]);
    });
}

#[test]
fn a_removed_parent_returns_for_a_new_file_and_can_be_removed_again() {
    run_on_sites(2, async |sites| {
        sites.run_script(P, "mkdir d/s; create d/s/old 1").await;
        sites.isolate_sites().await;
        sites.run_script(P, "rm d/s/old; rm d/s; rm d").await;
        sites.run_script(Q, "create d/s/new 2").await;
        assert_eq!(sites.merge_sites().await, "d/ d/s/ d/s/new=2");
        sites.run_script(P, "rm d/s/new; rm d/s; rm d").await;
        sites.simulation.sleep(COLLECTION_TIME).await;
        assert_eq!(sites.merge_sites().await, "");
    });
}

#[test]
fn an_empty_disk_is_not_a_mass_delete() {
    run_on_sites(2, async |sites| {
        sites.run_script(P, "mkdir d; create d/f 1").await;
        sites.merge_sites().await;
        sites.cluster.wipe_and_restart_node(NodeId { site: P, index: 0 });
        sites.cluster.wait_for_voters().await;
        sites.run_script(P, "create g 2").await;
        let expected = "d/ d/f=1 g=2";
        assert_eq!(sites.merge_sites().await, expected);

        sites.cluster.layout.list_nodes(P).for_each(|node| sites.cluster.wipe_and_restart_node(node));
        let client = Client::new(sites.cluster.create_client_router(P, true), P, pandofs_client::Credentials::ROOT);
        assert!(client.write_file(b"early", b"3").await.is_err());
        sites.simulation.sleep(COLLECTION_TIME).await;
        assert!(matches!(client.write_file(b"late", b"4").await, Err(pandofs_client::Error::Unavailable { .. })));
        assert_eq!(sites.read_tree(Q).await, expected);
    });
}

#[test]
fn two_objects_with_one_name_both_survive() {
    run_on_sites(2, async |sites| {
        let long_name = "n".repeat(255);
        sites.isolate_sites().await;
        sites.run_script(P, &format!("create t aaa; mkdir u; create {long_name} aaa")).await;
        sites.run_script(Q, &format!("create t bbb; create u bbb; create {long_name} bbb")).await;
        let tree = sites.merge_sites().await;
        let (shortened, rest) = tree.split_once(' ').unwrap();
        assert!(shortened.ends_with("n.conflict-p=aaa"), "{tree}");
        assert_eq!(rest, format!("{long_name}=bbb t.conflict-p=aaa t=bbb u.conflict-q=bbb u/"));
        assert!(list_names(sites.get_client(P), Inode::ROOT).await.iter().all(|name| name.len() <= 255));
    });
}

#[test]
fn conflict_copies_do_not_multiply() {
    for order in [[0, 1, 2, 3, 4], [2, 0, 3, 4, 1], [4, 1, 3, 2, 0]] {
        run_on_sites(5, async |sites| {
            sites.run_script(P, "create f 0; create g 0").await;
            sites.isolate_sites().await;
            for (site, label) in [(P, 'p'), (Q, 'q')] {
                for number in 1..=1000 {
                    let script = format!("write f {label}{number}; create tmp {label}{number}; mv tmp g");
                    sites.run_script(site, &script).await;
                }
            }
            let order = order.map(SiteId);
            for joined_count in 2..5 {
                let (joined, others) = order.split_at(joined_count);
                sites.simulation.heal_network();
                sites.simulation.partition_sites(&Vec::from_iter(others.chunks(1).chain([joined])));
                sites.simulation.sleep(Duration::from_secs(4)).await;
            }
            assert_eq!(sites.merge_sites().await, "f.conflict-p=p1000 f=q1000 g.conflict-p=p1000 g=q1000");

            let copies = [sites.find_name("f.").await, sites.find_name("g.").await];
            sites.isolate_sites().await;
            for (site, label) in [(P, 'a'), (Q, 'b')] {
                sites.run_script(site, &format!("write {} {label}; write {} {label}", copies[0], copies[1])).await;
            }
            let expected = "f.conflict-p.conflict-p=a f.conflict-p=b f=q1000 g.conflict-p=a g.conflict-p=b g=q1000";
            assert_eq!(sites.merge_sites().await, expected);

            for name in list_names(sites.get_client(R), Inode::ROOT).await.iter().filter(|name| name.len() > 1) {
                sites.run_script(R, &format!("rm {name}")).await;
            }
            sites.simulation.sleep(Duration::from_secs(10)).await;
            assert_eq!(sites.merge_sites().await, "f=q1000 g=q1000");
        });
    }
}

#[test]
fn a_name_that_arrives_before_its_bytes_never_gives_wrong_ones() {
    for failed_site in [None, Some(Q), Some(P)] {
        run_on_sites(2, async |sites| {
            let (cluster, reader, content) = (&sites.cluster, sites.get_client(Q), generate_content(6 << 20));
            // The round trip exceeds the usual timeouts between sites, as on a link with full queues.
            sites.simulation.set_wan_conditions(LinkConditions::with_delay(Duration::from_millis(700), Duration::ZERO));
            if failed_site == Some(P) {
                // Simulated links have no bandwidth limit, so the bytes could otherwise arrive before the name.
                sites.simulation.drop_wan_file_data();
            }
            sites.get_client(P).write_file(b"out", &content).await.unwrap();
            sites.run_script(P, "create done 1").await;
            while reader.resolve_path(b"done").await.is_err() {
                sites.simulation.sleep(POLL_INTERVAL).await;
            }
            let lag = get_site_progress(&cluster.administrator, P, COLLECTION_TIME).await.lag.unwrap();
            assert!(lag[0].data_bytes >= content.len() as u64, "{lag:?}");
            match failed_site {
                Some(P) => {
                    cluster.layout.list_nodes(P).for_each(|node| cluster.kill_node(node));
                    return assert!(matches!(reader.read_file(b"out").await, Err(Error::Content(_))));
                }
                Some(site) => cluster.layout.list_nodes(site).for_each(|node| cluster.restart_node(node)),
                None => {}
            }
            assert!(reader.read_file(b"out").await.unwrap() == content);
            cluster.wait_for_replication().await;
        });
    }
}

/// `PANDOFS_ENTRY_COUNT` selects another size.
#[test]
fn a_listing_skips_no_entry_while_entries_are_added_or_deleted() {
    let entry_count = std::env::var("PANDOFS_ENTRY_COUNT").map_or(10_000, |text| text.parse().unwrap());
    run_on_sites(2, async |sites| {
        let client = sites.get_client(P);
        let directory = client.create_directories(b"d", 0o755).await.unwrap();
        create_files(client, directory, 0..3000).await;
        sites.cluster.wait_for_replication().await;

        let mut listing = client.open_listing(directory);
        let first_entries = listing.read_entries(NameHash::START).await.unwrap()[..100].to_vec();
        assert!(!client.get_attributes(directory).await.unwrap().is_split);
        create_files(sites.get_client(Q), directory, 3000..entry_count).await;
        sites.cluster.wait_for_replication().await;
        sites.simulation.sleep(Duration::from_secs(2)).await;
        assert!(client.get_attributes(directory).await.unwrap().is_split);
        // The old snapshot would hide the split from the cursor.
        listing.discard_snapshot();
        let mut names = BTreeSet::from_iter(first_entries.iter().map(|entry| entry.name.clone()));
        let mut cursor = NameHash(first_entries[99].hash.0 + 1);
        while let entries @ [.., last] = listing.read_entries(cursor).await.unwrap() {
            assert!(entries.iter().all(|entry| names.insert(entry.name.clone())));
            cursor = NameHash(last.hash.0 + 1);
        }
        assert!((0..3000).all(|number| names.contains(number.to_string().as_bytes())));

        let (mut listing, mut cursor) = (client.open_listing(directory), NameHash::START);
        while let entries @ [.., last] = listing.read_entries(cursor).await.unwrap() {
            cursor = NameHash(last.hash.0 + 1);
            let removals = join_all(entries.iter().map(|entry| client.remove_file(directory, &entry.name))).await;
            assert!(removals.iter().all(Result::is_ok));
        }
        sites.run_script(P, "rm d").await;
        assert_eq!(sites.merge_sites().await, "");
    });
}

#[test]
fn an_mtime_set_before_close_holds_at_every_site() {
    run_on_sites(2, async |sites| {
        let (client, mtime) = (sites.get_client(P), FileTime { seconds: 1_577_836_800, nanoseconds: 123_456_789 });
        let file = client.create_and_open(Inode::ROOT, b"f", 0o644, OpenOptions::WRITE).await.unwrap();
        file.write_at(0, b"1").await.unwrap();
        client.set_attributes(file.get_known_attributes().inode, create_mtime_change(mtime)).await.unwrap();
        file.close().await.unwrap();
        for site in [P, Q, P] {
            assert_eq!(sites.get_client(site).lookup(Inode::ROOT, b"f").await.unwrap().mtime, mtime);
            sites.simulation.sleep(Duration::from_secs(5)).await;
        }
    });
}

#[test]
fn a_clock_that_is_ahead_does_not_leak_into_the_mtimes_of_another_site() {
    const OFFSET_SECONDS: i64 = 30 * 24 * 3600;
    for index in 0..3 {
        run_on_sites(2, async |sites| {
            sites.cluster.get_process(NodeId { site: P, index }).set_clock_offset(OFFSET_SECONDS * 1_000_000_000);
            sites.run_script(P, "create f 1").await;
            sites.merge_sites().await;
            let (client, now) =
                (sites.get_client(Q), FileTime::from_nanoseconds(sites.simulation.get_runtime().get_wall_time()));
            let future = FileTime { seconds: now.seconds + OFFSET_SECONDS, ..now };
            let inode = client.resolve_path(b"f").await.unwrap();
            sites.get_client(P).set_attributes(inode, create_mtime_change(future)).await.unwrap();
            sites.merge_sites().await;
            sites.run_script(Q, "write f 2; mkdir d").await;
            assert_eq!(sites.merge_sites().await, "d/ f=2");
            for name in [b"f", b"d"] {
                let mtime = sites.get_client(P).lookup(Inode::ROOT, name).await.unwrap().mtime;
                assert!((now.seconds..now.seconds + 600).contains(&mtime.seconds), "{mtime:?} is not about {now:?}");
            }
        });
    }
}
