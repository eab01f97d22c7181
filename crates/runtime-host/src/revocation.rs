//! [`Service::Revocation`], by which every node and mount learns the newest revocation list.
//!
//! A request is an offered list, which can be empty, and the hash of the caller's own list. The node adopts the offer if
//! it is newer, and replies once that is durable, with its own list unless that has the same hash. Nodes and mounts poll
//! nodes at random, so a list also reaches those that were down or cut off when it was published.

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use pandofs_cluster_config::{ClusterDirectory, RevocationList};
use pandofs_runtime::SharedRuntime;
use pandofs_runtime::codec::{decode, encode};
use pandofs_transport::{CallError, Membership, NodeId, REPLICA_COUNT, Request, RequestLimit, Service, SharedNetwork};
use tokio::sync::Mutex;

use crate::Identity;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_secs(10);
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_hours(24);

type ListHash = [u8; blake3::OUT_LEN];

fn hash_list(list: &RevocationList) -> ListHash {
    blake3::hash(list.get_der()).into()
}

fn parse_list(cluster: &ClusterDirectory, der: &[u8]) -> Result<Arc<RevocationList>, CallError> {
    let list = cluster.load_authority_certificate().and_then(|authority| RevocationList::parse(der, &authority));
    list.map(Arc::new).inspect_err(|error| tracing::warn!(%error, "list ignored")).map_err(|_| CallError::Rejected)
}

/// Offers `offer` to `node`, and returns the list that `node` then enforces.
pub async fn exchange_revocations(
    network: &SharedNetwork,
    cluster: &ClusterDirectory,
    node: NodeId,
    offer: &RevocationList,
) -> Result<Arc<RevocationList>, CallError> {
    let own_list = cluster.get_revocations().get_list();
    let request = encode(&(Bytes::copy_from_slice(offer.get_der()), hash_list(&own_list)));
    let reply = network.call(node.into(), Service::Revocation, request, CALL_TIMEOUT).await?;
    match decode::<Option<Bytes>>(&reply).map_err(|_| CallError::Rejected)? {
        Some(der) => parse_list(cluster, &der),
        None => Ok(own_list),
    }
}

/// Keeps the list of this process current, and warns daily before the expiry of its own certificate.
pub fn follow_revocations(
    runtime: SharedRuntime,
    network: SharedNetwork,
    cluster: &ClusterDirectory,
    identity: Identity,
) {
    let (files, timer) = (cluster.select_credential_files(identity.get_role()), runtime.clone());
    runtime.spawn(async move {
        loop {
            if let Some(certificate) = files.load_certificate().ok().filter(|each| each.is_expiring(SystemTime::now()))
            {
                let hours_left =
                    certificate.expires_at.duration_since(SystemTime::now()).unwrap_or_default().as_secs() / 3600;
                tracing::warn!(holder = certificate.holder, hours_left, "the certificate expires soon; renew it");
            }
            timer.sleep(EXPIRY_CHECK_INTERVAL).await;
        }
    });
    // The first nodes of the own site answer at once, which shortens the time in which a new process has an old list.
    let site = identity.get_site();
    let nodes = Vec::from_iter(cluster.get_config().list_nodes().map(|(node, _)| node));
    let local_nodes = Vec::from_iter(nodes.iter().copied().filter(|node| Some(node.site) == site));
    let membership = Membership::new(runtime.clone(), network.clone(), Rc::new(cluster.get_layout().clone()));
    let (cluster, timer) = (cluster.clone(), runtime.clone());
    runtime.spawn(async move {
        let poll_node = async |node| {
            if let Ok(list) = exchange_revocations(&network, &cluster, node, &RevocationList::default()).await {
                cluster.get_revocations().adopt_list(list);
            }
        };
        for &node in local_nodes.iter().take(REPLICA_COUNT) {
            poll_node(node).await;
        }
        loop {
            timer.sleep_with_jitter(POLL_INTERVAL).await;
            // A process can outlive all the nodes of its cluster file.
            let mut candidates = site.map(|site| membership.list_sources(site)).unwrap_or_default();
            if !matches!(identity, Identity::Client { .. }) {
                candidates.extend(&nodes);
            }
            poll_node(candidates[timer.generate_random() as usize % candidates.len()]).await;
        }
    });
}

/// Serves and follows revocations on `network`, the metadata plane of `node`, and stores them in its data directory.
pub fn serve_revocations(runtime: SharedRuntime, network: SharedNetwork, cluster: &ClusterDirectory, node: NodeId) {
    follow_revocations(runtime.clone(), network.clone(), cluster, Identity::Node(node));
    let stored_list = Mutex::default();
    let server = Rc::new(RevocationServer { runtime: runtime.clone(), cluster: cluster.clone(), node, stored_list });
    runtime.spawn(server.clone().store_adopted_lists());
    let limit = RequestLimit::default();
    let handler = move |Request { caller, payload, responder }| {
        let Some(permit) = limit.try_admit_request(caller.role, payload.len()) else {
            return responder(Err(CallError::NotSent));
        };
        let server = server.clone();
        runtime.spawn(async move {
            responder(server.handle_request(&payload).await);
            drop(permit);
        });
    };
    network.register_handler(Service::Revocation, Rc::new(handler));
}

struct RevocationServer {
    runtime: SharedRuntime,
    cluster: ClusterDirectory,
    node: NodeId,
    /// Locked during a write, so that an older list never overwrites a newer one.
    stored_list: Mutex<Arc<RevocationList>>,
}

impl RevocationServer {
    async fn handle_request(&self, payload: &[u8]) -> Result<Bytes, CallError> {
        let (offer, caller_hash) = decode::<(Bytes, ListHash)>(payload).map_err(|_| CallError::Rejected)?;
        if !offer.is_empty() {
            self.cluster.get_revocations().adopt_list(parse_list(&self.cluster, &offer)?);
        }
        let list = self.store_list().await.ok_or(CallError::NoReply)?;
        Ok(encode(&(hash_list(&list) != caller_hash).then(|| Bytes::copy_from_slice(list.get_der()))))
    }

    async fn store_adopted_lists(self: Rc<Self>) {
        loop {
            match self.store_list().await {
                Some(stored) => drop(self.cluster.get_revocations().wait_for_list(|list| list != &*stored).await),
                None => self.runtime.sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Returns the current list once it is durable. A list is enforced even if it cannot be stored.
    async fn store_list(&self) -> Option<Arc<RevocationList>> {
        let mut stored_list = self.stored_list.lock().await;
        let list = self.cluster.get_revocations().get_list();
        if list.is_newer_than(&stored_list) {
            let (copy, directory) = (list.clone(), self.cluster.get_data_directory(self.node));
            let result = self.runtime.run_blocking(move || copy.write_file(&directory)).await;
            result.inspect_err(|error| tracing::warn!(%error, "cannot store the revocation list")).ok()?;
            tracing::info!(revoked_count = list.get_serials().len(), "revocation list stored");
            *stored_list = list.clone();
        }
        Some(list)
    }
}
