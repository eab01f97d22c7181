//! The predecessors that other sites receive with the operations of a job that rewrites a file.
#![cfg(debug_assertions)]

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use pandofs_chunks::{ChunkClient, ChunkEpochs, ChunkOptions};
use pandofs_protocol::{Inode, NewContent, NewFile};
use pandofs_runtime::probe::set_observer;
use pandofs_server::SimulatedCluster;
use pandofs_transport::SiteId;

use crate::merge_sites;
use crate::session::{Session, create_file_call};
use crate::unions::run_test;

const ROOT: Inode = Inode::ROOT;
/// Longer than the rewrite window and the pass that follows it.
const EXPIRY_TIME: Duration = Duration::from_secs(40);

/// Creates a file with chunks at the first site.
async fn create_large_file(cluster: &SimulatedCluster, session: &Session, parent: Inode, name: &str) -> Inode {
    let router = cluster.create_client_router(SiteId(0), true);
    let (runtime, network) = (router.runtime.clone(), router.network.clone());
    let chunks = ChunkClient::new(runtime, network, cluster.layout.clone(), SiteId(0), ChunkOptions::default());
    let manifest = chunks.write_content(&[7; 200_000]).await.unwrap().to_bytes();
    let content = NewContent { manifest, epochs: ChunkEpochs::new(u64::MAX, u64::MAX), ..NewContent::EMPTY };
    session.create(create_file_call(parent, name, NewFile::Regular(content))).await.unwrap().attributes.inode
}

/// `run_job` returns the expected pairs of a file and the file of its predecessor.
fn check_predecessors(
    split_threshold: u64,
    run_job: impl AsyncFnOnce(&SimulatedCluster, [Session; 3]) -> Vec<(Inode, Inode)>,
) {
    run_test(1, split_threshold, async |cluster, sessions| {
        let received = Rc::new(RefCell::new(BTreeMap::new()));
        let observed = received.clone();
        set_observer(Some(Box::new(move |name, value| {
            let pair = value.downcast_ref::<(Inode, Inode)>().filter(|_| name == "namespace.predecessor_received");
            observed.borrow_mut().extend(pair.copied());
        })));
        let expected = run_job(cluster, sessions).await;
        merge_sites(cluster).await;
        set_observer(None);
        assert_eq!(received.take(), BTreeMap::from_iter(expected));
    });
}

#[test]
fn file_that_takes_a_recently_unlinked_path_names_its_last_version_with_chunks() {
    check_predecessors(4000, async |cluster, [p, _, _]| {
        let (other, mut unlinked) = (p.make_directory(ROOT, "other").await.unwrap(), Vec::new());
        for name in ["created", "linked", "renamed", "truncated", "touched", "expired"] {
            let file = create_large_file(cluster, &p, ROOT, name).await;
            if name == "truncated" {
                p.write_file(file, "header").await.unwrap();
            }
            p.remove(ROOT, name, false).await.unwrap();
            unlinked.push(file);
        }
        let touched = p.create_file(ROOT, "touched", "").await.unwrap();
        p.remove(ROOT, "touched", false).await.unwrap();
        let mut files = Vec::new();
        for (parent, name) in
            [(ROOT, "created"), (other, "linked"), (other, "renamed"), (ROOT, "truncated"), (ROOT, "touched")]
        {
            files.push(p.create_file(parent, name, "new").await.unwrap());
        }
        p.link(files[1], ROOT, "linked").await.unwrap();
        p.rename((other, "renamed"), (ROOT, "renamed")).await.unwrap();
        p.create_file(other, "expired", "another path").await.unwrap();
        cluster.simulation.sleep(EXPIRY_TIME).await;
        p.create_file(ROOT, "expired", "new").await.unwrap();
        [(touched, unlinked[4])].into_iter().chain(files.into_iter().zip(unlinked)).collect()
    });
}

#[test]
fn predecessors_survive_the_recreation_and_the_split_of_their_directories() {
    check_predecessors(6, async |cluster, [p, q, _]| {
        let mut parent = q.make_directory(ROOT, "job").await.unwrap();
        let mut directory = q.make_directory(parent, "output").await.unwrap();
        merge_sites(cluster).await;
        let (names, mut generations) = (Vec::from_iter((0..16).map(|index| format!("part-{index}"))), Vec::new());
        for _ in 0..3 {
            let mut files = Vec::new();
            for name in &names {
                files.push(create_large_file(cluster, &p, directory, name).await);
                cluster.simulation.sleep(Duration::from_millis(300)).await;
            }
            generations.push(files);
            assert!(p.get_attributes(directory).await.unwrap().is_split);
            p.rename((ROOT, "job"), (ROOT, "old")).await.unwrap();
            for name in &names {
                p.remove(directory, name, false).await.unwrap();
            }
            p.remove(parent, "output", true).await.unwrap();
            p.remove(ROOT, "old", true).await.unwrap();
            parent = p.make_directory(ROOT, "job").await.unwrap();
            directory = p.make_directory(parent, "output").await.unwrap();
        }
        generations.windows(2).flat_map(|pair| pair[1].iter().copied().zip(pair[0].iter().copied())).collect()
    });
}
