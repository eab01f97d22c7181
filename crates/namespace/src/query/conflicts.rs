//! The list of conflicts, served by the topology leader.
//!
//! It comes from the `Conflict`, `Collision` and `AccessRace` rows, the popped placements in the topology, and the logs
//! of discarded moves, so its cost is in proportion to the site's conflicts and not to the tree. The result is not one
//! snapshot.
//!
//! A user gets only the paths whose last name they could find by listing its parent.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures_util::future::try_join_all;
use pandofs_crdt::{DiscardedMove, Entry, FileKind, Location, Ownership, Timestamp};
use pandofs_protocol::{AccessMask, Conflict, ConflictKind, ConflictPage, Error, Inode, is_directory_inode};
use pandofs_runtime::HashMap;
use pandofs_runtime::codec::{decode, encode};
use pandofs_storage::KeyRange;
use pandofs_store::{Row, StoreError};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use super::QueryResult;
use super::ancestry::Ancestry;
use super::directory_paths::PathResolver;
use super::peer::{PeerRequest, RowPage};
use crate::merge::move_log::COPY_EXPIRY;
use crate::permissions::User;
use crate::rows::{AccessRace, Header, LoggedMove, RowKey, decode_entry_row, decode_stored, ranges};
use crate::service::NamespaceService;

/// A page ends with the scan that reaches this number of rows.
const MIN_PAGE_ROW_COUNT: usize = 1024;
const MAX_CONCURRENT_HEADER_READS: usize = 256;

#[derive(Default, Serialize, Deserialize)]
struct Cursor {
    /// An index into [`NamespaceService::list_sources`].
    source_index: usize,
    start: Bytes,
}

/// A conflict whose permissions have not been checked.
struct Candidate {
    kind: ConflictKind,
    inode: Inode,
    location: Location,
    /// Where the object would be without the conflict.
    destination: Option<Location>,
    timestamp: Option<Timestamp>,
    expires_at: Option<u64>,
}

impl Candidate {
    fn new(kind: ConflictKind, inode: Inode, location: Location) -> Self {
        Self { kind, inode, location, destination: None, timestamp: None, expires_at: None }
    }

    fn list_parents(&self) -> impl Iterator<Item = Inode> {
        [&self.location].into_iter().chain(&self.destination).map(|location| location.parent)
    }

    fn into_conflict(self, ancestry: &Ancestry) -> Conflict {
        let Self { kind, inode, location, destination, timestamp, expires_at } = self;
        let intended_path = destination.map(|destination| ancestry.format_path(&destination));
        let (path, parent) = (ancestry.format_path(&location), location.parent);
        Conflict { kind, path, inode, parent, timestamp, intended_path, expires_at }
    }
}

fn describe_entry(entry: &Entry) -> impl Iterator<Item = Candidate> + use<> {
    let claim = &entry.claim;
    let kind = if claim.copy_of.is_some() { ConflictKind::ConcurrentWrite } else { ConflictKind::NameClash };
    let renamed = entry.has_generated_name().then(|| Candidate {
        destination: Some(claim.location.clone()),
        timestamp: Some(claim.timestamp),
        ..Candidate::new(kind, claim.inode, entry.get_location())
    });
    let revived = claim.is_revived.then(|| Candidate::new(ConflictKind::Revived, claim.inode, entry.get_location()));
    renamed.into_iter().chain(revived)
}

