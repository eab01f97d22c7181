//! Row keys and key ranges.

use bytes::{Buf, Bytes};
use pandofs_crdt::{Collision, FilesetId, Inode, LinkId, Location, Timestamp};
use pandofs_protocol::NameHash;
use pandofs_storage::HistoryTags;
use pandofs_transport::SiteId;
use smallvec::SmallVec;

use crate::rewrites::PathHash;

const FILE: u8 = 1;
const TOMBSTONE: u8 = 2;
const ALIAS: u8 = 3;
const INACTIVE: u8 = 4;
const CONFLICT: u8 = 5;
const SPLIT: u8 = 6;
const DIRECTORY: u8 = 7;
const COUNTS: u8 = 8;
const VERSION: u8 = 9;
const EXPIRY: u8 = 10;
const RETAINED: u8 = 11;
const INCOMPLETE: u8 = 12;
const SPLIT_REQUEST: u8 = 13;
const MOVE_LOG: u8 = 14;
const MOVE_COUNT: u8 = 15;
/// The engine compacts tags with different first four bits separately, so deleted entries soon cease to slow down listings.
const PARTITION: u8 = 16;
const REVIVAL: u8 = 17;
const REMOTE_UNLINK: u8 = 18;
const LINEAGE: u8 = 19;
const DIRECTORY_REVIVAL: u8 = 20;
const REMOVED_DIRECTORY: u8 = 23;
const ACCESS_RACE: u8 = 24;
const LINK: u8 = 25;
const LINK_INDEX: u8 = 26;
const VERSION_INDEX: u8 = 27;
const TOKEN_SECRET: u8 = 28;
const UNPUBLISHED_RESTRICTION: u8 = 29;
const PATH_CHANGE: u8 = 30;
const RACED_NAME: u8 = 31;
const UNION: u8 = 32;
const COLLISION: u8 = 33;
const UNION_SCAN: u8 = 34;
const UNION_ACCESS_RACE: u8 = 35;
const SUCCESSOR: u8 = 36;
const SEARCH_ACCESS: u8 = 37;
const FORMER_ACCESS: u8 = 38;
const FORMER_NAME: u8 = 39;
const DISPLACED: u8 = 40;
const VACATED_NAME: u8 = 41;
const TOUCHED: u8 = 42;
const UNLINKED: u8 = 44;
const TRUNCATED: u8 = 45;
const USAGE: u8 = 51;
const POLICY: u8 = 52;
const LAST_TAG: u8 = POLICY;

/// The rows from which the tree can be read as of an earlier timestamp.
pub const HISTORY_TAGS: HistoryTags = HistoryTags::new(&[
    FILE,
    ALIAS,
    DIRECTORY,
    VERSION,
    PARTITION,
    LINK,
    LINK_INDEX,
    VERSION_INDEX,
    UNION,
    COLLISION,
    UNION_SCAN,
    FORMER_NAME,
]);

const HEADER: u8 = 0;
const ENTRY: u8 = 1;
/// The offset of the hash in `Entry`, `Conflict` and `Collision` keys.
const HASH_OFFSET: usize = 10;
/// A hash is stored shifted by this many bits, so that the bits of its name group fill whole bytes.
const HASH_SHIFT: u32 = 2;
const GROUP_BYTES: usize = 5;
const TIMESTAMP_BYTES: usize = 14;

pub(crate) type InlineKey = SmallVec<[u8; 64]>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RowKey {
    File(Inode),
    Tombstone(Inode),
    Alias(Inode),
    Header(Inode),
    Entry(Location),
    Conflict { is_directory: bool, location: Location },
    Split(Inode),
    Directory(Inode),
    Counts,
    Version { inode: Inode, timestamp: Timestamp },
    Expiry { changed_at: u64, inode: Inode },
    Retained { inode: Inode, timestamp: Timestamp },
    Incomplete { timestamp: Timestamp, inode: Inode },
    Displaced { origin: SiteId, time: u64, serial: u64 },
    Touched { origin: SiteId, time: u64, serial: u64 },
    SplitRequest(Inode),
    LoggedMove { slot: u64 },
    LoggedMoveCount,
    TokenSecret,
    Inactive(Inode),
    Revival { inode: Inode, successor: Option<Inode> },
    RemoteUnlink(Inode),
    Lineage(Inode),
    DirectoryRevival(Inode),
    RemovedDirectory(Inode),
    AccessRace(Inode),
    UnpublishedRestriction(Inode),
    RacedName(Inode),
    PathChange { timestamp: Timestamp, directory: Inode, former_parent: Option<Inode> },
    FormerAccess { timestamp: Timestamp, directory: Inode },
    Link { inode: Inode, link_id: LinkId },
    LinkIndex { inode: Inode, timestamp: Timestamp },
    VersionIndex { inode: Inode, term: u64, timestamp: Timestamp },
    Union(Inode),
    Collision(Collision),
    UnionScan(Inode),
    UnionAccessRace(Inode),
    Successor(Inode),
    SearchAccess(Inode),
    VacatedName(Location),
    FormerName(Location),
    Unlinked(PathHash, NameHash),
    Truncated(Inode),
    Usage { fileset: FilesetId, uid: u32 },
    Policy { fileset: FilesetId, register_id: u64 },
}

