use serde::{Deserialize, Serialize};
use crate::*;
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateChange { pub inode: Inode, pub before: DirectoryState, pub after: DirectoryState }
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TopologyChanges { pub claims: Vec<ClaimChange>, pub states: Vec<StateChange>, pub involves_cycles: bool }
/// A user's move that cycle popping undid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndoneMove { pub inode: Inode, pub timestamp: Timestamp, pub destination: Location }
/// A pure function of the directory records set in it.
#[derive(Default)]
pub struct Topology {}
#[allow(unused_variables)]
impl Topology {
    /// Sets or removes one record without computing changes: for loading (in any order) and for committed rows.
    pub fn set_record(&mut self, inode: Inode, record: Option<&DirectoryRecord>) { todo!() }
    /// Sets a batch and returns its effects.
    pub fn set_records(&mut self, records: &[(Inode, DirectoryRecord)]) -> TopologyChanges { todo!() }
    /// The effects that `set_records` would have. Leaves the topology unchanged.
    pub fn evaluate_records(&mut self, records: &[(Inode, DirectoryRecord)]) -> TopologyChanges { todo!() }
    pub fn get_record(&self, inode: Inode) -> Option<DirectoryRecord> { todo!() }
    pub fn get_state(&self, inode: Inode) -> DirectoryState { todo!() }
    /// The claim of a visible directory other than the root.
    pub fn get_claim(&self, inode: Inode) -> Option<Claim> { todo!() }
    pub fn get_parent(&self, inode: Inode) -> Option<Inode> { todo!() }
    /// `inode` and its ancestors, without the root.
    pub fn list_ancestors(&self, inode: Inode) -> impl Iterator<Item = Inode> { std::iter::empty() }
    pub fn is_popped(&self, inode: Inode) -> bool { todo!() }
    pub fn list_undone_moves(&self) -> Vec<UndoneMove> { todo!() }
    pub fn get_directory_count(&self) -> usize { todo!() }
    /// Drops from `record` the placements that can never be effective again. No site may add or retract a placement below `horizon`.
    pub fn prune_placements(&self, inode: Inode, record: &mut DirectoryRecord, horizon: u64) { todo!() }
}
