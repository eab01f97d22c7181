//! Makes the files whose data was lost with a retired site fall back to their last complete version.
//!
//! One client does it, by ordinary commits at one survivor, so all survivors get the same result and no conflict copy.
//! The newest content of the path that any survivor holds in full is the fallback. Repeating the procedure is harmless.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use pandofs_chunks::Manifest;
use pandofs_client::{
    AccessMask, AttributeChanges, Attributes, Credentials, Error, FileTime, Inode, NamespaceError, TimeUpdate,
};
use pandofs_progress::{
    Retirement, SITE_QUERY_TIMEOUT, SitePosition, SyncError, confirm_recovery, get_site_position, list_active_sites,
    wait_for_fetches, wait_for_merges,
};
use pandofs_protocol::limits::MAX_NAME_BYTES;
use pandofs_protocol::{DisplacedVersion, Location, NewContent, NewFile, Ownership, VersionId};
use pandofs_transport::{ShardRouter, SiteId};
use pandofs_types::VersionVector;

use crate::AdminClient;
use crate::displacements::ignore_inaccessible;
use crate::fallback::{CompleteVersion, Fallback};
use crate::incomplete_files::{IncompleteFile, SubtreePaths, join_path};
use crate::replacement::Transfer;

pub(crate) const FILE_CONCURRENCY: usize = 32;
/// The files whose fallbacks are looked up together.
const BATCH_SIZE: usize = 4096;
/// The transfers that wait for calls in flight.
const TRANSFER_CONCURRENCY: usize = 1024;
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
    /// New files with the other complete versions, if the inode and its paths had different ones.
    pub alternative_paths: Vec<Bytes>,
    /// Where the open handles of the file continue, if they must not read the version that it has now.
    pub handle_path: Option<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryError {
    #[error("no site is left")]
    NoSurvivor,
    #[error(transparent)]
    Replication(#[from] SyncError),
    #[error("cannot restore the lost files: {0}")]
    Restoration(#[from] Error),
    #[error("/{0} exists, and is not a directory that only root can access; rename it")]
    DirectoryNameTaken(String),
}

/// What the rounds of one recovery share.
#[derive(Default)]
struct RecoveryProgress {
    /// With the attributes that each file had at its report.
    reported_versions: RefCell<BTreeMap<(Inode, VersionId), Attributes>>,
    /// From then on, the lost versions that survivors displace are those of files that the recovery has seen.
    has_filled_lost_and_found: Cell<bool>,
}

/// Follows [`pandofs_progress::retire_sites`], which returned `retirements`. Calls `report` for each file before it
/// changes it, and again if that has gained a `handle_path`. Returns when all survivors hold all data.
/// Needs an administrator's certificate.
///
/// Returns the names of the directories in the root that hold what the lost sites displaced after a lost write.
pub async fn recover_lost_files(
    router: &Rc<ShardRouter>,
    retirements: &[Retirement],
    timeout: Duration,
    report: impl Fn(LostFile),
) -> Result<Vec<String>, RecoveryError> {
    let deadline = router.runtime.get_monotonic_time().saturating_add(timeout);
    let mut survivors = list_active_sites(router, SITE_QUERY_TIMEOUT).await;
    survivors.retain(|&site| retirements.iter().all(|retirement| retirement.site != site));
    let client = AdminClient::connect_as_root(router, *survivors.first().ok_or(RecoveryError::NoSurvivor)?);
    let progress = RecoveryProgress::default();
    // A later round finds the lost versions that survivors had meanwhile moved to other files.
    // A shorter wait would never end while the survivors lag behind each other by more than that.
    let get_remaining_time = || deadline.saturating_sub(router.runtime.get_monotonic_time()).max(ROUND_TIMEOUT);
    let run_round = async || {
        check_positions(router, &survivors, retirements, |position| &position.merged).await?;
        client.restore_files(&survivors, retirements, &progress, get_remaining_time(), &report).await?;
        confirm_recovery(router, &survivors, retirements, ROUND_TIMEOUT).await?;
        check_positions(router, &survivors, retirements, |position| &position.complete).await?;
        wait_for_fetches(router, &survivors, get_remaining_time()).await?;
        Ok(client.list_lost_and_found(retirements).await?)
    };
    loop {
        match run_round().await {
            result @ Err(RecoveryError::DirectoryNameTaken(_)) => return result,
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

impl AdminClient {
    async fn restore_files(
        &self,
        survivors: &[SiteId],
        retirements: &[Retirement],
        progress: &RecoveryProgress,
        merge_timeout: Duration,
        report: impl Fn(LostFile),
    ) -> Result<(), RecoveryError> {
        let router = self.get_router();
        let site_clients = Vec::from_iter(survivors.iter().map(|&site| AdminClient::connect_as_root(router, site)));
        let (mut files, mut paths) = (Vec::new(), SubtreePaths::new(Inode::ROOT));
        for shard in router.layout.list_shards() {
            let origins = router.layout.list_sites().filter(|&origin| origin != self.get_site());
            let mut pending = self.list_pending_files(shard, origins).await?;
            // This site has skipped a hidden version that the concurrent rename of another survivor keeps visible.
            for client in &site_clients[1..] {
                pending.extend(client.list_pending_files(shard, retirements.iter().map(|each| each.site)).await?);
            }
            files.extend(self.list_shard_files(pending, &mut paths, survivors).await?);
        }
        let is_first_fill = !progress.has_filled_lost_and_found.get();
        if files.is_empty() && !is_first_fill {
            return Ok(());
        }
        // A survivor frees the data that it has overwritten. Once that write is merged here, the commit is refused.
        wait_for_merges(router, survivors, self.get_site(), merge_timeout).await?;
        let mut fallbacks = Vec::new();
        for files in files.chunks(BATCH_SIZE) {
            let history = self.load_history(files, &site_clients).await?;
            let results = stream::iter(files).map(|file| self.find_fallback(file, &history, survivors));
            fallbacks.extend(results.buffered(FILE_CONCURRENCY).try_collect::<Vec<_>>().await?);
        }
        // This comes first, because a restored file no longer shows when its write was lost.
        for retirement in retirements {
            self.fill_lost_and_found(retirement, &files, &fallbacks, &site_clients, is_first_fill).await?;
        }
        progress.has_filled_lost_and_found.set(true);
        let restore_file = async |(file, fallback): (&IncompleteFile, _)| {
            let report_once = |lost_file, attributes| {
                *progress.reported_versions.borrow_mut().entry((file.inode, file.version)).or_insert_with(|| {
                    report(lost_file);
                    attributes
                })
            };
            // A writer that has truncated the file saves its edits now, and they replace the lost version.
            ignore_inaccessible(self.overwrite_version(file.inode, file.version, None).await)?;
            Ok(self.restore_file(file, fallback, report_once).await?)
        };
        // An error must not cancel the other files.
        let transfers = stream::iter(files.iter().zip(fallbacks)).map(restore_file).buffer_unordered(FILE_CONCURRENCY);
        let finish_transfer = async |transfer: Result<Option<Transfer>, RecoveryError>| match transfer? {
            Some(transfer) => Ok(self.finish_transfer(transfer, &report).await?),
            None => Ok(()),
        };
        let results = transfers.map(finish_transfer).buffer_unordered(TRANSFER_CONCURRENCY);
        results.fold(Ok(()), async |outcome, result| outcome.and(result)).await
    }

    /// Calls `report` before the commit, after which no later run can tell that the file has lost a version. `report` gets
    /// the current attributes, and returns those of its first call for this version.
    async fn restore_file(
        &self,
        file: &IncompleteFile,
        fallback: Fallback,
        report: impl FnOnce(LostFile, Attributes) -> Attributes,
    ) -> Result<Option<Transfer>, Error> {
        let IncompleteFile { inode, version: base, size: lost_size, .. } = *file;
        // This can wait for a new leader, so it precedes the check of the version.
        let is_open = fallback.content.is_some() && self.has_open_handles(inode).await?;
        let current = match ignore_inaccessible(self.fetch_file(inode).await)? {
            Some(current) if current.content.version == base => current.attributes,
            // A user has overwritten or deleted the file meanwhile.
            _ => return Ok(None),
        };
        if current.link_count == 1 && self.has_transferred_links(file).await? {
            return self.finish_replacement(file, is_open).await.map(|_| None);
        }
        let (mut content, mut alternative_paths) = (NewContent::EMPTY, Vec::new());
        let mut names = list_serial_names(&file.name, format!(".recovered-{inode}"));
        for alternative in &fallback.alternatives {
            let ownership = restrict_access(&current, alternative);
            let (_, name) = self.save_copy(file.parent, &mut names, &alternative.version, ownership).await?;
            alternative_paths.push(join_path(&file.ancestors, &name));
        }
        let mut replacement = None;
        if let Some(complete) = &fallback.content {
            let changes = restrict_access(&current, complete);
            if (changes.uid, changes.gid, changes.mode) == (Some(current.uid), Some(current.gid), Some(current.mode)) {
                content = self.retain_version(&complete.version).await?;
            } else {
                replacement = Some((changes.gid, self.create_replacement(file, &complete.version, changes).await?));
            }
        }
        let handle_path = if is_open && replacement.is_some() { Some(self.get_lost_path(file).await?) } else { None };
        let location = self.locate_file(inode).await?;
        let name = self.find_visible_name(inode, &Location::new(location.parent, location.name), &[]).await?;
        let path = join_path(&self.get_path(location.parent).await?, &name);
        let fallback = fallback.content.map(|complete| (complete.manifest.get_size(), complete.version.mtime));
        let lost_file = LostFile { path, lost_size, fallback, alternative_paths, handle_path };
        let reported_attributes = report(lost_file.clone(), current);
        let Some((replacement_gid, (replacement, replacement_name))) = replacement else {
            return self.overwrite_version(inode, base, Some(content)).await.map(|_| None);
        };
        let result = self.transfer_links(file, &current, replacement).await;
        if result.is_err() {
            self.cancel_transfer(file, &current, &replacement_name).await?;
        }
        let (file, former_mode, former_xattrs) = (file.clone(), current.mode, result?);
        Ok(Some(Transfer {
            file,
            former_mode,
            former_xattrs,
            reported_attributes,
            replacement,
            replacement_gid,
            replacement_name,
            lost_file,
        }))
    }

    /// Brings the data of `version` to this site.
    async fn retain_version(&self, version: &DisplacedVersion) -> Result<NewContent, Error> {
        let epochs = self.get_chunk_client().get_epochs();
        self.get_chunk_client().retain_content(&Manifest::decode(version.manifest.clone())?).await?;
        Ok(NewContent { manifest: version.manifest.clone(), mtime: TimeUpdate::At(version.mtime), epochs })
    }

    /// Creates a file with the content of `version`, unless an earlier round has, under the first of `names` that no other
    /// file has. Returns its inode and name.
    pub(crate) async fn save_copy(
        &self,
        parent: Inode,
        names: impl Iterator<Item = Vec<u8>>,
        version: &DisplacedVersion,
        ownership: AttributeChanges,
    ) -> Result<(Inode, Vec<u8>), Error> {
        for name in names {
            let file = NewFile::Regular(self.retain_version(version).await?);
            let created = match self.create_entry(parent, &name, 0, file, Some(AccessMask::READ)).await {
                Err(Error::Namespace(NamespaceError::IsDirectory)) => continue,
                result => result?,
            };
            if created.content.manifest == version.manifest {
                // A user can have restricted a copy to which an earlier round has given a link.
                let allowed_mode = if created.attributes.link_count > 1 { created.attributes.mode } else { u16::MAX };
                let ownership = AttributeChanges { mode: ownership.mode.map(|mode| mode & allowed_mode), ..ownership };
                self.send_attribute_changes(created.attributes.inode, ownership).await?;
                return Ok((created.attributes.inode, name));
            }
        }
        Err(NamespaceError::AlreadyExists.into())
    }
}

/// Yields `name` with `suffix`, and then with `-2`, `-3` and so on after that.
pub(crate) fn list_serial_names(name: &[u8], suffix: String) -> impl Iterator<Item = Vec<u8>> {
    (1u32..).map(move |serial| match serial {
        1 => append_suffix(name, &suffix),
        _ => append_suffix(name, &format!("{suffix}-{serial}")),
    })
}

pub(crate) fn append_suffix(name: &[u8], suffix: &str) -> Vec<u8> {
    [&name[..name.len().min(MAX_NAME_BYTES - suffix.len())], suffix.as_bytes()].concat()
}

/// The owner, group and mode for `complete` at the path of `current`. They grant nobody more than its former ones, and
/// undo no later restriction.
fn restrict_access(current: &Attributes, complete: &CompleteVersion) -> AttributeChanges {
    let Ownership { mut uid, mut gid, mode: former_mode } = complete.version.ownership;
    let mut former_mode = former_mode as u16 & if complete.is_relocated { 0o700 } else { u16::MAX };
    if complete.former_occupant.is_none() {
        if gid != current.gid {
            // Any user can be inside or outside the former group.
            former_mode &= !0o2077 | ((former_mode >> 3 & former_mode & 0o7) * 0o011);
            gid = current.gid;
        }
        if uid != current.uid {
            // An owner can change the mode, and so read the content.
            uid = if former_mode & 0o044 == 0o044 { current.uid } else { Credentials::ROOT.uid };
            former_mode &= !0o4000;
        }
    }
    let mode = Some(former_mode & current.mode);
    AttributeChanges { uid: Some(uid), gid: Some(gid), mode, ..AttributeChanges::default() }
}
