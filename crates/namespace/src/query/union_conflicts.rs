//! A data shard's part of the conflicts in unions.
//!
//! The `Conflict` rows of a member describe it as if it were alone, and its `Collision` rows point to the names on which
//! the union differs from that.

use std::time::Duration;

use pandofs_crdt::{Collision, combine_entries};
use pandofs_storage::{KeyRange, Table};
use pandofs_store::{Row, StoreError};
use pandofs_transport::ShardId;

use super::peer::RowPage;
use crate::rows::RowKey;
use crate::service::NamespaceService;
use crate::union::StoredEntries;

/// After this time, a list goes without the clashes in the unions that are still being scanned.
const SCAN_TIMEOUT: Duration = Duration::from_secs(2);
const SCAN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_AWAITED_SCAN_COUNT: usize = 4096;
const ROWS_PER_YIELD: usize = 64;

impl NamespaceService {
    pub(super) async fn scan_conflicts(&self, shard: ShardId, range: KeyRange) -> Result<RowPage, StoreError> {
        let (RowPage { rows, rest }, mut visible_rows) = (self.scan_rows(shard, range).await?, Vec::new());
        let table = self.state.get_table(shard);
        for (index, batch) in rows.chunks(ROWS_PER_YIELD).enumerate() {
            if index > 0 {
                self.store.router.runtime.yield_now().await;
            }
            visible_rows.extend(batch.iter().filter_map(|row| self.overlay_row(shard, &table, row)));
        }
        Ok(RowPage { rows: visible_rows, rest })
    }

    fn overlay_row(&self, shard: ShardId, mut table: &Table, row: &Row) -> Option<Row> {
        let (location, is_collision) = match RowKey::decode(&row.0) {
            Some(RowKey::Conflict { location, .. }) => (location, false),
            Some(RowKey::Collision(Collision { location, .. })) => (location, true),
            _ => return Some(row.clone()),
        };
        let Some(union) = self.state.get_union(shard, location.parent) else {
            return (!is_collision).then(|| row.clone());
        };
        let Ok(entries) = union.read_member_entries(&mut StoredEntries(&mut table), &location.name);
        // An entry that has both rows is reported for its `Conflict` row.
        let stored =
            entries.iter().find(|each| each.get_location() == location && each.is_conflict() != is_collision)?;
        let claim = stored.claim.clone();
        let entry = combine_entries(entries, &self.state.site_names).into_iter().find(|each| each.claim == claim)?;
        let key = RowKey::Conflict { is_directory: claim.is_directory(), location: entry.get_location() };
        entry.is_conflict().then(|| (key.encode(), entry.encode_value().into_vec().into()))
    }

    /// Returns when the `Collision` rows of `shard` reflect the unions that have changed so far, or after a timeout.
    pub(super) async fn wait_for_union_scans(&self, shard: ShardId) -> Result<(), StoreError> {
        self.store.reads.wait_for_acknowledged(shard).await?;
        let (runtime, mut pending) =
            (&self.store.router.runtime, self.state.list_union_scans(shard, MAX_AWAITED_SCAN_COUNT));
        let deadline = runtime.get_monotonic_time() + SCAN_TIMEOUT;
        while !pending.is_empty() && runtime.get_monotonic_time() < deadline {
            runtime.sleep(SCAN_POLL_INTERVAL).await;
            pending.retain(|&directory| self.state.has_union_scan(shard, directory));
        }
        Ok(())
    }
}
