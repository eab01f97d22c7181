//! The queries behind a report. All sites are asked at once, so the time does not grow with the number that are down.

use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{Either, join, join_all, join4, select};
use futures_util::lock::Mutex;
use pandofs_client::{BlockingHolder, Client, Credentials, Statistics};
use pandofs_progress::{AuditState, SitePosition, SiteProgress, format_site_name, get_site_progress};
use pandofs_progress::{SITE_QUERY_TIMEOUT, list_active_sites};
use pandofs_server::{NodeStatus, find_slow_nodes, get_node_status};
use pandofs_store::import::list_unimported_sites;
use pandofs_transport::{Layout, NodeId, ShardId, ShardRouter, SiteId, SiteMap};

use crate::blocking_holders::create_holder_reports;
use crate::throughput::{estimate_drain_seconds, sum_throughput};
use crate::{ClusterReport, LagReport, LossReport, NodeReport, NodeState, SiteReport};

/// Long enough to pass over one paused replica. A report takes about twice this time at most.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the query of one node delays that of the next node of its site.
const NODE_QUERY_INTERVAL: Duration = Duration::from_millis(5);

struct SiteAnswers {
    site: SiteId,
    progress: SiteProgress,
    statistics: Option<Statistics>,
    blocking_holders: Option<Vec<BlockingHolder>>,
    map: Rc<SiteMap>,
    /// By node index. `None` for a node that is removed or does not answer.
    statuses: Vec<Option<NodeStatus>>,
}

/// `router` must have the administrator's certificate.
pub async fn collect_report(router: &Rc<ShardRouter>) -> ClusterReport {
    let classify_sites = async {
        let active_sites = list_active_sites(router, SITE_QUERY_TIMEOUT).await;
        (list_unimported_sites(router, &active_sites, SITE_QUERY_TIMEOUT).await, active_sites)
    };
    let classification = &classify_sites.shared();
    let query_unless_excluded = async |site| match select(pin!(query_site(router, site)), classification.clone()).await
    {
        Either::Left((answers, _)) => Some(answers),
        Either::Right(((unimported, active), _)) if unimported.contains(&site) || !active.contains(&site) => None,
        Either::Right((_, query)) => Some(query.await),
    };
    let layout = &router.layout;
    let queries = join_all(layout.list_sites().map(&query_unless_excluded));
    let (answers, (unimported_sites, active_sites)) = join(queries, classification.clone()).await;
    let is_serving = |each: &SiteAnswers| active_sites.contains(&each.site) && !unimported_sites.contains(&each.site);
    let answers = Vec::from_iter(answers.into_iter().flatten().filter(is_serving));
    // The second query excludes a site whose import has ended since the first.
    let has_served = |&site: &SiteId| list_positions(&answers).any(|position| position.merged.get(site) > 0);
    let emptied_sites = Vec::from_iter(unimported_sites.iter().copied().filter(has_served));
    let emptied_sites = list_unimported_sites(router, &emptied_sites, SITE_QUERY_TIMEOUT).await;
    let now = router.runtime.get_wall_time();
    let get_name = |site| layout.get_site_name(site).to_string();
    ClusterReport::new(
        Duration::from_nanos(now).as_secs_f64(),
        answers.iter().map(|each| each.create_report(layout, &answers, &emptied_sites, now)).collect(),
        layout.list_sites().filter(|site| !active_sites.contains(site)).map(get_name).collect(),
        unimported_sites.iter().copied().filter(|site| !emptied_sites.contains(site)).map(get_name).collect(),
    )
}

fn list_positions(sites: &[SiteAnswers]) -> impl Iterator<Item = &SitePosition> {
    sites.iter().filter_map(|each| each.progress.position.as_ref())
}

/// The sites whose retirement any of `sites` has started, and that the site with `position` has not finished.
fn list_unfinished_retirements(sites: &[SiteAnswers], position: &SitePosition) -> BTreeSet<SiteId> {
    let retirements = list_positions(sites).flat_map(|each| each.retirements.iterate());
    retirements.map(|retirement| retirement.site).filter(|&site| position.awaits_retirement(site)).collect()
}

