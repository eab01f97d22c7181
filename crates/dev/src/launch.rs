//! Starting a local cluster: the emulator, then the cluster file with its ports, the nodes, and the mounts.
//!
//! Each process is recorded in the state before it is waited for, so `dev down` finds it after an interrupted start.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use pandofs_cluster_config::{CLUSTER_FILE_NAME, ClusterConfig, ClusterDirectory, NodeConfig, SiteConfig, Tuning};
use pandofs_transport::{NodeId, Plane, SiteId};

use crate::UsageError;
use crate::added_sites::import_added_sites;
use crate::cluster::stop_cluster;
use crate::mount::{MountProcess, unmount};
use crate::ports::to_loopback_address;
use crate::process::{Process, Startup};
use crate::readiness::{STARTUP_TIMEOUT, create_new_sites, wait_for_leaders, wait_for_nodes};
use crate::settings::{Settings, SettingsRequest};
use crate::state::{ClusterSummary, STATE_FILE_NAME, State, get_log_path, get_mount_point, lock_directory};
use crate::wan::{Request, send_request};

/// What a new cluster creates, apart from its logs and its lock.
const CREATED_NAMES: [&str; 7] =
    [CLUSTER_FILE_NAME, "certificates", "data", "mounts", "wan.sock", "cluster.json", STATE_FILE_NAME];

pub(crate) struct Launcher<'a> {
    pub directory: &'a Path,
    pub executable: &'a Path,
    pub state: &'a mut State,
}

/// Creates or resumes the cluster in `directory`, running each process from the `pandofs` binary `executable`. If the
/// cluster is running, this starts its missing nodes and mounts. Returns once every shard has a leader and the mounts
/// work.
pub fn start_cluster(directory: &Path, executable: &Path, request: &SettingsRequest) -> Result<ClusterSummary> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create the directory {directory:?}"))?;
    let directory = &directory.canonicalize()?;
    if directory.to_str().is_none() {
        return Err(UsageError(format!("{directory:?} is not UTF-8, so cluster.json could not name it")).into());
    }
    let _lock = lock_directory(directory)?;
    let is_new = !directory.join(STATE_FILE_NAME).exists();
    let mut state = if is_new { create_state(directory, request)? } else { State::load(directory)? };
    let was_running = state.emulator.as_ref().is_some_and(Process::is_running);
    state.settings = request.apply_to_stored(&state.settings, was_running)?;

    let mut launcher = Launcher { directory, executable, state: &mut state };
    let result = launcher.start_processes(was_running);
    if result.is_err()
        && !was_running
        && let Err(error) = undo_start(directory, &mut state, is_new)
    {
        tracing::error!("cannot clean up after the failed start: {error:#}");
    }
    result.map(|()| state.to_summary(directory))
}

fn create_state(directory: &Path, request: &SettingsRequest) -> Result<State, UsageError> {
    match CREATED_NAMES.iter().find(|name| directory.join(name).symlink_metadata().is_ok()) {
        Some(name) => Err(UsageError(format!(
            "{directory:?} already contains {name:?}, which `pandofs dev up` did not create; use another directory"
        ))),
        None => Ok(State::new(request.apply_to(&Settings::default()))),
    }
}

/// A cluster that never came up holds no data, and is removed so that the next attempt may have another shape.
fn undo_start(directory: &Path, state: &mut State, is_new: bool) -> Result<()> {
    stop_cluster(directory, state)?;
    for path in CREATED_NAMES.map(|name| directory.join(name)).iter().filter(|path| is_new && path.exists()) {
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
    }
    Ok(())
}