impl RowKey {
    pub fn encode(&self) -> Bytes {
        Bytes::copy_from_slice(&self.encode_inline())
    }

    /// Like [`Self::encode`], without an allocation unless the key has a long name.
    #[inline]
    pub(crate) fn encode_inline(&self) -> InlineKey {
        match self {
            Self::File(inode) => encode_prefix(&[FILE], *inode, &[]),
            Self::Tombstone(inode) => encode_prefix(&[TOMBSTONE], *inode, &[]),
            Self::Alias(inode) => encode_prefix(&[ALIAS], *inode, &[]),
            Self::Header(inode) => encode_prefix(&[PARTITION], *inode, &[HEADER]),
            Self::Entry(location) => encode_location(&[PARTITION], location, &[ENTRY]),
            Self::Conflict { is_directory, location } => {
                encode_location(&[CONFLICT, u8::from(!is_directory)], location, &[])
            }
            Self::Split(inode) => encode_prefix(&[SPLIT], *inode, &[]),
            Self::Directory(inode) => encode_prefix(&[DIRECTORY], *inode, &[]),
            Self::Version { inode, timestamp } => encode_prefix(&[VERSION], *inode, &encode_timestamp(*timestamp)),
            Self::Expiry { changed_at, inode } => {
                join_fields([&[EXPIRY], &changed_at.to_be_bytes(), &inode.0.to_be_bytes()])
            }
            Self::Retained { inode, timestamp } => encode_prefix(&[RETAINED], *inode, &encode_timestamp(*timestamp)),
            Self::Incomplete { timestamp, inode } => join_fields([
                &[INCOMPLETE],
                &timestamp.origin.0.to_be_bytes(),
                &encode_timestamp(*timestamp),
                &inode.0.to_be_bytes(),
            ]),
            Self::Displaced { origin, time, serial } => {
                join_fields([&[DISPLACED], &origin.0.to_be_bytes(), &time.to_be_bytes(), &serial.to_be_bytes()])
            }
            Self::Touched { origin, time, serial } => {
                join_fields([&[TOUCHED], &origin.0.to_be_bytes(), &time.to_be_bytes(), &serial.to_be_bytes()])
            }
            Self::SplitRequest(inode) => encode_prefix(&[SPLIT_REQUEST], *inode, &[]),
            Self::LoggedMove { slot } => join_fields([&[MOVE_LOG], &slot.to_be_bytes()]),
            Self::TokenSecret => join_fields([&[TOKEN_SECRET]]),
            Self::LoggedMoveCount => join_fields([&[MOVE_COUNT]]),
            Self::Inactive(inode) => encode_prefix(&[INACTIVE], *inode, &[]),
            Self::Revival { inode, successor: None } => encode_prefix(&[REVIVAL], *inode, &[]),
            Self::Revival { inode, successor: Some(new) } => encode_prefix(&[REVIVAL], *inode, &new.0.to_be_bytes()),
            Self::RemoteUnlink(inode) => encode_prefix(&[REMOTE_UNLINK], *inode, &[]),
            Self::DirectoryRevival(inode) => encode_prefix(&[DIRECTORY_REVIVAL], *inode, &[]),
            Self::RemovedDirectory(inode) => encode_prefix(&[REMOVED_DIRECTORY], *inode, &[]),
            Self::Lineage(inode) => encode_prefix(&[LINEAGE], *inode, &[]),
            Self::AccessRace(inode) => encode_prefix(&[ACCESS_RACE], *inode, &[]),
            Self::RacedName(inode) => encode_prefix(&[RACED_NAME], *inode, &[]),
            Self::UnpublishedRestriction(inode) => encode_prefix(&[UNPUBLISHED_RESTRICTION], *inode, &[]),
            Self::FormerAccess { timestamp, directory } => {
                join_fields([&[FORMER_ACCESS], &encode_timestamp(*timestamp), &directory.0.to_be_bytes()])
            }
            Self::PathChange { timestamp, directory, former_parent } => {
                let mut key = join_fields([&[PATH_CHANGE], &encode_timestamp(*timestamp), &directory.0.to_be_bytes()]);
                key.extend(former_parent.iter().flat_map(|parent| parent.0.to_be_bytes()));
                key
            }
            Self::Link { inode, link_id } => encode_prefix(&[LINK], *inode, &encode_link_id(*link_id)),
            Self::LinkIndex { inode, timestamp } => encode_prefix(&[LINK_INDEX], *inode, &encode_timestamp(*timestamp)),
            Self::VersionIndex { inode, term, timestamp } => {
                join_fields([&ranges::get_version_index_prefix(*inode, *term), &encode_timestamp(*timestamp)])
            }
            Self::Union(inode) => encode_prefix(&[UNION], *inode, &[]),
            Self::Collision(Collision { is_directory, location }) => {
                encode_location(&[COLLISION, u8::from(!is_directory)], location, &[])
            }
            Self::UnionAccessRace(inode) => encode_prefix(&[UNION_ACCESS_RACE], *inode, &[]),
            Self::Successor(inode) => encode_prefix(&[SUCCESSOR], *inode, &[]),
            Self::SearchAccess(inode) => encode_prefix(&[SEARCH_ACCESS], *inode, &[]),
            Self::UnionScan(inode) => encode_prefix(&[UNION_SCAN], *inode, &[]),
            Self::VacatedName(location) => encode_location(&[VACATED_NAME], location, &[]),
            Self::FormerName(location) => encode_location(&[FORMER_NAME], location, &[]),
            Self::Unlinked(path_hash, name_hash) => {
                join_fields([&[UNLINKED], &path_hash.0, &name_hash.0.to_be_bytes()])
            }
            Self::Truncated(inode) => encode_prefix(&[TRUNCATED], *inode, &[]),
            Self::Usage { fileset, uid } => encode_prefix(&[USAGE], fileset.0, &uid.to_be_bytes()),
            Self::Policy { fileset, register_id } => encode_prefix(&[POLICY], fileset.0, &register_id.to_be_bytes()),
            Self::Counts => join_fields([&[COUNTS]]),
        }
    }

