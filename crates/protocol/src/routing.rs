//! The shards that hold an inode and a directory entry. These functions are part of the stored format.

use pandofs_crdt::{get_stem, hash_name};
use pandofs_transport::{Layout, ShardId, SiteId};
use serde::{Deserialize, Serialize};

use crate::Inode;

const MAX_PARTITION_COUNT: u16 = 32;
const HASH_BITS: u32 = 62;
const MEMBER_BITS: u32 = 22;
const ORIGIN_BITS: u32 = 10;
const COUNTER_BITS: u32 = 41;
const SLOT_CAPACITY: u64 = 1 << (COUNTER_BITS - 1);
const SLOT_COUNT: u64 = 1 << 12;

/// An inode number on data shard `shard`: 12 slot bits, 10 origin bits and 41 counter bits, of which the lowest is set
/// for a directory. `counter` must be positive. Its bits beyond 40 select one of the shard's slots. `None` if it is too large.
pub fn compose_inode(
    shards: ShardMap,
    shard: ShardId,
    origin: SiteId,
    counter: u64,
    is_directory: bool,
) -> Option<Inode> {
    let slot = counter / SLOT_CAPACITY * u64::from(shards.data_shard_count) + u64::from(shard.0 - 1);
    let (prefix, suffix) =
        (slot << ORIGIN_BITS | u64::from(origin.0), (counter % SLOT_CAPACITY) << 1 | u64::from(is_directory));
    (slot < SLOT_COUNT).then_some(Inode(prefix << COUNTER_BITS | suffix))
}

pub fn is_directory_inode(inode: Inode) -> bool {
    inode.0 & 1 == 1
}

/// The site that has allocated `inode`.
pub fn get_inode_origin(inode: Inode) -> SiteId {
    SiteId((inode.0 >> COUNTER_BITS & ((1 << ORIGIN_BITS) - 1)) as u16)
}

fn get_slot(inode: Inode) -> u16 {
    (inode.0 >> (ORIGIN_BITS + COUNTER_BITS)) as u16
}

/// The position of a name in its directory: 40 bits of the hash of its stem, then 22 bits of the hash of the name.
///
/// The names that can clash share a stem, so they form one contiguous *name group*, on one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NameHash(pub u64);

impl NameHash {
    pub const START: Self = Self(0);
    /// Greater than the hash of every name, and small enough to leave room for `.` and `..` in an `off_t`.
    pub const END: Self = Self(1 << HASH_BITS);

    pub fn compute(name: &[u8]) -> Self {
        let stem_hash = Self::from_stem_hash(hash_name(name));
        if get_stem(name).len() == name.len() {
            return stem_hash;
        }
        Self(stem_hash.get_group_start().0 | u64::from(crc32fast::hash(name)) & ((1 << MEMBER_BITS) - 1))
    }

    /// A hash in the name group of the names for which [`hash_name`] returns `stem_hash`.
    pub fn from_stem_hash(stem_hash: u64) -> Self {
        Self(stem_hash >> (63 - HASH_BITS))
    }

    /// The lowest hash of this name group.
    pub fn get_group_start(self) -> Self {
        Self(self.0 >> MEMBER_BITS << MEMBER_BITS)
    }

    /// The lowest hash of the next name group, or [`Self::END`].
    pub fn get_group_end(self) -> Self {
        Self(self.get_group_start().0 + (1 << MEMBER_BITS))
    }
}

/// Maps inodes and names to data shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardMap {
    data_shard_count: u16,
}

impl ShardMap {
    pub fn new(layout: &Layout) -> Self {
        Self { data_shard_count: layout.data_shard_count }
    }

    pub fn get_data_shard_count(self) -> u16 {
        self.data_shard_count
    }

    /// The shard of a file's record, or of a directory's attributes and first partition.
    pub fn get_home_shard(self, inode: Inode) -> ShardId {
        ShardId(1 + get_slot(inode) % self.data_shard_count)
    }

