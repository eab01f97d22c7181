//! Named snapshots: their creation and deletion, their schedule, and reads of the tree as of one.

pub(crate) mod former_names;
mod reader;
mod reads;
pub(crate) mod schedule;
pub(crate) mod space;
mod successors;

use std::cell::Cell;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use pandofs_protocol::{
    Error, MAX_MANUAL_SNAPSHOT_COUNT, Reply, Snapshot, SnapshotCall, SnapshotDefinition, SnapshotKind, SnapshotStatus,
    find_snapshot, is_reserved_snapshot_name, validate_snapshot_name,
};
use pandofs_runtime::HashMap;
use pandofs_store::{SnapshotEvent, Store, StoreError, assign_distinct_names};
use pandofs_transport::{ShardId, SiteId};

use crate::permissions::User;
use crate::service::{Failure, NamespaceService};

const UNDO_LIFETIME: Duration = Duration::from_secs(24 * 3600);

/// The snapshots for tags that a user can have beyond all limits.
const TAG_SNAPSHOT_COUNT: usize = 16;
/// The manual snapshots that a user can have, however many the others have.
const RESERVED_SNAPSHOT_COUNT: usize = 8;

type SnapshotResult<T> = Result<T, Failure<StoreError>>;

impl NamespaceService {
    pub(crate) async fn serve_snapshot_call(
        &self,
        shard: ShardId,
        user: &User,
        call: &SnapshotCall,
    ) -> SnapshotResult<Reply> {
        let result = match *call {
            SnapshotCall::Create { id, ref name, lifetime } => {
                self.create_snapshot(user, id, SnapshotKind::Manual, name, lifetime).await
            }
            SnapshotCall::CreateUndo { id } => {
                let name = format!("before-restore-{:012x}", id >> 16);
                self.create_snapshot(user, id, SnapshotKind::Undo, &name, Some(UNDO_LIFETIME)).await
            }
            SnapshotCall::List => self.list_snapshots(user).await.map(Reply::Snapshots),
            SnapshotCall::ListStatuses => self.list_snapshot_statuses(user).await.map(Reply::SnapshotStatuses),
            SnapshotCall::Delete { id } => self.delete_snapshot(user, id).await,
            SnapshotCall::Enter { directory, timestamp } => {
                self.enter_snapshot(shard, user, directory, timestamp).await
            }
            SnapshotCall::Lookup { parent, ref name, .. } => self.look_up_in_snapshot(shard, user, parent, name).await,
            SnapshotCall::ListDirectory { directory, cursor, .. } => {
                self.list_in_snapshot(shard, user, directory, cursor).await
            }
            SnapshotCall::ReadFiles { ref files, mask } => self.read_snapshot_files(shard, user, files, mask).await,
            SnapshotCall::ListLaterOwnerships { ref files } => self.list_later_ownerships(shard, user, files).await,
            SnapshotCall::GetAccessHistory { directory, timestamp } => {
                self.read_access_history(shard, user, directory, timestamp).await
            }
        };
        result.map_err(|failure| match failure {
            Failure::Store(StoreError::HistoryExpired) => Error::StaleInode.into(),
            Failure::Store(StoreError::SiteRefused) => Error::SiteRefused.into(),
            failure => failure,
        })
    }

    async fn list_snapshots(&self, user: &User) -> SnapshotResult<Vec<Snapshot>> {
        self.store.reads.wait_for_acknowledged(ShardId::TOPOLOGY).await?;
        self.publish_conflict_suffixes().await?;
        let (mut snapshots, site_names) = (self.store.shards.list_snapshots(), &self.state.site_names);
        let describe_retirement = |(origin, timestamp): (SiteId, u64)| {
            let (name, kind) = (format!("retired-{}", site_names[origin.to_index()]), SnapshotKind::Retirement);
            let definition = SnapshotDefinition {
                id: timestamp,
                name,
                kind,
                origin,
                owner_uid: 0,
                created_at: timestamp,
                expires_at: None,
            };
            Snapshot { definition, timestamp }
        };
        snapshots.extend(
            self.store.shards.list_retirement_pins().into_iter().filter(|_| user.is_root()).map(describe_retirement),
        );
        let mut snapshots = assign_distinct_names(snapshots, site_names);
        snapshots.sort_by_key(|snapshot| snapshot.definition.created_at);
        Ok(snapshots)
    }

    /// A name that a user has seen must outlast the earlier snapshot, which a site that lacks the later one can delete.
    async fn publish_conflict_suffixes(&self) -> Result<(), StoreError> {
        let find_rename = |store: &Store, snapshots: &[Snapshot]| {
            let mut first_holders = HashMap::<&str, &SnapshotDefinition>::default();
            let mut definitions = snapshots.iter().map(|snapshot| &snapshot.definition);
            definitions.find_map(|each| {
                let first = *first_holders.entry(&each.name).or_insert(each);
                (first.id != each.id).then(|| store.find_snapshot_rename(snapshots, first)).flatten()
            })
        };
        while let snapshots = self.store.shards.list_snapshots()
            && find_rename(&self.store, &snapshots).is_some()
        {
            let store = self.store.clone();
            let choose_event = move |snapshots: Vec<Snapshot>| Ok::<_, Infallible>(find_rename(&store, &snapshots));
            match self.store.change_snapshots(choose_event).await {
                // A refused site publishes nothing, and its snapshots stay readable.
                Err(StoreError::SiteRefused) => break,
                result => _ = result?,
            }
        }
        Ok(())
    }