impl Launcher<'_> {
    fn start_processes(&mut self, is_running: bool) -> Result<()> {
        fs::create_dir_all(self.directory.join("logs"))?;
        if !is_running {
            // Processes that outlived their emulator use ports that are no longer reserved.
            stop_cluster(self.directory, self.state)?;
            self.start_emulator()?;
        }
        let cluster = self.write_cluster_file()?;
        let layout = cluster.get_layout();
        let nodes: Vec<_> = layout.list_sites().flat_map(|site| self.state.list_nodes(site)).collect();
        tracing::info!(target: "progress", "starting {} nodes", nodes.len());
        let mut startups = self.spawn_nodes(&nodes)?;
        let sites = create_new_sites(&cluster, &startups)?;
        startups.retain(|(node, _)| sites.contains(&node.site));
        // Until every replica votes, the cluster does not tolerate the loss of a node.
        wait_for_nodes(&cluster, &startups, |status| status.consensus.groups.iter().all(|group| group.is_voter))?;
        import_added_sites(&cluster, &sites)?;
        tracing::info!(target: "progress", "waiting for the leaders");
        wait_for_leaders(&cluster, &sites)?;
        tracing::info!(target: "progress", "mounting");
        self.start_mounts(&cluster, &sites)
    }

    fn start_emulator(&mut self) -> Result<()> {
        let mut command = Command::new(self.executable);
        command.args(["dev", "wan"]).arg(self.directory);
        let startup = Startup::spawn("the WAN emulator".into(), &mut command, &get_log_path(self.directory, "wan"))?;
        self.state.emulator = Some(startup.process.clone());
        self.state.save(self.directory)?;
        startup.wait_until(STARTUP_TIMEOUT, || send_request(self.directory, &Request::GetPorts).is_ok())
    }

    /// An existing cluster file keeps everything but its addresses.
    fn write_cluster_file(&mut self) -> Result<ClusterDirectory> {
        self.state.ports = send_request(self.directory, &Request::GetPorts).context("cannot reach the WAN emulator")?;
        let layout = self.state.settings.to_layout();
        let sites = layout.list_sites().map(|site| self.create_site_config(site)).collect();
        if !self.directory.join(CLUSTER_FILE_NAME).exists() {
            let config = ClusterConfig {
                data_shard_count: layout.data_shard_count,
                event_loop_count: layout.event_loop_count,
                tuning: Tuning { scheduled_snapshots: false, ..Tuning::default() },
                ..ClusterConfig::new(sites)
            };
            return Ok(ClusterDirectory::initialize(self.directory, &config)?);
        }
        let mut cluster = ClusterDirectory::load(self.directory)?;
        let mut config = ClusterConfig { sites, ..cluster.get_config().clone() };
        for node_config in config.added_nodes.values_mut().flatten() {
            if let Some(&node) = self
                .state
                .added_nodes
                .iter()
                .find(|&&node| self.state.settings.format_node_name(node) == node_config.name)
            {
                *node_config = self.create_node_config(node);
            }
        }
        cluster.replace_config(&config)?;
        Ok(cluster)
    }

    fn create_site_config(&self, site: SiteId) -> SiteConfig {
        let layout = self.state.settings.to_layout();
        SiteConfig {
            name: layout.get_site_name(site).into(),
            gateway: Some(to_loopback_address(self.state.ports[site.to_index()]).to_string()),
            is_added: layout.is_added_site(site),
            nodes: layout.list_nodes(site).map(|node| self.create_node_config(node)).collect(),
        }
    }

    pub fn create_node_config(&self, node: NodeId) -> NodeConfig {
        NodeConfig {
            name: self.state.settings.format_node_name(node),
            address: to_loopback_address(self.get_port(node, Plane::Metadata)).to_string(),
            data_address: to_loopback_address(self.get_port(node, Plane::Data)).to_string(),
            data_directory: None,
            chunk_directories: Vec::new(),
            rack: self.state.settings.format_rack_name(node),
            reuses_addresses: false,
        }
    }

    fn get_port(&self, node: NodeId, plane: Plane) -> u16 {
        self.state.ports[self.state.settings.find_port_index(node, plane).expect("node is in the layout")]
    }

    /// Starts those of `nodes` that are not running.
    pub fn spawn_nodes(&mut self, nodes: &[NodeId]) -> Result<Vec<(NodeId, Startup)>> {
        let mut startups = Vec::new();
        let result = nodes.iter().try_for_each(|&node| {
            let name = &self.state.settings.format_node_name(node);
            if !self.state.nodes.get(name).is_some_and(Process::is_running) {
                startups.push((node, self.spawn_node(name)?));
            }
            anyhow::Ok(())
        });
        self.state.save(self.directory).and(result)?;
        Ok(startups)
    }

    fn spawn_node(&mut self, name: &str) -> Result<Startup> {
        let mut command = Command::new(self.executable);
        command.args(["server", "--node", name, "--cluster"]).arg(self.directory);
        let startup = Startup::spawn(format!("node {name}"), &mut command, &get_log_path(self.directory, name))?;
        self.state.nodes.insert(name.into(), startup.process.clone());
        Ok(startup)
    }

    fn start_mounts(&mut self, cluster: &ClusterDirectory, sites: &[SiteId]) -> Result<()> {
        let (layout, mut mounts) = (cluster.get_layout(), Vec::new());
        for &site in sites {
            for name in self.state.list_mount_names(site) {
                if !self.state.mounts.get(&name).is_some_and(Process::is_running) {
                    mounts.push(self.spawn_mount(layout.get_site_name(site), name)?);
                }
            }
        }
        mounts.iter().try_for_each(|mount| mount.wait_until_ready(STARTUP_TIMEOUT))
    }

    fn spawn_mount(&mut self, site_name: &str, name: String) -> Result<MountProcess> {
        let mount_point = get_mount_point(self.directory, &name);
        unmount(&mount_point)?;
        fs::create_dir_all(&mount_point).with_context(|| format!("cannot create {mount_point:?}"))?;
        let log_path = get_log_path(self.directory, &format!("mount-{name}"));
        let arguments = self.state.settings.mount_arguments.iter().map(String::as_str);
        let options = Vec::from_iter(["--site", site_name].into_iter().chain(arguments));
        let mount = MountProcess::spawn(self.executable, self.directory, &options, &mount_point, &log_path)?;
        self.state.mounts.insert(name, mount.get_process().clone());
        self.state.save(self.directory)?;
        Ok(mount)
    }
}
