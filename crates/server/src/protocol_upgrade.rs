//! Opens the [`ProtocolGate`](pandofs_transport::ProtocolGate) at the end of a rolling upgrade.
//!
//! The replicas of each topology shard ask every node of every site that is not retired. All other processes learn the result
//! from their polls of the site map, or from a greeting.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use pandofs_progress::get_site_position;
use pandofs_transport::{NodeId, ShardId, ShardRouter, query_protocol_gate};

const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
const POSITION_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns when the gate of `node` is open.
pub(crate) async fn survey_protocol_versions(router: Rc<ShardRouter>, node: NodeId) {
    // The format version of a data directory prevents a downgrade, so a node is asked until it has confirmed once.
    let (gate, mut upgraded_nodes) = (router.network.get_protocol_gate(), BTreeSet::new());
    while !gate.is_open() {
        let map = router.membership.get_map(node.site);
        let is_surveyor = map.get_placement(ShardId::TOPOLOGY).list_voters().contains(&node.index);
        if is_surveyor && confirm_all_nodes(&router, node, &mut upgraded_nodes).await {
            gate.open();
        } else {
            router.runtime.sleep(SURVEY_INTERVAL).await;
        }
    }
}

/// Stops at the first node that does not confirm. Each node's map is fetched too, because it can name further nodes.
async fn confirm_all_nodes(router: &Rc<ShardRouter>, node: NodeId, upgraded_nodes: &mut BTreeSet<NodeId>) -> bool {
    let position = get_site_position(router, node.site, POSITION_TIMEOUT).await.unwrap_or_default();
    for site in router.layout.list_sites().filter(|&site| position.retirements.get(site).is_none()) {
        loop {
            let map = router.membership.get_map(site);
            let mut members = map.list_members().map(|index| NodeId { site, index });
            let Some(member) = members.find(|member| !upgraded_nodes.contains(member)) else { break };
            if !query_protocol_gate(&*router.network, member.into()).await
                || !router.membership.fetch_map(member.into(), site).await
            {
                return false;
            }
            upgraded_nodes.insert(member);
        }
    }
    true
}
