//! Detects a shard that has lost commits while another shard of its site has not, as after a restore from backups of
//! different times or an accepted loss. Such a site must accept and exchange nothing: its log and its tables are not causally closed.
//!
//! The polls spread each shard's greatest commit timestamp, and every shard stores them all. A leader knows which values
//! its own shard can have had: those up to the one that it has inherited, and those from the first that it has reported.
//! Each term also starts by storing the gap before its timestamps, in case it ends before its first poll.
//!
//! [`super::audit`] and [`super::receipts`] cover the commits that the polls have not yet spread.

use std::cell::Cell;
use std::ops::Range;

use pandofs_storage::Table;
use pandofs_transport::{ShardId, SiteId};
use serde::{Deserialize, Serialize};

use super::command::{Command, Intent, Proposal};
use super::leader::Leader;
use super::replica::Replica;
use super::rows::{COMMIT_RECORD_KEY, GAPS_KEY, load_or_default};
use crate::merge::poll::Directive;
use crate::{Shards, StoreError};

const MAX_GAP_COUNT: usize = 256;

/// A commit timestamp of each shard, by its index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CommitVector(Vec<u64>);

impl CommitVector {
    fn get(&self, index: usize) -> u64 {
        self.0.get(index).copied().unwrap_or(0)
    }

    pub fn get_maximum(&self) -> u64 {
        self.0.iter().copied().max().unwrap_or(0)
    }

    fn raise_all(&mut self, other: &Self) {
        let indexes = 0..self.0.len().max(other.0.len());
        self.0 = indexes.map(|index| self.get(index).max(other.get(index))).collect();
    }

    fn covers(&self, other: &Self) -> bool {
        other.0.iter().enumerate().all(|(index, &timestamp)| self.get(index) >= timestamp)
    }
}

/// The row of each shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CommitRecord {
    commits: CommitVector,
    is_rolled_back: bool,
}

/// A shard's part of its reply to a poll.
#[derive(Default, Serialize, Deserialize)]
pub(crate) enum CommitReport {
    /// The reply to a directive without a vector.
    Stored(CommitVector),
    /// The shard's greatest commit timestamp.
    Intact(u64),
    #[default]
    RolledBack,
}

/// The vector of the next directive, from the `reports` of all shards on `previous`.
pub(crate) fn combine_reports<'a>(
    previous: Option<CommitVector>,
    reports: impl Iterator<Item = &'a CommitReport>,
) -> CommitVector {
    let (mut combined, mut latest) = (previous.unwrap_or_default(), CommitVector::default());
    for report in reports {
        latest.0.push(if let CommitReport::Intact(timestamp) = report { *timestamp } else { 0 });
        if let CommitReport::Stored(commits) = report {
            combined.raise_all(commits);
        }
    }
    combined.raise_all(&latest);
    combined
}

/// The state of one leader.
pub(crate) struct RollbackCheck {
    inherited_commit: u64,
    /// The first reported value above `inherited_commit`.
    first_reported_commit: Cell<u64>,
    is_intact: Cell<bool>,
    /// Set before the verdict is applied.
    is_rolled_back: Cell<bool>,
    /// The end of this term's gap. Unlike the term, a rollback does not repeat it.
    pub first_timestamp: Cell<u64>,
    /// The greatest timestamp of a logged transaction.
    logged_timestamp: Cell<u64>,
    has_unordered_prepare: Cell<bool>,
}

fn find_last_commit(replica: &Replica) -> u64 {
    // An earlier leader can have applied an intent before its outcome was logged.
    replica.intents.values().map(|intent| intent.proposal.timestamp).fold(replica.marks.committed, u64::max)
}

impl RollbackCheck {
    pub fn new(replica: &Replica) -> Self {
        let inherited_commit = find_last_commit(replica);
        Self {
            inherited_commit,
            first_reported_commit: Cell::new(u64::MAX),
            is_intact: Cell::new(false),
            is_rolled_back: Cell::new(false),
            first_timestamp: Cell::new(0),
            logged_timestamp: Cell::new(inherited_commit),
            has_unordered_prepare: Cell::new(!replica.intents.is_empty()),
        }
    }

    pub fn observe_proposal(&self, command: &Command) {
        if let Command::Commit { timestamp, .. }
        | Command::Prepare(Intent { proposal: Proposal { timestamp, .. }, .. }) = *command
        {
            if timestamp > self.logged_timestamp.get() {
                self.logged_timestamp.set(timestamp);
            } else if matches!(command, Command::Prepare(_)) {
                self.has_unordered_prepare.set(true);
            }
        }
    }

    /// Whether a `Prepare` has followed a greater timestamp since the last call. Its loss would not lower the shard's greatest
    /// commit timestamp, so the caller logs an empty commit.
    pub fn take_unordered_prepare(&self) -> bool {
        self.has_unordered_prepare.take()
    }

