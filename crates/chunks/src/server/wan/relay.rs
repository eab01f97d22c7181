//! A node reads from another site through one node there, its *relay*, which reads from the replicas.
//!
//! So two sites need connections in proportion to their nodes, not to the square. Few connections stay open and busy,
//! and a transfer pays for no handshake and no TCP slow start.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, join_all, select};
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{Stream, StreamExt};
use pandofs_transport::{NodeId, REPLICA_COUNT, SiteId};

use super::piece::{RangePart, encode_parts};
use crate::chunk::ChunkId;
use crate::placement::{list_fallback_nodes, list_members, place_chunk};
use crate::protocol::{Reply, Request, encode_message};
use crate::replicas::{REMOTE_SILENCE_TIMEOUT, Replicas};
use crate::server::store::Store;
use crate::wan_protocol::{ChunkRange, MAX_REQUEST_MARGIN, WanReply, WanRequest};

/// How long a relay waits for its own disk before it asks the other replicas.
const OWN_READ_TIMEOUT: Duration = Duration::from_millis(300);

/// The relay of `node` at `site`, or one of the next two nodes while it is overdue.
pub fn select_relay(replicas: &Replicas, node: NodeId, site: SiteId) -> NodeId {
    let indexes = &replicas.membership.get_map(site).chunk_nodes.current;
    let get_relay = |offset| NodeId { site, index: indexes[(usize::from(node.index) + offset) % indexes.len()] };
    (0..REPLICA_COUNT).map(get_relay).find(|&relay| !replicas.rpc.check_overdue(relay)).unwrap_or_else(|| get_relay(0))
}

/// The nodes of all sites from which `node` can read `chunk`, in the order of their answers. A repeated search does not wait
/// again for a site that is still silent.
pub fn find_sources(replicas: &Replicas, node: NodeId, chunk: ChunkId) -> impl Stream<Item = NodeId> {
    let search_site = move |site| {
        let sources = async move {
            let (relay, candidates) = match site == node.site {
                // A chunk that is being moved is not on the nodes where it is placed.
                true => (None, list_members(&replicas.membership, site)),
                false => ask_relay(replicas, select_relay(replicas, node, site), chunk).await,
            };
            let wait_for_silence = |&node| replicas.rpc.wait_until_pings_unanswered(node, REMOTE_SILENCE_TIMEOUT);
            let silence = join_all(candidates.iter().map(wait_for_silence));
            stream::iter(relay).chain(replicas.find_holders(chunk, candidates).take_until(silence))
        };
        stream::once(sources).flatten().boxed_local()
    };
    stream::select_all(replicas.layout.list_sites().map(search_site))
}

/// Returns `relay` if it can read `chunk`, and the other nodes of its site that are worth asking.
async fn ask_relay(replicas: &Replicas, relay: NodeId, chunk: ChunkId) -> (Option<NodeId>, Vec<NodeId>) {
    let request = Request::Wan(WanRequest::Locate { chunk });
    let (query, overdue) = (pin!(replicas.send_query(relay, &request)), pin!(replicas.rpc.wait_until_overdue(relay)));
    let placed_nodes = list_placed_nodes(replicas, relay.site, &chunk);
    match select(query, overdue).await {
        Either::Left((Some((Reply::Wan(WanReply::Held), _)), _)) => (Some(relay), placed_nodes),
        Either::Left((Some((Reply::Wan(WanReply::NotHeld { candidate_indexes }), _)), _)) => {
            (None, candidate_indexes.into_iter().map(|index| NodeId { index, ..relay }).collect())
        }
        _ => (None, placed_nodes),
    }
}

fn list_placed_nodes(replicas: &Replicas, site: SiteId, chunk: &ChunkId) -> Vec<NodeId> {
    [&place_chunk(&replicas.membership, site, chunk)[..], &list_fallback_nodes(&replicas.membership, site, chunk)]
        .concat()
}

