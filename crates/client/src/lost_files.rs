//! Makes the files whose data was lost with a retired site fall back to their last complete version.
//!
//! One client does it, by ordinary commits at one survivor, so all survivors get the same result and no conflict copy.
//! The newest content of the path that any survivor holds in full is the fallback. Repeating the procedure is harmless.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use pandofs_progress::{
    Retirement, SITE_QUERY_TIMEOUT, SitePosition, SyncError, get_site_position, list_active_sites, wait_for_merges,
    wait_for_replication,
};
use pandofs_protocol::limits::MAX_NAME_BYTES;
use pandofs_protocol::{Call, Commit, CommitOutcome, NewContent, NewFile, Ownership};
use pandofs_transport::{ShardRouter, SiteId};
use pandofs_types::VersionVector;

use crate::error::expect_reply;
use crate::fallback::{CompleteVersion, Fallback, ignore_inaccessible};
use crate::incomplete_files::{IncompleteFile, join_path};
use crate::{
    AccessMask, AttributeChanges, Attributes, Client, Credentials, Error, FileTime, Inode, NamespaceError, TimeUpdate,
};

const FILE_CONCURRENCY: usize = 32;
/// The files whose fallbacks are looked up together.
const BATCH_SIZE: usize = 4096;
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
const ROUND_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LostFile {
    /// Relative to the root, without a leading slash.
    pub path: Bytes,
    pub lost_size: u64,
    /// The size and mtime of the version that the file has now. `None` if no version with content was complete, so that
    /// the file is empty.
    pub fallback: Option<(u64, FileTime)>,
    /// A new file with a second complete version, if the path and the inode had different ones.
    pub alternative_path: Option<Bytes>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryError {
    #[error("no site is left")]
    NoSurvivor,
    #[error(transparent)]
    Replication(#[from] SyncError),
    #[error("cannot restore the lost files: {0}")]
    Restoration(#[from] Error),
}

/// Follows [`pandofs_progress::retire_sites`], which returned `retirements`. Calls `report` for each file that it
/// changes, and returns when all survivors hold all data. Needs an administrator's certificate.
pub async fn recover_lost_files(
    router: &Rc<ShardRouter>,
    retirements: &[Retirement],
    timeout: Duration,
    report: impl Fn(LostFile),
) -> Result<(), RecoveryError> {
    let deadline = router.runtime.get_monotonic_time().saturating_add(timeout);
    let mut survivors = list_active_sites(router, SITE_QUERY_TIMEOUT).await;
    survivors.retain(|&site| retirements.iter().all(|retirement| retirement.site != site));
    let client = Client::new(router.clone(), *survivors.first().ok_or(RecoveryError::NoSurvivor)?, Credentials::ROOT);
    // A later round finds the lost versions that survivors had meanwhile moved to other files.
    let run_round = async || {
        check_positions(router, &survivors, retirements, |position| &position.merged).await?;
        client.restore_files(&survivors, &report).await?;
        check_positions(router, &survivors, retirements, |position| &position.complete).await?;
        Ok(wait_for_replication(router, &survivors, &survivors, ROUND_TIMEOUT).await?)
    };
    loop {
        match run_round().await {
            Err(_) if router.runtime.get_monotonic_time() < deadline => router.runtime.sleep(ROUND_INTERVAL).await,
            result => return result,
        }
    }
}

/// Checks that `get_vector` has reached the final cuts at all `survivors`.
async fn check_positions(
    router: &Rc<ShardRouter>,
    survivors: &[SiteId],
    retirements: &[Retirement],
    get_vector: fn(&SitePosition) -> &VersionVector,
) -> Result<(), SyncError> {
    for &site in survivors {
        let position = get_site_position(router, site, SITE_QUERY_TIMEOUT).await?;
        if let Some(retirement) = retirements.iter().find(|each| get_vector(&position).get(each.site) < each.cut) {
            return Err(SyncError::Behind { site, origin: retirement.site });
        }
    }
    Ok(())
}

impl Client {
    async fn restore_files(&self, survivors: &[SiteId], report: impl Fn(LostFile)) -> Result<(), RecoveryError> {
        let router = self.get_router();
        let site_clients =
            Vec::from_iter(survivors.iter().map(|&site| Client::new(router.clone(), site, Credentials::ROOT)));
        for shard in router.layout.list_shards() {
            for files in self.list_shard_files(shard, Inode::ROOT, survivors).await?.chunks(BATCH_SIZE) {
                // A survivor frees the data that it has overwritten. Once that write is merged here, the commit is refused.
                wait_for_merges(router, survivors, self.get_site(), ROUND_TIMEOUT).await?;
                let history = self.load_history(files, &site_clients).await?;
                let restore_file = async |file| {
                    let fallback = self.find_fallback(file, &history, survivors).await?;
                    self.restore_file(file, fallback).await.map(|file| file.into_iter().for_each(&report))
                };
                // An error must not cancel the other files, whose changes would go unreported.
                let results = stream::iter(files).map(restore_file).buffer_unordered(FILE_CONCURRENCY);
                results.fold(Ok(()), async |outcome, result| outcome.and(result)).await?;
            }
        }
        Ok(())
    }

    async fn restore_file(&self, file: &IncompleteFile, fallback: Fallback) -> Result<Option<LostFile>, Error> {
        let IncompleteFile { inode, version: base, size: lost_size, .. } = *file;
        let current = match ignore_inaccessible(self.fetch_file(inode, AccessMask::READ, false).await)? {
            Some(current) if current.content.version == base => current.attributes,
            // A user has overwritten or deleted the file meanwhile.
            _ => return Ok(None),
        };
        let (mut content, mut alternative_path) = (NewContent::EMPTY, None);
        if let Some(alternative) = &fallback.alternative {
            alternative_path = Some(self.save_alternative(file, &current, alternative).await?);
        }
        if let Some(complete) = &fallback.content {
            content = self.retain_version(complete).await?;
            let changes = restrict_access(&current, complete);
            if (changes.uid, changes.gid, changes.mode) != (Some(current.uid), Some(current.gid), Some(current.mode)) {
                self.send_attribute_changes(inode, changes).await?;
            }
        }
        let commit = Commit { inode, base, content, rebase_on_remote: true, opened_at: u64::MAX, lock_holder: None };
        let result = self.send_call(Call::Commit(commit)).await;
        if let Err(Error::Namespace(NamespaceError::OutdatedChunks { required })) = result {
            // The next round protects the chunks in that epoch.
            self.shared.chunks.raise_epochs(required);
        }
        let CommitOutcome::Committed(_) = expect_reply!(result?, Commit)? else { return Ok(None) };
        // The commit has given a conflict copy its own name.
        let location = self.locate_file(inode).await?;
        let path = join_path(&self.get_path(location.parent).await?, &location.name);
        let fallback = fallback.content.map(|complete| (complete.manifest.get_size(), complete.version.mtime));
        Ok(Some(LostFile { path, lost_size, fallback, alternative_path }))
    }

    /// Brings the data of `complete` to this site.
    async fn retain_version(&self, complete: &CompleteVersion) -> Result<NewContent, Error> {
        let epochs = self.shared.chunks.get_epochs();
        self.shared.chunks.retain_content(&complete.manifest).await?;
        Ok(NewContent { manifest: complete.manifest.to_bytes(), mtime: TimeUpdate::At(complete.version.mtime), epochs })
    }

    /// Creates a file beside `file`, unless an earlier round has, and returns its path.
    async fn save_alternative(
        &self,
        file: &IncompleteFile,
        current: &Attributes,
        alternative: &CompleteVersion,
    ) -> Result<Bytes, Error> {
        let suffix = format!(".recovered-{}", file.inode);
        let name = [&file.name[..file.name.len().min(MAX_NAME_BYTES - suffix.len())], suffix.as_bytes()].concat();
        let content = self.retain_version(alternative).await?;
        let created =
            self.create_entry(file.parent, &name, 0, NewFile::Regular(content), Some(AccessMask::READ)).await?;
        if created.content.manifest == alternative.version.manifest {
            self.send_attribute_changes(created.attributes.inode, restrict_access(current, alternative)).await?;
        }
        Ok(join_path(&file.ancestors, &name))
    }
}

/// The owner, group and mode for `complete` at the path of `current`. They grant nobody more than its former ones, and
/// undo no later restriction.
fn restrict_access(current: &Attributes, complete: &CompleteVersion) -> AttributeChanges {
    let Ownership { mut uid, mut gid, mode } = complete.version.ownership;
    let mode = mode as u16 & current.mode & if complete.is_relocated { 0o700 } else { u16::MAX };
    if complete.former_occupant.is_none() {
        (uid, gid) = (current.uid, current.gid);
    }
    AttributeChanges { uid: Some(uid), gid: Some(gid), mode: Some(mode), ..AttributeChanges::default() }
}
