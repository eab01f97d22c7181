//! Keeps what is put into a union as private as the union was at that time.
//!
//! A restriction can come from one member alone, which another site can remove or rename. So a site records a
//! [`UnionAccess`] in the others: as soon as it has merged the restriction, and at the latest with their next new entry.

use std::rc::Rc;
use std::time::Duration;

use pandofs_crdt::{Change, EntryChange, Inode, Location, Operation, Plan, Stamp, UnionAccess};
use pandofs_protocol::NameHash;
use pandofs_store::{LockMode, StoreError};
use pandofs_transport::{ShardId, SiteId};

use super::content::get_next_stamp;
use super::{CallResult, Mutation};
use crate::rows::{Header, RowKey};
use crate::service::NamespaceService;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// While a shard has raced names, a pass follows the previous one after this multiple of its duration, plus `RETRY_INTERVAL`.
const PAUSE_FACTOR: u32 = 20;
const MAX_PAUSE: Duration = Duration::from_secs(5);

impl NamespaceService {
    /// Checks each union with the home `shard` after its members or their access have changed, while this node leads that.
    /// Each pass first publishes the restrictions of merges and checks the raced names, for which `sync` waits in the same way.
    pub async fn record_union_access(self: Rc<Self>, shard: ShardId) {
        let (runtime, checks) = (&self.store.router.runtime, self.state.get_union_checks(shard));
        let mut pause = None;
        loop {
            match pause.take() {
                Some(pause) => _ = runtime.run_with_timeout(pause, checks.signal.notified()).await,
                None => checks.signal.notified().await,
            }
            if !self.store.shards.is_leading(shard) {
                continue;
            }
            checks.started_pass_count.update(|count| count + 1);
            while self.store.shards.is_leading(shard) && self.publish_restrictions(shard).await.is_err() {
                runtime.sleep(RETRY_INTERVAL).await;
            }
            let start = runtime.get_monotonic_time();
            while self.store.shards.is_leading(shard) && self.check_raced_names(shard).await.is_err() {
                runtime.sleep(RETRY_INTERVAL).await;
            }
            if self.store.shards.is_leading(shard) && self.state.has_raced_names(shard) {
                pause = Some(MAX_PAUSE.min(RETRY_INTERVAL + PAUSE_FACTOR * (runtime.get_monotonic_time() - start)));
            }
            let mut directories = self.state.take_unchecked_unions(shard);
            while self.store.shards.is_leading(shard)
                && let Some(&directory) = directories.first()
            {
                match self.check_union_access(shard, directory).await {
                    Ok(()) => _ = directories.pop_first(),
                    Err(_) => runtime.sleep(RETRY_INTERVAL).await,
                }
                runtime.yield_now().await;
            }
            directories.into_iter().for_each(|directory| self.state.add_unchecked_union(shard, directory));
            checks.finished_pass_count.update(|count| count + 1);
        }
    }

    async fn check_union_access(&self, shard: ShardId, directory: Inode) -> Result<(), StoreError> {
        let Some(union) = self.state.get_union(shard, directory) else { return Ok(()) };
        let table = self.state.get_table(shard);
        let read_header = |&member| Header::decode(member, table.get(&RowKey::Header(member).encode()).as_deref());
        let headers = Vec::from_iter(union.members.iter().map(read_header));
        for (index, &member) in union.members.iter().enumerate() {
            if plan_access(self.store.site, &headers, index, false).is_some() {
                let result =
                    self.run_internal_mutation(shard, |mutation| mutation.update_union_access(shard, member)).await;
                self.state.get_union_checks(shard).last_timestamp.set(self.store.router.clock.generate_timestamp());
                result?;
            }
        }
        Ok(())
    }
}

fn plan_access(site: SiteId, headers: &[Header], member_index: usize, adds_entry: bool) -> Option<UnionAccess> {
    let registers = Vec::from_iter(headers.iter().map(|header| &header.attributes.common.ownership));
    registers[member_index].plan_union_access(site, &registers, adds_entry)
}

impl Mutation<'_, '_> {
    /// Adds that operation to `plan`, if it gives a restricted member a new entry.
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
        let (shard, stamp) = (self.lock_partition(parent, NameHash::compute(&name))?.shard, get_next_stamp(plan));
        plan.operations.extend(self.create_access_operation(shard, parent, stamp, true)?);
        Ok(())
    }

    fn update_union_access(&mut self, shard: ShardId, member: Inode) -> CallResult<()> {
        self.lock_all_partitions(member)?;
        let stamp = self.create_first_stamp();
        let operations = Vec::from_iter(self.create_access_operation(shard, member, stamp, false)?);
        Ok(self.apply_plan(&Plan { operations, ..Plan::default() })?)
    }

    /// `shard` has a partition of `member`.
    fn create_access_operation(
        &mut self,
        shard: ShardId,
        member: Inode,
        stamp: Stamp,
        adds_entry: bool,
    ) -> CallResult<Option<Operation>> {
        let Some(union) = self.lock_header(shard, member, LockMode::Shared)?.union.clone() else { return Ok(None) };
        let headers =
            union.members.iter().map(|&each| Ok(self.lock_header(shard, each, LockMode::Shared)?.header.clone()));
        let headers = headers.collect::<CallResult<Vec<_>>>()?;
        let index = union.members.iter().position(|&each| each == member);
        let change = index
            .and_then(|index| plan_access(self.service.store.site, &headers, index, adds_entry))
            .map(Change::UnionAccess);
        Ok(change.map(|change| Operation { inode: member, stamp, touched_parents: [None; 2], change }))
    }
}