/// Whether the relay of `node` at some site becomes overdue during `search`, and another replica finds `chunk` at that site.
/// The replicas are asked while `search` still runs, so a partition does not take longer to detect.
pub async fn has_connected_peer(
    replicas: &Replicas,
    node: NodeId,
    chunk: ChunkId,
    search: impl Future + Clone,
) -> bool {
    let ask_peer = async |(site, peer)| {
        let (relay, request) = (select_relay(replicas, node, site), Request::Wan(WanRequest::LocateAt { site, chunk }));
        select(pin!(replicas.rpc.wait_until_overdue(relay)), pin!(search.clone())).await;
        replicas.rpc.check_overdue(relay)
            && matches!(replicas.send_query(peer, &request).await, Some((Reply::Wan(WanReply::Held), _)))
    };
    let peers = place_chunk(&replicas.membership, node.site, &chunk).into_iter().filter(|&peer| peer != node);
    let sites = replicas.layout.list_sites().filter(|&site| site != node.site);
    let pairs = sites.flat_map(|site| peers.clone().map(move |peer| (site, peer)));
    pairs.map(ask_peer).collect::<FuturesUnordered<_>>().any(std::future::ready).await
}

/// Serves [`WanRequest::LocateAt`].
pub async fn locate_remote_chunk(replicas: &Replicas, node: NodeId, site: SiteId, chunk: ChunkId) -> WanReply {
    match ask_relay(replicas, select_relay(replicas, node, site), chunk).await {
        (Some(_), _) => WanReply::Held,
        (None, _) => WanReply::NotHeld { candidate_indexes: Vec::new() },
    }
}

/// Serves [`WanRequest::Locate`].
pub async fn locate_chunk(replicas: &Replicas, chunk: ChunkId) -> WanReply {
    let placed_nodes = list_placed_nodes(replicas, replicas.site, &chunk);
    let mut other_nodes = list_members(&replicas.membership, replicas.site);
    other_nodes.retain(|node| !placed_nodes.contains(node));
    let probe_node = async |node| match select(
        pin!(replicas.probe_node(node, vec![chunk])),
        pin!(replicas.rpc.wait_until_overdue(node)),
    )
    .await
    {
        Either::Left((Some(flags), _)) => (node, Some(flags[0])),
        _ => (node, None),
    };
    let mut candidate_indexes = Vec::new();
    for (nodes, are_placed) in [(placed_nodes, true), (other_nodes, false)] {
        let mut probes: FuturesUnordered<_> = nodes.into_iter().map(&probe_node).collect();
        while let Some((node, is_held)) = probes.next().await {
            match is_held {
                Some(true) if are_placed => return WanReply::Held,
                Some(false) => {}
                Some(true) | None => candidate_indexes.push(node.index),
            }
        }
    }
    WanReply::NotHeld { candidate_indexes }
}

/// Serves [`WanRequest::ReadPiece`], and returns the encoded reply.
pub async fn read_piece(
    replicas: &Rc<Replicas>,
    store: &Store,
    ranges: Vec<ChunkRange>,
    byte_limit: usize,
    reply_time: Option<Duration>,
) -> Bytes {
    let arrival_time = replicas.runtime.get_monotonic_time();
    let read_range = async |(chunk, range): ChunkRange| {
        let own_read = replicas.runtime.run_with_timeout(OWN_READ_TIMEOUT, store.read_chunk(chunk, range.clone()));
        if let Ok(Some(record)) = own_read.await {
            store.counters.borrow_mut().read_bytes += record.data.len() as u64;
            return Some(record.data);
        }
        match replicas.read_local(chunk, range.clone()).await {
            Some(data) => Some(data),
            // The own disk may be slow, and hold the only copy.
            None => Some(store.read_chunk(chunk, range).await?.data),
        }
    };
    let results = join_all(ranges.into_iter().map(read_range)).await;
    let are_present = results.iter().map(Option::is_some).collect();
    let plain_bytes: usize = results.iter().flatten().map(Bytes::len).sum();
    let parts = encode_parts(&replicas.runtime, results.into_iter().flatten().collect(), byte_limit).await;
    let read_time = replicas.runtime.get_monotonic_time();
    let reply_time = reply_time.unwrap_or_default().min(arrival_time + MAX_REQUEST_MARGIN);
    let hold_duration = reply_time.saturating_sub(read_time);
    if !hold_duration.is_zero() {
        replicas.runtime.sleep(hold_duration).await;
    }
    let is_plain = parts.iter().map(|part| part.stored.len()).sum::<usize>() == plain_bytes;
    let get_lengths = |part: &RangePart| (part.plain_length as u32, part.stored.len() as u32);
    let part_lengths = if is_plain { Vec::new() } else { parts.iter().map(get_lengths).collect() };
    let parts = Vec::from_iter(parts.iter().map(|part| &part.stored[..]));
    encode_message(&Reply::Wan(WanReply::Piece { are_present, part_lengths, arrival_time, hold_duration }), &parts)
}
