//! Checks from the applied rows that each version was committed by the one holder of its file, on the previous version.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};

use pandofs_namespace::{DelegationRow, PlannedVersion};
use pandofs_protocol::Inode;
use pandofs_store::AppliedCommit;
use pandofs_transport::ShardId;

/// Both maps have the timestamps of transactions as keys.
#[derive(Default)]
pub(super) struct CommitHistory {
    /// It includes runs of a transaction that have not committed.
    planned: BTreeMap<u64, Vec<PlannedVersion>>,
    applied: BTreeMap<u64, BTreeMap<Inode, Option<DelegationRow>>>,
    applied_shards: BTreeSet<(u64, ShardId)>,
}

impl CommitHistory {
    pub fn record_probe(&mut self, value: &dyn Any) {
        if let Some(version) = value.downcast_ref::<PlannedVersion>() {
            self.planned.entry(version.timestamp).or_default().push(*version);
        } else if let Some(AppliedCommit { shard, timestamp, writes, .. }) = value.downcast_ref() {
            self.applied_shards.insert((*timestamp, *shard));
            let rows = Vec::from_iter(writes.iter().filter_map(DelegationRow::decode_write));
            if !self.applied.contains_key(timestamp) && (self.planned.contains_key(timestamp) || !rows.is_empty()) {
                tracing::debug!("{timestamp} commits {:?} and the delegations {rows:?}", self.planned.get(timestamp));
            }
            self.applied.entry(*timestamp).or_default().extend(rows);
        }
    }

    /// Returns the number of versions.
    pub fn check_commits(mut self) -> u64 {
        let (mut rows, mut version_times, mut version_count) = (BTreeMap::new(), BTreeMap::new(), 0);
        for (timestamp, changed_rows) in self.applied {
            let planned = self.planned.remove(&timestamp).unwrap_or_default().into_iter();
            for version in planned.filter(|version| self.applied_shards.contains(&(timestamp, version.shard))) {
                let row: Option<DelegationRow> = rows.get(&version.inode).copied().flatten();
                let is_holder = row.is_some_and(|row| (Some(row.holder), row.epoch) == (version.holder, version.epoch));
                assert!(is_holder, "a version was committed without the delegation: {version:?} under {row:?}");
                let previous = version_times.insert(version.inode, timestamp);
                assert!(
                    previous.is_none_or(|time| time == version.base.time),
                    "a version is stale: {version:?} follows {previous:?}"
                );
                version_count += 1;
            }
            rows.extend(changed_rows);
        }
        version_count
    }
}
