//! Written bytes on their way into chunks.
//!
//! Writes are appended to one buffer per file, whatever their offsets, so small random writes share a chunk. A full
//! buffer is *sealed*: hashed and uploaded. Its bytes stay in memory until it is durable, so a failed upload can be
//! repeated.

use std::mem;
use std::ops::Range;
use std::rc::Rc;
use std::sync::{Arc, LazyLock, Weak};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::chunk::ChunkId;
use crate::client::Piece;
use crate::protocol::{PUT_HEADER_BYTES, PutMessage, Subtree};
use crate::single_flight::TaskHandle;
use crate::{ChunkClient, ChunkEpochs, ChunkError};

/// Hashes the bytes at its first use, on any thread.
type LazyMessage = Arc<LazyLock<PutMessage, Box<dyn FnOnce() -> PutMessage + Send>>>;

enum State {
    /// The bytes follow [`PUT_HEADER_BYTES`] of free space.
    Open(Vec<u8>),
    Uploading(LazyMessage, TaskHandle<Result<(), ChunkError>>),
    Failed(LazyMessage, ChunkError),
    /// With the epochs of the upload.
    Durable(ChunkId, ChunkEpochs),
}

pub struct StagedChunk(Mutex<State>);

impl StagedChunk {
    pub fn from_durable(chunk: ChunkId, epochs: ChunkEpochs) -> Self {
        Self(Mutex::new(State::Durable(chunk, epochs)))
    }

    pub fn is_uploading(&self) -> bool {
        matches!(*self.0.lock(), State::Uploading(..))
    }

    /// The chunk and the epochs of its upload, once it is sealed.
    pub fn get_upload(&self) -> Option<(Subtree, ChunkEpochs)> {
        let (chunk, epochs) = match &*self.0.lock() {
            State::Open(_) => return None,
            State::Uploading(message, _) | State::Failed(message, _) => (message.chunk, message.get_epochs()),
            State::Durable(chunk, epochs) => (*chunk, *epochs),
        };
        Some((Subtree { chunk, height: 0 }, epochs))
    }

    pub fn get_piece(&self, range: Range<usize>) -> Piece {
        match &*self.0.lock() {
            State::Open(buffer) => Piece::Memory(Bytes::copy_from_slice(&buffer[PUT_HEADER_BYTES..][range])),
            State::Uploading(message, _) | State::Failed(message, _) => Piece::Memory(message.get_data().slice(range)),
            State::Durable(chunk, _) => Piece::Stored { chunk: *chunk, range },
        }
    }

    /// Seals the chunk if it is open, and repeats its upload if that has failed.
    pub fn start_upload(self: &Arc<Self>, client: &Rc<ChunkClient>) {
        let mut state = self.0.lock();
        let (message, length): (LazyMessage, _) = match &mut *state {
            State::Open(buffer) => {
                let (epochs, length, buffer) =
                    (client.get_epochs(), buffer.len() - PUT_HEADER_BYTES, mem::take(buffer));
                let create_message = move || PutMessage::from_buffer(buffer, epochs.added, epochs.placement);
                (Arc::new(LazyLock::new(Box::new(create_message))), length)
            }
            State::Failed(message, _) => (message.clone(), message.chunk.get_length()),
            State::Uploading(..) | State::Durable(..) => return,
        };
        let (staged, retained, shared) = (self.clone(), message.clone(), message.clone());
        let get_message = move || PutMessage::clone(&shared);
        let upload = client.start_upload(length, get_message, move |result| {
            *staged.0.lock() = match result {
                Ok(()) => State::Durable(retained.chunk, retained.get_epochs()),
                Err(error) => State::Failed(retained, error),
            };
        });
        *state = State::Uploading(message, upload);
    }

