//! Finds the changes of a file's own access that have raced a write, and would let further users read it.

use super::OperationContext;
use crate::access::ROOT_UID;
use crate::{AccessRegister, FileChange, FileKind, FileRecord, Ownership, RestrictionScope, Restrictions, Timestamp};

const GROUP_READ: u32 = 0o040;
const OTHERS_READ: u32 = 0o004;

impl Ownership {
    pub fn is_readable_by_all(self) -> bool {
        self.mode & GROUP_READ != 0 && self.mode & OTHERS_READ != 0
    }
}

/// The restriction of a file with `current` that excludes those who cannot read one with `seen`. An owner can change the mode.
fn find_required_scope(seen: Ownership, current: Ownership) -> Option<RestrictionScope> {
    let gains = |bit: u32| current.mode & bit != 0 && (seen.mode & bit == 0 || current.gid != seen.gid);
    if seen.is_readable_by_all() {
        None
    } else if ![seen.uid, ROOT_UID].contains(&current.uid) {
        Some(RestrictionScope::Owner)
    } else if gains(GROUP_READ) {
        Some(RestrictionScope::Group)
    } else {
        gains(OTHERS_READ).then_some(RestrictionScope::Others)
    }
}

impl FileRecord {
    /// Call it after the merge of `change`, with the [value](AccessRegister::get_value) from before that as `previous`.
    /// Returns whether it has restricted the file.
    pub fn restrict_widened_access(
        &mut self,
        timestamp: Timestamp,
        change: &FileChange,
        context: Option<&OperationContext>,
        previous: Ownership,
    ) -> bool {
        let register = &self.attributes.ownership;
        let (seen, causes) = match change {
            _ if self.kind != FileKind::Regular => return false,
            FileChange::Write { content, .. } if content.size > 0 => {
                let Some(seen) = context.and_then(|context| context.ownership) else { return false };
                let mut assigned_at = register.list_current_assignments().filter_map(|(assigned_at, ..)| assigned_at);
                (seen, Vec::from_iter(assigned_at.any(|each| each.origin != timestamp.origin).then_some(timestamp)))
            }
            FileChange::SetAttributes { update, version } if update.ownership.is_some() => {
                // Without a context, it has observed at least its head version.
                let is_observed = |other: Timestamp| match context {
                    Some(context) => context.has_observed(timestamp, other),
                    None => other.origin == timestamp.origin || other <= *version,
                };
                // The origin of `change` can have collected a released version.
                let written = self.versions.iter().filter(|each| each.content.size > 0 && !each.is_released());
                (previous, written.map(|each| each.timestamp).filter(|&each| !is_observed(each)).collect())
            }
            _ => return false,
        };
        let Some(scope) = find_required_scope(seen, register.get_value()).filter(|_| !causes.is_empty()) else {
            return false;
        };
        let mut restrictions = Restrictions::default();
        restrictions.add_restriction(scope, &causes);
        self.attributes.ownership.merge(&AccessRegister::from_restrictions(restrictions));
        true
    }
}

#[cfg(test)]
mod tests {
    use RestrictionScope::{Group, Others, Owner};

    use super::*;

    #[test]
    fn a_restriction_excludes_those_who_could_not_read_the_write() {
        let cases = [
            ((1, 10, 0o644), (2, 20, 0o666), None),
            ((1, 10, 0o640), (1, 10, 0o770), None),
            ((1, 10, 0o600), (0, 20, 0o700), None),
            ((1, 10, 0o640), (1, 10, 0o644), Some(Others)),
            ((1, 10, 0o640), (1, 20, 0o640), Some(Group)),
            ((1, 10, 0o600), (1, 10, 0o644), Some(Group)),
            ((1, 10, 0o604), (1, 20, 0o604), Some(Others)),
            ((1, 10, 0o600), (2, 10, 0o600), Some(Owner)),
        ];
        for (seen, current, expected) in cases {
            let [seen, current] = [seen, current].map(|(uid, gid, mode)| Ownership { uid, gid, mode });
            assert_eq!(find_required_scope(seen, current), expected, "{seen:?} to {current:?}");
        }
    }
}
