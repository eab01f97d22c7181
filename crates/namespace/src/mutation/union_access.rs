//! Keeps what is put into a union as private as the union was at that time.
//!
//! A restriction can come from one member alone, which another site can remove or rename. So the member that gets a new entry
//! is assigned the owner, group and mode that its site shows.

use pandofs_crdt::{AttributeUpdate, Change, EntryChange, Inode, Location, Operation, Plan};
use pandofs_protocol::NameHash;
use pandofs_runtime::codec::encode;
use pandofs_store::Write;

use super::content::get_next_stamp;
use super::{CallResult, Mutation};
use crate::rows::{HeaderDelta, RowKey};
use crate::writes::write_directory_access_race;

impl Mutation<'_, '_> {
    /// Adds that assignment to `plan`, if it gives a restricted member a new entry.
    pub(super) fn keep_union_access(&mut self, plan: &mut Plan) -> CallResult<()> {
        if self.headers.iter().all(|header| header.union.is_none()) {
            return Ok(());
        }
        let is_touched =
            |parent: Inode| plan.operations.iter().any(|each| each.touched_parents.contains(&Some(parent)));
        let is_addition = |EntryChange { location, before, after }: &&EntryChange| {
            let [before, after] = [before, after].map(|entry| Some(entry.as_ref()?.claim.inode));
            after.is_some() && after != before && is_touched(location.parent)
        };
        let Some(Location { parent, name }) =
            plan.entries.iter().find(is_addition).map(|change| change.location.clone())
        else {
            return Ok(());
        };
        let partition = self.lock_partition(parent, NameHash::compute(&name))?;
        let (shard, register) = (partition.shard, partition.header.attributes.common.ownership.clone());
        let Some(union) = partition.union.clone() else { return Ok(()) };
        let shown = self.lock_directory_ownership(shard, parent)?;
        let mut others =
            self.headers.iter().filter(|each| each.directory != parent && union.members.contains(&each.directory));
        if shown == register.get_value()
            || !others.any(|other| register.is_restricted_by(&other.header.attributes.common.ownership))
        {
            return Ok(());
        }
        let update = AttributeUpdate::restrict_member(&register, shown);
        let (stamp, change) = (get_next_stamp(plan), Change::DirectoryAttributes(update));
        let operation = Operation { inode: parent, stamp, touched_parents: [None; 2], change };
        let delta = HeaderDelta::from_operation(&operation).expect("the operation sets directory attributes");
        let ((_, header), home) = (self.lock_all_partitions(parent)?, self.state.shards.get_home_shard(parent));
        write_directory_access_race(parent, &header, &delta, &mut |write| self.transaction.write(home, write));
        // The scan finds out whether the members still differ.
        let key = RowKey::UnionScan(union.get_representative()).encode();
        self.transaction.write(home, Write::Put { key, value: encode(&NameHash::START) });
        plan.operations.push(operation);
        Ok(())
    }
}
