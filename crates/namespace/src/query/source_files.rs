//! Reads all that a clone copies, for many files at once.

use pandofs_crdt::{Attributes, FileKind, Inode};
use pandofs_protocol::{AccessMask, BATCH_BYTES, Error, SourceFile, Xattrs, count_xattr_bytes, is_directory_inode};
use pandofs_runtime::HashSet;
use pandofs_store::{Interrupt, StoreError};
use pandofs_transport::ShardId;

use super::point::PointReader;
use crate::file::File;
use crate::permissions::User;
use crate::service::{Failure, NamespaceService};
use crate::xattrs::{get_xattr, list_xattr_names};

impl NamespaceService {
    pub(super) async fn read_source_files(
        &self,
        shard: ShardId,
        user: &User,
        inodes: &[Inode],
    ) -> Result<Vec<Result<SourceFile, Error>>, StoreError> {
        let results = self.store.reads.read(shard, |view| {
            let (mut reader, mut results, mut byte_count) =
                (PointReader { view, state: &self.state, shard }, Vec::new(), 0);
            while let Some(&inode) = inodes.get(results.len()).filter(|_| byte_count < BATCH_BYTES) {
                results.push(match reader.read_source_file(user, inode) {
                    Ok((file, parent)) => {
                        byte_count += file.content.len() + count_xattr_bytes(&file.xattrs);
                        Ok((file, parent))
                    }
                    Err(Failure::Store(interrupt)) => return Err(interrupt),
                    Err(Failure::Error(error)) => Err(error),
                    Err(Failure::Redirect(_)) => Err(Error::WrongShard),
                });
            }
            Ok(results)
        });
        // The call has no tokens, so the paths are checked here.
        let (mut files, mut reachable_parents) = (Vec::new(), HashSet::default());
        for result in results.await? {
            files.push(match result {
                Ok((file, parent))
                    if !user.is_root_trusted && parent.is_none_or(|each| !reachable_parents.contains(&each)) =>
                {
                    let is_reachable = self.is_accessible(shard, user, file.attributes.inode, AccessMask::NONE).await?;
                    reachable_parents.extend(parent.filter(|_| is_reachable));
                    is_reachable.then_some(file).ok_or(Error::AccessDenied)
                }
                result => result.map(|(file, _)| file),
            });
        }
        Ok(files)
    }
}

impl PointReader<'_, '_> {
    /// Also returns the parent of a file that has one link.
    fn read_source_file(
        &mut self,
        user: &User,
        inode: Inode,
    ) -> Result<(SourceFile, Option<Inode>), Failure<Interrupt>> {
        if is_directory_inode(inode) {
            let attributes =
                self.read_attributes(inode)?.filter(|each| each.link_count > 0).ok_or(Error::StaleInode)?;
            user.check_access(attributes.get_ownership(), FileKind::Directory, AccessMask::READ_EXECUTE)?;
            let xattrs = read_xattrs(user, FileKind::Directory, &self.read_stored_attributes(inode)?.1)?;
            return Ok((SourceFile { attributes, content: Default::default(), xattrs }, None));
        }
        let file = File::load(inode, self.view)?.filter(|file| !file.record.is_deleted()).ok_or(Error::StaleInode)?;
        if file.record.kind == FileKind::Regular {
            user.check_access(file.get_ownership(), FileKind::Regular, AccessMask::READ)?;
        }
        let (attributes, content) = (file.get_attributes(), file.get_version().content.data.clone());
        let xattrs = read_xattrs(user, file.record.kind, &file.record.attributes)?;
        let parent = (attributes.link_count == 1).then(|| file.get_last_location().parent);
        Ok((SourceFile { attributes, content, xattrs }, parent))
    }
}

pub(crate) fn read_xattrs(user: &User, kind: FileKind, attributes: &Attributes) -> Result<Xattrs, Error> {
    let names = list_xattr_names(user, attributes).into_iter();
    names.map(|name| get_xattr(user, kind, attributes, &name).map(|value| (name, value))).collect()
}
