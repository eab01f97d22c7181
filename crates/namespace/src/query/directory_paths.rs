//! The visible paths of directories, served by the topology leader.
//!
//! The topology has each directory's parent and literal name. The visible name differs only for a directory that has a
//! `Conflict` or `Collision` row, so the cost is in proportion to the conflicts and not to the tree. The result is not one snapshot.

use futures_util::future::try_join_all;
use pandofs_crdt::{Entry, Location, Name, Topology};
use pandofs_protocol::{AccessMask, Error, FileKind, Inode, PathComponent};
use pandofs_runtime::HashMap;
use pandofs_storage::KeyRange;
use pandofs_store::StoreError;
use pandofs_transport::ShardId;

use super::QueryResult;
use super::peer::{PeerRequest, RowPage};
use crate::permissions::User;
use crate::rows::{decode_entry_row, ranges};
use crate::service::NamespaceService;

pub(super) struct PathResolver<'a> {
    pub topology: &'a Topology,
    generated_names: HashMap<Inode, Name>,
}

impl PathResolver<'_> {
    fn list_components(&self, mut directory: Inode) -> Option<Vec<PathComponent>> {
        let mut components = Vec::new();
        while directory != Inode::ROOT {
            let Location { parent, name } = self.get_location(directory)?;
            let members = self.topology.get_union(directory).map(|union| union.members.clone()).unwrap_or_default();
            components.push(PathComponent { inode: self.topology.get_handle(directory), members, name: name.into() });
            directory = parent;
        }
        components.reverse();
        Some(components)
    }

    /// The visible location, or for a deleted directory the last one. The parent is a representative.
    pub fn get_location(&self, directory: Inode) -> Option<Location> {
        let directory = self.topology.find_named_member(directory);
        let Location { parent, name } = self.topology.get_placement(directory)?.location;
        let name = self.generated_names.get(&directory).cloned().unwrap_or(name);
        Some(Location::new(self.topology.find_named_member(parent), name))
    }
}

impl NamespaceService {
    pub(super) async fn get_path(&self, user: &User, directory: Inode) -> QueryResult<Vec<PathComponent>> {
        let components = self.resolve_paths(|resolver| resolver.list_components(directory)).await?;
        let mut components = components.ok_or(Error::StaleInode)?;
        if !user.is_root() {
            let parents = [Inode::ROOT].into_iter().chain(components.iter().map(|component| component.inode));
            let parents = Vec::from_iter(parents.take(components.len()));
            let ownerships = self.read_ownerships(parents.iter().copied().collect()).await?;
            let is_searchable = |inode: &&Inode| {
                user.check_access(ownerships[*inode], FileKind::Directory, AccessMask::EXECUTE).is_ok()
            };
            let visible_count = parents.iter().take_while(is_searchable).count();
            components[visible_count..].iter_mut().for_each(|component| component.name.clear());
        }
        Ok(components)
    }

    pub(super) async fn guess_path(&self, user: &User, directory: Inode) -> QueryResult<Vec<PathComponent>> {
        if !user.is_root() {
            return Err(Error::NotPermitted.into());
        }
        self.store.reads.read(ShardId::TOPOLOGY, |_| Ok(())).await?;
        self.state.topology.wait_until_loaded().await?;
        let resolver = PathResolver { topology: &self.state.topology.borrow(), generated_names: HashMap::default() };
        Ok(resolver.list_components(directory).ok_or(Error::StaleInode)?)
    }

    /// Waits until the topology has every acknowledged change.
    pub(super) async fn wait_for_topology(&self) -> Result<(), StoreError> {
        self.store.reads.wait_for_acknowledged(ShardId::TOPOLOGY).await?;
        self.state.topology.wait_until_loaded().await
    }

    pub(super) async fn get_parent(&self, directory: Inode) -> QueryResult<Inode> {
        self.wait_for_topology().await?;
        let topology = self.state.topology.borrow();
        let parent = topology.get_parent(topology.find_named_member(directory)).map(|each| topology.get_handle(each));
        Ok(parent.or((directory == Inode::ROOT).then_some(directory)).ok_or(Error::StaleInode)?)
    }

    /// A stamp has only the low bits of a time in nanoseconds, so it needs no permission.
    pub(super) async fn get_placement_stamps(&self, directories: &[Inode]) -> QueryResult<Vec<u32>> {
        self.wait_for_topology().await?;
        let topology = self.state.topology.borrow();
        let placements =
            directories.iter().map(|&directory| topology.get_placement(topology.find_named_member(directory)));
        Ok(placements.map(|placement| placement.map_or(0, |placement| placement.timestamp.base.time as u32)).collect())
    }

    pub(super) async fn resolve_paths<T>(&self, resolve: impl FnOnce(&PathResolver) -> T) -> Result<T, StoreError> {
        let shards = self.store.router.layout.list_shards().skip(1);
        let ranges = [ranges::get_directory_conflicts_range, ranges::get_directory_collisions_range];
        let sources = shards.flat_map(|shard| ranges.map(|get_range| (shard, get_range())));
        let entries = try_join_all(sources.map(|(shard, range)| self.read_conflicts(shard, range))).await?;
        let renamed = entries.into_iter().flatten().filter(Entry::has_generated_name);
        let generated_names = renamed.map(|entry| (entry.claim.inode, entry.name)).collect();
        self.wait_for_topology().await?;
        Ok(resolve(&PathResolver { topology: &self.state.topology.borrow(), generated_names }))
    }

    async fn read_conflicts(&self, shard: ShardId, range: KeyRange) -> Result<Vec<Entry>, StoreError> {
        let (mut entries, mut next_range) = (Vec::new(), Some(range));
        while let Some(range) = next_range {
            let RowPage { rows, rest } = self.call_peer(shard, &PeerRequest::ScanConflicts(range)).await?;
            entries.extend(rows.iter().map(decode_entry_row));
            next_range = rest;
        }
        Ok(entries)
    }
}
