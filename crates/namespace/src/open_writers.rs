//! Tells other sites since when each user has had files open for writing. Such a file can be the fragment of a rewrite.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{select_ok, try_join_all};
use pandofs_crdt::Inode;
use pandofs_store::{Store, StoreError};
use pandofs_transport::{RouteError, Service, ShardId, ShardRequest, ShardRouter, SiteId, register_shard_service};
use serde::{Deserialize, Serialize};

use crate::application::NodeState;
use crate::collection::leases::are_leases_restored;
use crate::delegation::DelegationRow;
use crate::file::File;

/// The times of opening are rounded to this part of the rewrite window, which bounds their number.
pub(crate) const INTERVALS_PER_WINDOW: u32 = 8;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The files of a client count as closed after this much silence, as after a crash of its host.
const MAX_SILENCE: Duration = Duration::from_secs(60);
const ROWS_PER_SLICE: usize = 256;

#[derive(Serialize, Deserialize)]
enum WriterRequest {
    /// Omits the files that were opened before this timestamp.
    List { opened_from: u64 },
    /// From an administrator: the shard keeps no version of `origin` up to `position` for an unfinished rewrite.
    Release { origin: SiteId, position: u64 },
    /// From a site that cannot reach `origin`: the receiver sends `List` to all its shards.
    Relay { origin: SiteId, opened_from: u64 },
}

/// The files of one owner that were opened for writing, or whose delegations were granted, in one interval.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct OpenWriter {
    pub uid: u32,
    /// The start of the interval.
    pub opened_at: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct OpenWriters {
    pub writers: BTreeSet<OpenWriter>,
    /// At least the position of the last write of each file that is closed.
    pub last_operation: u64,
}

pub(crate) fn serve_open_writers(store: &Rc<Store>, state: Rc<NodeState>) {
    register_shard_service(&store.router, Service::OpenWriters, move |ShardRequest { shard, body, .. }| {
        let state = state.clone();
        async move { serve_request(&state, shard, body).await.map_err(|_| RouteError::NotLeader { leader_index: None }) }
    });
}

async fn serve_request(state: &NodeState, shard: ShardId, request: WriterRequest) -> Result<OpenWriters, StoreError> {
    let store = state.store.upgrade().ok_or(StoreError::Aborted)?;
    store.reads.wait_for_acknowledged(shard).await?;
    let opened_from = match request {
        WriterRequest::List { opened_from } => opened_from,
        WriterRequest::Release { origin, position } => {
            state.released_rewrites.borrow_mut().raise(origin, position);
            return Ok(OpenWriters::default());
        }
        WriterRequest::Relay { origin, opened_from } => return query_origin(&store.router, origin, opened_from).await,
    };
    if !are_leases_restored(&store, shard) {
        return Err(StoreError::Aborted);
    }
    let (table, mut writers) = (state.get_table(shard), BTreeSet::new());
    let interval = (store.attachments.get_rewrite_window() / INTERVALS_PER_WINDOW).as_nanos().max(1) as u64;
    let (files, last_operation) = (list_open_files(state, &store, shard)?, store.attachments.get_last_operation(shard));
    for slice in files.chunks(ROWS_PER_SLICE) {
        for &(inode, opened_at) in slice.iter().filter(|(_, opened_at)| *opened_at >= opened_from) {
            let (Ok(file), opened_at) = (File::load(inode, &mut &table), opened_at - opened_at % interval);
            let file = file.filter(|file| !file.record.is_deleted());
            writers.extend(file.map(|file| OpenWriter { uid: file.get_ownership().uid, opened_at }));
        }
        store.router.runtime.yield_now().await;
    }
    Ok(OpenWriters { writers, last_operation })
}

/// Each with the timestamp of an opening. The delegations add the files with unsaved edits, and those of clients of release 0.4.0.
fn list_open_files(state: &NodeState, store: &Store, shard: ShardId) -> Result<Vec<(Inode, u64)>, StoreError> {
    let mut files = state.leases.borrow().list_writers(shard, store.router.runtime.get_monotonic_time(), MAX_SILENCE);
    for (inode, row) in DelegationRow::list_rows(&state.get_table(shard)) {
        if state.file_leaders.get_silence(shard, row.holder)? < MAX_SILENCE {
            files.push((inode, row.epoch.0));
        }
    }
    Ok(files)
}

/// Those of all shards of `origin`, from the timestamp `opened_from` on. If it does not answer, the leaders of `shard` at the
/// third sites relay the request. There are none while a node of release 0.4.0 can run.
pub(crate) async fn list_open_writers(
    store: &Store,
    shard: ShardId,
    origin: SiteId,
    opened_from: u64,
) -> Result<OpenWriters, StoreError> {
    let router = &store.router;
    if !router.network.get_protocol_gate().is_open() {
        return Ok(OpenWriters::default());
    }
    let result = query_origin(router, origin, opened_from).await;
    let is_relay = |&site: &SiteId| site != origin && site != store.site;
    let relays = Vec::from_iter(router.layout.list_sites().filter(is_relay));
    if result.is_ok() || relays.is_empty() {
        return result;
    }
    let (request, timeout) = (WriterRequest::Relay { origin, opened_from }, CALL_TIMEOUT + ATTEMPT_TIMEOUT);
    let call_relay =
        |site| Box::pin(router.call_with_retries(site, shard, Service::OpenWriters, &request, timeout, timeout));
    Ok(select_ok(relays.into_iter().map(call_relay)).await?.0)
}

async fn query_origin(router: &Rc<ShardRouter>, origin: SiteId, opened_from: u64) -> Result<OpenWriters, StoreError> {
    let replies = send_to_shards(router, origin, WriterRequest::List { opened_from }).await?;
    Ok(OpenWriters {
        last_operation: replies.iter().map(|reply| reply.last_operation).max().unwrap_or(0),
        writers: replies.into_iter().flat_map(|reply| reply.writers).collect(),
    })
}

/// Makes the shard leaders of `site` give up the versions that they keep for the unfinished rewrites of `origin` up to `position`.
pub(crate) async fn release_rewrites(
    router: &Rc<ShardRouter>,
    site: SiteId,
    origin: SiteId,
    position: u64,
) -> Result<(), StoreError> {
    if router.network.get_protocol_gate().is_open() {
        send_to_shards(router, site, WriterRequest::Release { origin, position }).await?;
    }
    Ok(())
}

async fn send_to_shards(
    router: &Rc<ShardRouter>,
    site: SiteId,
    request: WriterRequest,
) -> Result<Vec<OpenWriters>, StoreError> {
    let shards = router.layout.list_shards().filter(|&shard| shard != ShardId::TOPOLOGY);
    let call_shard =
        |shard| router.call_with_retries(site, shard, Service::OpenWriters, &request, ATTEMPT_TIMEOUT, CALL_TIMEOUT);
    Ok(try_join_all(shards.map(call_shard)).await?)
}
