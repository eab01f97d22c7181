//! The mtime of a directory, which changes whenever its listing does and is still a pure function of the operations.
//!
//! The newest operation assigns the mtime, but an older one can arrive later, and a merge can change a listing that no
//! operation names: by a conflict copy, a revival, a lost rename or a popped move. So a directory also has a *digest*, the
//! sum of a hash of each entry and of each operation on it. An assignment carries the digest that its site had, without
//! that site's own part. If the digest differs from this *anchor*, the mtime is later than assigned by a pseudorandom
//! offset. Concurrent calls of one site can commit in any order too, so each operation of the assignment's site that it
//! has not seen adds a microsecond. See `journal/directory-times.md`.

use pandofs_runtime::hash::mix_bits;
use pandofs_types::SiteId;
use serde::{Deserialize, Serialize, Serializer};
use smallvec::{SmallVec, smallvec};

use crate::attributes::Priority;
use crate::names::hash_bytes;
use crate::{Entry, EntryChange, FileTime, Stamp, Timestamp};

/// Exceeds the 238 ns to which a 64-bit float of seconds rounds, as in Python.
const MIN_OFFSET_NANOSECONDS: u32 = 1_000;
/// One tick of a kernel at 250 Hz, by which the times of a local file system are also inexact.
const MAX_OFFSET_NANOSECONDS: u32 = 4_000_000;
/// The offset for the operations of one site wraps at this many, so it stays below the duration of a call.
const OWN_OFFSET_MODULUS: u16 = 1024;

/// What an operation states about a directory whose entries it changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListingChange {
    /// The [`EntryChange::get_digest_change`] of the entries that the call changed at its site.
    pub entry_digest: u32,
    /// From [`DirectoryMtime::get_anchor`].
    pub anchor: u32,
    /// From [`DirectoryMtime::get_operation_count`].
    pub operation_count: u16,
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
    /// What the operations of each site have added at that site, and their number. Sorted.
    by_origin: SmallVec<[(SiteId, u32, u16); 5]>,
    /// The effects of races.
    remainder: u32,
}

impl Digest {
    fn add_to_origin(&mut self, added @ (origin, change, operation_count): (SiteId, u32, u16)) {
        match self.by_origin.binary_search_by_key(&origin, |(site, ..)| *site) {
            Ok(index) => {
                let (_, part, count) = &mut self.by_origin[index];
                (*part, *count) = (part.wrapping_add(change), count.wrapping_add(operation_count));
            }
            Err(index) => self.by_origin.insert(index, added),
        }
    }

    fn get_sum_without(&self, excluded: Option<SiteId>) -> u32 {
        let included = self.by_origin.iter().filter(|(site, ..)| Some(*site) != excluded);
        included.fold(self.remainder, |sum, (_, part, _)| sum.wrapping_add(*part))
    }
}

/// Also its own delta. The default value is the identity of [`merge`](Self::merge).
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "StoredMtime<Digest>")]
pub struct DirectoryMtime {
    priority: Priority,
    assigned: FileTime,
    anchor: u32,
    /// The number of its site's operations that the assignment has seen or is. `None` for `utimens`, which is exact.
    seen_count: Option<u16>,
    digest: Digest,
}

impl DirectoryMtime {
    pub fn get_value(&self) -> FileTime {
        self.add_offset(self.assigned)
    }

    /// Adds to `time` the offset by which the mtime is later than assigned.
    pub fn add_offset(&self, time: FileTime) -> FileTime {
        let origin = self.priority.get_timestamp().map(|timestamp| timestamp.origin);
        let unseen_count = origin.zip(self.seen_count).map_or(0, |(origin, seen_count)| {
            self.get_operation_count(origin).wrapping_sub(seen_count) % OWN_OFFSET_MODULUS
        });
        let time = time.add_nanoseconds(u32::from(unseen_count) * MIN_OFFSET_NANOSECONDS);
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

    pub fn get_operation_count(&self, site: SiteId) -> u16 {
        self.digest.by_origin.iter().find(|(origin, ..)| *origin == site).map_or(0, |(.., count)| *count)
    }

    /// The stamp of the newest assignment.
    pub fn get_stamp(&self) -> Option<Stamp> {
        Some(Stamp { timestamp: self.priority.get_timestamp()?, wall_time: self.assigned })
    }

    pub fn assign(&mut self, timestamp: Timestamp, assigned: FileTime, anchor: u32) {
        self.merge(&Self { priority: Priority::Assigned(timestamp), assigned, anchor, ..Self::default() });
    }

    /// For an operation that lists this directory in its `touched_parents`. Those of version 1 have no `change`.
    pub fn apply_touch(&mut self, Stamp { timestamp, wall_time }: Stamp, change: Option<ListingChange>) {
        let Some(ListingChange { entry_digest, anchor, operation_count }) = change else {
            return self.assign(timestamp, wall_time, 0);
        };
        let operation_hash = mix_bits(timestamp.time ^ u64::from(timestamp.origin.0).rotate_right(16)) as u32;
        let by_origin = smallvec![(timestamp.origin, entry_digest.wrapping_add(operation_hash), 1)];
        self.merge(&Self {
            priority: Priority::Assigned(timestamp),
            assigned: wall_time,
            anchor,
            seen_count: Some(operation_count.wrapping_add(1)),
            digest: Digest { by_origin, remainder: entry_digest.wrapping_neg() },
        });
    }

    /// For each change of an entry, whatever its cause.
    pub fn apply_entry_change(&mut self, change: &EntryChange) {
        self.digest.remainder = self.digest.remainder.wrapping_add(change.get_digest_change());
    }

    /// Adds the digests, so each delta or partition must be merged exactly once.
    pub fn merge(&mut self, other: &Self) {
        let get_assignment = |each: &Self| (each.priority, each.assigned, each.anchor, each.seen_count);
        (self.priority, self.assigned, self.anchor, self.seen_count) = get_assignment(self).max(get_assignment(other));
        other.digest.by_origin.iter().for_each(|&part| self.digest.add_to_origin(part));
        self.digest.remainder = self.digest.remainder.wrapping_add(other.digest.remainder);
    }
}

/// The first three variants are the encoding of a [`Register`](crate::Register), which data directory version 1 stores.
#[derive(Serialize, Deserialize)]
enum StoredMtime<D> {
    Initial(FileTime),
    Inherited(Timestamp, FileTime),
    Assigned(Timestamp, FileTime),
    WithDigest(Priority, FileTime, u32, Option<u16>, D),
}

impl From<StoredMtime<Digest>> for DirectoryMtime {
    fn from(stored: StoredMtime<Digest>) -> Self {
        let (priority, assigned) = match stored {
            StoredMtime::Initial(time) => (Priority::Initial, time),
            StoredMtime::Inherited(timestamp, time) => (Priority::Inherited(timestamp), time),
            StoredMtime::Assigned(timestamp, time) => (Priority::Assigned(timestamp), time),
            StoredMtime::WithDigest(priority, assigned, anchor, seen_count, digest) => {
                return Self { priority, assigned, anchor, seen_count, digest };
            }
        };
        Self { priority, assigned, ..Self::default() }
    }
}

impl Serialize for DirectoryMtime {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { priority, assigned, anchor, seen_count, digest } = self;
        StoredMtime::WithDigest(*priority, *assigned, *anchor, *seen_count, digest).serialize(serializer)
    }
}
