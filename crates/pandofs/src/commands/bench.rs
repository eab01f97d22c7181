//! `pandofs bench`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::builder::RangedU64ValueParser;
use clap::{Args, Subcommand, ValueEnum};
use pandofs_bench::{DeleteParameters, Load, Machine, Mix, Settings, TreeSize, Workload, run_benchmark};
use pandofs_dev::UsageError;

use super::bench_costs::{CostsCommand, CountersCommand};
use super::bench_report::format_report;
use crate::arguments::{ClusterArgument, parse_seconds};
use crate::output::{print_json, print_line};

const MAX_RATE: u64 = 10_000_000;
const MAX_OBJECT_COUNT: u64 = 100_000_000;

/// Run a workload at all sites, and check every answer
///
/// A run sets up a new top-level directory, measures, and ends with `sync` and `fsck`. It exits with status 1 unless it
/// is verified. Nothing else may write to the cluster while it ends.
#[derive(Subcommand)]
#[command(after_help = "\
Examples:
  pandofs bench metadata --cluster /tmp/demo --rate 30000 --duration 60 --json
  pandofs bench metadata --cluster /tmp/demo --rate 500 --duration 10 --directories 2000 --shared-entries 5000")]
pub enum BenchCommand {
    #[command(flatten)]
    Workload(Box<WorkloadCommand>),
    Costs(CostsCommand),
    Counters(CountersCommand),
}

#[derive(Subcommand)]
pub enum WorkloadCommand {
    /// Creates, unlinks, renames, moves and other namespace changes
    #[command(after_help = "Example:\n  pandofs bench metadata --cluster /tmp/demo --rate 3000 --duration 30")]
    Metadata {
        #[command(flatten)]
        load: LoadArguments,
        #[command(flatten)]
        mix: MixArgument,
        #[command(flatten)]
        size: TreeArguments,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// The calls of `metadata` at one rate after another, until the cluster falls behind
    #[command(after_help = "Example:\n  pandofs bench ramp --cluster /tmp/demo --rates 1000,2000,4000 --duration 10")]
    Ramp {
        /// Operations per second at each site, separated by commas
        #[arg(long, value_name = "N", required = true, value_delimiter = ',', value_parser = clap::value_parser!(u64).range(1..=MAX_RATE))]
        rates: Vec<u64>,
        /// The length of each step
        #[arg(long, value_name = "SECONDS", value_parser = parse_duration)]
        duration: Duration,
        #[command(flatten)]
        mix: MixArgument,
        #[command(flatten)]
        size: TreeArguments,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Lookups and creates in one large directory, against the same in directories of 100 files
    #[command(
        after_help = "Example:\n  pandofs bench large-directory --cluster /tmp/demo --entries 500000 --rate 500 --duration 10"
    )]
    LargeDirectory {
        /// The number of files in the large directory
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=MAX_OBJECT_COUNT))]
        entries: u64,
        #[command(flatten)]
        load: LoadArguments,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// The mix of a chip design front end: mostly `stat`, and small reads and writes
    #[command(after_help = "Example:\n  pandofs bench eda --cluster /tmp/demo --rate 3000 --duration 30")]
    Eda {
        #[command(flatten)]
        load: LoadArguments,
        /// The number of directories
        #[arg(long, value_name = "N", default_value_t = 2000, value_parser = parse_count(2, MAX_OBJECT_COUNT))]
        directories: usize,
        /// The initial number of files, over all sites. Half of them hold 16 KiB
        #[arg(long, value_name = "N", default_value_t = 20_000, value_parser = parse_count(1, MAX_OBJECT_COUNT))]
        files: usize,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Cut off one site, queue a backlog, and heal under load
    #[command(after_help = "Example:\n  pandofs bench catch-up --cluster /tmp/demo --backlog 1000000")]
    CatchUp {
        /// The number of operations to queue, over all sites
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=10 * MAX_OBJECT_COUNT))]
        backlog: u64,
        /// Operations per second at each site, for the baseline and after the heal
        #[arg(long, value_name = "N", default_value_t = 3000, value_parser = clap::value_parser!(u64).range(1..=MAX_RATE))]
        rate: u64,
        #[command(flatten)]
        paths: PathsArgument,
        #[command(flatten)]
        size: TreeArguments,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Feed the last site the recorded calls of the others, which can be much smaller, and load only that site
    #[command(after_help = "Example:\n  pandofs bench feed --cluster /tmp/demo --backlog 1000000 --rate 3000")]
    Feed {
        /// The number of operations to record, over the other sites
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=10 * MAX_OBJECT_COUNT))]
        backlog: u64,
        /// Operations per second at the last site, for the baseline and while it merges
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=MAX_RATE))]
        rate: u64,
        #[command(flatten)]
        mix: MixArgument,
        #[command(flatten)]
        size: TreeArguments,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Delete many files while one site of a local cluster is cut off, then heal and wait for the cleanup
    #[command(after_help = "Example:\n  pandofs bench deletes --cluster /tmp/demo --count 1000000")]
    Deletes {
        /// The number of files to create and delete, over all sites
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=10 * MAX_OBJECT_COUNT))]
        count: u64,
        /// The number of those files in each directory
        #[arg(long, value_name = "N", default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(100..))]
        files_per_directory: u64,
        /// Calls per second at each site while latency is measured
        #[arg(long, value_name = "N", default_value_t = 500, value_parser = clap::value_parser!(u64).range(1..=MAX_RATE))]
        rate: u64,
        /// The length of each of the 18 latency measurements
        #[arg(long, value_name = "SECONDS", default_value = "5", value_parser = parse_duration)]
        sample_duration: Duration,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Sequential writes and reads of large files
    #[command(after_help = "Example:\n  pandofs bench data --cluster /tmp/demo --duration 30")]
    Data {
        /// Half of it is for writing, and half for reading
        #[arg(long, value_name = "SECONDS", value_parser = parse_duration)]
        duration: Duration,
        /// Stop writing after this many MiB at each site [default: what fills a quarter of the free space]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=1 << 30))]
        max_mib: Option<u64>,
        #[command(flatten)]
        common: CommonArguments,
    },
}

