//! Makes the files whose data was lost with a retired site fall back to their last complete version.
//!
//! One client does it, by ordinary commits at one survivor, so all survivors get the same result and no conflict copy.
//! That survivor lacks the data of every lost version, and so has retained it, with each version since its own last
//! complete one. The newest of those that any survivor holds is the fallback. Repeating the procedure is harmless.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use pandofs_chunks::Manifest;
use pandofs_progress::{
    Retirement, SITE_QUERY_TIMEOUT, SitePosition, SyncError, get_site_position, list_active_sites, wait_for_merges,
    wait_for_replication,
};
use pandofs_protocol::{Call, Commit, CommitOutcome, NewContent, RetainedVersion, VersionId};
use pandofs_transport::{ShardId, ShardRouter, SiteId};
use pandofs_types::VersionVector;

use crate::error::expect_reply;
use crate::{AccessMask, Client, Credentials, Error, FileTime, Inode, NamespaceError, TimeUpdate};

const FILE_CONCURRENCY: usize = 32;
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
}

/// The current version of a file, whose data no survivor holds.
struct AbsentContent {
    inode: Inode,
    version: VersionId,
    size: u64,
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
        for shard in router.layout.list_shards() {
            let retained = self.list_retained_versions(shard).await?;
            let candidates = retained.iter().flat_map(|(&inode, versions)| {
                let copies = versions.iter().filter_map(|version| version.copy_inode);
                BTreeSet::from_iter(copies.chain([inode])).into_iter().map(move |inode| (inode, versions))
            });
            let find_file = async |(inode, versions)| {
                Ok::<_, Error>(self.find_absent_content(inode, survivors).await?.map(|absent| (absent, versions)))
            };
            let files = stream::iter(candidates).map(find_file).buffer_unordered(FILE_CONCURRENCY);
            let files: Vec<_> = files.try_filter_map(async |file| Ok(file)).try_collect().await?;
            if files.is_empty() {
                continue;
            }
            // A survivor frees the data that it has overwritten. Once that write is merged here, the commit is refused.
            wait_for_merges(router, survivors, self.get_site(), ROUND_TIMEOUT).await?;
            let restore_file = async |(absent, versions): (AbsentContent, &Vec<RetainedVersion>)| {
                self.restore_file(absent, versions, survivors).await.map(|file| file.into_iter().for_each(&report))
            };
            // An error must not cancel the other files, whose changes would go unreported.
            let results = stream::iter(files).map(restore_file).buffer_unordered(FILE_CONCURRENCY);
            results.fold(Ok(()), async |outcome, result| outcome.and(result)).await?;
        }
        Ok(())
    }

    /// The versions of each file are sorted from the oldest to the newest.
    async fn list_retained_versions(&self, shard: ShardId) -> Result<BTreeMap<Inode, Vec<RetainedVersion>>, Error> {
        let (mut files, mut next_cursor) = (BTreeMap::<_, Vec<_>>::new(), Some(Bytes::new()));
        while let Some(cursor) = next_cursor {
            let page =
                expect_reply!(self.send_call(Call::ListRetainedVersions { shard, cursor }).await?, RetainedVersions)?;
            page.versions.into_iter().for_each(|(inode, version)| files.entry(inode).or_default().push(version));
            next_cursor = page.next_cursor;
        }
        Ok(files)
    }

    async fn find_absent_content(&self, inode: Inode, survivors: &[SiteId]) -> Result<Option<AbsentContent>, Error> {
        let file = match self.fetch_file(inode, AccessMask::READ, false).await {
            Err(error) if error.is_not_found() => return Ok(None),
            result => result?,
        };
        let is_absent =
            self.shared.chunks.is_content_lost(&Manifest::decode(file.content.manifest)?, survivors).await?;
        Ok(is_absent.then_some(AbsentContent { inode, version: file.content.version, size: file.attributes.size }))
    }

    async fn restore_file(
        &self,
        AbsentContent { inode, version: base, size: lost_size }: AbsentContent,
        versions: &[RetainedVersion],
        survivors: &[SiteId],
    ) -> Result<Option<LostFile>, Error> {
        let (mut content, mut fallback) = (NewContent::EMPTY, None);
        for version in versions.iter().rev() {
            let manifest = Manifest::decode(version.manifest.clone())?;
            if !self.shared.chunks.is_content_lost(&manifest, survivors).await? {
                let epochs = self.shared.chunks.get_epochs();
                self.shared.chunks.retain_content(&manifest).await?;
                content =
                    NewContent { manifest: version.manifest.clone(), mtime: TimeUpdate::At(version.mtime), epochs };
                fallback = Some((manifest.get_size(), version.mtime)).filter(|&(size, _)| size > 0);
                break;
            }
        }
        let commit = Commit { inode, base, content, rebase_on_remote: true, opened_at: u64::MAX, lock_holder: None };
        let result = self.send_call(Call::Commit(commit)).await;
        if let Err(Error::Namespace(NamespaceError::OutdatedChunks { required })) = result {
            // The next round protects the chunks in that epoch.
            self.shared.chunks.raise_epochs(required);
        }
        // Otherwise a user has overwritten or deleted the file meanwhile.
        let CommitOutcome::Committed(_) = expect_reply!(result?, Commit)? else {
            return Ok(None);
        };
        let location = self.locate_file(inode).await?;
        let mut names: Vec<_> =
            self.get_path(location.parent).await?.into_iter().map(|component| component.name).collect();
        names.push(location.name);
        Ok(Some(LostFile { path: names.join(&b'/').into(), lost_size, fallback }))
    }
}