    /// `None` for a key of another layer, or a malformed one.
    pub fn decode(mut key: &[u8]) -> Option<Self> {
        let tag = key.try_get_u8().ok()?;
        let decode_inode = |rest: &[u8]| Some(Inode(u64::from_be_bytes(rest.try_into().ok()?)));
        match tag {
            COUNTS => return key.is_empty().then_some(Self::Counts),
            TOKEN_SECRET => return key.is_empty().then_some(Self::TokenSecret),
            MOVE_COUNT => return key.is_empty().then_some(Self::LoggedMoveCount),
            MOVE_LOG => return Some(Self::LoggedMove { slot: u64::from_be_bytes(key.try_into().ok()?) }),
            EXPIRY => return Some(Self::Expiry { changed_at: key.try_get_u64().ok()?, inode: decode_inode(key)? }),
            DISPLACED => {
                let (origin, time) = (SiteId(key.try_get_u16().ok()?), key.try_get_u64().ok()?);
                return Some(Self::Displaced { origin, time, serial: u64::from_be_bytes(key.try_into().ok()?) });
            }
            TOUCHED => {
                let (origin, time) = (SiteId(key.try_get_u16().ok()?), key.try_get_u64().ok()?);
                return Some(Self::Touched { origin, time, serial: u64::from_be_bytes(key.try_into().ok()?) });
            }
            UNLINKED => {
                let (path_hash, name_hash) = key.split_first_chunk()?;
                return Some(Self::Unlinked(
                    PathHash(*path_hash),
                    NameHash(u64::from_be_bytes(name_hash.try_into().ok()?)),
                ));
            }
            FORMER_ACCESS => {
                let (timestamp, directory) = key.split_at_checked(TIMESTAMP_BYTES)?;
                let directory = Inode(u64::from_be_bytes(directory.try_into().ok()?));
                return Some(Self::FormerAccess { timestamp: decode_timestamp(timestamp)?, directory });
            }
            PATH_CHANGE => {
                let (timestamp, mut rest) = key.split_at_checked(TIMESTAMP_BYTES)?;
                let (timestamp, directory) = (decode_timestamp(timestamp)?, Inode(rest.try_get_u64().ok()?));
                let former_parent = if rest.is_empty() { None } else { Some(decode_inode(rest)?) };
                return Some(Self::PathChange { timestamp, directory, former_parent });
            }
            INCOMPLETE => {
                let (timestamp, inode) = key.get(2..)?.split_at_checked(TIMESTAMP_BYTES)?;
                return Some(Self::Incomplete { timestamp: decode_timestamp(timestamp)?, inode: decode_inode(inode)? });
            }
            _ => {}
        }
        let is_directory = matches!(tag, CONFLICT | COLLISION) && key.try_get_u8().ok()? == 0;
        let inode = Inode(key.try_get_u64().ok()?);
        let decode_location = |rest: &[u8]| Some(Location::new(inode, Bytes::copy_from_slice(rest.get(8..)?)));
        match (tag, key) {
            (FILE, []) => Some(Self::File(inode)),
            (TOMBSTONE, []) => Some(Self::Tombstone(inode)),
            (ALIAS, []) => Some(Self::Alias(inode)),
            (PARTITION, [HEADER]) => Some(Self::Header(inode)),
            (PARTITION, [ENTRY, rest @ ..]) => decode_location(rest).map(Self::Entry),
            (CONFLICT, rest) => Some(Self::Conflict { is_directory, location: decode_location(rest)? }),
            (COLLISION, rest) => Some(Self::Collision(Collision { is_directory, location: decode_location(rest)? })),
            (VACATED_NAME, rest) => decode_location(rest).map(Self::VacatedName),
            (FORMER_NAME, rest) => decode_location(rest).map(Self::FormerName),
            (UNION, []) => Some(Self::Union(inode)),
            (UNION_ACCESS_RACE, []) => Some(Self::UnionAccessRace(inode)),
            (SUCCESSOR, []) => Some(Self::Successor(inode)),
            (SEARCH_ACCESS, []) => Some(Self::SearchAccess(inode)),
            (UNION_SCAN, []) => Some(Self::UnionScan(inode)),
            (TRUNCATED, []) => Some(Self::Truncated(inode)),
            (USAGE, rest) => {
                Some(Self::Usage { fileset: FilesetId(inode), uid: u32::from_be_bytes(rest.try_into().ok()?) })
            }
            (POLICY, rest) => {
                Some(Self::Policy { fileset: FilesetId(inode), register_id: u64::from_be_bytes(rest.try_into().ok()?) })
            }
            (SPLIT, []) => Some(Self::Split(inode)),
            (INACTIVE, []) => Some(Self::Inactive(inode)),
            (REVIVAL, []) => Some(Self::Revival { inode, successor: None }),
            (REVIVAL, rest) => Some(Self::Revival { inode, successor: Some(decode_inode(rest)?) }),
            (REMOTE_UNLINK, []) => Some(Self::RemoteUnlink(inode)),
            (DIRECTORY_REVIVAL, []) => Some(Self::DirectoryRevival(inode)),
            (REMOVED_DIRECTORY, []) => Some(Self::RemovedDirectory(inode)),
            (LINEAGE, []) => Some(Self::Lineage(inode)),
            (ACCESS_RACE, []) => Some(Self::AccessRace(inode)),
            (RACED_NAME, []) => Some(Self::RacedName(inode)),
            (UNPUBLISHED_RESTRICTION, []) => Some(Self::UnpublishedRestriction(inode)),
            (LINK, []) => Some(Self::Link { inode, link_id: LinkId::Initial }),
            (LINK, rest) => {
                let (timestamp, source) = rest.split_at_checked(TIMESTAMP_BYTES)?;
                let link_id = LinkId::Derived { timestamp: decode_timestamp(timestamp)?, inode: decode_inode(source)? };
                Some(Self::Link { inode, link_id })
            }
            (LINK_INDEX, rest) => Some(Self::LinkIndex { inode, timestamp: decode_timestamp(rest)? }),
            (VERSION_INDEX, mut rest) => {
                Some(Self::VersionIndex { inode, term: rest.try_get_u64().ok()?, timestamp: decode_timestamp(rest)? })
            }
            (DIRECTORY, []) => Some(Self::Directory(inode)),
            (SPLIT_REQUEST, []) => Some(Self::SplitRequest(inode)),
            (VERSION, rest) => Some(Self::Version { inode, timestamp: decode_timestamp(rest)? }),
            (RETAINED, rest) => Some(Self::Retained { inode, timestamp: decode_timestamp(rest)? }),
            _ => None,
        }
    }

