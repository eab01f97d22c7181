//! The CPU time of the node processes of a local cluster.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use nix::unistd::{SysconfVar, sysconf};
use pandofs_dev::DevCluster;

/// A node that is killed loses the time since the last sample.
pub struct CpuMeter {
    cluster: DevCluster,
    tick: Duration,
    /// The first and the last tick count of each process id.
    tick_counts: BTreeMap<i32, (u32, u32)>,
}

impl CpuMeter {
    /// `None` unless `dev up` created `directory`.
    pub fn start(directory: &Path) -> Option<Self> {
        let tick = Duration::from_secs(1) / u32::try_from(sysconf(SysconfVar::CLK_TCK).ok()??).ok()?;
        let mut meter = Self { cluster: DevCluster::open(directory).ok()?, tick, tick_counts: BTreeMap::new() };
        meter.sample_cpu_time();
        meter.tick_counts.values_mut().for_each(|(first, last)| *first = *last);
        Some(meter)
    }

    /// The user and system time of all nodes since the start.
    pub fn sample_cpu_time(&mut self) -> Duration {
        let sites = self.cluster.load_summary().into_iter().flat_map(|summary| summary.sites);
        for pid in sites.flat_map(|site| site.nodes).filter_map(|node| node.pid) {
            if let Some(tick_count) = read_tick_count(pid) {
                self.tick_counts.entry(pid).or_default().1 = tick_count;
            }
        }
        self.tick_counts.values().map(|(first, last)| self.tick * last.saturating_sub(*first)).sum()
    }
}

/// The sum of fields 14 and 15 of proc_pid_stat(5). Field 2, the command name, can contain spaces.
fn read_tick_count(pid: i32) -> Option<u32> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    text.rsplit_once(')')?.1.split_whitespace().skip(11).take(2).map(|field| field.parse::<u32>().ok()).sum()
}
