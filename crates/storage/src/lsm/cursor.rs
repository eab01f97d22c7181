//! Reads runs in key order, and merges them.

use std::cmp::Ordering;
use std::io;
use std::ops::{ControlFlow, Range};

use crate::history::encode_prefix;
use crate::lsm::block::{EncodedRow, StoredRow};
use crate::lsm::compression::unpack_block;
use crate::lsm::history_view::HistoryView;
use crate::lsm::run::Run;
use crate::{Change, KeyHead, KeyRange};

/// Each read of a cursor is twice as long as its previous one, up to this size or one block.
const MAX_READ_BYTES: u64 = 256 << 10;

pub(crate) struct Cursor<'a> {
    run: &'a Run,
    /// A newer run has a lower age.
    age: usize,
    /// The blocks that are left to visit.
    remaining_blocks: Range<usize>,
    buffer: Vec<u8>,
    buffered_blocks: Range<usize>,
    /// The rows of the current block.
    block: Vec<u8>,
    row: EncodedRow,
    key: Vec<u8>,
    head: KeyHead,
    /// In a history view, the stored key from which `key` is derived.
    row_key: Vec<u8>,
}

impl<'a> Cursor<'a> {
    /// A cursor at the first row from the start of `range` on, if there is one.
    pub fn open(run: &'a Run, age: usize, range: &KeyRange) -> io::Result<Option<Box<Self>>> {
        let index = &run.summary.index;
        let start = match &run.history_view {
            Some(_) => HistoryView::find_block(index, &range.start),
            None => index.find_block(&range.start),
        };
        let mut cursor = Box::new(Self {
            run,
            age,
            remaining_blocks: start..index.get_block_count(),
            buffer: Vec::new(),
            buffered_blocks: start..start,
            block: Vec::new(),
            row: EncodedRow::default(),
            key: Vec::new(),
            head: KeyHead::default(),
            row_key: Vec::new(),
        });
        let start_head = KeyHead::new(&range.start);
        while cursor.advance()? {
            if cursor.compare_key(start_head, &range.start).is_ge() {
                return Ok(Some(cursor));
            }
        }
        Ok(None)
    }

    #[inline]
    pub fn get_row(&self) -> StoredRow<'_> {
        let row = self.row.to_stored_row(&self.key, &self.block);
        if self.run.history_view.is_some() { to_history_row(row) } else { row }
    }

    #[inline]
    fn compare_key(&self, head: KeyHead, key: &[u8]) -> Ordering {
        self.head.cmp(&head).then_with(|| KeyHead::get_tail(&self.key).cmp(KeyHead::get_tail(key)))
    }

    #[inline]
    fn precedes(&self, other: &Self) -> bool {
        self.compare_key(other.head, &other.key).then(self.age.cmp(&other.age)).is_lt()
    }

    /// Moves to the next row, and returns whether there is one.
    #[inline]
    pub fn advance(&mut self) -> io::Result<bool> {
        if let Some(view) = &self.run.history_view {
            return self.advance_in_view(view);
        } else if !self.parse_next_row()? {
            return Ok(false);
        }
        self.row.restore_key(&self.block, &mut self.key);
        self.head = KeyHead::new(&self.key);
        Ok(true)
    }

    fn advance_in_view(&mut self, view: &HistoryView) -> io::Result<bool> {
        loop {
            if self.row.end == self.block.len() {
                let next = view.skip_blocks(&self.run.summary.index, self.remaining_blocks.start, &self.row_key);
                if next > self.remaining_blocks.start {
                    (self.remaining_blocks.start, self.buffered_blocks) = (next, next..next);
                }
            }
            if !self.parse_next_row()? {
                return Ok(false);
            }
            self.row.restore_key(&self.block, &mut self.row_key);
            if view.has_history(&self.row, &self.row_key, &self.block) {
                encode_prefix(&self.row_key, &mut self.key);
                view.append_stamp(&self.row, &self.row_key, &self.block, &mut self.key);
                self.head = KeyHead::new(&self.key);
                return Ok(true);
            }
        }
    }

    #[inline]
    fn parse_next_row(&mut self) -> io::Result<bool> {
        let mut offset = self.row.end;
        if offset == self.block.len() {
            let Some(block_index) = self.remaining_blocks.next() else { return Ok(false) };
            self.read_block(block_index)?;
            offset = 0;
        }
        let row = EncodedRow::parse(&self.block, offset);
        self.row = row.ok_or_else(|| self.run.create_block_error(self.remaining_blocks.start - 1))?;
        Ok(true)
    }

    fn read_block(&mut self, block_index: usize) -> io::Result<()> {
        let index = &self.run.summary.index;
        if block_index == self.buffered_blocks.end {
            let max_offset = index.get_offset(block_index) + MAX_READ_BYTES.min(2 * self.buffer.len() as u64);
            let ends = block_index + 2..=self.remaining_blocks.end;
            let end = ends.take_while(|&end| index.get_offset(end) <= max_offset).last().unwrap_or(block_index + 1);
            self.buffered_blocks = block_index..end;
            self.run.read_blocks(block_index..end, &mut self.buffer)?;
        }
        let buffer_offset = index.get_offset(self.buffered_blocks.start);
        let [start, end] = [block_index, block_index + 1].map(|each| (index.get_offset(each) - buffer_offset) as usize);
        unpack_block(&self.buffer[start..end], &mut self.block).ok_or_else(|| self.run.create_block_error(block_index))
    }
}

