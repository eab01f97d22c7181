//! The pages of a shared mapping.
//!
//! The kernel writes back whole pages, and they are logged whole, because the changed bytes can be millions of short runs.
//! So a rebase must find the bytes that were not stored to, and take those from the new base.

use std::ops::Range;

use futures_util::future::{try_join, try_join3};

use super::overlay::{Edit, Overlay};
use super::{FileEditor, Snapshot};
use crate::client::Piece;
use crate::{ChunkError, Manifest};

/// The bytes that are merged at once.
const MERGE_BYTES: u64 = 1 << 20;
const WHOLE_FILE: Range<u64> = 0..u64::MAX;

impl FileEditor {
    /// Like [`Self::stage_write`], but never extends the file. Use [`Self::rebase_and_merge`] while it is uncommitted.
    pub fn stage_write_back(&self, offset: u64, data: &[u8]) -> Result<(), ChunkError> {
        self.add_write(Some(offset), data, true)
    }

    pub fn has_write_back(&self) -> bool {
        self.state.lock().overlay.has_write_back
    }

    /// Like [`Self::rebase`], but write-backs replace only the bytes that they had changed. No edit may be made meanwhile.
    /// It takes effect in its last poll, and not at all after an error. Before that, it awaits `handle_conflict` if `base`
    /// has changed one of their pages too.
    pub async fn rebase_and_merge<E: From<ChunkError>>(
        &self,
        base: Manifest,
        handle_conflict: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let (corrections, has_conflict) =
            if self.has_write_back() { self.merge_write_backs(&base).await? } else { (Vec::new(), false) };
        if has_conflict {
            handle_conflict.await?;
        }
        self.rebase(base);
        corrections.into_iter().for_each(|edit| self.state.lock().add_edit(edit));
        Ok(())
    }

    /// Returns the edits that must follow the existing ones on `new_base`, and whether the merge has a conflict.
    async fn merge_write_backs(&self, new_base: &Manifest) -> Result<(Vec<Edit>, bool), ChunkError> {
        let mut has_conflict = false;
        let (written, mut corrections) = (self.take_snapshot(&WHOLE_FILE), Vec::new());
        let [old, new] = [self.get_base(), new_base.clone()].map(|base| self.replay_other_edits(base));
        for range in self.list_write_back_ranges(new_base) {
            let (old_pieces, new_pieces) =
                try_join(old.list_padded_pieces(&range), new.list_padded_pieces(&range)).await?;
            for range in list_differences(range.start, &old_pieces, &new_pieces) {
                let (mut merged, old, new) =
                    try_join3(written.read_padded(&range), old.read_padded(&range), new.read_padded(&range)).await?;
                if old != new {
                    // A store can have covered bytes that it has not changed.
                    has_conflict = true;
                    merge_bytes(&mut merged, &old, &new);
                    self.wait_for_capacity().await?;
                    corrections.extend(self.state.lock().stage_edits(&self.client, Some(range.start), &merged, true));
                }
            }
        }
        Ok((corrections, has_conflict))
    }

    /// `base` with the edits that are not write-backs.
    fn replay_other_edits(&self, base: Manifest) -> Snapshot {
        let edits = &self.state.lock().edits;
        let other_edits = edits.iter().filter(|edit| !matches!(edit, Edit::Write { is_write_back: true, .. }));
        let overlay = Overlay::new(base.get_size(), other_edits);
        Snapshot::new(&self.client, base, &overlay, &WHOLE_FILE)
    }

    /// The ranges of `base` that write-backs would replace.
    fn list_write_back_ranges(&self, base: &Manifest) -> Vec<Range<u64>> {
        let mut spans = Overlay::new(base.get_size(), &self.state.lock().edits).list_spans(&WHOLE_FILE);
        spans.retain(|span| span.is_write_back);
        let runs = spans.chunk_by(|first, second| first.range.end == second.range.start);
        runs.map(|run| run[0].range.start..run[run.len() - 1].range.end).collect()
    }
}

/// Gives each byte of `bytes` that still has its value in `old` its value in `new`.
pub fn merge_bytes(bytes: &mut [u8], old: &[u8], new: &[u8]) {
    for ((byte, old), new) in bytes.iter_mut().zip(old).zip(new) {
        *byte = if byte == old { *new } else { *byte };
    }
}

/// The ranges, of at most [`MERGE_BYTES`] each, in which `old` and `new` have different sources. Both start at `offset`.
fn list_differences<'a>(mut offset: u64, mut old: &'a [Piece], mut new: &'a [Piece]) -> Vec<Range<u64>> {
    let (mut ranges, mut old_offset, mut new_offset) = (Vec::new(), 0, 0);
    while let (Some(old_piece), Some(new_piece)) = (old.first(), new.first()) {
        let length =
            (old_piece.get_length() - old_offset).min(new_piece.get_length() - new_offset).min(MERGE_BYTES as usize);
        let is_equal = match (old_piece, new_piece) {
            (Piece::Zeros { .. }, Piece::Zeros { .. }) => true,
            (Piece::Stored { chunk, range }, Piece::Stored { chunk: new_chunk, range: new_range }) => {
                chunk == new_chunk && range.start + old_offset == new_range.start + new_offset
            }
            _ => false,
        };
        ranges.extend((!is_equal).then_some(offset..offset + length as u64));
        offset += length as u64;
        for (pieces, piece_offset) in [(&mut old, &mut old_offset), (&mut new, &mut new_offset)] {
            *piece_offset += length;
            if *piece_offset == pieces[0].get_length() {
                (*pieces, *piece_offset) = (&pieces[1..], 0);
            }
        }
    }
    ranges
}

impl Piece {
    pub(super) fn get_length(&self) -> usize {
        match self {
            Self::Zeros { length } => *length,
            Self::Memory(bytes) => bytes.len(),
            Self::Stored { range, .. } => range.len(),
        }
    }
}
