//! Tells other sites since when files have been open for writing, and the shards of this site since when an origin keeps changing
//! paths. Those are the activities of [`crate::unfinished_rewrites`].

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, select_ok, try_join_all};
use pandofs_crdt::{DirectoryRecord, Inode};
use pandofs_runtime::HashSet;
use pandofs_store::{Store, StoreError};
use pandofs_transport::{RouteError, Service, ShardId, ShardRequest, ShardRouter, SiteId, register_shard_service};
use serde::{Deserialize, Serialize};

use crate::application::NodeState;
use crate::collection::leases::are_leases_restored;
use crate::delegation::DelegationRow;
use crate::file::File;
use crate::rows::{RowKey, decode_stored};
use crate::unfinished_rewrites::{ChainStarts, round_to_interval};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The files of a client count as closed after this much silence, as after a crash of its host.
const MAX_SILENCE: Duration = Duration::from_secs(60);
const ROWS_PER_SLICE: usize = 256;

#[derive(Serialize, Deserialize)]
enum WriterRequest {
    /// Omits the openings before the timestamp `opened_from`. Only the leader of `inode_shard` lists its inodes.
    List { opened_from: u64, inode_shard: ShardId },
    /// From an administrator: the shard keeps no version of `origin` up to `position` for an unfinished rewrite.
    Release { origin: SiteId, position: u64 },
    /// From a site that cannot reach `origin`. The receiver asks it, or else the sites that are not in `visited`.
    Relay { origin: SiteId, opened_from: u64, visited: Vec<SiteId> },
    /// From another shard of the same site, or from a site that looks for a relay.
    ListChains { origin: SiteId },
    /// For the topology shard. The moves of `parents` and of their ancestors count as openings.
    ListMoves { parents: OpenParents },
}

/// The directories of open files, each with the timestamp from which its moves count.
#[derive(Default, Serialize, Deserialize)]
struct OpenParents(BTreeMap<Inode, u64>);

