//! Commits the creations and deletions of snapshots that this site requests, each as a job without steps.

use super::Coordinator;
use crate::history::catalog::SnapshotRequest;
use crate::{JobKind, StoreError};

impl Coordinator {
    /// Runs between two jobs. Requests that arrive meanwhile wait for the next merge.
    pub(super) async fn serve_snapshot_requests(&mut self) {
        for SnapshotRequest { choose_event, result } in self.merges.replication.snapshot_requests.take() {
            if result.is_closed() {
                continue;
            }
            let outcome = async {
                let state = self.merges.shards.load_merge_state();
                let mut job = self.start_job(JobKind::Maintenance, Vec::new(), state).await?;
                // The job's lock follows an earlier attempt whose outcome was unknown.
                let event = choose_event(self.merges.shards.list_snapshots());
                let is_refused =
                    event.as_ref().is_some_and(|each| each.is_published()) && self.poller.directive.borrow().is_refused;
                job.set_local_snapshot_event(event.filter(|_| !is_refused));
                let outcome = job.finish().await;
                self.poller.update_directive();
                self.poller.request_poll();
                if is_refused { Err(StoreError::SiteRefused) } else { outcome.map(drop) }
            };
            let _ = result.send(outcome.await);
        }
    }
}
