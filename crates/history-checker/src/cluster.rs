//! The `pandofs` command line, as the checker uses it.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::event::{Event, EventWriter, Microseconds, SECOND, Sample, get_time, sleep_until};

#[derive(clap::Args)]
pub struct Cluster {
    /// The cluster directory
    #[arg(long = "cluster", value_name = "DIR")]
    pub directory: PathBuf,
    /// The pandofs binary
    #[arg(long = "pandofs", value_name = "FILE", default_value = "pandofs")]
    binary: PathBuf,
}

#[derive(Deserialize)]
struct SiteList<Site> {
    sites: Vec<Site>,
}

/// A site in the `cluster.json` of a local cluster.
#[derive(Deserialize)]
pub struct LocalSite {
    pub name: String,
    pub mounts: Vec<PathBuf>,
    pub nodes: Vec<LocalNode>,
}

#[derive(Deserialize)]
pub struct LocalNode {
    pub name: String,
    pub data_directory: PathBuf,
    pid: Option<i32>,
}

/// Runs `command`, and returns its standard error as an error unless it succeeds.
pub fn run_command(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

impl Cluster {
    /// Runs `pandofs dev SUBCOMMAND... DIR ARGUMENTS...`.
    pub fn run_dev_command(&self, subcommand: &[&str], arguments: &[&str]) -> Result<()> {
        run_command(Command::new(&self.binary).arg("dev").args(subcommand).arg(&self.directory).args(arguments))
    }

    /// Returns the command `pandofs SUBCOMMAND --cluster DIR`.
    pub fn create_command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.args([subcommand, "--cluster"]).arg(&self.directory).stdin(Stdio::null());
        command
    }

    /// Sends SIGTERM to the node `name`, and waits until its process has ended.
    pub fn terminate_node(&self, name: &str) -> Result<()> {
        let mut nodes = self.read_local_sites()?.into_iter().flat_map(|site| site.nodes);
        let pid = nodes.find(|node| node.name == name).and_then(|node| node.pid);
        let pid = pid.with_context(|| format!("node {name} has no process"))?;
        kill(Pid::from_raw(pid), Signal::SIGTERM)?;
        let deadline = get_time() + 30 * SECOND;
        while std::fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|arguments| !arguments.is_empty()) {
            ensure!(get_time() < deadline, "node {name} still runs 30 s after SIGTERM");
            sleep_until(get_time() + SECOND / 20);
        }
        // This waits for the last thread of the process.
        self.run_dev_command(&["node", "kill"], &[name])
    }

    pub fn read_local_sites(&self) -> Result<Vec<LocalSite>> {
        let path = self.directory.join("cluster.json");
        let bytes = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(serde_json::from_slice::<SiteList<_>>(&bytes)?.sites)
    }

    /// Runs `status` or `fsck`. The exit status is ignored, because `fsck` also prints its report when it fails.
    pub fn take_sample<Site: DeserializeOwned>(&self, subcommand: &str) -> Result<Sample<Site>> {
        let start = get_time();
        let mut command = self.create_command(subcommand);
        command.arg("--json");
        let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
        let list: SiteList<Site> = serde_json::from_slice(&output.stdout)
            .with_context(|| format!("no report from {subcommand}: {}", String::from_utf8_lossy(&output.stderr)))?;
        Ok(Sample { start, end: get_time(), sites: list.sites })
    }

    /// Samples `status` every second and `fsck` every 10 seconds, until `end`.
    pub fn record_samples(&self, writer: &EventWriter, end: Microseconds) -> Result<()> {
        let sample_periodically = |period: Microseconds, take_sample: &dyn Fn() -> Result<Event>| {
            while get_time() < end {
                match take_sample() {
                    Ok(event) => writer.write_event(&event)?,
                    Err(error) => eprintln!("skipping a sample: {error:#}"),
                }
                sleep_until(end.min(get_time() + period));
            }
            Ok(())
        };
        crate::parallel::run_both(
            || sample_periodically(SECOND, &|| self.take_sample("status").map(Event::Status)),
            || sample_periodically(10 * SECOND, &|| self.take_sample("fsck").map(Event::Fsck)),
        )
    }
}
