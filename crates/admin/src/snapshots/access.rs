//! Decides which owner and mode keep a copy from the users who could not read its source.
//!
//! A *barrier* is the ownership of a source directory. A *guard* is an ownership whose search permission every user has who can
//! reach the target. The members of a group are unknown, and an owner can always give itself access.

use pandofs_protocol::{Ownership, mode_bits};

const SEARCH: u32 = 0o1;
const READ: u32 = 0o4;
const LIST_AND_SEARCH: u32 = 0o5;
/// The positions of the bits for the group and for others in a mode.
const CLASS_SHIFTS: [u32; 2] = [3, 0];

/// The bits that `barrier` gives to every user in the group `gid`, and to every user outside it.
fn list_granted_bits(barrier: Ownership, gid: u32) -> [u32; 2] {
    let [group_bits, other_bits] = CLASS_SHIFTS.map(|shift| barrier.mode >> shift & 0o7);
    if gid == barrier.gid { [group_bits, other_bits] } else { [group_bits & other_bits; 2] }
}

fn grants_to_all(barrier: Ownership, bits: u32) -> bool {
    CLASS_SHIFTS.iter().all(|shift| barrier.mode >> shift & bits == bits)
}

/// Whether `barrier` gives `bits` to all who can search `guard`, apart from the owner of `guard`.
fn grants_to_classes(barrier: Ownership, bits: u32, guard: Ownership) -> bool {
    let mut classes = CLASS_SHIFTS.into_iter().zip(list_granted_bits(barrier, guard.gid));
    classes.all(|(shift, granted)| guard.mode >> shift & SEARCH == 0 || granted & bits == bits)
}

/// Who can reach the entries of one target directory.
#[derive(Clone)]
pub(super) struct Guards {
    /// The user of the command, who can read the source.
    caller_uid: u32,
    ownerships: Vec<Ownership>,
}

impl Guards {
    pub fn new(caller_uid: u32) -> Self {
        Self { caller_uid, ownerships: Vec::new() }
    }

    pub fn with_guard(mut self, guard: Ownership) -> Self {
        if !grants_to_all(guard, SEARCH) && !self.ownerships.contains(&guard) {
            self.ownerships.push(guard);
        }
        self
    }

    /// Whether `barrier` gives `bits` to the user `uid`, if that user can reach the target.
    fn admits_user(&self, uid: u32, barrier: Ownership, bits: u32) -> bool {
        [0, self.caller_uid, barrier.uid].contains(&uid)
            || grants_to_all(barrier, bits)
            || self.ownerships.iter().any(|&guard| guard.uid != uid && grants_to_classes(barrier, bits, guard))
    }

    /// Whether `barrier` gives `bits` to every user who can reach the target.
    fn implies_barrier(&self, barrier: Ownership, bits: u32) -> bool {
        let is_sufficient =
            |&guard: &Ownership| grants_to_classes(barrier, bits, guard) && self.admits_user(guard.uid, barrier, bits);
        grants_to_all(barrier, bits) || self.ownerships.iter().any(is_sufficient)
    }

    /// Whether every user who can reach the target can search a directory with `barrier`.
    pub fn implies_search(&self, barrier: Ownership) -> bool {
        self.implies_barrier(barrier, SEARCH)
    }

    /// The ownership for the copy of a file or directory with `ownership`, which was below a directory with `barrier`.
    pub fn restrict_copy(&self, mut ownership: Ownership, barrier: Ownership) -> Ownership {
        if self.implies_search(barrier) {
            return ownership;
        }
        for (shift, granted) in CLASS_SHIFTS.into_iter().zip(list_granted_bits(barrier, ownership.gid)) {
            if granted & SEARCH == 0 {
                ownership.mode &= !(0o7 << shift);
            }
        }
        if !self.admits_user(ownership.uid, barrier, SEARCH) {
            (ownership.uid, ownership.mode) = (self.caller_uid, ownership.mode & !u32::from(mode_bits::SET_UID));
        }
        ownership
    }

    /// The ownership that a directory with `existing` needs before it gets the entries of one with `source`. It admits nobody whom
    /// `existing` excludes, except for the caller as its owner.
    pub fn narrow_directory(&self, existing: Ownership, source: Ownership) -> Ownership {
        self.narrow_ownership(existing, source, LIST_AND_SEARCH)
    }

