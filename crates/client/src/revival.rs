//! Brings back a file that another site deleted while it was open for writing here.
//!
//! The file gets a new inode, because other sites may have purged the old record. It goes to its last path, and neither
//! it nor a recreated ancestor grants wider access than before. The site does this once: its other writers of the file
//! continue in the same new inode.

use pandofs_protocol::{Call, Create, DeletedFile, FileLocation, NewContent, NewFile, Reply};
use pandofs_runtime::probe;

use crate::connection::PendingCall;
use crate::error::expect_reply;
use crate::file_state::FileState;
use crate::{AttributeChanges, Attributes, Client, Error, FileKind, Inode, NamespaceError, PathComponent, XattrMode};

const OWNER_PERMISSIONS: u16 = 0o700;
/// The literal name of a directory, then conflict names.
const MAX_NAME_ATTEMPTS: u32 = 16;

/// What remains to be restored once the file is created.
pub(crate) struct Revival {
    deleted: Attributes,
    /// The attributes of each recreated ancestor, and those of the directory that it replaces.
    ancestors: Vec<(Attributes, Attributes)>,
}

impl Client {
    /// Recreates the ancestors of `location`, and returns the call that creates the file.
    pub(crate) async fn prepare_revival(
        &self,
        state: &FileState,
        FileLocation { inode, mut parent, name, .. }: FileLocation,
        content: NewContent,
    ) -> Result<(PendingCall, Revival), Error> {
        let (client, mut ancestors) = (self.with_own_recalls(), Vec::new());
        if !client.is_directory_visible(parent).await? {
            let path = match client.fetch_ancestors(parent).await {
                Err(error) if error.is_not_found() => state.known_path.borrow().ancestors.clone(),
                result => result?,
            };
            parent = Inode::ROOT;
            for (component, previous) in path {
                parent = client.revive_directory(parent, component, previous, &mut ancestors).await?;
            }
        }
        let deleted = Attributes { inode, ..state.get_attributes() };
        let create = Create {
            parent,
            name,
            mode: deleted.mode & OWNER_PERMISSIONS,
            file: NewFile::Regular(content),
            open_existing: None,
            revives: Some(DeletedFile { inode, base: state.get_base_version() }),
        };
        let mut call = PendingCall::new(self.credentials.clone(), Call::Create(create));
        call.recalls_own_cache = true;
        Ok((call, Revival { deleted, ancestors }))
    }

    /// `result` is that of the call from [`Self::prepare_revival`]. Returns the attributes of the first version.
    pub(crate) async fn finish_revival(
        &self,
        Revival { deleted, ancestors }: Revival,
        result: Result<Reply, Error>,
    ) -> Result<Attributes, Error> {
        let client = self.with_own_recalls();
        let mut result = result.and_then(|reply| expect_reply!(reply, File)).map(|file| file.attributes);
        if let Ok(created) = &mut result {
            probe!("client.open_file_revived");
            if let Err(error) = client.copy_xattrs(deleted.inode, created.inode).await {
                tracing::warn!(inode = ?created.inode, %error, "cannot restore the extended attributes of a revived file");
            }
            // The other attributes can already describe the version of another writer.
            let Attributes { mode, uid, gid, ctime, .. } = client.restore_access(*created, deleted).await;
            *created = Attributes { mode, uid, gid, ctime, ..*created };
        }
        // Also after an error: another writer can have created the file in them.
        for (created, deleted) in ancestors.into_iter().rev() {
            client.restore_access(created, deleted).await;
        }
        result
    }

    /// The application knows nothing of a revival, so its caches must be recalled like those of any other client.
    fn with_own_recalls(&self) -> Self {
        Self { recalls_own_cache: true, ..self.clone() }
    }

    /// Returns the directory that stands for `component` in `parent`. If that is new, appends its attributes and the
    /// `previous` ones to `recreated`.
    async fn revive_directory(
        &self,
        parent: Inode,
        component: PathComponent,
        previous: Attributes,
        recreated: &mut Vec<(Attributes, Attributes)>,
    ) -> Result<Inode, Error> {
        if self.is_directory_visible(component.inode).await? {
            return Ok(component.inode);
        }
        for name in self.generate_names(&component.name, component.inode) {
            match self.create_directory(parent, &name, OWNER_PERMISSIONS).await {
                Ok(created) => {
                    recreated.push((created, previous));
                    return Ok(created.inode);
                }
                Err(Error::Namespace(NamespaceError::AlreadyExists)) => {
                    let entry = self.lookup_entry(parent, &name).await?;
                    if entry.kind == FileKind::Directory {
                        return Ok(entry.inode);
                    }
                }
                Err(error) => return Err(error),
            }
        }
        Err(NamespaceError::AlreadyExists.into())
    }

    /// Fails if the record of `source` has been purged.
    async fn copy_xattrs(&self, source: Inode, target: Inode) -> Result<(), Error> {
        for name in self.list_xattrs(source).await? {
            self.set_xattr(target, &name, self.get_xattr(source, &name).await?, XattrMode::CreateOrReplace).await?;
        }
        Ok(())
    }

    async fn is_directory_visible(&self, directory: Inode) -> Result<bool, Error> {
        match self.fetch_attributes(directory, false).await {
            Err(error) if error.is_not_found() => Ok(false),
            result => Ok(result?.link_count > 0),
        }
    }

    /// Gives `created` the owner, group and mode of `deleted`. If the user may not, it stays private to the user.
    async fn restore_access(&self, created: Attributes, deleted: Attributes) -> Attributes {
        let changes = AttributeChanges {
            mode: Some(deleted.mode),
            uid: Some(deleted.uid).filter(|&uid| uid != created.uid),
            gid: Some(deleted.gid).filter(|&gid| gid != created.gid),
            ..AttributeChanges::default()
        };
        self.send_attribute_changes(created.inode, changes).await.unwrap_or_else(|error| {
            tracing::warn!(inode = ?created.inode, %error, "cannot restore the owner and mode of a revived inode");
            created
        })
    }

    fn generate_names<'a>(&'a self, name: &'a [u8], inode: Inode) -> impl Iterator<Item = Vec<u8>> + 'a {
        let site_name = self.get_router().layout.get_site_name(self.get_site());
        let conflict_names = (1..MAX_NAME_ATTEMPTS)
            .map(move |attempt| pandofs_crdt::format_conflict_name(name, site_name, inode, attempt).to_vec());
        // The name of an ancestor is empty if the user may not see it.
        std::iter::once(name.to_vec()).filter(|name| !name.is_empty()).chain(conflict_names)
    }
}
