//! Named snapshots: their creation and deletion, their schedule, and reads of the tree as of one.

mod reader;
mod reads;
pub(crate) mod schedule;

use std::time::Duration;

use pandofs_protocol::{
    Error, MAX_MANUAL_SNAPSHOT_COUNT, Reply, Snapshot, SnapshotCall, SnapshotDefinition, SnapshotKind, find_snapshot,
    validate_snapshot_name,
};
use pandofs_runtime::HashSet;
use pandofs_store::{SnapshotEvent, StoreError};
use pandofs_transport::ShardId;

use crate::permissions::User;
use crate::service::{Failure, NamespaceService};

type SnapshotResult<T> = Result<T, Failure<StoreError>>;

impl NamespaceService {
    pub(crate) async fn serve_snapshot_call(
        &self,
        shard: ShardId,
        user: &User,
        call: &SnapshotCall,
    ) -> SnapshotResult<Reply> {
        let result = match *call {
            SnapshotCall::Create { id, ref name, lifetime } => self.create_snapshot(user, id, name, lifetime).await,
            SnapshotCall::List => self.list_snapshots().await.map(Reply::Snapshots),
            SnapshotCall::Delete { id } => self.delete_snapshot(user, id).await,
            SnapshotCall::Enter { directory, timestamp } => {
                self.enter_snapshot(shard, user, directory, timestamp).await
            }
            SnapshotCall::Lookup { parent, ref name, .. } => self.look_up_in_snapshot(shard, user, parent, name).await,
            SnapshotCall::ListDirectory { directory, cursor, .. } => {
                self.list_in_snapshot(shard, user, directory, cursor).await
            }
            SnapshotCall::ReadFiles { ref files, mask } => self.read_snapshot_files(shard, user, files, mask).await,
        };
        result.map_err(|failure| match failure {
            Failure::Store(StoreError::HistoryExpired) => Error::StaleInode.into(),
            Failure::Store(StoreError::SiteRefused) => Error::SiteRefused.into(),
            failure => failure,
        })
    }

    async fn list_snapshots(&self) -> SnapshotResult<Vec<Snapshot>> {
        self.store.reads.wait_for_acknowledged(ShardId::TOPOLOGY).await?;
        Ok(assign_distinct_names(self.store.shards.list_snapshots(), &self.state.site_names))
    }

    async fn create_snapshot(
        &self,
        user: &User,
        id: u64,
        name: &str,
        lifetime: Option<Duration>,
    ) -> SnapshotResult<Reply> {
        validate_snapshot_name(name)?;
        let (store, mut result) = (&self.store, Ok(()));
        let choose_event = |snapshots: Vec<Snapshot>| {
            let snapshots = assign_distinct_names(snapshots, &self.state.site_names);
            let manual_count = snapshots.iter().filter(|each| each.definition.kind == SnapshotKind::Manual).count();
            result = match find_snapshot(&snapshots, name.as_bytes()) {
                _ if snapshots.iter().any(|each| each.definition.id == id) => return None,
                Some(_) => Err(Error::AlreadyExists),
                None if manual_count >= MAX_MANUAL_SNAPSHOT_COUNT => Err(Error::TooManySnapshots),
                None if store.shards.is_out_of_space(ShardId::TOPOLOGY) => Err(Error::MetadataDiskFull),
                None => Ok(()),
            };
            let (created_at, owner_uid) = (store.router.runtime.get_wall_time(), user.get_uid());
            let expires_at = lifetime.and_then(|lifetime| created_at.checked_add(lifetime.as_nanos().try_into().ok()?));
            let (name, kind, origin) = (name.into(), SnapshotKind::Manual, store.site);
            let definition = SnapshotDefinition { id, name, kind, origin, owner_uid, created_at, expires_at };
            result.is_ok().then_some(SnapshotEvent::Create(definition))
        };
        store.change_snapshots(choose_event).await?;
        result?;
        Ok(Reply::Snapshots(self.list_snapshots().await?.into_iter().filter(|each| each.definition.id == id).collect()))
    }

    async fn delete_snapshot(&self, user: &User, id: u64) -> SnapshotResult<Reply> {
        let mut is_permitted = true;
        let choose_event = |snapshots: Vec<Snapshot>| {
            let definition = snapshots.into_iter().map(|snapshot| snapshot.definition).find(|each| each.id == id)?;
            is_permitted = user.is_root() || user.get_uid() == definition.owner_uid;
            is_permitted.then_some(SnapshotEvent::Delete(definition))
        };
        self.store.change_snapshots(choose_event).await?;
        Ok(is_permitted.then_some(Reply::Done).ok_or(Error::NotPermitted)?)
    }
}

/// If sites have concurrently used one name, the oldest of `snapshots` keeps it, and the others get their site as a suffix.
fn assign_distinct_names(mut snapshots: Vec<Snapshot>, site_names: &[String]) -> Vec<Snapshot> {
    let mut names = HashSet::default();
    for Snapshot { definition: SnapshotDefinition { name, origin, .. }, .. } in &mut snapshots {
        while !names.insert(name.clone()) {
            *name = format!("{name}.conflict-{}", site_names.get(origin.to_index()).map_or("", String::as_str));
        }
    }
    snapshots
}
