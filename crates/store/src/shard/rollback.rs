//! Detects a shard that has lost commits while another shard of its site has not, as after a restore from backups of
//! different times or an accepted loss. Such a site must exchange nothing: its log and its tables are not causally closed.
//!
//! The polls spread each shard's greatest commit timestamp, and every shard stores them all. A leader knows which values
//! its own shard can have had: those up to the one that it has inherited, and those from the first that it has reported.

use std::cell::Cell;

use pandofs_storage::Table;
use serde::{Deserialize, Serialize};

use super::command::Command;
use super::leader::Leader;
use super::replica::Replica;
use super::rows::{COMMIT_RECORD_KEY, decode_stored};
use crate::merge::poll::Directive;
use crate::{Shards, StoreError};

/// A commit timestamp of each shard, by its index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CommitVector(Vec<u64>);

impl CommitVector {
    fn get(&self, index: usize) -> u64 {
        self.0.get(index).copied().unwrap_or(0)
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
}

impl RollbackCheck {
    pub fn new(replica: &Replica) -> Self {
        // An earlier leader can have applied an intent before its outcome was logged.
        let intents = replica.intents.values().map(|intent| intent.proposal.timestamp);
        Self {
            inherited_commit: intents.fold(replica.marks.committed, u64::max),
            first_reported_commit: Cell::new(u64::MAX),
            is_intact: Cell::new(false),
        }
    }

    /// Until this holds, the shard claims no position in any stream beyond what it has stored.
    pub fn is_intact(&self) -> bool {
        self.is_intact.get()
    }
}

fn load_record(table: &Table) -> CommitRecord {
    table.get(COMMIT_RECORD_KEY).map(|value| decode_stored(&value)).unwrap_or_default()
}

impl Shards {
    /// Compares the shard of `leader` with the vector of `directive`, and stores that. A site without peers continues with
    /// whatever it has.
    pub(crate) async fn check_rollback(
        &self,
        leader: &Leader,
        directive: &Directive,
    ) -> Result<CommitReport, StoreError> {
        let (check, stored) = (&leader.rollback_check, load_record(&leader.table));
        let Some(commits) = &directive.commits else { return Ok(CommitReport::Stored(stored.commits)) };
        let has_peers = self.list_peer_sites().any(|peer| directive.retirements.get(peer).is_none());
        let lost_commits = check.inherited_commit + 1..check.first_reported_commit.get();
        let is_rolled_back =
            has_peers && (stored.is_rolled_back || lost_commits.contains(&commits.get(leader.shard.to_index())));
        let record =
            if has_peers { CommitRecord { commits: commits.clone(), is_rolled_back } } else { Default::default() };
        check.is_intact.set(!is_rolled_back);
        if is_rolled_back {
            if !stored.is_rolled_back {
                // This fails for a deposed leader, which lacks only the commits of its successor.
                leader.propose(Command::StoreCommits(record)).await?;
                tracing::error!("{} has lost commits that other shards have seen; the site is refused", leader.shard);
            }
            return Ok(CommitReport::RolledBack);
        }
        if directive.should_trim && record != stored && (!has_peers || commits.covers(&stored.commits)) {
            drop(leader.propose_lazily(Command::StoreCommits(record)));
        }
        let committed = self.get_replica(leader.shard).borrow().marks.committed;
        if committed > check.inherited_commit {
            check.first_reported_commit.update(|first| first.min(committed));
        }
        Ok(CommitReport::Intact(committed))
    }
}
