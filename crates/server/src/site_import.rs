//! The import of an added site, after a check that every node knows the site.
//!
//! A node that does not know a site can neither merge its operations nor name its conflict copies. A data directory
//! refuses a cluster file with fewer sites than it has run with, so a node that has passed the check stays up to date.

use std::rc::Rc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use pandofs_progress::{SITE_QUERY_TIMEOUT, list_active_sites};
use pandofs_store::import::{ImportError, import_site};
use pandofs_transport::{NodeId, ShardRouter, SiteId};

use crate::get_node_status;

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const CONCURRENT_QUERY_COUNT: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SiteImportError {
    #[error("{0} is a founding site; only a site with added = true can be imported")]
    FoundingSite(String),
    #[error("a site cannot be imported from itself")]
    SameSite,
    #[error("{0} is retired")]
    RetiredSite(String),
    #[error("these nodes do not answer, or have not been restarted with the new cluster file: {}", .0.join(", "))]
    OutdatedNodes(Vec<String>),
    /// A [`pandofs_progress::SyncError`], with the names of its sites.
    #[error("{0}")]
    Replication(String),
    #[error(transparent)]
    Import(#[from] ImportError),
}

/// Checks the sites and all their nodes, and then runs [`import_site`] with the same parameters.
pub async fn import_added_site(
    router: &Rc<ShardRouter>,
    site: SiteId,
    source: SiteId,
    report_rows: &dyn Fn(usize),
) -> Result<(), SiteImportError> {
    let get_name = |site| router.layout.get_site_name(site).to_string();
    if !router.layout.is_added_site(site) {
        return Err(SiteImportError::FoundingSite(get_name(site)));
    }
    if site == source {
        return Err(SiteImportError::SameSite);
    }
    let active_sites = list_active_sites(router, SITE_QUERY_TIMEOUT).await;
    if let Some(retired) = [site, source].into_iter().find(|site| !active_sites.contains(site)) {
        return Err(SiteImportError::RetiredSite(get_name(retired)));
    }
    let mut outdated_names = Vec::new();
    for peer in active_sites {
        outdated_names.extend(list_outdated_nodes(router, peer, site).await);
    }
    if !outdated_names.is_empty() {
        return Err(SiteImportError::OutdatedNodes(outdated_names));
    }
    import_site(router, site, source, report_rows).await.map_err(|error| match error {
        ImportError::Unavailable(error) => SiteImportError::Replication(error.describe_cause(&router.layout)),
        error => error.into(),
    })
}

/// The names of the nodes of `site` that do not confirm that they know `added_site`.
async fn list_outdated_nodes(router: &ShardRouter, site: SiteId, added_site: SiteId) -> Vec<String> {
    let map = router.membership.refresh_map(site).await;
    let check_node = async |index| {
        let status = get_node_status(router, NodeId { site, index }, STATUS_TIMEOUT).await;
        let is_current = status.is_ok_and(|status| status.site_count > added_site.to_index());
        (!is_current).then(|| map.nodes[usize::from(index)].name.clone())
    };
    let names = stream::iter(map.list_members()).map(&check_node).buffered(CONCURRENT_QUERY_COUNT);
    names.filter_map(std::future::ready).collect().await
}
