//! A shard's answer to a request for replication progress.

use std::time::Duration;

use pandofs_progress::{Lag, ProgressReply, ProgressRequest, SitePosition};
use pandofs_storage::ScanLimit;
use pandofs_transport::{ShardId, SiteId};

use super::Replication;
use super::commit_times::MIN_CLOCK_STEP;
use super::recovery::describe_points;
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
        if matches!(request, ProgressRequest::AwaitDerivedOperations) {
            return self.report_derived_operations(leader).await;
        }
        if !matches!(request, ProgressRequest::GetBacklog(_)) && leader.shard != ShardId::TOPOLOGY {
            return Err(StoreError::InvalidRequest);
        }
        leader.confirm_leadership().await?;
        if let ProgressRequest::AwaitPosition { targets, position, marker } = &request {
            let targets = Vec::from_iter(self.shards.list_peer_sites().filter(|peer| targets.contains(peer)));
            let now = leader.runtime.get_monotonic_time();
            let marker = self.gossip.borrow_mut().origin_tracker.renew_call(&targets, *position, *marker, now);
            return Ok(ProgressReply { marker, ..ProgressReply::default() });
        }
        if let ProgressRequest::GetRecoveryWindow(origin) = request {
            let window = self.shards.load_recovery_points().get(&origin).map(|points| points.get_window());
            return Ok(ProgressReply { window, ..ProgressReply::default() });
        }
        let ProgressRequest::GetBacklog(positions) = request else {
            let site_names = self.shards.router.layout.list_site_names();
            return Ok(ProgressReply { positions: self.list_positions(), site_names, ..ProgressReply::default() });
        };
        leader.wait_for_transactions(leader.list_prepared()).await?;
        let last_operation = self.shards.get_replica(leader.shard).borrow().marks.operation;
        let peers = self.shards.router.layout.list_sites().zip(&positions).filter(|&(to, _)| to != self.shards.site);
        // The log measures nothing that was trimmed before a site was added, and that the site has yet to fetch.
        let last_trimmed =
            self.shards.get_replica(leader.shard).borrow().state.last_trimmed_items.get(self.shards.site);
        // A restore can take any site back as well. The last position of a silent site can instead be outdated.
        let has_regressed = |to, position: &SitePosition| {
            leader.streams.directive.borrow().stable.get(self.shards.site) < last_trimmed
                && position.site_count > 0
                && positions.get(self.shards.site.to_index()).is_some_and(|own| !own.silent_sites.contains(&to))
        };
        let peers = peers.filter(|&(to, position)| {
            position.settled.get(self.shards.site) >= last_trimmed.min(last_operation)
                || !self.shards.router.layout.is_added_site(to) && !has_regressed(to, position)
        });
        let knows_downtime = self.knows_downtime(leader, &positions);
        let lag = peers.filter_map(|(to, position)| {
            let [merged, complete, settled] =
                [&position.merged, &position.complete, &position.settled].map(|each| each.get(self.shards.site));
            let measure_age = |after| self.measure_age(leader, after, last_operation, knows_downtime);
            Some(Lag {
                to,
                metadata_age: measure_age(merged)?,
                complete_age: measure_age(complete)?,
                data_age: measure_age(settled)?,
                data_bytes: if settled < last_operation { sum_volumes(leader, settled).byte_count } else { 0 },
            })
        });
        Ok(ProgressReply { last_operation, lag: lag.collect(), ..ProgressReply::default() })
    }

    async fn report_derived_operations(&self, leader: &Leader) -> Result<ProgressReply, StoreError> {
        leader.wait_for_transactions(leader.list_prepared()).await?;
        let upper_bound = self.shards.get_application().wait_for_derived_operations(leader.shard).await;
        leader.confirm_leadership().await?;
        leader.wait_for_transactions(leader.list_prepared()).await?;
        let last_operation = self.shards.get_replica(leader.shard).borrow().marks.operation.min(upper_bound);
        Ok(ProgressReply { last_operation, ..ProgressReply::default() })
    }

    /// The own report is empty or outdated until a new leader has polled, so what is stored replaces those parts of it.
    fn list_positions(&self) -> Vec<SitePosition> {
        let mut positions =
            Vec::from_iter(self.gossip.borrow().iterate_positions().map(|(_, position)| position.clone()));
        positions.resize(self.shards.router.layout.sites.len(), SitePosition::default());
        let (own, state) = (&mut positions[self.shards.site.to_index()], self.shards.load_merge_state());
        own.complete.raise_all(&state.complete);
        (own.merged, own.retirements, own.site_count) = (state.merged, state.retirements, state.site_count);
        own.restored_sites
            .extend(self.shards.find_rolled_back_site().filter(|site| !own.restored_sites.contains(site)));
        describe_points(own, &self.shards.load_recovery_points());
        (own.damaged_file_count, own.audit_state) =
            (self.shards.load_damage().subject_count, self.get_audit_state(&self.shards));
        own.retained_bytes = self.retained_bytes.get();
        own.silence_times = self.gossip.borrow().list_silence_times(self.shards.router.runtime.get_monotonic_time());
        positions
    }

    /// Whether this site's timestamps include the time for which all its nodes were down. One peer is no evidence, because it can have
    /// restarted too. Reports are only in memory, so that of an absent site comes from a peer that has kept running.
    fn knows_downtime(&self, leader: &Leader, positions: &[SitePosition]) -> bool {
        let Some(own) = positions.get(self.shards.site.to_index()) else { return false };
        let has_report = |peer: SiteId| positions.get(peer.to_index()).is_some_and(|each| each.site_count > 0);
        self.is_verified()
            || leader.streams.directive.borrow().is_verified
            || self.shards.list_peer_sites().filter(|&peer| own.retirements.get(peer).is_none()).all(has_report)
    }

    /// The age of the first operation in `(after, through]`. It is zero only if there is none. Unless the site `knows_downtime`, that of
    /// an operation from before a restart of all nodes is unknown: their wall clocks can have omitted the downtime.
    fn measure_age(&self, leader: &Leader, mut after: u64, through: u64, knows_downtime: bool) -> Option<Duration> {
        while after < through {
            let segment = read_segment(&leader.table, self.shards.site, after, through, 4096);
            if let Some(item) = segment.items.iter().find(|item| !item.is_merge_record) {
                if !knows_downtime && item.timestamp <= leader.inherited_operation {
                    return None;
                }
                let (times, now) =
                    (self.commit_times[leader.shard.to_index()].borrow(), leader.runtime.get_monotonic_time());
                let timestamp = self.shards.router.clock.generate_timestamp();
                let wall_time = leader.runtime.get_wall_time();
                let clock_lead = sum_volumes(leader, after).clock_lead.max(timestamp.saturating_sub(wall_time));
                let written_at = item.timestamp.saturating_sub(clock_lead);
                let mut age = timestamp.saturating_sub(written_at);
                // The lead is exact only if the clock was not set back while the replicas were down.
                if times.has_earlier_sample(item.timestamp) {
                    let max_age = (wall_time + MIN_CLOCK_STEP.as_nanos() as u64).saturating_sub(written_at);
                    age = age.min(max_age).max(timestamp.saturating_sub(item.timestamp));
                }
                let age = times.correct_age(Duration::from_nanos(age), item.timestamp, now, leader.started_at);
                return Some(age.max(Duration::from_millis(1)));
            }
            after = segment.through;
        }
        Some(Duration::ZERO)
    }
}

fn sum_volumes(leader: &Leader, after: u64) -> Volume {
    let range = Series::Volumes.get_range(get_volume_interval(after), u64::MAX);
    let rows = leader.table.scan(&range, ScanLimit::UNLIMITED);
    rows.iter().map(|(_, value)| decode_stored(value)).fold(Volume::default(), Volume::add)
}
