//! The files whose current version has been merged ahead of its data.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::slice;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use pandofs_chunks::Manifest;
use pandofs_protocol::{Call, Location, PendingFile, VersionId};
use pandofs_transport::{ShardId, SiteId};

use crate::displacements::ignore_inaccessible;
use crate::error::expect_reply;
use crate::{AccessMask, Client, Error, FileKind, FileTime, Inode, PathComponent};

const FILE_CONCURRENCY: usize = 32;

/// A file whose data is missing, in whole or in part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IncompleteFile {
    pub inode: Inode,
    /// Its `origin` is the site that wrote the data.
    pub version: VersionId,
    pub size: u64,
    pub(crate) manifest: Manifest,
    pub(crate) parent: Inode,
    pub(crate) ancestors: Vec<PathComponent>,
    pub(crate) name: Bytes,
    /// The hard links besides `name`.
    pub(crate) other_links: Vec<Location>,
    /// The files of which it is or was a conflict copy.
    sources: BTreeSet<Inode>,
}

impl IncompleteFile {
    /// Relative to `directory`, which is one of its ancestors. A conflict copy has the path of its file.
    pub fn get_path(&self, directory: Inode) -> Bytes {
        let start =
            self.ancestors.iter().position(|component| component.inode == directory).map_or(0, |index| index + 1);
        join_path(&self.ancestors[start..], &self.name)
    }

    pub(crate) fn list_own_inodes(&self) -> impl Iterator<Item = Inode> {
        self.sources.iter().copied().chain([self.inode])
    }
}

pub(crate) fn join_path(ancestors: &[PathComponent], name: &[u8]) -> Bytes {
    Vec::from_iter(ancestors.iter().map(|component| &component.name[..]).chain([name])).join(&b'/').into()
}

/// Earlier content of a path, of which the site holds all data.
#[derive(Clone, Debug)]
pub struct EarlierVersion {
    manifest: Manifest,
    pub mtime: FileTime,
}

impl EarlierVersion {
    pub fn get_size(&self) -> u64 {
        self.manifest.get_size()
    }
}

impl Client {
    /// The files in the subtree of `directory` that the user may read, and whose data this site does not hold in full.
    /// Sorted by path.
    pub async fn list_incomplete_files(&self, directory: Inode) -> Result<Vec<IncompleteFile>, Error> {
        let mut files = Vec::new();
        for shard in self.get_router().layout.list_shards() {
            files.extend(self.list_shard_files(shard, directory, &[self.get_site()]).await?);
        }
        files.sort_by_cached_key(|file| file.get_path(directory));
        Ok(files)
    }

    /// `None` if this site holds all data of the regular file `name` in `parent`.
    pub async fn get_incomplete_file(&self, parent: Inode, name: &[u8]) -> Result<Option<IncompleteFile>, Error> {
        let (inode, ancestors) = (self.lookup_entry(parent, name).await?.inode, self.get_path(parent).await?);
        let file = self.check_file(inode, ancestors, &[self.get_site()]).await?;
        // The file can have other names.
        Ok(file.map(|file| IncompleteFile { parent, name: Bytes::copy_from_slice(name), ..file }))
    }

    /// What the path of `file` has last held in full at this site. It stays readable while `file` is incomplete.
    pub async fn find_last_complete_version(&self, file: &IncompleteFile) -> Result<Option<EarlierVersion>, Error> {
        let history = self.load_history(slice::from_ref(file), slice::from_ref(self)).await?;
        let content = self.find_fallback(file, &history, &[self.get_site()]).await?.content;
        Ok(content.map(|content| EarlierVersion { manifest: content.manifest, mtime: content.version.mtime }))
    }

    /// Reads `length` bytes at `offset`, or fewer at the end of `version`.
    pub async fn read_earlier_version(
        &self,
        version: &EarlierVersion,
        offset: u64,
        length: usize,
    ) -> Result<Bytes, Error> {
        Ok(self.shared.chunks.read_range(&version.manifest, offset, length).await?)
    }

    /// The files of `shard` in the subtree of `directory` with data that none of `holders` has.
    pub(crate) async fn list_shard_files(
        &self,
        shard: ShardId,
        directory: Inode,
        holders: &[SiteId],
    ) -> Result<Vec<IncompleteFile>, Error> {
        let (mut paths, mut candidates) = (BTreeMap::new(), BTreeMap::new());
        for PendingFile { inode, source, parent, other_links } in self.list_pending_files(shard).await? {
            if let Entry::Vacant(entry) = paths.entry(parent) {
                let is_selected = |path: &Vec<PathComponent>| {
                    path.iter().all(|component| !component.name.is_empty())
                        && (directory == Inode::ROOT || path.iter().any(|component| component.inode == directory))
                };
                let path = ignore_inaccessible(self.get_path(parent).await)?.filter(is_selected);
                let can_list =
                    path.is_some() && ignore_inaccessible(self.check_access(parent, AccessMask::READ).await)?.is_some();
                entry.insert(path.filter(|_| can_list));
            }
            if let Some(path) = &paths[&parent] {
                candidates
                    .entry(inode)
                    .or_insert_with(|| (path.clone(), BTreeSet::new(), other_links))
                    .1
                    .insert(source);
            }
        }
        let check_file = async |(inode, (ancestors, sources, other_links))| {
            let file = ignore_inaccessible(self.check_file(inode, ancestors, holders).await)?.flatten();
            Ok(file.map(|file| IncompleteFile { sources, other_links, ..file }))
        };
        let files = stream::iter(candidates).map(check_file).buffered(FILE_CONCURRENCY);
        files.try_filter_map(async |file| Ok(file)).try_collect().await
    }

    async fn list_pending_files(&self, shard: ShardId) -> Result<BTreeSet<PendingFile>, Error> {
        let mut files = BTreeSet::new();
        for origin in self.get_router().layout.list_sites().filter(|&origin| origin != self.get_site()) {
            let mut next_cursor = Some(0);
            while let Some(cursor) = next_cursor {
                let reply = self.send_call(Call::ListPendingFiles { shard, origin, cursor }).await?;
                let page = expect_reply!(reply, PendingFiles)?;
                files.extend(page.files);
                next_cursor = page.next_cursor;
            }
        }
        Ok(files)
    }

    async fn check_file(
        &self,
        inode: Inode,
        ancestors: Vec<PathComponent>,
        holders: &[SiteId],
    ) -> Result<Option<IncompleteFile>, Error> {
        let file = self.fetch_file(inode, AccessMask::READ, false).await?;
        if file.attributes.kind != FileKind::Regular {
            return Ok(None);
        }
        let manifest = Manifest::decode(file.content.manifest)?;
        if !self.shared.chunks.is_content_lost(&manifest, holders).await? {
            return Ok(None);
        }
        let (version, size, location) = (file.content.version, file.attributes.size, self.locate_file(inode).await?);
        Ok(Some(IncompleteFile {
            inode,
            version,
            size,
            manifest,
            parent: location.parent,
            ancestors,
            name: location.name,
            other_links: Vec::new(),
            sources: BTreeSet::new(),
        }))
    }
}
