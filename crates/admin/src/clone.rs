//! Copies a file or tree as `cp -a` does, but by manifests, so that the copy shares all file data with its source.
//!
//! Directories are walked concurrently, and the files of each are read and created in batches. A directory is private to its
//! creator until the last phase gives it the attributes of its source.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use pandofs_client::{Error, NamespaceError};
use pandofs_protocol::{
    AttributeChanges, FileCopy, FileKind, Inode, MAX_BATCH_FILE_COUNT, NewContent, NewFile, ShardMap, SourceFile,
    TimeUpdate, XattrMode, is_directory_inode,
};
use serde::{Deserialize, Serialize};

use crate::AdminClient;

const TASK_CONCURRENCY: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CloneReport {
    /// The names that were created for anything but directories.
    pub file_count: u64,
    pub directory_count: u64,
    /// The sizes of the regular files. Further hard links do not count.
    pub byte_count: u64,
    /// Sorted by path.
    pub failures: Vec<CloneFailure>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CloneFailure {
    /// Relative to the source. It is empty for the source itself.
    pub path: Bytes,
    pub message: String,
}

/// One name to create.
struct Item {
    source: Inode,
    target_parent: Inode,
    name: Bytes,
    /// As in [`CloneFailure`].
    path: Bytes,
}

enum Task {
    Directory(Item),
    /// They have one parent.
    Files(Vec<Item>),
}

struct Cloner<'a> {
    client: &'a AdminClient,
    report: RefCell<CloneReport>,
    /// The source and the path of each new directory.
    directories: RefCell<BTreeMap<Inode, (SourceFile, Bytes)>>,
    /// By the inode of each source with several links: its copy, once that exists.
    linked_copies: RefCell<BTreeMap<Inode, Option<Inode>>>,
    further_links: RefCell<Vec<Item>>,
}

impl AdminClient {
    /// Like [`Self::clone_tree`], for paths that are relative to `directory`. It resolves no symbolic link, `.` or `..`.
    pub async fn clone_path(&self, directory: Inode, source: &[u8], target: &[u8]) -> Result<CloneReport, Error> {
        let (source_parent, source_name) = self.resolve_parent_below(directory, source).await?;
        let (parent, name) = self.resolve_parent_below(directory, target).await?;
        self.clone_tree(self.lookup_entry(source_parent, source_name).await?.inode, parent, name).await
    }

    async fn resolve_parent_below<'a>(&self, mut directory: Inode, path: &'a [u8]) -> Result<(Inode, &'a [u8]), Error> {
        let mut names = path.split(|&byte| byte == b'/');
        let last_name = names.next_back().unwrap_or_default();
        for name in names {
            directory = self.lookup_entry(directory, name).await?.inode;
        }
        Ok((directory, last_name))
    }

    /// Creates `name` in `parent` as a copy of `source`. It continues after a file or directory that cannot be copied, and fails
    /// only if the site does. Each file is copied in one state, but the tree is not a snapshot.
    pub async fn clone_tree(&self, source: Inode, parent: Inode, name: &[u8]) -> Result<CloneReport, Error> {
        let cloner = Cloner {
            client: self,
            report: RefCell::default(),
            directories: RefCell::default(),
            linked_copies: RefCell::default(),
            further_links: RefCell::default(),
        };
        let top = Item { source, target_parent: parent, name: Bytes::copy_from_slice(name), path: Bytes::new() };
        let (mut waiting, mut running) = (group_items(vec![top]), FuturesUnordered::new());
        loop {
            while let Some(task) = waiting.pop_if(|_| running.len() < TASK_CONCURRENCY) {
                running.push(cloner.run_task(task));
            }
            let Some(tasks) = running.try_next().await? else { break };
            waiting.extend(tasks);
        }
        let links = stream::iter(cloner.further_links.take()).map(Ok);
        links.try_for_each_concurrent(TASK_CONCURRENCY, |item| cloner.create_link(item)).await?;
        let directories = stream::iter(cloner.directories.take()).map(Ok);
        let finish_directory = async |(inode, (source, path))| {
            cloner.record_failure(&path, cloner.copy_directory_attributes(source, inode).await).map(drop)
        };
        directories.try_for_each_concurrent(TASK_CONCURRENCY, finish_directory).await?;
        let mut report = cloner.report.take();
        report.failures.sort();
        Ok(report)
    }
}

fn group_items(items: Vec<Item>) -> Vec<Task> {
    let (directories, mut files) = items.into_iter().partition::<Vec<_>, _>(|item| is_directory_inode(item.source));
    let mut tasks = Vec::new();
    while !files.is_empty() {
        tasks.push(Task::Files(files.split_off(files.len().saturating_sub(MAX_BATCH_FILE_COUNT))));
    }
    tasks.extend(directories.into_iter().map(Task::Directory));
    tasks
}

fn describe_copy(name: Bytes, SourceFile { attributes, content, xattrs }: SourceFile) -> FileCopy {
    let file = match attributes.kind {
        FileKind::Regular => NewFile::Regular(NewContent { manifest: content, ..NewContent::EMPTY }),
        FileKind::Symlink => NewFile::Symlink { target: content },
        kind => NewFile::Special { kind, device: attributes.device },
    };
    FileCopy {
        name,
        file,
        ownership: attributes.get_ownership(),
        atime: attributes.atime,
        mtime: attributes.mtime,
        xattrs,
    }
}

