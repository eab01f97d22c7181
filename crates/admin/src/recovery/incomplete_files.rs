//! The files whose current version has been merged ahead of its data.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::slice;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use pandofs_chunks::Manifest;
use pandofs_client::{AccessMask, Error, FileKind, FileTime, Inode, PathComponent, expect_reply};
use pandofs_progress::get_site_names;
use pandofs_protocol::{Attributes, Call, Location, NameHash, PendingFile, VersionId};
use pandofs_transport::{ShardId, SiteId};

use super::FILE_CONCURRENCY;
use super::loader::load_history;
use super::planner::{PathIndex, plan_fallback};
use crate::AdminClient;
use crate::admin_client::ignore_inaccessible;

const SITE_NAMES_TIMEOUT: Duration = Duration::from_secs(10);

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
    pub(crate) attributes: Attributes,
    /// The files of which it is or was a conflict copy.
    sources: BTreeSet<Inode>,
}

impl IncompleteFile {
    /// Relative to `directory`, which is one of its ancestors.
    pub fn get_path(&self, directory: Inode) -> Bytes {
        let start =
            self.ancestors.iter().position(|component| component.inode == directory).map_or(0, |index| index + 1);
        join_path(&self.ancestors[start..], &self.name)
    }

    pub(crate) fn list_locations(&self) -> Vec<Location> {
        [&[Location::new(self.parent, self.name.clone())], &self.other_links[..]].concat()
    }

