//! The stored format.
//!
//! A key is a tag and big-endian fields. A value is encoded with `pandofs_runtime::codec`, except that an [`Entry`] is
//! encoded with [`Entry::encode_value`]. The tag is the format version of its row: a changed format takes a new tag,
//! and a node refuses a table that has a tag above those that it knows.
//!
//! | [`RowKey`] | Key | Value | Shard |
//! |---|---|---|---|
//! | `File` | `01` inode | [`FileRecord`] | the inode's home |
//! | `Tombstone` | `02` inode | [`FileRecord`] of a deleted file | the inode's home |
//! | `Alias` | `03` inode of a visible conflict copy | [`Inode`] of its file | the home of both |
//! | `Header` | `10` directory `00` | [`Header`] | each partition of the directory |
//! | `Entry` | `10` parent `01` hash name | [`Entry`] | the partition of the name |
//! | `Conflict` | `05` is-file parent hash name | [`Entry`] that is revived or has a generated name | the entry's |
//! | `Split` | `06` directory | empty | every shard |
//! | `Directory` | `07` inode | [`DirectoryRecord`] | topology |
//! | `Counts` | `08` | [`Counts`] | every shard |
//! | `Version` | `09` inode timestamp | [`Version`] other than the head, which the record's row holds | the inode's home |
//! | `Expiry` | `0A` timestamp, a distinguishing inode | the inodes whose `Tombstone` was written at that timestamp | their home |
//! | `Displaced` | `28` origin, timestamp, serial | only in data of versions 2 and 3 (see `format::fallbacks`) | that of their inodes |
//! | `Touched` | `2A` origin, timestamp, serial | a list of [`Touch`](pandofs_protocol::Touch) (see `touches`) | the home of their inodes |
//! | `Retained`, `Incomplete` | `0B`, `0C` | only in data of version 1; a leader converts them to `Touched` rows | the inode's home |
//! | `SplitRequest` | `0D` directory that has grown too large | empty | the directory's home |
//! | `LoggedMove` | `0E` slot | [`LoggedMove`] (see `merge::move_log`) | the moved record's |
//! | `TokenSecret` | `1C` | [`TokenSecret`] | topology |
//! | `LoggedMoveCount` | `0F` | the number of moves ever logged | every shard |
//! | `Revival` | `11` inode of a deleted file, and from version 3 its new inode | the new inode, the base version of that, and the timestamp | the home of both |
//! | `RemoteUnlink` | `12` inode with several tombstones that a merge has deleted | its last [`Location`] at this site; empty if it had no tombstone before that merge | the inode's home |
//! | `Lineage` | `13` inode | the ancestry of its local versions (see `lineage`) | the inode's home |
//! | `DirectoryRevival` | `14` deleted directory | the directory that stands for it in revivals, and its own ctime at that time | its home |
//! | `RemovedDirectory` | `17` deleted directory | the attributes that its descriptors at this site have changed | its home |
//! | `AccessRace` | `18` inode whose concurrent ownerships differ | [`AccessRace`] | the inode's home |
//! | `UnpublishedRestriction` | `1D` inode that a merge has restricted | empty: no operation of this site has its restrictions yet | the inode's home |
//! | `PathChange` | `1E` timestamp, directory, and for a departure its former parent | [`CheckState`] (see `path_changes`) | topology |
//! | `FormerAccess` | `26` timestamp of a change of access at this site, directory | [`FormerAccess`] | topology |
//! | `SearchAccess` | `25` directory | [`SearchAccess`](pandofs_crdt::SearchAccess), unless it has changed since a merge has read it | topology |
//! | `Link` | `19` inode link id | the placements of a link other than the first, if the file has many | the inode's home |
//! | `LinkIndex` | `1A` inode timestamp of a placement in a `Link` row | its link id | the inode's home |
//! | `VersionIndex` | `1B` inode term timestamp, see [`list_version_terms`] | empty | the inode's home |
//! | `Union` | `20` member | [`Union`](pandofs_crdt::Union) | topology, and each partition of the member |
//! | `Collision` | `21` is-file member hash name | empty: another member of the union has that name too | the entry's |
//! | `UnionScan` | `22` directory whose union or access has changed | the hash from which its `Collision` rows are outdated | each partition |
//! | `UnionAccessRace` | `23` representative whose members give different access | [`AccessRace`] | its home |
//! | `Successor` | `24` deleted member of a union that remained | a remaining member, and the timestamp of the deletion | each partition |
//! | `RacedName` | `1F` inode of a file | [`NameRace`], and the time of its merge | the file's home |
//! | `VacatedName` | `29` parent hash name | [`VacatedName`](pandofs_crdt::VacatedName) | the partition of the name |
//! | `FormerName` | `27` parent hash name | a list of [`NameLoss`] | the home of each file that has lost the name |
//! | `Unlinked` | `2C` path hash of a directory, name hash | [`DiscardedVersion`] | the directory's home, and the partition of the name |
//! | `Truncated` | `2D` inode | [`DiscardedVersion`] | the inode's home |
//! | `Usage` | `33` fileset, uid | [`Usage`] of the shard's file records; absent if zero | every data shard |
//! | `Policy` | `34` fileset, register id | [`PolicyRegister`] | every shard |
//! | `Inactive` | `04` directory whose header is not live | empty | each partition of the directory |
//!
//! `File`, `Tombstone`, `Version`, `Link`, `Directory` and the attributes in `Header` are replicated state. The rest is derived from it,
//! and can differ between sites in its partitioning. The root's header is absent until it first changes.
//!
//! The tags `40` to `7F` hold the history of the rows with [`HISTORY_TAGS`], which the store derives from their writes.
//!
//! [`DirectoryRecord`]: pandofs_crdt::DirectoryRecord
//! [`Inode`]: pandofs_crdt::Inode

