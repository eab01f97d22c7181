//! POSIX permission rules, with the choices of Linux where POSIX leaves one.

use pandofs_crdt::{AttributeUpdate, FileKind, FileTime, Location, Ownership};
use pandofs_protocol::{
    AccessMask, AttributeChanges, Capability, Credentials, Error, HandleAccess, HolderId, Inode, TAG_DIRECTORY_NAME,
    TimeUpdate, mode_bits,
};
use pandofs_store::StoreError;
use pandofs_transport::Role;

const SET_UID: u32 = mode_bits::SET_UID as u32;
const SET_GID: u32 = mode_bits::SET_GID as u32;
const STICKY: u32 = mode_bits::STICKY as u32;
const GROUP_EXECUTE: u32 = mode_bits::GROUP_EXECUTE as u32;
const ALL_MODE_BITS: u32 = mode_bits::ALL as u32;
const IMMUTABLE: u32 = mode_bits::IMMUTABLE as u32;

/// The effective user of a call.
pub(crate) struct User {
    credentials: Credentials,
    pub is_root_trusted: bool,
    /// Whether the host has an administrator's certificate, as for a retirement.
    pub is_administrator: bool,
    /// The mount or library client that has sent the request.
    pub holder: Option<HolderId>,
    is_squashed: bool,
    /// What the tokens of the request prove.
    pub handle_accesses: Vec<(Inode, HandleAccess)>,
    min_file_time: u64,
}

impl User {
    pub fn new(mut credentials: Credentials, role: Role) -> Self {
        let is_root_trusted = role != Role::Client { is_root_trusted: false };
        let is_squashed = !is_root_trusted && credentials.is_root();
        if !is_root_trusted {
            credentials.squash_root();
        }
        Self {
            credentials,
            is_root_trusted,
            is_administrator: role == Role::Administrator,
            is_squashed,
            handle_accesses: Vec::new(),
            holder: None,
            min_file_time: 0,
        }
    }

    pub fn with_min_file_time(self, min_file_time: Option<u64>) -> Self {
        Self { min_file_time: min_file_time.unwrap_or(0), ..self }
    }

    /// The time that this user's mutation sets. It follows the earlier times of the user's client.
    pub fn get_file_time(&self, wall_time: u64) -> FileTime {
        const MAX_LEAD_NANOSECONDS: u64 = 10_000_000_000;
        let max_time = wall_time.saturating_add(MAX_LEAD_NANOSECONDS);
        FileTime::from_nanoseconds(self.min_file_time.saturating_add(1).clamp(wall_time, max_time))
    }

    pub fn with_handle_accesses(self, handle_accesses: Vec<(Inode, HandleAccess)>) -> Self {
        Self { handle_accesses, ..self }
    }

    /// The user of the commit to `inode` in a group that this user has sent.
    pub fn create_writer(&self, credentials: &Credentials, inode: Inode) -> Self {
        Self::new(credentials.clone(), Role::Client { is_root_trusted: self.is_root_trusted })
            .with_handle_accesses(vec![(inode, self.get_handle_access(inode))])
    }

    pub fn with_holder(self, holder: Option<HolderId>) -> Self {
        Self { holder, ..self }
    }

    pub fn get_holder(&self) -> Result<HolderId, StoreError> {
        self.holder.ok_or(StoreError::InvalidRequest)
    }

    pub fn get_handle_access(&self, inode: Inode) -> HandleAccess {
        self.handle_accesses.iter().find(|(other, _)| *other == inode).map_or(HandleAccess::None, |(_, access)| *access)
    }

    /// A user with the same groups, who owns nothing.
    pub fn to_anonymous_user(&self) -> Self {
        let Credentials { gid, groups, .. } = &self.credentials;
        Self::new(
            Credentials::new(u32::MAX, *gid, groups.to_vec()),
            Role::Client { is_root_trusted: self.is_root_trusted },
        )
    }

    pub fn get_uid(&self) -> u32 {
        self.credentials.uid
    }

    pub fn is_root(&self) -> bool {
        self.credentials.is_root()
    }

    pub fn has_capability(&self, capability: Capability) -> bool {
        self.credentials.has_capability(capability)
    }

