//! Attributes. All but the ownership are last-writer-wins. Every update commutes with every other, in any order, and is idempotent.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::access::IdUpdate;
use crate::{
    AccessRegister, AssignmentId, AssignmentKind, DirectoryMtime, FilesetId, Inode, ObservedOwnership, Ownership,
    Timestamp,
};

const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;

/// A time that users see. It is only a value, and never orders operations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileTime {
    /// Seconds since the Unix epoch.
    pub seconds: i64,
    pub nanoseconds: u32,
}

impl FileTime {
    pub fn from_nanoseconds(since_epoch: u64) -> Self {
        Self {
            seconds: (since_epoch / NANOSECONDS_PER_SECOND) as i64,
            nanoseconds: (since_epoch % NANOSECONDS_PER_SECOND) as u32,
        }
    }

    pub fn add_nanoseconds(self, nanoseconds: u32) -> Self {
        let sum = Self::from_nanoseconds(u64::from(self.nanoseconds) + u64::from(nanoseconds));
        Self { seconds: self.seconds.saturating_add(sum.seconds), ..sum }
    }
}

/// When an operation ran: its position in the merge order, and the time that it assigns to ctimes and mtimes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub timestamp: Timestamp,
    pub wall_time: FileTime,
}

/// The priority of a register's value, lowest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Priority {
    #[default]
    Initial,
    /// Taken by a conflict copy from its file. A pin writes it, so it must lose to every call on the copy.
    Inherited(Timestamp),
    Assigned(Timestamp),
}

impl Priority {
    pub fn get_timestamp(self) -> Option<Timestamp> {
        match self {
            Self::Initial => None,
            Self::Inherited(timestamp) | Self::Assigned(timestamp) => Some(timestamp),
        }
    }

    pub fn to_inherited(self) -> Self {
        self.get_timestamp().map_or(Self::Initial, Self::Inherited)
    }
}

/// A last-writer-wins register.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Register<T> {
    priority: Priority,
    pub value: T,
}

impl<T: Clone + Ord> Register<T> {
    /// A register whose `value` loses to every assignment.
    pub fn new(value: T) -> Self {
        Self { priority: Priority::Initial, value }
    }

    pub fn assign(&mut self, timestamp: Timestamp, value: T) {
        self.merge(&Self { priority: Priority::Assigned(timestamp), value });
    }

    /// Values are compared only if the priorities are equal, which takes transactions on different records.
    pub fn merge(&mut self, other: &Self) {
        if *other > *self {
            self.clone_from(other);
        }
    }

    pub(crate) fn is_assigned(&self) -> bool {
        matches!(self.priority, Priority::Assigned(_))
    }

    pub(crate) fn to_inherited(&self) -> Self {
        Self { priority: self.priority.to_inherited(), value: self.value.clone() }
    }
}

/// The attributes that a call sets. Every update also sets the ctime.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredUpdate", into = "StoredUpdate")]
pub struct AttributeUpdate {
    pub ownership: Option<Ownership>,
    /// From [`Self::observe_ownership`] or [`Self::observe_member`]. `None` for a new directory.
    pub observed_ownership: Option<ObservedOwnership>,
    pub atime: Option<FileTime>,
    pub mtime: Option<FileTime>,
    /// For the `mtime` of a directory: its [`DirectoryMtime::get_anchor`].
    pub mtime_anchor: u32,
    /// Names and values. `None` removes the extended attribute.
    pub xattrs: Vec<(Bytes, Option<Bytes>)>,
    /// Only in the first update of a directory. See [`Operation::get_new_fileset`](crate::Operation::get_new_fileset).
    pub fileset: FilesetId,
    /// Only for a directory. An extension of the stream item has it.
    pub widening: Option<Widening>,
}

/// States that a change of ownership admits every user whom its directory has admitted since an earlier change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Widening {
    /// That earlier change, or `None` for the creation of the directory.
    pub since: Option<Timestamp>,
}

impl AttributeUpdate {
    /// Makes the update supersede the `current` ownership, if it assigns one.
    pub fn observe_ownership(mut self, current: &AccessRegister) -> Self {
        self.observed_ownership = self
            .ownership
            .map(|new| current.observe_assignments(current.classify_file_call(), current.get_value(), new));
        self
    }

    /// Like [`Self::observe_ownership`], for a directory that users see with the ownership `shown`, alone or in a union.
    pub fn observe_member(mut self, current: &AccessRegister, shown: Ownership) -> Self {
        self.observed_ownership = self
            .ownership
            .map(|new| current.observe_assignments(current.classify_owner(shown.uid, new.uid), shown, new));
        self
    }

