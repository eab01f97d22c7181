//! Seeded faults on a local cluster.
//!
//! One thread per site stops its nodes, one pauses its observer, and one cuts the network, so faults overlap. A site's
//! next node fault waits until `status` shows all of its nodes as up: two disks are never empty or old at the same time.
//! The seed fixes each thread's sequence of faults, but not their interleaving.

use std::path::PathBuf;
use std::process::Command;
use std::sync::Mutex;

use anyhow::{Result, bail, ensure};
use nix::sys::signal::Signal;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use crate::cluster::{Cluster, LocalNode, LocalSite, run_command};
use crate::event::{Event, EventWriter, Fault, FaultKind, Microseconds, SECOND, SiteStatus, get_time, sleep_until};
use crate::flag::{FLAG_ROUND_PERIOD, FLAG_SET_DELAY};
use crate::observer::Observer;
use crate::parallel::{map_in_parallel, run_both};

const NODE_FAULTS: [FaultKind; 6] = [
    FaultKind::Kill,
    FaultKind::QuorumLoss,
    FaultKind::StaleQuorum,
    FaultKind::Pause,
    FaultKind::Wipe,
    FaultKind::Rollback,
];
/// Longer than the 15 s within which a call must be refused.
const QUORUM_LOSS_DURATION: Microseconds = 18 * SECOND;
const MOUNT_PAUSE_DURATION: Microseconds = 2 * SECOND;
const RECOVERY_TIMEOUT: Microseconds = 120 * SECOND;

struct Injector<'a> {
    cluster: &'a Cluster,
    writer: &'a EventWriter,
    /// The time at which the repair of all remaining faults starts.
    end: Microseconds,
    /// Serializes `pandofs dev` commands, which rewrite `cluster.json`.
    command_lock: Mutex<()>,
}

/// Injects faults until `end`, and returns when the last one is repaired.
pub fn inject_faults(
    cluster: &Cluster,
    observers: &[Observer],
    writer: &EventWriter,
    seed: u64,
    end: Microseconds,
) -> Result<()> {
    let sites = cluster.read_local_sites()?;
    ensure!(sites.len() >= 2 && sites.iter().all(|site| site.nodes.len() == 3), "faults need 2 to 5 sites of 3 nodes");
    let injector = Injector { cluster, writer, end, command_lock: Mutex::new(()) };
    let create_random = |index: usize| Pcg64::seed_from_u64(seed.rotate_left(8) ^ index as u64);
    run_both(
        || {
            let run_observer = |(observer, index)| injector.run_mount_faults(observer, create_random(index));
            run_both(
                || injector.run_network_faults(&sites, create_random(sites.len())),
                || map_in_parallel(observers.iter().zip(sites.len() + 1..), run_observer).map(drop),
            )
        },
        || {
            let run_site = |(index, site)| injector.run_node_faults(site, index, create_random(index));
            map_in_parallel(sites.iter().enumerate(), run_site).map(drop)
        },
    )
}

