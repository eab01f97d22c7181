//! `pandofs certificate revoke`.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt};
use pandofs_cluster_config::{Authority, CertificateState, ClusterDirectory, RevocationList, Serial};
use pandofs_dev::UsageError;
use pandofs_progress::{SITE_QUERY_TIMEOUT, list_active_sites};
use pandofs_runtime_host::{Identity, exchange_revocations, run_with_router};
use pandofs_transport::{NodeId, NodeState, Role, ShardRouter};

use crate::arguments::ClusterArgument;
use crate::output::print_line;

const CONCURRENT_CALL_COUNT: usize = 64;
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Revoke certificates at all nodes, which close their connections. This cannot be undone
///
/// It exits with status 1 if a node has not confirmed. That node learns the revocation from the others when it can reach
/// them. The command can be repeated.
#[derive(Args)]
#[command(after_help = "\
Examples:
  pandofs certificate revoke --cluster authority build-7
  pandofs certificate revoke --cluster authority --superseded node-austin-0")]
pub struct RevokeCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Names from `certificate list`
    #[arg(value_name = "NAME", required = true)]
    holders: Vec<String>,
    /// Keep the current certificate of each name, and revoke those that `renew` has replaced
    #[arg(long)]
    superseded: bool,
}

impl RevokeCommand {
    pub fn run(self) -> Result<()> {
        let cluster = self.cluster.load_exclusive()?;
        let authority = Authority::load(&cluster)?;
        let serials = self.select_serials(&authority)?;
        let own_certificate = cluster.get_credential_files(Role::Administrator).load_certificate()?;
        if serials.contains(&own_certificate.serial) {
            let message = "this command connects as \"administrator\"; renew that, then revoke it with --superseded";
            return Err(UsageError(message.into()).into());
        }
        authority.revoke_certificates(serials.iter().cloned())?;
        print_line(format_args!("Certificates revoked: {}.", serials.len()))?;
        run_with_router(&cluster, Identity::Administrator, async |router| {
            publish_revocations(&router, &cluster, &authority).await
        })?
    }

    fn select_serials(&self, authority: &Authority) -> Result<Vec<Serial>> {
        self.holders.iter().try_for_each(|holder| authority.load_current_certificate(holder).map(drop))?;
        let selected = authority.list_certificates()?.into_iter().filter(|(certificate, state)| {
            self.holders.contains(&certificate.holder) && !(self.superseded && *state == CertificateState::Current)
        });
        Ok(selected.map(|(certificate, _)| certificate.serial).collect())
    }
}

/// The second round repeats failed calls, and adds what the nodes know from another copy of the authority.
async fn publish_revocations(
    router: &Rc<ShardRouter>,
    cluster: &ClusterDirectory,
    authority: &Authority<'_>,
) -> Result<()> {
    let nodes = list_recipients(router, cluster).await;
    let answers = offer_list(router, cluster, &nodes).await;
    authority.revoke_certificates(answers.iter().flatten().flat_map(|list| list.get_serials().iter().cloned()))?;
    router.runtime.sleep(RETRY_DELAY).await;
    let (list, answers) = (cluster.get_revocations().get_list(), offer_list(router, cluster, &nodes).await);
    let is_confirmed = |answer: &Option<Arc<RevocationList>>| {
        answer.as_ref().is_some_and(|enforced| enforced.get_serials().is_superset(list.get_serials()))
    };
    let unconfirmed = nodes.iter().zip(&answers).filter(|(_, answer)| !is_confirmed(answer));
    let names = Vec::from_iter(unconfirmed.map(|(&node, _)| cluster.get_node_name(node)));
    ensure!(
        names.is_empty(),
        "{} of {} nodes have not confirmed: {}. Repeat the command when they are reachable",
        names.len(),
        nodes.len(),
        names.join(", ")
    );
    print_line(format_args!("All {} nodes enforce the revocation.", nodes.len()))
}

/// The members of the sites that are not retired, without those whose own certificate is revoked.
async fn list_recipients(router: &Rc<ShardRouter>, cluster: &ClusterDirectory) -> Vec<NodeId> {
    let list_members = async |site| {
        let map = router.membership.refresh_map(site).await;
        let is_removed =
            |node: &NodeId| map.find_node(node.index).is_some_and(|record| record.state == NodeState::Removed);
        Vec::from_iter(
            cluster.get_config().list_site_nodes(site).map(|(node, _)| node).filter(|node| !is_removed(node)),
        )
    };
    let members = join_all(list_active_sites(router, SITE_QUERY_TIMEOUT).await.into_iter().map(&list_members)).await;
    let list = cluster.get_revocations().get_list();
    let is_revoked = |&node: &NodeId| {
        let certificate = cluster.get_credential_files(Role::Node(node)).load_certificate();
        certificate.is_ok_and(|certificate| list.get_serials().contains(&certificate.serial))
    };
    members.into_iter().flatten().filter(|node| !is_revoked(node)).collect()
}

/// The list that each of `nodes` enforces after the offer, if it answers.
async fn offer_list(
    router: &ShardRouter,
    cluster: &ClusterDirectory,
    nodes: &[NodeId],
) -> Vec<Option<Arc<RevocationList>>> {
    let list = cluster.get_revocations().get_list();
    let call_node = async |&node| exchange_revocations(&router.network, cluster, node, &list).await.ok();
    stream::iter(nodes).map(&call_node).buffered(CONCURRENT_CALL_COUNT).collect().await
}