    pub fn has_owner_rights(&self, ownership: Ownership) -> bool {
        self.credentials.has_owner_rights(ownership.uid)
    }

    pub fn can_change_tags(&self) -> bool {
        self.credentials.can_change_tags
    }

    /// Fails if `ownership` is that of an inode in a tag.
    pub fn check_mutable(&self, ownership: Ownership) -> Result<(), Error> {
        if self.credentials.is_immutable(ownership) { Err(Error::Immutable) } else { Ok(()) }
    }

    /// The ownership of the directory `location`, if it is `/.tags`, which any user can create for the first tag.
    pub fn find_tag_directory_ownership(&self, location: &Location) -> Option<Ownership> {
        let is_tag_directory = location.parent == Inode::ROOT && location.name == TAG_DIRECTORY_NAME;
        let ownership = Ownership { uid: 0, gid: 0, mode: IMMUTABLE | STICKY | 0o777 };
        (is_tag_directory && self.credentials.can_change_tags).then_some(ownership)
    }

    pub fn check_access(&self, ownership: Ownership, kind: FileKind, mask: AccessMask) -> Result<(), Error> {
        if mask.0 & AccessMask::WRITE.0 != 0 {
            self.check_mutable(ownership)?;
        }
        if self.credentials.has_access(ownership, kind, mask) { Ok(()) } else { Err(Error::AccessDenied) }
    }

    /// Opening a regular file reveals its manifest, so it needs at least one permission.
    pub fn check_open(&self, ownership: Ownership, kind: FileKind, mask: AccessMask) -> Result<(), Error> {
        if kind == FileKind::Regular && mask == AccessMask::NONE {
            return Err(Error::InvalidArgument);
        }
        self.check_access(ownership, kind, mask)
    }

    /// A handle keeps the rights with which it was opened. Nodes do not track handles, but a host can claim to be any
    /// owner except a squashed root, so believing that it has a handle grants nothing more unless root owns the file.
    /// For such a file, the token of `inode`, which the call names, proves the open.
    pub fn check_handle_access(&self, inode: Inode, ownership: Ownership, mask: AccessMask) -> Result<(), Error> {
        let mask = if mask == AccessMask::NONE { AccessMask::READ } else { mask };
        if mask.0 & AccessMask::WRITE.0 != 0 {
            self.check_mutable(ownership)?;
        }
        if self.is_root_trusted || ownership.uid != 0 || self.get_handle_access(inode) >= mask.into() {
            return Ok(());
        }
        self.check_access(ownership, FileKind::Regular, mask)
    }

    /// The rule of `fs.protected_hardlinks`, from which the kernel exempts root even if it is squashed.
    pub fn check_link_source(&self, ownership: Ownership, kind: FileKind) -> Result<(), Error> {
        self.check_mutable(ownership)?;
        let is_safe = kind == FileKind::Regular
            && self.credentials.clear_set_id_bits(ownership) == ownership.mode
            && self.check_access(ownership, kind, AccessMask::READ_WRITE).is_ok();
        (!self.is_squashed || is_safe || self.has_owner_rights(ownership)).then_some(()).ok_or(Error::NotPermitted)
    }

    /// Whether [`Self::check_sticky_removal`] depends on the ownership of the entry.
    pub fn is_restricted_in(&self, directory: Ownership) -> bool {
        directory.mode & STICKY != 0
            && self.credentials.uid != directory.uid
            && !self.has_capability(Capability::Fowner)
    }

    pub fn check_sticky_removal(&self, directory: Ownership, entry: Ownership) -> Result<(), Error> {
        let is_owner =
            self.credentials.uid == entry.uid || self.credentials.has_capability_over(Capability::Fowner, entry);
        if self.is_restricted_in(directory) && !is_owner { Err(Error::NotPermitted) } else { Ok(()) }
    }

    /// The ownership of a new inode in `directory`.
    pub fn create_ownership(&self, directory: Ownership, kind: FileKind, mode: u16) -> Ownership {
        let inherits_group = directory.mode & SET_GID != 0;
        let gid = if inherits_group { directory.gid } else { self.credentials.gid };
        let mode = u32::from(mode) & ALL_MODE_BITS;
        let mode = match kind {
            FileKind::Symlink => 0o777,
            FileKind::Directory => mode & !(SET_UID | SET_GID) | directory.mode & SET_GID,
            _ if mode & GROUP_EXECUTE != 0 && inherits_group && !self.credentials.can_set_gid_bit(directory) => {
                mode & !SET_GID
            }
            _ => mode,
        };
        Ownership { uid: self.credentials.uid, gid, mode: mode | directory.mode & IMMUTABLE }
    }

