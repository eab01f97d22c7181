//! Which files are *tracked*: each site records the names that such a file loses, so that its permissions protect the earlier files of
//! those names in snapshots.
//!
//! Tracking every file would store a row for each temporary name.

use crate::access::ROOT_UID;
use crate::{Change, EntryChange, FileChange, FileKind, FileRecord, FileUpdate, Inode, Ownership, Plan};

/// In [`FileRecord::extensions`].
const TRACKED_TAG: u8 = 3;
const READ_BITS: u32 = 0o444;

impl FileRecord {
    pub fn is_tracked(&self) -> bool {
        self.extensions.get(TRACKED_TAG) == Some(true)
    }

    pub(crate) fn start_tracking(&mut self) {
        self.extensions.set(TRACKED_TAG, &true);
    }
}

impl Ownership {
    /// Whether some user can read a file with this ownership, but not with `after`.
    fn loses_readers(self, after: Self) -> bool {
        let changes_owner = self.uid != after.uid && self.uid != ROOT_UID;
        let changes_group = self.gid != after.gid && self.mode & 0o044 != 0;
        !after.is_readable_by_all() && (self.mode & !after.mode & READ_BITS != 0 || changes_owner || changes_group)
    }
}

impl Plan {
    /// The untracked regular files that lose readers, or that take the name of a file which a rename replaces or has moved aside.
    pub fn list_files_to_track(&self) -> Vec<Inode> {
        let is_reused = |inode, location| {
            let is_replacement = |change: &EntryChange| {
                let [before, after] = [&change.before, &change.after].map(|entry| Some(entry.as_ref()?.claim.inode));
                after == Some(inode) && before.is_some_and(|before| before != inode)
            };
            self.reused_name.as_ref() == Some(location) || self.entries.iter().any(is_replacement)
        };
        let needs_tracking = |FileUpdate { inode, before, after }: &FileUpdate| {
            let get_ownership = |record: &FileRecord| record.attributes.ownership.get_value();
            self.operations.iter().filter(|operation| operation.inode == *inode).any(|operation| {
                match &operation.change {
                    Change::File(FileChange::Link { location, .. }) => is_reused(*inode, location),
                    Change::File(FileChange::Create { location, .. }) => self.reused_name.as_ref() == Some(location),
                    Change::File(FileChange::SetAttributes { .. }) => {
                        before.as_ref().is_some_and(|before| get_ownership(before).loses_readers(get_ownership(after)))
                    }
                    _ => false,
                }
            })
        };
        let untracked =
            self.files.iter().filter(|each| each.after.kind == FileKind::Regular && !each.after.is_tracked());
        untracked.filter(|each| needs_tracking(each)).map(|each| each.inode).collect()
    }
}