#[derive(Args)]
pub struct LoadArguments {
    /// Operations per second at each site
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=MAX_RATE))]
    rate: u64,
    /// The length of the measurement, without the setup
    #[arg(long, value_name = "SECONDS", value_parser = parse_duration)]
    duration: Duration,
}

#[derive(Args)]
pub struct MixArgument {
    /// Make only directory moves, mkdir and rmdir, all of which go to the topology shard
    #[arg(long)]
    directories_only: bool,
    #[command(flatten)]
    paths: PathsArgument,
}

#[derive(Args)]
pub struct PathsArgument {
    /// Let all sites run `mkdir -p` on the same paths, and move the same directories
    #[arg(long)]
    shared_paths: bool,
}

#[derive(Args)]
pub struct TreeArguments {
    /// The number of directories over which file calls are Zipf-distributed
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = parse_count(100, MAX_OBJECT_COUNT))]
    directories: usize,
    /// The initial number of entries in each of the three shared directories
    #[arg(long, value_name = "N", default_value_t = 500_000, value_parser = parse_count(0, MAX_OBJECT_COUNT))]
    shared_entries: usize,
}

#[derive(Args)]
pub struct CommonArguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// The seed of the random choices [default: a new one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// How calls reach the cluster
    #[arg(long, value_enum, default_value_t = Via::Library)]
    via: Via,
    /// A mount on this machine, for --via mount. Give one or more for each site [default: those of a local cluster]
    #[arg(long = "mount", value_name = "SITE=PATH", value_parser = parse_mount_point)]
    mount_points: Vec<(String, PathBuf)>,
    /// Clients at each site, each with its own connections
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = parse_count(1, 4096))]
    clients: usize,
    /// Threads that generate the load of each site [default: one for each 15,000 operations per second]
    #[arg(long, value_name = "N", value_parser = parse_count(1, 256))]
    threads: Option<usize>,
    /// Calls in flight at each site. Further calls wait, which counts as latency
    #[arg(long, value_name = "N", default_value_t = 2048, value_parser = parse_count(1, 1 << 20))]
    max_in_flight: usize,
    /// The limit of each wait for replication
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = parse_duration)]
    sync_timeout: Duration,
    #[command(flatten)]
    machine: Option<MachineArguments>,
}

#[derive(Args)]
#[group(requires_all = ["machines", "machine_index", "coordinator"])]
struct MachineArguments {
    /// Share the run among this many client machines, on each of which the same command is started
    #[arg(long, value_name = "N", required = false, value_parser = parse_count(1, 256))]
    machines: usize,
    /// The index of this machine, from 0
    #[arg(long, value_name = "N", required = false)]
    machine_index: usize,
    /// The address on which machine 0 listens for the others
    #[arg(long, value_name = "HOST:PORT", required = false)]
    coordinator: String,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Via {
    /// The client library
    Library,
    /// The client library with the cache that mounts use
    CachingLibrary,
    /// System calls on mounts
    Mount,
}

fn parse_count(minimum: u64, maximum: u64) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(minimum..=maximum)
}

