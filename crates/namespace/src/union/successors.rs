//! Redirects the calls on a deleted member of a union to a remaining one.
//!
//! A path walk, a working directory or a descriptor holds one member. Another site's `rmdir` can delete just that member,
//! while the directory that users see remains. Each replica derives the successors from the commits that it applies. They
//! are not stored, so they outlast the purge of the member, but not a restart.

use std::mem;
use std::sync::Arc;

use pandofs_crdt::{DirectoryState, Inode, Union};
use pandofs_protocol::{Call, Error, Response};
use pandofs_runtime::HashMap;
use pandofs_storage::Table;
use pandofs_store::{Write, WriteBatch};
use pandofs_transport::ShardId;

use crate::application::NodeState;
use crate::rows::{Header, HeaderDelta, RowKey, decode_stored};

/// A replica keeps at least this many of the newest successors, and at most twice as many.
const GENERATION_SIZE: usize = 50_000;

#[derive(Default)]
pub(crate) struct Successors {
    /// By deleted member, from the newest generation.
    generations: [HashMap<Inode, Inode>; 2],
    /// The directories that have left a union in the commit that is being applied.
    departures: Vec<(Inode, Arc<Union>)>,
}

impl Successors {
    pub fn record_departure(&mut self, member: Inode, union: Option<Arc<Union>>) {
        self.departures.extend(union.map(|union| (member, union)));
    }

    /// Call after each commit. `unions` must include its `writes`.
    pub fn resolve_departures(&mut self, writes: &WriteBatch, unions: &HashMap<Inode, Arc<Union>>) {
        if self.departures.is_empty() {
            return;
        }
        let states =
            HashMap::from_iter(writes.iter().filter_map(|write| match (RowKey::decode(write.get_key()), write) {
                (Some(RowKey::Header(directory)), Write::Delta { delta, .. }) => {
                    Some((directory, decode_stored::<HeaderDelta>(delta).state?))
                }
                _ => None,
            }));
        let is_deleted = |member: &Inode| states.get(member) == Some(&DirectoryState::Deleted);
        for (member, union) in mem::take(&mut self.departures).into_iter().filter(|(member, _)| is_deleted(member)) {
            let Some(remaining) = union.members.iter().find(|each| !is_deleted(each)) else { continue };
            if self.generations[0].len() >= GENERATION_SIZE {
                self.generations[1] = mem::take(&mut self.generations[0]);
            }
            self.generations[0].insert(member, unions.get(remaining).map_or(*remaining, |union| union.handle));
        }
    }

    pub fn remove_member(&mut self, member: Inode) {
        self.generations.iter_mut().for_each(|generation| _ = generation.remove(&member));
    }

    /// `None` if `member` is visible again in `table`.
    pub fn find_successor(&self, table: &Table, member: Inode) -> Option<Inode> {
        let successor = self.generations.iter().find_map(|generation| generation.get(&member))?;
        let header = Header::decode(member, table.get(&RowKey::Header(member).encode_inline()).as_deref());
        (!header.is_visible()).then_some(*successor)
    }
}

/// Replaces `response` by [`Error::MemberRemoved`] if `call` has had no effect, and names a directory with a successor.
pub(crate) fn redirect_removed_member(state: &NodeState, shard: ShardId, call: &Call, response: &mut Response) {
    let may_be_deleted = match response {
        Response::Error(Error::NotFound | Error::StaleInode)
        | Response::Leased(Err(Error::NotFound | Error::StaleInode), _) => true,
        Response::Redirect(_) => false,
        // These also succeed on a deleted directory.
        _ => matches!(
            call,
            Call::GetAttributes { .. }
                | Call::CheckAccess { .. }
                | Call::GetXattr { .. }
                | Call::ListXattrs { .. }
                | Call::ListDirectory(_)
        ),
    };
    let find_error = |member| Some(Error::MemberRemoved { member, successor: state.find_successor(shard, member)? });
    if may_be_deleted && let Some(error) = call.list_protected_inodes().into_iter().find_map(find_error) {
        *response = Response::Error(error);
    }
}
