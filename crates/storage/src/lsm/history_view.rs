//! Reads the file of an installed run as the history of its rows, so that history costs no bytes until it is compacted.
//!
//! All rows of such a file were written by one transaction, and history keys are in the order of their rows' keys.

use serde::{Deserialize, Serialize};

use crate::history::statistics::HistoryStatistics;
use crate::history::{TAG_OFFSET, encode_key};
use crate::key::PREFIX_LENGTH;
use crate::lsm::filter::PrefixHash;
use crate::lsm::run::{BlockIndex, Run, Summary, TagStatistics};
use crate::{HistoryTags, WriteId, WriteKind};

/// What a history key adds to a stored row.
const KEY_SUFFIX_BYTES: u64 = 14;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct HistoryView {
    pub tags: HistoryTags,
    pub timestamp: u64,
    pub index: u32,
    /// The tombstones of the file that have one of `tags`.
    pub deletion_count: u64,
}

impl HistoryView {
    /// Replaces the content of `output`.
    #[inline]
    pub fn encode_key(&self, row_key: &[u8], kind: WriteKind, output: &mut Vec<u8>) {
        encode_key(row_key, kind, WriteId { timestamp: self.timestamp, index: self.index, writer: 0 }, output);
    }

    /// The hash that the file's filter has for the history keys with `prefix`.
    pub fn hash_prefix(prefix: u128) -> PrefixHash {
        PrefixHash::new(prefix.wrapping_sub(u128::from(TAG_OFFSET) << (8 * (PREFIX_LENGTH - 1))))
    }

    /// No earlier block of `index` has a row whose history key is at least `key`.
    pub fn find_block(&self, index: &BlockIndex, key: &[u8]) -> usize {
        let mut history_key = Vec::new();
        index.count_blocks_while(|last_key| {
            last_key.is_empty() || {
                self.encode_key(last_key, WriteKind::Delete, &mut history_key);
                *history_key < *key
            }
        })
    }

    /// The history of the rows of `run`. `None` if they have none.
    pub fn create_run(self, run: &Run) -> Option<Run> {
        let tags = Vec::from_iter(run.summary.tags.iter().filter(|each| self.tags.contains_key(&[each.tag])));
        let sum = |get: fn(&TagStatistics) -> u64| tags.iter().copied().map(get).sum::<u64>();
        let row_count = sum(|each| each.row_count) + self.deletion_count;
        let row_bytes = sum(|each| each.row_bytes + each.tombstone_bytes) + row_count * KEY_SUFFIX_BYTES;
        let total = TagStatistics { tag: tags.first()?.tag + TAG_OFFSET, row_count, row_bytes, ..Default::default() };
        let mut history = HistoryStatistics::default();
        history.add_row(self.timestamp);
        if let Some(before) = self.timestamp.checked_sub(1) {
            history.add_retained_rows(before, sum(|each| each.replacement_count) + self.deletion_count);
        }
        let summary = Summary { tags: vec![total], history: Some(history), ..run.summary.clone() };
        let mut view = Run::new(run.id, run.file.clone(), summary);
        view.history_view = Some(self);
        Some(view)
    }
}
