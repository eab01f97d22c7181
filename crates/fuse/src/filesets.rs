//! The control commands behind `pandofs fileset` and `pandofs usage`, and the quotas that `statfs` shows.

use bytes::Bytes;
use fuser::INodeNo;
use futures_util::future::try_join3;
use pandofs_admin::{PolicyError, WriterChange};
use pandofs_client::{Error, FilesetId, FilesetSummary, Inode, NamespaceError, PolicySetting, Quota};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::copies::READ_ONLY_MESSAGE;
use crate::errno::Failure;

/// No practical limit applies, but tools take a count of 0 for a full file system.
const FREE_INODE_COUNT: u64 = 1 << 40;

/// Each concerns the directory of the command.
#[derive(Serialize, Deserialize)]
pub enum FilesetRequest {
    Create { name: Bytes, mode: u16 },
    SetPolicy { settings: Vec<PolicySetting>, writer: Option<WriterChange> },
    Describe,
    List,
}

/// The filesets that the request has created, changed or read, and the names of all sites.
pub(crate) type FilesetResult = Result<(Vec<FilesetSummary>, Vec<String>), FilesetFailure>;

#[derive(Debug, thiserror::Error, Serialize, Deserialize)]
pub enum FilesetFailure {
    #[error("it is not the top directory of a fileset; `pandofs fileset create` makes one")]
    NotFileset,
    #[error("only root may create a fileset inside one that has a quota or a writer")]
    RestrictedParent,
    #[error("only root may list all filesets, on a host whose root is not squashed")]
    NotRoot,
    #[error(transparent)]
    Policy(#[from] PolicyError),
    #[error("{0}")]
    Call(String),
}

impl From<Error> for FilesetFailure {
    fn from(error: Error) -> Self {
        Self::Call(error.to_string())
    }
}

impl FilesetFailure {
    /// `denial` is the meaning of [`NamespaceError::NotPermitted`] for the call.
    fn from_error(error: Error, denial: Self) -> Self {
        if error == NamespaceError::NotPermitted.into() { denial } else { error.into() }
    }
}

/// One resource of `statfs`.
#[derive(Clone, Copy)]
pub(crate) struct Capacity {
    pub total: u64,
    pub free: u64,
    /// Less than `free` if the disks have less room than a quota.
    pub available: u64,
}

impl Capacity {
    /// Shows the one of `quotas`, each a limit and a usage, that has the least room.
    fn apply_quotas(self, quotas: impl Iterator<Item = (u64, u64)>) -> Self {
        let rooms = quotas.map(|(limit, used)| (limit.saturating_sub(used), limit));
        rooms.min().map_or(self, |(free, total)| Self { total, free, available: free.min(self.available) })
    }
}

impl Context {
    pub(crate) async fn serve_fileset_request(&self, directory: Inode, request: FilesetRequest) -> FilesetResult {
        let summaries = self.run_fileset_request(directory, request).await?;
        Ok((summaries, self.get_admin_client().list_site_names().await?))
    }

    async fn run_fileset_request(
        &self,
        directory: Inode,
        request: FilesetRequest,
    ) -> Result<Vec<FilesetSummary>, FilesetFailure> {
        let inode = match request {
            FilesetRequest::List => {
                let result = self.client.list_filesets().await;
                return result.map_err(|error| FilesetFailure::from_error(error, FilesetFailure::NotRoot));
            }
            FilesetRequest::Describe => directory,
            _ if self.mount.flags.is_read_only => return Err(FilesetFailure::Call(READ_ONLY_MESSAGE.into())),
            FilesetRequest::Create { name, mode } => {
                let result = self.client.create_fileset(directory, &name, mode).await;
                result.map_err(|error| FilesetFailure::from_error(error, FilesetFailure::RestrictedParent))?.inode
            }
            FilesetRequest::SetPolicy { settings, writer } => {
                self.set_policy(FilesetId(directory), settings, writer).await.map(|()| directory)?
            }
        };
        Ok(vec![self.client.describe_fileset(inode).await?])
    }

    async fn set_policy(
        &self,
        fileset: FilesetId,
        settings: Vec<PolicySetting>,
        writer: Option<WriterChange>,
    ) -> Result<(), FilesetFailure> {
        let client = self.get_admin_client();
        if client.get_policy(fileset.0).await?.fileset != fileset {
            return Err(FilesetFailure::NotFileset);
        }
        let Some(writer) = writer else {
            return Ok(client.set_policy(fileset, settings, None).await.map(drop).map_err(PolicyError::from)?);
        };
        // The edits of this mount could not be saved afterwards. An error belongs to the process that has made them.
        client.commit_all().await.unwrap_or_default();
        Ok(self.run_to_end(async move { client.change_writer(fileset, &writer, settings).await }).await?)
    }

    /// The value of a [`crate::reply::ReplyStatfs`].
    pub(crate) async fn read_statistics(&self, node: INodeNo) -> Result<([Capacity; 2], bool), Failure> {
        let capacities = self.read_capacities(self.mount.get_inode(node.0)).await?;
        Ok((capacities, self.mount.kernel_cache.inode_numbers.is_narrow))
    }

    /// The bytes and the inodes of the site, or those of a quota that applies to the caller in the fileset of `inode`.
    async fn read_capacities(&self, inode: Inode) -> Result<[Capacity; 2], Error> {
        let (disk, statistics, quotas) =
            try_join3(self.client.get_disk_usage(), self.client.get_statistics(), self.read_quotas(inode)).await?;
        let bytes = Capacity { total: disk.total_bytes, free: disk.available_bytes, available: disk.available_bytes };
        let free = if self.mount.kernel_cache.inode_numbers.is_narrow { i32::MAX as u64 / 2 } else { FREE_INODE_COUNT };
        let inodes =
            Capacity { total: statistics.file_count + statistics.directory_count + free, free, available: free };
        Ok([
            bytes.apply_quotas(quotas.iter().filter_map(|(quota, (used, _))| Some((quota.bytes?, *used)))),
            inodes.apply_quotas(quotas.iter().filter_map(|(quota, (_, used))| Some((quota.file_count?, *used)))),
        ])
    }

    /// Each with the bytes and the files that count for it.
    async fn read_quotas(&self, inode: Inode) -> Result<Vec<(Quota, (u64, u64))>, Error> {
        let policy = match self.client.get_policy(inode).await {
            Ok(policy) if !policy.quotas.is_empty() => policy,
            // The descriptor of a purged or unreachable inode still shows the site.
            Ok(_) | Err(Error::Namespace(_)) => return Ok(Vec::new()),
            Err(error) => return Err(error),
        };
        let usage =
            self.client.get_usage(Some(policy.fileset)).await?.filesets.remove(&policy.fileset).unwrap_or_default();
        let describe_quota = |uid| (policy.get_quota(uid), usage.get_usage(uid).to_unsigned());
        Ok([None, Some(self.client.get_credentials().uid)].map(describe_quota).into())
    }
}
