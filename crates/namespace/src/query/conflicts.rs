//! Paths and the list of conflicts, served by the topology leader.
//!
//! The topology has each directory's parent and literal name. The visible name differs only for a directory that has a
//! `Conflict` row, so the cost is in proportion to the conflicts and not to the tree. The result is not one snapshot.

use bytes::Bytes;
use futures_util::future::try_join_all;
use pandofs_crdt::{Entry, Location, Name, Topology};
use pandofs_protocol::{Conflict, ConflictKind, ConflictPage, Error, Inode, PathComponent};
use pandofs_runtime::HashMap;
use pandofs_runtime::codec::{decode, encode};
use pandofs_store::StoreError;
use pandofs_transport::ShardId;

use super::QueryResult;
use super::peer::{PeerRequest, RowPage};
use crate::locks::TOPOLOGY_LOCK;
use crate::permissions::User;
use crate::rows::{decode_entry_row, ranges};
use crate::service::NamespaceService;

/// A data shard, and the first key of its file conflicts that has not been returned.
type Cursor = (ShardId, Bytes);

struct PathResolver<'a> {
    topology: &'a Topology,
    generated_names: HashMap<Inode, Name>,
}

impl PathResolver<'_> {
    fn list_components(&self, mut directory: Inode) -> Option<Vec<PathComponent>> {
        let mut components = Vec::new();
        while directory != Inode::ROOT {
            let Location { parent, name } = self.get_location(directory)?;
            let name = self.generated_names.get(&directory).cloned().unwrap_or(name);
            components.push(PathComponent { inode: directory, name });
            directory = parent;
        }
        components.reverse();
        Some(components)
    }

    fn get_location(&self, directory: Inode) -> Option<Location> {
        self.topology.get_claim(directory).map(|claim| claim.location).or_else(|| {
            let (parent, record) = (self.topology.get_parent(directory)?, self.topology.get_record(directory)?);
            record.placements.into_iter().map(|placement| placement.location).rfind(|each| each.parent == parent)
        })
    }

    fn format_path(&self, directory: Inode, name: Option<&Name>) -> Option<Bytes> {
        let components = self.list_components(directory)?;
        let names: Vec<&[u8]> = components.iter().map(|each| &each.name).chain(name).map(|name| &name[..]).collect();
        Some(names.join(&b'/').into())
    }

    fn describe_entry(&self, entry: &Entry, conflicts: &mut Vec<Conflict>) {
        let Some(path) = self.format_path(entry.claim.location.parent, Some(&entry.name)) else { return };
        let mut add = |kind| conflicts.push(Conflict { kind, path: path.clone(), inode: entry.claim.inode });
        if entry.claim.copy_of.is_some() {
            add(ConflictKind::ConcurrentWrite);
        } else if entry.has_generated_name() {
            add(ConflictKind::NameClash);
        }
        if entry.claim.is_revived {
            add(ConflictKind::Revived);
        }
    }

    fn list_undone_moves(&self) -> impl Iterator<Item = Conflict> {
        let mut inodes: Vec<_> = self.topology.list_undone_moves().into_iter().map(|undone| undone.inode).collect();
        inodes.sort_unstable();
        inodes.dedup();
        let visible = inodes.into_iter().filter(|&inode| self.topology.get_claim(inode).is_some());
        visible.filter_map(|inode| {
            Some(Conflict { kind: ConflictKind::MoveUndone, path: self.format_path(inode, None)?, inode })
        })
    }
}

impl NamespaceService {
    pub(super) async fn get_path(&self, directory: Inode) -> QueryResult<Vec<PathComponent>> {
        let components = self.resolve_paths(|resolver, _| resolver.list_components(directory)).await?;
        Ok(components.ok_or(Error::StaleInode)?)
    }

    /// The first page has the conflicts of directories, and each later one those of some files of one shard.
    pub(super) async fn list_conflicts(&self, user: &User, cursor: &[u8]) -> QueryResult<ConflictPage> {
        if !user.is_root() {
            return Err(Error::NotPermitted.into());
        }
        let (file_entries, next_cursor) = match cursor {
            [] => (Vec::new(), Some((ShardId(1), Bytes::new()))),
            _ => self.read_file_conflicts(decode(cursor).map_err(|_| Error::InvalidArgument)?).await?,
        };
        let conflicts = self.resolve_paths(|resolver, directory_entries| {
            let mut conflicts = Vec::new();
            if cursor.is_empty() {
                conflicts.extend(resolver.list_undone_moves());
                directory_entries.iter().for_each(|entry| resolver.describe_entry(entry, &mut conflicts));
            }
            file_entries.iter().for_each(|entry| resolver.describe_entry(entry, &mut conflicts));
            conflicts
        });
        Ok(ConflictPage { conflicts: conflicts.await?, next_cursor: next_cursor.as_ref().map(encode) })
    }

    /// Skips the shards that have no conflicts.
    async fn read_file_conflicts(
        &self,
        (first_shard, mut start): Cursor,
    ) -> Result<(Vec<Entry>, Option<Cursor>), StoreError> {
        for shard in (first_shard.0..=self.state.shards.get_data_shard_count()).map(ShardId) {
            let mut range = ranges::get_conflict_range(false);
            range.start = range.start.max(std::mem::take(&mut start));
            let RowPage { rows, rest } = self.call_peer(shard, &PeerRequest::ScanRows(range)).await?;
            if !rows.is_empty() {
                let cursor = rest.map_or((ShardId(shard.0 + 1), Bytes::new()), |rest| (shard, rest.start));
                return Ok((rows.iter().map(decode_entry_row).collect(), Some(cursor)));
            }
        }
        Ok((Vec::new(), None))
    }

    async fn read_directory_conflicts(&self, shard: ShardId) -> Result<Vec<Entry>, StoreError> {
        let (mut entries, mut next_range) = (Vec::new(), Some(ranges::get_conflict_range(true)));
        while let Some(range) = next_range {
            let RowPage { rows, rest } = self.call_peer(shard, &PeerRequest::ScanRows(range)).await?;
            entries.extend(rows.iter().map(decode_entry_row));
            next_range = rest;
        }
        Ok(entries)
    }

    /// Passes to `resolve` the current topology and the conflicting entries of all directories.
    async fn resolve_paths<T>(&self, resolve: impl Fn(&PathResolver, &[Entry]) -> T) -> Result<T, StoreError> {
        let shards = self.store.router.layout.list_shards().skip(1);
        let entries = try_join_all(shards.map(|shard| self.read_directory_conflicts(shard))).await?.concat();
        let renamed = entries.iter().filter(|entry| entry.has_generated_name());
        let generated_names = renamed.map(|entry| (entry.claim.inode, entry.name.clone())).collect();
        self.store.read(ShardId::TOPOLOGY, |view| view.wait_for_deltas(TOPOLOGY_LOCK)).await?;
        Ok(resolve(&PathResolver { topology: &self.state.topology.borrow(), generated_names }, &entries))
    }
}
