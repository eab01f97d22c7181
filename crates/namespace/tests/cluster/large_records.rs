//! Files with many links or versions, whose records are loaded in part.

use std::cell::Cell;
use std::rc::Rc;

use pandofs_fsck::check_cluster;
use pandofs_protocol::{Error, Inode};
use pandofs_runtime::probe::{ARE_PROBES_ENABLED, set_observer};
use pandofs_runtime_sim::{Simulation, select_seeds};
use pandofs_server::SimulatedCluster;

use crate::collection::assert_collected;
use crate::session::{Session, to_text};
use crate::tree::read_common_tree;
use crate::{isolate_sites, merge_sites, start_cluster};

const ROOT: Inode = Inode::ROOT;

async fn assert_valid(cluster: &SimulatedCluster) {
    read_common_tree(cluster).await;
    assert_eq!(Vec::from_iter(check_cluster(&cluster.administrator).await.list_problems()), [""; 0]);
}

/// Each commit is based on a version that another site has replaced, so it adds a conflict copy.
pub async fn add_versions(cluster: &SimulatedCluster, file: Inode, version_count: usize) {
    let [first, second] = [0, 1].map(|site_index| Session::open(cluster, site_index));
    for index in 0..version_count {
        isolate_sites(&cluster.simulation);
        first.write_file(file, &format!("first {index}")).await.unwrap();
        second.write_file(file, &format!("second {index}")).await.unwrap();
        merge_sites(cluster).await;
    }
}

/// The bytes of file records that all nodes read and write while `calls` run and are merged.
async fn count_record_bytes(cluster: &SimulatedCluster, calls: impl Future<Output = ()>) -> usize {
    merge_sites(cluster).await;
    let byte_count = Rc::new(Cell::new(0));
    let total = byte_count.clone();
    set_observer(Some(Box::new(move |name, value| {
        if name == "namespace.record_bytes_accessed" {
            total.update(|total| total + value.downcast_ref::<usize>().unwrap());
        }
    })));
    calls.await;
    merge_sites(cluster).await;
    set_observer(None);
    byte_count.get()
}

#[track_caller]
fn assert_constant(byte_counts: &[usize]) {
    assert!(byte_counts[0] > 0 || !ARE_PROBES_ENABLED);
    assert!(2 * byte_counts[1] <= 3 * byte_counts[0], "the calls accessed {byte_counts:?} bytes");
}

#[test]
fn calls_cost_the_same_for_many_links() {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation, 2, 4000).await;
        let (session, mut byte_counts) = (Session::open(&cluster, 0), Vec::new());
        for link_count in [20, 1000] {
            let directory = session.make_directory(ROOT, &link_count.to_string()).await.unwrap();
            let file = session.create_file(directory, "0", "").await.unwrap();
            for index in 1..link_count {
                session.link(file, directory, &index.to_string()).await.unwrap();
            }
            session.create_file(ROOT, "other", "").await.unwrap();
            let calls = async {
                assert_eq!(session.link(file, directory, "new").await.unwrap().link_count, link_count + 1);
                session.rename((directory, "7"), (directory, "moved")).await.unwrap();
                session.rename((directory, "8"), (ROOT, "other")).await.unwrap();
                for (parent, name) in [(directory, "0"), (directory, "1"), (directory, "9"), (ROOT, "other")] {
                    session.remove(parent, name, false).await.unwrap();
                }
                session.write_file(file, "text").await.unwrap();
                assert_eq!(session.set_mode(file, 0o600).await.unwrap().link_count, link_count - 3);
            };
            byte_counts.push(count_record_bytes(&cluster, calls).await);
        }
        assert_constant(&byte_counts);
        assert_valid(&cluster).await;
    });
}

