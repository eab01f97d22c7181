//! Simulates five sites under one move rule and checks the result. Then replays the work of one site on the whole tree,
//! and measures its CPU time.

mod checks;
mod popping;
mod rule;
mod simulation;
mod tree;
mod undo_redo;

use std::hint::black_box;
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use rustix::time::{ClockId, clock_gettime};

use crate::checks::{check_replica, check_run};
use crate::rule::Rule;
use crate::simulation::{ISOLATED_SITE, Phase, Simulation};
use crate::tree::Tree;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum RuleName {
    Popping,
    UndoRedo,
}

#[derive(Clone, Copy, Debug, Parser)]
struct Settings {
    rule: RuleName,
    #[arg(long, default_value_t = 15_000_000, value_parser = clap::value_parser!(u64).range(10_000..=1_000_000_000))]
    directories: u64,
    #[arg(long, default_value_t = 20)]
    steady_seconds: u64,
    /// How long one site is cut off, after the steady phase
    #[arg(long, default_value_t = 0)]
    partition_seconds: u64,
    /// The most moves that a site merges at once
    #[arg(long, default_value_t = 5000, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(1000..))]
    batch_limit: usize,
    /// The share of moves that nest 100 directories in each other, from 0 to 1
    #[arg(long, default_value_t = 0.0)]
    hot_share: f64,
    /// Timed replays, each on a newly loaded tree
    #[arg(long, default_value_t = 3)]
    runs: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Copy, Default)]
struct PhaseCost {
    move_count: u32,
    total_time: Duration,
    longest_batch: Duration,
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn read_resident_bytes() -> u64 {
    let text = std::fs::read_to_string("/proc/self/statm").expect("/proc is mounted");
    let page_count: u64 = text.split(' ').nth(1).and_then(|field| field.parse().ok()).expect("statm has numbers");
    page_count * rustix::param::page_size() as u64
}

fn replay_steps<R: Rule>(replica: &mut R, simulation: &Simulation<R>) -> [PhaseCost; 4] {
    let mut costs = [PhaseCost::default(); 4];
    for step in &simulation.steps {
        let (cost, batch) = (&mut costs[step.phase as usize], Vec::from_iter(step.remote_moves.iter().map(Rc::as_ref)));
        let start_time = read_cpu_time();
        black_box(replica.apply_moves(&batch, step.horizons));
        cost.longest_batch = cost.longest_batch.max(read_cpu_time() - start_time);
        for local_move in &step.local_moves {
            black_box(replica.apply_moves(&[local_move], step.horizons));
        }
        cost.total_time += read_cpu_time() - start_time;
        cost.move_count += (batch.len() + step.local_moves.len()) as u32;
    }
    costs
}

fn measure_rule<R: Rule>(settings: Settings) {
    let (tree, initial_bytes) = (Tree { directory_count: settings.directories }, read_resident_bytes());
    // The first tree is loaded before the allocator has free memory to reuse.
    let mut first_replica: Option<R> = (settings.runs > 0).then(|| tree.load_all());
    if first_replica.is_some() {
        println!("{} resident bytes per directory", (read_resident_bytes() - initial_bytes) / tree.directory_count);
    }
    let mut simulation = Simulation::<R>::run(settings);
    let undone_count = check_run(&simulation, tree);
    println!("valid and converged; {undone_count} of {} moves undone", simulation.moves.len());
    let expected = mem::take(&mut simulation.replicas).into_iter().nth(ISOLATED_SITE).expect("the site exists");
    for run in 1..=settings.runs {
        let mut replica = first_replica.take().unwrap_or_else(|| tree.load_all());
        let costs = replay_steps(&mut replica, &simulation);
        check_replica(&replica, &expected, &simulation);
        for phase in [Phase::Steady, Phase::CatchUp] {
            let PhaseCost { move_count, total_time, longest_batch } = costs[phase as usize];
            if let Some(move_time) = total_time.checked_div(move_count) {
                println!(
                    "run {run}, {phase:?}: {move_count} moves in {total_time:.2?}, {move_time:.2?} each; longest batch {longest_batch:.1?}"
                );
            }
        }
    }
}

fn main() {
    let settings = Settings::parse();
    println!("{settings:?}");
    match settings.rule {
        RuleName::Popping => measure_rule::<popping::Popping>(settings),
        RuleName::UndoRedo => measure_rule::<undo_redo::UndoRedo>(settings),
    }
}
