//! Tags: immutable clones in `/.tags`. Ordinary operations create them, so they are identical at all sites.
//!
//! | Name in `/.tags` | Content |
//! |---|---|
//! | `NAME` | The tree of a tag |
//! | `.record-INODE` | The [`TagRecord`] of the tag whose top directory is INODE, as JSON. Its owner has created the tag. A retirement can add [`LOSS_XATTR`]. It is empty until the tree is filled |
//! | `.source-INODE` | The path of the source, if some users could not reach it. Only the others can read this file |
//! | `.incomplete-NUMBER` | A tree that is being created, or deleted if NUMBER is its inode |
//!
//! A tree gets its name by a rename, as the last step. So no site shows a part of it, and it unites with no concurrent tag.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use pandofs_client::{Error, NamespaceError, OpenOptions, PathComponent, XattrMode};
use pandofs_progress::{SITE_QUERY_TIMEOUT, SyncError, format_site_name, get_site_position, list_reported_positions};
use pandofs_protocol::{
    AttributeChanges, Call, Credentials, FileKind, Inode, Ownership, Rename, Snapshot, TAG_DIRECTORY_NAME, VersionId,
    get_inode_origin, validate_snapshot_name,
};
use pandofs_runtime::codec::encode;
use pandofs_transport::SiteId;
use serde::{Deserialize, Serialize};

use super::tree::{DIRECTORY_CONCURRENCY, join_path};
use super::{CopyTarget, ExistingNames, TreeFile};
use crate::AdminClient;
use crate::admin_client::ignore_inaccessible;

const INCOMPLETE_PREFIX: &str = ".incomplete-";
/// Stands in a record for a path that not all users may see.
const PRIVATE_SOURCE: &str = "(private)";
/// Marks the record of a tag of which a retirement has emptied a file.
const LOSS_XATTR: &[u8] = b"user.lost-data";
/// That of the snapshot which a creation reads, in case it is interrupted before it deletes it.
const SNAPSHOT_LIFETIME: Duration = Duration::from_secs(24 * 3600);

