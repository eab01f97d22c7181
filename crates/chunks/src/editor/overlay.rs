//! Edits, and their combined effect on a base of a given size.

use std::collections::BTreeMap;
use std::ops::Range;

use super::staging::StagedBytes;

#[derive(Clone)]
pub enum Edit {
    /// Without an `offset`, it writes at the end of the file.
    Write {
        offset: Option<u64>,
        length: u64,
        source: StagedBytes,
    },
    SetSize(u64),
    PunchHole(Range<u64>),
}

impl Edit {
    /// Extends this edit by `next`, if `next` continues it both in the file and in the staged chunk.
    pub fn try_extend(&mut self, next: &Self) -> bool {
        let (
            Self::Write { offset, length, source },
            Self::Write { offset: next_offset, length: next_length, source: next_source },
        ) = (self, next)
        else {
            return false;
        };
        let is_contiguous =
            offset.map(|offset| offset + *length) == *next_offset && source.is_followed_by(*length, next_source);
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
}

impl Span {
    /// The part within `range`, which overlaps it.
    pub fn clip(&self, range: &Range<u64>) -> Self {
        let range = self.range.start.max(range.start)..self.range.end.min(range.end);
        Self { source: self.source.as_ref().map(|source| source.skip_bytes(range.start - self.range.start)), range }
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
}

impl Overlay {
    pub fn new<'a>(base_size: u64, edits: impl IntoIterator<Item = &'a Edit>) -> Self {
        let mut overlay = Self { size: base_size, spans: BTreeMap::new() };
        edits.into_iter().for_each(|edit| overlay.apply_edit(edit));
        overlay
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn apply_edit(&mut self, edit: &Edit) {
        match edit {
            &Edit::Write { offset, length, ref source } => {
                let start = offset.unwrap_or(self.size);
                self.size = self.size.max(start + length);
                self.insert_span(Span { range: start..start + length, source: Some(source.clone()) });
            }
            Edit::SetSize(size) => {
                self.insert_span(Span { range: *size..self.size, source: None });
                self.size = *size;
            }
            Edit::PunchHole(range) => {
                self.insert_span(Span { range: range.start..range.end.min(self.size), source: None });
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
        if let Some(Span { range, source: Some(previous) }) = self.spans.get(&span.range.start)
            && span.source.as_ref().is_some_and(|source| previous.is_followed_by(range.end - range.start, source))
        {
            let previous_end = range.end;
            span = Span { range: range.start..span.range.end, source: Some(previous.clone()) };
            self.spans.remove(&previous_end);
        }
        self.spans.insert(span.range.end, span);
    }
}
