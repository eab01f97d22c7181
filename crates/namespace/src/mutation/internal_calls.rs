//! Calls that a node makes by itself. None has a visible effect at its site, so none checks permissions.

use pandofs_crdt::Call;
use pandofs_protocol::{Credentials, Reply, RequestId, Response};
use pandofs_store::StoreError;
use pandofs_transport::{Role, ShardId};

use super::{CallResult, Mutation};
use crate::permissions::User;
use crate::service::NamespaceService;

impl NamespaceService {
    /// This node must lead `shard`.
    pub async fn run_internal_call(&self, shard: ShardId, call: &Call) -> Result<Response, StoreError> {
        self.run_internal_mutation(shard, |mutation| mutation.execute_call(call).map(drop)).await
    }

    pub(super) async fn run_internal_mutation(
        &self,
        shard: ShardId,
        run: impl Fn(&mut Mutation) -> CallResult<()>,
    ) -> Result<Response, StoreError> {
        let (router, user) = (&self.store.router, User::new(Credentials::ROOT, Role::Administrator));
        let (client, started_at) = (router.runtime.generate_random(), router.clock.generate_timestamp());
        let request_id = RequestId { client, slot: 0, sequence: 1, shard, started_at };
        Ok(self
            .attempt_mutation(shard, &user, request_id, &mut Default::default(), |mutation| {
                run(mutation).map(|()| Reply::Done)
            })
            .await?
            .0)
    }
}
