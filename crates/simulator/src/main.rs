//! Runs a range of seeds in parallel, and prints the failures and the coverage.
//!
//! Seeds run in child processes, a few in each. The layers of a node refer to each other for the life of a process, so
//! a simulated node is never freed; and a seed that aborts its process is reported like any other failure.

use std::io::{self, BufRead, BufReader};
use std::ops::Range;
use std::process::{Command, ExitCode, Stdio};
use std::sync::Mutex;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{panic, thread};

use clap::Parser;
use pandofs_runtime::probe::ARE_PROBES_ENABLED;
use pandofs_simulator::{
    PROBES, RACE_PROBES, RECOVERY_PROBES, Summary, open_files, run_race_seed, run_recovery_seed, run_seed,
};
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SEEDS_PER_PROCESS: u64 = 10;
/// In real time, because virtual time does not advance in a livelock.
const SEED_TIMEOUT: Duration = Duration::from_secs(120);

/// Runs simulated PandoFS clusters under faults. Exits with 1 if a seed fails or a probe is not reached.
#[derive(Parser)]
struct Arguments {
    /// FIRST..END, which excludes END, or one seed. `RUST_LOG=info` prints the scenario and the faults
    #[arg(value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// How many seeds run at once [default: the number of cores]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// Run one site whose mounts share open files, with locks, appends and mappings
    #[arg(long)]
    open_files: bool,
    /// Start no more seeds after a failure
    #[arg(long)]
    stop_at_failure: bool,
    /// Check the lag, `sync` and retirement beside jobs that write faster than the links ship
    #[arg(long)]
    recovery: bool,
    /// Like --recovery, beside racing calls and snapshots at all sites; check the data of each complete point and snapshot
    #[arg(long)]
    races: bool,
    /// Run the seeds in this process, and print one line of JSON for each
    #[arg(long, hide = true)]
    worker: bool,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let parse_seed = |text: &str| text.parse::<u64>().map_err(|error| format!("`{text}` is not a seed: {error}"));
    let seeds = match text.split_once("..") {
        Some((first, end)) => parse_seed(first)?..parse_seed(end)?,
        None => parse_seed(text).map(|seed| seed..seed.saturating_add(1))?,
    };
    if seeds.is_empty() { Err("the range is empty".into()) } else { Ok(seeds) }
}

fn create_failure(seed: u64, message: String) -> Summary {
    let mut summary = Summary::default();
    summary.failures.insert(seed, message);
    summary
}

fn print_json(summary: &Summary) {
    println!("{}", serde_json::to_string(summary).expect("a summary has a JSON form"));
}

/// Reports `seed` as failed and exits, unless the result is dropped within [`SEED_TIMEOUT`].
fn start_watchdog(seed: u64) -> mpsc::Sender<()> {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        if receiver.recv_timeout(SEED_TIMEOUT) == Err(RecvTimeoutError::Timeout) {
            print_json(&create_failure(seed, format!("the seed did not finish within {SEED_TIMEOUT:?} of real time")));
            std::process::exit(0);
        }
    });
    sender
}

/// Exits at the first failure, without running the destructors of a broken simulation.
fn run_worker(arguments: Arguments) {
    let filter = EnvFilter::builder().with_default_directive(tracing::level_filters::LevelFilter::OFF.into());
    tracing_subscriber::fmt().with_env_filter(filter.from_env_lossy()).without_time().with_writer(io::stderr).init();
    let run_seed = if arguments.open_files {
        open_files::run_seed
    } else if arguments.recovery {
        run_recovery_seed
    } else if arguments.races {
        run_race_seed
    } else {
        run_seed
    };
    for seed in arguments.seeds {
        panic::set_hook(Box::new(move |panic| {
            print_json(&create_failure(seed, panic.to_string().replace('\n', " ")));
            std::process::exit(0);
        }));
        let watchdog = start_watchdog(seed);
        let summary = run_seed(seed).into();
        drop(watchdog);
        print_json(&summary);
    }
}

/// Passes the summary of each seed to `report`, and starts another worker after each failure.
fn run_batch(arguments: &Arguments, mut seeds: Range<u64>, report: impl Fn(Summary)) -> io::Result<()> {
    while !seeds.is_empty() {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(arguments.open_files.then_some("--open-files"));
        command.args(arguments.recovery.then_some("--recovery"));
        command.args(arguments.races.then_some("--races"));
        let mut worker = command.args(["--worker", &format!("{seeds:?}")]).stdout(Stdio::piped()).spawn()?;
        for line in BufReader::new(worker.stdout.take().expect("stdout is piped")).lines() {
            report(serde_json::from_str(&line?)?);
            seeds.next();
        }
        let status = worker.wait()?;
        if !status.success()
            && let Some(seed) = seeds.next()
        {
            report(create_failure(seed, format!("the worker process ended with {status}")));
        }
    }
    Ok(())
}

fn run_seeds(arguments: &Arguments) -> io::Result<Summary> {
    let (remaining_seeds, total) = (Mutex::new(arguments.seeds.clone()), Mutex::new(Summary::default()));
    let take_batch = || {
        let is_stopped = arguments.stop_at_failure && !total.lock().expect("no thread panics").failures.is_empty();
        let mut seeds = remaining_seeds.lock().expect("no thread panics");
        let batch = seeds.start..seeds.end.min(seeds.start.saturating_add(SEEDS_PER_PROCESS));
        seeds.start = batch.end;
        (!is_stopped && !batch.is_empty()).then_some(batch)
    };
    let report = |summary: Summary| {
        summary.failures.iter().for_each(|(seed, message)| println!("seed {seed} failed: {message}"));
        total.lock().expect("no thread panics").add_summary(summary);
    };
    let thread_count = arguments.threads.map_or(thread::available_parallelism()?.get(), usize::from);
    thread::scope(|scope| {
        let run_batches = || std::iter::from_fn(take_batch).try_for_each(|batch| run_batch(arguments, batch, report));
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_batches)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
    })?;
    Ok(total.into_inner().expect("no thread panics"))
}

fn main() -> io::Result<ExitCode> {
    let (arguments, start_time) = (Arguments::parse(), Instant::now());
    if !ARE_PROBES_ENABLED {
        eprintln!("this build has no probes; use `cargo build --profile simulation -p pandofs-simulator`");
        return Ok(ExitCode::from(2));
    }
    if arguments.worker {
        run_worker(arguments);
        return Ok(ExitCode::SUCCESS);
    }
    let summary = run_seeds(&arguments)?;
    let probes = if arguments.open_files {
        open_files::PROBES
    } else if arguments.recovery {
        RECOVERY_PROBES
    } else if arguments.races {
        RACE_PROBES
    } else {
        PROBES
    };
    println!("{}; {:.0?} elapsed", summary.format_report(probes), start_time.elapsed());
    let problems = summary.list_coverage_problems(probes);
    problems.iter().for_each(|problem| println!("{problem}"));
    Ok(if summary.failures.is_empty() && problems.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
