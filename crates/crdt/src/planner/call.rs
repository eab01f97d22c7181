//! The interface of the planner.

use std::sync::Arc;

use pandofs_types::SiteId;
use serde::{Deserialize, Serialize};

use crate::{
    AccessClass, AttributeUpdate, CollisionChange, Content, DirectoryRecord, DirectoryState, EntryChange, EntrySource,
    FileKind, FileRecord, FileTime, Inode, LinkId, LoadedRows, Location, Operation, Ownership, RecordPart, StateChange,
    Timestamp, Topology, Union, UnionChange,
};

/// The detached conflict copies whose records one transaction reads and rewrites for a change of access.
pub const MAX_INHERITING_COPY_COUNT: usize = 32;

/// A local call. Locations are visible names, whose parent may be any member of a union, and a file's
/// `inode` may be that of a conflict copy.
///
/// The caller allocates new inodes, and has checked permissions, name validity, that a replaced entry has a compatible
/// kind, and that a removed or replaced directory is empty.
#[derive(Clone, Debug)]
pub enum Call {
    MakeDirectory {
        location: Location,
        inode: Inode,
        ownership: Ownership,
    },
    CreateFile {
        location: Location,
        inode: Inode,
        kind: FileKind,
        device_number: u64,
        ownership: Ownership,
        content: Content,
    },
    WriteFile {
        inode: Inode,
        /// The version that the write supersedes; `None` for the visible one. If `base` is no longer the visible
        /// version, that one becomes a conflict copy.
        base: Option<Timestamp>,
        content: Content,
        mtime: FileTime,
        /// An unused inode, reserved for the new version's conflict copy.
        copy_inode: Inode,
        /// An unused inode, if the record's first version must become a conflict copy. Any write supersedes that version, so
        /// it is written again first.
        first_copy_inode: Option<Inode>,
        /// Attributes to set in the same transaction, after the write.
        attributes: Option<AttributeUpdate>,
    },
    SetFileAttributes {
        inode: Inode,
        update: AttributeUpdate,
    },
    SetDirectoryAttributes {
        inode: Inode,
        /// The planner reads no attributes of a directory, so the caller applies [`AttributeUpdate::observe_member`].
        update: AttributeUpdate,
    },
    /// Accompanies a change of access for which [`AccessClass::find_changed_class`] has returned `class`. It decides what
    /// the directory, or its union, unites with if it is still where `mkdir` put it. It has no visible effect at this site.
    ChangeAccessClass {
        inode: Inode,
        class: AccessClass,
    },
    LinkFile {
        inode: Inode,
        target: Location,
    },
    /// Records the effective placement of a popped directory, which can be deleted, so that the popped placements can be
    /// pruned. It changes no entry, state or union.
    PinDirectory {
        inode: Inode,
    },
    /// Gives a revived file or a conflict copy a link of its own, and pins revived links, as the file's first write would. The
    /// plan for any other file is empty.
    PinFile {
        inode: Inode,
    },
    /// Makes the parent of `location` live if it is revived.
    KeepParent {
        location: Location,
    },
    /// Pins those entries at `locations` that are conflict copies. See [`PlanError::TooManyPins`].
    PinCopies {
        locations: Vec<Location>,
    },
    /// Gives the access of the file `inode` to those of its detached `copies` that no call has changed. It follows a
    /// `SetFileAttributes`, which covers only the first [`MAX_INHERITING_COPY_COUNT`].
    PassOnAccess {
        inode: Inode,
        copies: Vec<Inode>,
    },
    /// Makes new conflict copies of this site's versions of `inode` appear beside `link_id`. It has no visible effect at this site.
    PreferLink {
        inode: Inode,
        link_id: LinkId,
    },
    /// `unlink` or `rmdir`.
    RemoveEntry {
        location: Location,
    },
    /// Replaces the entry at `target`, if any. The plan is empty if both names refer to one inode.
    RenameEntry {
        source: Location,
        target: Location,
    },
    /// Gives all names of a regular file to a new inode, and empties the old one.
    ReplaceFile(super::FileReplacement),
    /// A `MakeDirectory`, `CreateFile` or `LinkFile` that removes the entry at its location, as a rename would.
    ReplaceEntry(Box<Call>),
    /// Gives the file a suffixed link, as the site of the rename would have, because another file has taken its `name`. It does nothing unless
    /// the file [needs that](FileRecord::needs_replacement).
    KeepRacedWrite {
        inode: Inode,
        name: RacedName,
    },
    /// Consumes the [`VacatedName`] of `location`, as this site would have if it had given that name to `inode`.
    RecordReplacement {
        inode: Inode,
        location: Location,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct CallContext<'a> {
    pub origin: SiteId,
    /// The transaction's timestamp. It exceeds that of every operation on the records that the call reads.
    pub time: u64,
    pub wall_time: FileTime,
    /// Every operation that this site has not merged is newer than this. `u64::MAX` if there is no other site.
    pub horizon: u64,
    /// This site has merged every operation that is concurrent with one before this timestamp.
    pub stable_horizon: u64,
    /// Indexed by site id.
    pub site_names: &'a [String],
    /// The site that has allocated an inode.
    pub get_origin: fn(Inode) -> SiteId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TopologyLock {
    /// The plan depends on this directory's placement or token: it is an ancestor of a destination, or it gains or loses
    /// a subdirectory.
    Read(Inode),
    /// The plan can change this directory's record, claim or state.
    Write(Inode),
}

/// A name that a rename or unlink at this site has taken from the regular file `inode`, which kept another. It matters until
/// that call is stable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VacatedName {
    pub inode: Inode,
    pub renamed_at: Timestamp,
    /// A site whose write has raced that call, and has been merged since. It is not stored with the name.
    #[serde(skip)]
    pub raced_site: Option<SiteId>,
}

/// A name that a call of another site has taken from a regular file, which kept another, while this site wrote to the file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RacedName {
    pub location: Location,
    pub vacated_at: Timestamp,
}

