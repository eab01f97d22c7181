//! What a move rule must do for one site.

use pandofs_crdt::{Inode, Location, Timestamp};

#[derive(Clone, Copy, Debug, Default)]
pub struct Horizons {
    /// The site has merged every move below this time.
    pub merged: u64,
    /// No site can still add or retract a placement below this time.
    pub stable: u64,
}

/// A user's move, and the operations that replicate it.
pub struct Move<T> {
    pub timestamp: Timestamp,
    pub directory: Inode,
    pub destination: Inode,
    pub operations: T,
}

pub trait Rule: Default {
    type Operations;

    /// Adds a directory of the initial tree, whose parent is present.
    fn add_directory(&mut self, inode: Inode, parent: Inode, time: u64);

    fn get_parent(&self, inode: Inode) -> Option<Inode>;

    /// `None` if `destination` is inside `directory`. Leaves the tree unchanged.
    fn plan_move(
        &mut self,
        timestamp: Timestamp,
        directory: Inode,
        destination: Inode,
        horizons: Horizons,
    ) -> Option<Self::Operations>;

    /// Applies `moves`, which are sorted by timestamp, and collects garbage. Returns the number of effects found.
    fn apply_moves(&mut self, moves: &[&Move<Self::Operations>], horizons: Horizons) -> usize;
}

/// Each directory is named after its inode, so names never clash.
pub fn create_location(parent: Inode, inode: Inode) -> Location {
    Location::new(parent, format!("{:012}", inode.0))
}