    async fn create_snapshot(
        &self,
        user: &User,
        id: u64,
        kind: SnapshotKind,
        name: &str,
        lifetime: Option<Duration>,
    ) -> SnapshotResult<Reply> {
        validate_snapshot_name(name)?;
        (!is_reserved_snapshot_name(name)).then_some(()).ok_or(Error::InvalidName)?;
        let (store, state, name, owner_uid) = (self.store.clone(), self.state.clone(), name.to_owned(), user.get_uid());
        let is_for_tag = user.can_change_tags();
        let choose_event = move |snapshots: Vec<Snapshot>| {
            let snapshots = assign_distinct_names(snapshots, &state.site_names);
            match find_snapshot(&snapshots, name.as_bytes()) {
                _ if snapshots.iter().any(|each| each.definition.id == id) => return Ok(None),
                _ if store.shards.list_deleted_snapshot_ids().contains(&id) => return Ok(None),
                Some(_) => return Err(Error::AlreadyExists),
                None if kind == SnapshotKind::Manual && !has_room(&snapshots, owner_uid, is_for_tag) => {
                    return Err(Error::TooManySnapshots);
                }
                None if store.shards.is_out_of_space(ShardId::TOPOLOGY) => return Err(Error::MetadataDiskFull),
                None => {}
            }
            let (created_at, origin) = (store.router.runtime.get_wall_time(), store.site);
            let expires_at = lifetime.and_then(|lifetime| created_at.checked_add(lifetime.as_nanos().try_into().ok()?));
            Ok(Some(SnapshotEvent::Create(SnapshotDefinition {
                id,
                name,
                kind,
                origin,
                owner_uid,
                created_at,
                expires_at,
            })))
        };
        self.store.change_snapshots(choose_event).await??;
        Ok(Reply::Snapshots(
            self.list_snapshots(user).await?.into_iter().filter(|each| each.definition.id == id).collect(),
        ))
    }

    async fn delete_snapshot(&self, user: &User, id: u64) -> SnapshotResult<Reply> {
        let (is_root, uid) = (user.is_root(), user.get_uid());
        loop {
            let (store, has_renamed) = (self.store.clone(), Rc::new(Cell::new(false)));
            let shared_has_renamed = has_renamed.clone();
            let choose_event = move |snapshots: Vec<Snapshot>| match snapshots
                .iter()
                .map(|snapshot| &snapshot.definition)
                .find(|each| each.id == id)
            {
                None => Ok(None),
                Some(definition) if !is_root && uid != definition.owner_uid => Err(Error::NotPermitted),
                Some(definition) => {
                    let rename = store.find_snapshot_rename(&snapshots, definition);
                    shared_has_renamed.set(rename.is_some());
                    Ok(rename.or_else(|| Some(SnapshotEvent::Delete(definition.clone()))))
                }
            };
            self.store.change_snapshots(choose_event).await??;
            if !has_renamed.get() {
                return Ok(Reply::Done);
            }
        }
    }

    async fn list_snapshot_statuses(&self, user: &User) -> SnapshotResult<Vec<SnapshotStatus>> {
        let (snapshots, incomplete) = (self.list_snapshots(user).await?, self.store.shards.list_incomplete_snapshots());
        let describe_snapshot = |snapshot: Snapshot| SnapshotStatus {
            is_complete: match snapshot.definition.kind {
                _ if self.state.damaged_snapshots.borrow().contains(&snapshot.timestamp) => false,
                SnapshotKind::Retirement => {
                    self.state.complete_retirement_snapshots.borrow().contains(&snapshot.timestamp)
                }
                _ => !incomplete.contains(&snapshot.timestamp),
            },
            space: self
                .state
                .snapshot_space
                .get_space(&snapshot)
                .filter(|_| snapshot.definition.kind != SnapshotKind::Retirement),
            snapshot,
        };
        Ok(snapshots.into_iter().map(describe_snapshot).collect())
    }
}

/// Whether the user `uid` may take a further manual snapshot. Root has a limit of its own, and the other users share one. Each of those
/// leaves as many free as it has, so that one cannot use them up. A tag has its snapshot only while it is created.
fn has_room(snapshots: &[Snapshot], uid: u32, is_for_tag: bool) -> bool {
    let definitions = snapshots.iter().map(|snapshot| &snapshot.definition);
    let manual = definitions.filter(|each| each.kind == SnapshotKind::Manual);
    let own_count = manual.clone().filter(|each| each.owner_uid == uid).count();
    let shared_count = manual.filter(|each| each.owner_uid != 0).count();
    let max_count =
        if uid == 0 { MAX_MANUAL_SNAPSHOT_COUNT } else { MAX_MANUAL_SNAPSHOT_COUNT.saturating_sub(shared_count) };
    own_count
        < if is_for_tag {
            MAX_MANUAL_SNAPSHOT_COUNT + TAG_SNAPSHOT_COUNT
        } else {
            max_count.max(RESERVED_SNAPSHOT_COUNT)
        }
}