    /// The ownership of a file after this user wrote to it, if that differs.
    pub fn get_ownership_after_write(&self, ownership: Ownership) -> Option<Ownership> {
        let mode = self.credentials.clear_set_id_bits(ownership);
        (!self.has_capability(Capability::Fsetid) && mode != ownership.mode).then_some(Ownership { mode, ..ownership })
    }

    /// Checks `changes` against the `current` ownership, and adds their side effects.
    pub fn authorize_changes(
        &self,
        current: Ownership,
        kind: FileKind,
        changes: &AttributeChanges,
        now: FileTime,
    ) -> Result<AttributeUpdate, Error> {
        self.check_mutable(current)?;
        if !self.has_owner_rights(current) {
            for update in [changes.atime, changes.mtime].into_iter().flatten() {
                match update {
                    TimeUpdate::At(_) => return Err(Error::NotPermitted),
                    TimeUpdate::Now => self.check_access(current, kind, AccessMask::WRITE)?,
                }
            }
        }
        // Empty `changes` are `chown(-1, -1)`, which clears the set-id bits too.
        let clears_set_id = *changes == AttributeChanges::default()
            && kind != FileKind::Directory
            && self.credentials.clear_set_id_bits(current) != current.mode;
        let is_ownership_assigned =
            changes.mode.is_some() || changes.uid.is_some() || changes.gid.is_some() || clears_set_id;
        Ok(AttributeUpdate {
            ownership: is_ownership_assigned.then(|| self.change_ownership(current, kind, changes)).transpose()?,
            atime: changes.atime.map(|update| resolve_time(update, now)).transpose()?,
            mtime: changes.mtime.map(|update| resolve_time(update, now)).transpose()?,
            ..AttributeUpdate::default()
        })
    }

    fn change_ownership(
        &self,
        current: Ownership,
        kind: FileKind,
        changes: &AttributeChanges,
    ) -> Result<Ownership, Error> {
        let (uid, gid) = (changes.uid.unwrap_or(current.uid), changes.gid.unwrap_or(current.gid));
        let is_chown = changes.uid.is_some() || changes.gid.is_some();
        let requested_mode = changes.mode.map(|mode| u32::from(mode) & ALL_MODE_BITS);
        let is_permitted = if is_chown {
            self.credentials.can_change_ids(current, changes.uid, changes.gid)
                && (requested_mode.is_none() || self.has_owner_rights(current))
        } else if self.has_owner_rights(current) {
            true
        } else {
            // The kernel clears the set-id bits with a `chmod` on behalf of any user who writes to the file.
            let clears_set_id =
                |mode: u32| mode < current.mode && (mode ^ current.mode) & (mode | !(SET_UID | SET_GID)) == 0;
            let is_writer = kind == FileKind::Regular && self.check_access(current, kind, AccessMask::WRITE).is_ok();
            is_writer && requested_mode.is_some_and(clears_set_id)
        };
        if !is_permitted {
            return Err(Error::NotPermitted);
        }
        let mode = match requested_mode {
            Some(mode) if self.credentials.can_set_gid_bit(Ownership { gid, ..current }) => mode,
            Some(mode) => mode & !SET_GID,
            None if kind == FileKind::Directory => current.mode,
            None => self.credentials.clear_set_id_bits(current),
        };
        // Clearing the set-id bits is a `chmod`, which `CAP_CHOWN` alone does not permit.
        if is_chown && mode != current.mode && !self.has_owner_rights(current) {
            return Err(Error::NotPermitted);
        }
        Ok(Ownership { uid, gid, mode: mode | current.mode & IMMUTABLE })
    }
}

