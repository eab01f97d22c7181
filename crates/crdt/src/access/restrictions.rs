//! The access that merges have withdrawn from an inode, because a race has taken it out of a private directory.
//!
//! A restriction is identified by its *causes*, the operations that raced. Every site that finds the race therefore records the
//! same restriction, and one that finds it late does not undo the `chmod` that has lifted it.

use serde::{Deserialize, Serialize};

use super::{AssignmentId, AssignmentKind, Ownership, ROOT_UID};
use crate::Timestamp;
use crate::attributes::Priority;

const SET_UID_BIT: u32 = 0o4000;

/// Who loses access. Each scope includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RestrictionScope {
    Others,
    Group,
    /// Root becomes the owner. Any other user would gain access to what the inode contained before the race.
    Owner,
}

impl RestrictionScope {
    pub(crate) fn restrict_ownership(self, ownership: Ownership) -> Ownership {
        match self {
            Self::Others => Ownership { mode: ownership.mode & !0o007, ..ownership },
            Self::Group => Ownership { mode: ownership.mode & !0o077, ..ownership },
            Self::Owner => Ownership { uid: ROOT_UID, mode: ownership.mode & !(0o077 | SET_UID_BIT), ..ownership },
        }
    }
}

/// [`Self::merge`] is commutative, associative and idempotent, and the size is bounded by the number of sites.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restrictions {
    /// For each scope and site, the newest cause. The slot without a scope has the newest that a change of access has observed,
    /// which lifts it and the older ones of its site. Sorted by scope and site.
    slots: Box<[(Option<RestrictionScope>, Timestamp)]>,
}

impl Restrictions {
    pub fn add_restriction(&mut self, scope: RestrictionScope, causes: &[Timestamp]) {
        causes.iter().for_each(|&cause| self.raise_slot(Some(scope), cause));
    }

    pub fn merge(&mut self, other: &Self) {
        other.slots.iter().for_each(|&(scope, cause)| self.raise_slot(scope, cause));
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// The causes of the restrictions that are in effect.
    pub fn list_causes(&self) -> impl Iterator<Item = Timestamp> {
        self.list_effective().map(|(_, cause)| cause)
    }

    /// The widest scope that is in effect, and its newest cause.
    pub fn find_effective(&self) -> Option<(RestrictionScope, Timestamp)> {
        self.list_effective().max()
    }

    pub(super) fn restrict_ownership(&self, ownership: Ownership) -> Ownership {
        self.find_effective().map_or(ownership, |(scope, _)| scope.restrict_ownership(ownership))
    }

    /// What a change of access observes.
    pub(super) fn list_effective_ids(&self) -> impl Iterator<Item = AssignmentId> {
        let kind = AssignmentKind::Restriction;
        self.list_effective().map(move |(_, cause)| AssignmentId { priority: Priority::Assigned(cause), kind })
    }

    pub(super) fn lift_cause(&mut self, cause: Timestamp) {
        self.raise_slot(None, cause);
    }

    fn list_effective(&self) -> impl Iterator<Item = (RestrictionScope, Timestamp)> {
        let is_lifted = |cause: Timestamp| self.find_slot(None, cause).is_ok_and(|index| self.slots[index].1 >= cause);
        self.slots.iter().filter_map(move |&(scope, cause)| Some((scope.filter(|_| !is_lifted(cause))?, cause)))
    }

    fn find_slot(&self, scope: Option<RestrictionScope>, cause: Timestamp) -> Result<usize, usize> {
        self.slots.binary_search_by_key(&(scope, cause.origin), |(scope, cause)| (*scope, cause.origin))
    }

    fn raise_slot(&mut self, scope: Option<RestrictionScope>, cause: Timestamp) {
        match self.find_slot(scope, cause) {
            Ok(index) => self.slots[index].1 = cause.max(self.slots[index].1),
            Err(index) => self.slots = [&self.slots[..index], &[(scope, cause)], &self.slots[index..]].concat().into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use pandofs_runtime::codec::{decode, encode};
    use pandofs_types::SiteId;

    use super::*;
    use crate::AccessRegister;

    const OPEN: Ownership = Ownership { uid: 7, gid: 8, mode: 0o4775 };

    fn create_timestamp(time: u64, site: u16) -> Timestamp {
        Timestamp { time, origin: SiteId(site), sequence: 0 }
    }

    fn create_restriction(scope: RestrictionScope, causes: &[Timestamp]) -> AccessRegister {
        let mut restrictions = Restrictions::default();
        restrictions.add_restriction(scope, causes);
        AccessRegister::from_restrictions(restrictions)
    }

    /// The change that a `chmod` to [`OPEN`] makes at a site that has `register`.
    fn create_chmod(register: &AccessRegister, timestamp: Timestamp) -> AccessRegister {
        let observed = register.observe_assignments(AssignmentKind::Creator, register.get_value(), OPEN);
        let mut change = AccessRegister::default();
        change.assign(timestamp, OPEN, Some(&observed));
        change
    }

    #[test]
    fn only_a_change_of_access_that_has_observed_all_causes_lifts_a_restriction() {
        let causes = [create_timestamp(10, 0), create_timestamp(11, 1)];
        let mut register = AccessRegister::new(OPEN);
        let concurrent_chmod = create_chmod(&register, create_timestamp(50, 2));
        register.merge(&create_restriction(RestrictionScope::Group, &causes));
        register.merge(&concurrent_chmod);
        assert_eq!(register.get_value().mode, 0o4700);
        assert_eq!(decode::<AccessRegister>(&encode(&register)).unwrap(), register);

        register.merge(&create_chmod(&register, create_timestamp(60, 0)));
        register.merge(&create_restriction(RestrictionScope::Group, &causes));
        assert_eq!(register.get_value(), OPEN);
        register.merge(&create_restriction(RestrictionScope::Others, &[causes[0], create_timestamp(5, 2)]));
        assert_eq!(register.get_value().mode, 0o4770);
    }

    #[test]
    fn a_file_that_root_gets_is_not_set_user_id() {
        assert_eq!(RestrictionScope::Owner.restrict_ownership(OPEN), Ownership { uid: 0, gid: 8, mode: 0o700 });
    }
}