impl OpenParents {
    fn add_parent(&mut self, parent: Inode, moved_from: u64) {
        self.0.entry(parent).and_modify(|known| *known = moved_from.min(*known)).or_insert(moved_from);
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct OpenWriters {
    /// The rounded timestamps at which files were opened for writing, or their delegations were granted.
    pub openings: BTreeSet<u64>,
    /// The files of the asking shard that are open for writing, whenever they were opened.
    pub inodes: BTreeSet<Inode>,
    /// At least the position of the last write of each file that is closed.
    pub last_operation: u64,
}

/// What some shards have found in the touches of one origin.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ChainReport {
    /// Those of the lasting chains.
    pub starts: ChainStarts,
    /// The discards up to this position are followed by no other lasting chain.
    pub known_through: u64,
}

impl ChainReport {
    fn combine(mut self, other: Self) -> Self {
        self.starts.add_all(&other.starts);
        self.known_through = self.known_through.min(other.known_through);
        self
    }
}

/// Has the part that the request asks for.
#[derive(Default, Serialize, Deserialize)]
struct WriterReply {
    writers: OpenWriters,
    parents: OpenParents,
    chains: ChainReport,
}

pub(crate) fn serve_open_writers(store: &Rc<Store>, state: Rc<NodeState>) {
    register_shard_service(&store.router, Service::OpenWriters, move |ShardRequest { shard, body, .. }| {
        let state = state.clone();
        async move { serve_request(&state, shard, body).await.map_err(|_| RouteError::NotLeader { leader_index: None }) }
    });
}

async fn serve_request(state: &NodeState, shard: ShardId, request: WriterRequest) -> Result<WriterReply, StoreError> {
    let store = state.store.upgrade().ok_or(StoreError::Aborted)?;
    store.reads.wait_for_acknowledged(shard).await?;
    let (opened_from, inode_shard) = match request {
        WriterRequest::List { opened_from, inode_shard } => (opened_from, inode_shard),
        WriterRequest::Release { origin, position } => {
            state.released_rewrites.borrow_mut().raise(origin, position);
            return Ok(WriterReply::default());
        }
        WriterRequest::Relay { origin, opened_from, visited } => {
            let writers = query_origin(&store, shard, origin, opened_from, visited).await?;
            return Ok(WriterReply { writers, ..WriterReply::default() });
        }
        WriterRequest::ListChains { origin } => {
            return Ok(WriterReply { chains: get_chain_report(state, shard, origin), ..WriterReply::default() });
        }
        WriterRequest::ListMoves { parents } => {
            let writers =
                OpenWriters { openings: list_moves(state, &store, shard, parents).await, ..Default::default() };
            return Ok(WriterReply { writers, ..WriterReply::default() });
        }
    };
    if !are_leases_restored(&store, shard) {
        return Err(StoreError::Aborted);
    }
    let (table, mut openings, window) =
        (state.get_table(shard), BTreeSet::new(), store.attachments.get_rewrite_window());
    let (files, last_operation) = (list_open_files(state, &store, shard)?, store.attachments.get_last_operation(shard));
    let (mut inodes, mut parents) = (BTreeSet::new(), OpenParents::default());
    for slice in files.chunks(ROWS_PER_SLICE) {
        for &(inode, opened_at) in slice {
            let Ok(file) = File::load(inode, &mut &table);
            let Some(file) = file.filter(|file| !file.record.is_deleted()) else { continue };
            inodes.extend((shard == inode_shard).then_some(inode));
            // A file that is renamed while it is open can replace another one, and so it can if an ancestor is renamed.
            let moved_from = opened_at.max(opened_from);
            file.record.links.iter().for_each(|link| parents.add_parent(link.location.parent, moved_from));
            let times = file.record.links.iter().map(|link| link.timestamp.time).chain([opened_at]);
            let times = times.filter(|&time| time >= moved_from);
            openings.extend(times.map(|time| round_to_interval(time, window)));
        }
        store.router.runtime.yield_now().await;
    }
    Ok(WriterReply { writers: OpenWriters { openings, inodes, last_operation }, parents, ..WriterReply::default() })
}

/// The rounded timestamps of the placements above the open files. It follows all placements, because a merge can undo the newest.
async fn list_moves(state: &NodeState, store: &Store, shard: ShardId, parents: OpenParents) -> BTreeSet<u64> {
    let (table, window) = (state.get_table(shard), store.attachments.get_rewrite_window());
    let (mut parents, mut visited, mut times) = (Vec::from_iter(parents.0), HashSet::default(), BTreeSet::new());
    // A directory is then first visited with its least `moved_from`.
    parents.sort_unstable_by_key(|&(_, moved_from)| moved_from);
    for (parent, moved_from) in parents {
        let mut pending = vec![parent];
        while let Some(directory) = pending.pop() {
            if !visited.insert(directory) {
                continue;
            }
            let value = table.get(&RowKey::Directory(directory).encode_inline());
            for placement in value.into_iter().flat_map(|value| decode_stored::<DirectoryRecord>(&value).placements) {
                let time = placement.timestamp.base.time;
                times.extend((time >= moved_from).then(|| round_to_interval(time, window)));
                pending.push(placement.location.parent);
            }
            if visited.len() % ROWS_PER_SLICE == 0 {
                store.router.runtime.yield_now().await;
            }
        }
    }
    times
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

/// Those of all shards of `origin`, from the timestamp `opened_from` on. There are none while a node of release 0.4.0 can run.
pub(crate) async fn list_open_writers(
    store: &Store,
    shard: ShardId,
    origin: SiteId,
    opened_from: u64,
) -> Result<OpenWriters, StoreError> {
    if !store.router.network.get_protocol_gate().is_open() {
        return Ok(OpenWriters::default());
    }
    query_origin(store, shard, origin, opened_from, Vec::new()).await
}

/// If `origin` does not answer, the leaders of `shard` at the sites that are not in `visited` relay the request.
async fn query_origin(
    store: &Store,
    shard: ShardId,
    origin: SiteId,
    opened_from: u64,
    mut visited: Vec<SiteId>,
) -> Result<OpenWriters, StoreError> {
    let router = &store.router;
    let error = match query_shards(router, shard, origin, opened_from).await {
        Ok(writers) => return Ok(writers),
        Err(error) => error,
    };
    // A relay passes the request only to sites that this one does not reach, or their number would grow with each step.
    visited.extend([store.site, origin]);
    let probe_site = async |site| {
        let (request, timeout) = (WriterRequest::ListChains { origin }, ATTEMPT_TIMEOUT);
        let reply = router.call_with_retries(site, shard, Service::OpenWriters, &request, timeout, timeout).await;
        reply.ok().map(|_: WriterReply| site)
    };
    let unvisited = Vec::from_iter(router.layout.list_sites().filter(|site| !visited.contains(site)));
    let relays = Vec::from_iter(join_all(unvisited.iter().copied().map(probe_site)).await.into_iter().flatten());
    if relays.is_empty() {
        return Err(error);
    }
    visited.extend(&relays);
    let request = WriterRequest::Relay { origin, opened_from, visited };
    let timeout = (2 * CALL_TIMEOUT + ATTEMPT_TIMEOUT) * (1 + unvisited.len() - relays.len()) as u32;
    let call_relay =
        |site| Box::pin(router.call_with_retries(site, shard, Service::OpenWriters, &request, timeout, timeout));
    let (reply, _): (WriterReply, _) = select_ok(relays.into_iter().map(call_relay)).await?;
    Ok(reply.writers)
}

/// Asks the data shards of `origin` for its open files, and then its topology shard for the moves above them.
async fn query_shards(
    router: &Rc<ShardRouter>,
    inode_shard: ShardId,
    origin: SiteId,
    opened_from: u64,
) -> Result<OpenWriters, StoreError> {
    let (mut writers, mut parents) = (OpenWriters::default(), OpenParents::default());
    for reply in send_to_shards(router, origin, WriterRequest::List { opened_from, inode_shard }).await? {
        writers.openings.extend(reply.writers.openings);
        writers.inodes.extend(reply.writers.inodes);
        writers.last_operation = writers.last_operation.max(reply.writers.last_operation);
        reply.parents.0.into_iter().for_each(|(parent, moved_from)| parents.add_parent(parent, moved_from));
    }
    if !parents.0.is_empty() {
        let reply = send_request(router, origin, ShardId::TOPOLOGY, &WriterRequest::ListMoves { parents }).await?;
        writers.openings.extend(reply.writers.openings);
    }
    Ok(writers)
}

/// That of all shards of this site for `origin`, or only that of `shard` while a node of release 0.4.0 can run.
pub(crate) async fn load_chain_report(
    state: &NodeState,
    store: &Store,
    shard: ShardId,
    origin: SiteId,
) -> Result<ChainReport, StoreError> {
    if !store.router.network.get_protocol_gate().is_open() {
        return Ok(get_chain_report(state, shard, origin));
    }
    let replies = send_to_shards(&store.router, store.site, WriterRequest::ListChains { origin }).await?;
    Ok(replies.into_iter().map(|reply| reply.chains).reduce(ChainReport::combine).unwrap_or_default())
}

fn get_chain_report(state: &NodeState, shard: ShardId, origin: SiteId) -> ChainReport {
    state.chain_reports.borrow().get(&(shard, origin)).cloned().unwrap_or_default()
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
) -> Result<Vec<WriterReply>, StoreError> {
    let shards = router.layout.list_shards().filter(|&shard| shard != ShardId::TOPOLOGY);
    try_join_all(shards.map(|shard| send_request(router, site, shard, &request))).await
}

async fn send_request(
    router: &Rc<ShardRouter>,
    site: SiteId,
    shard: ShardId,
    request: &WriterRequest,
) -> Result<WriterReply, StoreError> {
    Ok(router.call_with_retries(site, shard, Service::OpenWriters, request, ATTEMPT_TIMEOUT, CALL_TIMEOUT).await?)
}
