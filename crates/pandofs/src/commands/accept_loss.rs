//! `pandofs node accept-loss`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use futures_util::future::join_all;
use pandofs_runtime::codec::{decode, encode};
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_server::get_node_status;
use pandofs_transport::{LoopAddress, NodeId, Service, ShardId};

use crate::arguments::ClusterArgument;
use crate::output::print_line;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Let the shards that wait for a node continue without it, at the risk of losing writes
///
/// Two restarted replicas wait for the third, because one of them could have an old disk. If neither disk was emptied or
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
        run_with_router(&cluster, Identity::Administrator, async |router| {
            let is_answering = get_node_status(&router, lost, CALL_TIMEOUT).await.is_ok();
            ensure!(!is_answering, "{name} answers; repair its network, or stop it first if its data is lost");
            let map = router.membership.refresh_map(lost.site).await;
            let shards =
                router.layout.list_shards().filter(|&shard| map.get_placement(shard).find_rank(lost.index).is_some());
            let addresses = BTreeSet::from_iter(shards.flat_map(|shard| {
                let (layout, indexes) = (&router.layout, map.get_placement(shard).list_voters().into_iter());
                indexes
                    .filter(|&index| index != lost.index)
                    .map(move |index| layout.get_shard_address(NodeId { index, ..lost }, shard))
            }));
            let send_decision = async |address: LoopAddress| {
                let reply =
                    router.network.call(address, Service::LossAcceptance, encode(&lost.index), CALL_TIMEOUT).await;
                reply.ok().and_then(|payload| decode::<Vec<ShardId>>(&payload).ok()).ok_or(address.node.index)
            };
            let replies = join_all(addresses.into_iter().map(&send_decision)).await;
            let shard_count = BTreeSet::from_iter(replies.iter().flatten().flatten()).len();
            if shard_count > 0 {
                print_line(format_args!("Shards that continue without {name}: {shard_count}."))?;
            }
            let silent_indexes = BTreeSet::from_iter(replies.into_iter().filter_map(Result::err));
            let silent_names =
                Vec::from_iter(silent_indexes.into_iter().map(|index| &*map.nodes[usize::from(index)].name));
            ensure!(
                silent_names.is_empty(),
                "no answer from {}; a shard needs both of its other nodes",
                silent_names.join(", ")
            );
            ensure!(shard_count > 0, "no shard waits for {name}");
            Ok(())
        })?
    }
}
