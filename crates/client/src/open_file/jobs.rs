//! The *job* of a thread: the processes whose later changes can rely on its edits and its locks.

use std::collections::BTreeSet;

use super::buffer::Buffer;
use super::state::{HandleId, Job};
use super::{File, OpenFiles, SessionLookup};
use crate::{Client, ThreadId};

/// Bounds the memory of `OpenFiles::ancestor_jobs`.
const MAX_THREAD_COUNT: usize = 256;

pub(super) type Jobs = BTreeSet<Job>;

/// Returns the inode numbers of the shared mappings of a thread. It can block.
pub type MappingLookup = fn(ThreadId) -> Vec<u64>;

/// Returns the inode numbers of the files that the processes of some sessions, and their descendants, map or have open.
/// `None` if that is unknown. It can block.
pub type SessionFileLookup = fn(&[u32]) -> Option<Vec<u64>>;

/// Returns the sessions of the ancestors of a thread.
pub type AncestorLookup = Box<dyn Fn(ThreadId) -> Vec<u32>>;

/// The jobs whose edits a lock can guard, if `holders` have used its handle and `uid` has opened that.
///
/// A mapping passes to a new session by `fork`. Only the mappings of root also pass to other users in that way.
pub(super) fn list_guarded_jobs(holders: Jobs, uid: u32) -> Jobs {
    holders.into_iter().chain([Job::Mapper(uid), Job::Mapper(0)]).collect()
}

impl File {
    /// Makes the held or lost locks of this handle guard further sessions. `list_sessions` runs only if there are such locks.
    pub fn add_guarded_sessions(&self, list_sessions: impl FnOnce() -> Vec<u32>) {
        self.buffer.get_table().add_guarded_jobs(self.id, || list_sessions().into_iter().map(Job::Session));
    }
}

impl Buffer {
    /// The inode number by which a [`MappingLookup`] or a [`SessionFileLookup`] names this file.
    pub(super) fn get_shown_number(&self) -> u64 {
        let number = self.lock_state().get_base().get_inode_number();
        self.get_table().to_shown_number.get().map_or(number, |convert| convert(number))
    }
}

impl OpenFiles {
    pub(super) fn add_guarded_jobs<I: IntoIterator<Item = Job>>(&self, id: HandleId, list_jobs: impl FnOnce() -> I) {
        let (mut handles, mut lost_locks) = (self.locking_handles.borrow_mut(), self.lost_locks.borrow_mut());
        if let Some(jobs) = lost_locks.get_mut(&id).or(handles.get_mut(&id).map(|handle| &mut handle.jobs)) {
            jobs.extend(list_jobs());
        }
    }

    pub(super) fn find_job(&self, thread: ThreadId, uid: u32) -> Job {
        self.find_job_session.get().and_then(|find_session| find_session(thread)).map_or(Job::User(uid), Job::Session)
    }
}

impl Client {
    /// Makes each session a job of its own. All other threads of a user are one job. Call it before any open.
    pub fn set_job_lookup(&self, find_session: SessionLookup) {
        self.shared.open_files.find_job_session.get_or_init(|| find_session);
    }

    /// Makes the locks of a job also guard the changes of the sessions that it starts. Call it before any open.
    pub fn set_ancestor_lookup(&self, list_ancestor_sessions: AncestorLookup) {
        self.shared.open_files.list_ancestor_sessions.get_or_init(|| list_ancestor_sessions);
    }

    /// Lets the release of a lock find the mappings that its thread has inherited. Call it before any open.
    pub fn set_mapping_lookup(&self, list_mapped_inodes: MappingLookup) {
        self.shared.open_files.list_mapped_inodes.set(Some(list_mapped_inodes));
    }

    /// Lets the loss of a lock spare the mappings of other jobs. Call it before any open.
    pub fn set_session_file_lookup(&self, list_session_inodes: SessionFileLookup) {
        self.shared.open_files.list_session_inodes.set(Some(list_session_inodes));
    }

    /// For a mount that shows other inode numbers than those of the nodes. Call it before any open.
    pub fn set_inode_number_conversion(&self, to_shown_number: Box<dyn Fn(u64) -> u64>) {
        self.shared.open_files.to_shown_number.get_or_init(|| to_shown_number);
    }

    /// Attributes the unsaved stores up to the edit `last_number` to the job of this client, if its thread maps their file.
    pub(super) async fn claim_mapped_stores(&self, last_number: u64) {
        let (mut buffers, runtime, thread) = (self.list_savable_buffers(), self.get_runtime(), self.thread);
        buffers.retain(|buffer| {
            buffer.lock_state().iter_batches().any(|batch| batch.has_stores && batch.first_number <= last_number)
        });
        let lookup = self.shared.open_files.list_mapped_inodes.get();
        let Some(list_inodes) = lookup.filter(|_| !buffers.is_empty()) else { return };
        let (job, read) = (self.find_job(), runtime.run_blocking(move || list_inodes(thread)));
        let numbers = runtime.run_with_timeout(self.get_call_timeout(), read).await.unwrap_or_default();
        buffers.retain(|buffer| numbers.contains(&buffer.get_shown_number()));
        buffers.iter().for_each(|buffer| buffer.lock_state().add_storing_job(job));
    }

    /// Adds the job of this client to the held and the lost locks of its ancestors.
    pub(super) fn inherit_locks(&self) {
        let table = &self.shared.open_files;
        let (mut handles, mut lost_locks) = (table.locking_handles.borrow_mut(), table.lost_locks.borrow_mut());
        let has_locks = !handles.is_empty() || !lost_locks.is_empty();
        let Some(list_sessions) = table.list_ancestor_sessions.get().filter(|_| has_locks) else { return };
        let (job, mut ancestor_jobs) = (self.find_job(), table.ancestor_jobs.borrow_mut());
        if ancestor_jobs.len() >= MAX_THREAD_COUNT {
            ancestor_jobs.clear();
        }
        let all_jobs = handles.values_mut().map(|handle| &mut handle.jobs).chain(lost_locks.values_mut());
        for jobs in all_jobs.filter(|jobs| !jobs.contains(&job)) {
            let list_ancestors = || list_sessions(self.thread).into_iter().map(Job::Session).collect();
            if !ancestor_jobs.entry((self.thread.0, job)).or_insert_with(list_ancestors).is_disjoint(jobs) {
                jobs.insert(job);
            }
        }
    }

    pub(super) fn find_job(&self) -> Job {
        self.shared.open_files.find_job(self.thread, self.credentials.uid)
    }
}
