//! The `RacedName` rows, by which the two sites of a write and a racing rename keep the write if the name is reused.
//!
//! A merge writes the row on the home shard of the file. At the writer's site, the leader of that shard looks the name up until another file has it, the file no
//! longer [needs a link](pandofs_crdt::FileRecord::needs_replacement), or the rename is too old to belong to a save.

use std::time::Duration;

use pandofs_crdt::{Call, Inode, RacedName, VacatedName};
use pandofs_runtime::codec::encode;
use pandofs_storage::ScanLimit;
use pandofs_store::{Interrupt, JobStep, LockMode, StoreError, Write};
use pandofs_transport::{ShardId, SiteId};
use serde::{Deserialize, Serialize};

use super::{CallResult, Mutation};
use crate::application::NodeState;
use crate::file::load_partial_record;
use crate::locks::get_file_lock;
use crate::rows::{RowKey, decode_stored, ranges};
use crate::service::NamespaceService;

/// From the merge of the race. A file that gets the name later is unrelated to the rename.
const MAX_SAVE_TIME: Duration = Duration::from_secs(600);

/// Which of the two calls this site has made.
#[derive(Clone, Serialize, Deserialize)]
pub enum NameRace {
    OwnWrite(RacedName),
    /// With the site of the write.
    OwnRename(SiteId),
}

/// The race, and the time of its merge.
type RowValue = (NameRace, u64);

/// The job must hold the locks of the files. A file keeps the first name that it has lost, which is the one that its writer has used.
pub(crate) fn write_raced_names(
    state: &NodeState,
    step: &mut JobStep,
    races: impl IntoIterator<Item = (Inode, NameRace)>,
) {
    let is_allowed = || state.store.upgrade().is_some_and(|store| store.router.network.get_protocol_gate().is_open());
    for (inode, race) in races.into_iter().filter(|_| is_allowed()) {
        let key = RowKey::RacedName(inode).encode();
        let stored = step.get_table().get(&key).map(|value| decode_stored::<RowValue>(&value));
        if !matches!(stored, Some((NameRace::OwnWrite(_), _))) {
            let value: RowValue = (race, step.generate_timestamp());
            step.write(Write::Put { key, value: encode(&value) });
        }
    }
}

fn is_expired(merged_at: u64, now: u64) -> bool {
    Duration::from_nanos(now.saturating_sub(merged_at)) >= MAX_SAVE_TIME
}

impl NodeState {
    pub fn has_raced_names(&self, shard: ShardId) -> bool {
        !self.get_table(shard).scan(&ranges::get_raced_name_range(), ScanLimit::with_row_count(1)).is_empty()
    }
}

impl NamespaceService {
    /// This node must lead `shard`.
    pub(super) async fn check_raced_names(&self, shard: ShardId) -> Result<(), StoreError> {
        for (key, value) in self.state.get_table(shard).scan(&ranges::get_raced_name_range(), ScanLimit::UNLIMITED) {
            let Some(RowKey::RacedName(inode)) = RowKey::decode(&key) else { continue };
            let now = self.store.router.clock.generate_timestamp();
            if matches!(decode_stored(&value), (NameRace::OwnRename(_), merged_at) if !is_expired(merged_at, now))
                && self.state.get_table(shard).get(&RowKey::File(inode).encode()).is_some()
            {
                continue;
            }
            let result = self.run_internal_mutation(shard, |mutation| mutation.check_raced_name(inode)).await;
            if result.is_err() || self.state.get_table(shard).get(&key).is_none() {
                self.state.get_union_checks(shard).last_timestamp.set(self.store.router.clock.generate_timestamp());
            }
            result?;
            self.store.router.runtime.yield_now().await;
        }
        Ok(())
    }
}

impl Mutation<'_, '_> {
    /// See [`VacatedName::raced_site`].
    pub(super) fn find_raced_site(
        &mut self,
        VacatedName { inode, renamed_at, .. }: VacatedName,
    ) -> Result<Option<SiteId>, Interrupt> {
        let (home, key) = (self.state.shards.get_home_shard(inode), RowKey::RacedName(inode).encode_inline());
        let value = self.transaction.get(home, get_file_lock(inode), LockMode::Exclusive, &key)?;
        Ok(match value.map(|value| decode_stored::<RowValue>(&value)) {
            Some((NameRace::OwnRename(site), merged_at)) if renamed_at.time < merged_at => Some(site),
            _ => None,
        })
    }

    fn check_raced_name(&mut self, inode: Inode) -> CallResult<()> {
        let (key, site) = (RowKey::RacedName(inode).encode(), self.service.store.site);
        let record = load_partial_record(inode, &mut (&mut *self.transaction, self.shard))?;
        let Some(value) = self.state.get_table(self.shard).get(&key) else { return Ok(()) };
        let (race, merged_at): RowValue = decode_stored(&value);
        if let NameRace::OwnWrite(name) = race
            && record.is_some_and(|record| record.needs_replacement(inode, site, &name))
        {
            match self.read_visible_entry(&name.location)? {
                Some(entry) if entry.claim.inode != inode => {
                    self.execute_call(&Call::KeepRacedWrite { inode, name })?;
                }
                None if !is_expired(merged_at, self.transaction.get_timestamp()) => {
                    self.transaction.discard();
                    return Ok(());
                }
                _ => {}
            }
        }
        self.transaction.write(self.shard, Write::Delete { key });
        Ok(())
    }
}
