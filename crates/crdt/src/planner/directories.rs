//! The operations that a draft emits on directories.

use pandofs_runtime::probe;

use super::draft::{Draft, NO_PARENTS, TouchedParents};
use super::reader::PlanResult;
use super::{PlanError, TopologyLock, View};
use crate::{
    AttributeUpdate, Change, DirectoryChange, DirectoryState, Entry, Inode, Location, Ownership, Placement,
    PlacementTimestamp,
};

impl<V: View> Draft<'_, '_, V> {
    /// Using a revived directory makes it live again, so that emptying it does not make it vanish.
    pub fn keep_parent(&mut self, location: &Location) -> PlanResult<(), V> {
        if location.parent == Inode::ROOT {
            return Ok(());
        }
        match self.reader.view.read_parent_state(location)? {
            DirectoryState::Live => Ok(()),
            DirectoryState::Revived => self.keep_directory(location.parent),
            DirectoryState::Deleted => Err(PlanError::NotFound),
        }
    }

    fn keep_directory(&mut self, inode: Inode) -> PlanResult<(), V> {
        if !self.load_directory(inode)?.tokens.is_empty() {
            return Ok(());
        }
        let change = DirectoryChange { adds_token: true, ..DirectoryChange::default() };
        self.emit_operation(inode, NO_PARENTS, Change::Directory(change))
    }

    /// A new directory is on no cycle, so its ancestors need neither locks nor pins.
    pub fn make_directory(&mut self, inode: Inode, location: &Location, ownership: Ownership) -> PlanResult<(), V> {
        self.place_directory(inode, location, [Some(location.parent), None])?;
        let time = Some(self.context.wall_time);
        let update =
            AttributeUpdate { ownership: Some(ownership), atime: time, mtime: time, ..AttributeUpdate::default() };
        self.emit_operation(inode, NO_PARENTS, Change::DirectoryAttributes(update))
    }

    pub fn move_directory(&mut self, inode: Inode, target: &Location, parents: TouchedParents) -> PlanResult<(), V> {
        self.pin_popped_ancestors(Some(inode), target.parent)?;
        self.place_directory(inode, target, parents)?;
        self.emit_operation(inode, NO_PARENTS, Change::DirectoryAttributes(AttributeUpdate::default()))
    }

    pub fn remove_directory(&mut self, inode: Inode, parents: TouchedParents) -> PlanResult<(), V> {
        let observed_tokens = self.load_directory(inode)?.tokens.clone();
        let change = DirectoryChange { observed_tokens, ..DirectoryChange::default() };
        self.emit_operation(inode, parents, Change::Directory(change))
    }

    pub fn pin_directory(&mut self, entry: &Entry) -> PlanResult<(), V> {
        self.pin_popped_ancestors(Some(entry.claim.inode), entry.claim.location.parent)?;
        self.pin_placement(entry.claim.inode, entry.get_location())?;
        if entry.claim.is_revived { self.keep_directory(entry.claim.inode) } else { Ok(()) }
    }

    /// Pins those of `parent` and its ancestors that are popped. Precedes a placement of `child` in `parent`, which could
    /// otherwise close the cycle of one of them and be popped itself.
    pub fn pin_popped_ancestors(&mut self, child: Option<Inode>, parent: Inode) -> PlanResult<(), V> {
        if parent == Inode::ROOT {
            return Ok(());
        }
        self.reader.view.lock_topology(TopologyLock::Read(parent))?;
        let ancestors: Vec<_> = self.reader.read_topology(|topology| {
            topology.list_ancestors(parent).map(|ancestor| (ancestor, topology.is_popped(ancestor))).collect()
        })?;
        for &(ancestor, _) in &ancestors[1..] {
            self.reader.view.lock_topology(TopologyLock::Read(ancestor))?;
        }
        if ancestors.iter().any(|(ancestor, _)| Some(*ancestor) == child) {
            return Err(PlanError::MoveIntoDescendant);
        }
        for (ancestor, _) in ancestors.into_iter().rev().filter(|(_, is_popped)| *is_popped) {
            let (claim, placement) = self
                .reader
                .read_topology(|topology| (topology.get_claim(ancestor), topology.get_placement(ancestor)))?;
            let location = match claim {
                Some(claim) => self.reader.find_entry(&claim)?.get_location(),
                None => placement.ok_or(PlanError::NotFound)?.location,
            };
            self.pin_placement(ancestor, location)?;
        }
        Ok(())
    }

    fn pin_placement(&mut self, inode: Inode, location: Location) -> PlanResult<(), V> {
        probe!("crdt.directory_pinned");
        if self.placed.contains(&inode) {
            return Ok(());
        }
        let (pinned_at, horizon) = (self.get_next_timestamp(), self.get_horizon());
        let timestamp = self.load_directory(inode)?.backdate_pin(pinned_at, horizon);
        let change = self.create_placement_change(inode, Placement { timestamp, location })?;
        self.emit_operation(inode, NO_PARENTS, Change::Directory(change))
    }

    fn place_directory(&mut self, inode: Inode, location: &Location, parents: TouchedParents) -> PlanResult<(), V> {
        let timestamp = PlacementTimestamp { base: self.get_next_timestamp(), pin: None };
        let change = self.create_placement_change(inode, Placement { timestamp, location: location.clone() })?;
        let observed_tokens = self.load_directory(inode)?.tokens.clone();
        self.emit_operation(
            inode,
            parents,
            Change::Directory(DirectoryChange { observed_tokens, adds_token: true, ..change }),
        )
    }

    fn create_placement_change(&mut self, inode: Inode, placement: Placement) -> PlanResult<DirectoryChange, V> {
        let (origin, horizon) = (self.context.origin, self.get_horizon());
        let retracted = self.load_directory(inode)?.find_excess_placement(origin, horizon);
        self.placed.push(inode);
        Ok(DirectoryChange { placement: Some(placement), retracted, ..DirectoryChange::default() })
    }

    /// A pin must also sort below this site's own later moves, including the one in this transaction.
    fn get_horizon(&self) -> u64 {
        self.context.horizon.min(self.context.time.saturating_sub(1))
    }
}