    /// The result of the latest upload.
    pub async fn wait_for_upload(&self) -> Result<(), ChunkError> {
        let upload = match &*self.0.lock() {
            State::Open(_) => unreachable!("chunk is not sealed"),
            State::Uploading(_, upload) => upload.clone(),
            State::Failed(_, error) => return Err(*error),
            State::Durable(..) => return Ok(()),
        };
        upload.join().await
    }
}

/// A position in a staged chunk.
#[derive(Clone)]
pub struct StagedBytes {
    pub chunk: Arc<StagedChunk>,
    pub offset: usize,
}

impl StagedBytes {
    /// The part of the chunk that holds `file_range`, which starts at this position.
    pub fn get_chunk_range(&self, file_range: &Range<u64>) -> Range<usize> {
        self.offset..self.offset + (file_range.end - file_range.start) as usize
    }

    pub fn skip_bytes(&self, byte_count: u64) -> Self {
        Self { chunk: self.chunk.clone(), offset: self.offset + byte_count as usize }
    }

    /// Whether `next` is the position `byte_count` bytes after this one.
    pub fn is_followed_by(&self, byte_count: u64, next: &Self) -> bool {
        Arc::ptr_eq(&self.chunk, &next.chunk) && self.offset + byte_count as usize == next.offset
    }
}

/// The chunks of one file that are not yet durable, oldest first. Edits own them, so they go when no edit needs them.
#[derive(Default)]
pub struct Staging {
    chunks: Vec<Weak<StagedChunk>>,
    /// A writer that has filled one chunk probably fills the next, so its buffer should not grow in steps.
    is_newest_full: bool,
}

impl Staging {
    /// Copies as much of `data` as fits the open chunk, and returns its position and length.
    pub fn stage_bytes(&mut self, client: &Rc<ChunkClient>, data: &[u8]) -> (StagedBytes, usize) {
        let (newest, capacity) = (self.chunks.last().and_then(Weak::upgrade), client.options.chunk_bytes);
        let chunk = newest.filter(|chunk| matches!(*chunk.0.lock(), State::Open(_))).unwrap_or_else(|| {
            let mut buffer = Vec::with_capacity(
                PUT_HEADER_BYTES + if self.is_newest_full { capacity } else { data.len().min(capacity) },
            );
            buffer.resize(PUT_HEADER_BYTES, 0);
            let chunk = Arc::new(StagedChunk(Mutex::new(State::Open(buffer))));
            self.chunks.retain(|old| old.upgrade().is_some_and(|old| !matches!(*old.0.lock(), State::Durable(..))));
            self.chunks.push(Arc::downgrade(&chunk));
            chunk
        });
        let (offset, length) = {
            let State::Open(buffer) = &mut *chunk.0.lock() else { unreachable!("chunk is open") };
            let offset = buffer.len() - PUT_HEADER_BYTES;
            let length = data.len().min(capacity - offset);
            buffer.extend_from_slice(&data[..length]);
            (offset, length)
        };
        self.is_newest_full = offset + length == capacity;
        if self.is_newest_full {
            chunk.start_upload(client);
        }
        (StagedBytes { chunk, offset }, length)
    }

    /// Copies `data` if the open chunk still has space after it, so that no upload must start, and no upload has failed.
    pub fn try_stage_bytes(&self, data: &[u8], capacity: usize) -> Option<StagedBytes> {
        let chunk = self.chunks.last()?.upgrade().filter(|_| self.list_failed_chunks().is_empty())?;
        let State::Open(buffer) = &mut *chunk.0.lock() else { return None };
        let offset = buffer.len() - PUT_HEADER_BYTES;
        (offset + data.len() < capacity).then(|| {
            buffer.extend_from_slice(data);
            StagedBytes { chunk: chunk.clone(), offset }
        })
    }

    pub fn list_failed_chunks(&self) -> Vec<Arc<StagedChunk>> {
        self.chunks
            .iter()
            .filter_map(Weak::upgrade)
            .filter(|chunk| matches!(*chunk.0.lock(), State::Failed(..)))
            .collect()
    }
}