async fn query_site(router: &Rc<ShardRouter>, site: SiteId) -> SiteAnswers {
    let client = Client::new(router.clone(), site, Credentials::ROOT);
    let (progress, statistics, holders, (map, statuses)) = join4(
        get_site_progress(router, site, QUERY_TIMEOUT),
        router.runtime.run_with_timeout(2 * QUERY_TIMEOUT, client.get_statistics()),
        router.runtime.run_with_timeout(2 * QUERY_TIMEOUT, client.list_blocking_holders()),
        query_nodes(router, site),
    )
    .await;
    SiteAnswers {
        site,
        progress,
        statistics: statistics.ok().and_then(Result::ok),
        blocking_holders: holders.ok().and_then(Result::ok),
        map,
        statuses,
    }
}

/// The queries start one after the other: a thousand simultaneous TLS handshakes would all exceed their timeout.
async fn query_nodes(router: &ShardRouter, site: SiteId) -> (Rc<SiteMap>, Vec<Option<NodeStatus>>) {
    let (start_lock, map) = (&Mutex::new(()), router.membership.refresh_map(site).await);
    let query_node = |index| async move {
        let guard = start_lock.lock().await;
        let mut query = pin!(get_node_status(router, NodeId { site, index }, QUERY_TIMEOUT));
        let early_result = router.runtime.run_with_timeout(NODE_QUERY_INTERVAL, &mut query).await;
        drop(guard);
        match early_result {
            Ok(result) => (index, result.ok()),
            Err(_) => (index, query.await.ok()),
        }
    };
    let mut statuses = vec![None; map.nodes.len()];
    for (index, status) in join_all(map.list_members().map(query_node)).await {
        statuses[usize::from(index)] = status;
    }
    (map, statuses)
}

