//! What the topology and its indexes read of a stored record. Decoding it allocates nothing unless the stack is deep.

use pandofs_runtime::codec;
use smallvec::SmallVec;

use super::child_index::PlacementKey;
use super::nodes::Liveness;
use crate::directory::StoredKind;
use crate::{Inode, Location, Name, Placement, Timestamp};

/// The encoding of a [`DirectoryRecord`](crate::DirectoryRecord), with borrowed names.
type StoredRecord<'a> = (StoredPlacements<'a>, SmallVec<[Timestamp; 1]>, u32, u64);
type StoredPlacements<'a> = SmallVec<[(Timestamp, StoredKind, Inode, &'a [u8]); 2]>;

#[derive(Clone, Default)]
pub struct RecordSummary {
    /// The time and the parent of each placement, oldest first.
    pub placements: SmallVec<[(u64, Inode); 4]>,
    pub changed_at: u64,
    pub(super) liveness: Liveness,
    /// That of the newest placement.
    pub(super) key: PlacementKey,
}

/// The placement that has `newer_count` above it in the `encoded` record, with its name apart. Only a deep stack needs an allocation.
pub(super) fn decode_placement(encoded: &[u8], newer_count: usize) -> Option<(Placement, &[u8])> {
    let placements: StoredPlacements = codec::decode_prefix(encoded).expect("the value is a directory record");
    let (base, kind, parent, name) = placements.into_iter().nth_back(newer_count)?;
    Some((Placement::from((base, kind, Location::new(parent, Name::new()))), name))
}

impl RecordSummary {
    /// # Panics
    /// If `encoded` is not a record.
    pub(super) fn decode(encoded: &[u8]) -> Self {
        let (mut placements, tokens, file_partitions, changed_at): StoredRecord =
            codec::decode(encoded).expect("the value is a directory record");
        let liveness = match file_partitions {
            _ if !tokens.is_empty() => Liveness::Token,
            0 => Liveness::None,
            _ => Liveness::Files,
        };
        let summaries = placements.iter().map(|(timestamp, _, parent, _)| (timestamp.time, *parent)).collect();
        let key = placements.pop().map(|(base, kind, parent, name)| {
            PlacementKey::from_parts(name, Placement::from((base, kind, Location::new(parent, Name::new()))).creation)
        });
        Self { placements: summaries, changed_at, liveness, key: key.unwrap_or_default() }
    }

    /// Whether the directory has neither a token nor a file.
    pub fn is_deleted(&self) -> bool {
        self.liveness == Liveness::None
    }
}
