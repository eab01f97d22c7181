//! Five sites in simulated time. They load only the directories that a move touches, which changes no result.
//!
//! In each tick, every site merges one batch, oldest moves first, and then makes its own moves.

use std::array;
use std::collections::VecDeque;
use std::rc::Rc;

use pandofs_crdt::{Inode, Timestamp};
use pandofs_transport::SiteId;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use crate::Settings;
use crate::rule::{Horizons, Move, Rule};
use crate::tree::{START_TIME, Tree};

const SITE_COUNT: usize = 5;
/// Sydney. It is also the site whose work is timed.
pub const ISOLATED_SITE: usize = 4;
const ROUND_TRIP_MILLISECONDS: [[u64; SITE_COUNT]; SITE_COUNT] = [
    [0, 120, 250, 160, 180],
    [120, 0, 130, 210, 250],
    [250, 130, 0, 80, 150],
    [160, 210, 80, 0, 130],
    [180, 250, 150, 130, 0],
];
const TICK_MILLISECONDS: u64 = 50;
const TICK_NANOSECONDS: u64 = TICK_MILLISECONDS * 1_000_000;
/// 7% of 30,000 operations a second.
const MOVES_PER_TICK: u64 = 105;
const CROSSING_SHARE: f64 = 0.001;
/// The other moves of hot directories return them to their level.
const HOT_NESTING_SHARE: f64 = 0.9;

pub type SharedMove<R> = Rc<Move<<R as Rule>::Operations>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Steady,
    Partition,
    /// Until no site has a backlog. Sites continue to make moves.
    CatchUp,
    /// Until the last moves have arrived.
    Drain,
}

/// One tick of one site.
pub struct Step<R: Rule> {
    pub phase: Phase,
    pub horizons: Horizons,
    pub remote_moves: Vec<SharedMove<R>>,
    pub local_moves: Vec<SharedMove<R>>,
}

pub struct Simulation<R: Rule> {
    pub replicas: [R; SITE_COUNT],
    /// Sorted by timestamp once the run has ended.
    pub moves: Vec<SharedMove<R>>,
    /// Of [`ISOLATED_SITE`].
    pub steps: Vec<Step<R>>,
    settings: Settings,
    tree: Tree,
    random: Pcg64Mcg,
    /// By receiver and origin.
    inboxes: [[VecDeque<SharedMove<R>>; SITE_COUNT]; SITE_COUNT],
    /// By tick: the smallest merged horizon of any site.
    common_horizons: Vec<u64>,
    /// By site: its halves of crossings, as directory and destination.
    crossings: [Vec<(Inode, Inode)>; SITE_COUNT],
}

fn get_tick(time: u64) -> u64 {
    (time - START_TIME) / TICK_NANOSECONDS
}

impl<R: Rule> Simulation<R> {
    pub fn run(settings: Settings) -> Self {
        let mut simulation = Self {
            replicas: array::from_fn(|_| R::default()),
            moves: Vec::new(),
            steps: Vec::new(),
            settings,
            tree: Tree { directory_count: settings.directories },
            random: Pcg64Mcg::seed_from_u64(settings.seed),
            inboxes: Default::default(),
            common_horizons: Vec::new(),
            crossings: Default::default(),
        };
        for (phase, seconds) in
            [(Phase::Steady, settings.steady_seconds), (Phase::Partition, settings.partition_seconds)]
        {
            (0..seconds * 1000 / TICK_MILLISECONDS).for_each(|_| _ = simulation.run_tick(phase));
        }
        while settings.partition_seconds > 0 && simulation.run_tick(Phase::CatchUp) {}
        while simulation.inboxes.iter().flatten().any(|inbox| !inbox.is_empty()) {
            simulation.run_tick(Phase::Drain);
        }
        simulation.moves.sort_by_key(|each| each.timestamp);
        simulation
    }