/// This is a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TagRecord {
    /// The path of the source from the root. Bytes that are not UTF-8 are replaced.
    pub source: String,
    /// In nanoseconds since the epoch.
    pub created_at: u64,
    /// See [`AdminClient::compute_tag_digest`].
    pub digest: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag {
    pub name: String,
    pub owner_uid: u32,
    /// `None` for a tree that is being created or deleted, or whose command was interrupted.
    pub record: Option<TagRecord>,
    /// The name of each active site, and whether it is known to hold the tag with all its data.
    pub sites: Vec<(String, bool)>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum TagError {
    #[error("{0:?} is not a valid name for a tag")]
    InvalidName(String),
    #[error("there is no tag named {0:?} at this site; `pandofs tag list` shows the names")]
    UnknownName(String),
    #[error("a tag named {0:?} already exists")]
    DuplicateName(String),
    #[error("only root and the user who created the tag {0:?} may delete it")]
    NotOwner(String),
    #[error("the source is not a directory")]
    NotDirectory,
    #[error("/{TAG_DIRECTORY_NAME} exists, and was not created by `pandofs tag`; rename it")]
    DirectoryNameTaken,
    #[error("cannot read or copy {path:?}: {cause}")]
    File { path: String, cause: String },
    #[error("{0:?} is incomplete: it is being created or deleted, or that command was interrupted")]
    Incomplete(String),
    #[error("the tag has changed: its digest is {actual}, but was {expected} at its creation")]
    Changed { actual: String, expected: String },
    #[error("{0}")]
    Call(String),
    #[error("{name:?} belongs to a `tag create` at {site}, which can have succeeded; delete it at that site")]
    ForeignCreation { name: String, site: String },
}

impl From<Error> for TagError {
    fn from(error: Error) -> Self {
        Self::Call(error.to_string())
    }
}

impl From<SyncError> for TagError {
    fn from(error: SyncError) -> Self {
        Self::Call(error.to_string())
    }
}

/// The name of a snapshot that does not start with a dot.
pub fn is_valid_tag_name(name: &str) -> bool {
    validate_snapshot_name(name).is_ok() && !name.starts_with('.')
}

fn format_record_name(top: Inode) -> String {
    format!(".record-{top}")
}

fn format_source_name(top: Inode) -> String {
    format!(".source-{top}")
}

fn describe_file_error(path: &[u8], cause: String) -> TagError {
    TagError::File { path: String::from_utf8_lossy(path).into(), cause }
}

impl AdminClient {
    /// Creates a tag from the present state of the directory at `source`, which is as for [`Self::clone_tree`]. It leaves
    /// nothing behind if a file cannot be copied.
    pub async fn create_tag(&self, name: &str, directory: Inode, source: &[Bytes]) -> Result<Tag, TagError> {
        is_valid_tag_name(name).then_some(()).ok_or_else(|| TagError::InvalidName(name.into()))?;
        self.find_source(directory, source, None)
            .await?
            .file
            .is_directory()
            .then_some(())
            .ok_or(TagError::NotDirectory)?;
        match self.find_tag(name).await {
            Err(TagError::UnknownName(_)) => {}
            result => return result.and(Err(TagError::DuplicateName(name.into()))),
        }
        let (client, number) = (self.to_tag_client(), self.get_runtime().generate_random());
        let tags = client.create_tag_directory().await?;
        let snapshot = client.create_snapshot(&format!("tag-{number:016x}"), Some(SNAPSHOT_LIFETIME)).await?;
        let incomplete_name = format!("{INCOMPLETE_PREFIX}{number}");
        let publish_tree = async {
            client.fill_tag(&snapshot, (directory, source), tags, &incomplete_name).await?;
            match client.rename_tag(tags, &incomplete_name, name).await {
                Err(Error::Namespace(NamespaceError::AlreadyExists)) => Err(TagError::DuplicateName(name.into())),
                result => Ok(result?),
            }
        };
        let result = publish_tree.await;
        // The snapshot expires if its deletion fails, and `tag list` shows an incomplete tree.
        self.delete_snapshot(&snapshot).await.ok();
        if result.is_err() {
            client.remove_incomplete_tree(tags, &incomplete_name).await.ok();
        }
        result?;
        self.get_tag(name).await
    }

    /// Sorted by name.
    pub async fn list_tags(&self) -> Result<Vec<Tag>, TagError> {
        let mut trees = Vec::new();
        for (_, tags) in self.list_tag_directories().await? {
            trees.extend(self.list_directory(tags).await?);
        }
        trees.retain(|entry| entry.kind == FileKind::Directory);
        trees.sort_by(|left, right| left.name.cmp(&right.name));
        trees.dedup_by(|left, right| left.name == right.name);
        let describe_tree = async |name: Bytes| match self.get_tag(&String::from_utf8_lossy(&name)).await {
            Err(TagError::UnknownName(_)) => Ok(None),
            result => result.map(Some),
        };
        let results = stream::iter(trees).map(|entry| describe_tree(entry.name)).buffered(DIRECTORY_CONCURRENCY);
        results.try_filter_map(async |tag| Ok(tag)).try_collect().await
    }

    /// Fails unless this site's tree of the tag has the digest of its creation.
    pub async fn verify_tag(&self, name: &str) -> Result<Tag, TagError> {
        let ((_, top), tag) = (self.find_tag(name).await?, self.get_tag(name).await?);
        let expected = tag.record.as_ref().ok_or_else(|| TagError::Incomplete(name.into()))?.digest.clone();
        let actual = self.to_tag_client().compute_tag_digest(top).await?;
        if actual == expected { Ok(tag) } else { Err(TagError::Changed { actual, expected }) }
    }

    /// Also removes an incomplete tree.
    pub async fn delete_tag(&self, name: &str) -> Result<Tag, TagError> {
        let ((tags, top), tag, client) = (self.find_tag(name).await?, self.get_tag(name).await?, self.to_tag_client());
        if !self.get_credentials().has_owner_rights(tag.owner_uid) {
            return Err(TagError::NotOwner(name.into()));
        }
        let incomplete_name = format!("{INCOMPLETE_PREFIX}{top}");
        if name.starts_with(INCOMPLETE_PREFIX) && name != incomplete_name {
            self.check_creating_site(name, top).await?;
        }
        match client.rename_tag(tags, name, &incomplete_name).await {
            Err(Error::Namespace(NamespaceError::AlreadyExists)) if name == incomplete_name => {}
            Err(Error::Namespace(NamespaceError::NotPermitted)) => return Err(TagError::NotOwner(name.into())),
            result => result?,
        }
        client.remove_incomplete_tree(tags, &incomplete_name).await?;
        Ok(tag)
    }

    /// Only the site that has created `top` knows whether its creation has failed, until that site is retired.
    async fn check_creating_site(&self, name: &str, top: Inode) -> Result<(), TagError> {
        let origin = get_inode_origin(top);
        if origin != self.get_site() {
            let position = get_site_position(self.get_router(), self.get_site(), SITE_QUERY_TIMEOUT).await?;
            if position.retirements.get_final_cut(origin).is_none() {
                let site = format_site_name(&self.list_site_names().await?, origin);
                return Err(TagError::ForeignCreation { name: name.into(), site });
            }
        }
        Ok(())
    }

    /// Marks the tag of a file whose directories from the root down are `ancestors`.
    pub(crate) async fn record_tag_loss(&self, ancestors: &[PathComponent]) -> Result<(), Error> {
        let [tags, top, ..] = ancestors else { return Ok(()) };
        let Some(record) = self.find_record(tags.inode, top.inode).await? else { return Ok(()) };
        self.to_tag_client().set_xattr(record, LOSS_XATTR, Bytes::new(), XattrMode::CreateOrReplace).await
    }

    /// Whether a retirement has emptied a file of the tag `top`.
    pub(super) async fn has_lost_data(&self, tags: Inode, top: Inode) -> Result<bool, Error> {
        let Some(record) = self.find_record(tags, top).await? else { return Ok(false) };
        Ok(self.list_xattrs(record).await?.iter().any(|name| name == LOSS_XATTR))
    }

    async fn find_record(&self, tags: Inode, top: Inode) -> Result<Option<Inode>, Error> {
        Ok(ignore_inaccessible(self.lookup(tags, format_record_name(top).as_bytes()).await)?.map(|each| each.inode))
    }

    fn to_tag_client(&self) -> Self {
        Self::new(&self.with_credentials(Credentials { can_change_tags: true, ..self.get_credentials().clone() }))
    }

    /// With their names, `/.tags` first. The directory has a conflict suffix if a user of another site has taken its name.
    async fn list_tag_directories(&self) -> Result<Vec<(Bytes, Inode)>, Error> {
        let prefix = format!("{TAG_DIRECTORY_NAME}.conflict-");
        let entries = ignore_inaccessible(self.list_directory(Inode::ROOT).await)?.into_iter().flatten();
        let names = entries.map(|entry| entry.name).filter(|name| name.starts_with(prefix.as_bytes()));
        let mut directories = Vec::new();
        for name in [TAG_DIRECTORY_NAME.into()].into_iter().chain(names) {
            match self.lookup(Inode::ROOT, &name).await {
                Err(error) if error.is_not_found() => {}
                result => {
                    directories.extend(Some(result?).filter(|each| each.is_immutable()).map(|each| (name, each.inode)))
                }
            }
        }
        Ok(directories)
    }

    /// Gives the name `/.tags` back to a directory that has lost it, and otherwise creates one.
    async fn create_tag_directory(&self) -> Result<Inode, TagError> {
        let name = TAG_DIRECTORY_NAME.as_bytes();
        let result = match self.list_tag_directories().await?.first() {
            Some((current_name, tags)) if current_name == name => return Ok(*tags),
            Some((current_name, _)) => {
                let rename =
                    Rename { no_replace: true, ..Rename::new((Inode::ROOT, current_name), (Inode::ROOT, name)) };
                match self.send_call(Call::Rename(rename)).await {
                    // The user may not rename it, so there are two from now on.
                    Err(Error::Namespace(NamespaceError::AccessDenied | NamespaceError::NotPermitted)) => {
                        self.create_directory(Inode::ROOT, name, 0).await.map(drop)
                    }
                    result => result.map(drop),
                }
            }
            None => self.create_directory(Inode::ROOT, name, 0).await.map(drop),
        };
        if let Err(error) = result
            && !matches!(error, Error::Namespace(NamespaceError::AlreadyExists | NamespaceError::NotFound))
        {
            return Err(error.into());
        }
        let tags = self.lookup(Inode::ROOT, name).await?;
        tags.is_immutable().then_some(tags.inode).ok_or(TagError::DirectoryNameTaken)
    }

    /// The inodes of `/.tags` and of the top directory of the tag.
    async fn find_tag(&self, name: &str) -> Result<(Inode, Inode), TagError> {
        let tags = ignore_inaccessible(self.lookup(Inode::ROOT, TAG_DIRECTORY_NAME.as_bytes()).await)?;
        if let Some(tags) = tags.filter(|tags| tags.is_immutable())
            && let Some(top) = self.find_top(tags.inode, name).await?
        {
            return Ok((tags.inode, top));
        }
        for (_, tags) in self.list_tag_directories().await? {
            if let Some(top) = self.find_top(tags, name).await? {
                return Ok((tags, top));
            }
        }
        Err(TagError::UnknownName(name.into()))
    }

    async fn find_top(&self, tags: Inode, name: &str) -> Result<Option<Inode>, Error> {
        match self.lookup(tags, name.as_bytes()).await {
            Err(Error::Namespace(NamespaceError::NotFound | NamespaceError::InvalidName)) => Ok(None),
            result => result.map(|top| (top.kind == FileKind::Directory).then_some(top.inode)),
        }
    }

    async fn get_tag(&self, name: &str) -> Result<Tag, TagError> {
        let (tags, top) = self.find_tag(name).await?;
        // A tree without a record still belongs to its creator.
        let record_file = ignore_inaccessible(self.lookup(tags, format_record_name(top).as_bytes()).await)?;
        let owner_uid = if let Some(file) = record_file { file.uid } else { self.get_attributes(top).await?.uid };
        let Some(created_at) =
            record_file.filter(|_| !name.starts_with(INCOMPLETE_PREFIX)).and_then(|file| file.version)
        else {
            return Ok(Tag { name: name.into(), owner_uid, record: None, sites: Vec::new() });
        };
        let text = self.read_tag_file(tags, &format_record_name(top)).await?;
        let mut record: Option<TagRecord> = text.and_then(|text| serde_json::from_slice(&text).ok());
        if let Some(record) = record.as_mut().filter(|record| record.source == PRIVATE_SOURCE)
            && let Some(path) = self.read_tag_file(tags, &format_source_name(top)).await?
        {
            record.source = String::from_utf8_lossy(&path).into();
        }
        let mut sites = self.list_tag_sites(top, created_at).await?;
        if self.has_lost_data(tags, top).await? {
            sites.iter_mut().for_each(|(_, is_complete)| *is_complete = false);
        }
        Ok(Tag { name: name.into(), owner_uid, record, sites })
    }

    /// `None` if the file `name` is absent, or the user may not read it.
    async fn read_tag_file(&self, tags: Inode, name: &str) -> Result<Option<Bytes>, Error> {
        let read_file = async {
            let file = self.open_file(self.lookup(tags, name.as_bytes()).await?.inode, OpenOptions::READ).await?;
            let content = file.read_at(0, usize::MAX).await;
            file.close().await.and(content)
        };
        ignore_inaccessible(read_file.await)
    }

    /// See [`Tag::sites`]. `record_version` is from the creating site, and follows all files of the tag.
    async fn list_tag_sites(&self, top: Inode, record_version: VersionId) -> Result<Vec<(String, bool)>, TagError> {
        // Another site places the tag when it fixes a conflict name.
        let (origin, placements) = (record_version.origin, self.list_placements(top).await?.into_iter());
        let own_placements = placements.map(|(_, timestamp)| timestamp).filter(|timestamp| timestamp.origin == origin);
        let time = own_placements.fold(record_version, VersionId::max).time;
        let positions = list_reported_positions(self.get_router(), self.get_site(), SITE_QUERY_TIMEOUT).await?;
        let (names, own) = (self.list_site_names().await?, positions.get(self.get_site().to_index()));
        let is_active = |site| own.is_none_or(|position| position.retirements.get_final_cut(site).is_none());
        let describe_site = |site: SiteId| {
            let is_complete = positions.get(site.to_index()).is_some_and(|each| each.complete.get(origin) >= time);
            (format_site_name(&names, site), site == origin || is_complete)
        };
        Ok((0..).map(SiteId).take(names.len()).filter(|&site| is_active(site)).map(describe_site).collect())
    }

    /// Creates the tree `name` in `tags`, and its record.
    async fn fill_tag(
        &self,
        snapshot: &Snapshot,
        (directory, source): (Inode, &[Bytes]),
        tags: Inode,
        name: &str,
    ) -> Result<(), TagError> {
        let tree = self.find_source(directory, source, Some(snapshot.clone())).await?;
        let ancestors = self.get_path(directory).await?.into_iter().map(|component| component.name);
        let source_path = [&b"/"[..], &Vec::from_iter(ancestors.chain(source.iter().cloned())).join(&b'/')].concat();
        // The record names the creator before the copy gives the top to the owner of the source.
        let top = self.create_directory(tags, name.as_bytes(), 0o700).await?.inode;
        let record_inode = self.create_file(tags, format_record_name(top).as_bytes(), 0o444, b"").await?.inode;
        let (guards, uid) = (self.fetch_guards(tags).await?, self.get_credentials().uid);
        let public = Ownership { uid, gid: tree.file.attributes.gid, mode: 0o444 };
        let path_ownership =
            tree.barriers.iter().fold(public, |ownership, &barrier| guards.restrict_copy(ownership, barrier));
        let existing = Some(self.read_live_file(top).await?);
        let target = CopyTarget { parent: tags, name: Bytes::copy_from_slice(name.as_bytes()), existing, path: None };
        if let Some((path, cause)) =
            self.copy_tree(tree, target, ExistingNames::Keep).await?.failures.into_iter().next()
        {
            return Err(describe_file_error(&[&source_path, &path[name.len()..]].concat(), cause));
        }
        let mut record = TagRecord {
            source: String::from_utf8_lossy(&source_path).into(),
            created_at: snapshot.definition.created_at,
            digest: self.compute_tag_digest(top).await?,
        };
        if path_ownership != public {
            record.source = PRIVATE_SOURCE.into();
            let file = self.create_file(tags, format_source_name(top).as_bytes(), 0o400, &source_path).await?;
            let (gid, mode) = (Some(path_ownership.gid), Some(path_ownership.mode as u16));
            match self.send_attribute_changes(file.inode, AttributeChanges { gid, mode, ..Default::default() }).await {
                Err(Error::Namespace(NamespaceError::NotPermitted)) => {}
                result => drop(result?),
            }
        }
        let file = self.open_file(record_inode, OpenOptions::WRITE).await?;
        let result =
            file.replace_content(&serde_json::to_vec(&record).expect("a record has only strings and numbers")).await;
        Ok(result.and(file.close().await)?)
    }

    async fn rename_tag(&self, tags: Inode, name: &str, new_name: &str) -> Result<(), Error> {
        let rename = Rename { no_replace: true, ..Rename::new((tags, name.as_bytes()), (tags, new_name.as_bytes())) };
        self.send_call(Call::Rename(rename)).await.map(drop)
    }

    async fn remove_incomplete_tree(&self, tags: Inode, name: &str) -> Result<(), Error> {
        let top = self.read_live_file(self.lookup(tags, name.as_bytes()).await?.inode).await?;
        let (inode, name) = (top.attributes.inode, Bytes::copy_from_slice(name.as_bytes()));
        // The record names the creator for as long as the tree has any file.
        self.remove_trees(inode, self.list_children(&top).await?, &Cell::default()).await?;
        for file_name in [format_source_name(inode), format_record_name(inode)] {
            match self.remove_file(tags, file_name.as_bytes()).await {
                Err(error) if error.is_not_found() => {}
                result => result?,
            }
        }
        self.remove_name(tags, &name, &top).await
    }

    /// The BLAKE3 hash of the path, type, owner, group, mode and extended attributes of everything in the tree `top`. For a file
    /// it also covers the mtime, the link count, and the manifest, which has the hashes of the data. It omits the extended
    /// attributes that only root can list.
    async fn compute_tag_digest(&self, top: Inode) -> Result<String, TagError> {
        let (mut level, mut hashes) = (vec![(Bytes::new(), self.read_live_file(top).await?)], Vec::new());
        while !level.is_empty() {
            for (path, file) in &level {
                let hash = hash_file(path, file);
                hashes.push(hash.ok_or_else(|| {
                    describe_file_error(
                        if path.is_empty() { b"." } else { path },
                        NamespaceError::AccessDenied.to_string(),
                    )
                })?);
            }
            let list_children = async |(path, directory): (Bytes, TreeFile)| {
                let children = self.list_children(&directory).await?.into_iter();
                Ok::<_, Error>(Vec::from_iter(children.map(|(name, file)| (join_path(&path, &name), file))))
            };
            let directories = stream::iter(level.into_iter().filter(|(_, file)| file.is_directory()));
            level = directories.map(list_children).buffer_unordered(DIRECTORY_CONCURRENCY).try_concat().await?;
        }
        hashes.sort_unstable();
        Ok(blake3::hash(hashes.as_flattened()).to_hex().to_string())
    }
}

/// `None` if the user may not read `file`.
fn hash_file(path: &Bytes, file: &TreeFile) -> Option<[u8; 32]> {
    let ((content, xattrs), attributes) = (file.contents.as_ref()?, file.attributes);
    let xattrs = Vec::from_iter(xattrs.iter().filter(|(name, _)| !name.starts_with(b"trusted.")));
    let details = (!file.is_directory()).then_some((attributes.mtime, attributes.link_count, attributes.device));
    Some(blake3::hash(&encode(&(path, attributes.kind, attributes.get_ownership(), details, content, xattrs))).into())
}