impl Cloner<'_> {
    /// Reports an error that concerns only `path`, and passes on any other.
    fn record_failure<T>(&self, path: &Bytes, result: Result<T, Error>) -> Result<Option<T>, Error> {
        match result {
            Err(error @ Error::Namespace(NamespaceError::MetadataDiskFull | NamespaceError::SiteRefused)) => Err(error),
            Err(error @ (Error::Namespace(_) | Error::Content(_))) => {
                self.report.borrow_mut().failures.push(CloneFailure { path: path.clone(), message: error.to_string() });
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Returns the tasks that follow from `task`.
    async fn run_task(&self, task: Task) -> Result<Vec<Task>, Error> {
        match task {
            Task::Directory(item) => {
                Ok(self.record_failure(&item.path, self.copy_directory(&item).await)?.unwrap_or_default())
            }
            Task::Files(items) => self.copy_files(items).await.map(|()| Vec::new()),
        }
    }

    async fn copy_directory(&self, item: &Item) -> Result<Vec<Task>, Error> {
        // Otherwise the copy of a tree into itself would not end.
        if self.directories.borrow().contains_key(&item.source) {
            return Err(NamespaceError::MoveIntoDescendant.into());
        }
        let mut source = self.client.read_source_file(item.source).await?;
        if source.attributes.is_split {
            source.attributes = self.client.get_attributes(item.source).await?;
        }
        let entries = self.client.list_directory(item.source).await?;
        let target_parent = self.client.create_directory(item.target_parent, &item.name, 0o700).await?.inode;
        self.directories.borrow_mut().insert(target_parent, (source, item.path.clone()));
        self.report.borrow_mut().directory_count += 1;
        let items = entries.into_iter().map(|entry| {
            let path = if item.path.is_empty() {
                entry.name.clone()
            } else {
                [&item.path[..], &entry.name].join(&b'/').into()
            };
            Item { source: entry.inode, target_parent, name: entry.name, path }
        });
        Ok(group_items(items.collect()))
    }

    async fn copy_files(&self, items: Vec<Item>) -> Result<(), Error> {
        let sources = self.read_sources(&items).await?;
        let (mut copied_items, mut copies) = (Vec::new(), Vec::new());
        for item in items {
            let result = sources[&item.source].clone();
            let Some(source) = self.record_failure(&item.path, result.map_err(Error::from))? else { continue };
            match self.linked_copies.borrow_mut().entry(item.source) {
                Entry::Occupied(_) => {
                    self.further_links.borrow_mut().push(item);
                    continue;
                }
                Entry::Vacant(entry) if source.attributes.link_count > 1 => {
                    entry.insert(None);
                }
                Entry::Vacant(_) => {}
            }
            let size = if source.attributes.kind == FileKind::Regular { source.attributes.size } else { 0 };
            copies.push(describe_copy(item.name.clone(), source));
            copied_items.push((item, size));
        }
        let (mut index, mut batch_size) = (0, copies.len());
        while let Some((first, _)) = copied_items.get(index) {
            let batch = &copies[index..copies.len().min(index + batch_size)];
            match self.client.create_first_files(first.target_parent, batch).await {
                Ok(inodes) => {
                    copied_items[index..]
                        .iter()
                        .zip(&inodes)
                        .for_each(|((item, size), &copy)| self.record_copy(item, *size, copy));
                    index += inodes.len();
                }
                // Single calls find the file that has failed.
                Err(Error::Namespace(_) | Error::Content(_)) if batch.len() > 1 => batch_size = 1,
                result => index += self.record_failure(&first.path, result).map(|_| 1)?,
            }
        }
        Ok(())
    }

    async fn read_sources(&self, items: &[Item]) -> Result<BTreeMap<Inode, Result<SourceFile, NamespaceError>>, Error> {
        let (shards, mut sources) = (ShardMap::new(&self.client.get_router().layout), BTreeMap::new());
        let mut inodes = Vec::from_iter(items.iter().map(|item| item.source));
        inodes.sort_by_key(|&inode| shards.get_home_shard(inode));
        for mut inodes in inodes.chunk_by(|&left, &right| shards.get_home_shard(left) == shards.get_home_shard(right)) {
            while !inodes.is_empty() {
                let results = self.client.read_first_files(inodes).await?;
                let read = inodes.split_off(..results.len()).ok_or(Error::UnexpectedReply)?;
                sources.extend(read.iter().copied().zip(results));
            }
        }
        Ok(sources)
    }

    fn record_copy(&self, item: &Item, size: u64, copy: Inode) {
        self.linked_copies.borrow_mut().entry(item.source).and_modify(|inode| *inode = Some(copy));
        let mut report = self.report.borrow_mut();
        report.file_count += 1;
        report.byte_count = report.byte_count.saturating_add(size);
    }

    async fn create_link(&self, item: Item) -> Result<(), Error> {
        let copy = self.linked_copies.borrow()[&item.source];
        let link = async {
            self.client.create_link(copy.ok_or(NamespaceError::NotFound)?, item.target_parent, &item.name).await
        };
        let is_created = self.record_failure(&item.path, link.await)?.is_some();
        self.report.borrow_mut().file_count += u64::from(is_created);
        Ok(())
    }

    /// Skips the owner, the group and each extended attribute that the user may not set.
    async fn copy_directory_attributes(&self, source: SourceFile, target: Inode) -> Result<(), Error> {
        const NOT_PERMITTED: Error = Error::Namespace(NamespaceError::NotPermitted);
        for (name, value) in source.xattrs {
            match self.client.set_xattr(target, &name, value, XattrMode::CreateOrReplace).await {
                Err(NOT_PERMITTED) => {}
                result => result?,
            }
        }
        let [atime, mtime] = [source.attributes.atime, source.attributes.mtime].map(|time| Some(TimeUpdate::At(time)));
        for changes in AttributeChanges::list_preserving_changes(source.attributes.get_ownership()) {
            match self.client.send_attribute_changes(target, AttributeChanges { atime, mtime, ..changes }).await {
                Err(NOT_PERMITTED) => {}
                result => return result.map(drop),
            }
        }
        Err(NOT_PERMITTED)
    }
}
