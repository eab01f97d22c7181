//! Calls on filesets. `pandofs_admin` changes a writer with a handover.

use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use pandofs_protocol::{Call, FilesetCall, FilesetId, FilesetUsage, Policy, PolicySetting, UsageReport};
use pandofs_transport::SiteId;
use serde::{Deserialize, Serialize};

use crate::error::expect_reply;
use crate::{Attributes, Client, Error, Inode, VersionId};

const CONCURRENT_FILESET_COUNT: usize = 16;

/// A fileset as one site knows it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FilesetSummary {
    /// That of its top directory, with a leading slash. `None` if the user may not see it.
    pub path: Option<Vec<u8>>,
    pub policy: Policy,
    pub usage: FilesetUsage,
    /// See [`UsageReport::is_counting`].
    pub is_counting: bool,
}

impl Client {
    /// Describes the fileset that `inode` is in.
    pub async fn describe_fileset(&self, inode: Inode) -> Result<FilesetSummary, Error> {
        let policy = self.get_policy(inode).await?;
        let report = self.get_usage(Some(policy.fileset)).await?;
        self.create_summary(policy, &report).await
    }

    /// Those with files or a policy, and the root fileset, sorted by path. Needs root.
    pub async fn list_filesets(&self) -> Result<Vec<FilesetSummary>, Error> {
        let mut report = self.get_usage(None).await?;
        report.filesets.entry(FilesetId::ROOT).or_default();
        let describe_fileset = async |FilesetId(directory)| match self.get_attributes(directory).await {
            Ok(attributes) if attributes.link_count > 0 => {
                self.create_summary(self.get_policy(directory).await?, &report).await.map(Some)
            }
            Err(error) if !error.is_not_found() => Err(error),
            // The policy of a deleted fileset remains.
            _ => Ok(None),
        };
        let summaries = stream::iter(report.filesets.keys().copied()).map(describe_fileset);
        let summaries: Vec<_> = summaries.buffered(CONCURRENT_FILESET_COUNT).try_collect().await?;
        let mut summaries = Vec::from_iter(summaries.into_iter().flatten());
        summaries.sort_by(|left, right| left.path.cmp(&right.path));
        Ok(summaries)
    }

    async fn create_summary(&self, policy: Policy, report: &UsageReport) -> Result<FilesetSummary, Error> {
        let components = match self.get_path(policy.fileset.0).await {
            Err(Error::Namespace(_)) => None,
            result => Some(result?).filter(|components| components.iter().all(|each| !each.name.is_empty())),
        };
        let names = components.as_ref().map(|components| Vec::from_iter(components.iter().map(|each| &each.name[..])));
        let path = names.map(|names| [&b"/"[..], &names.join(&b'/')].concat());
        let usage = report.filesets.get(&policy.fileset).cloned().unwrap_or_default();
        Ok(FilesetSummary { path, policy, usage, is_counting: report.is_counting })
    }

    /// Creates a directory that is the top of a new fileset, whose id is its inode.
    pub async fn create_fileset(&self, parent: Inode, name: &[u8], mode: u16) -> Result<Attributes, Error> {
        let call = FilesetCall::Create { parent, name: Bytes::copy_from_slice(name), mode };
        expect_reply!(self.send_call(Call::Fileset(call)).await?, Attributes)
    }

    /// The policy of the fileset that `inode` is in.
    pub async fn get_policy(&self, inode: Inode) -> Result<Policy, Error> {
        expect_reply!(self.send_call(Call::Fileset(FilesetCall::GetPolicy { inode })).await?, Policy)
    }

    /// See [`FilesetCall::SetPolicy`]. Each other site applies the `settings` when it merges them.
    pub async fn set_policy(
        &self,
        fileset: FilesetId,
        settings: Vec<PolicySetting>,
        expected_writer: Option<VersionId>,
    ) -> Result<Policy, Error> {
        let call = FilesetCall::SetPolicy { fileset, settings, expected_writer };
        expect_reply!(self.send_call(Call::Fileset(call)).await?, Policy)
    }

    /// See [`FilesetCall::StartHandover`].
    pub async fn start_handover(&self, fileset: FilesetId, site: SiteId) -> Result<Policy, Error> {
        expect_reply!(self.send_call(Call::Fileset(FilesetCall::StartHandover { fileset, site })).await?, Policy)
    }

    /// See [`FilesetCall::RenewHandover`].
    pub async fn renew_handover(&self, fileset: FilesetId) -> Result<(), Error> {
        self.send_call(Call::Fileset(FilesetCall::RenewHandover { fileset })).await.map(drop)
    }

    /// See [`FilesetCall::CancelHandover`].
    pub async fn cancel_handover(&self, fileset: FilesetId, started_at: VersionId) -> Result<Policy, Error> {
        expect_reply!(self.send_call(Call::Fileset(FilesetCall::CancelHandover { fileset, started_at })).await?, Policy)
    }

    /// The usage of `fileset` at this site. With `None` it has all filesets with files or a policy, and needs root.
    pub async fn get_usage(&self, fileset: Option<FilesetId>) -> Result<UsageReport, Error> {
        let read_shard = |shard| self.send_call(Call::Fileset(FilesetCall::ReadUsage { shard, fileset }));
        let mut sum = UsageReport::default();
        for reply in try_join_all(self.get_router().layout.list_shards().skip(1).map(read_shard)).await? {
            sum.add_report(expect_reply!(reply, Usage)?);
        }
        Ok(sum)
    }
}
