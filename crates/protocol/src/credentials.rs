//! The user of a call, with the capabilities of Linux.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{AccessMask, FileKind, Ownership, mode_bits};

/// The id to which a squashed root is mapped.
const NOBODY: u32 = 65_534;

/// The capabilities that concern files, with their numbers from `capabilities(7)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Capability {
    Chown = 0,
    DacOverride = 1,
    DacReadSearch = 2,
    Fowner = 3,
    Fsetid = 4,
    SysAdmin = 21,
    Mknod = 27,
}

impl Capability {
    pub const fn to_bit(self) -> u64 {
        1 << self as u64
    }
}

/// The ids that a user namespace maps. Its capabilities apply only to inodes with such ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MappedIds {
    pub uids: Vec<Range<u32>>,
    pub gids: Vec<Range<u32>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capabilities {
    /// The effective set.
    pub bits: u64,
    /// `None` in the initial user namespace.
    pub mapped_ids: Option<MappedIds>,
}

/// The user of a call, as stated by an enrolled host. Nodes squash root unless the host's root is trusted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credentials {
    pub uid: u32,
    pub gid: u32,
    /// Supplementary groups.
    pub groups: Vec<u32>,
    /// If `None`, root has all capabilities and other users have none.
    pub capabilities: Option<Box<Capabilities>>,
    /// Set only by the procedures that create and delete tags. It lifts [`mode_bits::IMMUTABLE`], and gives the owner of such an
    /// inode all permissions.
    pub can_change_tags: bool,
}

impl Credentials {
    pub const ROOT: Self = Self::new(0, 0, Vec::new());

    pub const fn new(uid: u32, gid: u32, groups: Vec<u32>) -> Self {
        Self { uid, gid, groups, capabilities: None, can_change_tags: false }
    }

    pub fn is_root(&self) -> bool {
        self.uid == 0
    }

    pub fn is_in_group(&self, gid: u32) -> bool {
        self.gid == gid || self.groups.contains(&gid)
    }

    /// Maps id 0 to 65534. Root loses its capabilities, and those of other users cease to apply to id 0.
    pub fn squash_root(&mut self) {
        let Self { uid, gid, groups, capabilities, .. } = self;
        capabilities.take_if(|_| *uid == 0);
        [uid, gid].into_iter().chain(groups).filter(|id| **id == 0).for_each(|id| *id = NOBODY);
        if let Some(capabilities) = capabilities {
            let list_all_ids = || Vec::from_iter(Some(0..u32::MAX));
            let MappedIds { uids, gids } =
                capabilities.mapped_ids.get_or_insert_with(|| MappedIds { uids: list_all_ids(), gids: list_all_ids() });
            uids.iter_mut().chain(gids).for_each(|range| range.start = range.start.max(1));
        }
    }

    /// Whether the user has `capability` in the initial user namespace.
    pub fn has_capability(&self, capability: Capability) -> bool {
        self.has_mapped_capability(capability, |_| false)
    }

    /// Whether the user has `capability` for an inode with `ownership`.
    pub fn has_capability_over(&self, capability: Capability, Ownership { uid, gid, .. }: Ownership) -> bool {
        self.has_mapped_capability(capability, |ids| contains_id(&ids.uids, uid) && contains_id(&ids.gids, gid))
    }

    /// Whether the user may change the mode and the times of an inode of `uid`. Its group need not be mapped.
    pub fn has_owner_rights(&self, uid: u32) -> bool {
        self.uid == uid || self.has_mapped_capability(Capability::Fowner, |ids| contains_id(&ids.uids, uid))
    }

    /// Whether the user may give an inode with `current` ownership these ids. `None` leaves an id unchanged.
    pub fn can_change_ids(&self, current: Ownership, uid: Option<u32>, gid: Option<u32>) -> bool {
        let new = Ownership { uid: uid.unwrap_or(current.uid), gid: gid.unwrap_or(current.gid), ..current };
        self.uid == current.uid && new.uid == current.uid && (new.gid == current.gid || self.is_in_group(new.gid))
            || [current, new].into_iter().all(|ownership| self.has_capability_over(Capability::Chown, ownership))
    }

