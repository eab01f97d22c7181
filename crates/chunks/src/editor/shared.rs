//! The reads and writes of an open file that need no I/O, for any thread.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::overlay::Edit;
use super::{COMMIT_EDIT_COUNT, FileEditor, State, check_size};
use crate::Manifest;
use crate::chunk::ChunkId;
use crate::client::{Piece, ReadCaches, clip_read};
use crate::manifest::Entry;
use crate::tree::select_overlapping;

/// Shares the base and the edits of a [`FileEditor`].
#[derive(Clone)]
pub struct SharedEditor {
    state: Arc<Mutex<State>>,
    caches: Arc<ReadCaches>,
    chunk_bytes: usize,
}

impl FileEditor {
    pub fn share_content(&self) -> SharedEditor {
        let (caches, chunk_bytes) = (self.client.caches.clone(), self.client.options.chunk_bytes);
        SharedEditor { state: self.state.clone(), caches, chunk_bytes }
    }
}

/// Runs of bytes, each with its offset in the file.
type Runs = Vec<(u64, Bytes)>;

impl SharedEditor {
    /// The size, and an upper bound on the size without holes. Both include the uncommitted edits.
    pub fn get_sizes(&self) -> (u64, u64) {
        let state = self.state.lock();
        let size = state.overlay.get_size();
        (size, size.min(state.base.get_allocated_bytes() + state.dirty_bytes))
    }

    /// Like [`FileEditor::stage_write`], and returns the offset. It returns `None`, without effect, if the write would
    /// have to start an upload or to wait.
    pub fn try_write(&self, offset: Option<u64>, data: &[u8]) -> Option<u64> {
        let mut state = self.state.lock();
        let (start, length) = (offset.unwrap_or(state.overlay.get_size()), data.len() as u64);
        if length == 0 || state.edits.len() >= COMMIT_EDIT_COUNT || check_size(start.saturating_add(length)).is_err() {
            return None;
        }
        let source = state.staging.try_stage_bytes(data, self.chunk_bytes)?;
        state.add_edit(Edit::Write { offset, length, source });
        Some(start)
    }

    /// Like [`FileEditor::read_range`]. It returns `None` if a byte is not in memory, or a prefetch is due.
    pub fn try_read(&self, offset: u64, length: usize) -> Option<Bytes> {
        let mut state = self.state.lock();
        let (range, mut read_ahead) = (clip_read(offset, length, state.overlay.get_size()), state.read_ahead.clone());
        if state.base.has_chunks() && read_ahead.record_read(&range).is_some() {
            return None;
        }
        let (mut runs, mut position) = (Runs::new(), range.start);
        for span in state.overlay.list_spans(&range) {
            self.find_base_runs(&state.base, position..span.range.start, &mut runs)?;
            match span.source.map(|source| source.chunk.get_piece(source.get_chunk_range(&span.range))) {
                Some(Piece::Memory(data)) => runs.push((span.range.start, data)),
                Some(Piece::Stored { chunk, range }) => runs.push((span.range.start, self.find_bytes(chunk, range)?)),
                Some(Piece::Zeros { .. }) | None => {}
            }
            position = span.range.end;
        }
        self.find_base_runs(&state.base, position..range.end, &mut runs)?;
        state.read_ahead = read_ahead;
        drop(state);
        Some(join_runs(range, runs))
    }

    fn find_base_runs(&self, base: &Manifest, range: Range<u64>, runs: &mut Runs) -> Option<()> {
        let (suffix_start, suffix) = base.get_suffix();
        let (start, end) = (range.start.max(suffix_start), range.end.min(base.get_size()));
        if start < end {
            runs.push((start, suffix.slice((start - suffix_start) as usize..(end - suffix_start) as usize)));
        }
        self.find_tree_runs(base.get_root(), &range, runs)
    }

    fn find_tree_runs(&self, entries: &[Entry], range: &Range<u64>, runs: &mut Runs) -> Option<()> {
        for entry in select_overlapping(entries, range) {
            if entry.get_height() > 0 {
                let page = self.caches.pages.lock().get(entry)?;
                self.find_tree_runs(&page, range, runs)?;
            } else {
                let extent = entry.clip_extent(range);
                runs.push((extent.start, self.find_bytes(extent.chunk, extent.get_chunk_range())?));
            }
        }
        Some(())
    }

    fn find_bytes(&self, chunk: ChunkId, range: Range<usize>) -> Option<Bytes> {
        let mut blocks = self.caches.blocks.lock();
        [chunk.get_full_range(), chunk.align_range(&range)].into_iter().find_map(|cached| {
            Some(blocks.get(&(chunk, cached.clone()))?.slice(range.start - cached.start..range.end - cached.start))
        })
    }
}

/// The bytes of `range`, which are zeros between `runs`.
fn join_runs(range: Range<u64>, runs: Runs) -> Bytes {
    let length = (range.end - range.start) as usize;
    if let [(_, data)] = &runs[..]
        && data.len() == length
    {
        return data.clone();
    }
    let mut buffer = vec![0; length];
    for (offset, data) in runs {
        buffer[(offset - range.start) as usize..][..data.len()].copy_from_slice(&data);
    }
    buffer.into()
}
