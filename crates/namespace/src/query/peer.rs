//! Requests between the nodes of one site, for the calls that read several shards.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, try_join_all};
use pandofs_engine::{KeyRange, ScanLimit};
use pandofs_protocol::{Call, Credentials, Inode, ListDirectory, Reply, Request, Response};
use pandofs_runtime::codec::{decode, encode};
use pandofs_store::{Row, SnapshotId, StoreError};
use pandofs_transport::{Service, ShardId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::service::NamespaceService;

const PEER_TIMEOUT: Duration = Duration::from_secs(3);
const SCAN_PAGE: ScanLimit = ScanLimit { row_count: 4096, byte_count: 1 << 20 };

/// Each variant names the type of its reply.
#[derive(Serialize, Deserialize)]
pub(super) enum PeerRequest {
    /// `Header`.
    ReadHeader(Inode),
    /// `SnapshotId`.
    OpenSnapshot(KeyRange),
    /// `()`.
    SealSnapshot(SnapshotId, u64),
    /// `()`.
    CloseSnapshot(SnapshotId),
    /// `DirectoryPage`.
    ReadPage(SnapshotId, ListDirectory),
    /// `RowPage`.
    ScanRows(KeyRange),
}

#[derive(Serialize, Deserialize)]
pub(super) struct RowPage {
    pub rows: Vec<Row>,
    /// The rest of the range, unless `rows` reaches its end.
    pub rest: Option<KeyRange>,
}

/// One snapshot of several shards.
pub(super) type SnapshotParts = Vec<(ShardId, SnapshotId)>;

impl NamespaceService {
    pub(super) async fn call_peer<T: DeserializeOwned>(
        &self,
        shard: ShardId,
        request: &PeerRequest,
    ) -> Result<T, StoreError> {
        let request = Request::new(Credentials::ROOT, None, Call::Peer { shard, payload: encode(request) });
        let response =
            self.store.router.call_leader(self.store.site, shard, Service::Namespace, &request, PEER_TIMEOUT);
        match response.await {
            Ok(Response::Reply(Reply::Peer(payload))) => decode(&payload).unwrap_or(Err(StoreError::InvalidRequest)),
            // The calls that use peers change nothing, so a lost reply leaves no doubt about their effect.
            _ => Err(StoreError::Aborted),
        }
    }

    pub(super) async fn serve_peer(&self, shard: ShardId, payload: &[u8]) -> Result<Bytes, StoreError> {
        let store = &self.store;
        match decode(payload).map_err(|_| StoreError::InvalidRequest)? {
            PeerRequest::ReadHeader(directory) => encode_result(self.read_header(shard, directory).await),
            PeerRequest::OpenSnapshot(range) => encode_result(store.open_snapshot(shard, range).await),
            PeerRequest::SealSnapshot(id, timestamp) => encode_result(store.seal_snapshot(shard, id, timestamp).await),
            PeerRequest::CloseSnapshot(id) => {
                store.close_snapshot(shard, id);
                encode_result(Ok(()))
            }
            PeerRequest::ReadPage(id, request) => encode_result(self.read_page(shard, id, &request).await),
            PeerRequest::ScanRows(range) => encode_result(self.scan_rows(shard, range).await),
        }
    }

    pub(super) async fn create_snapshot_parts(
        &self,
        shards: impl Iterator<Item = ShardId> + Clone,
        range: KeyRange,
    ) -> Result<SnapshotParts, StoreError> {
        let request = PeerRequest::OpenSnapshot(range);
        let ids = try_join_all(shards.clone().map(|shard| self.call_peer::<SnapshotId>(shard, &request))).await?;
        let parts: SnapshotParts = shards.zip(ids).collect();
        let timestamp = self.store.router.clock.get_highest_timestamp();
        let seal = async |&(shard, id)| self.call_peer::<()>(shard, &PeerRequest::SealSnapshot(id, timestamp)).await;
        try_join_all(parts.iter().map(seal)).await?;
        Ok(parts)
    }

    /// A part that cannot be closed expires.
    pub(super) async fn close_snapshot_parts(&self, parts: &[(ShardId, SnapshotId)]) {
        let close = async |&(shard, id)| self.call_peer::<()>(shard, &PeerRequest::CloseSnapshot(id)).await;
        join_all(parts.iter().map(close)).await;
    }

    pub(super) async fn scan_rows(&self, shard: ShardId, range: KeyRange) -> Result<RowPage, StoreError> {
        let id = self.store.create_snapshot(shard, range.clone()).await?;
        let rows = self.store.read_snapshot(shard, id, |snapshot| snapshot.scan(&range, SCAN_PAGE))?;
        self.store.close_snapshot(shard, id);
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
