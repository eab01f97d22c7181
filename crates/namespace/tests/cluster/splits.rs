//! Directory splits, and listings across them.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_fsck::check_cluster;
use pandofs_protocol::{DirectoryEntry, Error, Inode, ListDirectory};
use pandofs_runtime_sim::Simulation;
use pandofs_server::SimulatedCluster;

use crate::session::{Session, create_listing, to_text};
use crate::tree::read_common_tree;
use crate::{isolate_sites, merge_sites, start_cluster};

async fn create_files(session: &Session, directory: Inode, prefix: &str, file_count: usize) -> BTreeSet<String> {
    let names = BTreeSet::from_iter((0..file_count).map(|index| format!("{prefix}{index}")));
    for name in &names {
        session.create_file(directory, name, name).await.unwrap();
    }
    names
}

fn collect_names(entries: &[DirectoryEntry]) -> BTreeSet<String> {
    let names = BTreeSet::from_iter(entries.iter().map(|entry| to_text(&entry.name)));
    assert_eq!(names.len(), entries.len(), "a name is listed twice");
    names
}

pub async fn wait_for_split(cluster: &SimulatedCluster, session: &Session, directory: Inode) {
    while !session.get_attributes(directory).await.unwrap().is_split {
        cluster.simulation.sleep(Duration::from_millis(100)).await;
    }
}

#[test]
fn directory_splits_under_load_and_through_merges_alone() {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation, 3, 100).await;
        let directory = Session::open(&cluster, 0).make_directory(Inode::ROOT, "shared").await.unwrap();
        merge_sites(&cluster).await;
        let write = async |index: u16| {
            let session = Session::open(&cluster, index % 2);
            let mut names = BTreeSet::new();
            for name in create_files(&session, directory, &format!("f{index}-"), 60).await {
                let target = format!("{name}.o");
                session.rename((directory, &name), (directory, &target)).await.unwrap();
                names.insert(target);
            }
            names
        };
        let expected: BTreeSet<_> = join_all((0..8).map(write)).await.into_iter().flatten().collect();
        merge_sites(&cluster).await;
        for site_index in 0..3 {
            let session = Session::open(&cluster, site_index);
            wait_for_split(&cluster, &session, directory).await;
            assert_eq!(collect_names(&session.list_directory(directory).await.unwrap()), expected);
        }
        read_common_tree(&cluster).await;
    });
}

#[test]
fn listing_reads_one_snapshot_and_its_cursor_outlives_it() {
    Simulation::run(2, async |simulation| {
        let cluster = start_cluster(simulation, 1, 40).await;
        let session = Session::open(&cluster, 0);
        let directory = session.make_directory(Inode::ROOT, "d").await.unwrap();
        let mut expected = create_files(&session, directory, "old", 30).await;
        for prefix in ["before-split", "after-split"] {
            let first = session.list_page(create_listing(directory)).await.unwrap();
            let next = ListDirectory { cursor: first.next_cursor.unwrap(), ..create_listing(directory) };
            let added = create_files(&session, directory, prefix, 30).await;
            wait_for_split(&cluster, &session, directory).await;

            let rest = session.list_rest(ListDirectory { listing: first.listing, ..next }).await.unwrap();
            assert_eq!(collect_names(&[first.entries.clone(), rest].concat()), expected);
            let rest = session.list_rest(ListDirectory { listing: first.listing, ..next }).await.unwrap();
            let names = collect_names(&[first.entries, rest].concat());
            assert!(names.is_superset(&expected) && names.len() > expected.len());
            expected.extend(added);
        }

        let first = session.list_page(create_listing(directory)).await.unwrap();
        simulation.sleep(Duration::from_secs(200)).await;
        let next =
            ListDirectory { cursor: first.next_cursor.unwrap(), listing: first.listing, ..create_listing(directory) };
        assert_eq!(collect_names(&[first.entries, session.list_rest(next).await.unwrap()].concat()), expected);
    });
}

