//! Random concurrent calls on few names, while sites are partitioned and nodes restart.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_fsck::check_cluster;
use pandofs_protocol::{
    AttributeChanges, ConflictKind, DirectoryEntry, Error, FileKind, FileTime, Inode, Refusal, TimeUpdate,
};
use pandofs_runtime_sim::{Simulation, select_seeds};
use pandofs_server::SimulatedCluster;
use pandofs_transport::SiteId;

use crate::collection::assert_collected;
use crate::session::{Session, to_text};
use crate::tree::{read_common_tree, read_tree};
use crate::{isolate_sites, merge_sites, start_cluster};

const DURATION: Duration = Duration::from_secs(12);
const COLLECTION_TIME: Duration = Duration::from_secs(10);

struct Actor<'a> {
    simulation: &'a Simulation,
    /// The longest pause between two calls, in milliseconds. With long pauses, collection runs between races.
    max_pause: usize,
    session: Session,
}

impl Actor<'_> {
    fn generate_below(&self, limit: usize) -> usize {
        self.simulation.generate_random_below(limit as u64) as usize
    }

    /// A directory and, unless it is empty, one of its entries.
    async fn choose_entry(&self) -> Result<(Inode, Option<DirectoryEntry>), Error> {
        let mut directory = Inode::ROOT;
        loop {
            let entries = self.session.list_directory(directory).await?;
            match entries.get(self.generate_below(entries.len().max(1))) {
                Some(entry) if entry.kind == FileKind::Directory && self.generate_below(3) > 0 => {
                    directory = entry.inode
                }
                entry => return Ok((directory, entry.cloned())),
            }
        }
    }

    async fn choose_target(&self) -> Result<(Inode, String), Error> {
        let (parent, entry) = self.choose_entry().await?;
        let existing_name = entry.filter(|_| self.generate_below(4) == 0).map(|entry| to_text(&entry.name));
        Ok((parent, existing_name.unwrap_or_else(|| ["a", "b", "c", "d"][self.generate_below(4)].to_string())))
    }

    async fn remove_recursively(&self, parent: Inode, entry: &DirectoryEntry) -> Result<(), Error> {
        let is_directory = entry.kind == FileKind::Directory;
        if is_directory {
            for child in self.session.list_directory(entry.inode).await? {
                Box::pin(self.remove_recursively(entry.inode, &child)).await?;
            }
        }
        self.session.remove(parent, &to_text(&entry.name), is_directory).await
    }

    async fn run_call(&self) -> Result<(), Error> {
        let (session, text) = (&self.session, self.generate_below(5).to_string());
        let ((parent, entry), (target_parent, target_name)) = (self.choose_entry().await?, self.choose_target().await?);
        match (self.generate_below(20), entry) {
            (0..4, _) | (_, None) => session.create_file(target_parent, &target_name, &text).await.map(drop),
            (4..8, _) => session.make_directory(target_parent, &target_name).await.map(drop),
            (8..11, Some(entry)) => {
                let base = session.open_file(entry.inode).await?.content.version;
                match session.commit(entry.inode, base, &text).await {
                    Err(Refusal::Failed(error)) => Err(error),
                    // Another session can have changed or deleted the file.
                    Ok(_) | Err(Refusal::Fenced | Refusal::Deleted(_)) => Ok(()),
                }
            }
            (11..16, Some(entry)) => {
                session.rename((parent, &to_text(&entry.name)), (target_parent, &target_name)).await
            }
            (16, Some(entry)) => session.link(entry.inode, target_parent, &target_name).await.map(drop),
            (17, Some(entry)) => {
                let mtime =
                    Some(TimeUpdate::At(FileTime { seconds: self.generate_below(1000) as i64, nanoseconds: 0 }));
                let changes =
                    AttributeChanges { mode: Some(self.generate_below(0o1000) as u16), mtime, ..Default::default() };
                session.set_attributes(entry.inode, changes).await.map(drop)
            }
            (_, Some(entry)) => self.remove_recursively(parent, &entry).await,
        }
    }

    async fn run_calls(&self, deadline: Duration) -> usize {
        let mut success_count = 0;
        while self.simulation.get_time() < deadline {
            match self.run_call().await {
                Ok(()) => success_count += 1,
                Err(error) => assert_ne!(error.to_errno(), Error::Inconsistent.to_errno(), "{error}"),
            }
            self.simulation.sleep(Duration::from_millis(self.generate_below(self.max_pause) as u64)).await;
        }
        success_count
    }
}

async fn inject_faults(cluster: &SimulatedCluster, deadline: Duration) {
    let (simulation, nodes) = (&cluster.simulation, cluster.list_nodes());
    while simulation.get_time() < deadline {
        match simulation.generate_random_below(6) {
            0 => isolate_sites(simulation),
            1 => simulation.partition_sites(&[&[SiteId(0)], &[SiteId(1), SiteId(2)]]),
            2 => {
                let node = nodes[simulation.generate_random_below(nodes.len() as u64) as usize];
                cluster.kill_node_with_power_loss(node);
                cluster.restart_node(node);
            }
            _ => simulation.heal_network(),
        }
        simulation.sleep(Duration::from_millis(simulation.generate_random_below(2000))).await;
    }
}

/// Returns the kinds of the conflicts in the converged tree.
async fn run_history(simulation: &Simulation, split_threshold: u64, slowdown: u32) -> Vec<ConflictKind> {
    let cluster = start_cluster(simulation, 3, split_threshold).await;
    let deadline = simulation.get_time() + DURATION * slowdown;
    let max_pause = 150 * slowdown as usize;
    let actors = Vec::from_iter((0..6).map(|index| Actor {
        simulation,
        max_pause,
        session: Session::open(&cluster, index % 3),
    }));
    let calls = join_all(actors.iter().map(|actor| actor.run_calls(deadline)));
    let (success_counts, ()) = join(calls, inject_faults(&cluster, deadline)).await;
    assert!(success_counts.iter().sum::<usize>() > 50);
    merge_sites(&cluster).await;
    let tree = read_tree(&actors[0].session).await;
    simulation.sleep(COLLECTION_TIME).await;
    assert_eq!(read_common_tree(&cluster).await, tree, "collection changed the tree");
    assert_eq!(Vec::from_iter(check_cluster(&cluster.administrator).await.list_problems()), [""; 0]);
    let conflicts = actors[0].session.list_conflicts().await;

    // Removal succeeds only if the counts in the headers are right, and must not promote or hide anything.
    for entry in actors[0].session.list_directory(Inode::ROOT).await.unwrap() {
        actors[0].remove_recursively(Inode::ROOT, &entry).await.unwrap();
    }
    merge_sites(&cluster).await;
    assert_eq!(Vec::from_iter(read_common_tree(&cluster).await.keys()), [""]);
    assert_collected(&cluster).await;
    conflicts.iter().map(|conflict| conflict.kind).collect()
}

#[test]
fn random_histories_converge_to_one_valid_tree() {
    let mut kinds = BTreeSet::new();
    for seed in select_seeds(0..18) {
        println!("seed {seed}");
        let split_threshold = [2, 6, 4000][seed as usize % 3];
        let slowdown = [1, 5][seed as usize % 2];
        kinds
            .extend(Simulation::run(seed, async |simulation| run_history(simulation, split_threshold, slowdown).await));
    }
    let expected = BTreeSet::from([ConflictKind::NameClash, ConflictKind::ConcurrentWrite, ConflictKind::Revived]);
    assert!(kinds.is_superset(&expected), "the histories caused only {kinds:?}");
}
