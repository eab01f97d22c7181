//! The topology leader's side of the retirement of a lost site.

use pandofs_progress::{RetireRequest, Retirement};

use super::Replication;
use crate::StoreError;

impl Replication {
    pub(crate) fn request_retirement(&self, request: RetireRequest) -> Result<Option<Retirement>, StoreError> {
        if !self.shards.list_peer_sites().any(|peer| peer == request.site) {
            return Err(StoreError::InvalidRequest);
        }
        self.retire_request.set(Some(request));
        Ok(self.shards.load_merge_state().retirements.get(request.site))
    }
}