mod header;
mod key;

pub use crate::mutation::NameRace;
pub use crate::path_changes::{CheckState, FormerAccess};
use bytes::Bytes;
pub use header::Header;
pub(crate) use header::HeaderDelta;
pub use key::ranges::list_manifest_ranges;
pub use key::{HISTORY_TAGS, RowKey};
pub(crate) use key::{InlineKey, ranges, read_entry_hash};
use pandofs_chunks::Manifest;
use pandofs_crdt::{
    DirectoryState, DiscardedMove, Entry, FileKind, FileRecord, Location, NameGroup, StateChange, Timestamp, Version,
};
use pandofs_protocol::Usage;
use pandofs_runtime::codec::{Extensions, decode, encode};
use pandofs_runtime::probe;
use pandofs_store::Row;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use crate::filesets::policies::PolicyRegister;
use crate::format::fallbacks::RetainedVersion;
pub use crate::format::fallbacks::decode_displaced_row;
pub use crate::rewrites::{DiscardedVersion, PathHash, Predecessor};
pub use crate::snapshots::former_names::NameLoss;
use crate::snapshots::former_names::combine_name_losses;
use crate::touches::decode_touches;

#[derive(Serialize, Deserialize)]
pub struct LoggedMove {
    /// The timestamp from which the move is no longer reported.
    pub expires_at: u64,
    pub discarded: DiscardedMove,
}

impl LoggedMove {
    /// The capacity of a shard's log.
    pub const SLOT_COUNT: u64 = 16_384;
}

/// The key of the site's inode tokens.
pub type TokenSecret = [u8; 32];

/// Lists an inode whose concurrent changes of owner, group or mode differ. A deleted file has none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessRace {
    /// The newest of those changes that does not have its full effect.
    pub overridden_at: Timestamp,
    /// The literal name of a file's first link. `None` for a directory.
    pub location: Option<Location>,
}

/// The number of file records on a data shard, or of directory records on the topology shard. Also its own delta.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredCounts", into = "StoredCounts")]
pub struct Counts {
    pub visible_count: i64,
    pub tombstone_count: i64,
    /// The visible names beyond one for each visible file record: further hard links, and conflict copies.
    pub extra_name_count: i64,
    /// `Some(true)` in a value or delta of formats 1 to 3, which lack `extra_name_count` and `Usage` rows. A delta with `None` keeps the state.
    pub needs_recount: Option<bool>,
}

#[derive(Serialize, Deserialize)]
struct StoredCounts(i64, i64, Extensions);

impl StoredCounts {
    /// Has the last two fields of [`Counts`]. Tag 1 had them in a store without `Usage` rows, which therefore needs a recount too.
    const NAMES_TAG: u8 = 2;
}

impl From<StoredCounts> for Counts {
    fn from(StoredCounts(visible_count, tombstone_count, extensions): StoredCounts) -> Self {
        let (extra_name_count, needs_recount) = extensions.get(StoredCounts::NAMES_TAG).unwrap_or((0, Some(true)));
        Self { visible_count, tombstone_count, extra_name_count, needs_recount }
    }
}

impl From<Counts> for StoredCounts {
    fn from(counts: Counts) -> Self {
        let mut extensions = Extensions::default();
        extensions.set(Self::NAMES_TAG, &(counts.extra_name_count, counts.needs_recount));
        Self(counts.visible_count, counts.tombstone_count, extensions)
    }
}

