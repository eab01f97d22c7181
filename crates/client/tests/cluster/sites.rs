//! Sites named p, q, r, s and t, driven by the commands of `tests/scenarios.txt`.

use std::rc::Rc;

use pandofs_client::{Client, Credentials, Error, FileKind, Inode, NamespaceError};
use pandofs_crdt::testing::{Command, mask_suffix_ids, parse_command};
use pandofs_fsck::check_cluster;
use pandofs_runtime_sim::{Simulation, select_seeds};
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, SiteId};

use crate::fixture::{list_names, rename_path};

pub const P: SiteId = SiteId(0);
pub const Q: SiteId = SiteId(1);
pub const R: SiteId = SiteId(2);

pub struct Sites {
    pub cluster: Rc<SimulatedCluster>,
    pub simulation: Simulation,
    clients: Vec<Client>,
}

pub fn run_on_sites(site_count: usize, test: impl AsyncFn(Sites)) {
    for seed in select_seeds(1..2) {
        Simulation::run(seed, async |simulation| {
            let layout = Layout::create_uniform(&["p", "q", "r", "s", "t"][..site_count], 3, 4);
            let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
            let create_client = |site| Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT);
            let clients = cluster.layout.list_sites().map(create_client).collect();
            test(Sites { cluster, simulation: simulation.clone(), clients }).await;
        });
    }
}

impl Sites {
    pub fn get_client(&self, site: SiteId) -> &Client {
        &self.clients[site.to_index()]
    }

    /// Runs commands that are separated by semicolons. Paths are not masked.
    pub async fn run_script(&self, site: SiteId, script: &str) {
        for text in script.split(';') {
            let result = run_command(self.get_client(site), parse_command(text).unwrap()).await;
            result.unwrap_or_else(|error| panic!("{text:?} at {site:?}: {error}"));
        }
    }

    /// Waits for replication, and then cuts every site off from all others.
    pub async fn isolate_sites(&self) {
        self.cluster.wait_for_replication().await;
        let groups = Vec::from_iter(self.cluster.layout.list_sites().map(|site| [site]));
        self.simulation.partition_sites(&Vec::from_iter(groups.iter().map(|group| &group[..])));
    }

    /// The sorted `path/` and `path=content` items, with masked suffixes, separated by spaces.
    pub async fn read_tree(&self, site: SiteId) -> String {
        let (client, mut items, mut directories) = (self.get_client(site), Vec::new(), vec![String::new()]);
        while let Some(prefix) = directories.pop() {
            for entry in client.list_directory(client.resolve_path(prefix.as_bytes()).await.unwrap()).await.unwrap() {
                let path = format!("{prefix}{}", entry.name.escape_ascii());
                if entry.kind == FileKind::Directory {
                    items.push(format!("{}/", mask_suffix_ids(&path)));
                    directories.push(path + "/");
                } else {
                    let content = client.read_file(path.as_bytes()).await.unwrap();
                    items.push(format!("{}={}", mask_suffix_ids(&path), content.escape_ascii()));
                }
            }
        }
        items.sort();
        items.join(" ")
    }

    /// Heals the network, and returns the tree after checking that it is valid and equal at all sites.
    pub async fn merge_sites(&self) -> String {
        self.simulation.heal_network();
        self.cluster.wait_for_replication().await;
        let report = check_cluster(&self.cluster.administrator).await;
        assert!(report.is_clean() && report.are_digests_equal(), "{report:#?}");
        let tree = self.read_tree(P).await;
        for site in self.cluster.layout.list_sites().skip(1) {
            assert_eq!(self.read_tree(site).await, tree, "{site:?}");
        }
        tree
    }

    /// The conflicts, which must be equal at all sites.
    pub async fn list_conflicts(&self) -> Vec<String> {
        let conflicts = describe_conflicts(self.get_client(P), Inode::ROOT).await;
        for client in &self.clients[1..] {
            assert_eq!(describe_conflicts(client, Inode::ROOT).await, conflicts, "{:?}", client.get_site());
        }
        conflicts
    }

    /// The only name in the root that starts with `prefix`.
    pub async fn find_name(&self, prefix: &str) -> String {
        let mut names = list_names(self.get_client(P), Inode::ROOT).await;
        names.retain(|name| name.starts_with(prefix));
        assert_eq!(names.len(), 1, "{names:?}");
        names.remove(0)
    }
}

/// `KIND PATH SITE INTENDED_PATH` for each conflict, with `-` for a missing value.
pub async fn describe_conflicts(client: &Client, directory: Inode) -> Vec<String> {
    let conflicts = client.list_conflicts(directory).await.unwrap();
    let format_path = |path: &[u8]| mask_suffix_ids(&path.escape_ascii().to_string());
    Vec::from_iter(conflicts.iter().map(|each| {
        let (site_name, intended_path) = (each.site_name.as_deref(), each.intended_path.as_deref());
        let (path, intended_path) = (format_path(&each.path), format_path(intended_path.unwrap_or(b"-")));
        format!("{:?} {path} {} {intended_path}", each.kind, site_name.unwrap_or("-"))
    }))
}

async fn run_command(client: &Client, command: Command) -> Result<(), Error> {
    match command {
        Command::MakeDirectory { path, mode } => client.create_directories(path.as_bytes(), mode).await.map(drop),
        Command::MakeFileset { path } => {
            let (parent, name) = client.resolve_parent(path.as_bytes()).await?;
            client.create_fileset(parent, name, 0o755).await.map(drop)
        }
        Command::Pull { .. } => unreachable!("a pull is no call"),
        Command::Create { path, content } | Command::Write { path, content } => {
            client.write_file(path.as_bytes(), content.as_bytes()).await
        }
        Command::Remove { path } => {
            let (parent, name) = client.resolve_parent(path.as_bytes()).await?;
            match client.remove_file(parent, name).await {
                Err(Error::Namespace(NamespaceError::IsDirectory)) => client.remove_directory(parent, name).await,
                result => result,
            }
        }
        Command::Rename { source, target } => {
            rename_path(client, &source, &target).await;
            Ok(())
        }
        Command::Link { source, target } => {
            let (parent, name) = client.resolve_parent(target.as_bytes()).await?;
            client.create_link(client.resolve_path(source.as_bytes()).await?, parent, name).await.map(drop)
        }
    }
}