impl SiteAnswers {
    /// `sites` includes this one. `now` is in nanoseconds since the Unix epoch.
    fn create_report(&self, layout: &Layout, sites: &[Self], emptied_sites: &[SiteId], now: u64) -> SiteReport {
        let get_name = |site| layout.get_site_name(site).to_string();
        let peers = Vec::from_iter(sites.iter().filter(|other| other.site != self.site));
        let holders = Vec::from_iter(peers.iter().copied().filter(|peer| self.can_measure_lag(peer, sites)));
        let create_lag_report = |peer: &&Self| {
            let lag = self.progress.lag.iter().flatten().find(|lag| lag.to == peer.site);
            let lag = lag.filter(|_| holders.iter().any(|holder| holder.site == peer.site));
            let (data_bytes, bytes_per_second) =
                (lag.map(|lag| lag.data_bytes), sum_throughput(&peer.statuses, self.site));
            LagReport {
                to: get_name(peer.site),
                metadata_seconds: lag.map(|lag| lag.metadata_age.as_secs_f64()),
                complete_seconds: lag.map(|lag| lag.complete_age.as_secs_f64()),
                data_seconds: lag.map(|lag| lag.data_age.as_secs_f64()),
                data_bytes,
                bytes_per_second,
                drain_seconds: estimate_drain_seconds(data_bytes, bytes_per_second),
            }
        };
        let list_names = |get_sites: fn(&SitePosition) -> &Vec<SiteId>| {
            let listed = get_sites(self.progress.position.as_ref()?);
            Some(sites.iter().map(|each| each.site).filter(|site| listed.contains(site)).map(get_name).collect())
        };
        let lag = Vec::from_iter(peers.iter().map(create_lag_report));
        let slow_nodes = find_slow_nodes(&self.statuses);
        let create_node_report = |index| self.create_node_report(index, slow_nodes.contains(&index), sites);
        let nodes = Vec::from_iter(self.map.list_members().map(create_node_report));
        let unavailable_shards = self.progress.unavailable_shards.clone();
        let is_degraded = |shard: &ShardId| !unavailable_shards.contains(shard) && !self.has_all_voters(*shard);
        let (position, site_names) = (self.progress.position.as_ref(), layout.list_site_names());
        let is_importing = layout.is_added_site(self.site)
            && position.is_some_and(|position| position.complete.iterate().all(|(_, timestamp)| timestamp == 0));
        let unfinished_retirements = position.map(|position| {
            let mut origins = list_unfinished_retirements(sites, position);
            // The complete position of an importing site is empty, which says nothing about a retirement.
            origins.retain(|&origin| {
                !is_importing || !position.retirements.is_recovered(origin, position.merged.get(origin))
            });
            origins
        });
        SiteReport {
            name: get_name(self.site),
            healthy: unavailable_shards.is_empty() && nodes.iter().all(|node| node.state == NodeState::Up),
            tombstone_count: self.statistics.map(|statistics| statistics.tombstone_count),
            file_count: self.statistics.map(|statistics| statistics.file_count),
            directory_count: self.statistics.map(|statistics| statistics.directory_count),
            potential_loss: find_smallest_lag(&lag).or_else(|| self.estimate_loss(&holders, now)),
            lag,
            awaited_nodes: self.list_awaited_nodes(),
            degraded_shards: layout.list_shards().filter(is_degraded).collect(),
            rack_dependent_shard_count: self.map.count_rack_dependent_shards(),
            unavailable_shards,
            silent_sites: list_names(|position| &position.silent_sites),
            blocking_sites: list_names(|position| &position.blocking_sites),
            awaited_sites: list_names(|position| &position.awaited_sites),
            snapshot_bytes: self.progress.position.as_ref().and_then(|each| Some(each.retained_bytes?.snapshot_bytes)),
            recovery_bytes: self.progress.position.as_ref().and_then(|each| Some(each.retained_bytes?.recovery_bytes)),
            damaged_file_count: self.progress.position.as_ref().map(|position| position.damaged_file_count),
            is_audit_due: position.is_some_and(|position| position.audit_state == AuditState::Due),
            job_failure: self.progress.position.as_ref().and_then(|position| position.job_failure.clone()),
            restored_sites: list_names(|position| &position.restored_sites),
            emptied_sites: emptied_sites.iter().copied().map(get_name).collect(),
            unfinished_retirements: unfinished_retirements
                .map(|sites| sites.into_iter().map(|site| format_site_name(&site_names, site)).collect()),
            is_importing,
            has_unlisted_peer: position.is_some_and(|position| position.check_layout(self.site, layout).is_err()),
            blocking_holders: self.blocking_holders.clone().map(create_holder_reports),
            nodes,
        }
    }

    /// Whether this site's log covers all that `peer` can lack of it. It covers neither the history that a restored site has
    /// lost, nor what this site holds for a retired one.
    fn can_measure_lag(&self, peer: &Self, sites: &[Self]) -> bool {
        let is_refused = |position: &SitePosition| {
            position.restored_sites.contains(&peer.site) || position.retirements.get(peer.site).is_some()
        };
        let last_heard = self.progress.peer_positions.get(peer.site.to_index()).filter(|each| each.site_count > 0);
        let position = peer.progress.position.as_ref().or(last_heard);
        !list_positions(sites).any(is_refused)
            && position.is_none_or(|position| list_unfinished_retirements(sites, position).is_empty())
    }

    /// The time since the newest timestamp of this site that any peer has settled.
    fn estimate_loss(&self, peers: &[&Self], now: u64) -> Option<LossReport> {
        let positions = peers.iter().filter_map(|peer| peer.progress.position.as_ref());
        let newest =
            positions.clone().map(|position| position.settled.get(self.site)).max().filter(|&time| time > 0)?;
        // The timestamp is too late if a clock was ahead.
        let silence_time = positions.filter_map(|position| position.silence_times.get(self.site.to_index())).min();
        let age = Duration::from_nanos(now.checked_sub(newest)?).max(silence_time.copied().unwrap_or_default());
        Some(LossReport { seconds: age.as_secs_f64(), bytes: None })
    }

