//! Makes the files whose data was lost with a retired site fall back to their last complete version.
//!
//! One client does it at one survivor, so all survivors get the same result and no conflict copy. Each file changes in one
//! transaction, and only if it is as the planner has seen it. So the procedure can be interrupted and repeated.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::slice;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use pandofs_chunks::{ChunkError, Manifest};
use pandofs_client::{Error, FileTime, Inode, NamespaceError, TimeUpdate, expect_reply};
use pandofs_progress::{
    Retirement, SITE_QUERY_TIMEOUT, SitePosition, SyncError, confirm_recovery, get_site_position, list_active_sites,
    wait_for_fetches, wait_for_merges,
};
use pandofs_protocol::{
    Call, ChangeToken, FileCopy, Location, NewContent, NewFile, Ownership, Restore, VersionId, append_name_suffix,
    format_lost_name,
};
use pandofs_store::SnapshotError;
use pandofs_transport::{ShardRouter, SiteId};
use pandofs_types::VersionVector;

use super::incomplete_files::{SubtreePaths, join_path};
use super::loader::load_history;
use super::planner::{CompleteVersion, Fallback, PathIndex, apply_later_changes, plan_fallback};
use super::retention::{close_window, retain_window};
use super::{FILE_CONCURRENCY, IncompleteFile, LostAndFound};
use crate::AdminClient;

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
    /// Set if the file gets a new inode. A save through a handle of the old one creates this path.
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
    #[error("cannot retain the history of the lost site: {0}")]
    Retention(#[from] SnapshotError),
}

/// What the rounds of one recovery share.
struct Recovery<'a> {
    retirements: &'a [Retirement],
    survivors: Vec<SiteId>,
    /// One for each survivor. The first makes all changes.
    site_clients: Vec<AdminClient>,
    report: &'a dyn Fn(LostFile),
    /// The ownership that each file had at its first report, and its last report.
    reports: RefCell<BTreeMap<(Inode, VersionId), (Ownership, LostFile)>>,
    restored_versions: RefCell<Vec<CompleteVersion>>,
    unsaved_versions: BTreeMap<SiteId, Vec<(Bytes, u64)>>,
}

