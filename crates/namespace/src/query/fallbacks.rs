//! Lists the files whose data may not have arrived, and what operations have displaced.

use std::collections::hash_map::Entry;

use bytes::Bytes;
use pandofs_crdt::{FileKind, Inode, Link, Location};
use pandofs_protocol::{
    AccessMask, Displacement, DisplacementFilter, DisplacementPage, PendingFile, PendingFilePage, is_directory_inode,
};
use pandofs_runtime::{HashMap, HashSet};
use pandofs_storage::ScanLimit;
use pandofs_store::StoreError;
use pandofs_transport::{ShardId, SiteId};

use super::peer::RowPage;
use crate::file::{File, decode_record_row};
use crate::permissions::User;
use crate::retention::get_final_ownership;
use crate::rows::{Header, RowKey, decode_stored, ranges};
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

    /// For those of `inodes` that belong to `shard`.
    fn list_access_changes(&self, shard: ShardId, inodes: &[Inode]) -> Vec<(SiteId, Displacement)> {
        let table = self.state.get_table(shard);
        let is_local = |&inode: &Inode| self.state.shards.get_home_shard(inode) == shard;
        let find_change = |inode| {
            let attributes = if is_directory_inode(inode) {
                Header::decode(inode, table.get(&RowKey::Header(inode).encode()).as_deref()).attributes.common
            } else {
                let Ok(file) = File::load(inode, &mut &table);
                file?.record.attributes
            };
            let assignments = attributes.ownership.list_current_assignments();
            let timestamp = assignments.filter_map(|(timestamp, ..)| timestamp).max()?;
            Some((timestamp.origin, Displacement { inode, time: timestamp.time, location: None, version: None }))
        };
        inodes.iter().copied().filter(is_local).filter_map(find_change).collect()
    }

    pub(super) async fn list_displacements(
        &self,
        shard: ShardId,
        user: &User,
        filter: &DisplacementFilter,
        cursor: &Bytes,
    ) -> Result<DisplacementPage, StoreError> {
        let mut range = ranges::get_displaced_range(None);
        range.start = range.start.max(cursor.clone());
        let RowPage { rows, rest } = self.scan_rows(shard, range).await?;
        let (names, inodes) = (HashSet::from_iter(&filter.names), HashSet::from_iter(&filter.inodes));
        let (mut displacements, mut decisions) = (Vec::new(), HashMap::default());
        let mut has_access = async |inode, mask: AccessMask| {
            if let Entry::Vacant(entry) = decisions.entry((inode, mask == AccessMask::READ)) {
                entry.insert(user.is_root() || self.is_accessible(shard, user, inode, mask).await?);
            }
            Ok::<_, StoreError>(decisions[&(inode, mask == AccessMask::READ)])
        };
        if cursor.is_empty() {
            displacements = self.list_access_changes(shard, &filter.inodes);
        }
        for (key, value) in &rows {
            let Some(RowKey::Displaced { origin, .. }) = RowKey::decode(key) else { continue };
            let is_origin_selected = user.is_root() && filter.origins.contains(&origin);
            for mut displacement in decode_stored::<Vec<Displacement>>(value) {
                let inode = displacement.location.as_ref().map_or(displacement.inode, |location| location.parent);
                let is_named = displacement.location.as_ref().is_some_and(|location| names.contains(&location.name));
                if !is_named && !is_origin_selected && !inodes.contains(&displacement.inode) {
                    continue;
                }
                // A purged file has no path to check. Without read access, the user gets a change of access below.
                if let Some(ownership) = get_final_ownership(&displacement)
                    && user.check_access(ownership, FileKind::Regular, AccessMask::READ).is_ok()
                {
                    if inodes.contains(&displacement.inode)
                        && (user.is_root_trusted || user.has_owner_rights(ownership))
                    {
                        displacements.push((origin, displacement));
                    }
                    continue;
                }
                if let Some(version) = &displacement.version
                    && (user.check_access(version.ownership, FileKind::Regular, AccessMask::READ).is_err()
                        || !user.is_root_trusted && !has_access(inode, AccessMask::EXECUTE).await?)
                {
                    // The change of access, and a move, also concern the earlier content of the file.
                    if inodes.contains(&displacement.inode) {
                        let change = Displacement { location: None, version: None, ..displacement };
                        let location = displacement.location.map(|each| Location::new(each.parent, "/"));
                        displacements.extend(
                            location.map(|each| (origin, Displacement { location: Some(each), ..change.clone() })),
                        );
                        displacements.push((origin, change));
                    }
                    continue;
                }
                if let Some(location) = displacement.location.as_mut().filter(|_| !is_named)
                    && !has_access(inode, AccessMask::READ).await?
                {
                    location.name = Bytes::from_static(b"/");
                }
                displacements.push((origin, displacement));
            }
        }
        Ok(DisplacementPage { displacements, next_cursor: rest.map(|rest| rest.start) })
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