    /// The ownership for the copy of a file or directory that has `ownership` in a snapshot, and `live` now.
    pub fn restrict_to_live(&self, ownership: Ownership, live: Ownership, is_directory: bool) -> Ownership {
        let mut restricted = self.narrow_ownership(ownership, live, if is_directory { LIST_AND_SEARCH } else { READ });
        if restricted.uid != ownership.uid {
            restricted.mode &= !u32::from(mode_bits::SET_UID);
        }
        restricted
    }

    /// Takes `bits` from the users of `ownership` to whom `limit` may not give them.
    fn narrow_ownership(&self, mut ownership: Ownership, limit: Ownership, bits: u32) -> Ownership {
        if self.implies_barrier(limit, bits) {
            return ownership;
        }
        for (shift, granted) in CLASS_SHIFTS.into_iter().zip(list_granted_bits(limit, ownership.gid)) {
            if ownership.mode >> shift & bits & !granted != 0 {
                ownership.mode &= !((0o7 & !granted) << shift);
            }
        }
        if !self.admits_user(ownership.uid, limit, bits) {
            ownership.uid = self.caller_uid;
        }
        ownership
    }
}

/// Whether some user can search a directory with the ownership `before`, but not with `after`, which has the same group.
pub(super) fn revokes_search(before: Ownership, after: Ownership) -> bool {
    before.uid != after.uid || CLASS_SHIFTS.iter().any(|shift| (before.mode & !after.mode) >> shift & SEARCH != 0)
}

/// Whether a directory with `narrowed` excludes both its group in `existing` and the other group that `source` admits.
pub(super) fn excludes_both_groups(existing: Ownership, narrowed: Ownership, source: Ownership) -> bool {
    existing.gid != source.gid && (existing.mode & source.mode & !narrowed.mode) >> CLASS_SHIFTS[0] & SEARCH != 0
}

/// Whether some user can list, search or change a directory with the ownership `after`, but not with `before`.
pub(super) fn widens_access(before: Ownership, after: Ownership) -> bool {
    let mut classes = CLASS_SHIFTS.into_iter().zip(list_granted_bits(before, after.gid));
    before.uid != after.uid
        || classes.any(|(shift, granted)| after.mode >> shift & 0o7 & !granted != 0)
        || before.mode & !after.mode & u32::from(mode_bits::STICKY) != 0 && after.mode & 0o022 != 0
}

#[cfg(test)]
mod tests {
    use super::*;

    type Triple = (u32, u32, u32);

    fn to_ownership((uid, gid, mode): Triple) -> Ownership {
        Ownership { uid, gid, mode }
    }

    fn create_guards(guards: &[Triple]) -> Guards {
        guards.iter().copied().map(to_ownership).fold(Guards::new(0), Guards::with_guard)
    }

    #[test]
    fn a_copy_is_restricted_only_for_a_barrier_that_the_target_lacks() {
        let cases: [(&[Triple], Triple, Triple); 7] = [
            (&[], (2, 20, 0o711), (1, 10, 0o775)),
            (&[], (1, 10, 0o700), (1, 10, 0o700)),
            (&[], (1, 10, 0o750), (1, 10, 0o770)),
            (&[], (1, 20, 0o750), (1, 10, 0o700)),
            (&[], (2, 10, 0o750), (0, 10, 0o770)),
            (&[(2, 20, 0o700)], (2, 10, 0o750), (1, 10, 0o775)),
            (&[(3, 10, 0o770)], (2, 10, 0o750), (1, 10, 0o770)),
        ];
        for (guards, barrier, expected) in cases {
            let actual = create_guards(guards).restrict_copy(to_ownership((1, 10, 0o775)), to_ownership(barrier));
            assert_eq!(actual, to_ownership(expected), "{guards:?} {barrier:?}");
        }
    }

    #[test]
    fn a_directory_is_narrowed_to_the_users_of_its_source() {
        let cases: [(&[Triple], Triple, Triple); 5] = [
            (&[], (2, 20, 0o755), (1, 10, 0o775)),
            (&[], (1, 10, 0o711), (1, 10, 0o711)),
            (&[], (1, 20, 0o750), (1, 10, 0o700)),
            (&[], (2, 10, 0o770), (0, 10, 0o770)),
            (&[(3, 10, 0o770)], (2, 10, 0o770), (1, 10, 0o770)),
        ];
        for (guards, source, expected) in cases {
            let actual = create_guards(guards).narrow_directory(to_ownership((1, 10, 0o775)), to_ownership(source));
            assert_eq!(actual, to_ownership(expected), "{guards:?} {source:?}");
        }
    }
}
