//! The operations that a draft emits on directories.

use std::mem;

use pandofs_runtime::probe;
use smallvec::{SmallVec, smallvec};

use super::draft::{Draft, NO_PARENTS, TouchedParents};
use super::reader::PlanResult;
use super::{PlanError, TopologyLock, View};
use crate::{
    AccessClass, AttributeUpdate, Change, Claim, Creation, DirectoryChange, DirectoryState, Entry, Inode, Location,
    Name, Ownership, Placement, PlacementTimestamp,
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

    pub fn keep_directory(&mut self, inode: Inode) -> PlanResult<(), V> {
        if !self.load_directory(inode)?.tokens.is_empty() {
            return Ok(());
        }
        let change = DirectoryChange { adds_token: true, ..DirectoryChange::default() };
        self.emit_operation(inode, NO_PARENTS, Change::Directory(change))
    }

    /// A new directory is on no cycle, so its ancestors need neither locks nor pins.
    pub fn make_directory(&mut self, inode: Inode, location: &Location, ownership: Ownership) -> PlanResult<(), V> {
        let creation = Creation { timestamp: self.get_next_timestamp(), class: ownership.into(), changed_class: None };
        self.place_directory(inode, location, Some(creation), [Some(location.parent), None])?;
        let time = Some(self.context.wall_time);
        let update =
            AttributeUpdate { ownership: Some(ownership), atime: time, mtime: time, ..AttributeUpdate::default() };
        self.emit_operation(inode, NO_PARENTS, Change::DirectoryAttributes(update))
    }

    /// Each pin has the position and the parent of its `mkdir`, so it changes no cycle and no stable resolution.
    pub fn change_access_class(&mut self, inode: Inode, class: AccessClass) -> PlanResult<(), V> {
        self.reader.view.lock_topology(TopologyLock::Write(inode))?;
        // Beside another directory of its name, the call could unite the two, which only a merge can do.
        if self.reader.read_topology(|topology| topology.has_name_clash(inode))? {
            return Ok(());
        }
        let mut placements = Vec::new();
        for member in self.reader.read_topology(|topology| topology.get_members(&inode).to_vec())? {
            let placement = self.load_directory(member)?.placements.last().cloned();
            let Some(placement) = placement.filter(|placement| placement.accepts_class(class)) else { return Ok(()) };
            placements.push((member, placement));
        }
        for (member, mut placement) in placements {
            let retracted = placement.timestamp.pin.map(|_| placement.timestamp);
            placement.timestamp.pin = Some((0, self.get_next_timestamp()));
            placement.creation = placement
                .creation
                .map(|each| Creation { changed_class: Some(class.follow_class(each.changed_class)), ..each });
            let change = DirectoryChange { placement: Some(placement), retracted, ..DirectoryChange::default() };
            self.emit_operation(member, NO_PARENTS, Change::Directory(change))?;
        }
        Ok(())
    }

    pub fn move_directory(&mut self, claim: &Claim, target: &Location, parents: TouchedParents) -> PlanResult<(), V> {
        let members = self.lock_members(claim)?;
        self.pin_popped_ancestors(&members, target.parent)?;
        self.place_directory(claim.inode, target, None, parents)?;
        self.join_members(&members, true)?;
        self.emit_operation(claim.inode, NO_PARENTS, Change::DirectoryAttributes(AttributeUpdate::default()))
    }

    pub fn remove_directory(&mut self, claim: &Claim, mut parents: TouchedParents) -> PlanResult<(), V> {
        for member in self.lock_members(claim)? {
            let observed_tokens = self.load_directory(member)?.tokens.clone();
            let change = DirectoryChange { observed_tokens, ..DirectoryChange::default() };
            self.emit_operation(member, mem::take(&mut parents), Change::Directory(change))?;
        }
        Ok(())
    }

    pub fn pin_directory(&mut self, entry: &Entry) -> PlanResult<(), V> {
        let members = self.lock_members(&entry.claim)?;
        self.pin_popped_ancestors(&members, entry.claim.location.parent)?;
        self.pin_placement(entry.claim.inode)?;
        self.keep_directory(entry.claim.inode)?;
        self.join_members(&members, entry.has_generated_name())
    }

    /// Pins those of `parent` and its ancestors that are popped. Precedes a placement of `children` in `parent`, which
    /// could otherwise close the cycle of one of them and be popped itself.
    fn pin_popped_ancestors(&mut self, children: &[Inode], parent: Inode) -> PlanResult<(), V> {
        if parent == Inode::ROOT {
            return Ok(());
        }
        self.reader.view.lock_topology(TopologyLock::Read(parent))?;
        let ancestors: Vec<_> = self.reader.read_topology(|topology| {
            let ancestors = topology.list_pinned_ancestors(parent).into_iter();
            ancestors.map(|ancestor| (ancestor, topology.is_popped(ancestor))).collect()
        })?;
        for &(ancestor, _) in &ancestors[1..] {
            self.reader.view.lock_topology(TopologyLock::Read(ancestor))?;
        }
        if ancestors.iter().any(|(ancestor, _)| children.contains(ancestor)) {
            return Err(PlanError::MoveIntoDescendant);
        }
        let mut popped = ancestors.into_iter().rev().filter(|(_, is_popped)| *is_popped);
        popped.try_for_each(|(ancestor, _)| self.pin_placement(ancestor))
    }

    /// The members of the directory that has `claim`, starting with its representative.
    fn lock_members(&mut self, claim: &Claim) -> PlanResult<SmallVec<[Inode; 2]>, V> {
        if claim.handle.is_none() {
            return Ok(smallvec![claim.inode]);
        }
        self.reader.view.lock_topology(TopologyLock::Write(claim.inode))?;
        let members = self.reader.read_topology(|topology| SmallVec::from(topology.get_members(&claim.inode)))?;
        members.iter().try_for_each(|&member| self.reader.view.lock_topology(TopologyLock::Write(member)))?;
        Ok(members)
    }

    /// Joins to the first of `members` each other one that is popped, and if `is_renamed` each that has a name. A join is
    /// a pin, so a concurrent rename of one member takes it out of the union.
    fn join_members(&mut self, members: &[Inode], is_renamed: bool) -> PlanResult<(), V> {
        for &member in &members[1..] {
            let (placement, is_popped) =
                self.reader.read_topology(|topology| (topology.get_placement(member), topology.is_popped(member)))?;
            if is_popped || is_renamed && placement.is_some_and(|placement| !placement.is_join()) {
                self.pin_placement(member)?;
            }
        }
        Ok(())
    }

    /// Pins `inode` where users see it: under its visible name, or joined to its representative.
    fn pin_placement(&mut self, inode: Inode) -> PlanResult<(), V> {
        probe!("crdt.directory_pinned");
        if self.placed.contains(&inode) {
            return Ok(());
        }
        let timestamp = self.create_pin_timestamp(inode)?;
        let (effective, representative) = self
            .reader
            .read_topology(|topology| (topology.get_placement(inode), topology.get_representative(inode)))?;
        let mut placement = Placement { timestamp, claimed_at: None, ..effective.ok_or(PlanError::NotFound)? };
        if representative != inode {
            probe!("crdt.member_joined");
            placement.location = Location::new(representative, Name::new());
        } else if let Some(entry) = self.reader.find_directory_entry(inode)?.filter(Entry::has_generated_name) {
            (placement.location, placement.creation) = (entry.get_location(), None);
        }
        self.emit_pin(inode, placement)
    }

    pub fn create_pin_timestamp(&mut self, inode: Inode) -> PlanResult<PlacementTimestamp, V> {
        let (pinned_at, horizon) = (self.get_next_timestamp(), self.get_horizon());
        Ok(self.load_directory(inode)?.backdate_pin(pinned_at, horizon))
    }

    pub fn emit_pin(&mut self, inode: Inode, placement: Placement) -> PlanResult<(), V> {
        let change = self.create_placement_change(inode, placement)?;
        self.emit_operation(inode, NO_PARENTS, Change::Directory(change))
    }

    fn place_directory(
        &mut self,
        inode: Inode,
        location: &Location,
        creation: Option<Creation>,
        parents: TouchedParents,
    ) -> PlanResult<(), V> {
        let timestamp = PlacementTimestamp { base: self.get_next_timestamp(), pin: None };
        let placement = Placement { timestamp, location: location.clone(), creation, claimed_at: None };
        let change = self.create_placement_change(inode, placement)?;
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
