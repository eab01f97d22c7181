//! The header of a directory partition, and the deltas that change it.

use pandofs_crdt::{
    AccessRegister, AssignmentKind, Change, DirectoryAttributes, DirectoryMtime, DirectoryState, FilesetId, Inode,
    ListingChange, Operation, Ownership, Stamp, Timestamp, Union, Widening, is_barrier, is_narrowing,
};
use pandofs_protocol::{Attributes, DirectoryTimes, FileKind, FileTime};
use pandofs_runtime::codec::Extensions;
use serde::{Deserialize, Serialize, Serializer};

use super::{PathHash, decode_stored};

const PATH_HASH_TAG: u8 = 0;
const FILESET_TAG: u8 = 1;
/// The newest change of ownership that has a [`Widening`], and that.
const WIDENING_TAG: u8 = 2;
const ROOT_OWNERSHIP: Ownership = Ownership { uid: 0, gid: 0, mode: 0o1777 };
const MAX_CTIME_LAG_NANOSECONDS: u64 = 1_000_000_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Equal in all partitions.
    pub state: DirectoryState,
    pub is_split: bool,
    /// The entries of this partition other than directories.
    pub file_count: u64,
    /// In the home partition, the subdirectories in all partitions; else 0. So a link count is one atomic read.
    pub subdirectory_count: u64,
    /// The directory's attributes are the merge of those of its partitions. Each has the current ownership.
    pub attributes: DirectoryAttributes,
    pub extensions: Extensions,
}

impl Header {
    /// The header of `directory` while it has no row.
    pub fn create_initial(directory: Inode) -> Self {
        let mut header = Self::default();
        if directory == Inode::ROOT {
            header.state = DirectoryState::Live;
            header.attributes.common.ownership = AccessRegister::new(ROOT_OWNERSHIP);
        }
        header
    }

    pub(crate) fn decode(directory: Inode, value: Option<&[u8]>) -> Self {
        value.map_or_else(|| Self::create_initial(directory), decode_stored)
    }