    /// Whether [`Self::decode`] returns one of the rows that the replicas of every shard mirror in memory.
    pub(crate) fn is_mirrored(key: &[u8]) -> bool {
        matches!(
            key.first(),
            Some(
                &(SPLIT
                    | SPLIT_REQUEST
                    | INACTIVE
                    | CONFLICT
                    | UNION
                    | UNION_SCAN
                    | SUCCESSOR
                    | POLICY
                    | RACED_NAME
                    | UNPUBLISHED_RESTRICTION)
            )
        )
    }

    /// Whether [`crate::topology_worker`] has a copy of the row, if it is one of the topology shard.
    pub(crate) fn is_topology_row(key: &[u8]) -> bool {
        matches!(key.first(), Some(&(DIRECTORY | UNION | PATH_CHANGE | FORMER_ACCESS | SEARCH_ACCESS)))
    }
}

#[inline]
fn join_fields<const N: usize>(fields: [&[u8]; N]) -> InlineKey {
    let mut key = InlineKey::new();
    fields.into_iter().for_each(|field| key.extend_from_slice(field));
    key
}

#[inline]
fn encode_prefix(before: &[u8], inode: Inode, after: &[u8]) -> InlineKey {
    join_fields([before, &inode.0.to_be_bytes(), after])
}