    /// The home shard for a directory that is created as `name` in `parent`. All directories that can unite get the same
    /// one, because their parents have.
    pub fn choose_directory_shard(self, parent: Inode, name: &[u8]) -> ShardId {
        ShardId(1 + ((u64::from(get_slot(parent)) + hash_name(name)) % u64::from(self.data_shard_count)) as u16)
    }

    /// The number of partitions of a split directory. Each holds a contiguous range of name groups.
    pub fn get_partition_count(self) -> u16 {
        self.data_shard_count.min(MAX_PARTITION_COUNT)
    }

    /// The partition of a split directory that holds `hash`, which is below [`NameHash::END`].
    pub fn get_partition_index(self, hash: NameHash) -> u16 {
        (((hash.0 >> MEMBER_BITS) * u64::from(self.get_partition_count())) >> (HASH_BITS - MEMBER_BITS)) as u16
    }

    /// The lowest hash of partition `index`. [`NameHash::END`] if `index` is the partition count.
    pub fn get_partition_start(self, index: u16) -> NameHash {
        let group = (u64::from(index) << (HASH_BITS - MEMBER_BITS)).div_ceil(self.get_partition_count().into());
        NameHash(group << MEMBER_BITS)
    }

    /// The shard of partition `index` of `directory`.
    pub fn get_shard_of_partition(self, directory: Inode, index: u16) -> ShardId {
        ShardId(1 + (get_slot(directory) + index) % self.data_shard_count)
    }

    /// The shard that holds `hash` if `directory` is split.
    pub fn get_partition_shard(self, directory: Inode, hash: NameHash) -> ShardId {
        self.get_shard_of_partition(directory, self.get_partition_index(hash))
    }

    /// The shards of the partitions of `directory` in hash order, starting with its home shard.
    pub fn list_partition_shards(
        self,
        directory: Inode,
        is_split: bool,
    ) -> impl Iterator<Item = ShardId> + Clone + use<> {
        let partition_count = if is_split { self.get_partition_count() } else { 1 };
        (0..partition_count).map(move |index| self.get_shard_of_partition(directory, index))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partition_starts_bound_their_partitions() {
        for data_shard_count in [1, 3, 7, 32, 100] {
            let shards = ShardMap { data_shard_count };
            for index in 0..shards.get_partition_count() {
                assert_eq!(shards.get_partition_index(shards.get_partition_start(index)), index);
                assert_eq!(shards.get_partition_index(NameHash(shards.get_partition_start(index + 1).0 - 1)), index);
            }
            assert_eq!(shards.get_partition_start(shards.get_partition_count()), NameHash::END);
        }
    }

    #[test]
    fn inode_numbers_last_eight_years_at_10000_commits_a_second_on_one_of_40_shards() {
        let (shards, origin) = (ShardMap { data_shard_count: 40 }, SiteId(4));
        let mut inodes = std::collections::BTreeSet::new();
        for counter in (SLOT_CAPACITY / 2..8 * 365 * 86_400 * 10_000 * 41).step_by(1 << 39) {
            for shard in [ShardId(1), ShardId(40)] {
                let inode = compose_inode(shards, shard, origin, counter, true).unwrap();
                assert_eq!((shards.get_home_shard(inode), get_inode_origin(inode)), (shard, origin));
                assert!(is_directory_inode(inode) && inode.0 < 1 << 63 && inodes.insert(inode));
            }
        }
        assert_eq!(compose_inode(shards, ShardId(1), origin, 103 * SLOT_CAPACITY, true), None);
    }

    #[test]
    fn suffixed_names_share_the_group_of_their_stem() {
        let (plain, suffixed) = (NameHash::compute(b"top.v"), NameHash::compute(b"top.v.conflict-austin-1k"));
        assert_ne!(plain, suffixed);
        assert_eq!(plain.get_group_start(), suffixed.get_group_start());
    }
}
