//! A history checker for real processes. It knows PandoFS only through its mounts and its command line.
//!
//! `docs/history-checker.md` lists the checks, and the commands of a run.

mod check;
mod cluster;
mod content;
mod event;
mod faults;
mod flag;
mod layout;
mod observer;
mod parallel;
mod record;

use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use anyhow::{Result, ensure};
use clap::{Args, Parser};

use check::CheckOptions;
use cluster::{Cluster, run_command};
use event::{Event, EventWriter, MILLISECOND, Microseconds, SECOND, SiteFsck, get_time, sleep_until};
use observer::Observer;
use parallel::{map_in_parallel, run_both};
use record::Mount;

/// How long `run` waits for identical trees. It exceeds the promised 30 s, to tell slow from divergent.
const CONVERGENCE_TIMEOUT: Microseconds = 120 * SECOND;
const EQUAL_DIGEST_TIMEOUT: Microseconds = 20 * SECOND;

/// Records what clients send and receive on PandoFS mounts under faults, and checks it against the promises
#[derive(Parser)]
enum Subcommand {
    /// Starts a new local cluster, runs all other steps on it, and stops it
    Run {
        #[command(flatten)]
        cluster: Cluster,
        /// The number of sites, each with three nodes, two mounts and an observer
        #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(2..=5))]
        sites: u8,
        /// The number of metadata event loops per node
        #[arg(long, default_value_t = 1)]
        loops: u8,
        /// Mbit/s between each pair of sites, in each direction; 0 is unlimited
        #[arg(long, value_name = "N", default_value_t = 0)]
        wan_mbit: u32,
        #[command(flatten)]
        recording: Recording,
        #[command(flatten)]
        load: Load,
        #[command(flatten)]
        options: CheckOptions,
    },
    /// Creates the initial tree, once per cluster
    Prepare {
        mount_point: PathBuf,
        /// The names of all mounts of all machines, such as austin-0 austin-1 munich-0 munich-1
        #[arg(required = true)]
        mount_names: Vec<String>,
    },
    /// Runs the workloads on this machine's mounts
    Record {
        #[command(flatten)]
        recording: Recording,
        #[command(flatten)]
        load: Load,
        #[arg(required = true, value_name = "SITE-INDEX=MOUNTPOINT")]
        mounts: Vec<Mount>,
    },
    /// Runs one of the processes of `record`
    #[command(hide = true)]
    RecordProcess {
        #[command(flatten)]
        recording: Recording,
        #[command(flatten)]
        load: Load,
        #[arg(long)]
        registers: bool,
        mount: Mount,
    },
    /// Samples `pandofs status` and `pandofs fsck`, on one machine
    Sample {
        #[command(flatten)]
        cluster: Cluster,
        #[command(flatten)]
        recording: Recording,
    },
    /// Injects faults into a cluster of `pandofs dev up`
    Faults {
        #[command(flatten)]
        cluster: Cluster,
        #[command(flatten)]
        recording: Recording,
        #[arg(long)]
        seed: u64,
    },
    /// Walks the whole tree on this machine's mounts repeatedly, after the workloads and the faults have ended
    ReadBack {
        #[command(flatten)]
        recording: Recording,
        #[arg(required = true, value_name = "SITE-INDEX=MOUNTPOINT")]
        mounts: Vec<Mount>,
    },
    /// Checks all *.jsonl files under a directory
    Check {
        history_directory: PathBuf,
        #[command(flatten)]
        options: CheckOptions,
    },
}

#[derive(Args)]
struct Recording {
    /// The directory for the history files
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,
    #[arg(long, value_name = "SECONDS")]
    duration: u32,
}

#[derive(Args)]
struct Load {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The mean delay between two steps of a client
    #[arg(long, default_value_t = 200)]
    interval_ms: u32,
}

impl Recording {
    fn get_end_time(&self) -> Microseconds {
        get_time() + i64::from(self.duration) * SECOND
    }

    fn create_writer(&self, name: &str) -> Result<EventWriter> {
        EventWriter::create(&self.output_directory, name)
    }
}