impl Counts {
    pub(crate) fn add(&mut self, other: Self) {
        self.visible_count += other.visible_count;
        self.tombstone_count += other.tombstone_count;
        self.extra_name_count += other.extra_name_count;
        self.needs_recount = other.needs_recount.or(self.needs_recount);
    }

    pub(crate) fn add_records(&mut self, is_deleted: bool, record_count: i64) {
        *(if is_deleted { &mut self.tombstone_count } else { &mut self.visible_count }) += record_count;
    }

    /// The change for `new_record_count` new directories, each of which starts as deleted, and then `changes`.
    pub(crate) fn from_state_changes(new_record_count: usize, changes: &[StateChange]) -> Self {
        let mut counts = Self { tombstone_count: new_record_count as i64, ..Self::default() };
        for change in changes {
            counts.add_records(change.before == DirectoryState::Deleted, -1);
            counts.add_records(change.after == DirectoryState::Deleted, 1);
        }
        counts
    }
}

/// The [`pandofs_storage::DeltaCombiner`] of the namespace.
pub fn combine_deltas(key: &[u8], value: Option<&[u8]>, deltas: &[&[u8]]) -> Option<Bytes> {
    match RowKey::decode(key) {
        Some(RowKey::Header(directory)) => {
            let mut header = Header::decode(directory, value);
            deltas.iter().for_each(|delta| header.apply_delta(&decode_stored(delta)));
            Some(encode(&header))
        }
        Some(RowKey::Counts) => {
            let mut counts: Counts = value.map(decode_stored).unwrap_or_default();
            deltas.iter().for_each(|delta| counts.add(decode_stored(delta)));
            Some(encode(&counts))
        }
        Some(RowKey::Usage { .. }) => {
            let mut usage: Usage = value.map(decode_stored).unwrap_or_default();
            deltas.iter().for_each(|delta| usage += decode_stored(delta));
            (usage != Usage::default()).then(|| encode(&usage))
        }
        Some(RowKey::FormerName(_)) => combine_name_losses(value, deltas),
        _ => panic!("the row {key:?} takes no deltas"),
    }
}

/// What a `Version` row is indexed under, if its file has many: the hash of its content, and its conflict copy's inode.
pub fn list_version_terms(version: &Version) -> impl Iterator<Item = u64> + use<> {
    [version.content.compute_hash()].into_iter().chain(version.copy_inode.map(|inode| inode.0))
}

/// The manifests with chunks that a row refers to. The site must keep those chunks.
pub fn list_row_manifests(key: &[u8], value: &[u8]) -> Vec<Manifest> {
    let encoded = match RowKey::decode(key) {
        Some(RowKey::File(_) | RowKey::Tombstone(_)) => {
            let FileRecord { kind, versions, .. } = decode_stored(value);
            versions.into_iter().filter(|_| kind == FileKind::Regular).map(|version| version.content.data).collect()
        }
        Some(RowKey::Version { .. }) => vec![decode_stored::<Version>(value).content.data],
        Some(RowKey::Displaced { .. } | RowKey::Touched { .. }) => {
            let touches = decode_touches(key, value).into_iter().flat_map(|(_, touches)| touches);
            touches.map(|touch| touch.version.manifest).collect()
        }
        Some(RowKey::Retained { .. }) => vec![decode_stored::<RetainedVersion>(value).manifest],
        _ => Vec::new(),
    };
    encoded.into_iter().filter_map(|each| Manifest::decode(each).ok()).filter(Manifest::has_chunks).collect()
}

/// Decodes what this site has stored or sent to itself. A failure means corruption that checksums did not detect.
pub(crate) fn decode_stored<T: DeserializeOwned>(value: &[u8]) -> T {
    decode(value).unwrap_or_else(|error| panic!("a namespace row is corrupt: {error}"))
}

pub(crate) fn decode_entry(location: Location, value: &[u8]) -> Entry {
    Entry::decode_value(location, value).unwrap_or_else(|error| panic!("a directory entry is corrupt: {error}"))
}

/// Decodes an `Entry` or `Conflict` row.
pub(crate) fn decode_entry_row((key, value): &Row) -> Entry {
    match RowKey::decode(key) {
        Some(RowKey::Entry(location) | RowKey::Conflict { location, .. }) => decode_entry(location, value),
        _ => panic!("the key {key:?} is not that of a directory entry"),
    }
}

/// Decodes the rows under the key prefix of `group`. Other groups can share it, because it has only part of the hash.
pub(crate) fn decode_name_group(group: NameGroup, rows: &[Row]) -> Vec<Entry> {
    probe!("namespace.group_rows_decoded" with rows.len());
    rows.iter().map(decode_entry_row).filter(|entry| entry.claim.location.get_group() == group).collect()
}
