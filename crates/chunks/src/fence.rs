//! Fences writes by the site's membership.
//!
//! The *placement epoch* numbers the site's sets of chunk nodes. A node leaves the site only after all nodes that answer
//! have learnt a later epoch, handed over their chunks, and reported that. So a replica counts toward a quorum only if
//! its node has not yet learnt a later epoch than the writer's:
//!
//! - Each request whose reply counts as a replica carries the epoch by which the sender has placed the chunks. A node
//!   that knows a later one, before or after its disk write, replies with its map instead.
//! - A node that knows only an earlier epoch accepts the request, because its pass for the later epoch is still to come.
//!   It frees no chunk by its own placement once another node has relied on it under a later one.
//! - A node that was declared dead is not waited for, so two such nodes can still form a quorum for a writer that is as
//!   outdated. A commit therefore names the epoch of its chunks, and its shard refuses an earlier one than it knows.

use std::rc::Rc;
use std::time::Duration;

use pandofs_transport::{NodeId, ShardId, SiteMap};

use crate::ChunkError;
use crate::replicas::{RETRY_DELAY, Replicas};

const MAP_TIMEOUT: Duration = Duration::from_secs(3);

impl Replicas {
    /// The epoch by which this process places chunks.
    pub fn get_placement_epoch(&self) -> u64 {
        self.membership.get_map(self.site).chunk_nodes.epoch
    }

    /// The highest epoch that this process knows to exist. Its map can be older.
    pub fn get_required_placement_epoch(&self) -> u64 {
        self.required_placement_epoch.get().max(self.get_placement_epoch())
    }

    /// `epoch` must come from a node of this site.
    pub fn require_placement_epoch(&self, epoch: u64) {
        self.required_placement_epoch.update(|required| required.max(epoch));
    }

    /// This process's map, if a request that was placed by `placement_epoch` is outdated.
    pub fn find_newer_map(&self, placement_epoch: u64) -> Option<Rc<SiteMap>> {
        Some(self.membership.get_map(self.site)).filter(|map| map.chunk_nodes.epoch > placement_epoch)
    }

    /// Returns once this process has a map of at least `epoch`.
    pub async fn wait_for_placement_epoch(&self, epoch: u64) -> Result<(), ChunkError> {
        let deadline = self.runtime.get_monotonic_time() + MAP_TIMEOUT;
        while self.get_placement_epoch() < epoch {
            if self.runtime.get_monotonic_time() >= deadline {
                return Err(ChunkError::NoQuorum);
            }
            let map = self.membership.get_map(self.site);
            for index in map.get_placement(ShardId::TOPOLOGY).list_voters() {
                self.membership.request_map(NodeId { site: self.site, index }.into());
            }
            let newer_map = self.membership.wait_for_newer_map(self.site, map.version);
            let _ = self.runtime.run_with_timeout(RETRY_DELAY, newer_map).await;
        }
        Ok(())
    }

    /// Runs `operation` with a map of the required epoch, and repeats it if it has failed and the epoch has changed.
    pub async fn retry_with_newer_map(
        &self,
        operation: impl AsyncFn() -> Result<(), ChunkError>,
    ) -> Result<(), ChunkError> {
        loop {
            self.wait_for_placement_epoch(self.get_required_placement_epoch()).await?;
            let (epoch, result) = (self.get_placement_epoch(), operation().await);
            if result.is_ok() || epoch == self.get_placement_epoch() {
                return result;
            }
        }
    }
}
