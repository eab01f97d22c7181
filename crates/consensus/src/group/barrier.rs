//! The read barrier of one leader in one term.
//!
//! A round covers all callers that arrived before it started. It ends when one follower has confirmed, after that
//! start, that it has seen no later term, and the commit index of that start is applied. A node leads a term at most
//! once, so term and round number identify a round, and a delayed or duplicated reply cannot confirm another one.

use std::mem;

use tokio::sync::oneshot;

/// Fails if the leadership ends first.
pub type BarrierReceiver = oneshot::Receiver<()>;

struct Round {
    read_index: u64,
    is_confirmed: bool,
    waiters: Vec<oneshot::Sender<()>>,
}

#[derive(Default)]
pub struct Barrier {
    round_number: u64,
    round: Option<Round>,
    next_waiters: Vec<oneshot::Sender<()>>,
}

impl Barrier {
    pub fn add_waiter(&mut self) -> BarrierReceiver {
        let (sender, receiver) = oneshot::channel();
        self.next_waiters.push(sender);
        receiver
    }

    /// Ends the current round if possible, then starts the next one if it has waiters, and returns its number.
    pub fn advance_round(&mut self, applied_index: u64, commit_index: u64) -> Option<u64> {
        if let Some(round) = self.round.take_if(|round| round.is_confirmed && round.read_index <= applied_index) {
            for waiter in round.waiters {
                let _ = waiter.send(());
            }
        }
        if self.round.is_some() || self.next_waiters.is_empty() {
            return None;
        }
        let waiters = mem::take(&mut self.next_waiters);
        self.round = Some(Round { read_index: commit_index, is_confirmed: false, waiters });
        self.round_number += 1;
        Some(self.round_number)
    }

    pub fn confirm_round(&mut self, round_number: u64) {
        if let Some(round) = self.round.as_mut().filter(|_| round_number == self.round_number) {
            round.is_confirmed = true;
        }
    }

    pub fn get_unconfirmed_round(&self) -> Option<u64> {
        self.round.as_ref().filter(|round| !round.is_confirmed).map(|_| self.round_number)
    }

    /// Whether the current round waits only for entries to be applied.
    pub fn is_confirmed(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.is_confirmed)
    }
}