fn encode_timestamp(Timestamp { time, origin, sequence }: Timestamp) -> Vec<u8> {
    [&time.to_be_bytes()[..], &origin.0.to_be_bytes(), &sequence.to_be_bytes()].concat()
}

/// Keeps the order of [`LinkId`].
fn encode_link_id(link_id: LinkId) -> Vec<u8> {
    match link_id {
        LinkId::Initial => Vec::new(),
        LinkId::Derived { timestamp, inode } => [&encode_timestamp(timestamp)[..], &inode.0.to_be_bytes()].concat(),
    }
}

fn decode_timestamp(mut bytes: &[u8]) -> Option<Timestamp> {
    (bytes.len() == TIMESTAMP_BYTES).then(|| Timestamp {
        time: bytes.get_u64(),
        origin: SiteId(bytes.get_u16()),
        sequence: bytes.get_u32(),
    })
}

fn encode_location(before: &[u8], location: &Location, after: &[u8]) -> InlineKey {
    let hash = NameHash::compute(&location.name).0 << HASH_SHIFT;
    join_fields([before, &location.parent.0.to_be_bytes(), after, &hash.to_be_bytes(), &location.name])
}

/// The hash in the key of an `Entry` or `Collision` row.
pub(crate) fn read_entry_hash(key: &[u8]) -> NameHash {
    NameHash((&key[HASH_OFFSET..]).get_u64() >> HASH_SHIFT)
}

pub(crate) mod ranges {
    use pandofs_storage::KeyRange;

    use super::*;

    /// The header and the entries of `directory`.
    pub fn get_partition_range(directory: Inode) -> KeyRange {
        KeyRange::with_prefix(encode_prefix(&[PARTITION], directory, &[]).into_vec())
    }

    /// The entries of `directory` from `start` on, which is below [`NameHash::END`].
    pub fn get_entry_range(directory: Inode, start: NameHash) -> KeyRange {
        KeyRange { start: encode_entry_prefix(directory, start).into(), ..get_partition_range(directory) }
    }

    /// The prefix of the entries in the name group of `hash`.
    pub fn get_group_prefix(directory: Inode, hash: NameHash) -> Vec<u8> {
        let mut prefix = encode_entry_prefix(directory, hash);
        prefix.truncate(HASH_OFFSET + GROUP_BYTES);
        prefix
    }

