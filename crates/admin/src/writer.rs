//! Changes the site that may write in a fileset.
//!
//! A *handover* first makes the fileset read-only everywhere. Once every site has merged that, and has recalled the edits that its
//! mounts had accepted, no call can still change the fileset. So the new writer can receive all of it. Only then does it become the writer.
//! This site rolls a handover back if the command stops renewing it.
//!
//! The last step fails if another command has changed the writer meanwhile. This site knows every such change that its site has
//! made before merging the first step, and a later one waits for this site in turn. So two handovers never both enable a writer at once.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{select, try_join, try_join_all};
use pandofs_client::{Error, FilesetId, NamespaceError, PolicySetting, Writer};
use pandofs_progress::{SyncError, get_site_names, get_site_position, wait_for_all_origins, wait_for_merges};
use pandofs_protocol::{Call, Credentials, FilesetCall, HANDOVER_LEASE, Reply, Request, Response};
use pandofs_transport::{Service, ShardId, SiteId};
use serde::{Deserialize, Serialize};

use crate::AdminClient;

const SITE_QUERY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a failed handover waits for the previous writer to learn of the rollback.
const ROLLBACK_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriterChange {
    /// `None` lets all sites write.
    pub site_name: Option<String>,
    /// Waits for no other site. The previous writer continues until it has merged the change.
    pub is_forced: bool,
    pub timeout: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum PolicyError {
    #[error("only root may change the policy of a fileset, on a host whose root is not squashed")]
    NotRoot,
    #[error("there is no active site named {name:?}; expected `any` or one of: {}", active_names.join(", "))]
    UnknownSite { name: String, active_names: Vec<String> },
    #[error("the root fileset cannot have a writer; create a fileset for the project")]
    RootFileset,
    #[error("the policy is unchanged, because a handover needs every site: {0}. With --force, it does not wait")]
    Unchanged(String),
    #[error("the handover has not finished, so no site can write until this one has rolled it back: {0}")]
    Unfinished(String),
    #[error("the policy has changed, but has not yet reached every site that is to write: {0}")]
    NotDelivered(String),
    #[error("{0}")]
    Call(String),
    #[error(
        "the handover has failed and is rolled back, but the previous writer can be read-only until it hears from this site, or until --force runs there: {0}"
    )]
    RollbackNotDelivered(String),
    #[error(
        "the policy is unchanged, because a handover needs this release on every node of every site. With --force, it does not wait"
    )]
    UpgradeUnfinished,
}

impl From<Error> for PolicyError {
    fn from(error: Error) -> Self {
        if error == NamespaceError::NotPermitted.into() { Self::NotRoot } else { Self::Call(error.to_string()) }
    }
}

/// The waits of one command, which share its timeout.
struct Handover<'a> {
    client: &'a AdminClient,
    /// Indexed by site, including the retired ones.
    site_names: Vec<String>,
    active_sites: Vec<SiteId>,
    deadline: Duration,
}

impl AdminClient {
    /// Applies `settings`, together with the last step of `change`.
    pub async fn change_writer(
        &self,
        fileset: FilesetId,
        change: &WriterChange,
        mut settings: Vec<PolicySetting>,
    ) -> Result<(), PolicyError> {
        // This changes nothing, but checks the permission before any wait.
        self.set_policy(fileset, Vec::new(), None).await?;
        let handover = Handover::start(self, change.timeout).await?;
        let site = change.site_name.as_deref().map(|name| handover.find_site(name)).transpose()?;
        if fileset == FilesetId::ROOT && site.is_some() {
            return Err(PolicyError::RootFileset);
        }
        settings.push(PolicySetting::Writer(site.map_or(Writer::Any, Writer::Site)));
        if change.is_forced {
            return Ok(self.set_policy(fileset, settings, None).await.map(drop)?);
        }
        // Most data arrives while the previous writer still works, and a partition shows before anything has changed.
        handover.transfer_changes(site).await.map_err(PolicyError::Unchanged)?;
        let previous = self.get_policy(fileset.0).await?;
        match site.filter(|&site| previous.writer != Writer::Site(site)) {
            Some(site) => handover.replace_writer(fileset, site, settings).await?,
            None => drop(self.set_policy(fileset, settings, previous.writer_changed_at).await?),
        }
        let writers = site.map_or(handover.active_sites.clone(), |site| vec![site]);
        handover.wait_for_merges(&[self.get_site()], &writers).await.map_err(PolicyError::NotDelivered)
    }
}

impl<'a> Handover<'a> {
    async fn start(client: &'a AdminClient, timeout: Duration) -> Result<Self, PolicyError> {
        let (router, site) = (client.get_router(), client.get_site());
        let deadline = router.runtime.get_monotonic_time().saturating_add(timeout);
        let queries = try_join(
            get_site_names(router, site, SITE_QUERY_TIMEOUT),
            get_site_position(router, site, SITE_QUERY_TIMEOUT),
        );
        let (site_names, position) =
            queries.await.map_err(|error| PolicyError::Call(error.describe_cause(&router.layout)))?;
        let mut active_sites = Vec::from_iter((0..site_names.len() as u16).map(SiteId));
        active_sites.retain(|&site| position.retirements.get_final_cut(site).is_none());
        Ok(Self { client, site_names, active_sites, deadline })
    }