/// The state of one site, as one transaction sees it. It stays unchanged while a call is planned.
///
/// The planner returns the first error at once and leaves no state behind, so an error can request a rerun.
pub trait View: EntrySource {
    /// Reads the record of `inode` for update.
    fn read_file(&mut self, inode: Inode) -> Result<Option<FileRecord>, Self::Error>;

    /// The rows of `part` that `record` lacks. Called only if that, which `read_file` has returned, is partial.
    fn read_file_part(
        &mut self,
        _inode: Inode,
        _record: &FileRecord,
        _part: RecordPart<'_>,
    ) -> Result<LoadedRows, Self::Error> {
        Ok(LoadedRows::default())
    }

    /// The file whose [`FileRecord::list_copies`] includes `inode`. Called only if `inode` has no record.
    fn read_copy_owner(&mut self, inode: Inode) -> Result<Option<Inode>, Self::Error>;

    /// The newest [`Plan::vacated_name`] with that name, in any member of the union of its parent.
    fn read_vacated_name(&mut self, location: &Location) -> Result<Option<VacatedName>, Self::Error>;

    /// A timestamp through which this site has merged the operations of `origin`.
    fn get_merged_time(&self, origin: SiteId) -> u64;

    /// The state of `location.parent`, which must not change until the transaction ends. The name selects a partition.
    fn read_parent_state(&mut self, location: &Location) -> Result<DirectoryState, Self::Error>;

    /// Like [`read_parent_state`](Self::read_parent_state), for the union of `location.parent`.
    fn read_parent_union(&mut self, location: &Location) -> Result<Option<Arc<Union>>, Self::Error>;

    /// After this returns, the topology must reflect every transaction that held a conflicting lock. The planner can
    /// request a lock repeatedly, and `Write` after `Read`.
    fn lock_topology(&mut self, lock: TopologyLock) -> Result<(), Self::Error>;

    /// Runs `access`, which leaves the topology unchanged. Called only after [`lock_topology`](Self::lock_topology).
    fn access_topology<T>(&mut self, access: impl FnOnce(&mut Topology) -> T) -> Result<T, Self::Error>;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileUpdate {
    pub inode: Inode,
    pub before: Option<FileRecord>,
    pub after: FileRecord,
}

/// What a call's transaction must publish and write.
///
/// The caller also applies the `touched_parents` and [`Change::DirectoryAttributes`](crate::Change) of `operations`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    pub operations: Vec<Operation>,
    pub files: Vec<FileUpdate>,
    /// To be set in the topology once the transaction has committed.
    pub directories: Vec<(Inode, DirectoryRecord)>,
    /// Those of single directories, also if they are members of a union.
    pub entries: Vec<EntryChange>,
    pub collisions: Vec<CollisionChange>,
    /// A call can only remove members. To be set in the topology with `directories`.
    pub unions: Vec<UnionChange>,
    /// A new directory changes from `Deleted` to `Live`.
    pub states: Vec<StateChange>,
    pub vacated_name: Option<(Location, VacatedName)>,
    /// A name that is no longer vacated, in any member of the union of its parent.
    pub reused_name: Option<Location>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError<E> {
    #[error(transparent)]
    View(#[from] E),
    #[error("the entry, file or parent directory does not exist")]
    NotFound,
    #[error("the target name exists")]
    AlreadyExists,
    #[error("the target is inside the directory to be moved")]
    MoveIntoDescendant,
    /// The call can be repeated after [`Call::PinCopies`] of these locations.
    #[error("the call pins more conflict copies than fit in one transaction")]
    TooManyPins(Vec<Location>),
    /// The stored entries disagree with the records.
    #[error("the entries and records of inode {0} are inconsistent")]
    Inconsistent(Inode),
}
