//! The topology leader's side of the retirement of a lost site.

use pandofs_progress::{RetireRequest, Retirement};
use pandofs_types::{ShardId, SiteId};

use crate::{Store, StoreError};

impl Store {
    pub(crate) fn request_retirement(&self, request: RetireRequest) -> Result<Option<Retirement>, StoreError> {
        if !self.list_peer_sites().any(|peer| peer == request.site) {
            return Err(StoreError::InvalidRequest);
        }
        self.retire_request.set(Some(request));
        Ok(self.load_merge_state().retirements.get(request.site))
    }

    /// Whether the final cut of `origin` is agreed, as far as this node's leader of `shard` has heard.
    pub fn is_retired(&self, shard: ShardId, origin: SiteId) -> bool {
        let leader = self.get_leader(shard);
        leader.is_ok_and(|leader| leader.streams.directive.borrow().retirements.get_final_cut(origin).is_some())
    }
}