    /// The header that users see for a union whose `members`, oldest first, have these. It is only to be read.
    pub(crate) fn combine_members<'a>(members: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let is_live = members.clone().any(|member| member.state == DirectoryState::Live);
        let mut extensions = Extensions::default();
        merge_fileset(&mut extensions, members.clone().find_map(|member| member.get_fileset().to_stored()));
        Self {
            state: if is_live { DirectoryState::Live } else { DirectoryState::Revived },
            is_split: members.clone().any(|member| member.is_split),
            file_count: members.clone().map(|member| member.file_count).sum(),
            subdirectory_count: members.clone().map(|member| member.subdirectory_count).sum(),
            attributes: DirectoryAttributes::combine_members(members.map(|member| &member.attributes)),
            extensions,
        }
    }

    /// Whether the directory has ever been created.
    pub(crate) fn is_known(&self) -> bool {
        *self != Self::default()
    }

    pub(crate) fn is_visible(&self) -> bool {
        self.state != DirectoryState::Deleted
    }

    pub(crate) fn get_entry_count(&self) -> u64 {
        self.file_count + self.subdirectory_count
    }

    pub(crate) fn get_ownership(&self) -> Ownership {
        self.attributes.common.ownership.get_value()
    }

    /// The current changes of ownership, each replaced by the earlier one from which on it has only admitted further users. Empty if
    /// the directory has never excluded a user whom it had admitted.
    pub(crate) fn list_last_narrowings(&self) -> Vec<Timestamp> {
        let assignments = Vec::from_iter(self.attributes.common.ownership.list_current_assignments());
        let widening = self.extensions.get::<(Timestamp, Widening)>(WIDENING_TAG);
        match (&assignments[..], widening) {
            ([(.., AssignmentKind::Initial, _)], _) => Vec::new(),
            ([(timestamp, ..)], Some((widened_at, widening))) if *timestamp == Some(widened_at) => {
                Vec::from_iter(widening.since)
            }
            _ => assignments.into_iter().filter_map(|(timestamp, ..)| timestamp).collect(),
        }
    }

    /// That of a change of the ownership to `new`, for a directory that is in no union.
    pub(crate) fn find_widening(&self, new: Ownership) -> Option<Widening> {
        let (register, old) = (&self.attributes.common.ownership, self.get_ownership());
        let is_unraced = register.list_current_assignments().count() == 1 && register.get_assigned_value() == old;
        // `is_narrowing` counts an owner as a member of the group.
        let keeps_owner = [0, new.uid].contains(&old.uid) || !is_barrier(new);
        (is_unraced && keeps_owner && !is_narrowing(old, new))
            .then(|| Widening { since: self.list_last_narrowings().pop() })
    }

    /// `None` for a directory from formats 1 to 3, until a call needs its hash.
    pub(crate) fn get_path_hash(&self, directory: Inode) -> Option<PathHash> {
        if directory == Inode::ROOT { Some(PathHash::ROOT) } else { self.extensions.get(PATH_HASH_TAG) }
    }

    /// The fileset of the directory and of its entries, other than the top directories of further filesets.
    pub fn get_fileset(&self) -> FilesetId {
        self.extensions.get(FILESET_TAG).unwrap_or_default()
    }

    pub(crate) fn apply_delta(&mut self, delta: &HeaderDelta) {
        let add = |count: u64, change| count.checked_add_signed(change).expect("an entry count is not negative");
        self.state = delta.state.unwrap_or(self.state);
        self.file_count = add(self.file_count, delta.file_count);
        self.subdirectory_count = add(self.subdirectory_count, delta.subdirectory_count);
        if let Some(attributes) = &delta.attributes {
            self.attributes.merge(attributes);
            self.attributes.common.prune_removed_xattrs(delta.xattr_horizon);
        }
        merge_path_hash(&mut self.extensions, delta.extensions.get(PATH_HASH_TAG));
        merge_fileset(&mut self.extensions, delta.extensions.get(FILESET_TAG));
        merge_widening(&mut self.extensions, delta.extensions.get(WIDENING_TAG));
        self.attributes.merge_mtime(&delta.listing.mtime);
        delta.listing.merged_at.into_iter().for_each(|stamp| self.attributes.common.update_ctime(stamp));
    }

    /// The header of an empty partition other than the home partition.
    pub(crate) fn to_partition_copy(&self) -> Self {
        let attributes = copy_ownership(&self.attributes.common.ownership);
        Self { state: self.state, is_split: true, attributes, extensions: self.extensions.clone(), ..Self::default() }
    }

    /// Requires the header of the home partition.
    pub(crate) fn to_attributes(&self, inode: Inode, union: Option<&Union>) -> Attributes {
        let Ownership { uid, gid, mode } = self.get_ownership();
        let link_count = if self.is_visible() { 2 + self.subdirectory_count } else { 0 };
        self.get_times().complete_attributes(Attributes {
            inode,
            representative: union.map(Union::get_representative),
            kind: FileKind::Directory,
            mode: mode as u16,
            uid,
            gid,
            link_count: link_count.try_into().unwrap_or(u32::MAX),
            size: 0,
            allocated_bytes: 0,
            device: 0,
            atime: self.attributes.common.atime.value,
            mtime: FileTime::default(),
            ctime: FileTime::default(),
            version: None,
            copied_at: None,
            is_split: self.is_split,
        })
    }

    pub(crate) fn get_times(&self) -> DirectoryTimes {
        DirectoryTimes::new(&self.attributes)
    }
}

/// What changes of entries do to the times of a directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "StoredListingDelta<DirectoryMtime>")]
pub(crate) struct ListingDelta {
    pub mtime: DirectoryMtime,
    /// Assigns the ctime, at this site only.
    merged_at: Option<Stamp>,
}

impl ListingDelta {
    /// For a merge at `stamp` that changes the listing. It sets the ctime unless it has a recent operation that does.
    pub fn record_merge(&mut self, stamp: Stamp) {
        let is_recent =
            |newest: Stamp| stamp.timestamp.time.saturating_sub(newest.timestamp.time) < MAX_CTIME_LAG_NANOSECONDS;
        self.merged_at = Some(stamp).filter(|_| !self.mtime.get_stamp().is_some_and(is_recent));
    }
}

