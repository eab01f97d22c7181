//! Completes a change of access of a file that has more detached conflict copies than one transaction changes.

use pandofs_crdt::Call::PassOnAccess;
use pandofs_crdt::MAX_INHERITING_COPY_COUNT;
use pandofs_protocol::{Call, Response, is_directory_inode};
use pandofs_store::StoreError;
use pandofs_transport::ShardId;

use crate::file::load_partial_record;
use crate::service::NamespaceService;

impl NamespaceService {
    /// Follows the successful `call`. After an error the client repeats its request, which then runs only this part.
    pub async fn pass_on_access(&self, shard: ShardId, call: &Call) -> Result<(), StoreError> {
        let &Call::SetAttributes { inode, ref changes, .. } = call else { return Ok(()) };
        if is_directory_inode(inode) || changes.mode.is_none() && changes.uid.is_none() && changes.gid.is_none() {
            return Ok(());
        }
        let Ok(Some(record)) = load_partial_record(inode, &mut &self.state.get_table(shard)) else { return Ok(()) };
        let copies = record.attributes.ownership.get_detached_copies();
        // Copies that were detached since `call` have moved others only to later batches.
        for copies in copies.chunks(MAX_INHERITING_COPY_COUNT).skip(1) {
            match Box::pin(self.run_internal_call(shard, &PassOnAccess { inode, copies: copies.to_vec() })).await {
                Ok(Response::Reply(_)) => {}
                _ => return Err(StoreError::OutcomeUnknown),
            }
        }
        Ok(())
    }
}