    /// The prefixes of the `Conflict` rows, and of the `Collision` rows, in the name group of `hash`.
    pub fn list_group_index_prefixes(directory: Inode, hash: NameHash) -> [[Vec<u8>; 2]; 2] {
        let group = &(hash.0 << HASH_SHIFT).to_be_bytes()[..GROUP_BYTES];
        [CONFLICT, COLLISION]
            .map(|tag| [0, 1].map(|is_file| encode_prefix(&[tag, is_file], directory, group).into_vec()))
    }

    pub fn get_directory_conflicts_range() -> KeyRange {
        KeyRange::with_prefix([CONFLICT, 0])
    }

    pub fn get_all_conflicts_range() -> KeyRange {
        KeyRange::with_prefix([CONFLICT])
    }

    pub fn get_directory_collisions_range() -> KeyRange {
        KeyRange::with_prefix([COLLISION, 0])
    }

    pub fn get_all_collisions_range() -> KeyRange {
        KeyRange::with_prefix([COLLISION])
    }

    /// The `Collision` rows of one kind of `member` from `start` on, which is below [`NameHash::END`].
    pub fn get_collision_range(member: Inode, is_directory: bool, start: NameHash) -> KeyRange {
        let encode = |hash: &[u8]| encode_prefix(&[COLLISION, u8::from(!is_directory)], member, hash).into_vec();
        KeyRange { start: encode(&(start.0 << HASH_SHIFT).to_be_bytes()).into(), ..KeyRange::with_prefix(encode(&[])) }
    }

    pub fn get_union_access_race_range() -> KeyRange {
        KeyRange::with_prefix([UNION_ACCESS_RACE])
    }

    /// The `VacatedName` rows of one directory from a hash on, which is below [`NameHash::END`], or with `None` all of them.
    pub fn get_vacated_range(start: Option<(Inode, NameHash)>) -> KeyRange {
        let Some((directory, hash)) = start else { return KeyRange::with_prefix([VACATED_NAME]) };
        let encode = |hash: &[u8]| encode_prefix(&[VACATED_NAME], directory, hash).into_vec();
        KeyRange { start: encode(&(hash.0 << HASH_SHIFT).to_be_bytes()).into(), ..KeyRange::with_prefix(encode(&[])) }
    }

    pub fn get_former_name_range() -> KeyRange {
        KeyRange::with_prefix([FORMER_NAME])
    }

    pub fn get_union_range() -> KeyRange {
        KeyRange::with_prefix([UNION])
    }

    pub fn get_successor_range() -> KeyRange {
        KeyRange::with_prefix([SUCCESSOR])
    }

    pub fn get_union_scan_range() -> KeyRange {
        KeyRange::with_prefix([UNION_SCAN])
    }

    pub fn get_access_race_range() -> KeyRange {
        KeyRange::with_prefix([ACCESS_RACE])
    }

    pub fn get_raced_name_range() -> KeyRange {
        KeyRange::with_prefix([RACED_NAME])
    }

    pub fn get_unpublished_restriction_range() -> KeyRange {
        KeyRange::with_prefix([UNPUBLISHED_RESTRICTION])
    }

    /// The `PathChange` rows and the `FormerAccess` rows whose time is in `start_time..end_time`.
    pub fn list_path_change_ranges(start_time: u64, end_time: u64) -> [KeyRange; 2] {
        let encode_key = |tag, time: u64| join_fields([&[tag], &time.to_be_bytes()]).into_vec();
        [PATH_CHANGE, FORMER_ACCESS].map(|tag| KeyRange::new(encode_key(tag, start_time), encode_key(tag, end_time)))
    }

    pub fn get_search_access_range() -> KeyRange {
        KeyRange::with_prefix([SEARCH_ACCESS])
    }

    pub fn get_move_log_range() -> KeyRange {
        KeyRange::with_prefix([MOVE_LOG])
    }

    pub fn get_inactive_range() -> KeyRange {
        KeyRange::with_prefix([INACTIVE])
    }

    pub fn get_split_range() -> KeyRange {
        KeyRange::with_prefix([SPLIT])
    }

    pub fn get_split_request_range() -> KeyRange {
        KeyRange::with_prefix([SPLIT_REQUEST])
    }

    pub fn get_directory_range() -> KeyRange {
        KeyRange::with_prefix([DIRECTORY])
    }

    pub fn get_version_prefix(inode: Inode) -> Vec<u8> {
        encode_prefix(&[VERSION], inode, &[]).into_vec()
    }

    pub fn get_version_index_prefix(inode: Inode, term: u64) -> Vec<u8> {
        encode_prefix(&[VERSION_INDEX], inode, &term.to_be_bytes()).into_vec()
    }

