//! The work that the nodes of one site do for each call and for each merge, while any load runs.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::future::try_join_all;
use pandofs_cluster_config::ClusterDirectory;
use pandofs_runtime::codec::decode;
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_transport::{NodeId, Service, ShardRouter, SiteId};
use serde::Serialize;

const TIMEOUT: Duration = Duration::from_secs(10);

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

type Counters = BTreeMap<String, u64>;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Cost {
    pub name: String,
    /// Over all nodes of the site.
    pub per_second: f64,
    pub per_second_on_busiest_node: f64,
    /// For each of the site's own calls. `None` if there was none.
    pub per_call: Option<f64>,
    pub per_merge: Option<f64>,
}

/// The totals of one node since its start.
#[derive(Serialize)]
pub struct CounterSample {
    pub node: String,
    pub unix_seconds: f64,
    pub counters: Counters,
}

/// Passes a sample of each node of the cluster to `consume` twice a second. A node that does not answer has no sample.
pub fn sample_counters(
    cluster: &ClusterDirectory,
    duration: Duration,
    consume: impl Fn(CounterSample) -> Result<()>,
) -> Result<()> {
    run_with_router(cluster, Identity::Administrator, async |router| {
        let end = router.runtime.get_monotonic_time() + duration;
        let sample_node = async |node| {
            while router.runtime.get_monotonic_time() < end {
                if let Ok(counters) = read_counters(cluster, &router, node).await {
                    let unix_seconds = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64();
                    consume(CounterSample { node: cluster.get_node_name(node).to_string(), unix_seconds, counters })?;
                }
                router.runtime.sleep(SAMPLE_INTERVAL).await;
            }
            Ok(())
        };
        try_join_all(cluster.get_config().list_nodes().map(|(node, _)| sample_node(node))).await.map(drop)
    })?
}

/// Fails unless every node of `site` in the cluster file answers.
pub fn measure_costs(cluster: &ClusterDirectory, site: SiteId, duration: Duration) -> Result<Vec<Cost>> {
    let nodes =
        Vec::from_iter(cluster.get_config().list_nodes().map(|(node, _)| node).filter(|node| node.site == site));
    run_with_router(cluster, Identity::Administrator, async |router| {
        let read_all = || try_join_all(nodes.iter().map(|&node| read_counters(cluster, &router, node)));
        // The first requests also open the connections.
        read_all().await?;
        let (start, before) = (router.runtime.get_monotonic_time(), read_all().await?);
        router.runtime.sleep(duration).await;
        let elapsed_time = router.runtime.get_monotonic_time() - start;
        Ok(compute_costs(&before, &read_all().await?, elapsed_time))
    })?
}

async fn read_counters(cluster: &ClusterDirectory, router: &ShardRouter, node: NodeId) -> Result<Counters> {
    let reply = router.network.call(node.into(), Service::Counters, Bytes::new(), TIMEOUT).await;
    Ok(decode(&reply.with_context(|| format!("cannot read the counters of {}", cluster.get_node_name(node)))?)?)
}

/// `before` and `after` have one element per node.
fn compute_costs(before: &[Counters], after: &[Counters], duration: Duration) -> Vec<Cost> {
    let mut increases = BTreeMap::<&str, Vec<u64>>::new();
    for (before, after) in before.iter().zip(after) {
        for (name, value) in after {
            increases.entry(name).or_default().push(value.saturating_sub(before.get(name).copied().unwrap_or(0)));
        }
    }
    let get_total = |name| increases.get(name).map_or(0, |values| values.iter().sum()) as f64;
    let divide = |name, divisor| (get_total(divisor) > 0.0).then(|| get_total(name) / get_total(divisor));
    let create_cost = |(&name, values): (_, &Vec<u64>)| Cost {
        name: String::from(name),
        per_second: get_total(name) / duration.as_secs_f64(),
        per_second_on_busiest_node: values.iter().copied().max().unwrap_or(0) as f64 / duration.as_secs_f64(),
        per_call: divide(name, "calls"),
        per_merge: divide(name, "merges"),
    };
    increases.iter().map(create_cost).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn increases_are_summed_over_nodes_and_divided_by_calls() {
        let create_counters = |calls, writes| Counters::from([("calls".into(), calls), ("log.writes".into(), writes)]);
        let (before, after) =
            ([create_counters(10, 5), Counters::new()], [create_counters(20, 9), create_counters(6, 4)]);
        let expected = Cost {
            name: "log.writes".into(),
            per_second: 4.0,
            per_second_on_busiest_node: 2.0,
            per_call: Some(0.5),
            per_merge: None,
        };
        assert_eq!(compute_costs(&before, &after, Duration::from_secs(2))[1], expected);
    }
}
