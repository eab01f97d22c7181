//! Brings back a file that another site deleted while it was open for writing here.
//!
//! The file gets a new inode, because other sites may have purged the old record. It goes to its last path, and neither
//! it nor a recreated ancestor grants wider access than before.

use pandofs_protocol::{NewContent, NewFile};

use crate::location::Ancestors;
use crate::{AttributeChanges, Attributes, Client, Error, FileKind, Inode, NamespaceError, PathComponent, XattrMode};

const OWNER_PERMISSIONS: u16 = 0o700;
/// The literal name, then conflict names.
const MAX_NAME_ATTEMPTS: u32 = 16;

impl Client {
    /// `deleted` are the attributes of the file that was `name` in `parent`. `known_ancestors` stand in for those of a
    /// purged `parent`.
    pub(crate) async fn revive_file(
        &self,
        deleted: Attributes,
        mut parent: Inode,
        name: &[u8],
        known_ancestors: Ancestors,
        content: NewContent,
    ) -> Result<Attributes, Error> {
        let mut ancestors = Vec::new();
        if !self.is_directory_visible(parent).await? {
            let path = match self.fetch_ancestors(parent).await {
                Err(error) if error.is_not_found() => known_ancestors,
                result => result?,
            };
            parent = Inode::ROOT;
            for (component, previous) in path {
                parent = self.revive_directory(parent, component, previous, &mut ancestors).await?;
            }
        }
        for name in self.generate_names(name, deleted.inode) {
            let file = NewFile::Regular(content.clone());
            let created = match self.create_entry(parent, &name, deleted.mode & OWNER_PERMISSIONS, file, None).await {
                Err(Error::Namespace(NamespaceError::AlreadyExists)) => continue,
                result => result?.attributes,
            };
            if let Err(error) = self.copy_xattrs(deleted.inode, created.inode).await {
                tracing::warn!(inode = ?created.inode, %error, "cannot restore the extended attributes of a revived file");
            }
            let restored = self.restore_access(created, deleted).await;
            for (created, deleted) in ancestors.into_iter().rev() {
                self.restore_access(created, deleted).await;
            }
            return Ok(restored);
        }
        Err(NamespaceError::AlreadyExists.into())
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
