//! Lets the leader of an entry's shard plan `mkdir`, `rmdir` and directory moves, on an *excerpt* of the topology: the
//! record of one directory, below parents that are live.
//!
//! The topology leader gives an excerpt only if the call changes no other directory. Otherwise, and if the planner asks
//! for more than the excerpt, the call is redirected to the topology leader, which plans it on the whole topology.
//!
//! Such a move neither locks nor waits for the ancestors of its destination: see [`crate::pending_moves`].

use std::num::NonZeroU64;

use bytes::Bytes;
use pandofs_crdt::{DirectoryRecord, DirectoryState, Inode, Topology, TopologyLock};
use pandofs_protocol::Redirect;
use pandofs_protocol::limits::MAX_DIRECTORY_DEPTH;
use pandofs_runtime::codec::{encode, encode_inline};
use pandofs_runtime::probe;
use pandofs_store::{LockMode, PendingValues, Store};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use super::{CallResult, Mutation};
use crate::application::NodeState;
use crate::locks::{DEPARTURE_LOCK, get_directory_lock, get_token_lock};
use crate::pending_moves::find_possible_ancestor;
use crate::rows::decode_stored;
use crate::service::Failure;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ExcerptRequest {
    pub directory: Inode,
    /// `None` for `mkdir`.
    pub source_parent: Option<Inode>,
    /// `None` for `rmdir`.
    pub target_parent: Option<Inode>,
}

impl ExcerptRequest {
    fn list_parents(&self) -> impl Iterator<Item = Inode> + use<> {
        [self.source_parent, self.target_parent].into_iter().flatten().filter(|&parent| parent != Inode::ROOT)
    }

    fn is_move(&self) -> bool {
        self.source_parent.is_some() && self.target_parent.is_some()
    }

    fn is_departure(&self) -> bool {
        self.is_move() && self.source_parent != self.target_parent
    }
}

#[derive(Serialize, Deserialize)]
struct ExcerptReply {
    record: Option<DirectoryRecord>,
    horizon: u64,
    /// Whether the departure of the call [needs no path change lock](crate::passing_moves).
    covers_departure: bool,
}

pub(super) struct Excerpt {
    request: ExcerptRequest,
    pub topology: Topology,
    pub horizon: u64,
    covers_departure: bool,
}

impl Excerpt {
    pub fn covers_departure(&self, directory: Inode) -> bool {
        self.covers_departure && directory == self.request.directory
    }

    pub fn covers_lock(&self, lock: TopologyLock) -> bool {
        match lock {
            TopologyLock::Read(inode) => self.request.list_parents().any(|parent| parent == inode),
            TopologyLock::Write(inode) => inode == self.request.directory,
        }
    }
}

impl Mutation<'_, '_> {
    /// Has no effect on the topology leader.
    pub(super) fn fetch_excerpt(&mut self, request: ExcerptRequest) -> CallResult<()> {
        let (shard, transaction) = (ShardId::TOPOLOGY, &mut *self.transaction);
        if self.shard == shard {
            return Ok(());
        }
        let own_token = (!request.is_move()).then_some((request.directory, LockMode::Exclusive));
        let tokens = request.list_parents().map(|parent| (parent, LockMode::Shared)).chain(own_token);
        let token_locks = tokens.map(|(inode, mode)| transaction.lock(shard, get_token_lock(inode), mode));
        let mut token_locks = token_locks.fold(Ok(()), Result::and);
        if request.is_departure() {
            token_locks = transaction.lock(shard, DEPARTURE_LOCK, LockMode::Shared).and(token_locks);
        }
        let lock = get_directory_lock(request.directory);
        let mut reply = token_locks.and(transaction.compute_value(
            shard,
            lock,
            &encode_inline(&super::ComputedQuery::Excerpt(request)),
        ));
        // The home partition of a split parent counts its subdirectories. Locking it later would take another round.
        for parent in [request.source_parent, request.target_parent].into_iter().flatten() {
            reply = self.lock_home_header(parent, LockMode::Shared).and(reply);
        }
        let Some(ExcerptReply { record, horizon, covers_departure }) = decode_stored(&reply?) else {
            probe!("namespace.excerpt_refused");
            return Err(Failure::Redirect(Redirect::Topology));
        };
        let topology = Topology::create_excerpt(request.directory, record.as_ref(), request.list_parents());
        self.excerpt = Some(Box::new(Excerpt { request, topology, horizon, covers_departure }));
        Ok(())
    }
}

