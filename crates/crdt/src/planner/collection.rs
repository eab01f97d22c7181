//! The pins of [`Call::PinDirectory`](super::Call).
//!
//! Collection writes them after the sites have converged, so they must not change a name, a directory's times or the digest
//! of the tree. Unlike the pins of a user's call, they therefore repeat the claim of their directory exactly: its literal
//! name, and the timestamp that decides a clash.

use super::draft::Draft;
use super::reader::{PlanResult, Reader};
use super::{CallContext, Plan, PlanError, TopologyLock, View};
use crate::{Inode, Location, Name, Placement};

/// A popped member joins its representative, so that a concurrent rename of the union takes it along. If leaving its parent
/// would hide that, or regroup its siblings, it stays there instead.
pub(super) fn plan_pins<V: View>(
    reader: &mut Reader<'_, V>,
    context: &CallContext<'_>,
    inode: Inode,
) -> PlanResult<Plan, V> {
    for joins_members in [true, false] {
        let mut directories = vec![inode];
        loop {
            let mut draft = Draft::new(reader, context);
            directories.iter().try_for_each(|&each| draft.pin_path(each, joins_members))?;
            let effects = draft.evaluate_effects()?;
            if effects.entries.is_empty()
                && effects.states.is_empty()
                && effects.unions.is_empty()
                && effects.placements.iter().all(|change| draft.placed.contains(&change.inode))
            {
                return Ok(draft.into_plan(effects, Vec::new()));
            }
            let moved = effects.placements.iter().map(|change| change.inode);
            let moved = Vec::from_iter(moved.filter(|each| !directories.contains(each)));
            if moved.is_empty() {
                break;
            }
            directories.extend(moved);
        }
    }
    Err(PlanError::Inconsistent(inode))
}

impl<V: View> Draft<'_, '_, V> {
    /// Pins those of `inode` and its ancestors that are popped. None of them is on a cycle afterwards.
    fn pin_path(&mut self, mut inode: Inode, joins_members: bool) -> PlanResult<(), V> {
        while inode != Inode::ROOT && !self.placed.contains(&inode) {
            self.reader.view.lock_topology(TopologyLock::Read(inode))?;
            let (effective, is_popped, representative) = self.reader.read_topology(|topology| {
                (topology.get_placement(inode), topology.is_popped(inode), topology.get_representative(inode))
            })?;
            let mut placement = effective.ok_or(PlanError::NotFound)?;
            if is_popped {
                let claimed_at = Some(placement.get_claim_timestamp());
                placement = Placement { timestamp: self.create_pin_timestamp(inode)?, claimed_at, ..placement };
                if joins_members && representative != inode {
                    placement.location = Location::new(representative, Name::new());
                }
                self.emit_pin(inode, placement.clone())?;
            }
            inode = placement.location.parent;
        }
        Ok(())
    }
}