    /// Omits the replicas that wait for two nodes, which have no quorum in any case.
    fn list_awaited_nodes(&self) -> Vec<String> {
        let groups = self.statuses.iter().flatten().flat_map(|status| &status.consensus.groups);
        let waiting = groups
            .filter(|group| group.awaited_nodes.len() == 1 && self.progress.unavailable_shards.contains(&group.shard));
        let indexes = BTreeSet::from_iter(waiting.map(|group| group.awaited_nodes[0]));
        indexes.into_iter().filter_map(|index| Some(self.map.find_node(index)?.name.clone())).collect()
    }

    fn has_all_voters(&self, shard: ShardId) -> bool {
        self.map.get_placement(shard).list_voters().into_iter().all(|index| {
            let consensus = self.statuses[usize::from(index)].as_ref().map(|status| &status.consensus);
            let groups = consensus.filter(|consensus| consensus.failure.is_none()).map(|consensus| &consensus.groups);
            groups.into_iter().flatten().any(|group| group.shard == shard && group.is_voter)
                && !self.is_lagging(index, |lagging_shard| lagging_shard == shard)
        })
    }

    /// Whether a leader reports that node `index` would delay the commits of a shard that `is_included` selects.
    fn is_lagging(&self, index: u16, is_included: impl Fn(ShardId) -> bool) -> bool {
        let mut groups = self.statuses.iter().flatten().flat_map(|status| &status.consensus.groups);
        groups.any(|group| is_included(group.shard) && group.lagging_nodes.contains(&index))
    }

    /// The name of `node`, if it belongs to this site and answers.
    fn find_answering_node(&self, node: NodeId) -> Option<String> {
        self.statuses.get(usize::from(node.index))?.as_ref().filter(|_| node.site == self.site)?;
        Some(self.map.find_node(node.index)?.name.clone())
    }

    fn create_node_report(&self, index: u16, is_slow: bool, sites: &[Self]) -> NodeReport {
        let (record, status) = (&self.map.nodes[usize::from(index)], self.statuses[usize::from(index)].as_ref());
        let has_rank = |shard: ShardId| {
            self.map.placements.get(shard.to_index()).is_some_and(|placement| placement.list_voters().contains(&index))
        };
        let disk_health = status.map(|status| status.disk_health.clone());
        let state = match status.map(|status| &status.consensus) {
            None => NodeState::Unreachable,
            Some(consensus) if consensus.failure.is_some() => NodeState::Failed,
            _ if disk_health.as_ref().is_some_and(|health| !health.failures.is_empty()) => NodeState::DiskFailing,
            Some(consensus) if consensus.is_disk_full => NodeState::DiskFull,
            Some(consensus) if consensus.groups.iter().any(|group| !group.is_voter && has_rank(group.shard)) => {
                NodeState::CatchingUp
            }
            Some(_) if self.is_lagging(index, |_| true) => NodeState::CatchingUp,
            Some(_) => NodeState::Up,
        };
        let find_name = |&node: &NodeId| sites.iter().find_map(|site| site.find_answering_node(node));
        let site_count = self.progress.position.as_ref().map_or(0, |position| usize::from(position.site_count));
        NodeReport {
            name: record.name.clone(),
            state,
            membership: record.state,
            unreachable_nodes: status
                .iter()
                .flat_map(|status| &status.unreachable_nodes)
                .filter_map(find_name)
                .collect(),
            has_outdated_cluster_file: status.is_some_and(|status| status.site_count < site_count),
            is_slow,
            rack: record.rack.clone(),
            replica_count: self.map.count_replicas(index),
            data: status.and_then(|status| status.chunks),
            disk: status.and_then(|status| status.disk_usage),
            disk_health,
            certificate_expires_at: status.and_then(|status| status.certificate_expires_at),
            status: status.cloned(),
        }
    }
}

/// A write survives its site if any one other site holds it.
pub(crate) fn find_smallest_lag(lag: &[LagReport]) -> Option<LossReport> {
    let losses = lag.iter().filter_map(|lag| Some(LossReport { seconds: lag.data_seconds?, bytes: lag.data_bytes }));
    losses.min_by(|first, second| first.seconds.total_cmp(&second.seconds))
}