pub(crate) fn resolve_time(update: TimeUpdate, now: FileTime) -> Result<FileTime, Error> {
    match update {
        TimeUpdate::Now => Ok(now),
        TimeUpdate::At(time) if update.is_valid() => Ok(time),
        TimeUpdate::At(_) => Err(Error::InvalidArgument),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: FileKind = FileKind::Regular;

    fn create_user(uid: u32, groups: &[u32]) -> User {
        User::new(Credentials::new(uid, uid, groups.to_vec()), Role::Client { is_root_trusted: true })
    }

    fn create_ownership(mode: u32) -> Ownership {
        Ownership { uid: 10, gid: 20, mode }
    }

    fn check_changes(user: &User, mode: u32, changes: AttributeChanges) -> Result<Option<Ownership>, Error> {
        Ok(user.authorize_changes(create_ownership(mode), FILE, &changes, FileTime::default())?.ownership)
    }

    #[test]
    fn only_the_first_matching_class_applies() {
        let can_read = |user: User, mode| user.check_access(create_ownership(mode), FILE, AccessMask::READ).is_ok();
        assert!(!can_read(create_user(10, &[20]), 0o077));
        assert!(!can_read(create_user(11, &[20]), 0o707));
        assert!(can_read(create_user(11, &[20]), 0o040));
        assert!(can_read(create_user(0, &[]), 0));
        assert!(create_user(0, &[]).check_access(create_ownership(0o666), FILE, AccessMask::EXECUTE).is_err());
    }

    #[test]
    fn squashed_root_has_no_rights_even_through_a_handle() {
        let user = User::new(Credentials::ROOT, Role::Client { is_root_trusted: false });
        let ownership = Ownership { uid: 0, gid: 0, mode: 0o660 };
        assert_eq!(user.check_access(ownership, FILE, AccessMask::READ), Err(Error::AccessDenied));
        assert_eq!(user.check_handle_access(Inode::ROOT, ownership, AccessMask::NONE), Err(Error::AccessDenied));
        assert_eq!(user.check_handle_access(Inode::ROOT, create_ownership(0), AccessMask::WRITE), Ok(()));
    }

    #[test]
    fn owner_changes_only_the_group_and_loses_set_id_bits() {
        let (owner, none) = (create_user(10, &[30]), AttributeChanges::default());
        let expected = Ownership { uid: 10, gid: 30, mode: 0o755 };
        assert_eq!(check_changes(&owner, 0o6755, AttributeChanges { gid: Some(30), ..none }), Ok(Some(expected)));
        assert_eq!(check_changes(&owner, 0o755, AttributeChanges { gid: Some(31), ..none }), Err(Error::NotPermitted));
        assert_eq!(check_changes(&owner, 0o755, AttributeChanges { uid: Some(11), ..none }), Err(Error::NotPermitted));
        assert_eq!(
            check_changes(&owner, 0, AttributeChanges { mode: Some(0o2755), ..none }),
            Ok(Some(create_ownership(0o755)))
        );
    }

    #[test]
    fn writer_can_only_clear_set_id_bits_and_touch() {
        let (writer, none) = (create_user(11, &[]), AttributeChanges::default());
        let set_mode = |from, to| check_changes(&writer, from, AttributeChanges { mode: Some(to), ..none });
        assert_eq!(set_mode(0o4777, 0o777), Ok(Some(create_ownership(0o777))));
        assert_eq!(set_mode(0o4777, 0o2777), Err(Error::NotPermitted));
        assert_eq!(set_mode(0o4777, 0o775), Err(Error::NotPermitted));
        assert_eq!(set_mode(0o777, 0o777), Err(Error::NotPermitted));
        let set_mtime = |mode, update| check_changes(&writer, mode, AttributeChanges { mtime: Some(update), ..none });
        assert_eq!(set_mtime(0o666, TimeUpdate::Now), Ok(None));
        assert_eq!(set_mtime(0o644, TimeUpdate::Now), Err(Error::AccessDenied));
        assert_eq!(set_mtime(0o666, TimeUpdate::At(FileTime::default())), Err(Error::NotPermitted));
    }

    #[test]
    fn set_gid_directory_passes_on_its_group() {
        let create = |kind| create_user(11, &[]).create_ownership(create_ownership(0o2777), kind, 0o2750);
        assert_eq!(create(FileKind::Directory), Ownership { uid: 11, gid: 20, mode: 0o2750 });
        assert_eq!(create(FILE), Ownership { uid: 11, gid: 20, mode: 0o750 });
    }
}
