//! Keeps a member as private as its union was, after the member that restricted the union has left it.
//!
//! Each site records in a restricted member what the union shows there. That has no effect while the other members remain, so
//! their later calls can still widen the union. Any call that changes the access of the member itself ends it.

use pandofs_types::SiteId;
use serde::{Deserialize, Serialize};

use super::{AccessRegister, AssignmentId, AssignmentKind, Current, Ownership, SET_GID_BIT, combine_strictly};
use crate::attributes::Priority;
use crate::{AccessClass, Timestamp};

/// A member keeps the newest of each site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnionAccess {
    /// `None` if the member is no longer restricted.
    value: Option<Ownership>,
    /// The current assignments of the member.
    observed: Vec<AssignmentId>,
    /// The `mkdir` of each member that restricts it.
    sources: Vec<AssignmentId>,
}

impl AccessRegister {
    /// The register that only records `access`.
    pub fn from_union_access(timestamp: Timestamp, access: UnionAccess) -> Self {
        Self { union_accesses: vec![(timestamp, access)], ..Self::default() }
    }

    pub(super) fn merge_union_accesses(&mut self, other: &Self) {
        for new @ (timestamp, _) in &other.union_accesses {
            match self.union_accesses.binary_search_by_key(&timestamp.origin, |(each, _)| each.origin) {
                Ok(index) if *timestamp > self.union_accesses[index].0 => self.union_accesses[index] = new.clone(),
                Ok(_) => {}
                Err(index) => self.union_accesses.insert(index, new.clone()),
            }
        }
    }

    /// What `site` must record in this member of a union with `members`, unless it has done so already.
    pub fn plan_union_access(&self, site: SiteId, members: &[&Self]) -> Option<UnionAccess> {
        let own = self.resolve_member(members.iter().copied())?.value;
        let is_source = |other: &&&Self| {
            let kept = other.list_kept_accesses(members.iter().copied());
            other.get_creation_id() != self.get_creation_id()
                && other.list_current().chain(kept).any(|each| is_restriction(each, own))
        };
        let mut sources = Vec::from_iter(members.iter().filter(is_source).map(|other| other.get_creation_id()));
        let shown = Self::combine_members(members.iter().copied());
        let value = Some(shown).filter(|_| shown != own && !sources.is_empty());
        if let Some((_, previous)) = self.list_valid_accesses().find(|(timestamp, _)| timestamp.origin == site) {
            let departed = Vec::from_iter(previous.list_departed_sources(members.iter().copied()));
            let is_recorded = value == previous.value && sources.iter().all(|each| previous.sources.contains(each));
            if is_recorded || value.is_none() && !departed.is_empty() {
                return None;
            }
            sources.extend(departed);
        } else if value.is_none() {
            return None;
        }
        Some(UnionAccess { value, observed: self.list_current_ids(), sources })
    }

    /// What this directory contributes to a union with `members`.
    pub(super) fn resolve_member<'a>(&self, members: impl Iterator<Item = &'a Self> + Clone) -> Option<Current> {
        combine_strictly(self.list_kept_accesses(members).into_iter()).or_else(|| self.resolve_assignments())
    }

    /// The recorded values that apply, because one of their sources is not among `members`.
    fn list_kept_accesses<'a>(&self, members: impl Iterator<Item = &'a Self> + Clone) -> Vec<Current> {
        let create_part = |(timestamp, access): &(Timestamp, UnionAccess)| {
            access.list_departed_sources(members.clone()).next()?;
            let (own, value) = (self.resolve_assignments()?, access.value?);
            let id = AssignmentId {
                priority: Priority::Assigned(*timestamp),
                kind: self.classify_owner(value.uid, value.uid),
            };
            Some(Current { id, value, ..own })
        };
        self.list_valid_accesses().filter_map(create_part).collect()
    }

    fn list_valid_accesses(&self) -> impl Iterator<Item = &(Timestamp, UnionAccess)> {
        self.union_accesses.iter().filter(|(_, each)| each.value.is_some() && each.observed == self.list_current_ids())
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
