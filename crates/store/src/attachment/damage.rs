//! What a site knows about attachments of which it has lost all replicas.

use std::time::Duration;

use pandofs_progress::AuditState;
use pandofs_transport::{ShardId, SiteId};
use serde::{Deserialize, Serialize};

use super::Attachments;
use crate::StoreError;
use crate::replication::Replication;
use crate::shard::Shards;
use crate::shard::command::Command;
use crate::shard::rows::{DAMAGE_KEY, load_or_default};

/// The result of the last audit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Damage {
    pub subject_count: u64,
    /// Those of the first subjects.
    pub subject_ids: Vec<u64>,
}

/// Whether the stored [`Damage`] can be outdated, as of the topology leader's last poll of its nodes.
#[derive(Default)]
pub(crate) struct AuditValidity {
    /// `None` if the application runs no audits.
    leadership_start: Option<Duration>,
    is_loss_suspected: bool,
    /// The audit has omitted versions of these origins beyond these positions, which can have arrived before the loss.
    limits: Vec<(SiteId, u64)>,
}

impl Shards {
    pub(crate) fn load_damage(&self) -> Damage {
        load_or_default(&self.get_replica(ShardId::TOPOLOGY).borrow().table, DAMAGE_KEY)
    }
}

impl Replication {
    pub(crate) fn get_audit_state(&self, shards: &Shards) -> AuditState {
        let validity = self.audit_validity.borrow();
        let is_exceeded = |&(origin, limit): &(_, u64)| shards.load_merge_state().complete.get(origin) > limit;
        if validity.leadership_start.is_some_and(|start| Some(start) != shards.get_leadership_start(ShardId::TOPOLOGY))
        {
            AuditState::Unknown
        } else if validity.is_loss_suspected || validity.limits.iter().any(is_exceeded) {
            AuditState::Due
        } else {
            AuditState::Current
        }
    }
}

impl Attachments {
    /// This node must lead the topology shard.
    pub async fn store_damage(&self, damage: Damage) -> Result<(), StoreError> {
        let shards = &self.get_store().shards;
        let leader = shards.get_leader(ShardId::TOPOLOGY)?;
        leader.confirm_leadership().await?;
        if damage == shards.load_damage() { Ok(()) } else { leader.propose(Command::StoreDamage(damage)).await }
    }

    /// The arguments hold for the term as topology leader that began at `leadership_start`. An audit is also due once the
    /// complete position of an origin exceeds its entry in `limits`. Returns whether one is due.
    pub fn update_audit_state(
        &self,
        leadership_start: Duration,
        is_loss_suspected: bool,
        limits: Vec<(SiteId, u64)>,
    ) -> bool {
        let (store, leadership_start) = (self.get_store(), Some(leadership_start));
        store.replication.audit_validity.replace(AuditValidity { leadership_start, is_loss_suspected, limits });
        store.replication.get_audit_state(&store.shards) == AuditState::Due
    }
}
