//! `dev.json`, the launcher's record of a local cluster, and `cluster.json`, which is derived from it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pandofs_transport::{NodeId, SiteId};
use serde::{Deserialize, Serialize};

use crate::UsageError;
use crate::process::Process;
use crate::settings::Settings;

pub const STATE_FILE_NAME: &str = "dev.json";
const LOCK_FILE_NAME: &str = "dev.lock";
const SUMMARY_FILE_NAME: &str = "cluster.json";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub struct State {
    format_version: u32,
    pub settings: Settings,
    /// In the order of [`Settings::find_port_index`]. Empty until the emulator has first run.
    pub ports: Vec<u16>,
    /// The nodes from `dev node add`, in order.
    pub added_nodes: Vec<NodeId>,
    pub emulator: Option<Process>,
    /// The last process of each node, by node name.
    pub nodes: BTreeMap<String, Process>,
    /// The last process of each mount, by the file name of its mount point.
    pub mounts: BTreeMap<String, Process>,
}

#[derive(Deserialize)]
struct VersionHeader {
    format_version: u32,
}

/// The content of `cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterSummary {
    pub sites: Vec<SiteSummary>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SiteSummary {
    pub name: String,
    pub mounts: Vec<PathBuf>,
    pub nodes: Vec<NodeSummary>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeSummary {
    pub name: String,
    /// `None` while the node is stopped.
    pub pid: Option<i32>,
    pub data_directory: PathBuf,
}

impl State {
    pub fn new(settings: Settings) -> Self {
        let (nodes, mounts) = Default::default();
        Self {
            format_version: FORMAT_VERSION,
            settings,
            ports: Vec::new(),
            added_nodes: Vec::new(),
            emulator: None,
            nodes,
            mounts,
        }
    }

    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(STATE_FILE_NAME);
        let bytes = match fs::read(&path) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
                let message = format!("{directory:?} holds no local cluster; `pandofs dev up` creates one");
                return Err(UsageError(message).into());
            }
            result => result.with_context(|| format!("cannot read {path:?}"))?,
        };
        let describe_error = || format!("cannot parse {path:?}");
        let VersionHeader { format_version } = serde_json::from_slice(&bytes).with_context(describe_error)?;
        ensure!(
            format_version == FORMAT_VERSION,
            "{path:?} has format_version {format_version}, but this program reads only version {FORMAT_VERSION}"
        );
        serde_json::from_slice(&bytes).with_context(describe_error)
    }

    pub fn save(&self, directory: &Path) -> Result<()> {
        write_json(&directory.join(STATE_FILE_NAME), self)?;
        write_json(&directory.join(SUMMARY_FILE_NAME), &self.to_summary(directory))
    }

    /// The founding and added nodes of `site`.
    pub fn list_nodes(&self, site: SiteId) -> impl Iterator<Item = NodeId> + use<> {
        let added_count = self.added_nodes.iter().filter(|node| node.site == site).count() as u16;
        (0..self.settings.node_count + added_count).map(move |index| NodeId { site, index })
    }

    pub fn list_mount_names(&self, site: SiteId) -> impl Iterator<Item = String> + use<> {
        let site_name = self.settings.get_site_name(site).to_string();
        (0..self.settings.mount_count).map(move |index| format!("{site_name}-{index}"))
    }

    pub fn to_summary(&self, directory: &Path) -> ClusterSummary {
        let summarize_node = |name: String| NodeSummary {
            pid: self.nodes.get(&name).filter(|process| process.is_running()).map(|process| process.pid),
            data_directory: get_data_directory(directory, &name),
            name,
        };
        let layout = self.settings.to_layout();
        let sites = layout.list_sites().zip(layout.sites).map(|(site, site_layout)| SiteSummary {
            name: site_layout.name,
            mounts: self.list_mount_names(site).map(|name| get_mount_point(directory, &name)).collect(),
            nodes: self.list_nodes(site).map(|node| self.settings.format_node_name(node)).map(summarize_node).collect(),
        });
        ClusterSummary { sites: sites.collect() }
    }
}

pub fn get_data_directory(directory: &Path, node_name: &str) -> PathBuf {
    directory.join("data").join(node_name)
}

pub fn get_mount_point(directory: &Path, mount_name: &str) -> PathBuf {
    directory.join("mounts").join(mount_name)
}

pub fn get_log_path(directory: &Path, process_name: &str) -> PathBuf {
    directory.join("logs").join(format!("{process_name}.log"))
}

/// Blocks until no other command is changing the cluster in `directory`. Dropping the file releases the lock.
pub fn lock_directory(directory: &Path) -> Result<File> {
    let path = directory.join(LOCK_FILE_NAME);
    File::create(&path).and_then(|file| file.lock().map(|()| file)).with_context(|| format!("cannot lock {path:?}"))
}

/// Replaces `path` atomically.
fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let temporary_path = path.with_extension("json.new");
    let write = || -> io::Result<()> {
        let mut file = File::create(&temporary_path)?;
        file.write_all((serde_json::to_string_pretty(value)? + "\n").as_bytes())?;
        file.sync_data()?;
        fs::rename(&temporary_path, path)
    };
    write().with_context(|| format!("cannot write {path:?}"))
}
