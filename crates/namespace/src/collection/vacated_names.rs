//! Deletes each `VacatedName` row once its rename is stable, so that no racing write can arrive any more. If one has
//! arrived, the row stays for the rest of the save, unless the file is deleted first.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use pandofs_crdt::{Inode, VacatedName};
use pandofs_protocol::NameHash;
use pandofs_storage::ScanLimit;
use pandofs_store::{Row, StoreError, Write, WriteBatch};
use pandofs_transport::ShardId;

use crate::file::load_partial_record;
use crate::locks::get_group_lock;
use crate::query::PeerRequest;
use crate::rows::{RowKey, VacatedRow, ranges};
use crate::service::NamespaceService;

const PASS_INTERVAL: Duration = Duration::from_secs(1);
/// From the merge of a racing write. A name that stays free for longer was not vacated by a save.
const RACE_RETENTION_NANOSECONDS: u64 = 24 * 3600 * 1_000_000_000;
const BATCH_LIMIT: ScanLimit = ScanLimit { row_count: 1024, byte_count: 1 << 20 };

impl NamespaceService {
    /// Purges while this node leads `shard`.
    pub async fn purge_vacated_names(self: Rc<Self>, shard: ShardId) {
        let mut previous_horizon = 0;
        loop {
            self.store.router.runtime.sleep(PASS_INTERVAL).await;
            let horizon = self.state.get_stable_timestamps(shard).horizon;
            if horizon != previous_horizon && self.store.shards.is_leading(shard) {
                // A later pass repeats one that fails.
                let _ = self.run_purge_pass(shard, horizon).await;
            }
            previous_horizon = horizon;
        }
    }

    async fn run_purge_pass(&self, shard: ShardId, horizon: u64) -> Result<(), StoreError> {
        let (runtime, mut range) = (&self.store.router.runtime, ranges::get_vacated_range(None));
        while self.store.shards.is_leading(shard)
            && let rows = self.state.get_table(shard).scan(&range, BATCH_LIMIT)
            && let Some((last_key, _)) = rows.last()
        {
            range = range.start_after(last_key);
            let (mut expired, mut raced) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
            for row in rows {
                let VacatedRow { name, race_merged_at } = VacatedRow::decode_stored(&row.1);
                match race_merged_at {
                    _ if name.renamed_at.time >= horizon => {}
                    Some(time) if time.saturating_add(RACE_RETENTION_NANOSECONDS) >= horizon => {
                        raced.entry(self.state.shards.get_home_shard(name.inode)).or_default().push((name, row))
                    }
                    _ => expired.push(row),
                }
            }
            self.delete_vacated_rows(shard, expired).await?;
            let has_raced_rows = !raced.is_empty();
            for (home_shard, rows) in raced {
                let request = PeerRequest::ListRacedVacancies(rows.iter().map(|(name, _)| name.inode).collect());
                let current: Vec<VacatedName> = self.call_peer(home_shard, &request).await?;
                let obsolete = rows.into_iter().filter(|(name, _)| !current.contains(name)).map(|(_, row)| row);
                self.delete_vacated_rows(shard, obsolete.collect()).await?;
            }
            // The pause bounds the rate at which records are read.
            if has_raced_rows { runtime.sleep(PASS_INTERVAL) } else { runtime.yield_now() }.await;
        }
        Ok(())
    }

    /// The former names of the files `inodes` of `shard` whose renames a write has raced, and that no file has taken.
    pub(crate) async fn list_raced_vacancies(
        &self,
        shard: ShardId,
        inodes: &[Inode],
    ) -> Result<Vec<VacatedName>, StoreError> {
        let read = self.store.reads.read(shard, |view| {
            let mut vacancies = Vec::new();
            for &inode in inodes {
                vacancies.extend(load_partial_record(inode, view)?.iter().flat_map(|each| each.list_vacancies(inode)));
            }
            Ok(vacancies.into_iter().filter(|each| each.has_racing_write).map(|each| each.name).collect())
        });
        read.await
    }

    /// A row that is locked or has changed stays for a later pass.
    async fn delete_vacated_rows(&self, shard: ShardId, rows: Vec<Row>) -> Result<(), StoreError> {
        if rows.is_empty() {
            return Ok(());
        }
        let transaction = self.store.transactions.begin_shard_transaction(shard).await?;
        let mut writes = WriteBatch::default();
        for (key, value) in rows {
            if let Some(RowKey::VacatedName(location)) = RowKey::decode(&key)
                && transaction.try_lock(get_group_lock(location.parent, NameHash::compute(&location.name)))?
                && transaction.get_table().get(&key) == Some(value)
            {
                writes.push(Write::Delete { key });
            }
        }
        transaction.commit(writes).await
    }
}
