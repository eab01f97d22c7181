//! The owner, group and mode of an inode: a multi-value register whose value is the strictest combination of its
//! concurrent assignments.
//!
//! A site orders its own assignments, so the register has one slot per site, with that site's newest assignment. An
//! assignment supersedes those that it observed, which keep their slots without a value. The state is therefore bounded
//! by the number of sites, and [`AccessRegister::merge`] is commutative, associative and idempotent.

mod restrictions;
mod union_access;

use std::cmp::Reverse;
use std::iter;

use pandofs_types::SiteId;
use serde::{Deserialize, Serialize, Serializer};
use smallvec::{SmallVec, smallvec};

pub use self::restrictions::{RestrictionScope, Restrictions};
pub use self::union_access::UnionAccess;
use crate::attributes::Priority;
use crate::{AccessClass, Inode, Timestamp};

pub(crate) const ROOT_UID: u32 = 0;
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

    /// Like [`Self::restrict_mode`], but if `part` has another group, any user can be inside or outside that.
    fn restrict_to_part(self, part: Self) -> Self {
        let mask = if part.gid == self.gid { !0 } else { !0o077 | ((part.mode >> 3 & part.mode & 0o7) * 0o011) };
        Self { mode: self.restrict_mode(part).mode & mask, ..self }
    }
}

/// Identifies an assignment within its register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AssignmentId {
    priority: Priority,
    kind: AssignmentKind,
}

/// Where the owner of an assignment comes from. A directory keeps `ChosenOwner` and `UnionOwner` through a `chmod`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AssignmentKind {
    /// The first value of an inode, or an operation of data directory version 1, which lists nothing as observed. These
    /// share one last-writer-wins slot, as they did at any site that merged them before its upgrade.
    Initial,
    Creator,
    /// From `chown`, so the owner need not be in the group.
    ChosenOwner,
    /// The owner of another member, which a `chmod` or `chgrp` of their union has passed on although nobody chose it.
    UnionOwner,
    /// Like `Creator`, for a restriction that a member has taken over from its union. It loses to every concurrent call.
    /// Only stored data has it.
    UnionRestriction,
    /// Like `Creator`, for a file. In a conflict copy, it races the inherited assignments that it has not observed.
    FileCall,
    /// Only in the ids that a call has observed: a [`UnionAccess`].
    UnionAccess,
    /// Likewise: a cause of [`Restrictions`].
    Restriction,
}

impl AssignmentId {
    fn get_slot(self) -> (Option<SiteId>, bool) {
        let timestamp = self.priority.get_timestamp().filter(|_| self.kind != AssignmentKind::Initial);
        (timestamp.map(|timestamp| timestamp.origin), self.is_assigned())
    }

    fn is_assigned(self) -> bool {
        matches!(self.priority, Priority::Assigned(_))
    }

    /// Whether `other` loses to this assignment, although that has not observed it.
    fn overrides_assignment(self, other: Self) -> bool {
        match other.priority {
            Priority::Initial => self.priority != Priority::Initial,
            Priority::Inherited(_) => self.overrides_inheritance(),
            Priority::Assigned(_) => false,
        }
    }

    fn overrides_inheritance(self) -> bool {
        self.is_assigned() && self.kind != AssignmentKind::FileCall
    }
}

/// The newest calls, among an assignment and those that precede it causally, that have changed the owner and the group. An
/// operation of data directory version 1 or 2 counts as no change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IdChanges {
    pub uid: Option<Timestamp>,
    pub gid: Option<Timestamp>,
}

/// What gives an assignment its [`IdChanges`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IdUpdate {
    previous: IdChanges,
    changes_uid: bool,
    changes_gid: bool,
}

impl IdUpdate {
    fn to_changes(self, timestamp: Timestamp) -> IdChanges {
        IdChanges {
            uid: self.changes_uid.then_some(timestamp).or(self.previous.uid),
            gid: self.changes_gid.then_some(timestamp).or(self.previous.gid),
        }
    }
}

/// How a change of ownership relates to the register at its site.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObservedOwnership {
    /// The assignments that it supersedes.
    pub(crate) ids: Vec<AssignmentId>,
    pub(crate) kind: AssignmentKind,
    pub(crate) id_update: IdUpdate,
    /// The detached conflict copies that do not get the change. Sorted.
    pub(crate) excluded_copies: Vec<Inode>,
}