    /// Until this holds, the shard claims no position in any stream beyond what it has stored.
    pub fn is_intact(&self) -> bool {
        self.is_intact.get()
    }
}

fn load_record(table: &Table) -> CommitRecord {
    load_or_default(table, COMMIT_RECORD_KEY)
}

pub(crate) async fn record_rollback(leader: &Leader) -> Result<(), StoreError> {
    leader.rollback_check.is_rolled_back.set(true);
    leader.rollback_check.is_intact.set(false);
    let stored = load_record(&leader.table);
    if !stored.is_rolled_back {
        leader.propose(Command::StoreCommits(CommitRecord { is_rolled_back: true, ..stored })).await?;
        tracing::error!(
            "{} has lost commits, or depends on a shard that has; the site is read-only, and other sites refuse it",
            leader.shard
        );
    }
    Ok(())
}

fn load_gaps(table: &Table) -> Vec<Range<u64>> {
    load_or_default(table, GAPS_KEY)
}

impl Leader {
    /// Whether this shard is known to have no commit at `timestamp`.
    pub fn is_in_gap(&self, timestamp: u64) -> bool {
        let own_gap = self.rollback_check.inherited_commit + 1..self.rollback_check.first_timestamp.get();
        load_gaps(&self.table).into_iter().chain([own_gap]).any(|gap| gap.contains(&timestamp))
    }

    /// The greatest commit timestamp of this shard that the polls have spread.
    pub fn load_recorded_commit(&self) -> u64 {
        load_record(&self.table).commits.get(self.shard.to_index())
    }
}

impl Shards {
    /// This site if its topology shard has stored a rollback of any shard. A new leader reports that until it has polled.
    pub(crate) fn find_rolled_back_site(&self) -> Option<SiteId> {
        load_record(&self.get_replica(ShardId::TOPOLOGY).borrow().table).is_rolled_back.then_some(self.site)
    }

    /// Must precede the first transaction of `leader`.
    pub(crate) fn store_gap(&self, leader: &Leader, replica: &Replica) {
        let gap = find_last_commit(replica) + 1..leader.clock.generate_timestamp();
        leader.rollback_check.first_timestamp.set(gap.end);
        let checked_commit = leader.load_recorded_commit();
        let mut gaps = load_gaps(&leader.table);
        gaps.retain(|earlier| earlier.end > checked_commit && earlier.end <= gap.start);
        gaps.push(gap);
        gaps.drain(..gaps.len().saturating_sub(MAX_GAP_COUNT));
        drop(leader.propose_lazily(Command::StoreGaps(gaps)));
    }

    /// `has_lost_entries` sees every entry that was committed before the call, unless the shard has lost it.
    pub(crate) async fn record_rollback_if(
        &self,
        leader: &Leader,
        has_lost_entries: impl FnOnce(&Replica) -> bool,
    ) -> Result<(), StoreError> {
        leader.confirm_leadership().await?;
        let is_rolled_back = has_lost_entries(&self.get_replica(leader.shard).borrow());
        if is_rolled_back { record_rollback(leader).await } else { Ok(()) }
    }

    /// Compares the shard of `leader` with the vector of `directive`, and stores that.
    pub(crate) async fn check_rollback(
        &self,
        leader: &Leader,
        directive: &Directive,
    ) -> Result<CommitReport, StoreError> {
        let (check, stored) = (&leader.rollback_check, load_record(&leader.table));
        let Some(commits) = &directive.commits else { return Ok(CommitReport::Stored(stored.commits)) };
        let lost_commits = check.inherited_commit + 1..check.first_reported_commit.get();
        let mut gaps = load_gaps(&leader.table).into_iter().chain([lost_commits]);
        let is_lost = gaps.any(|gap| gap.contains(&commits.get(leader.shard.to_index())));
        if is_lost || stored.is_rolled_back || check.is_rolled_back.get() {
            // This fails for a deposed leader, which lacks only the commits of its successor.
            return record_rollback(leader).await.map(|()| CommitReport::RolledBack);
        }
        if directive.audits.finished.contains(&leader.get_audit()) {
            check.is_intact.set(true);
        }
        let record = CommitRecord { commits: commits.clone(), is_rolled_back: false };
        if directive.should_trim && record != stored && commits.covers(&stored.commits) {
            drop(leader.propose_lazily(Command::StoreCommits(record)));
        }
        let committed = self.get_replica(leader.shard).borrow().marks.committed;
        if committed > check.inherited_commit {
            check.first_reported_commit.update(|first| first.min(committed));
        }
        Ok(CommitReport::Intact(committed))
    }
}
