//! Rolls back the handovers that this site has started, and whose command has stopped renewing them.

use std::rc::Rc;
use std::time::Duration;

use pandofs_protocol::{Call, Credentials, FilesetCall, FilesetId, HANDOVER_LEASE, RequestId, Response};
use pandofs_transport::{Role, ShardId};

use crate::permissions::User;
use crate::service::NamespaceService;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl NamespaceService {
    /// The leases are only in the memory of the topology leader. A new leader starts them again.
    pub fn renew_handover(&self, fileset: FilesetId) {
        self.state.handover_renewals.borrow_mut().insert(fileset, self.store.router.runtime.get_monotonic_time());
    }

    pub async fn cancel_abandoned_handovers(self: Rc<Self>) {
        let (router, shard) = (&self.store.router, ShardId::TOPOLOGY);
        loop {
            router.runtime.sleep(CHECK_INTERVAL).await;
            let Some(leadership_start) = self.store.shards.get_leadership_start(shard) else { continue };
            let policies = self.state.list_policy_filesets(shard).into_iter();
            for policy in Vec::from_iter(policies.filter_map(|fileset| self.state.find_policy(shard, fileset))) {
                let (fileset, now) = (policy.fileset, router.runtime.get_monotonic_time());
                let own_change = policy.writer_changed_at.filter(|version| version.origin == self.store.site);
                let Some(started_at) = own_change.filter(|_| policy.find_previous_writer().is_some()) else { continue };
                let renewed_at = self.state.handover_renewals.borrow().get(&fileset).copied().unwrap_or_default();
                if now < renewed_at.max(leadership_start) + HANDOVER_LEASE {
                    continue;
                }
                let (client, time) = (router.runtime.generate_random(), router.clock.generate_timestamp());
                let request_id = RequestId { client, slot: 0, sequence: 1, shard, started_at: time };
                let (user, call) = (
                    User::new(Credentials::ROOT, Role::Administrator),
                    FilesetCall::CancelHandover { fileset, started_at },
                );
                if let Ok(Response::Reply(_)) =
                    self.serve_mutation(shard, &user, request_id, &Call::Fileset(call), None, None).await
                {
                    tracing::warn!(?fileset, "the command of a handover has stopped, so the previous writer remains");
                }
                self.renew_handover(fileset);
            }
        }
    }
}
