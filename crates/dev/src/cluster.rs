//! Faults on a local cluster, and stopping it. Every method returns once its effect holds.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use pandofs_cluster_config::ClusterDirectory;
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_transport::{NodeId, NodeState, SiteId};

use crate::UsageError;
use crate::launch::Launcher;
use crate::mount::unmount;
use crate::process::{Process, stop_processes};
use crate::readiness::{STARTUP_TIMEOUT, wait_for_nodes};
use crate::settings::MAX_ADDED_NODE_COUNT;
use crate::state::{ClusterSummary, State, get_data_directory, get_mount_point, lock_directory};
use crate::wan::{Request, send_request};

/// How long a process may take to exit after SIGTERM.
const GRACE_PERIOD: Duration = Duration::from_secs(10);

pub struct DevCluster {
    /// Absolute, and without symbolic links.
    pub(crate) directory: PathBuf,
    site_names: Vec<String>,
}

#[derive(Clone, Copy, Debug)]
pub enum NodeAction<'a> {
    /// SIGKILL.
    Kill,
    /// Runs the node with this `pandofs` executable, unless it is running.
    Start(&'a Path),
    Pause,
    Resume,
    /// Empties the data directory of a stopped node.
    Wipe,
}

impl DevCluster {
    /// Fails with a [`UsageError`] unless `dev up` created `directory`.
    pub fn open(directory: &Path) -> Result<Self> {
        let site_names = State::load(directory)?.settings.to_layout().sites.into_iter().map(|site| site.name).collect();
        Ok(Self { directory: directory.canonicalize()?, site_names })
    }

    pub fn load_summary(&self) -> Result<ClusterSummary> {
        Ok(State::load(&self.directory)?.to_summary(&self.directory))
    }

    /// Replaces the previous partition. The sites that are in no group form one more group.
    pub fn partition_sites(&self, groups: &[Vec<impl AsRef<str>>]) -> Result<()> {
        check_distinct(groups.iter().flatten().map(AsRef::as_ref).collect())?;
        let groups = groups.iter().map(|names| names.iter().map(|name| self.find_site(name.as_ref())).collect());
        self.change_network(&Request::Partition(groups.collect::<Result<_, _>>()?))
    }

    /// Cuts the link between two sites in both directions, until [`Self::heal_network`].
    pub fn cut_link(&self, first_site: &str, second_site: &str) -> Result<()> {
        check_distinct(vec![first_site, second_site])?;
        self.change_network(&Request::Cut(self.find_site(first_site)?, self.find_site(second_site)?))
    }

    /// Ends the partition and all cuts.
    pub fn heal_network(&self) -> Result<()> {
        self.change_network(&Request::Heal)
    }

    pub fn control_node(&self, name: &str, action: NodeAction) -> Result<()> {
        let _lock = lock_directory(&self.directory)?;
        let mut state = State::load(&self.directory)?;
        let cluster = ClusterDirectory::load(&self.directory)?;
        let node = cluster.find_node(name)?;
        let process = state.nodes.get(name).filter(|process| process.is_running()).cloned();
        let require_process = || process.as_ref().with_context(|| format!("node {name} is not running"));
        match action {
            NodeAction::Kill => process.iter().try_for_each(Process::kill)?,
            NodeAction::Start(executable) => {
                ensure!(state.emulator.as_ref().is_some_and(Process::is_running), self.describe_stopped_cluster());
                let is_paused = process.is_some_and(|process| process.is_paused());
                ensure!(!is_paused, "node {name} is paused; `pandofs dev node resume` continues it");
                let mut launcher = Launcher { directory: &self.directory, executable, state: &mut state };
                wait_for_nodes(&cluster, &launcher.spawn_nodes(&[node])?, |_| true)?;
            }
            NodeAction::Pause => require_process()?.apply_signal(Signal::SIGSTOP, Process::is_paused)?,
            NodeAction::Resume => require_process()?.apply_signal(Signal::SIGCONT, |process| !process.is_paused())?,
            NodeAction::Wipe => {
                ensure!(process.is_none(), "node {name} is running; stop it first with `pandofs dev node kill`");
                let path = get_data_directory(&self.directory, name);
                empty_directory(&path).with_context(|| format!("cannot empty {path:?}"))?;
            }
        }
        state.save(&self.directory)
    }