/// A history view shows each row as new, and a deletion as an empty value.
#[inline]
fn to_history_row(row: StoredRow) -> StoredRow {
    StoredRow { change: Change { value: row.change.value.or(Some(&[])), is_new: true, ..row.change }, ..row }
}

/// Iterates over the net change that some runs make to each key of a range.
pub(crate) struct MergeCursor<'a> {
    /// Ordered by `Cursor::precedes`. For a few runs, this is faster than a heap.
    #[allow(clippy::vec_box)]
    cursors: Vec<Box<Cursor<'a>>>,
    /// The runs whose first row in `range` is large, each with that key and its age, in descending key order. Each run of an inbox
    /// starts with such a row, and most scans end before it.
    unopened: Vec<(Vec<u8>, usize, &'a Run)>,
    range: &'a KeyRange,
    end: Option<(KeyHead, &'a [u8])>,
    /// The first this many cursors have the current key. It is 0 at the end.
    current_count: usize,
}

impl<'a> MergeCursor<'a> {
    /// `runs` are newest first.
    pub fn open<'b: 'a>(runs: impl Iterator<Item = &'b Run>, range: &'a KeyRange) -> io::Result<Self> {
        let end = range.end.as_deref().map(|end| (KeyHead::new(end), end));
        let mut result = Self { cursors: Vec::new(), unopened: Vec::new(), range, end, current_count: 0 };
        for (age, run) in runs.enumerate() {
            match run.summary.history.is_none().then(|| run.summary.index.find_large_row(&range.start)).flatten() {
                Some(key) => result.unopened.extend(range.ends_after(&key).then_some((key, age, run))),
                None => result.open_run(run, age)?,
            }
        }
        result.unopened.sort_by(|left, right| right.0.cmp(&left.0));
        result.advance().map(|()| result)
    }

    fn open_run(&mut self, run: &'a Run, age: usize) -> io::Result<()> {
        if let Some(cursor) = Cursor::open(run, age, self.range)? {
            self.cursors.insert(0, cursor);
            sift_cursor(&mut self.cursors);
        }
        Ok(())
    }

    #[inline]
    pub fn get_row(&self) -> Option<StoredRow<'_>> {
        let oldest = &self.cursors[self.current_count.checked_sub(1)?];
        let mut row = self.cursors[0].get_row();
        if self.current_count > 1 {
            row.change.is_new = oldest.get_row().change.is_new;
        }
        Some(row)
    }

    /// The number of runs that have the current key.
    #[inline]
    pub fn get_version_count(&self) -> usize {
        self.current_count
    }

    /// The history row that the version at `index` of the current row stands for, with its stamp in `stamp`. `views` has the
    /// history view of each run.
    #[inline]
    pub fn get_stamped_row(
        &self,
        index: usize,
        views: &[Option<&HistoryView>],
        stamp: &mut Vec<u8>,
    ) -> Option<StoredRow<'_>> {
        let Cursor { age, row, key, block, .. } = &*self.cursors[index];
        stamp.clear();
        views[*age].filter(|view| view.has_history(row, key, block))?.append_stamp(row, key, block, stamp);
        Some(to_history_row(row.to_stored_row(key, block)))
    }

    #[inline]
    pub fn advance(&mut self) -> io::Result<()> {
        for index in (0..self.current_count).rev() {
            if self.cursors[index].advance()? {
                sift_cursor(&mut self.cursors[index..]);
            } else {
                self.cursors.remove(index);
            }
        }
        while let Some((_, age, run)) =
            self.unopened.pop_if(|(key, ..)| self.cursors.first().is_none_or(|first| *key <= first.key))
        {
            self.open_run(run, age)?;
        }
        self.current_count = match self.cursors.split_first() {
            Some((newest, others)) if self.end.is_none_or(|(head, key)| newest.compare_key(head, key).is_lt()) => {
                1 + others.iter().take_while(|other| newest.compare_key(other.head, &other.key).is_eq()).count()
            }
            _ => 0,
        };
        Ok(())
    }
}

/// Visits the net change that `runs`, newest first, make to each key in `range`, until `visitor` breaks.
pub(crate) fn visit_rows<'a>(
    runs: impl Iterator<Item = &'a Run>,
    range: &KeyRange,
    mut visitor: impl FnMut(StoredRow) -> io::Result<ControlFlow<()>>,
) -> io::Result<ControlFlow<()>> {
    let mut cursor = MergeCursor::open(runs, range)?;
    while let Some(row) = cursor.get_row() {
        if visitor(row)?.is_break() {
            return Ok(ControlFlow::Break(()));
        }
        cursor.advance()?;
    }
    Ok(ControlFlow::Continue(()))
}

/// Moves the first of `cursors` to its position among the others, which are ordered.
#[inline]
fn sift_cursor(cursors: &mut [Box<Cursor>]) {
    let [first, second, others @ ..] = cursors else { return };
    if second.precedes(first) {
        let index = 1 + others.partition_point(|other| other.precedes(first));
        (0..index).for_each(|index| cursors.swap(index, index + 1));
    }
}
