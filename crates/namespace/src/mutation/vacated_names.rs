//! The `VacatedName` rows, by which the planner recognizes a save that keeps a backup: a file is renamed, and another takes its name.
//!
//! A row is on the shard of its name, under the lock of the name's group.

use pandofs_crdt::{Call, Inode, Location, Plan, VacatedName};
use pandofs_protocol::NameHash;
use pandofs_runtime::codec::encode;
use pandofs_store::{Interrupt, LockMode, Write};
use pandofs_transport::ShardId;
use smallvec::{SmallVec, smallvec};

use super::{CallResult, Mutation};
use crate::locks::get_group_lock;
use crate::rows::{RowKey, decode_stored};

impl Mutation<'_, '_> {
    /// Requests the row together with the entry of `location`, which saves a round trip to another shard.
    pub(super) fn prefetch_vacated_name(&mut self, location: &Location) -> Result<(), Interrupt> {
        let shard = self.state.get_entry_shard(self.shard, location.parent, NameHash::compute(&location.name));
        self.read_vacated_row(shard, location.clone()).map(drop)
    }

    pub(super) fn find_vacated_name(&mut self, location: &Location) -> Result<Option<VacatedName>, Interrupt> {
        let (shard, locations) = self.list_member_locations(location)?;
        let rows = locations.into_iter().map(|location| self.read_vacated_row(shard, location));
        let rows = rows.collect::<Result<SmallVec<[_; 1]>, _>>()?;
        let Some(vacated) = rows.into_iter().flatten().max_by_key(|vacated| vacated.renamed_at) else {
            return Ok(None);
        };
        Ok(Some(VacatedName { raced_site: self.find_raced_site(vacated)?, ..vacated }))
    }

    /// Precedes a rename of `inode` from `location`. If another site has given it a name that this site has vacated in a race with a write,
    /// the rename can replace the backup, which is the only name of that write until the writer's site has answered.
    pub(super) fn check_reused_name(&mut self, location: &Location, inode: Inode) -> CallResult<()> {
        match self.find_vacated_name(location)? {
            Some(vacated) if vacated.inode != inode && vacated.raced_site.is_some() => {
                Err(self.require_call(Call::RecordReplacement { inode, location: location.clone() }))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn write_vacated_names(&mut self, plan: &Plan) -> Result<(), Interrupt> {
        if let Some(location) = &plan.reused_name {
            let (shard, locations) = self.list_member_locations(location)?;
            for location in locations {
                self.transaction.write(shard, Write::Delete { key: RowKey::VacatedName(location).encode() });
            }
        }
        if let Some((location, vacated)) = &plan.vacated_name {
            let shard = self.lock_partition(location.parent, NameHash::compute(&location.name))?.shard;
            let key = RowKey::VacatedName(location.clone()).encode();
            self.transaction.write(shard, Write::Put { key, value: encode(vacated) });
        }
        Ok(())
    }

    /// The shard of `location`, and its name in each member of the union of its parent.
    fn list_member_locations(&mut self, location: &Location) -> Result<(ShardId, SmallVec<[Location; 1]>), Interrupt> {
        let partition = self.lock_partition(location.parent, NameHash::compute(&location.name))?;
        let locations = partition.union.as_ref().map(|union| union.list_locations(&location.name).collect());
        Ok((partition.shard, locations.unwrap_or_else(|| smallvec![location.clone()])))
    }

    fn read_vacated_row(&mut self, shard: ShardId, location: Location) -> Result<Option<VacatedName>, Interrupt> {
        let lock = get_group_lock(location.parent, NameHash::compute(&location.name));
        let key = RowKey::VacatedName(location).encode_inline();
        Ok(self.transaction.get(shard, lock, LockMode::Exclusive, &key)?.map(|value| decode_stored(&value)))
    }
}
