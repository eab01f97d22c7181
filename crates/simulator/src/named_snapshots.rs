//! Creates, reads and deletes manual snapshots during the faults. Each must be a valid tree, never change, and reach every site.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use pandofs_admin::{AdminClient, TreeFile};
use pandofs_chunks::Manifest;
use pandofs_client::{Client, Credentials, Error, NamespaceError};
use pandofs_protocol::{Attributes, FileKind, Snapshot, SnapshotStatus, Xattrs};
use pandofs_runtime::probe;
use pandofs_server::SimulatedCluster;
use pandofs_transport::SiteId;

use crate::random::Random;
use crate::scenario::{Scenario, SiteChange};

const MAX_STEP_INTERVAL: Duration = Duration::from_secs(2);

/// The attributes, manifest and extended attributes of each path.
type Tree = BTreeMap<Vec<Bytes>, (Attributes, (Bytes, Xattrs))>;

pub struct SnapshotChecker<'a> {
    cluster: &'a SimulatedCluster,
    scenario: &'a Scenario,
    /// The ids of the snapshots whose creation has succeeded.
    created_ids: RefCell<BTreeSet<u64>>,
    /// Those that a site with full disks has refused. No site may have them.
    refused_names: RefCell<BTreeSet<String>>,
    /// Those whose deletion has started, each with whether it has succeeded.
    deletions: RefCell<BTreeMap<u64, bool>>,
    /// The result of the first read, by site and id.
    trees: RefCell<BTreeMap<(SiteId, u64), Tree>>,
}

impl<'a> SnapshotChecker<'a> {
    pub fn new(cluster: &'a SimulatedCluster, scenario: &'a Scenario) -> Self {
        let (created_ids, refused_names, deletions, trees) = Default::default();
        Self { cluster, scenario, created_ids, refused_names, deletions, trees }
    }

    fn create_client(&self, site: SiteId) -> AdminClient {
        AdminClient::new(&Client::new(self.cluster.create_client_router(site, true), site, Credentials::ROOT))
    }

    /// Starts steps at each site until `end_time`.
    pub async fn run_steps(&self, end_time: Duration) {
        let simulation = &self.cluster.simulation;
        let run_site = async |site| {
            let client = self.create_client(site);
            while let delay = simulation.generate_duration(MAX_STEP_INTERVAL)
                && simulation.get_time() + delay < end_time
            {
                simulation.sleep(delay).await;
                match self.run_step(&client).await {
                    Err(error @ (Error::Namespace(_) | Error::UnexpectedReply)) => panic!("{site:?}: {error:?}"),
                    Err(Error::OutcomeUnknown { .. }) => probe!("simulator.outcome_unknown"),
                    _ => {}
                }
            }
        };
        join_all(self.scenario.list_lasting_sites().filter(|_| self.scenario.takes_snapshots).map(run_site)).await;
    }

    async fn run_step(&self, client: &AdminClient) -> Result<(), Error> {
        let (simulation, snapshots) = (&self.cluster.simulation, client.list_snapshots().await?);
        let snapshot = if snapshots.is_empty() || simulation.generate_bool(40) {
            let name = simulation.get_time().as_nanos().to_string();
            let snapshot = match client.create_snapshot(&name, None).await {
                Err(Error::Namespace(NamespaceError::MetadataDiskFull)) => {
                    self.refused_names.borrow_mut().insert(name);
                    return Ok(());
                }
                result => result?,
            };
            self.created_ids.borrow_mut().insert(snapshot.definition.id);
            snapshot
        } else {
            snapshots[simulation.generate_index(snapshots.len())].clone()
        };
        let id = snapshot.definition.id;
        match self.check_tree(client, &snapshot).await {
            Err(Error::Namespace(NamespaceError::StaleInode)) if self.deletions.borrow().contains_key(&id) => {}
            result => drop(result?),
        }
        probe!("simulator.named_snapshot_read_during_faults");
        if simulation.generate_bool(20) {
            self.deletions.borrow_mut().entry(id).or_default();
            client.delete_snapshot(&snapshot).await?;
            self.deletions.borrow_mut().insert(id, true);
        }
        Ok(())
    }

