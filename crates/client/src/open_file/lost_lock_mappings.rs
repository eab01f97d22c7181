//! Finds the mappings to which the jobs of a lost lock can store, although no request has named them.
//!
//! Until they are known, no commit includes stores that this lock can have guarded.

use super::OpenFiles;
use super::jobs::Jobs;
use super::state::{Job, TRUSTED_LEASE};
use crate::Client;

impl OpenFiles {
    pub(super) fn has_unresolved_loss(&self, jobs: &Jobs) -> bool {
        let mut mappers = jobs.iter().filter(|job| !job.is_caller());
        mappers.any(|mapper| self.unresolved_losses.borrow().iter().any(|losers| losers.contains(mapper)))
    }
}

impl Client {
    /// `jobs` have lost a lock. Rejects the unsaved and the later stores to the files that their processes map or have open.
    pub(super) fn guard_inherited_mappings(&self, jobs: Jobs) {
        let mut losses = self.shared.open_files.unresolved_losses.borrow_mut();
        if losses.is_empty() {
            self.get_runtime().spawn(self.clone().resolve_losses());
        }
        if !losses.contains(&jobs) {
            losses.push(jobs);
        }
    }

    async fn resolve_losses(self) {
        let table = &self.shared.open_files;
        let get_first_loss = || table.unresolved_losses.borrow().first().cloned();
        while let Some(jobs) = get_first_loss() {
            let numbers = self.list_job_inodes(&jobs).await;
            // The other edits of these jobs were marked at the loss. Newer ones have followed the release of its handle.
            let (callers, mappers): (Jobs, Jobs) = jobs.iter().partition(|job| job.is_caller());
            for buffer in table.list_all_buffers() {
                let number = buffer.get_shown_number();
                let is_used = numbers.as_ref().is_none_or(|numbers| numbers.contains(&number));
                if is_used && buffer.lock_state().handles.add_unguarded_mappers(&jobs) {
                    callers.iter().for_each(|&job| buffer.lock_state().add_storing_job(job));
                    buffer.mark_unguarded_edits(&mappers);
                }
            }
            table.unresolved_losses.borrow_mut().remove(0);
            table.commits_changed.notify_waiters();
        }
    }

    /// `None` if the files of some process of `jobs` are unknown.
    async fn list_job_inodes(&self, jobs: &Jobs) -> Option<Vec<u64>> {
        let (list_inodes, runtime) = (self.shared.open_files.list_session_inodes.get()?, self.get_runtime());
        let get_session = |job: &Job| if let Job::Session(id) = *job { Some(id) } else { None };
        let sessions: Vec<u32> = jobs.iter().filter(|job| job.is_caller()).map(get_session).collect::<Option<_>>()?;
        runtime.run_with_timeout(TRUSTED_LEASE, runtime.run_blocking(move || list_inodes(&sessions))).await.ok()?
    }
}
