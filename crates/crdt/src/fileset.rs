//! Filesets, and the settings of their policies.
//!
//! An inode gets the fileset of its first parent, and keeps it for life. No call moves or links it into another, so every
//! placement of an inode is in one fileset, whichever a merge makes effective.

use pandofs_types::SiteId;
use serde::{Deserialize, Serialize};

use crate::{AccessClass, AttributeUpdate, Change, FileChange, FileRecord, Inode, Operation, PinTarget, Plan};

/// In [`FileRecord::extensions`].
const FILESET_TAG: u8 = 2;

/// The inode of the fileset's top directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FilesetId(pub Inode);

impl FilesetId {
    /// Has everything outside other filesets. Records and operations omit this id.
    pub const ROOT: Self = Self(Inode::ROOT);

    pub fn to_stored(self) -> Option<Self> {
        (self != Self::ROOT).then_some(self)
    }
}

impl Default for FilesetId {
    fn default() -> Self {
        Self::ROOT
    }
}

/// The sites that accept changes in a fileset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Writer {
    #[default]
    Any,
    Site(SiteId),
    /// No site does, while this one receives the changes of the previous writers.
    HandoverTo(SiteId),
}

impl Writer {
    pub fn includes_site(self, site: SiteId) -> bool {
        self == Self::Any || self == Self::Site(site)
    }
}

/// One last-writer-wins register of a policy. A quota without a `uid` is that of the whole fileset, and a `limit` of 0 removes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PolicySetting {
    ByteQuota {
        uid: Option<u32>,
        limit: u64,
    },
    FileQuota {
        uid: Option<u32>,
        limit: u64,
    },
    Writer(Writer),
    /// The writer to which the handover that the same transaction starts would roll back. From format 5 on.
    PreviousWriter(Writer),
}

impl PolicySetting {
    /// Identifies the register within its fileset. It is stored in keys, so it never changes.
    pub fn get_register_id(self) -> u64 {
        let (kind, uid) = match self {
            Self::ByteQuota { uid, .. } => (0, uid),
            Self::FileQuota { uid, .. } => (1, uid),
            Self::Writer(_) => (2, None),
            Self::PreviousWriter(_) => (3, None),
        };
        kind << 33 | uid.map_or(0, |uid| 1 << 32 | u64::from(uid))
    }
}

impl FileRecord {
    pub fn get_fileset(&self) -> FilesetId {
        self.extensions.get(FILESET_TAG).unwrap_or_default()
    }

    /// If so, `update` needs all versions, because the conflict copies count for the owner of their file.
    pub fn can_change_owner(&self, update: &AttributeUpdate) -> bool {
        let mut assignments = self.attributes.ownership.list_current_assignments();
        update.ownership.is_some_and(|new| assignments.any(|(_, current, ..)| current.uid != new.uid))
    }

    pub(crate) fn set_fileset(&mut self, fileset: FilesetId) {
        fileset.to_stored().iter().for_each(|fileset| self.extensions.set(FILESET_TAG, fileset));
    }
}

impl Operation {
    /// The fileset of the inode that the operation creates, unless that is the root fileset. It is not part of the operation's
    /// own encoding, which is that of the formats without filesets.
    pub fn get_new_fileset(&self) -> Option<FilesetId> {
        match &self.change {
            Change::File(FileChange::Create { fileset, .. }) => fileset.to_stored(),
            Change::File(FileChange::Pin { target: PinTarget::Copy(source), .. }) => source.fileset.to_stored(),
            Change::DirectoryAttributes(update) => update.fileset.to_stored(),
            _ => None,
        }
    }

    pub fn set_new_fileset(&mut self, new_fileset: FilesetId) {
        match &mut self.change {
            Change::File(FileChange::Create { fileset, .. }) => *fileset = new_fileset,
            Change::File(FileChange::Pin { target: PinTarget::Copy(source), .. }) => source.fileset = new_fileset,
            Change::DirectoryAttributes(update) => update.fileset = new_fileset,
            _ => {}
        }
    }
}

impl Plan {
    /// Puts `inode`, which the plan creates, into `fileset`. If it is the top directory of that, it unites with no other.
    pub fn assign_fileset(&mut self, inode: Inode, fileset: FilesetId) {
        let operations = self.operations.iter_mut().filter(|operation| operation.inode == inode);
        let records = self.directories.iter_mut().filter(|(directory, _)| *directory == inode);
        let mut placements = Vec::from_iter(records.flat_map(|(_, record)| &mut record.placements));
        for operation in operations {
            operation.set_new_fileset(fileset);
            if let Change::Directory(change) = &mut operation.change {
                placements.extend(&mut change.placement);
            }
        }
        for creation in placements.into_iter().flat_map(|each| &mut each.creation).filter(|_| fileset.0 == inode) {
            creation.class = AccessClass::for_fileset(fileset);
        }
        self.files.iter_mut().filter(|each| each.inode == inode).for_each(|each| each.after.set_fileset(fileset));
    }
}
