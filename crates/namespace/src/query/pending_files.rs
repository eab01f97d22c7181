//! Lists the files whose data may not have arrived.

use pandofs_crdt::{FileKind, Inode, Link, Location};
use pandofs_protocol::{AccessMask, PendingFile, PendingFilePage, is_directory_inode};
use pandofs_storage::ScanLimit;
use pandofs_store::StoreError;
use pandofs_transport::{ShardId, SiteId};

use crate::file::{File, decode_record_row};
use crate::permissions::User;
use crate::rows::ranges;
use crate::service::{Failure, NamespaceService};

impl NamespaceService {
    /// The rows are read without locks, so the caller must check each file.
    pub(super) async fn list_pending_files(
        &self,
        shard: ShardId,
        user: &User,
        origin: SiteId,
        cursor: u64,
    ) -> Result<PendingFilePage, StoreError> {
        let (subjects, next_cursor) = self.store.attachments.list_pending_subjects(shard, origin, cursor).await?;
        let (table, mut files) = (self.state.get_table(shard), Vec::new());
        for subject in subjects {
            let source = Inode(subject.id);
            let Ok(file) = File::load(source, &mut &table);
            let copies = file.iter().flat_map(|file| file.record.list_copies()).map(|(inode, _)| inode);
            for inode in [source].into_iter().chain(subject.related_id.map(Inode)).chain(copies) {
                if let Ok(Some(file)) = File::load(inode, &mut &table)
                    && let location = file.get_last_location()
                    && !file.record.is_deleted()
                {
                    let other_links = self.list_other_links(shard, user, &file).await?;
                    files.push(PendingFile { inode, source, parent: location.parent, other_links });
                }
            }
        }
        files.sort_unstable();
        files.dedup();
        Ok(PendingFilePage { files, next_cursor })
    }

    /// The hard links of `file` after the first, in the directories that `user` may list.
    async fn list_other_links(&self, shard: ShardId, user: &User, file: &File) -> Result<Vec<Location>, StoreError> {
        let visible_links = file.record.list_visible_links();
        let Some(first) = visible_links.first().filter(|_| !file.is_copy) else { return Ok(Vec::new()) };
        let range = ranges::get_link_range_after(file.inode, first.link_id);
        let rows = self.state.get_table(shard).scan(&range, ScanLimit::UNLIMITED);
        let stored_links = rows.iter().filter_map(|(_, value)| decode_record_row::<Vec<Link>>(value).pop());
        let mut locations = Vec::new();
        for Link { location, .. } in visible_links[1..].iter().cloned().chain(stored_links) {
            if user.is_root() || self.is_accessible(shard, user, location.parent, AccessMask::READ).await? {
                locations.push(location);
            }
        }
        Ok(locations)
    }

    /// Whether `user` may look up `inode`, and has the access `mask` if it is a directory.
    pub(super) async fn is_accessible(
        &self,
        shard: ShardId,
        user: &User,
        inode: Inode,
        mask: AccessMask,
    ) -> Result<bool, StoreError> {
        let check_path = async {
            self.check_path(shard, user, inode).await?;
            let directories = is_directory_inode(inode).then_some(inode).into_iter().collect();
            let mut ownerships = self.read_ownerships(directories).await?.into_values();
            Ok(ownerships.all(|each| user.check_access(each, FileKind::Directory, mask).is_ok()))
        };
        match check_path.await {
            Ok(is_reachable) => Ok(is_reachable),
            Err(Failure::Error(_) | Failure::Redirect(_)) => Ok(false),
            Err(Failure::Store(error)) => Err(error),
        }
    }
}
