//! Moves that a merge has left without effect. They are reported to users, and change nothing in the tree.

use serde::{Deserialize, Serialize};

use crate::{DirectoryRecord, DirectoryState, FileRecord, Inode, Link, Location, Placement, Timestamp, Topology};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiscardedMove {
    pub inode: Inode,
    pub timestamp: Timestamp,
    pub destination: Location,
    /// Where the object is instead.
    pub outcome: Location,
    /// Whether the move would have closed a cycle. If not, a newer concurrent move of the same object won.
    pub is_popped: bool,
}

impl FileRecord {
    /// The renames of the file `inode` that lost. A rename removes the placements that it has seen, so two placements of
    /// one link are concurrent.
    pub fn list_discarded_moves(&self, inode: Inode) -> Vec<DiscardedMove> {
        if self.links.len() < 2 {
            return Vec::new();
        }
        let mut links: Vec<&Link> =
            self.links.iter().filter(|link| !self.materialized.contains(&link.timestamp)).collect();
        links.sort_by_key(|link| link.link_id);
        let mut moves = Vec::new();
        for placements in links.chunk_by(|left, right| left.link_id == right.link_id) {
            let outcome = &placements[placements.len() - 1].location;
            moves.extend(placements.iter().filter(|link| link.location != *outcome).map(|link| DiscardedMove {
                inode,
                timestamp: link.timestamp,
                destination: link.location.clone(),
                outcome: outcome.clone(),
                is_popped: false,
            }));
        }
        moves
    }
}

impl Topology {
    /// The newest popped move of a visible directory, and its moves that lost. A move removes the tokens that it has
    /// seen, so a covered move that still has its token is concurrent with the one that covers it.
    pub fn list_discarded_moves(&self, inode: Inode) -> Vec<DiscardedMove> {
        let record = self.get_record(inode).filter(|_| self.get_state(inode) != DirectoryState::Deleted);
        let Some(DirectoryRecord { placements, tokens, .. }) = record else { return Vec::new() };
        let (remaining, popped) = placements.split_at(placements.len() - self.get_pop_count(inode));
        let Some(Placement { location: outcome, .. }) = remaining.last() else { return Vec::new() };
        let is_move = |placement: &&Placement| placement.timestamp.pin.is_none();
        let create_move = |placement: &Placement, is_popped| DiscardedMove {
            inode,
            timestamp: placement.timestamp.base,
            destination: placement.location.clone(),
            outcome: outcome.clone(),
            is_popped,
        };
        let covered = remaining.iter().rev().filter(is_move).skip(1);
        let lost = covered.filter(|each| tokens.contains(&each.timestamp.base) && each.location != *outcome);
        let undone = popped.iter().rfind(is_move).map(|placement| create_move(placement, true));
        undone.into_iter().chain(lost.map(|placement| create_move(placement, false))).collect()
    }
}
