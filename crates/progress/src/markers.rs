//! The caller's side of a `sync`: it asks an origin for a marker, and tells from a target's position whether the call has succeeded.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use pandofs_transport::ShardRouter;
use pandofs_types::{ShardId, SiteId};

use crate::position::send_request;
use crate::{ProgressRequest, SitePosition, SyncError};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// Until the marker is known. A failover of the origin forgets a marker that the caller has not learned.
const FIRST_RENEWAL_INTERVAL: Duration = Duration::from_millis(200);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(60);

/// The wait of one call for one origin.
pub(crate) struct AwaitedPosition<'a> {
    router: &'a Rc<ShardRouter>,
    pub origin: SiteId,
    targets: &'a [SiteId],
    position: u64,
    marker: Cell<Option<u64>>,
}

impl<'a> AwaitedPosition<'a> {
    pub fn new(router: &'a Rc<ShardRouter>, origin: SiteId, targets: &'a [SiteId], position: u64) -> Self {
        Self { router, origin, targets, position, marker: Cell::new(None) }
    }

    /// Never returns.
    pub async fn renew_periodically(&self) {
        loop {
            let _ = self.renew_call(RENEWAL_TIMEOUT).await;
            self.router.runtime.sleep(self.marker.get().map_or(FIRST_RENEWAL_INTERVAL, |_| RENEWAL_INTERVAL)).await;
        }
    }

    /// `None` if the call must still wait for `target`. Otherwise, whether the target holds the state at the call's marker, rather
    /// than a later one. Fails if that later state can have only a fragment in place of a version that was whole at the call.
    pub async fn check_target(
        &self,
        target: SiteId,
        target_position: &SitePosition,
        timeout: Duration,
    ) -> Result<Option<bool>, SyncError> {
        let synced = target_position.synced.get(self.origin);
        if synced < self.position {
            return Ok(None);
        } else if self.marker.get().is_none() {
            self.renew_call(timeout).await?;
        }
        let marker = self.marker.get().filter(|&marker| marker <= synced).map(|marker| (self.origin, marker));
        if marker.is_some_and(|marker| target_position.unconfirmed_markers.contains(&marker)) {
            Ok(None)
        } else if target_position.abandoned_discards.get(self.origin) <= self.position {
            Ok(Some(marker.is_none_or(|marker| target_position.exact_markers.contains(&marker))))
        } else if marker.is_some_and(|marker| target_position.exact_markers.contains(&marker)) {
            Ok(Some(true))
        } else {
            Err(SyncError::Abandoned { site: target, origin: self.origin })
        }
    }

    async fn renew_call(&self, timeout: Duration) -> Result<(), SyncError> {
        let (targets, position, marker) = (self.targets.to_vec(), self.position, self.marker.get());
        let request = ProgressRequest::AwaitPosition { targets, position, marker };
        let reply = send_request(self.router, self.origin, ShardId::TOPOLOGY, &request, timeout).await?;
        self.marker.set(self.marker.get().or(reply.marker));
        Ok(())
    }
}