impl Injector<'_> {
    /// Waits between two faults. Returns false if the run ends first.
    fn wait_for_next_fault(&self, random: &mut Pcg64) -> bool {
        sleep_until(self.end.min(get_time() + random.random_range(3 * SECOND..12 * SECOND)));
        get_time() < self.end
    }

    /// Runs a `dev` command, and returns the time at which it started.
    fn run_dev_command(&self, subcommand: &[&str], arguments: &[&str]) -> Result<Microseconds> {
        let _guard = self.command_lock.lock().expect("no thread panics");
        let start = get_time();
        self.cluster.run_dev_command(subcommand, arguments).map(|()| start)
    }

    /// Runs `dev node ACTION` on each node, and returns the time at which the first command started.
    fn control_nodes(&self, action: &str, nodes: &[&LocalNode]) -> Result<Microseconds> {
        let control_node = |node: &&LocalNode| self.run_dev_command(&["node", action], &[&node.name]);
        Ok(nodes.iter().map(control_node).collect::<Result<Vec<_>>>()?[0])
    }

    /// Pauses `observer` in some rounds, around the time at which the flags that it has cached are set.
    fn run_mount_faults(&self, observer: &Observer, mut random: Pcg64) -> Result<()> {
        loop {
            let round = get_time() / FLAG_ROUND_PERIOD + random.random_range(1..=4);
            let start = round * FLAG_ROUND_PERIOD + FLAG_SET_DELAY + random.random_range(-SECOND / 4..SECOND / 20);
            if start + MOUNT_PAUSE_DURATION > self.end {
                return Ok(());
            }
            sleep_until(start);
            observer.send_signal(Signal::SIGSTOP)?;
            let injected = get_time();
            sleep_until(injected + MOUNT_PAUSE_DURATION);
            let repair_start = get_time();
            observer.send_signal(Signal::SIGCONT)?;
            let (kind, targets) = (FaultKind::MountPause, vec![observer.mount.name.clone()]);
            let fault = Fault { kind, targets, start, injected, repair_start, end: get_time(), recovery_error: None };
            self.writer.write_event(&Event::Fault(fault))?;
        }
    }

    fn run_network_faults(&self, sites: &[LocalSite], mut random: Pcg64) -> Result<()> {
        let mut names: Vec<&str> = sites.iter().map(|site| site.name.as_str()).collect();
        for kind in [FaultKind::Partition, FaultKind::Cut].into_iter().cycle() {
            if !self.wait_for_next_fault(&mut random) {
                break;
            }
            names.shuffle(&mut random);
            let (start, targets) = if kind == FaultKind::Cut {
                (self.run_dev_command(&["cut"], &names[..2])?, &names[..2])
            } else {
                let (first, second) = names.split_at(random.random_range(1..names.len()));
                (self.run_dev_command(&["partition"], &[&first.join(","), &second.join(",")])?, &names[..])
            };
            let injected = get_time();
            sleep_until(self.end.min(injected + random.random_range(4 * SECOND..20 * SECOND)));
            let repair_start = self.run_dev_command(&["heal"], &[])?;
            let targets = targets.iter().map(ToString::to_string).collect();
            let fault = Fault { kind, targets, start, injected, repair_start, end: get_time(), recovery_error: None };
            self.writer.write_event(&Event::Fault(fault))?;
        }
        Ok(())
    }

    /// Each site begins with another kind of fault, so that a short run covers several.
    fn run_node_faults(&self, site: &LocalSite, site_index: usize, mut random: Pcg64) -> Result<()> {
        let mut kind = NODE_FAULTS[site_index % NODE_FAULTS.len()];
        while self.wait_for_next_fault(&mut random) {
            let mut nodes: Vec<_> = site.nodes.iter().collect();
            nodes.shuffle(&mut random);
            if kind == FaultKind::StaleQuorum {
                self.run_stale_quorum(site, [nodes[0], nodes[1], nodes[2]], &mut random)?;
            } else if kind == FaultKind::Rollback {
                self.run_rollback(site, nodes[0], &mut random)?;
            } else {
                nodes.truncate(if kind == FaultKind::QuorumLoss { random.random_range(2..=3) } else { 1 });
                let wipe_disk = || self.control_nodes("wipe", &nodes).map(drop);
                let change_disk = || if kind == FaultKind::Wipe { wipe_disk() } else { Ok(()) };
                self.stop_nodes_temporarily(kind, site, &nodes, &mut random, change_disk)?;
            }
            kind = NODE_FAULTS[random.random_range(0..NODE_FAULTS.len())];
        }
        Ok(())
    }

    /// Copies the disk of the stopped node, lets the node acknowledge more writes, and then restores the copy.
    fn run_rollback(&self, site: &LocalSite, node: &LocalNode, random: &mut Pcg64) -> Result<()> {
        self.stop_nodes_temporarily(FaultKind::Kill, site, &[node], random, || self.copy_disk(node))?;
        sleep_until(self.end.min(get_time() + random.random_range(SECOND..8 * SECOND)));
        self.stop_nodes_temporarily(FaultKind::Rollback, site, &[node], random, || self.restore_disk(node))
    }

    /// `old` and `third` acknowledge writes while `stale` is stopped or paused. Then `old` returns from an earlier copy
    /// together with `stale`, some seconds before `third`.
    fn run_stale_quorum(
        &self,
        site: &LocalSite,
        [old, stale, third]: [&LocalNode; 3],
        random: &mut Pcg64,
    ) -> Result<()> {
        let (stop_action, repair_action) =
            if random.random_bool(0.5) { ("pause", "resume") } else { ("kill", "start") };
        let start = self.control_nodes(stop_action, &[stale])?;
        // Only after a planned stop, and once it has missed `stale`, does `old` restart without waiting for that node.
        sleep_until(get_time() + SECOND);
        self.cluster.terminate_node(&old.name)?;
        self.copy_disk(old)?;
        self.control_nodes("start", &[old])?;
        sleep_until(self.end.min(get_time() + random.random_range(3 * SECOND..6 * SECOND)));
        self.control_nodes("kill", &[third, old])?;
        let injected = get_time();
        self.restore_disk(old)?;
        self.control_nodes("start", &[old])?;
        self.control_nodes(repair_action, &[stale])?;
        sleep_until(get_time() + random.random_range(3 * SECOND..8 * SECOND));
        self.repair_nodes(FaultKind::StaleQuorum, site, &[third], "start", [start, injected])
    }

    fn get_backup_path(&self, node: &LocalNode) -> PathBuf {
        self.cluster.directory.join(format!("backup-{}", node.name))
    }

    fn copy_disk(&self, node: &LocalNode) -> Result<()> {
        run_command(Command::new("cp").arg("-aT").arg(&node.data_directory).arg(self.get_backup_path(node)))
    }

    fn restore_disk(&self, node: &LocalNode) -> Result<()> {
        std::fs::remove_dir_all(&node.data_directory)?;
        Ok(std::fs::rename(self.get_backup_path(node), &node.data_directory)?)
    }

    /// Stops `nodes`, calls `change_disk`, and repairs them after a delay.
    fn stop_nodes_temporarily(
        &self,
        kind: FaultKind,
        site: &LocalSite,
        nodes: &[&LocalNode],
        random: &mut Pcg64,
        change_disk: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let (is_pause, duration) = match kind {
            FaultKind::QuorumLoss => (random.random_bool(0.4), QUORUM_LOSS_DURATION),
            _ => (kind == FaultKind::Pause, random.random_range(3 * SECOND..8 * SECOND)),
        };
        let (stop_action, repair_action) = if is_pause { ("pause", "resume") } else { ("kill", "start") };
        let start = self.control_nodes(stop_action, nodes)?;
        let injected = get_time();
        change_disk()?;
        sleep_until(self.end.min(injected + duration));
        self.repair_nodes(kind, site, nodes, repair_action, [start, injected])
    }

    /// Runs `repair_action` on `nodes`, waits for the recovery of `site` and logs the fault.
    fn repair_nodes(
        &self,
        kind: FaultKind,
        site: &LocalSite,
        nodes: &[&LocalNode],
        repair_action: &str,
        [start, injected]: [Microseconds; 2],
    ) -> Result<()> {
        let repair_start = get_time();
        let recovery = self.control_nodes(repair_action, nodes).and_then(|_| self.wait_until_healthy(site));
        let targets = nodes.iter().map(|node| node.name.clone()).collect();
        let recovery_error = recovery.as_ref().err().map(|error| format!("{error:#}"));
        let fault = Fault { kind, targets, start, injected, repair_start, end: get_time(), recovery_error };
        self.writer.write_event(&Event::Fault(fault))?;
        recovery
    }

    fn wait_until_healthy(&self, site: &LocalSite) -> Result<()> {
        let deadline = get_time() + RECOVERY_TIMEOUT;
        while get_time() < deadline {
            let sample = self.cluster.take_sample::<SiteStatus>("status")?;
            if sample.sites.iter().any(|status| status.name == site.name && status.healthy) {
                return Ok(());
            }
            sleep_until(get_time() + SECOND / 2);
        }
        bail!("site {} is not healthy {} s after its nodes were restarted", site.name, RECOVERY_TIMEOUT / SECOND)
    }
}
