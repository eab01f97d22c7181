//! What a commit must know about unsaved edits, apart from their bytes.

use std::collections::BTreeSet;
use std::time::Duration;

use super::handles::{HandleId, Job};
use crate::{Capability, Credentials, Error, FileTime, ThreadId, TimeUpdate};

/// Identifies an edit. `number` orders the edits of all files of a client.
#[derive(Clone, Copy, Debug)]
pub(crate) struct EditStamp {
    pub number: u64,
    pub time: FileTime,
}

/// The edits that one commit saves.
#[derive(Clone, Debug)]
pub(crate) struct EditBatch {
    pub first_number: u64,
    pub last_number: u64,
    pub mtime: FileTime,
    pub ctime: FileTime,
    /// Whether the application has set `mtime`.
    pub is_mtime_explicit: bool,
    /// Not set while all edits are write-backs, because a new mtime makes the kernel drop the mapped pages.
    pub shows_times: bool,
    pub has_stores: bool,
    /// Whether the last edit can be a part of a longer append.
    pub may_continue_append: bool,
    pub atime: Option<TimeUpdate>,
    /// The user in whose name the edits are committed.
    pub writer: Credentials,
    /// Whether the base stays as a concurrent version.
    pub keeps_base: bool,
    /// Whether the file has been truncated to zero.
    pub is_rewrite: bool,
    /// The thread and the monotonic time of that truncation, if it is the last edit.
    pub last_truncation: Option<(ThreadId, Duration)>,
    /// The users who have had the file open since the first edit.
    pub uids: BTreeSet<u32>,
    pub editing_handles: BTreeSet<HandleId>,
    /// The handles that have made an edit, and have not been told since that it cannot be saved.
    pub uninformed_handles: BTreeSet<HandleId>,
    /// Those that have used a handle that has made an edit.
    pub jobs: BTreeSet<Job>,
    /// The edits must not become a version of the file: one of `jobs` has lost a lock or earlier edits, or their `close` has failed.
    pub is_unguarded: bool,
}

impl EditBatch {
    pub fn new(stamp: EditStamp, writer: Credentials, uids: BTreeSet<u32>) -> Self {
        Self {
            first_number: stamp.number,
            last_number: stamp.number,
            mtime: stamp.time,
            ctime: stamp.time,
            is_mtime_explicit: false,
            shows_times: false,
            has_stores: false,
            may_continue_append: false,
            atime: None,
            writer,
            keeps_base: false,
            is_rewrite: false,
            last_truncation: None,
            uids,
            editing_handles: BTreeSet::new(),
            uninformed_handles: BTreeSet::new(),
            jobs: BTreeSet::new(),
            is_unguarded: false,
        }
    }

    /// The commit must clear the set-id bits if any of its writers may not keep them. Stores always keep them.
    pub fn add_writer(&mut self, user: &Credentials, is_store: bool) {
        let is_decisive = !is_store && (!keeps_set_id_bits(user) || keeps_set_id_bits(&self.writer));
        if *user != self.writer && (is_decisive || !self.shows_times) {
            self.writer = user.clone();
        }
        self.uids.insert(user.uid);
    }

    /// Joins a batch whose commit has failed with the edits that have followed it.
    pub fn append_batch(mut self, later: Self) -> Self {
        self.add_writer(&later.writer, !later.shows_times);
        Self {
            first_number: self.first_number.min(later.first_number),
            shows_times: self.shows_times || later.shows_times,
            has_stores: self.has_stores || later.has_stores,
            atime: later.atime.or(self.atime),
            writer: self.writer,
            keeps_base: self.keeps_base || later.keeps_base,
            is_rewrite: self.is_rewrite || later.is_rewrite,
            uids: &self.uids | &later.uids,
            editing_handles: &self.editing_handles | &later.editing_handles,
            uninformed_handles: &self.uninformed_handles | &later.uninformed_handles,
            jobs: &self.jobs | &later.jobs,
            is_unguarded: self.is_unguarded || later.is_unguarded,
            ..later
        }
    }
}

/// The last attempt to save a buffer has failed. `number` is from the sequence of the edits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Failure {
    pub error: Error,
    pub number: u64,
}

pub(crate) fn keeps_set_id_bits(user: &Credentials) -> bool {
    user.has_capability(Capability::Fsetid)
}