fn parse_mount_point(text: &str) -> Result<(String, PathBuf), String> {
    text.split_once('=').map(|(site, path)| (site.into(), path.into())).ok_or_else(|| "expected SITE=PATH".into())
}

pub(super) fn parse_duration(text: &str) -> Result<Duration, String> {
    Some(parse_seconds(text)?)
        .filter(|duration| !duration.is_zero())
        .ok_or_else(|| "expected more than 0 seconds".into())
}

impl From<LoadArguments> for Load {
    fn from(LoadArguments { rate, duration }: LoadArguments) -> Self {
        Self { rate, duration }
    }
}

impl From<MixArgument> for Mix {
    fn from(argument: MixArgument) -> Self {
        let mix = if argument.directories_only { Self::DIRECTORIES } else { Self::METADATA };
        mix.with_shared_paths(argument.paths.shared_paths)
    }
}

impl From<TreeArguments> for TreeSize {
    fn from(arguments: TreeArguments) -> Self {
        Self { directory_count: arguments.directories, shared_entry_count: arguments.shared_entries }
    }
}

impl BenchCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Workload(command) => command.run(),
            Self::Costs(command) => command.run(),
            Self::Counters(command) => command.run(),
        }
    }
}

impl WorkloadCommand {
    fn run(self) -> Result<()> {
        let (workload, common) = self.into_workload();
        ensure!(
            common.via == Via::Mount || common.mount_points.is_empty(),
            UsageError("--mount needs --via mount".into())
        );
        ensure!(
            common.via != Via::Mount || !workload.has_shared_paths(),
            UsageError("--shared-paths needs --via library or --via caching-library".into())
        );
        let settings = Settings {
            workload,
            seed: common.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            uses_mounts: common.via == Via::Mount,
            mount_points: common.mount_points,
            uses_cache: common.via == Via::CachingLibrary,
            clients_per_site: common.clients,
            threads_per_site: common.threads,
            max_calls_in_flight_per_site: common.max_in_flight,
            sync_timeout: common.sync_timeout,
            machine: common.machine.map(|MachineArguments { machines, machine_index, coordinator }| Machine {
                index: machine_index,
                count: machines,
                coordinator_address: coordinator,
            }),
        };
        let report = run_benchmark(&common.cluster.load()?, &settings)?;
        if common.json { print_json(&report) } else { print_line(format_report(&report)?) }?;
        ensure!(report.verified, "the run is not verified:\n  {}", report.problems.join("\n  "));
        Ok(())
    }

    fn into_workload(self) -> (Workload, CommonArguments) {
        match self {
            Self::Metadata { load, mix, size, common } => {
                (Workload::Metadata { load: load.into(), mix: mix.into(), size: size.into() }, common)
            }
            Self::Ramp { rates, duration, mix, size, common } => {
                (Workload::Ramp { rates, duration, mix: mix.into(), size: size.into() }, common)
            }
            Self::LargeDirectory { entries, load, common } => {
                (Workload::LargeDirectory { load: load.into(), entry_count: entries }, common)
            }
            Self::Eda { load, directories, files, common } => {
                (Workload::Eda { load: load.into(), directory_count: directories, file_count: files }, common)
            }
            Self::CatchUp { backlog, rate, paths, size, common } => {
                let mix = Mix::CATCH_UP.with_shared_paths(paths.shared_paths);
                (Workload::CatchUp { backlog, rate, mix, size: size.into() }, common)
            }
            Self::Feed { backlog, rate, mix, size, common } => {
                (Workload::Feed { backlog, rate, mix: mix.into(), size: size.into() }, common)
            }
            Self::Deletes { count, files_per_directory, rate, sample_duration, common } => {
                let sample_load = Load { rate, duration: sample_duration };
                (Workload::Deletes(DeleteParameters { file_count: count, files_per_directory, sample_load }), common)
            }
            Self::Data { duration, max_mib, common } => {
                (Workload::Data { duration, bytes_per_site: max_mib.map(|mib| mib << 20) }, common)
            }
        }
    }
}