    async fn check_tree(&self, client: &AdminClient, snapshot: &Snapshot) -> Result<Tree, Error> {
        let (tree, key) = (read_tree(client, snapshot).await?, (client.get_site(), snapshot.definition.id));
        check_link_counts(&tree, snapshot);
        let trees = &mut *self.trees.borrow_mut();
        assert_eq!(*trees.entry(key).or_insert_with(|| tree.clone()), tree, "{snapshot:?} has changed at {:?}", key.0);
        Ok(tree)
    }

    /// Call after `sync`, while each site is cut off from the others.
    pub async fn check_final_snapshots(&self) {
        let check_site = async |site| {
            let client = self.create_client(site);
            let statuses = client.list_snapshot_statuses().await.expect("the site is available");
            let ids = BTreeSet::from_iter(statuses.iter().map(|status| status.snapshot.definition.id));
            let (created_ids, deletions) = (self.created_ids.borrow().clone(), self.deletions.borrow().clone());
            assert!(
                created_ids.iter().all(|id| ids.contains(id) || deletions.contains_key(id)),
                "{site:?} lacks a snapshot"
            );
            assert!(ids.iter().all(|id| deletions.get(id) != Some(&true)), "{site:?} has a deleted snapshot");
            for SnapshotStatus { snapshot, is_complete, .. } in statuses {
                assert!(!self.refused_names.borrow().contains(&snapshot.definition.name), "{snapshot:?} was refused");
                let tree = self.check_tree(&client, &snapshot).await.expect("the site is available");
                let is_site_lost = self.scenario.site_change == Some(SiteChange::Loss);
                assert!(is_complete || is_site_lost, "{snapshot:?} is incomplete at {site:?} after `sync`");
                let files = tree.into_iter().filter(|(_, (each, _))| is_complete && each.kind == FileKind::Regular);
                for (path, (_, (content, _))) in files {
                    let manifest = Manifest::decode(content).expect("a stored manifest is well-formed");
                    let result = client.get_chunk_client().read_range(&manifest, 0, usize::MAX).await;
                    assert!(result.is_ok(), "{site:?} lacks the data of {path:?} in {snapshot:?}: {result:?}");
                }
            }
        };
        join_all(self.scenario.list_lasting_sites().filter(|_| self.scenario.takes_snapshots).map(check_site)).await;
    }
}

/// Panics if a directory has two paths, which includes a cycle.
async fn read_tree(client: &AdminClient, snapshot: &Snapshot) -> Result<Tree, Error> {
    let root = client.find_tree_file(Some(snapshot), &[]).await?.expect("a snapshot has a root");
    let (mut tree, mut level, mut directories) = (Tree::new(), vec![(Vec::new(), root)], BTreeSet::new());
    while !level.is_empty() {
        let get_contents = |file: &TreeFile| file.contents.clone().expect("root may read each file");
        tree.extend(level.iter().map(|(path, file)| (path.clone(), (file.attributes, get_contents(file)))));
        level.retain(|(_, file)| file.attributes.kind == FileKind::Directory);
        for (path, directory) in &level {
            assert!(directories.insert(directory.attributes.inode), "{path:?} is a second path in {snapshot:?}");
        }
        let listings = join_all(level.iter().map(|(_, directory)| client.list_children(directory))).await;
        for ((path, _), children) in std::mem::take(&mut level).into_iter().zip(listings) {
            level.extend(children?.into_iter().map(|(name, file)| ([&path[..], &[name]].concat(), file)));
        }
    }
    Ok(tree)
}

fn check_link_counts(tree: &Tree, snapshot: &Snapshot) {
    let mut name_counts = BTreeMap::<_, u32>::new();
    for (attributes, _) in tree.values().filter(|(each, _)| each.kind != FileKind::Directory) {
        *name_counts.entry(attributes.inode).or_default() += 1;
    }
    for (path, (attributes, _)) in tree.iter().filter(|(_, (each, _))| each.kind != FileKind::Directory) {
        assert_eq!(attributes.link_count, name_counts[&attributes.inode], "the link count of {path:?} in {snapshot:?}");
    }
}
