//! The *job* of a thread: the processes whose later changes can rely on its edits and its locks.

use std::collections::BTreeSet;

use super::state::Job;
use super::{OpenFiles, SessionLookup};
use crate::{Client, ThreadId};

pub(super) type Jobs = BTreeSet<Job>;

impl OpenFiles {
    pub(super) fn find_job(&self, thread: ThreadId, uid: u32) -> Job {
        self.find_job_session.get().and_then(|find_session| find_session(thread)).map_or(Job::User(uid), Job::Session)
    }
}

impl Client {
    /// Makes each session a job of its own. All other threads of a user are one job. Call it before any open.
    pub fn set_job_lookup(&self, find_session: SessionLookup) {
        self.shared.open_files.find_job_session.get_or_init(|| find_session);
    }

    pub(super) fn find_job(&self) -> Job {
        self.shared.open_files.find_job(self.thread, self.credentials.uid)
    }
}
