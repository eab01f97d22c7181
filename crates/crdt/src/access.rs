//! The owner, group and mode of an inode: a multi-value register whose value is the strictest combination of its
//! concurrent assignments.
//!
//! A site orders its own assignments, so the register has one slot per site, with that site's newest assignment. An
//! assignment supersedes those that it observed, which keep their slots without a value. The state is therefore bounded
//! by the number of sites, and [`AccessRegister::merge`] is commutative, associative and idempotent.

use pandofs_types::SiteId;
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::attributes::Priority;
use crate::{AccessClass, Timestamp};

pub(crate) const SET_GID_BIT: u32 = 0o2000;
const STICKY_BIT: u32 = 0o1000;

/// Assigned as a whole, so that a merge never grants a combination of access rights that nobody chose.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ownership {
    pub uid: u32,
    pub gid: u32,
    /// The permission, set-id and sticky bits.
    pub mode: u32,
}

impl Ownership {
    /// Keeps the owner and group, and the mode bits that `other` also has. The sticky bit restricts, so either one sets it.
    pub fn restrict_mode(self, other: Self) -> Self {
        Self { mode: self.mode & other.mode | (self.mode | other.mode) & STICKY_BIT, ..self }
    }
}

/// Identifies an assignment within its register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AssignmentId {
    priority: Priority,
    /// False for the first value of an inode, and for the operations of data directory version 1, which list nothing as
    /// observed. Those share one last-writer-wins slot, as they did at any site that merged them before its upgrade.
    has_site_slot: bool,
}

impl AssignmentId {
    fn get_slot(self) -> Option<SiteId> {
        self.priority.get_timestamp().filter(|_| self.has_site_slot).map(|timestamp| timestamp.origin)
    }