    fn find_site(&self, name: &str) -> Result<SiteId, PolicyError> {
        let get_name = |site: &SiteId| self.site_names[site.to_index()].clone();
        self.active_sites.iter().copied().find(|site| get_name(site) == name).ok_or_else(|| PolicyError::UnknownSite {
            name: name.into(),
            active_names: self.active_sites.iter().map(get_name).collect(),
        })
    }

    async fn replace_writer(
        &self,
        fileset: FilesetId,
        site: SiteId,
        settings: Vec<PolicySetting>,
    ) -> Result<(), PolicyError> {
        let client = self.client;
        if !client.get_router().network.get_protocol_gate().is_open() {
            return Err(PolicyError::UpgradeUnfinished);
        }
        let started_at =
            client.start_handover(fileset, site).await?.writer_changed_at.expect("the call has set the writer");
        let transfer = async {
            self.wait_for_merges(&[client.get_site()], &self.active_sites).await?;
            self.recall_edits(fileset).await?;
            self.transfer_changes(Some(site)).await
        };
        let renewals = async {
            loop {
                client.get_runtime().sleep(HANDOVER_LEASE / 8).await;
                // If the lease expires, the last step fails.
                let _ = client.renew_handover(fileset).await;
            }
        };
        let convert_error = |error| match error {
            Error::Namespace(NamespaceError::WriterChanged | NamespaceError::StaleInode) => error.into(),
            error => PolicyError::Unfinished(error.to_string()),
        };
        let Err(cause) = select(pin!(transfer), pin!(renewals)).await.factor_first().0 else {
            return client.set_policy(fileset, settings, Some(started_at)).await.map(drop).map_err(convert_error);
        };
        let previous = client.cancel_handover(fileset, started_at).await.map_err(convert_error)?.writer;
        let (origins, writers) =
            ([client.get_site()], self.active_sites.iter().filter(|&&site| previous.includes_site(site)));
        let deliveries =
            writers.map(|&writer| wait_for_merges(client.get_router(), &origins, writer, ROLLBACK_TIMEOUT));
        Err(match try_join_all(deliveries).await {
            Ok(_) => PolicyError::Unchanged(cause),
            Err(_) => PolicyError::RollbackNotDelivered(cause),
        })
    }

    /// Returns once no mount of any site has a delegation in `fileset`.
    async fn recall_edits(&self, fileset: FilesetId) -> Result<(), String> {
        let router = self.client.get_router();
        let recall_shard = async |site: SiteId, shard: ShardId| {
            let name = &self.site_names[site.to_index()];
            let request =
                Request::new(Credentials::ROOT, None, Call::Fileset(FilesetCall::RecallDelegations { shard, fileset }));
            match router
                .call_with_retries(site, shard, Service::Namespace, &request, SITE_QUERY_TIMEOUT, self.get_timeout())
                .await
            {
                Ok(Response::Reply(Reply::Inodes(inodes))) => Ok((!inodes.is_empty()).then_some(name)),
                Ok(response) => Err(format!("{name} has refused to recall the edits of its mounts: {response:?}")),
                Err(error) => Err(format!("{name} has not recalled the edits of its mounts: {error}")),
            }
        };
        loop {
            let shards = self
                .active_sites
                .iter()
                .flat_map(|&site| router.layout.list_shards().skip(1).map(move |shard| (site, shard)));
            let busy_sites = try_join_all(shards.map(|(site, shard)| recall_shard(site, shard))).await?;
            match busy_sites.into_iter().flatten().next() {
                None => return Ok(()),
                Some(name) if self.get_timeout().is_zero() => {
                    return Err(format!("a mount at {name} has not saved its edits"));
                }
                Some(_) => {}
            }
        }
    }

    /// Waits until this site has merged all that any site has saved, and `receiver` also holds the data.
    async fn transfer_changes(&self, receiver: Option<SiteId>) -> Result<(), String> {
        let (router, origins) = (self.client.get_router(), &self.active_sites);
        if let Some(site) = origins.iter().find(|site| site.to_index() >= router.layout.sites.len()) {
            return Err(format!("the site {} was added after this mount started", self.site_names[site.to_index()]));
        }
        let data = wait_for_all_origins(router, origins, receiver.as_slice(), self.get_timeout());
        data.await.map_err(|error| self.describe_error(error))?;
        self.wait_for_merges(origins, &[self.client.get_site()]).await
    }

    async fn wait_for_merges(&self, origins: &[SiteId], targets: &[SiteId]) -> Result<(), String> {
        let wait = |&target| wait_for_merges(self.client.get_router(), origins, target, self.get_timeout());
        try_join_all(targets.iter().map(wait)).await.map(drop).map_err(|error| self.describe_error(error))
    }

    fn get_timeout(&self) -> Duration {
        self.deadline.saturating_sub(self.client.get_runtime().get_monotonic_time())
    }

    fn describe_error(&self, error: SyncError) -> String {
        error.describe_with_names(&self.site_names)
    }
}