/// The first two variants are the encoding of an `Option`, which data directory version 1 stores.
#[derive(Serialize, Deserialize)]
enum StoredListingDelta<M> {
    Unchanged,
    Touched(Stamp),
    Changed(M, Option<Stamp>),
}

impl From<StoredListingDelta<DirectoryMtime>> for ListingDelta {
    fn from(stored: StoredListingDelta<DirectoryMtime>) -> Self {
        match stored {
            StoredListingDelta::Unchanged => Self::default(),
            StoredListingDelta::Touched(stamp) => HeaderDelta::from_touch(stamp, None).listing,
            StoredListingDelta::Changed(mtime, merged_at) => Self { mtime, merged_at },
        }
    }
}

impl Serialize for ListingDelta {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let stored = match *self == Self::default() {
            true => StoredListingDelta::Unchanged,
            false => StoredListingDelta::Changed(&self.mtime, self.merged_at),
        };
        stored.serialize(serializer)
    }
}

/// Deltas commute, unless they set the state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HeaderDelta {
    pub state: Option<DirectoryState>,
    pub file_count: i64,
    pub subdirectory_count: i64,
    pub listing: ListingDelta,
    pub attributes: Option<Box<DirectoryAttributes>>,
    /// Extended attributes that were removed before this timestamp are forgotten.
    pub xattr_horizon: u64,
    /// Has the tags of [`Header::extensions`].
    pub extensions: Extensions,
}

impl HeaderDelta {
    pub fn merge_path_hash(&mut self, path_hash: Option<PathHash>) {
        merge_path_hash(&mut self.extensions, path_hash);
    }

    /// Makes a delta that changes extended attributes also prune them. No two such deltas are in flight at once: a local
    /// call locks the header exclusively for one, and merges are serial.
    pub fn set_xattr_horizon(&mut self, get_horizon: impl FnOnce() -> u64) {
        if self.attributes.as_ref().is_some_and(|attributes| attributes.common.has_xattr_registers()) {
            self.xattr_horizon = get_horizon();
        }
    }

    /// What `operation` changes in the home header of its own inode.
    pub fn from_operation(operation: &Operation) -> Option<Self> {
        let attributes = match &operation.change {
            Change::File(_) | Change::Directory(_) | Change::ReportUndoneMove { .. } | Change::SetPolicy(..) => {
                return None;
            }
            Change::DirectoryAttributes(update) => {
                let mut attributes = Box::<DirectoryAttributes>::default();
                attributes.apply_update(operation.stamp, update);
                attributes
            }
            Change::RestrictDirectory(restrictions) => {
                Box::new(copy_ownership(&AccessRegister::from_restrictions(restrictions.clone())))
            }
            Change::UnionAccess(access) => {
                Box::new(copy_ownership(&AccessRegister::from_union_access(operation.stamp.timestamp, access.clone())))
            }
        };
        let mut delta = Self { attributes: Some(attributes), ..Self::default() };
        merge_fileset(&mut delta.extensions, operation.get_new_fileset());
        if let Change::DirectoryAttributes(update) = &operation.change {
            merge_widening(
                &mut delta.extensions,
                update.widening.map(|widening| (operation.stamp.timestamp, widening)),
            );
        }
        Some(delta)
    }

    pub fn from_ownership(ownership: &AccessRegister) -> Self {
        Self { attributes: Some(Box::new(copy_ownership(ownership))), ..Self::default() }
    }

    pub fn from_state(state: DirectoryState) -> Self {
        Self { state: Some(state), ..Self::default() }
    }

    pub fn from_touch(stamp: Stamp, change: Option<ListingChange>) -> Self {
        let mut delta = Self::default();
        delta.listing.mtime.apply_touch(stamp, change);
        delta
    }

    /// Whether the delta changes the state or the ownership. Calls rely on those under a shared lock in any partition,
    /// so such a delta needs the exclusive lock, and the other partitions need [`Self::to_partition_copy`].
    pub fn is_exclusive(&self) -> bool {
        self.state.is_some() || self.get_ownership().is_some()
    }

    pub fn to_partition_copy(&self) -> Self {
        let attributes = self.get_ownership().map(|ownership| Box::new(copy_ownership(ownership)));
        Self { state: self.state, attributes, ..Self::default() }
    }