impl PathResolver<'_> {
    /// `None` for a directory that has been moved or deleted since.
    fn describe_move(&self, discarded: DiscardedMove, expires_at: Option<u64>) -> Option<Candidate> {
        let DiscardedMove { inode, timestamp, destination, outcome, is_popped } = discarded;
        let location = if is_directory_inode(inode) {
            self.topology
                .get_claim(inode)
                .and(self.topology.get_placement(inode))
                .filter(|each| each.location == outcome)?;
            self.get_location(inode)?
        } else {
            outcome
        };
        let kind = match is_popped {
            true => ConflictKind::MoveUndone,
            false if expires_at == Some(COPY_EXPIRY) => ConflictKind::ConcurrentWrite,
            false => ConflictKind::RenameLost,
        };
        Some(Candidate {
            kind,
            inode,
            location,
            destination: Some(destination),
            timestamp: Some(timestamp),
            expires_at,
        })
    }

    fn describe_popped_moves(&self) -> impl Iterator<Item = Candidate> {
        let inodes = self.topology.list_undone_moves().into_iter().map(|undone| undone.inode);
        let moves = inodes.flat_map(|inode| self.topology.list_discarded_moves(inode));
        moves.filter(|each| each.is_popped).filter_map(|each| self.describe_move(each, None))
    }

    /// `None` for a deleted directory. The root counts as its own child, with an empty name.
    fn describe_access_race(&self, inode: Inode, race: AccessRace) -> Option<Candidate> {
        let location = match race.location {
            Some(location) => location,
            None if inode == Inode::ROOT => Location::new(inode, Bytes::new()),
            None => self.topology.get_claim(inode).and(self.get_location(inode))?,
        };
        let timestamp = Some(race.overridden_at);
        Some(Candidate { timestamp, ..Candidate::new(ConflictKind::AccessRace, inode, location) })
    }

    fn describe_row(&self, row: &Row, now: u64, candidates: &mut Vec<Candidate>) {
        match RowKey::decode(&row.0) {
            Some(RowKey::LoggedMove { .. }) => {
                let LoggedMove { expires_at, discarded } = decode_stored(&row.1);
                let is_still_popped =
                    discarded.is_popped && self.topology.list_discarded_moves(discarded.inode).contains(&discarded);
                if now < expires_at && !is_still_popped {
                    candidates.extend(self.describe_move(discarded, Some(expires_at)));
                }
            }
            Some(RowKey::AccessRace(inode) | RowKey::UnionAccessRace(inode)) => {
                candidates.extend(self.describe_access_race(inode, decode_stored(&row.1)))
            }
            _ => candidates.extend(describe_entry(&decode_entry_row(row))),
        }
    }

    /// Replaces members by their representatives, and removes the candidates and the destinations whose parent has been
    /// purged.
    fn collect_ancestry(&self, candidates: &mut Vec<Candidate>) -> Ancestry {
        let mut ancestry = Ancestry::default();
        let mut add_parent =
            |location: &Location| ancestry.add_directory(location.parent, |inode| self.get_location(inode)).is_some();
        candidates.retain_mut(|candidate| {
            candidate.inode = self.topology.get_representative(candidate.inode);
            for location in [&mut candidate.location].into_iter().chain(&mut candidate.destination) {
                location.parent = self.topology.find_named_member(location.parent);
            }
            candidate.destination.take_if(|destination| !add_parent(destination));
            add_parent(&candidate.location)
        });
        ancestry
    }
}

impl NamespaceService {
    /// The conflicts of `directory` and of everything below it.
    pub(super) async fn list_conflicts(
        &self,
        user: &User,
        directory: Inode,
        cursor: &[u8],
    ) -> QueryResult<ConflictPage> {
        let is_first_page = cursor.is_empty();
        let cursor =
            if is_first_page { Cursor::default() } else { decode(cursor).map_err(|_| Error::InvalidArgument)? };
        let shards = self.store.router.layout.list_shards().skip(1).filter(|_| is_first_page);
        try_join_all(shards.map(|shard| self.call_peer::<()>(shard, &PeerRequest::WaitForUnionScans))).await?;
        let (rows, next_cursor) = self.read_conflict_rows(cursor).await?;
        let now = self.store.router.clock.generate_timestamp();
        let candidates = self.resolve_paths(|resolver| {
            let mut candidates = Vec::new();
            if is_first_page {
                candidates.extend(resolver.describe_popped_moves());
            }
            rows.iter().for_each(|row| resolver.describe_row(row, now, &mut candidates));
            let ancestry = resolver.collect_ancestry(&mut candidates);
            (candidates, ancestry, resolver.topology.get_representative(directory), resolver.get_location(directory))
        });
        let (mut candidates, ancestry, directory, directory_location) = candidates.await?;
        // The object is in the subtree, or was meant to be there or in the place of `directory`.
        let subtree = ancestry.collect_subtrees(|inode| inode == directory);
        let is_selected = |candidate: &Candidate| {
            candidate.inode == directory
                || directory_location.is_some() && candidate.destination == directory_location
                || candidate.list_parents().any(|parent| subtree.contains(&parent))
        };
        candidates.retain(is_selected);
        self.apply_permissions(user, &ancestry, &mut candidates).await?;
        // A destination that the user may not see must not select its move.
        let conflicts = candidates.into_iter().filter(is_selected).map(|each| each.into_conflict(&ancestry)).collect();
        Ok(ConflictPage { conflicts, next_cursor: next_cursor.as_ref().map(encode) })
    }