/// Answers an encoded [`ExcerptRequest`] on the topology leader.
pub(super) fn serve_excerpt(
    state: &NodeState,
    store: &Store,
    request: ExcerptRequest,
    pending: &mut PendingValues,
) -> Bytes {
    let ExcerptRequest { directory, target_parent, .. } = request;
    let has_space = target_parent.is_none() || !store.shards.is_out_of_space(ShardId::TOPOLOGY);
    let topology = state.topology.borrow_paths(|topology, is_match| {
        let find =
            |start| find_possible_ancestor(topology, start, |lock| pending.get_value(lock), |each, _| is_match(each));
        // An unknown pending parent refuses a move, and does not concern the other calls.
        let find_committed = |start| topology.list_ancestors(start).find(|&each| is_match(each));
        request
            .list_parents()
            .chain([directory])
            .find_map(find_committed)
            .or_else(|| find(target_parent?).ok()?)
            .or_else(|| find(request.is_departure().then_some(directory)?).ok()?)
    });
    let topology = topology.filter(|topology| has_space && is_excerpt_sufficient(topology, request, pending));
    let covers_departure =
        topology.as_ref().zip(target_parent).filter(|_| request.is_departure()).is_some_and(|(topology, target)| {
            let tree = (&**topology, &state.get_table(ShardId::TOPOLOGY));
            state.passing_moves.try_add_move(tree, pending, directory, target)
        });
    let record = topology.map(|topology| topology.get_record(directory));
    let reply = record.map(|mut record| {
        pending.set_value(get_directory_lock(directory), target_parent.and_then(|parent| NonZeroU64::new(parent.0)));
        if let Some(record) = &mut record {
            state.prune_directory(directory, record);
        }
        ExcerptReply { record, horizon: store.shards.get_horizon(), covers_departure }
    });
    encode(&reply)
}

fn is_excerpt_sufficient(topology: &Topology, request: ExcerptRequest, pending: &PendingValues) -> bool {
    let ExcerptRequest { directory, source_parent, target_parent } = request;
    let mut existing = request.list_parents().chain(source_parent.and(Some(directory)));
    if existing.any(|inode| topology.get_state(inode) != DirectoryState::Live)
        || topology.is_cycle_member(directory)
        || topology.get_union(directory).is_some()
    {
        return false;
    }
    match target_parent {
        Some(parent) if request.is_move() => is_destination_safe(topology, directory, parent, pending),
        Some(parent) => topology.list_ancestors(parent).nth(MAX_DIRECTORY_DEPTH - 1).is_none(),
        // A child with a deferred row can be missed here, but is counted in the header that the call checks.
        None => !topology.has_visible_child(directory),
    }
}

/// Whether no committed or pending ancestor of `target_parent` is `directory`, needs a pin, or exceeds the depth limit.
fn is_destination_safe(topology: &Topology, directory: Inode, target_parent: Inode, pending: &PendingValues) -> bool {
    let get_pending_parent = |lock| pending.get_value(lock);
    let is_obstacle =
        |ancestor, depth| ancestor == directory || topology.is_popped(ancestor) || depth >= MAX_DIRECTORY_DEPTH;
    let obstacle = find_possible_ancestor(topology, target_parent, get_pending_parent, is_obstacle);
    probe!("namespace.move_opposes_pending_move"
        if obstacle == Ok(Some(directory)) && !topology.list_ancestors(target_parent).any(|each| each == directory));
    obstacle == Ok(None)
}
