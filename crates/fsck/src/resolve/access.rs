//! The owner, group and mode that follow from concurrent assignments.

use pandofs_crdt::{AccessRegister, Ownership, Timestamp};
use pandofs_protocol::mode_bits::STICKY;

/// The effective ownership, and the newest assignment that differs from it. `None` if `register` has no assignment.
pub fn resolve_access(register: &AccessRegister) -> Option<(Ownership, Option<Timestamp>)> {
    let mut assignments = Vec::from_iter(register.list_current_assignments());
    assignments.sort_unstable();
    let &(_, newest) = assignments.last()?;
    let is_set = |bit: &u32| {
        let mut states = assignments.iter().map(|(_, each)| each.mode & bit != 0);
        if *bit == u32::from(STICKY) { states.any(|is_set| is_set) } else { states.all(|is_set| is_set) }
    };
    let ownership = Ownership { mode: (0..u32::BITS).map(|index| 1 << index).filter(is_set).sum(), ..newest };
    Some((ownership, assignments.iter().rfind(|(_, each)| *each != ownership).and_then(|(timestamp, _)| *timestamp)))
}
