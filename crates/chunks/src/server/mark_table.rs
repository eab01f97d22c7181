//! The marks of one round on the chunks of one node. It takes 9 bytes for each chunk, however many references arrive.

use pandofs_runtime::HashMap;

use crate::chunk::Fingerprint;
use crate::{SnapshotSpan, SnapshotUsage};

/// The table is divided by the first byte of the fingerprints, so that no step on it takes long.
pub const PARTITION_COUNT: usize = 256;

/// A stronger mark replaces a weaker one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    None,
    Leased,
    /// Everything below a referenced page is marked too.
    Referenced,
}

#[derive(Default)]
struct Partition {
    /// Ascending.
    fingerprints: Vec<Fingerprint>,
    marks: Vec<Mark>,
    /// The lengths and snapshots of those chunks with [`Mark::None`] that snapshots refer to.
    snapshot_chunks: HashMap<Fingerprint, (u32, SnapshotSpan)>,
}

#[derive(Default)]
pub struct MarkTable(Vec<Partition>);

fn get_partition_index(fingerprint: Fingerprint) -> usize {
    fingerprint.to_be_bytes()[0].into()
}

impl MarkTable {
    /// Call in ascending order, before the first mark.
    pub fn add_chunk(&mut self, fingerprint: Fingerprint) {
        let partition_index = get_partition_index(fingerprint);
        if self.0.len() <= partition_index {
            self.0.last_mut().into_iter().for_each(|complete| complete.fingerprints.shrink_to_fit());
            self.0.resize_with(partition_index + 1, Partition::default);
        }
        let Partition { fingerprints, marks, .. } = &mut self.0[partition_index];
        if fingerprints.last() != Some(&fingerprint) {
            fingerprints.push(fingerprint);
            marks.push(Mark::None);
        }
    }

    fn find_chunk(&mut self, fingerprint: Fingerprint) -> Option<(&mut Partition, usize)> {
        let partition = self.0.get_mut(get_partition_index(fingerprint))?;
        partition.fingerprints.binary_search(&fingerprint).ok().map(|index| (partition, index))
    }

    pub fn add_mark(&mut self, fingerprint: Fingerprint, mark: Mark) {
        if let Some((partition, index)) = self.find_chunk(fingerprint) {
            partition.marks[index] = mark.max(partition.marks[index]);
            partition.snapshot_chunks.remove(&fingerprint);
        }
    }

    pub fn add_snapshot_mark(&mut self, fingerprint: Fingerprint, length: u32, span: SnapshotSpan) {
        match self.find_chunk(fingerprint) {
            Some((partition, index)) if partition.marks[index] == Mark::None => {
                let (_, combined) = partition.snapshot_chunks.entry(fingerprint).or_insert((length, span));
                *combined = combined.combine(span);
            }
            Some((partition, index)) => partition.marks[index] = Mark::Referenced,
            None => {}
        }
    }

    /// `None` if the node did not hold the chunk at the start of the round. The mark of a snapshot counts as a reference.
    pub fn find_mark(&mut self, fingerprint: Fingerprint) -> Option<Mark> {
        let (partition, index) = self.find_chunk(fingerprint)?;
        Some(if partition.snapshot_chunks.contains_key(&fingerprint) {
            Mark::Referenced
        } else {
            partition.marks[index]
        })
    }

    /// Adds the chunks of one partition that only snapshots refer to, and returns their number.
    pub fn measure_snapshots(&self, partition_index: usize, usage: &mut SnapshotUsage) -> usize {
        let chunks = self.0.get(partition_index).into_iter().flat_map(|partition| partition.snapshot_chunks.values());
        chunks.map(|&(length, span)| usage.add_bytes(span, length.into())).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chunk_counts_for_snapshots_only_if_nothing_else_marks_it_in_either_order() {
        let (mut table, mut usage) = (MarkTable::default(), SnapshotUsage::default());
        let fingerprints = [0, 1, 1, 1 << 60, 3 << 60, u64::MAX];
        fingerprints.into_iter().for_each(|fingerprint| table.add_chunk(fingerprint));
        let create_span = |timestamp| SnapshotSpan { newest: timestamp, oldest: timestamp, is_evictable: true };
        table.add_mark(0, Mark::Referenced);
        table.add_mark(0, Mark::Leased);
        table.add_mark(2, Mark::Referenced);
        for (fingerprint, length, timestamp) in
            [(0, 1, 7), (1, 2, 7), (2, 4, 7), (1 << 60, 8, 7), (3 << 60, 16, 7), (3 << 60, 16, 9)]
        {
            table.add_snapshot_mark(fingerprint, length, create_span(timestamp));
        }
        table.add_mark(1, Mark::Leased);
        (0..PARTITION_COUNT).for_each(|index| _ = table.measure_snapshots(index, &mut usage));
        assert_eq!((usage.get_snapshot_bytes(), usage.get_exclusive_bytes(7)), (24, 8));
        let marks = [0, 1, 2, 1 << 60, u64::MAX].map(|fingerprint| table.find_mark(fingerprint));
        assert_eq!(marks, [Some(Mark::Referenced), Some(Mark::Leased), None, Some(Mark::Referenced), Some(Mark::None)]);
    }
}