impl ObservedOwnership {
    pub(crate) fn add_restriction_cause(&mut self, cause: Timestamp) {
        self.ids.push(AssignmentId { priority: Priority::Assigned(cause), kind: AssignmentKind::Restriction });
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Assignment {
    id: AssignmentId,
    /// `None` once it is superseded.
    value: Option<Ownership>,
    /// The default once it is superseded. [`StoredRegister`] encodes it.
    #[serde(skip)]
    id_changes: IdChanges,
}

impl Assignment {
    fn new(id: AssignmentId, value: Option<Ownership>) -> Self {
        Self { id, value, id_changes: IdChanges::default() }
    }

    /// Of two assignments in one slot, that with the greater key remains.
    fn get_merge_key(&self) -> impl Ord + use<> {
        (self.id, self.value.is_none(), self.value, self.id_changes)
    }
}

/// An assignment that is not superseded, or a combination of such with the id of the one that gives the owner.
#[derive(Clone, Copy)]
struct Current {
    id: AssignmentId,
    value: Ownership,
    id_changes: IdChanges,
}

/// Combines `parts`, oldest first, so that nobody has access that one of them denies.
///
/// An owner can change the mode, and so must already have an owner's permissions in each part: as its owner, or through its
/// group, to which the creator of another part with that group counts. If nobody does, the owner is root. The group is that of the
/// newest `chgrp`, or else of the newest change. Set-group-ID grants no access, and new entries inherit it, so one part with that group is enough to keep it.
fn combine_strictly(parts: impl Iterator<Item = Current> + Clone) -> Option<Current> {
    let get_rank = |each: &Current| Reverse((each.id.kind != AssignmentKind::Initial).then_some(each.id.priority));
    let is_entitled = |owner: &Current| {
        parts.clone().all(|Current { value, .. }| {
            let required_bits = (value.mode | owner.value.mode) & 0o700;
            let is_shared = value.gid == owner.value.gid && required_bits & !(value.mode << 3) == 0;
            value.uid == owner.value.uid || is_shared && owner.id.kind != AssignmentKind::ChosenOwner
        })
    };
    let newest = parts.clone().min_by_key(get_rank)?;
    let group = parts.clone().min_by_key(|each| (Reverse(each.id_changes.gid), get_rank(each)))?;
    let id_changes = IdChanges { uid: parts.clone().filter_map(|each| each.id_changes.uid).max(), ..group.id_changes };
    let (id, uid) = match parts.clone().filter(is_entitled).min_by_key(get_rank) {
        Some(owner) => (AssignmentId { kind: owner.id.kind, ..newest.id }, owner.value.uid),
        None => (AssignmentId { kind: AssignmentKind::ChosenOwner, ..newest.id }, ROOT_UID),
    };
    let (mut combined, mut set_gid) = (Ownership { uid, ..group.value }, 0);
    for Current { value, .. } in parts {
        combined = combined.restrict_to_part(value);
        set_gid |= if value.gid == combined.gid { value.mode & SET_GID_BIT } else { 0 };
    }
    Some(Current { id, value: Ownership { mode: combined.mode | set_gid, ..combined }, id_changes })
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "StoredRegister")]
pub struct AccessRegister {
    /// Sorted by slot. None overrides another, and the newest is never superseded.
    assignments: SmallVec<[Assignment; 1]>,
    /// The conflict copies of a file that have become records of their own. Sorted.
    detached_copies: Vec<Inode>,
    /// Of a directory. Sorted by site.
    union_accesses: Vec<(Timestamp, UnionAccess)>,
    restrictions: Restrictions,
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

    /// The register that only records `restrictions`.
    pub fn from_restrictions(restrictions: Restrictions) -> Self {
        Self { restrictions, ..Self::default() }
    }

    pub fn get_restrictions(&self) -> &Restrictions {
        &self.restrictions
    }

    /// The value of a union with these `members`, oldest first. It gives nobody access that one of them denies.
    pub fn combine_members<'a>(members: impl Iterator<Item = &'a Self> + Clone) -> Ownership {
        let value = Self::combine_unrestricted_members(members.clone());
        members.fold(value, |value, member| member.restrictions.restrict_ownership(value))
    }