    pub fn merge(&mut self, other: Self) {
        self.state = other.state.or(self.state);
        self.merge_path_hash(other.extensions.get(PATH_HASH_TAG));
        merge_fileset(&mut self.extensions, other.extensions.get(FILESET_TAG));
        merge_widening(&mut self.extensions, other.extensions.get(WIDENING_TAG));
        self.file_count += other.file_count;
        self.subdirectory_count += other.subdirectory_count;
        self.listing.mtime.merge(&other.listing.mtime);
        self.listing.merged_at = other.listing.merged_at.or(self.listing.merged_at);
        match (&mut self.attributes, other.attributes) {
            (Some(attributes), Some(other)) => attributes.merge(&other),
            (attributes @ None, other) => *attributes = other,
            (Some(_), None) => {}
        }
    }

    pub fn get_ownership(&self) -> Option<&AccessRegister> {
        Some(&self.attributes.as_ref()?.common.ownership).filter(|ownership| **ownership != AccessRegister::default())
    }
}

/// Two calls can compute different hashes for a directory that is moving. Keeping the greater one lets their deltas commute.
fn merge_path_hash(extensions: &mut Extensions, path_hash: Option<PathHash>) {
    if let Some(path_hash) = path_hash.filter(|_| path_hash > extensions.get(PATH_HASH_TAG)) {
        extensions.set(PATH_HASH_TAG, &path_hash);
    }
}

/// Only the creation of a directory names its fileset.
fn merge_fileset(extensions: &mut Extensions, fileset: Option<FilesetId>) {
    fileset.iter().for_each(|fileset| extensions.set(FILESET_TAG, fileset));
}

fn merge_widening(extensions: &mut Extensions, widening: Option<(Timestamp, Widening)>) {
    if let Some(widening) = widening.filter(|&each| Some(each) > extensions.get(WIDENING_TAG)) {
        extensions.set(WIDENING_TAG, &widening);
    }
}

fn copy_ownership(ownership: &AccessRegister) -> DirectoryAttributes {
    let mut attributes = DirectoryAttributes::default();
    attributes.common.ownership = ownership.clone();
    attributes
}

#[cfg(test)]
mod tests {
    use pandofs_crdt::Timestamp;
    use pandofs_runtime::codec::encode;

    use super::*;

    #[test]
    fn delta_of_a_merge_commutes_with_that_of_a_call() {
        let create_stamp = |time| Stamp {
            timestamp: Timestamp { time, ..Timestamp::default() },
            wall_time: FileTime::from_nanoseconds(time),
        };
        let [mut merged, local] =
            [1, 2].map(|time| HeaderDelta::from_touch(create_stamp(time), Some(ListingChange::default())));
        merged.listing.record_merge(create_stamp(2 * MAX_CTIME_LAG_NANOSECONDS));
        let headers = [[&merged, &local], [&local, &merged]].map(|deltas| {
            let mut header = Header::default();
            deltas.into_iter().for_each(|delta| header.apply_delta(delta));
            header
        });
        assert_eq!(headers[0], headers[1]);
        assert_eq!(headers[0].attributes.common.ctime.value.seconds, 2);
    }

    #[test]
    fn deltas_of_both_versions_keep_their_encoding() {
        // One more file, and a touch by site 1 at timestamp 5 and wall time 7 s.
        let old: HeaderDelta = decode_stored(&[0, 2, 0, 1, 5, 1, 0, 14, 0, 0, 0]);
        let stamp = old.listing.mtime.get_stamp().unwrap();
        let mut header = Header::default();
        header.apply_delta(&old);
        let attributes = header.to_attributes(Inode::ROOT, None);
        assert_eq!((attributes.mtime, attributes.size), (FileTime { seconds: 7, nanoseconds: 0 }, 4096));

        let new =
            HeaderDelta::from_touch(stamp, Some(ListingChange { entry_digest: 0, anchor: 9, operation_count: 0 }));
        assert_eq!(
            encode(&new)[..],
            [0, 0, 0, 2, 3, 2, 5, 1, 0, 14, 0, 9, 1, 1, 1, 1, 171, 244, 213, 191, 1, 1, 0, 0, 0, 0, 0]
        );
    }
}