    /// Adds a node to a site, and runs it with `executable`. Returns its name once it is active.
    pub fn add_node(&self, site_name: &str, executable: &Path) -> Result<String> {
        let _lock = lock_directory(&self.directory)?;
        let (mut state, site) = (State::load(&self.directory)?, self.find_site(site_name)?);
        ensure!(state.emulator.as_ref().is_some_and(Process::is_running), self.describe_stopped_cluster());
        let node = NodeId { site, index: state.list_nodes(site).count() as u16 };
        let max_index = state.settings.node_count + MAX_ADDED_NODE_COUNT;
        ensure!(node.index < max_index, "a local cluster can add at most {MAX_ADDED_NODE_COUNT} nodes to a site");

        let mut launcher = Launcher { directory: &self.directory, executable, state: &mut state };
        let (mut cluster, config) =
            (ClusterDirectory::load_exclusive(&self.directory)?, launcher.create_node_config(node));
        let has_expected_index = cluster.append_node(site, &config)? == node;
        ensure!(has_expected_index, "the cluster file has a node of {site_name} that `pandofs dev` did not add");
        run_with_router(&cluster, Identity::Administrator, async |router| {
            router.change_map(site, &config.create_addition(node.index), STARTUP_TIMEOUT).await
        })??;
        launcher.state.added_nodes.push(node);
        wait_for_nodes(&cluster, &launcher.spawn_nodes(&[node])?, |_| true)?;
        run_with_router(&cluster, Identity::Administrator, async |router| {
            let wait_until_active = async {
                let mut map = router.membership.get_map(site);
                while map.find_node(node.index).is_none_or(|record| record.state != NodeState::Active) {
                    map = router.membership.wait_for_newer_map(site, map.version).await;
                }
            };
            router.runtime.run_with_timeout(STARTUP_TIMEOUT, wait_until_active).await
        })?
        .with_context(|| format!("node {} did not become active", config.name))?;
        Ok(config.name)
    }

    /// Stops all processes and unmounts. The data is kept.
    pub fn stop(&self) -> Result<()> {
        let _lock = lock_directory(&self.directory)?;
        stop_cluster(&self.directory, &mut State::load(&self.directory)?)
    }

    fn find_site(&self, name: &str) -> Result<SiteId, UsageError> {
        let names = &self.site_names;
        let index = names.iter().position(|site_name| site_name == name).ok_or_else(|| {
            UsageError(format!("the cluster has no site named {name:?}; expected one of: {}", names.join(", ")))
        })?;
        Ok(SiteId(index as u16))
    }

    fn change_network(&self, request: &Request) -> Result<()> {
        send_request(&self.directory, request).map(drop).with_context(|| self.describe_stopped_cluster())
    }

    fn describe_stopped_cluster(&self) -> String {
        format!("the cluster in {:?} is not running; `pandofs dev up` starts it", self.directory)
    }
}

/// Mounts stop first, so that they can still save the data of open files.
pub(crate) fn stop_cluster(directory: &Path, state: &mut State) -> Result<()> {
    stop_processes(&Vec::from_iter(state.mounts.values()), GRACE_PERIOD)?;
    // No node remains to take over a leadership.
    stop_processes(&Vec::from_iter(state.nodes.values()), Duration::ZERO)?;
    stop_processes(&Vec::from_iter(&state.emulator), GRACE_PERIOD)?;
    state.mounts.keys().try_for_each(|name| unmount(&get_mount_point(directory, name)))?;
    (state.emulator, state.nodes, state.mounts) = Default::default();
    state.save(directory)
}

fn check_distinct(mut site_names: Vec<&str>) -> Result<(), UsageError> {
    site_names.sort_unstable();
    match site_names.windows(2).find(|pair| pair[0] == pair[1]) {
        Some(pair) => Err(UsageError(format!("site {:?} is named more than once", pair[0]))),
        None => Ok(()),
    }
}

/// Keeps the directory itself, which can be a mount point, and creates it if it is absent.
fn empty_directory(path: &Path) -> std::io::Result<()> {
    fs::create_dir_all(path)?;
    fs::read_dir(path)?.try_for_each(|entry| {
        let entry = entry?;
        if entry.file_type()?.is_dir() { fs::remove_dir_all(entry.path()) } else { fs::remove_file(entry.path()) }
    })
}