    /// The `Link` rows of `inode` that follow `link_id`.
    pub fn get_link_range_after(inode: Inode, link_id: LinkId) -> KeyRange {
        KeyRange::with_prefix(encode_prefix(&[LINK], inode, &[])).start_after(&RowKey::Link { inode, link_id }.encode())
    }

    /// The `LinkIndex` rows of the placements of `inode` from `start_time` on.
    pub fn get_link_index_range(inode: Inode, start_time: u64) -> KeyRange {
        let encode = |time: &[u8]| encode_prefix(&[LINK_INDEX], inode, time).into_vec();
        KeyRange { start: encode(&start_time.to_be_bytes()).into(), ..KeyRange::with_prefix(encode(&[])) }
    }

    /// The `Expiry` rows of the tombstones that last changed up to `through`.
    pub fn get_expiry_range(through: u64) -> KeyRange {
        KeyRange::new(vec![EXPIRY], RowKey::Expiry { changed_at: through.saturating_add(1), inode: Inode(0) }.encode())
    }

    pub fn get_tombstone_range() -> KeyRange {
        KeyRange::with_prefix([TOMBSTONE])
    }

    pub fn get_retained_range() -> KeyRange {
        KeyRange::with_prefix([RETAINED])
    }

    pub fn get_incomplete_range() -> KeyRange {
        KeyRange::with_prefix([INCOMPLETE])
    }

    /// The `Displaced` rows of one origin up to a timestamp, or with `None` all of them.
    pub fn get_displaced_range(limit: Option<(SiteId, u64)>) -> KeyRange {
        let Some((origin, through)) = limit else { return KeyRange::with_prefix([DISPLACED]) };
        let encode_bound = |time| RowKey::Displaced { origin, time, serial: 0 }.encode();
        KeyRange::new(encode_bound(0), encode_bound(through.saturating_add(1)))
    }

    /// The `Touched` rows of one origin up to a timestamp, or with `None` all of them.
    pub fn get_touched_range(limit: Option<(SiteId, u64)>) -> KeyRange {
        let Some((origin, through)) = limit else { return KeyRange::with_prefix([TOUCHED]) };
        let encode_bound = |time| RowKey::Touched { origin, time, serial: 0 }.encode();
        KeyRange::new(encode_bound(0), encode_bound(through.saturating_add(1)))
    }

    /// The key ranges of a data shard that hold every row for which [`crate::rows::list_row_manifests`] is not empty.
    pub fn list_manifest_ranges() -> Vec<KeyRange> {
        [FILE, TOMBSTONE, VERSION, RETAINED, DISPLACED, TOUCHED].map(|tag| KeyRange::with_prefix([tag])).into()
    }

    /// The `Unlinked` rows of a directory from the name hash `start` on.
    pub fn get_unlinked_range(path_hash: PathHash, start: NameHash) -> KeyRange {
        KeyRange {
            start: RowKey::Unlinked(path_hash, start).encode(),
            ..KeyRange::with_prefix(join_fields([&[UNLINKED], &path_hash.0]))
        }
    }

    /// All `Unlinked` and `Truncated` rows.
    pub fn get_discarded_range() -> KeyRange {
        KeyRange::new(vec![UNLINKED], vec![TRUNCATED + 1])
    }

    /// The `Usage` rows of one fileset, or with `None` all of them.
    pub fn get_usage_range(fileset: Option<FilesetId>) -> KeyRange {
        KeyRange::with_prefix(
            fileset.map_or(join_fields([&[USAGE]]), |fileset| encode_prefix(&[USAGE], fileset.0, &[])),
        )
    }

    pub fn get_policy_range() -> KeyRange {
        KeyRange::with_prefix([POLICY])
    }

    /// The rows that only a newer build writes.
    pub fn get_unknown_range() -> KeyRange {
        KeyRange::new(vec![LAST_TAG + 1], pandofs_storage::get_history_range(&KeyRange::all()).start)
    }