    /// A register keeps only its assignments of the highest rank.
    fn get_rank(self) -> u8 {
        match self.priority {
            Priority::Initial => 0,
            Priority::Inherited(_) => 1,
            Priority::Assigned(_) => 2,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Assignment {
    id: AssignmentId,
    /// `None` once it is superseded.
    value: Option<Ownership>,
}

impl Assignment {
    /// Of two assignments in one slot, that with the greater key remains.
    fn get_merge_key(&self) -> impl Ord + use<> {
        (self.id, self.value.is_none(), self.value)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredRegister", into = "StoredRegister")]
pub struct AccessRegister {
    /// Of equal rank, and sorted by slot. The newest is never superseded.
    assignments: SmallVec<[Assignment; 1]>,
}

impl Default for AccessRegister {
    fn default() -> Self {
        Self::new(Ownership::default())
    }
}

impl AccessRegister {
    /// A register whose `value` loses to every assignment.
    pub fn new(value: Ownership) -> Self {
        StoredRegister::Initial(value).into()
    }

    /// The value of a union with these `members`, oldest first: all their current assignments count as concurrent.
    ///
    /// The owner and group are those of the newest `chmod` or `chown`, and else of the oldest `mkdir`. Members can have
    /// different owners, so a change that gives its owner other rights than the group comes first: the owner of another
    /// member must not get those. Set-group-ID grants no access, and new entries inherit it, so one member is enough to keep it.
    pub fn combine_members<'a>(members: impl Iterator<Item = &'a Self> + Clone) -> Ownership {
        let assignments = members.clone().flat_map(|member| &member.assignments).filter_map(|each| {
            let is_personal = AccessClass::from(each.value?).has_owner();
            Some((each.id.has_site_slot.then_some((is_personal, each.id.priority)), each.value?))
        });
        let combined = assignments.reduce(|left, right| {
            let ((rank, winner), (_, loser)) = if right.0 > left.0 { (right, left) } else { (left, right) };
            (rank, winner.restrict_mode(loser))
        });
        let combined = combined.map(|(_, value)| value).unwrap_or_default();
        let same_group = members.map(Self::get_value).filter(|member| member.gid == combined.gid);
        Ownership { mode: same_group.fold(combined.mode, |mode, member| mode | member.mode & SET_GID_BIT), ..combined }
    }

    /// The timestamp of the newest current assignment of `members` that gives other access than their union does.
    pub fn find_overridden_member<'a>(members: impl Iterator<Item = &'a Self> + Clone) -> Option<Timestamp> {
        let class = AccessClass::from(Self::combine_members(members.clone()));
        let assignments = members.flat_map(Self::list_current_assignments);
        assignments.filter(|(_, assigned)| AccessClass::from(*assigned) != class).max()?.0
    }

    /// The owner and group of the newest current assignment, and the mode that all of them allow.
    pub fn get_value(&self) -> Ownership {
        let combined = self.list_current_assignments().reduce(|left, right| {
            let ((timestamp, newer), (_, older)) = (left.max(right), left.min(right));
            (timestamp, newer.restrict_mode(older))
        });
        combined.map(|(_, value)| value).unwrap_or_default()
    }

    /// The assignments that no other has observed. Only the first value of a file, or the root's, has no timestamp.
    pub fn list_current_assignments(&self) -> impl Iterator<Item = (Option<Timestamp>, Ownership)> {
        self.assignments.iter().filter_map(|each| Some((each.id.priority.get_timestamp(), each.value?)))
    }

    /// The timestamp of the newest current assignment that differs from the value, if concurrent ones disagree.
    pub fn find_overridden_assignment(&self) -> Option<Timestamp> {
        let value = self.get_value();
        self.list_current_assignments().filter(|(_, assigned)| *assigned != value).max()?.0
    }

    /// What a new assignment at this site observes.
    pub(crate) fn list_current_ids(&self) -> Vec<AssignmentId> {
        let current = self.assignments.iter().filter(|each| each.value.is_some());
        current.map(|each| each.id).filter(|id| matches!(id.priority, Priority::Assigned(_))).collect()
    }

    /// `observed` is `None` for an assignment without a slot of its site.
    pub(crate) fn assign(&mut self, timestamp: Timestamp, value: Ownership, observed: Option<&[AssignmentId]>) {
        let id = AssignmentId { priority: Priority::Assigned(timestamp), has_site_slot: observed.is_some() };
        self.merge_assignment(Assignment { id, value: Some(value) });
        observed.into_iter().flatten().for_each(|&id| self.merge_assignment(Assignment { id, value: None }));
    }

    pub fn merge(&mut self, other: &Self) {
        other.assignments.iter().for_each(|&assignment| self.merge_assignment(assignment));
    }

    /// The register of a conflict copy. It loses to every call on the copy.
    pub(crate) fn to_inherited(&self) -> Self {
        let mut inherited = self.clone();
        inherited.assignments.iter_mut().for_each(|each| each.id.priority = each.id.priority.to_inherited());
        inherited
    }

    fn merge_assignment(&mut self, new: Assignment) {
        self.assignments.retain(|each| each.id.get_rank() >= new.id.get_rank());
        if self.assignments.first().is_some_and(|each| each.id.get_rank() > new.id.get_rank()) {
            return;
        }
        match self.assignments.binary_search_by_key(&new.id.get_slot(), |each| each.id.get_slot()) {
            Ok(index) if new.get_merge_key() > self.assignments[index].get_merge_key() => self.assignments[index] = new,
            Ok(_) => {}
            Err(index) => self.assignments.insert(index, new),
        }
    }
}

/// The first three variants are the encoding of a [`Register`](crate::Register), which data directory version 1 stores.
#[derive(Serialize, Deserialize)]
enum StoredRegister {
    Initial(Ownership),
    Inherited(Timestamp, Ownership),
    Assigned(Timestamp, Ownership),
    Slots(SmallVec<[Assignment; 1]>),
}

impl From<StoredRegister> for AccessRegister {
    fn from(stored: StoredRegister) -> Self {
        let (priority, value) = match stored {
            StoredRegister::Initial(value) => (Priority::Initial, value),
            StoredRegister::Inherited(timestamp, value) => (Priority::Inherited(timestamp), value),
            StoredRegister::Assigned(timestamp, value) => (Priority::Assigned(timestamp), value),
            StoredRegister::Slots(assignments) => return Self { assignments },
        };
        let id = AssignmentId { priority, has_site_slot: false };
        Self { assignments: smallvec![Assignment { id, value: Some(value) }] }
    }
}

impl From<AccessRegister> for StoredRegister {
    fn from(AccessRegister { assignments }: AccessRegister) -> Self {
        let [Assignment { id: AssignmentId { priority, has_site_slot: false }, value: Some(value) }] = assignments[..]
        else {
            return Self::Slots(assignments);
        };
        match priority {
            Priority::Initial => Self::Initial(value),
            Priority::Inherited(timestamp) => Self::Inherited(timestamp, value),
            Priority::Assigned(timestamp) => Self::Assigned(timestamp, value),
        }
    }
}
