//! Edits, and their combined effect on a base of a given size.

use std::collections::BTreeMap;
use std::ops::Range;

use super::staging::StagedBytes;

pub enum Edit {
    /// Without an `offset`, it writes at the end of the file.
    Write {
        offset: Option<u64>,
        length: u64,
        source: StagedBytes,
        /// Whole pages of a mapping, of which only some bytes may have changed. They never extend the file.
        is_write_back: bool,
    },
    SetSize(u64),
    /// Raises the size to at least this value.
    Extend(u64),
    PunchHole(Range<u64>),
    /// Removes the content of the base. It can only be the first edit, and a rebase drops it.
    ClearBase,
}

impl Edit {
    /// Extends this edit by `next`, if `next` continues it both in the file and in the staged chunk.
    pub fn try_extend(&mut self, next: &Self) -> bool {
        let (
            Self::Write { offset, length, source, is_write_back },
            Self::Write {
                offset: next_offset,
                length: next_length,
                source: next_source,
                is_write_back: is_next_write_back,
            },
        ) = (self, next)
        else {
            return false;
        };
        let is_contiguous = offset.map(|offset| offset + *length) == *next_offset
            && source.is_followed_by(*length, next_source)
            && is_write_back == is_next_write_back;
        if is_contiguous {
            *length += next_length;
        }
        is_contiguous
    }
}

/// A range that no longer shows the base.
#[derive(Clone)]
pub struct Span {
    pub range: Range<u64>,
    /// `None` is a hole.
    pub source: Option<StagedBytes>,
    pub is_write_back: bool,
}

impl Span {
    /// The part within `range`, which overlaps it.
    pub fn clip(&self, range: &Range<u64>) -> Self {
        let range = self.range.start.max(range.start)..self.range.end.min(range.end);
        Self {
            source: self.source.as_ref().map(|source| source.skip_bytes(range.start - self.range.start)),
            range,
            ..*self
        }
    }
}

/// The parts of the sorted `spans` that lie within `range`.
pub fn clip_spans(spans: &[Span], range: &Range<u64>) -> Vec<Span> {
    let following = &spans[spans.partition_point(|span| span.range.end <= range.start)..];
    let overlapping = following.iter().take_while(|span| span.range.start.max(range.start) < range.end);
    overlapping.map(|span| span.clip(range)).collect()
}

/// Shrinking the file adds a hole over the removed bytes, so they read as zeros if it grows again.
pub struct Overlay {
    size: u64,
    /// Disjoint, and keyed by their ends.
    spans: BTreeMap<u64, Span>,
    pub has_append: bool,
    pub has_write_back: bool,
}

impl Overlay {
    pub fn new<'a>(base_size: u64, edits: impl IntoIterator<Item = &'a Edit>) -> Self {
        let mut overlay = Self { size: base_size, spans: BTreeMap::new(), has_append: false, has_write_back: false };
        edits.into_iter().for_each(|edit| overlay.apply_edit(edit));
        overlay
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn apply_edit(&mut self, edit: &Edit) {
        match edit {
            &Edit::Write { offset, length, ref source, is_write_back } => {
                let start = offset.unwrap_or(self.size);
                if !is_write_back {
                    self.size = self.size.max(start + length);
                }
                self.has_append |= offset.is_none();
                self.has_write_back |= is_write_back;
                let range = start..self.size.min(start + length);
                self.insert_span(Span { range, source: Some(source.clone()), is_write_back });
            }
            Edit::SetSize(size) => {
                self.insert_span(Span { range: *size..self.size, source: None, is_write_back: false });
                self.size = *size;
            }
            Edit::ClearBase => self.apply_edit(&Edit::SetSize(0)),
            Edit::Extend(size) => self.size = self.size.max(*size),
            Edit::PunchHole(range) => {
                self.insert_span(Span {
                    range: range.start..range.end.min(self.size),
                    source: None,
                    is_write_back: false,
                });
            }
        }
    }

    /// The parts of the spans within `range`, in order.
    pub fn list_spans(&self, range: &Range<u64>) -> Vec<Span> {
        self.iter_overlapping(range).map(|span| span.clip(range)).collect()
    }

    fn iter_overlapping(&self, range: &Range<u64>) -> impl Iterator<Item = &Span> {
        let following = self.spans.range(range.start + 1..).map(|(_, span)| span);
        following.take_while(|span| span.range.start.max(range.start) < range.end)
    }

    fn insert_span(&mut self, mut span: Span) {
        if span.range.is_empty() {
            return;
        }
        for old in self.iter_overlapping(&span.range).cloned().collect::<Vec<_>>() {
            self.spans.remove(&old.range.end);
            for rest in [old.range.start..span.range.start, span.range.end..old.range.end] {
                if !rest.is_empty() {
                    self.spans.insert(rest.end, old.clip(&rest));
                }
            }
        }
        if let Some(Span { range, source: Some(previous), is_write_back }) = self.spans.get(&span.range.start)
            && *is_write_back == span.is_write_back
            && span.source.as_ref().is_some_and(|source| previous.is_followed_by(range.end - range.start, source))
        {
            let previous_end = range.end;
            span = Span { range: range.start..span.range.end, source: Some(previous.clone()), ..span };
            self.spans.remove(&previous_end);
        }
        self.spans.insert(span.range.end, span);
    }
}
