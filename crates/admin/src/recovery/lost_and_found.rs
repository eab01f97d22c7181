//! Fills `/lost+found-SITE` with the [leftovers](super::planner::plan_leftovers) of a lost site.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use pandofs_client::{Error, FileKind, Inode, NamespaceError};
use pandofs_protocol::Attributes;
use pandofs_transport::SiteId;

use super::loader::load_history;
use super::lost_files::list_serial_names;
use super::planner::{CompleteVersion, KeptContents, Leftover, plan_leftovers};
use super::{FILE_CONCURRENCY, RecoveryError};
use crate::AdminClient;
use crate::admin_client::ignore_inaccessible;

/// The former directories may have been private.
const DIRECTORY_MODE: u16 = 0o700;
const CALL_CONCURRENCY: usize = 128;

/// What a recovery has done with the versions to which no file falls back.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LostAndFound {
    /// The directories in the root that hold them.
    pub directory_names: Vec<String>,
    /// The former path and the size of each version for which a survivor has no space.
    pub unsaved_versions: Vec<(Bytes, u64)>,
}

impl AdminClient {
    fn get_lost_and_found_name(&self, site: SiteId) -> String {
        format!("lost+found-{}", self.get_router().layout.get_site_name(site))
    }

    pub(super) async fn find_lost_and_found(&self, site: SiteId) -> Result<Option<String>, Error> {
        let name = self.get_lost_and_found_name(site);
        Ok(ignore_inaccessible(self.lookup_entry(Inode::ROOT, name.as_bytes()).await)?.map(|_| name))
    }

    /// `site_clients` are at the survivors. Returns the [`LostAndFound::unsaved_versions`].
    pub(super) async fn fill_lost_and_found(
        &self,
        lost_site: SiteId,
        restored: &[CompleteVersion],
        site_clients: &[AdminClient],
    ) -> Result<Vec<(Bytes, u64)>, RecoveryError> {
        let survivors = Vec::from_iter(site_clients.iter().map(|client| client.get_site()));
        let history = load_history(site_clients, [], &[lost_site]).await?;
        let kept = KeptContents::new(&history, &survivors, restored);
        let plan_file = async |inode| {
            self.run_planner(&survivors, |facts| plan_leftovers(&history, &kept, lost_site, inode, facts)).await
        };
        let mut leftovers =
            stream::iter(history.list_files()).map(plan_file).buffered(FILE_CONCURRENCY).try_concat().await?;
        leftovers.sort_by_key(|leftover| Reverse(leftover.timestamp));
        let mut unsaved = Vec::new();
        for client in site_clients {
            unsaved.extend(client.remove_excess_leftovers(&mut leftovers).await?);
        }
        if !leftovers.is_empty() {
            self.save_leftovers(self.create_lost_and_found(lost_site).await?, &leftovers).await?;
        }
        let describe_leftover = |Leftover { directories, name, content, .. }| {
            ([directories, vec![name]].concat().join(&b'/').into(), content.manifest.get_size())
        };
        Ok(unsaved.into_iter().map(describe_leftover).collect())
    }

    /// Takes from `leftovers` those whose data this site does not hold durably, as far as they exceed half of its free space.
    async fn remove_excess_leftovers(&self, leftovers: &mut Vec<Leftover>) -> Result<Vec<Leftover>, Error> {
        let chunks = self.get_chunk_client();
        let probes = stream::iter(&*leftovers)
            .map(async |leftover| !chunks.is_content_durable(&leftover.content.manifest).await);
        let are_missing: Vec<bool> = probes.buffered(FILE_CONCURRENCY).collect().await;
        if !are_missing.contains(&true) {
            return Ok(Vec::new());
        }
        let (mut free_bytes, mut are_missing) =
            (self.get_disk_usage().await?.available_bytes / 2, are_missing.into_iter());
        let is_excess = |leftover: &mut Leftover| {
            let byte_count =
                if are_missing.next() == Some(true) { leftover.content.manifest.get_allocated_bytes() } else { 0 };
            free_bytes.checked_sub(byte_count).map(|rest| free_bytes = rest).is_none()
        };
        Ok(leftovers.extract_if(.., is_excess).collect())
    }

    /// The first leftover of each path gets its plain name, unless a directory needs that.
    async fn save_leftovers(&self, top: Inode, leftovers: &[Leftover]) -> Result<(), Error> {
        let mut inodes = BTreeMap::<&[Bytes], Inode>::from([(&[][..], top)]);
        for depth in 1..=leftovers.iter().map(|leftover| leftover.directories.len()).max().unwrap_or(0) {
            let paths = BTreeSet::from_iter(leftovers.iter().filter_map(|leftover| leftover.directories.get(..depth)));
            let calls =
                stream::iter(&paths).map(|path| self.ensure_directory(inodes[&path[..depth - 1]], &path[depth - 1]));
            let created: Vec<_> =
                calls.buffered(CALL_CONCURRENCY).map_ok(|attributes| attributes.inode).try_collect().await?;
            inodes.extend(paths.into_iter().zip(created));
        }
        let mut paths = BTreeSet::new();
        let calls = stream::iter(leftovers).map(|Leftover { inode, timestamp, directories, name, content }| {
            let plain_name = paths.insert((directories, name)).then(|| name.clone());
            let names = plain_name.into_iter().chain(list_serial_names(name, format!(".{}-{inode}", timestamp.time)));
            self.save_copy(inodes[&directories[..]], names, content)
        });
        calls.buffer_unordered(CALL_CONCURRENCY).map_ok(drop).try_collect().await
    }

    /// Returns the attributes of whatever has `name`.
    async fn ensure_directory(&self, parent: Inode, name: &[u8]) -> Result<Attributes, Error> {
        match self.create_directory(parent, name, DIRECTORY_MODE).await {
            Err(Error::Namespace(NamespaceError::AlreadyExists)) => self.lookup(parent, name).await,
            result => result,
        }
    }

    async fn create_lost_and_found(&self, site: SiteId) -> Result<Inode, RecoveryError> {
        let name = self.get_lost_and_found_name(site);
        let attributes = self.ensure_directory(Inode::ROOT, name.as_bytes()).await?;
        let is_private = (attributes.kind, attributes.uid, attributes.mode & 0o077) == (FileKind::Directory, 0, 0);
        if is_private { Ok(attributes.inode) } else { Err(RecoveryError::DirectoryNameTaken(name)) }
    }
}