    fn list_sources(&self) -> impl Iterator<Item = (ShardId, KeyRange)> {
        let shards = self.store.router.layout.list_shards();
        let ranges = [
            ranges::get_all_conflicts_range,
            ranges::get_all_collisions_range,
            ranges::get_access_race_range,
            ranges::get_union_access_race_range,
        ];
        let data_sources = shards.clone().skip(1).flat_map(move |shard| ranges.map(|get_range| (shard, get_range())));
        data_sources.chain(shards.map(|shard| (shard, ranges::get_move_log_range())))
    }

    async fn read_conflict_rows(&self, mut cursor: Cursor) -> Result<(Vec<Row>, Option<Cursor>), StoreError> {
        let mut page_rows = Vec::new();
        while let Some((shard, mut range)) = self.list_sources().nth(cursor.source_index) {
            if page_rows.len() >= MIN_PAGE_ROW_COUNT {
                return Ok((page_rows, Some(cursor)));
            }
            range.start = range.start.max(cursor.start);
            let RowPage { rows, rest } = self.call_peer(shard, &PeerRequest::ScanConflicts(range)).await?;
            page_rows.extend(rows);
            cursor = match rest {
                Some(rest) => Cursor { start: rest.start, ..cursor },
                None => Cursor { source_index: cursor.source_index + 1, start: Bytes::new() },
            };
        }
        Ok((page_rows, None))
    }

    /// Removes the candidates and the destinations that `user` may not see.
    async fn apply_permissions(
        &self,
        user: &User,
        ancestry: &Ancestry,
        candidates: &mut Vec<Candidate>,
    ) -> Result<(), StoreError> {
        if user.is_root() {
            return Ok(());
        }
        let directories = ancestry.collect_ancestors(candidates.iter().flat_map(Candidate::list_parents));
        let ownerships = self.read_ownerships(directories.into_iter().collect()).await?;
        let is_granted = |inode, mask| {
            ownerships.get(&inode).is_some_and(|&each| user.check_access(each, FileKind::Directory, mask).is_ok())
        };
        let unreachable = ancestry.collect_subtrees(|inode| !is_granted(inode, AccessMask::EXECUTE));
        let is_visible = |location: &Location| {
            is_granted(location.parent, AccessMask::READ) && !unreachable.contains(&location.parent)
        };
        candidates.retain_mut(|candidate| {
            candidate.destination.take_if(|destination| !is_visible(destination));
            is_visible(&candidate.location)
        });
        Ok(())
    }

    pub(super) async fn read_ownerships(
        &self,
        directories: BTreeSet<Inode>,
    ) -> Result<HashMap<Inode, Ownership>, StoreError> {
        let read_ownership = async |&inode: &Inode| {
            let (home, request) = (self.state.shards.get_home_shard(inode), PeerRequest::ReadHeader(inode));
            self.call_peer::<Header>(home, &request).await.map(|header| (inode, header.get_ownership()))
        };
        let mut ownerships = HashMap::default();
        for batch in Vec::from_iter(directories).chunks(MAX_CONCURRENT_HEADER_READS) {
            ownerships.extend(try_join_all(batch.iter().map(read_ownership)).await?);
        }
        Ok(ownerships)
    }
}
