//! Whom a process asks for the map of a site, and how often.
//!
//! It asks the same [`SOURCE_COUNT`] nodes in turn, so connections grow linearly with the number of processes. For a
//! node of that site they are the replicas of the topology shard, which learn each map from its log. A node of another site
//! asks those of the first shard that it has called, to which it needs connections anyway. Any other process picks them at
//! random. While none answers it tries the others, so it follows the site while one node that it knows runs.
//! That search backs off unless the nodes refuse at once: in an overloaded site, each new connection adds to the load.
//!
//! All nodes that it knows may have been replaced while it was paused or cut off. So each step of a search also reads the
//! cluster file again, asks one node that only that file lists, and asks one node of another site for this site's map.

use std::cell::Cell;
use std::rc::{Rc, Weak};

use pandofs_runtime::SharedRuntime;

use crate::{Layout, Membership, Network, NodeId, REPLICA_COUNT, ShardId, SiteId};

const SOURCE_COUNT: usize = REPLICA_COUNT;
/// The most poll intervals for which a search waits for silent nodes before it tries others.
const MAX_SEARCH_BACKOFF: usize = 16;
/// A map that nobody reads is polled once in this many intervals.
const UNUSED_INTERVAL_COUNT: usize = 10;

#[derive(Default)]
pub(crate) struct PollState {
    /// The shard whose replicas are asked.
    pub source_shard: Cell<Option<ShardId>>,
    /// Whether the map was read since the last poll.
    pub is_used: Cell<bool>,
    /// Whether a node has answered since the last poll.
    pub has_answer: Cell<bool>,
    /// Whether a request has timed out since the last poll.
    pub has_timeout: Cell<bool>,
    /// Each waiter for a newer map holds a clone.
    pub waiter_token: Rc<()>,
}

/// Holds the network weakly, because dropping a network must close its connections.
pub(crate) async fn poll_map(
    runtime: SharedRuntime,
    network: Weak<dyn Network>,
    layout: Rc<Layout>,
    site: SiteId,
    state: Rc<PollState>,
) {
    let (mut offset, mut failure_count) = (runtime.generate_random() as u32 as usize, 0);
    let (mut search_round, mut search_backoff) = (0, 0);
    for round in 0.. {
        let Some(network) = network.upgrade() else { return };
        let membership = Membership::new(runtime.clone(), network, layout.clone());
        failure_count = if state.has_answer.take() || round == 0 { 0 } else { failure_count + 1 };
        let mut sources = Vec::new();
        if let Some(shard) = state.source_shard.get() {
            let voters = membership.peek_map(site).get_placement(shard).list_voters();
            sources.extend(voters.map(|index| NodeId { site, index }));
        }
        let is_searching = failure_count >= SOURCE_COUNT || failure_count == round;
        let was_silent = state.has_timeout.take() || membership.is_fetching(site);
        let was_refused = round == search_round + 1 && !was_silent;
        if !is_searching {
            search_backoff = 0;
        } else if was_refused || round >= search_round + search_backoff {
            offset += SOURCE_COUNT;
            (search_round, search_backoff) = (round, (2 * search_backoff).clamp(2, MAX_SEARCH_BACKOFF));
            if failure_count >= SOURCE_COUNT {
                search_beyond_map(&membership, site, offset / SOURCE_COUNT);
            }
        }
        if sources.is_empty() || failure_count >= SOURCE_COUNT {
            let nodes = membership.list_sources(site);
            sources.extend(nodes.iter().cycle().skip(offset % nodes.len().max(1)).take(SOURCE_COUNT));
        }
        let asked = sources.into_iter().enumerate().filter(|(index, _)| is_searching || *index == round % SOURCE_COUNT);
        asked.for_each(|(_, node)| membership.request_map(node.into()));
        let interval = membership.peek_map(site).get_poll_interval();
        drop(membership);

        runtime.sleep(interval).await;
        for _ in 1..UNUSED_INTERVAL_COUNT {
            if state.is_used.get() || !state.has_answer.get() || Rc::strong_count(&state.waiter_token) > 1 {
                break;
            }
            runtime.sleep(interval).await;
        }
        state.is_used.set(false);
    }
}

fn search_beyond_map(membership: &Membership, site: SiteId, step: usize) {
    membership.reload_listed_nodes();
    for nodes in [membership.list_unmapped_nodes(site), membership.list_foreign_nodes(site)] {
        if !nodes.is_empty() {
            membership.request_map_of_site(nodes[step % nodes.len()].into(), site);
        }
    }
}
