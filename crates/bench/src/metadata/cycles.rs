//! Crossings: two sites move two directories of one level into each other at the same time.
//!
//! The initiator sends both moves to a peer. On arrival, each of the two workers makes its move as its next directory
//! move. If both succeed, neither site had seen the other's move, so they form a cycle. When the peer's result has come
//! back, the initiator looks up both directories, and counts the cycle if exactly one move has been undone.
//!
//! Other moves go to the level above, and a nested directory joins no crossing, so no other cycle can form.

use std::cell::{Cell, RefCell};
use std::rc::Weak;
use std::time::{Duration, Instant};

use pandofs_client::{Error, Inode, NamespaceError};
use pandofs_runtime::HashMap;
use pandofs_transport::SiteId;

use super::directories::MovableDirectory;
use super::{MetadataCalls, Object};
use crate::outcome::{Failure, Outcome, Success, ensure_answer};
use crate::tree::Directory;

/// Five sites at 30,000 calls a second make 630,000 moves a minute, and so 630 crossings.
const MOVES_PER_CROSSING: u32 = 1000;
/// At low rates, a worker starts crossings at this interval instead.
const MAX_CROSSING_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub struct CrossingMove {
    initiator: SiteId,
    source: Directory,
    target: Inode,
}

#[derive(Clone, Debug)]
pub struct MoveResult {
    crossing_move: CrossingMove,
    outcome: Outcome,
}

pub struct CycleState {
    calls: Weak<MetadataCalls>,
    moves_since_crossing: Cell<u32>,
    /// `None` before the first crossing.
    last_crossing: Cell<Option<Instant>>,
    /// The first result of each crossing that this worker initiated, by the inode of the moved directory.
    results: RefCell<HashMap<Inode, MoveResult>>,
}

impl CycleState {
    pub fn new(calls: Weak<MetadataCalls>) -> Self {
        Self { calls, moves_since_crossing: Cell::new(0), last_crossing: Cell::new(None), results: RefCell::default() }
    }
}

impl MetadataCalls {
    pub(super) fn start_crossing_if_due(&self) {
        let state = &self.cycles;
        state.moves_since_crossing.update(|count| count + 1);
        let is_recent = state.last_crossing.get().is_some_and(|time| time.elapsed() < MAX_CROSSING_INTERVAL);
        if (state.moves_since_crossing.get() >= MOVES_PER_CROSSING || !is_recent)
            && let Some(site) = self.exchange.draw_destination()
            && let Some([first, second]) = self.take_directory_pair()
        {
            state.moves_since_crossing.set(0);
            state.last_crossing.set(Some(Instant::now()));
            let create_move =
                |source, target: Directory| CrossingMove { initiator: self.worker.site, source, target: target.inode };
            let moves = [create_move(first, second), create_move(second, first)];
            self.exchange.send_object(site, Object::Crossing(Box::new(moves)));
        }
    }

    fn take_directory_pair(&self) -> Option<[Directory; 2]> {
        let (pool, random) = (&mut self.directories.borrow_mut(), &mut self.worker.borrow_random());
        if !pool.has_surplus() {
            return None;
        }
        let first = pool.take_matching_object(random, |movable| !movable.is_nested)?;
        let is_match = |other: &MovableDirectory| !other.is_nested && other.directory.level == first.directory.level;
        let second = pool.take_matching_object(random, is_match);
        if second.is_none() {
            pool.insert_object(first, random);
        }
        Some([first.directory, second?.directory])
    }

    pub(super) async fn make_crossing_move(&self, crossing_move: CrossingMove) -> Outcome {
        let outcome = match self.send_move(crossing_move.source, crossing_move.target).await {
            Ok(()) => Ok(Success::Mutation),
            Err(Error::Namespace(NamespaceError::MoveIntoDescendant)) => Err(Failure::Raced),
            Err(error) => Err(Failure::from(error).add_context(|| format!("{crossing_move:?}"))),
        };
        let result = MoveResult { crossing_move, outcome: outcome.clone() };
        match crossing_move.initiator {
            site if site == self.worker.site => self.record_move_result(result),
            site => self.exchange.send_object(site, Object::CrossingResult(Box::new(result))),
        }
        outcome
    }

    pub(super) fn record_move_result(&self, result: MoveResult) {
        let mut results = self.cycles.results.borrow_mut();
        let Some(other) = results.remove(&result.crossing_move.target) else {
            results.insert(result.crossing_move.source.inode, result);
            return;
        };
        let calls = self.cycles.calls.upgrade().expect("the calls own their state");
        self.worker.runtime.spawn(async move {
            let results = [result, other];
            if let Err(failure) = calls.inspect_crossing(&results).await {
                calls.worker.report_failure(&failure.add_context(|| format!("crossing {results:?}")));
            }
        });
    }

    /// Returns both directories to the pool, unless their positions are unknown.
    async fn inspect_crossing(&self, results: &[MoveResult; 2]) -> Result<(), Failure> {
        if results.iter().any(|result| matches!(result.outcome, Err(Failure::Unknown | Failure::Wrong(_)))) {
            return Ok(());
        }
        let mut nested_count = 0;
        let mut directories = Vec::new();
        for MoveResult { crossing_move: CrossingMove { source, target, .. }, outcome } in results {
            let is_nested = self.is_in_parent(*source, *target).await?;
            let is_unmoved = self.is_in_parent(*source, source.parent).await?;
            ensure_answer!(is_nested != is_unmoved, "{} is in both or neither of its two parents", source.inode);
            ensure_answer!(outcome.is_ok() || is_unmoved, "the failed move of {} took effect", source.inode);
            let parent = if is_nested { *target } else { source.parent };
            directories.push(MovableDirectory { directory: Directory { parent, ..*source }, is_nested });
            nested_count += usize::from(is_nested);
        }
        let success_count = results.iter().filter(|result| result.outcome.is_ok()).count();
        ensure_answer!(nested_count == success_count.min(1), "{nested_count} of the moves are in effect");
        let has_raced = results.iter().any(|result| result.outcome == Err(Failure::Raced));
        ensure_answer!(success_count > 0 || !has_raced, "a move was refused as a cycle, but the other had no effect");
        self.cycle_count.update(|count| count + u64::from(success_count == 2));
        directories.into_iter().for_each(|directory| self.keep_object(Object::Directory(directory)));
        Ok(())
    }

    async fn is_in_parent(&self, directory: Directory, parent: Inode) -> Result<bool, Failure> {
        match self.worker.select_client().lookup(parent, directory.get_location().name.as_bytes()).await {
            Err(error) if error.is_not_found() => Ok(false),
            result => Ok(result?.inode == directory.inode),
        }
    }
}
