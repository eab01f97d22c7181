//! The content of an open file at one instant.

use std::ops::Range;
use std::rc::Rc;

use super::FileEditor;
use super::overlay::{Overlay, Span, clip_spans};
use crate::client::Piece;
use crate::{ChunkClient, ChunkError, Manifest};

/// A range of a file, which later edits do not change. It copies no data, and protects no chunk from collection.
pub struct Snapshot {
    pub(super) client: Rc<ChunkClient>,
    base: Manifest,
    spans: Vec<Span>,
    /// The end of the range, or of the file if that is lower.
    end: u64,
}

impl FileEditor {
    pub fn take_snapshot(&self, range: &Range<u64>) -> Snapshot {
        Snapshot::new(&self.client, self.get_base(), &self.state.lock().overlay, range)
    }
}

impl Snapshot {
    pub(super) fn new(client: &Rc<ChunkClient>, base: Manifest, overlay: &Overlay, range: &Range<u64>) -> Self {
        let end = range.end.min(overlay.get_size());
        Self { client: client.clone(), base, spans: overlay.list_spans(&(range.start.min(end)..end)), end }
    }

    /// Reads `range`, which lies within that of the snapshot. Bytes past the end of the file are zeros.
    pub async fn read_padded(&self, range: &Range<u64>) -> Result<Vec<u8>, ChunkError> {
        let pieces = self.list_padded_pieces(range).await?;
        self.client.read_pieces(pieces, (range.end - range.start) as usize).await.map(Vec::from)
    }

    pub(super) async fn list_padded_pieces(&self, range: &Range<u64>) -> Result<Vec<Piece>, ChunkError> {
        let stored = range.start..self.end.clamp(range.start, range.end);
        let mut pieces =
            list_pieces(&self.client, &self.base, clip_spans(&self.spans, &stored), stored.clone()).await?;
        pieces.extend((stored.end < range.end).then(|| Piece::Zeros { length: (range.end - stored.end) as usize }));
        Ok(pieces)
    }
}

/// The sources of `range`: `spans`, which lie within it, and `base` between them.
pub(super) async fn list_pieces(
    client: &Rc<ChunkClient>,
    base: &Manifest,
    spans: Vec<Span>,
    range: Range<u64>,
) -> Result<Vec<Piece>, ChunkError> {
    let (mut pieces, mut offset) = (Vec::new(), range.start);
    for span in spans {
        if offset < span.range.start {
            client.find_pieces(base, offset..span.range.start, &mut pieces).await?;
        }
        pieces.push(match span.source {
            Some(source) => source.chunk.get_piece(source.get_chunk_range(&span.range)),
            None => Piece::Zeros { length: (span.range.end - span.range.start) as usize },
        });
        offset = span.range.end;
    }
    if offset < range.end {
        client.find_pieces(base, offset..range.end, &mut pieces).await?;
    }
    Ok(pieces)
}
