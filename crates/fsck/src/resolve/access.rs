//! The owner, group and mode that follow from concurrent assignments.

use pandofs_crdt::{AccessRegister, AssignmentKind, IdChanges, Ownership, RestrictionScope, Timestamp};
use pandofs_protocol::mode_bits::{SET_GID, SET_UID, STICKY};

type Assignment = (Option<Timestamp>, Ownership, AssignmentKind, IdChanges);

/// The assigned ownership, and the newest assignment that differs from it, or else the cause of a restriction that changes it.
/// `None` if `register` has no assignment.
pub fn resolve_access(register: &AccessRegister) -> Option<(Ownership, Option<Timestamp>)> {
    let mut assignments = Vec::from_iter(register.list_current_assignments());
    assignments.sort_unstable();
    let uid = assignments.iter().max_by_key(|(.., changes)| changes.uid)?.1.uid;
    let gid = assignments.iter().max_by_key(|(.., changes)| changes.gid)?.1.gid;
    let is_set = |bit: &u32| {
        let mut states = assignments.iter().map(|(_, each, ..)| each.mode & bit != 0);
        if *bit == u32::from(STICKY) { states.any(|is_set| is_set) } else { states.all(|is_set| is_set) }
    };
    let mut ownership = Ownership { uid, gid, mode: (0..u32::BITS).map(|index| 1 << index).filter(is_set).sum() };
    if assignments.iter().any(|(.., kind, _)| *kind == AssignmentKind::UnionOwner) {
        restrict_access(&mut ownership, &assignments);
    }
    let overridden = assignments.iter().rfind(|(_, each, ..)| *each != ownership);
    let restriction = register.get_restrictions().find_effective().filter(|(scope, _)| match scope {
        RestrictionScope::Others => ownership.mode & 0o007 != 0,
        RestrictionScope::Group => ownership.mode & 0o077 != 0,
        RestrictionScope::Owner => ownership.mode & (0o077 | u32::from(SET_UID)) != 0 || ownership.uid != 0,
    });
    Some((ownership, overridden.map_or(restriction.map(|(_, cause)| cause), |(timestamp, ..)| *timestamp)))
}

/// Takes from `ownership` the access that an owner or a group has only in some of the sorted `assignments`.
fn restrict_access(ownership: &mut Ownership, assignments: &[Assignment]) {
    let is_entitled = |(_, owner, kind, _): &&Assignment| {
        assignments.iter().filter(|(_, each, ..)| each.uid != owner.uid).all(|(_, each, ..)| {
            let has_permissions = [each, owner].iter().all(|other| other.mode >> 3 & 0o070 & !each.mode == 0);
            *kind != AssignmentKind::ChosenOwner && each.gid == owner.gid && has_permissions
        })
    };
    ownership.uid = assignments.iter().rfind(is_entitled).map_or(0, |(_, owner, ..)| owner.uid);
    for (_, each, ..) in assignments {
        if each.gid == ownership.gid {
            ownership.mode |= each.mode & u32::from(SET_GID);
        } else {
            let bit_pairs = [0o044, 0o022, 0o011].into_iter();
            ownership.mode &= !bit_pairs.filter(|bits| each.mode & bits != *bits).sum::<u32>();
        }
    }
}
