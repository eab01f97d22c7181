//! A shard's answer to a request for replication progress.

use std::time::Duration;

use pandofs_progress::{Lag, ProgressReply, ProgressRequest};
use pandofs_storage::ScanLimit;

use super::Replication;
use crate::StoreError;
use crate::replication::log::read_segment;
use crate::shard::leader::Leader;
use crate::shard::rows::{Series, Volume, decode_stored, get_volume_interval};

impl Replication {
    pub(crate) async fn report_progress(
        &self,
        leader: &Leader,
        request: ProgressRequest,
    ) -> Result<ProgressReply, StoreError> {
        leader.confirm_leadership().await?;
        let ProgressRequest::GetBacklog(positions) = request else {
            return Ok(ProgressReply { positions: self.gossip.borrow().list_positions(), ..ProgressReply::default() });
        };
        leader.wait_for_transactions(leader.list_prepared()).await?;
        let last_operation = self.shards.get_replica(leader.shard).borrow().marks.operation;
        let peers = self.shards.router.layout.list_sites().zip(&positions).filter(|&(to, _)| to != self.shards.site);
        let lag = peers.map(|(to, position)| {
            let (merged, complete) = (position.merged.get(self.shards.site), position.complete.get(self.shards.site));
            Lag {
                to,
                metadata_age: self.measure_age(leader, merged, last_operation),
                data_age: self.measure_age(leader, complete, last_operation),
                data_bytes: if complete < last_operation { sum_volumes(leader, complete).byte_count } else { 0 },
            }
        });
        Ok(ProgressReply { positions: Vec::new(), last_operation, lag: lag.collect() })
    }

    /// The age of the first operation in `(after, through]`. It is zero only if there is none.
    fn measure_age(&self, leader: &Leader, mut after: u64, through: u64) -> Duration {
        while after < through {
            let segment = read_segment(&leader.table, self.shards.site, after, through, 4096);
            if let Some(item) = segment.items.iter().find(|item| !item.is_merge_record) {
                let written_at = item.timestamp.saturating_sub(sum_volumes(leader, after).clock_lead);
                let age = self.shards.router.clock.generate_timestamp().saturating_sub(written_at);
                return Duration::from_nanos(age).max(Duration::from_millis(1));
            }
            after = segment.through;
        }
        Duration::ZERO
    }
}

fn sum_volumes(leader: &Leader, after: u64) -> Volume {
    let range = Series::Volumes.get_range(get_volume_interval(after), u64::MAX);
    let rows = leader.table.scan(&range, ScanLimit::UNLIMITED);
    rows.iter().map(|(_, value)| decode_stored(value)).fold(Volume::default(), Volume::add)
}
