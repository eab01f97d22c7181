//! The mtime of a directory, which changes whenever its listing does and is still a pure function of the operations.
//!
//! The newest operation assigns the mtime, but an older one can arrive later, and a merge can change a listing that no
//! operation names: by a conflict copy, a revival, a lost rename or a popped move. So a directory also has a *digest*, the
//! sum of a hash of each entry and of each operation on it. An assignment carries the digest that its site had, without
//! that site's own part. If the digest differs from this *anchor*, the mtime is later than assigned by a pseudorandom
//! offset. See `journal/directory-times.md`.

use pandofs_runtime::hash::mix_bits;
use pandofs_types::SiteId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::attributes::Priority;
use crate::names::hash_bytes;
use crate::{Entry, EntryChange, FileTime, Stamp, Timestamp};

/// Exceeds the 238 ns to which a 64-bit float of seconds rounds, as in Python.
const MIN_OFFSET_NANOSECONDS: u32 = 1_000;
/// One tick of a kernel at 250 Hz, by which the times of a local file system are also inexact.
const MAX_OFFSET_NANOSECONDS: u32 = 4_000_000;

/// What an operation states about a directory whose entries it changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListingChange {
    /// The [`EntryChange::get_digest_change`] of the entries that the call changed at its site.
    pub entry_digest: u32,
    /// From [`DirectoryMtime::get_anchor`].
    pub anchor: u32,
}

impl EntryChange {
    /// All arithmetic on digests wraps.
    pub fn get_digest_change(&self) -> u32 {
        let [before, after] = [&self.before, &self.after].map(|entry| entry.as_ref().map_or(0, hash_entry));
        after.wrapping_sub(before)
    }
}

/// 0 for an entry of data directory version 1, which a site may have stored without counting it.
fn hash_entry(Entry { name, claim, .. }: &Entry) -> u32 {
    if claim.timestamp.sequence < Timestamp::FIRST_SEQUENCE {
        return 0;
    }
    mix_bits(hash_bytes(name) ^ claim.inode.0) as u32
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Digest {
    /// What the operations of each site have added at that site. Sorted.
    by_origin: SmallVec<[(SiteId, u32); 2]>,
    /// The effects of races.
    remainder: u32,
}

impl Digest {
    fn add_to_origin(&mut self, origin: SiteId, change: u32) {
        match self.by_origin.binary_search_by_key(&origin, |(site, _)| *site) {
            Ok(index) => self.by_origin[index].1 = self.by_origin[index].1.wrapping_add(change),
            Err(index) => self.by_origin.insert(index, (origin, change)),
        }
    }

    fn get_sum_without(&self, excluded: Option<SiteId>) -> u32 {
        let included = self.by_origin.iter().filter(|(site, _)| Some(*site) != excluded);
        included.fold(self.remainder, |sum, (_, part)| sum.wrapping_add(*part))
    }
}

/// Also its own delta. The default value is the identity of [`merge`](Self::merge).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredMtime", into = "StoredMtime")]
pub struct DirectoryMtime {
    priority: Priority,
    assigned: FileTime,
    anchor: u32,
    digest: Digest,
}

impl DirectoryMtime {
    pub fn get_value(&self) -> FileTime {
        self.add_offset(self.assigned)
    }

    /// Adds to `time` the offset by which the mtime is later than assigned.
    pub fn add_offset(&self, time: FileTime) -> FileTime {
        let origin = self.priority.get_timestamp().map(|timestamp| timestamp.origin);
        match self.digest.get_sum_without(origin).wrapping_sub(self.anchor) {
            0 => time,
            difference => {
                let random = mix_bits(difference.into()) as u32;
                time.add_nanoseconds(
                    MIN_OFFSET_NANOSECONDS + random % (MAX_OFFSET_NANOSECONDS - MIN_OFFSET_NANOSECONDS),
                )
            }
        }
    }

    pub fn get_digest(&self) -> u32 {
        self.digest.get_sum_without(None)
    }

    /// The anchor with which an assignment at `site` is exact. Calls at `site` do not change it, so it needs no lock.
    pub fn get_anchor(&self, site: SiteId) -> u32 {
        self.digest.get_sum_without(Some(site))
    }

    /// The stamp of the newest assignment.
    pub fn get_stamp(&self) -> Option<Stamp> {
        Some(Stamp { timestamp: self.priority.get_timestamp()?, wall_time: self.assigned })
    }

    pub fn assign(&mut self, timestamp: Timestamp, assigned: FileTime, anchor: u32) {
        self.merge(&Self { priority: Priority::Assigned(timestamp), assigned, anchor, digest: Digest::default() });
    }

    /// For an operation that lists this directory in its `touched_parents`. Those of version 1 have no `change`.
    pub fn apply_touch(&mut self, Stamp { timestamp, wall_time }: Stamp, change: Option<ListingChange>) {
        self.assign(timestamp, wall_time, change.map_or(0, |change| change.anchor));
        if let Some(ListingChange { entry_digest, .. }) = change {
            let operation_hash = mix_bits(timestamp.time ^ u64::from(timestamp.origin.0).rotate_right(16)) as u32;
            self.digest.add_to_origin(timestamp.origin, entry_digest.wrapping_add(operation_hash));
            self.digest.remainder = self.digest.remainder.wrapping_sub(entry_digest);
        }
    }

    /// For each change of an entry, whatever its cause.
    pub fn apply_entry_change(&mut self, change: &EntryChange) {
        self.digest.remainder = self.digest.remainder.wrapping_add(change.get_digest_change());
    }

    /// Adds the digests, so each delta or partition must be merged exactly once.
    pub fn merge(&mut self, other: &Self) {
        if (other.priority, other.assigned, other.anchor) > (self.priority, self.assigned, self.anchor) {
            (self.priority, self.assigned, self.anchor) = (other.priority, other.assigned, other.anchor);
        }
        other.digest.by_origin.iter().for_each(|&(origin, part)| self.digest.add_to_origin(origin, part));
        self.digest.remainder = self.digest.remainder.wrapping_add(other.digest.remainder);
    }
}

/// The first three variants are the encoding of a [`Register`](crate::Register), which data directory version 1 stores.
#[derive(Serialize, Deserialize)]
enum StoredMtime {
    Initial(FileTime),
    Inherited(Timestamp, FileTime),
    Assigned(Timestamp, FileTime),
    WithDigest(Priority, FileTime, u32, Digest),
}

impl From<StoredMtime> for DirectoryMtime {
    fn from(stored: StoredMtime) -> Self {
        let (priority, assigned) = match stored {
            StoredMtime::Initial(time) => (Priority::Initial, time),
            StoredMtime::Inherited(timestamp, time) => (Priority::Inherited(timestamp), time),
            StoredMtime::Assigned(timestamp, time) => (Priority::Assigned(timestamp), time),
            StoredMtime::WithDigest(priority, assigned, anchor, digest) => {
                return Self { priority, assigned, anchor, digest };
            }
        };
        Self { priority, assigned, ..Self::default() }
    }
}

impl From<DirectoryMtime> for StoredMtime {
    fn from(DirectoryMtime { priority, assigned, anchor, digest }: DirectoryMtime) -> Self {
        Self::WithDigest(priority, assigned, anchor, digest)
    }
}