/// Follows [`pandofs_progress::retire_sites`], which returned `retirements`. Calls `report` for each file before it
/// changes it, and again if a user's call then changes the outcome. Returns when all survivors hold all data.
/// Needs an administrator's certificate.
pub async fn recover_lost_files(
    router: &Rc<ShardRouter>,
    retirements: &[Retirement],
    timeout: Duration,
    report: impl Fn(LostFile),
) -> Result<LostAndFound, RecoveryError> {
    let deadline = router.runtime.get_monotonic_time().saturating_add(timeout);
    let mut survivors = list_active_sites(router, SITE_QUERY_TIMEOUT).await;
    survivors.retain(|&site| retirements.iter().all(|retirement| retirement.site != site));
    survivors.first().ok_or(RecoveryError::NoSurvivor)?;
    let mut recovery = Recovery {
        retirements,
        site_clients: survivors.iter().map(|&site| AdminClient::connect_as_root(router, site)).collect(),
        survivors,
        report: &report,
        reports: RefCell::default(),
        restored_versions: RefCell::default(),
        unsaved_versions: BTreeMap::new(),
    };
    // A later round plans again for the files that users have changed meanwhile.
    loop {
        match recovery.run_round(router, deadline).await {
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

impl Recovery<'_> {
    async fn run_round(&mut self, router: &Rc<ShardRouter>, deadline: Duration) -> Result<LostAndFound, RecoveryError> {
        // A shorter wait would never end while the survivors lag behind each other by more than that.
        let get_remaining_time = || deadline.saturating_sub(router.runtime.get_monotonic_time()).max(ROUND_TIMEOUT);
        let (client, survivors, retirements) = (&self.site_clients[0], &self.survivors, self.retirements);
        check_positions(router, survivors, retirements, |position| &position.merged).await?;
        let unrecovered_sites = self.retain_windows(router).await?;
        self.restore_files(get_remaining_time()).await?;
        for site in unrecovered_sites {
            let restored = self.restored_versions.get_mut();
            self.unsaved_versions.insert(site, client.fill_lost_and_found(site, restored, &self.site_clients).await?);
        }
        confirm_recovery(router, survivors, retirements, ROUND_TIMEOUT).await?;
        check_positions(router, survivors, retirements, |position| &position.complete).await?;
        wait_for_fetches(router, survivors, get_remaining_time()).await?;
        let mut directory_names = Vec::new();
        for &Retirement { site, .. } in retirements {
            for &survivor in survivors {
                close_window(router, survivor, site).await?;
            }
            directory_names.extend(client.find_lost_and_found(site).await?);
        }
        Ok(LostAndFound {
            directory_names,
            unsaved_versions: self.unsaved_versions.values().flatten().cloned().collect(),
        })
    }

    /// Returns the lost sites whose recovery a survivor still awaits.
    async fn retain_windows(&self, router: &Rc<ShardRouter>) -> Result<BTreeSet<SiteId>, RecoveryError> {
        let mut sites = BTreeSet::new();
        for &survivor in &self.survivors {
            let stored = get_site_position(router, survivor, SITE_QUERY_TIMEOUT).await?.retirements;
            for &Retirement { site, .. } in self.retirements {
                if stored.get(site).is_some_and(|retirement| retirement.awaits_recovery) {
                    retain_window(router, survivor, site).await?;
                    sites.insert(site);
                }
            }
        }
        Ok(sites)
    }

    async fn list_lost_files(&self) -> Result<Vec<IncompleteFile>, Error> {
        let (client, layout) = (&self.site_clients[0], &self.site_clients[0].get_router().layout);
        let (mut files, mut paths) = (Vec::new(), SubtreePaths::new(Inode::ROOT));
        for shard in layout.list_shards() {
            let origins = layout.list_sites().filter(|&origin| origin != client.get_site());
            let mut pending = client.list_pending_files(shard, origins).await?;
            // This site has skipped a hidden version that the concurrent rename of another survivor keeps visible.
            for other in &self.site_clients[1..] {
                pending.extend(other.list_pending_files(shard, self.retirements.iter().map(|each| each.site)).await?);
            }
            let is_lost = async |manifest: &Manifest| self.is_content_lost(manifest).await;
            files.extend(client.list_shard_files(pending, &mut paths, is_lost).await?);
        }
        Ok(files)
    }

    /// A transfer to full disks leaves chunks on single replicas. They are readable, but count as lost if no survivor can store them.
    async fn is_content_lost(&self, manifest: &Manifest) -> Result<bool, Error> {
        if self.site_clients[0].get_chunk_client().is_content_lost(manifest, &self.survivors).await? {
            return Ok(true);
        }
        for chunks in self.site_clients.iter().map(|client| client.get_chunk_client()) {
            if chunks.is_content_durable(manifest).await {
                return Ok(false);
            }
        }
        for chunks in self.site_clients.iter().map(|client| client.get_chunk_client()) {
            if chunks.retain_contents(slice::from_ref(manifest)).await != Err(ChunkError::NoSpace) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn restore_files(&self, merge_timeout: Duration) -> Result<(), RecoveryError> {
        let (client, files) = (&self.site_clients[0], self.list_lost_files().await?);
        if files.is_empty() {
            return Ok(());
        }
        // A survivor frees the data that it has overwritten. Once that write is merged here, the file has another token.
        wait_for_merges(client.get_router(), &self.survivors, client.get_site(), merge_timeout).await?;
        let history =
            load_history(&self.site_clients, files.iter().flat_map(IncompleteFile::list_own_inodes), &[]).await?;
        let index = PathIndex::new(&history);
        let results = stream::iter(&files).map(async |file| {
            let fallback = client.run_planner(&self.survivors, |facts| plan_fallback(&history, &index, file, facts));
            self.restore_file(file, fallback.await?).await
        });
        // An error must not cancel the other files.
        Ok(results.buffer_unordered(FILE_CONCURRENCY).fold(Ok(()), async |outcome, result| outcome.and(result)).await?)
    }

    /// Reports `file` before the transaction, after which no later run can tell that it has lost a version.
    async fn restore_file(
        &self,
        file: &IncompleteFile,
        Fallback { content, alternatives }: Fallback,
    ) -> Result<(), Error> {
        let (client, expected) = (&self.site_clients[0], ChangeToken::from(file.attributes));
        let manifests = Vec::from_iter(content.iter().map(|version| version.manifest.clone()));
        // Fetching the data from another survivor can take long, so it precedes the check of the token.
        client.get_chunk_client().retain_contents(&manifests).await?;
        let name = client.find_visible_name(file.inode, &Location::new(file.parent, file.name.clone()), &[]).await?;
        let check_token = async || match ChangeToken::from(client.fetch_file(file.inode).await?.attributes) == expected
        {
            true => Ok(()),
            false => Err(Error::from(NamespaceError::FileChanged)),
        };
        // A writer that has truncated the file saves its edits now, and they replace the lost version. A tag has no writer.
        match file.attributes.is_immutable() {
            true => check_token().await?,
            false => client.run_with_delegation(file.inode, check_token()).await?,
        }
        let mut alternative_paths = Vec::new();
        for alternative in alternatives {
            let names = list_serial_names(&file.name, format!(".recovered-{}", file.inode));
            alternative_paths
                .push(join_path(&file.ancestors, &client.save_copy(file.parent, names, &alternative).await?));
            self.restored_versions.borrow_mut().push(alternative);
        }
        let (key, current) = ((file.inode, file.version), file.attributes.get_ownership());
        let reported = self.reports.borrow().get(&key).map_or(current, |(ownership, _)| *ownership);
        let ownership = content.as_ref().map(|version| apply_later_changes(version.ownership, reported, current));
        let new_ownership = ownership.filter(|ownership| *ownership != current);
        let lost_file = LostFile {
            path: join_path(&file.ancestors, &name),
            lost_size: file.size,
            fallback: content.as_ref().map(|version| (version.manifest.get_size(), version.mtime)),
            alternative_paths,
            handle_path: new_ownership.map(|_| join_path(&file.ancestors, &format_lost_name(&name, file.inode))),
        };
        let previous = self.reports.borrow_mut().insert(key, (reported, lost_file.clone()));
        if previous.is_none_or(|(_, previous)| previous != lost_file) {
            (self.report)(lost_file);
        }
        if file.attributes.is_immutable() {
            client.record_tag_loss(&file.ancestors).await?;
        }
        let new_content = content.as_ref().map_or(NewContent::EMPTY, CompleteVersion::to_new_content);
        let create_call = |epochs| {
            Call::Restore(Restore { expected, content: NewContent { epochs, ..new_content.clone() }, new_ownership })
        };
        let send_restore =
            async || expect_reply!(client.send_with_contents(&manifests, create_call).await?, Attributes);
        match send_restore().await {
            // A writer that waits for the lost data can take the delegation again and again.
            Err(Error::Namespace(NamespaceError::FileChanged)) => {
                client.run_with_delegation(file.inode, send_restore()).await
            }
            result => result,
        }?;
        self.restored_versions.borrow_mut().extend(content);
        Ok(())
    }
}

impl CompleteVersion {
    fn to_new_content(&self) -> NewContent {
        NewContent { manifest: self.manifest.to_bytes(), mtime: TimeUpdate::At(self.mtime), ..NewContent::EMPTY }
    }
}

impl AdminClient {
    /// Creates a file with `version`, unless an earlier round has, under the first of `names` that no other file has.
    pub(super) async fn save_copy(
        &self,
        parent: Inode,
        names: impl Iterator<Item = Bytes>,
        version: &CompleteVersion,
    ) -> Result<Bytes, Error> {
        let &CompleteVersion { mtime, ownership, .. } = version;
        for name in names {
            let file = NewFile::Regular(version.to_new_content());
            let copy = FileCopy { name: name.clone(), file, ownership, atime: mtime, mtime, xattrs: Vec::new() };
            match self.create_first_files(parent, &[copy]).await {
                Err(Error::Namespace(NamespaceError::AlreadyExists)) => {}
                result => return result.map(|_| name),
            }
            let existing = self.read_source_file(self.lookup_entry(parent, &name).await?.inode).await?;
            if existing.content == version.manifest.to_bytes() {
                return Ok(name);
            }
        }
        Err(NamespaceError::AlreadyExists.into())
    }
}

/// Yields `name` with `suffix`, and then with `-2`, `-3` and so on after that.
pub(super) fn list_serial_names(name: &[u8], suffix: String) -> impl Iterator<Item = Bytes> {
    (1u32..).map(move |serial| match serial {
        1 => append_name_suffix(name, &suffix),
        _ => append_name_suffix(name, &format!("{suffix}-{serial}")),
    })
}