#[test]
fn calls_cost_the_same_for_many_versions() {
    Simulation::run(2, async |simulation| {
        let cluster = start_cluster(simulation, 2, 4000).await;
        let (session, mut byte_counts) = (Session::open(&cluster, 0), Vec::new());
        for version_count in [12, 100] {
            let directory = session.make_directory(ROOT, &version_count.to_string()).await.unwrap();
            let file = session.create_file(directory, "file", "").await.unwrap();
            merge_sites(&cluster).await;
            add_versions(&cluster, file, version_count).await;
            session.link(file, directory, "removed").await.unwrap();
            session.remove(directory, "removed", false).await.unwrap();
            let entries = session.list_directory(directory).await.unwrap();
            assert_eq!(entries.len(), version_count + 1);
            let calls = async {
                session.open_file(entries.iter().find(|entry| entry.inode != file).unwrap().inode).await.unwrap();
                session.write_file(file, "one").await.unwrap();
                session.write_file(file, "two").await.unwrap();
                session.set_mode(file, 0o600).await.unwrap();
                session.link(file, directory, "link").await.unwrap();
                session.rename((directory, "link"), (directory, "moved")).await.unwrap();
            };
            byte_counts.push(count_record_bytes(&cluster, calls).await);
        }
        assert_constant(&byte_counts);
        assert_valid(&cluster).await;
    });
}

async fn run_random_call(simulation: &Simulation, session: &Session, directories: &[Inode]) -> Result<(), Error> {
    let generate_below = |limit: usize| simulation.generate_random_below(limit as u64) as usize;
    let [parent, target_parent] = [(); 2].map(|()| directories[generate_below(directories.len())]);
    let mut entries = session.list_directory(parent).await?;
    // A call on a copy takes it out of its record.
    let includes_copies = generate_below(10) == 0;
    entries.retain(|entry| includes_copies || !to_text(&entry.name).contains("conflict"));
    entries.sort_by_key(|entry| (entry.name.len(), entry.name.clone()));
    // The shortest names are those of the first links.
    let limit = if generate_below(3) == 0 { entries.len().min(2) } else { entries.len() };
    let Some(entry) = entries.get(generate_below(limit.max(1))) else { return Ok(()) };
    let (name, target_name) = (to_text(&entry.name), generate_below(40).to_string());
    match generate_below(10) {
        0..3 => session.link(entry.inode, target_parent, &target_name).await.map(drop),
        3..5 => session.rename((parent, &name), (target_parent, &target_name)).await,
        5..7 => session.remove(parent, &name, false).await,
        7 => session.set_mode(entry.inode, 0o600 + generate_below(2) as u16).await.map(drop),
        _ => {
            session.write_file(entry.inode, &format!("first {}", generate_below(30))).await?;
            Ok(())
        }
    }
}

#[test]
fn races_on_partial_records_converge_to_valid_trees() {
    for seed in select_seeds(0..6) {
        Simulation::run(seed, async |simulation| {
            let cluster = start_cluster(simulation, 3, 4000).await;
            let sessions = [0, 1, 2].map(|site_index| Session::open(&cluster, site_index));
            let mut directories = Vec::new();
            for name in ["a", "b"] {
                let directory = sessions[0].make_directory(ROOT, name).await.unwrap();
                let file = sessions[0].create_file(directory, "0", "").await.unwrap();
                for index in 1..14 {
                    sessions[0].link(file, directory, &index.to_string()).await.unwrap();
                }
                merge_sites(&cluster).await;
                add_versions(&cluster, file, 10).await;
                directories.push(directory);
            }
            for _ in 0..8 {
                isolate_sites(simulation);
                for index in 0..=simulation.generate_random_below(24) as usize {
                    let result = run_random_call(simulation, &sessions[index % 3], &directories).await;
                    assert!(matches!(result, Ok(()) | Err(Error::AlreadyExists)), "{result:?}");
                }
                merge_sites(&cluster).await;
                assert_valid(&cluster).await;
            }
            // Each site unlinks half of the names, so a merge removes the last links.
            isolate_sites(simulation);
            for &directory in &directories {
                for (index, entry) in sessions[2].list_directory(directory).await.unwrap().iter().enumerate() {
                    sessions[index % 2].remove(directory, &to_text(&entry.name), false).await.unwrap();
                }
            }
            merge_sites(&cluster).await;
            assert_valid(&cluster).await;
            for (directory, name) in directories.into_iter().zip(["a", "b"]) {
                for entry in sessions[2].list_directory(directory).await.unwrap() {
                    sessions[2].remove(directory, &to_text(&entry.name), false).await.unwrap();
                }
                sessions[2].remove(ROOT, name, true).await.unwrap();
            }
            merge_sites(&cluster).await;
            assert_collected(&cluster).await;
            assert_valid(&cluster).await;
        });
    }
}