    /// Makes an assignment lift the causes of restrictions that its own site has up to `timestamp`, even those that it has not observed.
    pub fn lift_own_causes(&mut self, timestamp: Timestamp) {
        self.observed_ownership.iter_mut().for_each(|observed| observed.add_restriction_cause(timestamp));
    }
}

/// The first two variants are the encoding of an `Option`, which data directory version 1 stores.
#[derive(Serialize, Deserialize)]
enum StoredOwnership {
    Unchanged,
    Assigned(Ownership),
    /// With [`AssignmentKind::Creator`].
    Superseding(Ownership, Vec<AssignmentId>),
    Transferred(Ownership, Vec<AssignmentId>, AssignmentKind),
    /// With the excluded copies.
    Extended(Ownership, Vec<AssignmentId>, AssignmentKind, IdUpdate, Vec<Inode>),
}

/// Likewise.
#[derive(Serialize, Deserialize)]
enum StoredMtime {
    Unchanged,
    Assigned(FileTime),
    Anchored(FileTime, u32),
}

#[derive(Serialize, Deserialize)]
struct StoredUpdate(StoredOwnership, Option<FileTime>, StoredMtime, Vec<(Bytes, Option<Bytes>)>);

impl From<StoredUpdate> for AttributeUpdate {
    fn from(StoredUpdate(ownership, atime, mtime, xattrs): StoredUpdate) -> Self {
        let observe =
            |ids, kind| ObservedOwnership { ids, kind, id_update: IdUpdate::default(), excluded_copies: Vec::new() };
        let (ownership, observed_ownership) = match ownership {
            StoredOwnership::Unchanged => (None, None),
            StoredOwnership::Assigned(value) => (Some(value), None),
            StoredOwnership::Superseding(value, ids) => (Some(value), Some(observe(ids, AssignmentKind::Creator))),
            StoredOwnership::Transferred(value, ids, kind) => (Some(value), Some(observe(ids, kind))),
            StoredOwnership::Extended(value, ids, kind, id_update, excluded_copies) => {
                (Some(value), Some(ObservedOwnership { ids, kind, id_update, excluded_copies }))
            }
        };
        let (mtime, mtime_anchor) = match mtime {
            StoredMtime::Unchanged => (None, 0),
            StoredMtime::Assigned(time) => (Some(time), 0),
            StoredMtime::Anchored(time, anchor) => (Some(time), anchor),
        };
        Self {
            ownership,
            observed_ownership,
            atime,
            mtime,
            mtime_anchor,
            xattrs,
            fileset: FilesetId::ROOT,
            widening: None,
        }
    }
}

impl From<AttributeUpdate> for StoredUpdate {
    fn from(
        AttributeUpdate { ownership, observed_ownership, atime, mtime, mtime_anchor, xattrs, fileset: _, widening: _ }: AttributeUpdate,
    ) -> Self {
        let ownership = match (ownership, observed_ownership) {
            (None, _) => StoredOwnership::Unchanged,
            (Some(value), None) => StoredOwnership::Assigned(value),
            (Some(value), Some(ObservedOwnership { ids, kind, id_update, excluded_copies }))
                if id_update != IdUpdate::default() || !excluded_copies.is_empty() =>
            {
                StoredOwnership::Extended(value, ids, kind, id_update, excluded_copies)
            }
            (Some(value), Some(ObservedOwnership { ids, kind: AssignmentKind::Creator, .. })) => {
                StoredOwnership::Superseding(value, ids)
            }
            (Some(value), Some(ObservedOwnership { ids, kind, .. })) => StoredOwnership::Transferred(value, ids, kind),
        };
        let mtime = match (mtime, mtime_anchor) {
            (None, _) => StoredMtime::Unchanged,
            (Some(time), 0) => StoredMtime::Assigned(time),
            (Some(time), anchor) => StoredMtime::Anchored(time, anchor),
        };
        Self(ownership, atime, mtime, xattrs)
    }
}

/// The attributes common to files and directories. A file's size and mtime belong to its version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    pub ownership: AccessRegister,
    pub atime: Register<FileTime>,
    pub ctime: Register<FileTime>,
    /// Sorted by name. A removed attribute remains as `None`, to win against older assignments.
    xattrs: Vec<(Bytes, Register<Option<Bytes>>)>,
}

