//! Lets the leader of an entry's shard plan `mkdir`, `rmdir` and directory moves, on an *excerpt* of the topology: the
//! record of one directory, below parents that are live.
//!
//! The topology leader gives an excerpt only if the call changes no other directory. Otherwise, and if the planner asks
//! for more than the excerpt, the call is redirected to the topology leader, which plans it on the whole topology.
//!
//! Such a move holds no lock on the ancestors of its destination, and still closes no cycle, whichever of the pending
//! transactions commit:
//!
//! - With other calls: a move waits for the calls that hold an ancestor exclusively. Of the moves on a cycle, the last
//!   to be checked would have met one of the others.
//! - With a merge, or a call of the topology leader: those lock all ancestors of their own destinations, and on a cycle
//!   these would include a directory that a pending move holds.

use bytes::Bytes;
use pandofs_crdt::{DirectoryRecord, DirectoryState, Inode, Topology, TopologyLock};
use pandofs_protocol::Redirect;
use pandofs_protocol::limits::MAX_DIRECTORY_DEPTH;
use pandofs_runtime::codec::{encode, encode_inline};
use pandofs_runtime::probe;
use pandofs_store::{LockId, LockMode, PendingWriters, Store};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use super::{CallResult, Mutation};
use crate::application::NodeState;
use crate::locks::{get_directory_lock, get_token_lock};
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
}

#[derive(Serialize, Deserialize)]
struct ExcerptReply {
    record: Option<DirectoryRecord>,
    horizon: u64,
}

pub(super) struct Excerpt {
    request: ExcerptRequest,
    pub topology: Topology,
    pub horizon: u64,
}

impl Excerpt {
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
        let token_locks = token_locks.fold(Ok(()), Result::and);
        let lock = get_directory_lock(request.directory);
        let reply = token_locks.and(transaction.compute_value(shard, lock, &encode_inline(&request)))?;
        let Some(ExcerptReply { record, horizon }) = decode_stored(&reply) else {
            probe!("namespace.excerpt_refused");
            return Err(Failure::Redirect(Redirect::Topology));
        };
        let topology = Topology::create_excerpt(request.directory, record.as_ref(), request.list_parents());
        self.excerpt = Some(Box::new(Excerpt { request, topology, horizon }));
        Ok(())
    }
}

/// Answers an encoded [`ExcerptRequest`] on the topology leader.
pub(crate) fn serve_excerpt(
    state: &NodeState,
    store: &Store,
    request: &[u8],
    writers: &PendingWriters,
) -> Result<Bytes, LockId> {
    let request: ExcerptRequest = decode_stored(request);
    let topology = state.topology.borrow();
    let has_space = request.target_parent.is_none() || !store.is_out_of_space(ShardId::TOPOLOGY);
    let reply = (has_space && is_excerpt_sufficient(&topology, request, writers)?).then(|| {
        let mut record = topology.get_record(request.directory);
        if let Some(record) = &mut record {
            state.prune_directory(request.directory, record);
        }
        ExcerptReply { record, horizon: store.get_horizon() }
    });
    Ok(encode(&reply))
}

fn is_excerpt_sufficient(
    topology: &Topology,
    request: ExcerptRequest,
    writers: &PendingWriters,
) -> Result<bool, LockId> {
    let ExcerptRequest { directory, source_parent, target_parent } = request;
    let mut existing = request.list_parents().chain(source_parent.and(Some(directory)));
    if existing.any(|inode| topology.get_state(inode) != DirectoryState::Live) || topology.is_cycle_member(directory) {
        return Ok(false);
    }
    let Some(target_parent) = target_parent else { return Ok(!topology.has_visible_child(directory)) };
    for (ancestor, depth) in topology.list_ancestors(target_parent).zip(1..) {
        if depth >= MAX_DIRECTORY_DEPTH || request.is_move() && (ancestor == directory || topology.is_popped(ancestor))
        {
            return Ok(false);
        }
        if request.is_move() {
            writers.check_lock(get_directory_lock(ancestor))?;
        }
    }
    Ok(true)
}
