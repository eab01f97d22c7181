//! Requests between the nodes of one site, for the calls that read several shards.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, try_join_all};
use pandofs_crdt::Call::KeepParent;
use pandofs_crdt::Location;
use pandofs_protocol::{Call, Credentials, HolderId, Inode, ListDirectory, Reply, Request, Response};
use pandofs_runtime::codec::{decode, encode};
use pandofs_storage::{KeyRange, ScanLimit, TableSnapshot};
use pandofs_store::{Row, SnapshotId, StoreError};
use pandofs_transport::{Service, ShardId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::service::NamespaceService;

const PEER_TIMEOUT: Duration = Duration::from_secs(3);
const SCAN_PAGE: ScanLimit = ScanLimit { row_count: 4096, byte_count: 1 << 20 };

/// Each variant names the type of its reply.
#[derive(Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    /// `Header`.
    ReadHeader(Inode),
    /// `TokenSecret`.
    LoadTokenSecret,
    /// `Option<Vec<Inode>>`.
    ListAncestors(Inode),
    /// `SnapshotId`.
    OpenSnapshot(KeyRange),
    /// `bool`: whether the snapshot has a row. Otherwise it is closed.
    SealSnapshot(SnapshotId, u64),
    /// `()`.
    CloseSnapshot(SnapshotId),
    /// `DirectoryPage`, from the snapshots of these members.
    ReadPage(Vec<(Inode, SnapshotId)>, ListDirectory),
    /// `RowPage`, with `Conflict` rows for the entries that users see in place of `Conflict` and `Collision` rows.
    ScanConflicts(KeyRange),
    /// `()`.
    WaitForUnionScans,
    /// `bool`: whether the directory is revived or deleted.
    IsInactive(Inode),
    /// `()`.
    KeepParent(Location),
    /// `Header`, combined from the snapshots of these members, which are then closed.
    TakeHeader(Vec<(Inode, SnapshotId)>),
    /// `()`. From protocol 5 on.
    ProbeHolders(Vec<HolderId>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RowPage {
    pub rows: Vec<Row>,
    /// The rest of the range, unless `rows` reaches its end.
    pub rest: Option<KeyRange>,
}

/// One snapshot of several shards. A part without rows is `None`, and needs no further request.
pub(super) type SnapshotParts = Vec<Option<(ShardId, SnapshotId)>>;

impl NamespaceService {
    pub(crate) async fn call_peer<T: DeserializeOwned>(
        &self,
        shard: ShardId,
        request: &PeerRequest,
    ) -> Result<T, StoreError> {
        let request = Request::new(Credentials::ROOT, None, Call::Peer { shard, payload: encode(request) });
        let response =
            self.store.router.call_leader(self.store.site, shard, Service::Namespace, &request, PEER_TIMEOUT);
        match response.await {
            Ok(Response::Reply(Reply::Peer(payload))) => decode(&payload).unwrap_or(Err(StoreError::InvalidRequest)),
            // The calls that use peers change nothing, so a lost reply does not make their outcome unknown.
            _ => Err(StoreError::Aborted),
        }
    }

    pub(super) async fn serve_peer(&self, shard: ShardId, payload: &[u8]) -> Result<Bytes, StoreError> {
        let store = &self.store;
        match decode(payload).map_err(|_| StoreError::InvalidRequest)? {
            PeerRequest::ReadHeader(directory) => encode_result(self.read_header(shard, directory).await),
            PeerRequest::OpenSnapshot(range) => encode_result(store.reads.open_snapshot(shard, range).await),
            PeerRequest::SealSnapshot(id, timestamp) => encode_result(self.seal_part(shard, id, timestamp).await),
            PeerRequest::LoadTokenSecret => encode_result(self.load_token_secret().await),
            PeerRequest::ListAncestors(directory) => encode_result(self.list_ancestors(directory).await),
            PeerRequest::CloseSnapshot(id) => {
                store.reads.close_snapshot(shard, id);
                encode_result(Ok(()))
            }
            PeerRequest::ReadPage(members, request) => encode_result(self.read_page(shard, &members, &request).await),
            PeerRequest::ScanConflicts(range) => encode_result(self.scan_conflicts(shard, range).await),
            PeerRequest::IsInactive(directory) => {
                encode_result(store.reads.read(shard, |_| Ok(self.state.is_inactive(shard, directory))).await)
            }
            PeerRequest::KeepParent(location) => {
                encode_result(Box::pin(self.run_internal_call(shard, &KeepParent { location })).await.map(drop))
            }
            PeerRequest::ProbeHolders(holders) => encode_result(self.probe_holders(shard, holders)),
            PeerRequest::TakeHeader(members) => encode_result(self.take_header(shard, &members)),
            PeerRequest::WaitForUnionScans => encode_result(self.wait_for_union_scans(shard).await),
        }
    }

    pub(super) async fn create_snapshot_parts(
        &self,
        ranges: impl Iterator<Item = (ShardId, KeyRange)>,
    ) -> Result<SnapshotParts, StoreError> {
        let open = async |(shard, range)| Ok((shard, self.call_peer(shard, &PeerRequest::OpenSnapshot(range)).await?));
        let opened: Result<Vec<(ShardId, SnapshotId)>, StoreError> = try_join_all(ranges.map(open)).await;
        let timestamp = self.store.router.clock.get_highest_timestamp();
        let seal = async |(shard, id)| {
            let has_rows: bool = self.call_peer(shard, &PeerRequest::SealSnapshot(id, timestamp)).await?;
            Ok(has_rows.then_some((shard, id)))
        };
        try_join_all(opened?.into_iter().map(seal)).await
    }

    async fn seal_part(&self, shard: ShardId, id: SnapshotId, timestamp: u64) -> Result<bool, StoreError> {
        self.store.reads.seal_snapshot(shard, id, timestamp).await?;
        let scan_first_row = |snapshot: &TableSnapshot| snapshot.scan(&KeyRange::all(), ScanLimit::with_row_count(1));
        let is_empty = self.store.reads.read_snapshot(shard, id, scan_first_row)?.is_empty();
        if is_empty {
            self.store.reads.close_snapshot(shard, id);
        }
        Ok(!is_empty)
    }

    /// A part that cannot be closed expires.
    pub(super) async fn close_snapshot_parts(&self, parts: impl Iterator<Item = (ShardId, SnapshotId)>) {
        let close = async |(shard, id)| self.call_peer::<()>(shard, &PeerRequest::CloseSnapshot(id)).await;
        join_all(parts.map(close)).await;
    }

    pub(crate) async fn scan_rows(&self, shard: ShardId, range: KeyRange) -> Result<RowPage, StoreError> {
        let id = self.store.reads.create_snapshot(shard, range.clone()).await?;
        let rows = self.store.reads.read_snapshot(shard, id, |snapshot| snapshot.scan(&range, SCAN_PAGE))?;
        self.store.reads.close_snapshot(shard, id);
        let rest = rows.last().filter(|_| SCAN_PAGE.is_reached(&rows)).map(|(key, _)| range.start_after(key));
        Ok(RowPage { rows, rest })
    }
}

/// Leaves it to the router to find the leader, and passes every other error to the caller.
fn encode_result<T: Serialize>(result: Result<T, StoreError>) -> Result<Bytes, StoreError> {
    match result {
        Err(error @ StoreError::NotLeader { .. }) => Err(error),
        result => Ok(encode(&result)),
    }
}