fn main() -> ExitCode {
    match run_subcommand(Subcommand::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run_subcommand(subcommand: Subcommand) -> Result<()> {
    match subcommand {
        Subcommand::Run { cluster, sites, loops, wan_mbit, recording, load, options } => {
            ensure!(!cluster.directory.exists(), "--cluster {} already exists", cluster.directory.display());
            let arguments = format!("--sites {sites} --loops {loops} --mounts 2 --wan-mbit {wan_mbit}");
            let result = cluster
                .run_dev_command(&["up"], &Vec::from_iter(arguments.split(' ')))
                .and_then(|()| record_local_cluster(&cluster, &recording, &load));
            let shutdown_result = cluster.run_dev_command(&["down"], &[]);
            let check_result = check_directory(&recording.output_directory, &options);
            result.and(shutdown_result).and(check_result)
        }
        Subcommand::Prepare { mount_point, mount_names } => record::prepare_tree(&mount_point, &mount_names),
        Subcommand::Record { recording, load, mounts } => run_recorders(&mounts, &recording, &load),
        Subcommand::RecordProcess { recording, load, registers, mount } => {
            let (interval, end) = (i64::from(load.interval_ms) * MILLISECOND, recording.get_end_time());
            record::record_workloads(&mount, registers, &recording.output_directory, load.seed, interval, end)
        }
        Subcommand::Sample { cluster, recording } => {
            cluster.record_samples(&recording.create_writer("samples")?, recording.get_end_time())
        }
        Subcommand::Faults { cluster, recording, seed } => {
            faults::inject_faults(&cluster, &[], &recording.create_writer("faults")?, seed, recording.get_end_time())
        }
        Subcommand::ReadBack { recording, mounts } => {
            record::read_back_trees(&mounts, &recording.output_directory, recording.get_end_time())
        }
        Subcommand::Check { history_directory, options } => check_directory(&history_directory, &options),
    }
}

/// The clients run outside this process, which starts child processes. `mmap` waits for the page faults of its whole process,
/// and those of the registers can wait for another site. So each mount has one process for them, and one for the rest.
fn run_recorders(mounts: &[Mount], recording: &Recording, load: &Load) -> Result<()> {
    let run_recorder = |&(mount, is_for_registers): &(&Mount, bool)| {
        let mut recorder = Command::new(std::env::current_exe()?);
        recorder.env(event::CLOCK_OFFSET_VARIABLE, event::get_clock_offset().to_string());
        recorder.args(["record-process", "--output"]).arg(&recording.output_directory);
        recorder.args([format!("--duration={}", recording.duration), format!("--seed={}", load.seed)]);
        recorder.arg(format!("--interval-ms={}", load.interval_ms)).args(is_for_registers.then_some("--registers"));
        run_command(recorder.arg(format!("{}={}", mount.name, mount.mount_point.display())))
    };
    let processes = Vec::from_iter(mounts.iter().flat_map(|mount| [(mount, false), (mount, true)]));
    map_in_parallel(&processes, run_recorder).map(drop)
}

fn record_local_cluster(cluster: &Cluster, recording: &Recording, load: &Load) -> Result<()> {
    let (mut mounts, mut observers) = (Vec::new(), Vec::new());
    for site in cluster.read_local_sites()? {
        observers.push(Observer::start(cluster, &site.name)?);
        let create_mount = |(index, mount_point)| Mount { name: format!("{}-{index}", site.name), mount_point };
        mounts.extend(site.mounts.into_iter().enumerate().map(create_mount));
    }
    let mount_names: Vec<_> = mounts.iter().map(|mount| mount.name.clone()).collect();
    record::prepare_tree(&mounts[0].mount_point, &mount_names)?;
    mounts.extend(observers.iter().map(|observer| observer.mount.clone()));
    mounts.iter().try_for_each(|mount| record::wait_for_mount_names(mount).map(drop))?;

    let (fault_writer, sample_writer) = (recording.create_writer("faults")?, recording.create_writer("samples")?);
    let end = recording.get_end_time();
    let result = run_both(
        || run_both(|| run_recorders(&mounts, recording, load), || cluster.record_samples(&sample_writer, end)),
        || faults::inject_faults(cluster, &observers, &fault_writer, load.seed, end),
    );
    wait_for_equal_digests(cluster, &sample_writer)?;
    record::read_back_trees(&mounts, &recording.output_directory, get_time() + CONVERGENCE_TIMEOUT)?;
    result.and(sample_writer.write_event(&Event::Fsck(cluster.take_sample("fsck")?)))
}

/// Delays the read-back until it is likely to succeed: a large tree allows only one walk to start within the limit.
fn wait_for_equal_digests(cluster: &Cluster, writer: &EventWriter) -> Result<()> {
    let deadline = get_time() + EQUAL_DIGEST_TIMEOUT;
    loop {
        let sample = cluster.take_sample::<SiteFsck>("fsck")?;
        let is_equal = sample.sites.iter().all(|site| site.tree_digest == sample.sites[0].tree_digest);
        writer.write_event(&Event::Fsck(sample))?;
        if is_equal || get_time() >= deadline {
            return Ok(());
        }
        sleep_until(get_time() + SECOND / 2);
    }
}

fn check_directory(history_directory: &Path, options: &CheckOptions) -> Result<()> {
    let report = check::check_history(&check::History::load(history_directory, options)?);
    print!("{}", report.format_results(options));
    let failed_checks = report.get_failed_checks(options);
    ensure!(failed_checks.is_empty(), "these checks found a violation or had no case: {}", failed_checks.join(", "));
    Ok(())
}