impl Attributes {
    pub fn new(ownership: Ownership, created_at: FileTime) -> Self {
        let time = Register::new(created_at);
        Self { ownership: AccessRegister::new(ownership), atime: time.clone(), ctime: time, xattrs: Vec::new() }
    }

    pub fn get_xattr(&self, name: &[u8]) -> Option<&Bytes> {
        self.xattrs[self.find_xattr(name).ok()?].1.value.as_ref()
    }

    /// Names and values, sorted by name.
    pub fn list_xattrs(&self) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        self.xattrs.iter().filter_map(|(name, register)| Some((name, register.value.as_ref()?)))
    }

    pub fn merge(&mut self, other: &Self) {
        self.ownership.merge(&other.ownership);
        self.atime.merge(&other.atime);
        self.ctime.merge(&other.ctime);
        for (name, register) in &other.xattrs {
            self.get_xattr_register(name).merge(register);
        }
    }

    /// Forgets the extended attributes that were removed before `horizon`. This site must have merged every operation
    /// of each site that had not merged such a removal, so that no older assignment can follow.
    pub fn prune_removed_xattrs(&mut self, horizon: u64) {
        self.xattrs.retain(|(_, register)| match register.priority {
            Priority::Assigned(at) | Priority::Inherited(at) => register.value.is_some() || at.time >= horizon,
            Priority::Initial => true,
        });
    }

    /// Whether any extended attribute has been assigned or removed.
    pub fn has_xattr_registers(&self) -> bool {
        !self.xattrs.is_empty()
    }

    /// Applies everything in `update` except the mtime.
    pub(crate) fn apply_update(&mut self, stamp: Stamp, update: &AttributeUpdate) {
        self.update_ctime(stamp);
        if let Some(ownership) = update.ownership {
            self.ownership.assign(stamp.timestamp, ownership, update.observed_ownership.as_ref());
        }
        if let Some(atime) = update.atime {
            self.atime.assign(stamp.timestamp, atime);
        }
        for (name, value) in &update.xattrs {
            self.get_xattr_register(name).assign(stamp.timestamp, value.clone());
        }
    }

    pub fn update_ctime(&mut self, stamp: Stamp) {
        self.ctime.assign(stamp.timestamp, stamp.wall_time);
    }

    pub(crate) fn to_inherited(&self) -> Self {
        Self {
            ownership: self.ownership.to_inherited(),
            atime: self.atime.to_inherited(),
            ctime: self.ctime.to_inherited(),
            xattrs: self.xattrs.iter().map(|(name, register)| (name.clone(), register.to_inherited())).collect(),
        }
    }

    fn find_xattr(&self, name: &[u8]) -> Result<usize, usize> {
        self.xattrs.binary_search_by(|(other, _)| other[..].cmp(name))
    }

    fn get_xattr_register(&mut self, name: &Bytes) -> &mut Register<Option<Bytes>> {
        let index = self.find_xattr(name).unwrap_or_else(|index| {
            self.xattrs.insert(index, (name.clone(), Register::default()));
            index
        });
        &mut self.xattrs[index].1
    }
}

/// The attributes of a directory. The default value is the identity of [`merge`](Self::merge).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryAttributes {
    pub common: Attributes,
    pub mtime: DirectoryMtime,
}

impl DirectoryAttributes {
    pub fn apply_update(&mut self, stamp: Stamp, update: &AttributeUpdate) {
        self.common.apply_update(stamp, update);
        if let Some(mtime) = update.mtime {
            self.mtime.assign(stamp.timestamp, mtime, update.mtime_anchor);
        }
    }

    /// Merges what changes of entries have done to the `mtime`. Its newest assignment also sets the ctime.
    pub fn merge_mtime(&mut self, mtime: &DirectoryMtime) {
        mtime.get_stamp().into_iter().for_each(|stamp| self.common.update_ctime(stamp));
        self.mtime.merge(mtime);
    }

    /// Each delta or partition must be merged exactly once.
    pub fn merge(&mut self, other: &Self) {
        self.common.merge(&other.common);
        self.mtime.merge(&other.mtime);
    }

    /// The attributes of a union with these `members`, oldest first. They are only to be read.
    pub fn combine_members<'a>(members: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let mut combined = Self::default();
        for member in members.clone() {
            // Each site forgets a removal at its own time, so it must not hide the value of another member.
            let mut member = member.clone();
            member.common.xattrs.retain(|(_, register)| register.value.is_some());
            combined.merge(&member);
        }
        let ownership = AccessRegister::combine_members(members.map(|member| &member.common.ownership));
        combined.common.ownership = AccessRegister::new(ownership);
        combined
    }
}