    /// Returns whether any batch was full.
    fn run_tick(&mut self, phase: Phase) -> bool {
        let tick = self.common_horizons.len() as u64;
        let now = START_TIME + tick * TICK_NANOSECONDS;
        // Every site has merged all that was written before this tick, and nothing since is backdated below its horizon.
        let settled_tick = self.common_horizons.last().and_then(|&horizon| get_tick(horizon).checked_sub(1));
        let stable = settled_tick.map_or(START_TIME, |tick| self.common_horizons[tick as usize]);
        let mut steps: [Step<R>; SITE_COUNT] = array::from_fn(|site| {
            let remote_moves = self.take_batch(site, tick, phase);
            let oldest_times = self.inboxes[site].iter().filter_map(|inbox| Some(inbox.front()?.timestamp.time));
            let horizons = Horizons { merged: oldest_times.fold(now, u64::min), stable };
            self.replicas[site].apply_moves(&Vec::from_iter(remote_moves.iter().map(Rc::as_ref)), horizons);
            Step { phase, horizons, remote_moves, local_moves: Vec::new() }
        });
        for move_index in 0..if phase == Phase::Drain { 0 } else { MOVES_PER_TICK } {
            let time = now + (move_index + 1) * (TICK_NANOSECONDS / (MOVES_PER_TICK + 1));
            for (site, step) in steps.iter_mut().enumerate() {
                step.local_moves.extend(self.make_move(site, time, step.horizons));
            }
        }
        self.common_horizons.push(steps.iter().map(|step| step.horizons.merged).fold(now, u64::min));
        let has_backlog = steps.iter().any(|step| step.remote_moves.len() == self.settings.batch_limit);
        self.steps.extend(steps.into_iter().nth(ISOLATED_SITE));
        has_backlog
    }

    /// The delays, in whole ticks, satisfy the triangle inequality, so this order is causal.
    fn take_batch(&mut self, site: usize, tick: u64, phase: Phase) -> Vec<SharedMove<R>> {
        let mut batch = Vec::new();
        while batch.len() < self.settings.batch_limit {
            let arrived = self.inboxes[site].iter().enumerate().filter_map(|(origin, inbox)| {
                let timestamp = inbox.front()?.timestamp;
                let delay = (ROUND_TRIP_MILLISECONDS[site][origin] / 2).div_ceil(TICK_MILLISECONDS);
                let is_cut = phase == Phase::Partition && [site, origin].contains(&ISOLATED_SITE);
                (!is_cut && get_tick(timestamp.time) + delay <= tick).then_some((timestamp, origin))
            });
            let Some((_, origin)) = arrived.min() else { break };
            batch.extend(self.inboxes[site][origin].pop_front());
        }
        batch
    }

    fn draw_move(&mut self, site: usize) -> (Inode, Inode) {
        let (tree, random) = (self.tree, &mut self.random);
        if let Some(crossing) = self.crossings[site].pop() {
            return crossing;
        }
        let is_hot = random.random_bool(self.settings.hot_share);
        let directory = if is_hot { tree.draw_hot_directory(random) } else { tree.draw_directory(random) };
        if is_hot && random.random_bool(HOT_NESTING_SHARE) {
            (directory, tree.draw_hot_directory(random))
        } else if random.random_bool(CROSSING_SHARE) {
            let other = tree.draw_from_same_level(directory, random);
            self.crossings[(site + random.random_range(1..SITE_COUNT)) % SITE_COUNT].push((other, directory));
            (directory, other)
        } else {
            (directory, tree.draw_parent(directory, random))
        }
    }

    /// `None` if the move is invalid at `site`, or changes nothing.
    fn make_move(&mut self, site: usize, time: u64, horizons: Horizons) -> Option<SharedMove<R>> {
        let (directory, destination) = self.draw_move(site);
        for replica in &mut self.replicas {
            [directory, destination].into_iter().for_each(|inode| self.tree.load_directory(replica, inode));
        }
        let (replica, timestamp) =
            (&mut self.replicas[site], Timestamp { time, origin: SiteId(site as u16), sequence: 0 });
        replica.get_parent(directory).filter(|&parent| parent != destination)?;
        let operations = replica.plan_move(timestamp, directory, destination, horizons)?;
        let new_move = Rc::new(Move { timestamp, directory, destination, operations });
        replica.apply_moves(&[&new_move], horizons);
        assert_eq!(replica.get_parent(directory), Some(destination), "a local move takes effect");
        for receiver in (0..SITE_COUNT).filter(|&receiver| receiver != site) {
            self.inboxes[receiver][site].push_back(new_move.clone());
        }
        self.moves.push(new_move.clone());
        Some(new_move)
    }
}