    fn encode_entry_prefix(directory: Inode, hash: NameHash) -> Vec<u8> {
        join_fields([&[PARTITION], &directory.0.to_be_bytes(), &[ENTRY], &(hash.0 << HASH_SHIFT).to_be_bytes()])
            .into_vec()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_survive_a_round_trip() {
        let (inode, location) = (Inode(0x0102), Location::new(Inode(7), "top.v"));
        let keys = [RowKey::File, RowKey::Tombstone, RowKey::Alias, RowKey::Header, RowKey::Split, RowKey::Directory];
        let conflicts = [false, true].map(|is_directory| RowKey::Conflict { is_directory, location: location.clone() });
        let timestamp = Timestamp { time: 1 << 60, origin: SiteId(3), sequence: 2 };
        let others = [
            RowKey::Collision(Collision { is_directory: true, location: location.clone() }),
            RowKey::Union(inode),
            RowKey::UnionScan(inode),
            RowKey::UnionAccessRace(inode),
            RowKey::Successor(inode),
            RowKey::VacatedName(location.clone()),
            RowKey::FormerName(location.clone()),
            RowKey::Entry(location),
            RowKey::Counts,
            RowKey::Unlinked(PathHash::ROOT.append_name(b"d"), NameHash(5)),
            RowKey::Truncated(inode),
            RowKey::SplitRequest(inode),
            RowKey::Inactive(inode),
            RowKey::Revival { inode, successor: None },
            RowKey::Revival { inode, successor: Some(Inode(9)) },
            RowKey::RemoteUnlink(inode),
            RowKey::Lineage(inode),
            RowKey::DirectoryRevival(inode),
            RowKey::RemovedDirectory(inode),
            RowKey::AccessRace(inode),
            RowKey::UnpublishedRestriction(inode),
            RowKey::RacedName(inode),
            RowKey::SearchAccess(inode),
            RowKey::FormerAccess { timestamp, directory: inode },
            RowKey::PathChange { timestamp, directory: inode, former_parent: None },
            RowKey::PathChange { timestamp, directory: inode, former_parent: Some(Inode(9)) },
            RowKey::Link { inode, link_id: LinkId::Derived { timestamp, inode: Inode(9) } },
            RowKey::LinkIndex { inode, timestamp },
            RowKey::VersionIndex { inode, term: 7, timestamp },
            RowKey::LoggedMove { slot: 3 },
            RowKey::LoggedMoveCount,
            RowKey::TokenSecret,
            RowKey::Usage { fileset: FilesetId(inode), uid: 1000 },
            RowKey::Policy { fileset: FilesetId(inode), register_id: 1 << 33 },
            RowKey::Version { inode, timestamp },
            RowKey::Expiry { changed_at: 9, inode },
            RowKey::Displaced { origin: SiteId(3), time: 9, serial: 4 },
            RowKey::Touched { origin: SiteId(3), time: 9, serial: 4 },
            RowKey::Retained { inode, timestamp },
            RowKey::Incomplete { timestamp, inode },
        ];
        for key in keys.map(|create| create(inode)).into_iter().chain(conflicts).chain(others) {
            assert_eq!(RowKey::decode(&key.encode()), Some(key));
        }
    }

    #[test]
    fn union_rows_have_their_stored_encoding() {
        let keys = [RowKey::Union, RowKey::UnionScan, RowKey::UnionAccessRace, RowKey::Successor]
            .map(|create| create(Inode(7)).encode());
        assert_eq!(keys, [32, 34, 35, 36].map(|tag| vec![tag, 0, 0, 0, 0, 0, 0, 0, 7]));
        let location = Location::new(Inode(7), "f");
        let key = RowKey::Collision(Collision { is_directory: false, location: location.clone() }).encode();
        assert_eq!(key, [&[33, 1, 0, 0, 0, 0, 0, 0, 0, 7], &RowKey::Entry(location).encode()[HASH_OFFSET..]].concat());
        let union = pandofs_crdt::Union { members: vec![Inode(7), Inode(3)], handle: Inode(3) };
        assert_eq!(pandofs_runtime::codec::encode(&union)[..], [2, 7, 3, 3]);
    }

    #[test]
    fn group_prefix_covers_exactly_the_names_with_one_stem() {
        let encode = |name: &'static str| RowKey::Entry(Location::new(Inode(7), name)).encode();
        let prefix = ranges::get_group_prefix(Inode(7), NameHash::compute(b"top.v"));
        assert!(encode("top.v").starts_with(&prefix));
        assert!(encode("top.v.conflict-p-1k").starts_with(&prefix));
        assert!(!encode("top.w").starts_with(&prefix));
        assert_eq!(read_entry_hash(&encode("top.w")), NameHash::compute(b"top.w"));
    }
}