    /// [`Self::combine_members`] without their [`Restrictions`].
    pub fn combine_unrestricted_members<'a>(members: impl Iterator<Item = &'a Self> + Clone) -> Ownership {
        let combined = combine_strictly(members.clone().filter_map(|each| each.resolve_member(members.clone())));
        combined.map(|each| each.value).unwrap_or_default()
    }

    /// The timestamp of the newest current assignment of `members` that gives other access than their union does.
    pub fn find_overridden_member<'a>(members: impl Iterator<Item = &'a Self> + Clone) -> Option<Timestamp> {
        let combined = combine_strictly(members.clone().filter_map(Self::resolve_assignments))?.value;
        let assignments = members.flat_map(Self::list_current);
        let has_chown = assignments.clone().any(|each| each.id.kind == AssignmentKind::ChosenOwner);
        let is_overridden = |Current { value, .. }: &Current| {
            AccessClass::from(*value) != AccessClass::from(combined) || has_chown && value.uid != combined.uid
        };
        assignments.filter(is_overridden).map(|each| each.id.priority.get_timestamp()).max()?
    }

    /// What users see of an inode that is in no union.
    pub fn get_value(&self) -> Ownership {
        self.restrictions
            .restrict_ownership(self.resolve_member(iter::empty()).map(|each| each.value).unwrap_or_default())
    }

    /// The owner and the group that the newest change of each has chosen, and the mode that all current assignments allow. If
    /// one of them has an [`AssignmentKind::UnionOwner`], they combine like the members of a union instead.
    pub fn get_assigned_value(&self) -> Ownership {
        self.resolve_assignments().map(|each| each.value).unwrap_or_default()
    }

    fn resolve_assignments(&self) -> Option<Current> {
        // Nearly every register has one assignment, and the general case takes five passes.
        if let [Assignment { id, value: Some(value), id_changes, .. }] = self.assignments[..]
            && id.kind != AssignmentKind::UnionOwner
        {
            return Some(Current { id, value: value.restrict_mode(value), id_changes });
        }
        if self.list_current().any(|each| each.id.kind == AssignmentKind::UnionOwner) {
            return combine_strictly(self.list_current());
        }
        let find_newest = |get_change: fn(IdChanges) -> Option<Timestamp>| {
            self.list_current().max_by_key(|each| (get_change(each.id_changes), each.id.priority, each.value))
        };
        let (newest, owner, group) =
            (find_newest(|_| None)?, find_newest(|each| each.uid)?, find_newest(|each| each.gid)?);
        let value = Ownership { gid: group.value.gid, ..owner.value };
        Some(Current {
            id: AssignmentId { kind: owner.id.kind, ..newest.id },
            value: self.list_current().fold(value, |value, each| value.restrict_mode(each.value)),
            id_changes: IdChanges { gid: group.id_changes.gid, ..owner.id_changes },
        })
    }

    /// The kind of an assignment of `new_uid` to this directory, which users see with `shown_uid`.
    pub(crate) fn classify_owner(&self, shown_uid: u32, new_uid: u32) -> AssignmentKind {
        match self.resolve_assignments() {
            _ if new_uid != shown_uid => AssignmentKind::ChosenOwner,
            Some(current) if current.value.uid != new_uid => AssignmentKind::UnionOwner,
            Some(current) if current.id.kind != AssignmentKind::UnionRestriction => {
                current.id.kind.max(AssignmentKind::Creator)
            }
            _ => AssignmentKind::Creator,
        }
    }

    fn list_current(&self) -> impl Iterator<Item = Current> + Clone {
        let current = self
            .assignments
            .iter()
            .filter_map(|each| Some(Current { id: each.id, value: each.value?, id_changes: each.id_changes }));
        let is_call =
            |each: Current| !matches!(each.id.kind, AssignmentKind::Initial | AssignmentKind::UnionRestriction);
        let has_call = current.clone().any(is_call);
        current.filter(move |each| !has_call || each.id.kind != AssignmentKind::UnionRestriction)
    }

    /// The assignments that no other has observed. Only the first value of a file, or the root's, has no timestamp.
    pub fn list_current_assignments(
        &self,
    ) -> impl Iterator<Item = (Option<Timestamp>, Ownership, AssignmentKind, IdChanges)> {
        self.list_current().map(|each| (each.id.priority.get_timestamp(), each.value, each.id.kind, each.id_changes))
    }

    /// The timestamp of the newest `chmod`, `chown` or `chgrp` of `site`, even if that is superseded.
    pub fn find_last_call(&self, site: SiteId) -> Option<Timestamp> {
        self.assignments.iter().find(|each| each.id.get_slot() == (Some(site), true))?.id.priority.get_timestamp()
    }

    /// The calls and the causes of restrictions that give the value, and that a concurrent assignment can have failed to observe.
    /// Every such assignment has observed the calls before `horizon`.
    pub fn list_unstable_calls(&self, horizon: u64) -> impl Iterator<Item = Timestamp> {
        let calls = self.list_current().filter(|each| each.id.kind != AssignmentKind::Initial);
        let calls = calls.filter_map(|each| each.id.priority.get_timestamp()).filter(move |each| each.time >= horizon);
        calls.chain(self.restrictions.list_causes())
    }

    /// The timestamp of the newest current assignment that differs from the value, if concurrent ones disagree. Otherwise
    /// that of the cause of a restriction that changes the value.
    pub fn find_overridden_assignment(&self) -> Option<Timestamp> {
        let value = self.get_assigned_value();
        match self.list_current_assignments().filter(|(_, assigned, ..)| *assigned != value).max() {
            Some((timestamp, ..)) => timestamp,
            None => Some(
                self.restrictions.find_effective().filter(|(scope, _)| scope.restrict_ownership(value) != value)?.1,
            ),
        }
    }

    /// What an assignment of `new` at this site observes, if users see the value `shown`.
    pub(crate) fn observe_assignments(
        &self,
        kind: AssignmentKind,
        shown: Ownership,
        new: Ownership,
    ) -> ObservedOwnership {
        let previous = self.resolve_assignments().map(|each| each.id_changes).unwrap_or_default();
        let id_update = IdUpdate { previous, changes_uid: new.uid != shown.uid, changes_gid: new.gid != shown.gid };
        ObservedOwnership {
            ids: self
                .list_current_ids()
                .into_iter()
                .chain(self.list_union_access_ids())
                .chain(self.restrictions.list_effective_ids())
                .collect(),
            kind,
            id_update,
            excluded_copies: self.detached_copies.clone(),
        }
    }

    fn list_current_ids(&self) -> Vec<AssignmentId> {
        let current = self.assignments.iter().filter(|each| each.value.is_some());
        current.map(|each| each.id).filter(|id| id.priority != Priority::Initial).collect()
    }

    /// `observed` is `None` for an [`AssignmentKind::Initial`].
    pub(crate) fn assign(&mut self, timestamp: Timestamp, value: Ownership, observed: Option<&ObservedOwnership>) {
        let kind = observed.map_or(AssignmentKind::Initial, |observed| observed.kind);
        let id = AssignmentId { priority: Priority::Assigned(timestamp), kind };
        let id_changes = observed.map(|observed| observed.id_update.to_changes(timestamp)).unwrap_or_default();
        self.merge_assignment(Assignment { id, value: Some(value), id_changes });
        for &id in observed.into_iter().flat_map(|observed| &observed.ids) {
            match id {
                AssignmentId { priority: Priority::Assigned(at), kind: AssignmentKind::UnionAccess } => {
                    self.merge_union_access(at, &UnionAccess::default())
                }
                AssignmentId { priority: Priority::Assigned(cause), kind: AssignmentKind::Restriction } => {
                    self.restrictions.lift_cause(cause)
                }
                _ => self.merge_assignment(Assignment::new(id, None)),
            }
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.assignments.iter().for_each(|&assignment| self.merge_assignment(assignment));
        other.union_accesses.iter().for_each(|(timestamp, access)| self.merge_union_access(*timestamp, access));
        self.restrictions.merge(&other.restrictions);
    }

    /// The kind of a call on this file. A register that has dropped its inherited assignments must drop later ones too.
    pub(crate) fn classify_file_call(&self) -> AssignmentKind {
        let drops_inheritance = self.assignments.iter().any(|each| each.id.overrides_inheritance());
        if drops_inheritance { AssignmentKind::Creator } else { AssignmentKind::FileCall }
    }

    /// The register of a conflict copy.
    pub(crate) fn to_inherited(&self) -> Self {
        Self { restrictions: self.restrictions.clone(), ..self.inherit_assignments(|_| true) }
    }

    /// Like [`Self::to_inherited`], without the restrictions and what this file has inherited itself. Those do not reach it by
    /// calls on this record, so its copies would depend on the order of the merges.
    pub(crate) fn to_inherited_calls(&self) -> Self {
        self.inherit_assignments(AssignmentId::is_assigned)
    }

    fn inherit_assignments(&self, is_included: fn(AssignmentId) -> bool) -> Self {
        let mut inherited = Self::from_assignments(SmallVec::new());
        for mut assignment in self.assignments.iter().copied().filter(|each| is_included(each.id)) {
            assignment.id.priority = assignment.id.priority.to_inherited();
            inherited.merge_assignment(assignment);
        }
        inherited
    }

    fn from_assignments(assignments: SmallVec<[Assignment; 1]>) -> Self {
        Self {
            assignments,
            detached_copies: Vec::new(),
            union_accesses: Vec::new(),
            restrictions: Restrictions::default(),
        }
    }

    pub fn get_detached_copies(&self) -> &[Inode] {
        &self.detached_copies
    }

    pub(crate) fn add_detached_copy(&mut self, copy: Inode) {
        if let Err(index) = self.detached_copies.binary_search(&copy) {
            self.detached_copies.insert(index, copy);
        }
    }

    /// Whether a call on this inode has assigned the value.
    pub(crate) fn is_assigned(&self) -> bool {
        self.assignments.iter().any(|each| each.id.is_assigned())
    }

    /// What each detached copy inherits from a call of [`Self::assign`] with these arguments.
    pub(crate) fn list_inheritances(
        &self,
        timestamp: Timestamp,
        value: Ownership,
        observed: Option<&ObservedOwnership>,
    ) -> Vec<(Inode, Self)> {
        let is_included =
            |copy: &&Inode| observed.is_none_or(|observed| observed.excluded_copies.binary_search(copy).is_err());
        let create_inheritance = |&copy: &Inode| {
            let mut change = Self::default();
            change.assign(timestamp, value, observed);
            (copy, change.to_inherited_calls())
        };
        self.detached_copies.iter().filter(is_included).map(create_inheritance).collect()
    }

    fn merge_assignment(&mut self, new: Assignment) {
        self.assignments.retain(|each| !new.id.overrides_assignment(each.id));
        if self.assignments.iter().any(|each| each.id.overrides_assignment(new.id)) {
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
    /// With the detached copies.
    Extended(Vec<(Assignment, IdChanges)>, Vec<Inode>),
    Member(Vec<(Assignment, IdChanges)>, Vec<(Timestamp, UnionAccess)>),
    Restricted(Vec<(Assignment, IdChanges)>, Vec<Inode>, Vec<(Timestamp, UnionAccess)>, Restrictions),
}

impl From<StoredRegister> for AccessRegister {
    fn from(stored: StoredRegister) -> Self {
        let from_slots = |slots: Vec<(Assignment, IdChanges)>| {
            Self::from_assignments(
                slots.into_iter().map(|(each, id_changes)| Assignment { id_changes, ..each }).collect(),
            )
        };
        let (priority, value) = match stored {
            StoredRegister::Initial(value) => (Priority::Initial, value),
            StoredRegister::Inherited(timestamp, value) => (Priority::Inherited(timestamp), value),
            StoredRegister::Assigned(timestamp, value) => (Priority::Assigned(timestamp), value),
            StoredRegister::Slots(assignments) => return Self::from_assignments(assignments),
            StoredRegister::Extended(slots, detached_copies) => return Self { detached_copies, ..from_slots(slots) },
            StoredRegister::Member(slots, union_accesses) => return Self { union_accesses, ..from_slots(slots) },
            StoredRegister::Restricted(slots, detached_copies, union_accesses, restrictions) => {
                return Self { detached_copies, union_accesses, restrictions, ..from_slots(slots) };
            }
        };
        let id = AssignmentId { priority, kind: AssignmentKind::Initial };
        Self::from_assignments(smallvec![Assignment::new(id, Some(value))])
    }
}

impl Serialize for AccessRegister {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        StoredRegister::from(self).serialize(serializer)
    }
}

impl From<&AccessRegister> for StoredRegister {
    fn from(AccessRegister { assignments, detached_copies, union_accesses, restrictions }: &AccessRegister) -> Self {
        let list_slots = || assignments.iter().map(|each| (*each, each.id_changes)).collect();
        if !restrictions.is_empty() {
            return Self::Restricted(
                list_slots(),
                detached_copies.clone(),
                union_accesses.clone(),
                restrictions.clone(),
            );
        } else if !union_accesses.is_empty() {
            return Self::Member(list_slots(), union_accesses.clone());
        } else if !detached_copies.is_empty() || assignments.iter().any(|each| each.id_changes != IdChanges::default())
        {
            return Self::Extended(list_slots(), detached_copies.clone());
        }
        let [Assignment { id: AssignmentId { priority, kind: AssignmentKind::Initial }, value: Some(value), .. }] =
            assignments[..]
        else {
            return Self::Slots(SmallVec::from_slice(assignments));
        };
        match priority {
            Priority::Initial => Self::Initial(value),
            Priority::Inherited(timestamp) => Self::Inherited(timestamp, value),
            Priority::Assigned(timestamp) => Self::Assigned(timestamp, value),
        }
    }
}
