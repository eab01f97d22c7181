//! Reads the file of a run as the history of its rows, so that a row and its newest history row share their bytes.
//!
//! History keys are in the order of their rows' keys. What follows the row's key in a history key is its *stamp*. All rows of an
//! installed run were written by one transaction, whose id gives their stamps. In other files, each row has its own stamp, or none.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::history::statistics::HistoryStatistics;
use crate::history::{TAG_OFFSET, append_stamp, encode_prefix};
use crate::key::PREFIX_LENGTH;
use crate::lsm::block::EncodedRow;
use crate::lsm::filter::PrefixHash;
use crate::lsm::run::{BlockIndex, Run, Summary, TagStatistics};
use crate::{HistoryTags, WriteId};

/// What a history key adds to a stored row.
const KEY_SUFFIX_BYTES: u64 = 14;

/// The transaction that has installed a run.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Installation {
    pub tags: HistoryTags,
    pub timestamp: u64,
    pub index: u32,
    /// The tombstones of the file that have one of `tags`.
    pub deletion_count: u64,
}

impl Installation {
    /// The history of the rows of `run`. `None` if they have none.
    pub fn create_view(self, run: &Run) -> Option<Run> {
        let tags = Vec::from_iter(run.summary.tags.iter().filter(|each| self.tags.contains_key(&[each.tag])));
        let sum = |get: fn(&TagStatistics) -> u64| tags.iter().copied().map(get).sum::<u64>();
        let row_count = sum(|each| each.row_count) + self.deletion_count;
        let row_bytes = sum(|each| each.row_bytes + each.tombstone_bytes) + row_count * KEY_SUFFIX_BYTES;
        let mut history = HistoryStatistics::default();
        history.add_row(self.timestamp);
        if let Some(before) = self.timestamp.checked_sub(1) {
            history.add_retained_rows(before, sum(|each| each.replacement_count) + self.deletion_count);
        }
        (row_count > 0).then(|| HistoryView::Installed(self).create_run(run, row_count, row_bytes, history))
    }
}

/// Describes the rows of a file that have stamps.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct StampSummary {
    pub row_count: u64,
    pub row_bytes: u64,
    /// Ascending.
    pub blocks: Vec<Range<usize>>,
    pub history: HistoryStatistics,
}

impl StampSummary {
    pub fn add_row(&mut self, block_index: usize, byte_count: u64) {
        (self.row_count, self.row_bytes) = (self.row_count + 1, self.row_bytes + byte_count);
        match self.blocks.last_mut() {
            Some(last) if last.end >= block_index => last.end = block_index + 1,
            _ => self.blocks.push(block_index..block_index + 1),
        }
    }

    /// The history rows that the stamps of `run` stand for, if it has any.
    pub fn create_view(run: &Run) -> Option<Run> {
        let Self { row_count, row_bytes, blocks, history } = run.summary.stamps.clone()?;
        Some(HistoryView::Stamped { blocks }.create_run(run, row_count, row_bytes, history))
    }
}

pub(crate) enum HistoryView {
    Installed(Installation),
    Stamped { blocks: Vec<Range<usize>> },
}

impl HistoryView {
    fn create_run(self, run: &Run, row_count: u64, row_bytes: u64, history: HistoryStatistics) -> Run {
        let tags = vec![TagStatistics { tag: TAG_OFFSET, row_count, row_bytes, ..TagStatistics::default() }];
        let (index, filter) = (run.summary.index.clone(), run.summary.filter.clone());
        let summary = Summary { index, filter, tags, history: Some(history), stamps: None };
        let mut view = Run::new(run.id, run.file.clone(), summary);
        view.history_view = Some(self);
        view
    }

    pub fn get_installation(&self) -> Option<Installation> {
        match self {
            Self::Installed(installation) => Some(*installation),
            Self::Stamped { .. } => None,
        }
    }

    /// Whether `row`, which is in `block`, stands for a history row.
    #[inline]
    pub fn has_history(&self, row: &EncodedRow, row_key: &[u8], block: &[u8]) -> bool {
        match self {
            Self::Installed(installation) => installation.tags.contains_key(row_key),
            Self::Stamped { .. } => !row.get_stamp(block).is_empty(),
        }
    }

    /// Requires [`Self::has_history`].
    #[inline]
    pub fn append_stamp(&self, row: &EncodedRow, row_key: &[u8], block: &[u8], output: &mut Vec<u8>) {
        match *self {
            Self::Installed(Installation { timestamp, index, .. }) => {
                let kind = row.to_stored_row(row_key, block).change.get_kind();
                append_stamp(row_key, kind, WriteId { timestamp, index, writer: 0 }, output);
            }
            Self::Stamped { .. } => output.extend_from_slice(row.get_stamp(block)),
        }
    }

    /// No block from `start` up to the result has a history row. `last_key` ends the block before `start`, if that is known.
    pub fn skip_blocks(&self, index: &BlockIndex, start: usize, last_key: &[u8]) -> usize {
        match self {
            Self::Installed(Installation { tags, .. }) => match last_key.first() {
                Some(tag) if !tags.contains_key(last_key) => start.max(index.find_block(&[tag + 1])),
                _ => start,
            },
            Self::Stamped { blocks } => {
                let next = blocks.get(blocks.partition_point(|range| range.end <= start));
                next.map_or(index.get_block_count(), |range| start.max(range.start))
            }
        }
    }

    /// The hash that the file's filter has for the history keys with `prefix`.
    pub fn hash_prefix(prefix: u128) -> PrefixHash {
        PrefixHash::new(prefix.wrapping_sub(u128::from(TAG_OFFSET) << (8 * (PREFIX_LENGTH - 1))))
    }

    /// No earlier block of `index` has a row whose history key is at least `key`.
    pub fn find_block(index: &BlockIndex, key: &[u8]) -> usize {
        let mut prefix = Vec::new();
        index.count_blocks_while(|last_key| {
            last_key.is_empty() || {
                encode_prefix(last_key, &mut prefix);
                *prefix < *key && !key.starts_with(&prefix)
            }
        })
    }
}