    /// Whether an inode with `ownership` is in a tag, and this user cannot change tags.
    pub fn is_immutable(&self, ownership: Ownership) -> bool {
        ownership.mode & u32::from(mode_bits::IMMUTABLE) != 0 && !self.can_change_tags
    }

    pub fn has_access(&self, ownership: Ownership, kind: FileKind, mask: AccessMask) -> bool {
        let Ownership { uid, gid, mode } = ownership;
        if self.is_immutable(ownership) && mask.0 & AccessMask::WRITE.0 != 0 {
            return false;
        } else if self.can_change_tags && mode & u32::from(mode_bits::IMMUTABLE) != 0 && self.uid == uid {
            return true;
        }
        let is_within = |granted: u32| u32::from(mask.0) & !(granted & 0o7) == 0;
        let is_directory = kind == FileKind::Directory;
        let is_executable = is_directory || mode & u32::from(mode_bits::ANY_EXECUTE) != 0;
        let class_shift = match () {
            () if self.uid == uid => 6,
            () if self.is_in_group(gid) => 3,
            () => 0,
        };
        is_within(mode >> class_shift)
            || is_within(0o4 | u32::from(is_directory))
                && self.has_capability_over(Capability::DacReadSearch, ownership)
            || is_within(0o6 | u32::from(is_executable)) && self.has_capability_over(Capability::DacOverride, ownership)
    }

    /// The mode of a file after a `chown` by this user, or a write without `CAP_FSETID`.
    pub fn clear_set_id_bits(&self, ownership: Ownership) -> u32 {
        let keeps_set_gid =
            ownership.mode & u32::from(mode_bits::GROUP_EXECUTE) == 0 && self.can_set_gid_bit(ownership);
        ownership.mode & !u32::from(mode_bits::SET_UID | if keeps_set_gid { 0 } else { mode_bits::SET_GID })
    }

    pub fn can_set_gid_bit(&self, ownership: Ownership) -> bool {
        self.is_in_group(ownership.gid) || self.has_capability_over(Capability::Fsetid, ownership)
    }

    fn has_mapped_capability(&self, capability: Capability, is_mapped: impl FnOnce(&MappedIds) -> bool) -> bool {
        self.capabilities.as_ref().map_or(self.is_root(), |capabilities| {
            capabilities.bits & capability.to_bit() != 0 && capabilities.mapped_ids.as_ref().is_none_or(is_mapped)
        })
    }
}

fn contains_id(ranges: &[Range<u32>], id: u32) -> bool {
    ranges.iter().any(|range| range.contains(&id))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_capable_user(uid: u32, mapped_ids: Option<MappedIds>) -> Credentials {
        let capabilities = Some(Box::new(Capabilities { bits: u64::MAX, mapped_ids }));
        Credentials { capabilities, ..Credentials::new(uid, uid, Vec::new()) }
    }

    fn can_read(user: &Credentials, uid: u32, gid: u32) -> bool {
        user.has_access(Ownership { uid, gid, mode: 0 }, FileKind::Regular, AccessMask::READ)
    }

    #[test]
    fn capabilities_of_a_user_namespace_apply_only_to_its_ids() {
        let user = create_capable_user(5, Some(MappedIds { uids: vec![5..6, 10..20], gids: vec![5..6, 30..40] }));
        let results = [(5, 5), (19, 30), (20, 30), (10, 10)].map(|(uid, gid)| can_read(&user, uid, gid));
        assert_eq!(results, [true, true, false, false]);
        assert!(!user.has_capability(Capability::Mknod));
    }

    #[test]
    fn squashing_leaves_no_capability_over_root() {
        let [mut root, mut user] = [0, 5].map(|uid| create_capable_user(uid, None));
        root.squash_root();
        user.squash_root();
        assert_eq!(root, Credentials::new(NOBODY, NOBODY, Vec::new()));
        assert_eq!([(6, 6), (0, 6), (6, 0)].map(|(uid, gid)| can_read(&user, uid, gid)), [true, false, false]);
        let own = Ownership { uid: 5, gid: 5, mode: 0 };
        assert_eq!([6, 0].map(|uid| user.can_change_ids(own, Some(uid), None)), [true, false]);
        assert!(!user.has_capability(Capability::SysAdmin));
    }
}
