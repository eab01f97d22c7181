//! The topology leader's side of the retirement of a lost site.

use pandofs_progress::{RetireRequest, Retirement};

use super::Replication;
use crate::StoreError;

impl Replication {
    pub(crate) fn request_retirement(&self, request: RetireRequest) -> Result<Option<Retirement>, StoreError> {
        if !self.shards.list_peer_sites().any(|peer| peer == request.site) {
            return Err(StoreError::InvalidRequest);
        }
        let state = self.shards.load_merge_state();
        let mut requested = state.retirements.clone();
        requested.apply_request(request, state.merged.get(request.site));
        if requested == state.retirements {
            return Ok(requested.get(request.site));
        }
        self.retire_request.set(Some(request));
        Ok(None)
    }
}
