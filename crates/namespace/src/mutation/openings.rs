//! Publishes the restrictions that the [`Opening`] rows of a shard require, and deletes those rows.

use std::cell::Cell;

use pandofs_crdt::{FileChange, FileUpdate, Plan, Restrictions, Timestamp};
use pandofs_storage::ScanLimit;
use pandofs_store::{Row, SiteSnapshot, StoreError, Write, WriteBatch};
use pandofs_transport::ShardId;

use super::attributes::append_file_change;
use super::{CallResult, Mutation};
use crate::application::NodeState;
use crate::file::load_record;
use crate::openings::{Opening, OpeningSearch, RacedFile};
use crate::rows::{RowKey, decode_stored, ranges};
use crate::service::NamespaceService;

const PAGE_LIMIT: ScanLimit = ScanLimit::with_row_count(16_384);

impl NodeState {
    pub fn has_openings(&self, shard: ShardId) -> bool {
        !self.get_table(shard).scan(&ranges::get_opening_range(), ScanLimit::with_row_count(1)).is_empty()
    }
}

impl NamespaceService {
    /// This node must lead `shard`.
    pub(super) async fn check_openings(&self, shard: ShardId) -> Result<(), StoreError> {
        let mut range = ranges::get_opening_range();
        while let rows = self.state.get_table(shard).scan(&range, PAGE_LIMIT)
            && let Some((last_key, _)) = rows.last()
        {
            range = range.start_after(last_key);
            let snapshot =
                SiteSnapshot::create(&self.store.router, self.store.site).await.map_err(|_| StoreError::Aborted)?;
            let result = self.restrict_raced_files(shard, &snapshot, &rows).await;
            snapshot.close().await;
            result?;
            let mut writes = WriteBatch::default();
            rows.into_iter().for_each(|(key, _)| writes.push(Write::Delete { key }));
            self.store.transactions.begin_shard_transaction(shard).await?.commit(writes).await?;
        }
        Ok(())
    }

    async fn restrict_raced_files(
        &self,
        shard: ShardId,
        snapshot: &SiteSnapshot,
        rows: &[Row],
    ) -> Result<(), StoreError> {
        let mut search = OpeningSearch::new(&self.state, snapshot, self.store.site);
        for (key, value) in rows {
            let Some(RowKey::Opening { directory, timestamp }) = RowKey::decode(key) else { continue };
            let files = search.find_raced_files(directory, decode_stored::<Opening>(value)).await;
            for file in files.map_err(|_| StoreError::Aborted)? {
                let restricted_at = Cell::new(0);
                let restrict = |mutation: &mut Mutation| {
                    let is_restricted = mutation.restrict_raced_file(&file, timestamp)?;
                    restricted_at.set(if is_restricted { mutation.transaction.get_timestamp() } else { 0 });
                    Ok(())
                };
                self.run_internal_mutation(shard, restrict).await?;
                self.state.get_union_checks(shard).last_foreign_operation.update(|last| last.max(restricted_at.get()));
            }
        }
        Ok(())
    }
}

impl Mutation<'_, '_> {
    /// Returns whether the file has needed a restriction.
    fn restrict_raced_file(&mut self, file: &RacedFile, opened_at: Timestamp) -> CallResult<bool> {
        let (inode, home) = (file.inode, self.state.shards.get_home_shard(file.inode));
        let Some(record) = load_record(inode, &mut (&mut *self.transaction, home))? else { return Ok(false) };
        let Some(scope) = file.barriers.find_required_scope(record.get_marked_ownership()) else { return Ok(false) };
        let (mut plan, mut restrictions) = (Plan::default(), Restrictions::default());
        restrictions.add_restriction(scope, &[file.cause, opened_at]);
        plan.files.push(FileUpdate { inode, before: Some(record.clone()), after: record });
        append_file_change(&mut plan, inode, self.create_first_stamp(), |_| FileChange::Restrict(restrictions));
        Ok(self.apply_plan(&plan).map(|()| true)?)
    }
}
