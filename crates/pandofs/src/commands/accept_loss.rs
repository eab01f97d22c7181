//! `pandofs node accept-loss`.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use futures_util::future::join_all;
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_server::{AcceptedLoss, accept_loss, get_node_status};
use pandofs_transport::Service;

use super::node::check_cluster_file;
use crate::arguments::ClusterArgument;
use crate::output::print_line;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const LEADER_TIMEOUT: Duration = Duration::from_secs(10);
/// A mount refuses calls at once until its own probe has found the leader.
const CLIENT_RECOVERY_TIME: Duration = Duration::from_millis(500);

/// Let the shards that wait for a node continue without it, at the risk of losing writes
///
/// A restarted replica waits for one that is down, because its disk could be old. If neither other disk was emptied or
/// restored from a copy, nothing is lost. Otherwise, the writes that only the named node has are lost permanently: if it
/// returns, it discards these shards and copies them again.
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs node accept-loss --cluster /etc/pandofs austin-2")]
pub struct AcceptLossCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The node for which `pandofs status` says that others wait
    name: String,
}

impl AcceptLossCommand {
    pub fn run(self) -> Result<()> {
        let (cluster, name) = (self.cluster.load()?, self.name);
        let lost = cluster.find_node(&name)?;
        check_cluster_file(&cluster, cluster.get_layout().get_site_name(lost.site))?;
        run_with_router(&cluster, Identity::Administrator, async |router| {
            let is_answering = get_node_status(&router, lost, CALL_TIMEOUT).await.is_ok();
            ensure!(!is_answering, "{name} answers; repair its network, or stop it first if its data is lost");
            let AcceptedLoss { shards, silent_nodes } = accept_loss(&router, lost, CALL_TIMEOUT).await;
            if !shards.is_empty() {
                print_line(format_args!("Shards that continue without {name}: {}.", shards.len()))?;
            }
            let map = router.membership.get_map(lost.site);
            let silent_names =
                Vec::from_iter(silent_nodes.iter().map(|node| &*map.nodes[usize::from(node.index)].name));
            ensure!(
                silent_names.is_empty(),
                "no answer from {}; a shard needs both of its other nodes",
                silent_names.join(", ")
            );
            ensure!(!shards.is_empty(), "no shard waits for {name}");
            let find_leader = |&shard| {
                router.call_with_retries::<_, ()>(
                    lost.site,
                    shard,
                    Service::Leadership,
                    &(),
                    CALL_TIMEOUT,
                    LEADER_TIMEOUT,
                )
            };
            let missing_count =
                join_all(shards.iter().map(find_leader)).await.into_iter().filter(Result::is_err).count();
            if missing_count > 0 {
                print_line(format_args!("Shards that have no leader yet: {missing_count}. See `pandofs status`."))?;
            }
            router.runtime.sleep(CLIENT_RECOVERY_TIME).await;
            Ok(())
        })?
    }
}
