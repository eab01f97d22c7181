//! Copies between files that share chunks instead of bytes.
//!
//! Only whole chunks are shared. A part of one would keep the rest stored, and reveal it to the readers of the copy.

use std::ops::Range;

use super::overlay::Edit;
use super::staging::{StagedBytes, StagedChunk};
use super::{ChunkEpochs, FileEditor, Snapshot, check_size};
use crate::ChunkError;
use crate::chunk::ChunkId;
use crate::client::Piece;
use crate::protocol::{MAX_BATCH_LENGTH, Purpose, Subtree};

/// Consecutive bytes of a file that are whole chunks.
pub struct ChunkRun {
    range: Range<u64>,
    chunks: Vec<ChunkId>,
    /// Those up to which the site holds the chunks.
    epochs: ChunkEpochs,
}

impl ChunkRun {
    /// Its position in the source.
    pub fn get_range(&self) -> Range<u64> {
        self.range.clone()
    }

    pub fn get_length(&self) -> u64 {
        self.range.end - self.range.start
    }
}

impl Snapshot {
    /// The runs in `range`, which lies within that of the snapshot, in order. It fetches the chunks that the site lacks.
    pub async fn retain_chunk_runs(&self, range: &Range<u64>) -> Result<Vec<ChunkRun>, ChunkError> {
        let (mut runs, mut start, epochs) = (Vec::<ChunkRun>::new(), range.start, self.client.get_epochs());
        for piece in self.list_padded_pieces(range).await? {
            let end = start + piece.get_length() as u64;
            if let Piece::Stored { chunk, range } = piece
                && range == chunk.get_full_range()
            {
                match runs.last_mut().filter(|run| run.range.end == start) {
                    Some(run) => {
                        run.range.end = end;
                        run.chunks.push(chunk);
                    }
                    None => runs.push(ChunkRun { range: start..end, chunks: vec![chunk], epochs }),
                }
            }
            start = end;
        }
        let subtrees =
            Vec::from_iter(runs.iter().flat_map(|run| &run.chunks).map(|&chunk| Subtree { chunk, height: 0 }));
        for batch in subtrees.chunks(MAX_BATCH_LENGTH) {
            self.client.repeat_fetch(|| self.client.ensure_subtrees(batch.to_vec(), Purpose::Commit)).await?;
        }
        Ok(runs)
    }
}

impl FileEditor {
    /// Like [`Self::stage_write`] with the bytes of `run`, but it uploads nothing.
    pub fn stage_chunks(&self, mut offset: u64, run: &ChunkRun) -> Result<(), ChunkError> {
        check_size(offset.saturating_add(run.get_length()))?;
        let mut state = self.state.lock();
        for &chunk in &run.chunks {
            let source = StagedBytes { chunk: StagedChunk::from_durable(chunk, run.epochs).into(), offset: 0 };
            let length = chunk.get_length() as u64;
            state.add_edit(Edit::Write { offset: Some(offset), length, source });
            offset += length;
        }
        Ok(())
    }
}
