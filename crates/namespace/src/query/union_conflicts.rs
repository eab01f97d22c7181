//! A data shard's part of the conflicts in unions.
//!
//! The `Conflict` rows of a member describe it as if it were alone, and its `Collision` rows point to the names on which
//! the union differs from that.

use std::collections::BTreeMap;
use std::time::Duration;

use pandofs_crdt::{Collision, Entry, Location, combine_entries};
use pandofs_protocol::NameHash;
use pandofs_runtime::HashSet;
use pandofs_storage::KeyRange;
use pandofs_store::{Row, StoreError};
use pandofs_transport::ShardId;

use super::peer::RowPage;
use crate::name_groups::GroupReader;
use crate::rows::{RowKey, decode_entry_row};
use crate::service::NamespaceService;

/// After this time, the client repeats a list that would lack the clashes of unions that are still being scanned.
const SCAN_TIMEOUT: Duration = Duration::from_secs(2);
const SCAN_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// With more pending scans, a list fails without waiting.
const MAX_AWAITED_SCAN_COUNT: usize = 4096;

/// The location of a member's `Conflict` or `Collision` row, and whether it is the latter.
type IndexedName = (Location, bool);

impl NamespaceService {
    pub(super) async fn scan_conflicts(&self, shard: ShardId, range: KeyRange) -> Result<RowPage, StoreError> {
        let (RowPage { rows, rest }, mut visible_rows) = (self.scan_rows(shard, range).await?, Vec::new());
        let mut groups = BTreeMap::new();
        for row in rows {
            let (location, is_collision) = match RowKey::decode(&row.0) {
                Some(RowKey::Conflict { location, .. }) => (location, false),
                Some(RowKey::Collision(Collision { location, .. })) => (location, true),
                _ => {
                    visible_rows.push(row);
                    continue;
                }
            };
            match self.state.get_union(shard, location.parent) {
                Some(union) => {
                    let key = (union.get_representative(), NameHash::compute(&location.name).get_group_start());
                    groups.entry(key).or_insert((union, HashSet::default())).1.insert((location, is_collision));
                }
                None => visible_rows.extend((!is_collision).then_some(row)),
            }
        }
        let (table, mut reader) = (self.state.get_table(shard), GroupReader::new(&self.store.router.runtime));
        for ((_, hash), (union, names)) in groups {
            let (scan, site_names) =
                (|_, range: &_, limit| Ok(table.scan(range, limit)), self.state.site_names.clone());
            let overlay = move |rows: Vec<Row>| overlay_group(&rows, &names, &site_names);
            visible_rows.extend(reader.process_group(&union.members, hash, scan, overlay).await?);
        }
        Ok(RowPage { rows: visible_rows, rest })
    }

    /// Returns when the `Collision` rows of `shard` reflect the unions that have changed so far.
    pub(super) async fn wait_for_union_scans(&self, shard: ShardId) -> Result<(), StoreError> {
        self.store.reads.wait_for_acknowledged(shard).await?;
        let (runtime, mut pending) =
            (&self.store.router.runtime, self.state.list_union_scans(shard, MAX_AWAITED_SCAN_COUNT + 1));
        let deadline = runtime.get_monotonic_time() + SCAN_TIMEOUT;
        while (1..=MAX_AWAITED_SCAN_COUNT).contains(&pending.len()) && runtime.get_monotonic_time() < deadline {
            runtime.sleep(SCAN_POLL_INTERVAL).await;
            pending.retain(|&directory| self.state.has_union_scan(shard, directory));
        }
        if pending.is_empty() { Ok(()) } else { Err(StoreError::Aborted) }
    }
}

/// The `Conflict` rows that a union shows for `names`. `rows` are the entries of its members in their name group.
fn overlay_group(rows: &[Row], names: &HashSet<IndexedName>, site_names: &[String]) -> Vec<Row> {
    let entries = Vec::from_iter(rows.iter().map(decode_entry_row));
    // An entry that has both rows is reported for its `Conflict` row.
    let indexed = entries.iter().filter(|entry| names.contains(&(entry.get_location(), !entry.is_conflict())));
    let get_identity = |entry: &Entry| (entry.claim.inode, entry.claim.link_id);
    let identities = HashSet::from_iter(indexed.map(get_identity));
    let encode_row = |entry: Entry| {
        let key = RowKey::Conflict { is_directory: entry.claim.is_directory(), location: entry.get_location() };
        (key.encode(), entry.encode_value().into_vec().into())
    };
    let is_reported = |entry: &Entry| entry.is_conflict() && identities.contains(&get_identity(entry));
    combine_entries(entries, site_names).into_iter().filter(is_reported).map(encode_row).collect()
}