#[test]
fn ownership_and_deletion_reach_every_partition() {
    Simulation::run(3, async |simulation| {
        let cluster = start_cluster(simulation, 2, 10).await;
        let sessions = [0, 1].map(|site_index| Session::open(&cluster, site_index));
        let directory = sessions[0].make_directory(Inode::ROOT, "d").await.unwrap();
        let names = create_files(&sessions[0], directory, "f", 30).await;
        merge_sites(&cluster).await;
        join_all(sessions.iter().map(|session| wait_for_split(&cluster, session, directory))).await;

        sessions[0].set_mode(directory, 0o700).await.unwrap();
        merge_sites(&cluster).await;
        for name in &names {
            for site_index in 0..2 {
                let user = Session::open_as(&cluster, site_index, 10, false);
                assert_eq!(user.look_up(directory, name).await, Err(Error::AccessDenied));
            }
        }
        for name in &names {
            assert_eq!(sessions[1].remove(Inode::ROOT, "d", true).await, Err(Error::NotEmpty));
            sessions[1].remove(directory, name, false).await.unwrap();
        }
        sessions[1].remove(Inode::ROOT, "d", true).await.unwrap();
        merge_sites(&cluster).await;
        for session in &sessions {
            for name in &names {
                assert_eq!(session.create_file(directory, name, "").await, Err(Error::NotFound));
            }
            assert_eq!(session.get_statistics().await.tombstone_count, 31);
        }
    });
}

#[test]
fn revived_directory_is_split() {
    Simulation::run(4, async |simulation| {
        let cluster = start_cluster(simulation, 3, 10).await;
        let [writer, remover] = [0, 1].map(|site_index| Session::open(&cluster, site_index));
        let directory = writer.make_directory(Inode::ROOT, "d").await.unwrap();
        merge_sites(&cluster).await;
        isolate_sites(simulation);
        remover.remove(Inode::ROOT, "d", true).await.unwrap();
        let names = create_files(&writer, directory, "f", 30).await;
        merge_sites(&cluster).await;
        simulation.sleep(Duration::from_secs(3)).await;
        assert!(remover.get_attributes(directory).await.unwrap().is_split);
        assert_eq!(collect_names(&remover.list_directory(directory).await.unwrap()), names);
        assert_eq!(Vec::from_iter(check_cluster(&cluster.administrator).await.list_problems()), [""; 0]);
    });
}

#[test]
fn merge_splits_a_directory_whose_names_have_one_long_prefix() {
    Simulation::run(5, async |simulation| {
        let cluster = start_cluster(simulation, 2, 640).await;
        let [writer, reader] = [0, 1].map(|site_index| Session::open(&cluster, site_index));
        let directory = writer.make_directory(Inode::ROOT, "d").await.unwrap();
        create_files(&writer, directory, &"p".repeat(150), 800).await;
        merge_sites(&cluster).await;
        simulation.sleep(Duration::from_secs(3)).await;
        assert!(reader.get_attributes(directory).await.unwrap().is_split);
    });
}

#[test]
#[ignore = "creates 300,000 files"]
fn directory_that_exceeds_one_log_entry_is_split() {
    const SESSION_COUNT: usize = 100;
    const FILE_COUNT: usize = 300_000;
    Simulation::run(6, async |simulation| {
        let cluster = start_cluster(simulation, 1, FILE_COUNT as u64).await;
        let session = Session::open(&cluster, 0);
        let directory = session.make_directory(Inode::ROOT, "d").await.unwrap();
        let create_part = async |index| {
            let session = Session::open(&cluster, 0);
            for number in (index..FILE_COUNT).step_by(SESSION_COUNT) {
                session.create_file(directory, &format!("{number:x<250}"), "").await.unwrap();
            }
        };
        futures_util::future::join_all((0..SESSION_COUNT).map(create_part)).await;
        assert!(!session.get_attributes(directory).await.unwrap().is_split);
        session.create_file(directory, "last", "").await.unwrap();
        simulation.sleep(Duration::from_secs(30)).await;
        assert!(session.get_attributes(directory).await.unwrap().is_split);
        assert_eq!(session.list_directory(directory).await.unwrap().len(), FILE_COUNT + 1);
    });
}