    pub(crate) fn list_own_inodes(&self) -> impl Iterator<Item = Inode> {
        self.sources.iter().copied().filter(|&source| source != self.inode).chain([self.inode])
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

/// The paths of the directories in one subtree that the user may list.
pub(crate) struct SubtreePaths {
    root: Inode,
    /// `None` for any other directory.
    paths: BTreeMap<Inode, Option<Vec<PathComponent>>>,
}

impl SubtreePaths {
    pub fn new(root: Inode) -> Self {
        Self { root, paths: BTreeMap::new() }
    }

    async fn load_path(&mut self, client: &AdminClient, directory: Inode) -> Result<(), Error> {
        if let Entry::Vacant(entry) = self.paths.entry(directory) {
            let is_selected = |path: &Vec<PathComponent>| {
                path.iter().all(|component| !component.name.is_empty())
                    && (self.root == Inode::ROOT
                        || path.iter().any(|each| each.inode == self.root || each.members.contains(&self.root)))
            };
            let path = ignore_inaccessible(client.get_path(directory).await)?.filter(is_selected);
            let can_list = path.is_some()
                && ignore_inaccessible(client.check_access(directory, AccessMask::READ).await)?.is_some();
            entry.insert(path.filter(|_| can_list));
        }
        Ok(())
    }

    fn get_path(&self, directory: Inode) -> Option<&Vec<PathComponent>> {
        self.paths.get(&directory)?.as_ref()
    }
}

impl AdminClient {
    /// The files in the subtree of `directory` that the user may read, and whose data this site does not hold in full.
    /// Sorted by path. A file is listed once for each of its names.
    pub async fn list_incomplete_files(&self, directory: Inode) -> Result<Vec<IncompleteFile>, Error> {
        let (mut files, mut paths, site_count) =
            (Vec::new(), SubtreePaths::new(directory), self.list_site_names().await?.len());
        for shard in self.get_router().layout.list_shards() {
            let pending = self.list_pending_files(shard, (0..).map(SiteId).take(site_count)).await?;
            files.extend(
                self.list_shard_files(pending, &mut paths, async |manifest| self.lacks_content(manifest).await).await?,
            );
        }
        for file in &files {
            paths.load_path(self, file.parent).await?;
        }
        let links = stream::iter(&files).map(|file| self.list_links(file, &paths)).buffered(FILE_CONCURRENCY);
        let mut files = links.try_concat().await?;
        files.sort_by_cached_key(|file| file.get_path(directory));
        Ok(files)
    }

    /// The names of all sites by their index, including those that were added after this client started.
    pub async fn list_site_names(&self) -> Result<Vec<String>, Error> {
        let names = get_site_names(self.get_router(), self.get_site(), SITE_NAMES_TIMEOUT).await;
        names.map_err(|_| Error::Unavailable { shard: ShardId::TOPOLOGY })
    }

    /// `file` under each of its visible names in the directories of `paths`.
    async fn list_links(&self, file: &IncompleteFile, paths: &SubtreePaths) -> Result<Vec<IncompleteFile>, Error> {
        let (mut links, mut locations) = (Vec::new(), Vec::new());
        let template = IncompleteFile { other_links: Vec::new(), ..file.clone() };
        for claimed in &file.list_locations() {
            if let Some(ancestors) = paths.get_path(claimed.parent).cloned() {
                let (parent, name) = (claimed.parent, self.find_visible_name(file.inode, claimed, &locations).await?);
                locations.push(Location::new(parent, name.clone()));
                links.push(IncompleteFile { parent, ancestors, name, ..template.clone() });
            }
        }
        Ok(links)
    }

    /// The name that listings show for the link of `inode` that claims `claimed`, other than those of `excluded`. It is the
    /// claimed name if the link is gone.
    pub(crate) async fn find_visible_name(
        &self,
        inode: Inode,
        claimed: &Location,
        excluded: &[Location],
    ) -> Result<Bytes, Error> {
        let Location { parent, name } = claimed;
        let entry = ignore_inaccessible(self.lookup_entry(*parent, name).await)?;
        let hash = NameHash::compute(name);
        let is_visible = entry.is_some_and(|entry| entry.inode == inode) && !excluded.contains(claimed);
        // A generated name is in the name group of the claimed one.
        let mut next_cursor = (!is_visible).then(|| hash.get_group_start());
        while let Some(cursor) = next_cursor.filter(|&cursor| cursor < hash.get_group_end())
            && let Some(page) = ignore_inaccessible(self.fetch_page(*parent, cursor).await)?
        {
            let group = page.entries.into_iter().take_while(|entry| entry.hash < hash.get_group_end());
            let mut names = group.filter(|entry| entry.inode == inode).map(|entry| entry.name);
            if let Some(name) = names.find(|name| !excluded.contains(&Location::new(*parent, name.clone()))) {
                return Ok(name);
            }
            next_cursor = page.next_cursor;
        }
        Ok(name.to_bytes())
    }

    /// `None` if this site holds all data of the regular file `name` in `parent`.
    pub async fn get_incomplete_file(&self, parent: Inode, name: &[u8]) -> Result<Option<IncompleteFile>, Error> {
        let (inode, ancestors) = (self.lookup_entry(parent, name).await?.inode, self.get_path(parent).await?);
        let file = self.check_file(inode, ancestors, async |manifest| self.lacks_content(manifest).await).await?;
        // The file can have other names.
        Ok(file.map(|file| IncompleteFile { parent, name: Bytes::copy_from_slice(name), ..file }))
    }

    /// What the path of `file` has last held in full at this site. It stays readable while `file` is incomplete.
    pub async fn find_last_complete_version(&self, file: &IncompleteFile) -> Result<Option<EarlierVersion>, Error> {
        let history = load_history(slice::from_ref(self), file.list_own_inodes(), &[]).await?;
        let index = PathIndex::new(&history);
        let fallback =
            self.run_planner(&[self.get_site()], |facts| plan_fallback(&history, &index, file, facts)).await?;
        let mut versions = fallback.content.into_iter().chain(fallback.alternatives);
        let readable = versions
            .find(|each| self.get_credentials().has_access(each.ownership, FileKind::Regular, AccessMask::READ));
        Ok(readable.map(|version| EarlierVersion { manifest: version.manifest, mtime: version.mtime }))
    }

    /// Reads `length` bytes at `offset`, or fewer at the end of `version`.
    pub async fn read_earlier_version(
        &self,
        version: &EarlierVersion,
        offset: u64,
        length: usize,
    ) -> Result<Bytes, Error> {
        Ok(self.get_chunk_client().read_range(&version.manifest, offset, length).await?)
    }

    /// Those of `pending` with a link in the subtree of `paths`, whose content passes `is_missing`.
    pub(crate) async fn list_shard_files(
        &self,
        pending: BTreeSet<PendingFile>,
        paths: &mut SubtreePaths,
        is_missing: impl AsyncFn(&Manifest) -> Result<bool, Error>,
    ) -> Result<Vec<IncompleteFile>, Error> {
        let mut candidates = BTreeMap::new();
        for PendingFile { inode, source, parent, other_links } in pending {
            let parents = Vec::from_iter([parent].into_iter().chain(other_links.iter().map(|link| link.parent)));
            for &parent in &parents {
                paths.load_path(self, parent).await?;
            }
            if let Some(path) = parents.into_iter().find_map(|parent| paths.get_path(parent)) {
                candidates
                    .entry(inode)
                    .or_insert_with(|| (path.clone(), BTreeSet::new(), other_links))
                    .1
                    .insert(source);
            }
        }
        let check_file = async |(inode, (ancestors, sources, other_links))| {
            let file = ignore_inaccessible(self.check_file(inode, ancestors, &is_missing).await)?.flatten();
            Ok(file.map(|file| IncompleteFile { sources, other_links, ..file }))
        };
        let files = stream::iter(candidates).map(check_file).buffered(FILE_CONCURRENCY);
        files.try_filter_map(async |file| Ok(file)).try_collect().await
    }

    /// This site as an origin stands for the files with data of which it has lost all replicas.
    pub(crate) async fn list_pending_files(
        &self,
        shard: ShardId,
        origins: impl Iterator<Item = SiteId>,
    ) -> Result<BTreeSet<PendingFile>, Error> {
        let mut files = BTreeSet::new();
        for origin in origins {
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

    async fn lacks_content(&self, manifest: &Manifest) -> Result<bool, Error> {
        Ok(self.get_chunk_client().is_content_lost(manifest, &[self.get_site()]).await?)
    }

    async fn check_file(
        &self,
        inode: Inode,
        ancestors: Vec<PathComponent>,
        is_missing: impl AsyncFn(&Manifest) -> Result<bool, Error>,
    ) -> Result<Option<IncompleteFile>, Error> {
        let file = self.fetch_file(inode).await?;
        if file.attributes.kind != FileKind::Regular {
            return Ok(None);
        }
        let manifest = Manifest::decode(file.content.manifest)?;
        if !is_missing(&manifest).await? {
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
            attributes: file.attributes,
            sources: BTreeSet::new(),
        }))
    }
}
