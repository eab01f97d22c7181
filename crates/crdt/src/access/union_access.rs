//! Keeps a member as private as its union was, after the member that restricted the union has left it.
//!
//! Each site records in a restricted member what the union shows there. That has no effect while the other members remain, so
//! their later calls can still widen the union. A call that has observed it and changes the access of the member ends it.
//!
//! The member keeps its owner and group, so that its owner can widen the mode again, unless it has got a new entry in the union.

use pandofs_types::SiteId;
use serde::{Deserialize, Serialize};

use super::{AccessRegister, AssignmentId, AssignmentKind, Current, Ownership, SET_GID_BIT, combine_strictly};
use crate::attributes::Priority;
use crate::{AccessClass, Timestamp};

/// A member keeps the newest of each site.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnionAccess {
    /// `None` once a call on the member has observed it. A site never withdraws it, which could widen the member after a `sync`.
    value: Option<Ownership>,
    /// The assignments of the member whose owner and group `value` replaces. Beside any others, it only restricts the mode.
    observed: Vec<AssignmentId>,
    /// The `mkdir` of each member that restricts it.
    sources: Vec<AssignmentId>,
}

impl AccessRegister {
    /// The register that only records `access`.
    pub fn from_union_access(timestamp: Timestamp, access: UnionAccess) -> Self {
        Self { union_accesses: vec![(timestamp, access)], ..Self::default() }
    }

    pub(super) fn merge_union_access(&mut self, timestamp: Timestamp, access: &UnionAccess) {
        let is_newer = |(stored_at, stored): &(Timestamp, UnionAccess)| {
            (timestamp, access.value.is_none()) > (*stored_at, stored.value.is_none())
        };
        match self.union_accesses.binary_search_by_key(&timestamp.origin, |(each, _)| each.origin) {
            Ok(index) if is_newer(&self.union_accesses[index]) => {
                self.union_accesses[index] = (timestamp, access.clone())
            }
            Ok(_) => {}
            Err(index) => self.union_accesses.insert(index, (timestamp, access.clone())),
        }
    }

    pub(super) fn list_union_access_ids(&self) -> impl Iterator<Item = AssignmentId> {
        let kind = AssignmentKind::UnionAccess;
        self.list_valid_accesses()
            .map(move |&(timestamp, _)| AssignmentId { priority: Priority::Assigned(timestamp), kind })
    }

    /// What `site` must record in this member of a union with `members`, unless it has done so already.
    pub fn plan_union_access(&self, site: SiteId, members: &[&Self], adds_entry: bool) -> Option<UnionAccess> {
        let own = self.resolve_member(members.iter().copied())?.value;
        let is_source = |other: &&&Self| {
            let kept = other.resolve_kept_accesses(members.iter().copied());
            other.get_creation_id() != self.get_creation_id()
                && other.list_current().chain(kept).any(|each| is_restriction(each, own))
        };
        let mut sources = Vec::from_iter(members.iter().filter(is_source).map(|other| other.get_creation_id()));
        let shown = Self::combine_members(members.iter().copied());
        let value = Some(shown).filter(|_| shown != own && !sources.is_empty());
        let mut observed = if adds_entry { self.list_current_ids() } else { Vec::new() };
        if let Some((_, previous)) = self.list_valid_accesses().find(|(timestamp, _)| timestamp.origin == site) {
            let departed = Vec::from_iter(previous.list_departed_sources(members.iter().copied()));
            if !adds_entry {
                observed.clone_from(&previous.observed);
            }
            let is_recorded = value == previous.value
                && observed == previous.observed
                && sources.iter().all(|each| previous.sources.contains(each));
            if is_recorded || value.is_none() {
                return None;
            }
            sources.extend(departed);
        } else if value.is_none() {
            return None;
        }
        Some(UnionAccess { value, observed, sources })
    }

    /// What this directory contributes to a union with `members`.
    pub(super) fn resolve_member<'a>(&self, members: impl Iterator<Item = &'a Self> + Clone) -> Option<Current> {
        self.resolve_kept_accesses(members).or_else(|| self.resolve_assignments())
    }

    /// `None` unless a recorded value applies, because one of its sources is not among `members`.
    fn resolve_kept_accesses<'a>(&self, members: impl Iterator<Item = &'a Self> + Clone) -> Option<Current> {
        let (mut replacements, mut restrictions) = (Vec::new(), Vec::new());
        for (timestamp, access) in self.list_valid_accesses() {
            if access.list_departed_sources(members.clone()).next().is_some() {
                let (own, value) = (self.resolve_assignments()?, access.value?);
                let id = AssignmentId {
                    priority: Priority::Assigned(*timestamp),
                    kind: self.classify_owner(value.uid, value.uid),
                };
                replacements.extend((access.observed == self.list_current_ids()).then_some(Current {
                    id,
                    value,
                    ..own
                }));
                restrictions.push(value);
            }
        }
        restrictions.first()?;
        let mut current = combine_strictly(replacements.into_iter()).or_else(|| self.resolve_assignments())?;
        let set_gid = current.value.mode & SET_GID_BIT;
        current.value.mode = restrictions.into_iter().fold(current.value, Ownership::restrict_to_part).mode | set_gid;
        current.id.kind = current.id.kind.max(AssignmentKind::Creator);
        Some(current)
    }

    /// Whether the value can depend on which other members the directory has.
    pub(crate) fn depends_on_union(&self) -> bool {
        self.list_valid_accesses().next().is_some()
    }

    fn list_valid_accesses(&self) -> impl Iterator<Item = &(Timestamp, UnionAccess)> {
        self.union_accesses.iter().filter(|(_, each)| each.value.is_some())
    }

    fn get_creation_id(&self) -> AssignmentId {
        self.assignments[0].id
    }
}

impl UnionAccess {
    fn list_departed_sources<'a>(
        &self,
        members: impl Iterator<Item = &'a AccessRegister> + Clone,
    ) -> impl Iterator<Item = AssignmentId> {
        self.sources.iter().copied().filter(move |&id| members.clone().all(|member| member.get_creation_id() != id))
    }
}

/// Whether `other` is a `chmod`, `chown` or `chgrp` that denies access which `own` grants.
fn is_restriction(other: Current, own: Ownership) -> bool {
    let Current { id, value, .. } = other;
    let has_other_owner = value.uid != own.uid
        && (matches!(id.kind, AssignmentKind::ChosenOwner | AssignmentKind::UnionOwner)
            || AccessClass::from(value).has_owner());
    id.kind != AssignmentKind::Initial
        && (has_other_owner || value.gid != own.gid || (own.restrict_mode(value).mode ^ own.mode) & !SET_GID_BIT != 0)
}
