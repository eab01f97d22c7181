//! The parameters of a run.

use std::path::PathBuf;
use std::time::Duration;

use crate::Mix;

/// The rate that one thread generates with time to spare.
const RATE_PER_THREAD: u64 = 15_000;
/// For phases that run as fast as the cluster allows.
const CLOSED_LOOP_THREAD_COUNT: usize = 2;

#[derive(Clone, Debug)]
pub struct Settings {
    pub workload: Workload,
    pub seed: u64,
    /// Whether the measured calls go through mounts. The setup always uses the client library.
    pub uses_mounts: bool,
    /// The mounts of this machine, each with the name of its site. If empty, those of a local cluster are used.
    pub mount_points: Vec<(String, PathBuf)>,
    /// Whether the library clients cache, as mounts do.
    pub uses_cache: bool,
    /// Each client has its own connections.
    pub clients_per_site: usize,
    /// `None` selects a number that suits the workload.
    pub threads_per_site: Option<usize>,
    /// Further calls wait, and the wait counts as latency.
    pub max_calls_in_flight_per_site: usize,
    /// The limit of each wait for replication, and of the retries of a setup call.
    pub sync_timeout: Duration,
    /// `None` for a run in one process. Otherwise the rates and counts above are totals over all machines.
    pub machine: Option<Machine>,
}

/// The part of this process in a run on several client machines.
#[derive(Clone, Debug)]
pub struct Machine {
    pub index: usize,
    pub count: usize,
    /// `HOST:PORT` on which machine 0 listens.
    pub coordinator_address: String,
}

#[derive(Clone, Debug)]
pub enum Workload {
    Metadata {
        load: Load,
        mix: Mix,
        size: TreeSize,
    },
    /// Each rate lasts for `duration`.
    Ramp {
        rates: Vec<u64>,
        duration: Duration,
        mix: Mix,
        size: TreeSize,
    },
    /// `load` applies to each kind of call that is timed.
    LargeDirectory {
        load: Load,
        entry_count: u64,
    },
    Eda {
        load: Load,
        directory_count: usize,
        file_count: usize,
    },
    /// `rate` applies to the baseline, and from the heal until convergence.
    CatchUp {
        backlog: u64,
        rate: u64,
        mix: Mix,
        size: TreeSize,
    },
    /// The other sites queue `backlog`. `rate` applies only to the last site, for the baseline and while it merges.
    Feed {
        backlog: u64,
        rate: u64,
        mix: Mix,
        size: TreeSize,
    },
    /// Writing stops early after `bytes_per_site`. `None` derives that limit from the free disk space.
    Data {
        duration: Duration,
        bytes_per_site: Option<u64>,
    },
    Deletes(DeleteParameters),
}

#[derive(Clone, Copy, Debug)]
pub struct DeleteParameters {
    /// Over all sites.
    pub file_count: u64,
    pub files_per_directory: u64,
    /// Applies to each kind of call that is timed.
    pub sample_load: Load,
}

#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// Calls per second at each site.
    pub rate: u64,
    pub duration: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct TreeSize {
    pub directory_count: usize,
    /// The initial entry count of each shared directory.
    pub shared_entry_count: usize,
}

impl Workload {
    pub fn has_shared_paths(&self) -> bool {
        matches!(self, Self::Metadata { mix, .. } | Self::Ramp { mix, .. } | Self::CatchUp { mix, .. } | Self::Feed { mix, .. } if mix.has_shared_paths)
    }
}

impl Settings {
    /// `mount_count` is that of one site over all machines, if the calls go through mounts. Each then has one thread.
    pub(crate) fn get_threads_per_site(&self, mount_count: Option<usize>) -> usize {
        let count_threads = |rate: u64| (rate.div_ceil(RATE_PER_THREAD) as usize).clamp(1, self.clients_per_site);
        self.threads_per_site.or(mount_count).unwrap_or(match self.workload {
            Workload::Ramp { ref rates, .. } => count_threads(rates.iter().copied().max().unwrap_or(0)),
            Workload::Metadata { load, .. } | Workload::Eda { load, .. } => count_threads(load.rate),
            Workload::Feed { rate, .. } => count_threads(rate).max(CLOSED_LOOP_THREAD_COUNT),
            Workload::CatchUp { .. }
            | Workload::Data { .. }
            | Workload::Deletes(_)
            | Workload::LargeDirectory { .. } => CLOSED_LOOP_THREAD_COUNT,
        })
    }

    /// The name of the run's top-level directory, without the number that makes it unique.
    pub(crate) fn get_directory_prefix(&self) -> String {
        format!("bench-{}", self.seed)
    }
}
