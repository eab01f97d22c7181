//! Append-only storage for keys and values. It allocates once per chunk, and never moves a record.

const CACHE_LINE_BYTES: usize = 64;
const MIN_CHUNK_BYTES: usize = 512;
const MAX_CHUNK_BYTES: usize = 256 << 10;

/// A record starts with the lengths of its key and its value, as two `u32`.
pub(crate) const RECORD_HEADER_BYTES: usize = 8;

#[derive(Clone, Copy)]
#[repr(C, packed(2))]
pub(crate) struct Address {
    offset: u32,
    chunk_index: u16,
}

impl Address {
    /// A later record has a greater sequence.
    #[inline]
    pub fn get_sequence(self) -> u64 {
        u64::from(self.chunk_index) << 32 | u64::from(self.offset)
    }
}

/// Starts to load the memory that the next appends to `vector` will write. An event loop appends to hundreds of vectors in turn,
/// which is more than the processor's own prefetcher follows.
#[inline]
pub(crate) fn prefetch_unused_bytes<T, const LINE_COUNT: usize>(vector: &[T]) {
    #[cfg(target_arch = "x86_64")]
    for line_index in 1..=LINE_COUNT {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        let address = vector.as_ptr_range().end.cast::<i8>().wrapping_add(line_index * CACHE_LINE_BYTES);
        // SAFETY: a prefetch accesses no memory, and accepts any address.
        #[allow(unsafe_code)]
        unsafe {
            _mm_prefetch::<_MM_HINT_T0>(address);
        }
    }
    let _ = vector;
}

#[derive(Clone, Default)]
pub(crate) struct Arena {
    chunks: Vec<Vec<u8>>,
}

impl Arena {
    #[inline]
    pub fn append_record(&mut self, key: &[u8], value: &[u8]) -> Address {
        let record_bytes = RECORD_HEADER_BYTES + key.len() + value.len();
        assert!(u32::try_from(record_bytes).is_ok(), "a row of {record_bytes} bytes is too large");
        if self.chunks.last().is_none_or(|chunk| chunk.capacity() - chunk.len() < record_bytes) {
            let capacity = self.chunks.last().map_or(MIN_CHUNK_BYTES, |chunk| 4 * chunk.capacity());
            self.chunks.push(Vec::with_capacity(capacity.min(MAX_CHUNK_BYTES).max(record_bytes)));
        }
        let chunk_index = self.chunks.len() - 1;
        let chunk = &mut self.chunks[chunk_index];
        let offset = chunk.len() as u32;
        chunk.extend_from_slice(&(key.len() as u64 | (value.len() as u64) << 32).to_le_bytes());
        chunk.extend_from_slice(key);
        chunk.extend_from_slice(value);
        prefetch_unused_bytes::<_, 3>(chunk);
        Address { chunk_index: chunk_index.try_into().expect("checkpoints bound the size of a layer"), offset }
    }

    /// `address` must be that of the last record.
    #[inline]
    pub fn remove_last_record(&mut self, Address { chunk_index, offset }: Address) {
        self.chunks[usize::from(chunk_index)].truncate(offset as usize);
    }

    /// Whether the record at `address` is the last one.
    #[inline]
    pub fn is_last_record(&self, address: Address) -> bool {
        let (key, value) = self.get_record(address);
        let end = address.offset as usize + RECORD_HEADER_BYTES + key.len() + value.len();
        usize::from(address.chunk_index) + 1 == self.chunks.len() && self.chunks.last().map(Vec::len) == Some(end)
    }

    /// Loads the start of each record into the CPU cache. The misses overlap, unlike those of the code that uses them.
    pub fn preload_records(&self, addresses: impl Iterator<Item = Address>) {
        let read_bytes = |Address { chunk_index, offset }| {
            let chunk = &self.chunks[usize::from(chunk_index)];
            chunk[offset as usize] ^ chunk[(offset as usize + CACHE_LINE_BYTES).min(chunk.len() - 1)]
        };
        std::hint::black_box(addresses.fold(0, |sum, address| sum ^ read_bytes(address)));
    }

    /// The key and the value.
    #[inline]
    pub fn get_record(&self, Address { chunk_index, offset }: Address) -> (&[u8], &[u8]) {
        let record = &self.chunks[usize::from(chunk_index)][offset as usize..];
        let (header, body) = record.split_first_chunk().expect("a record starts at the address");
        let lengths = u64::from_le_bytes(*header);
        let (key, rest) = body.split_at(lengths as u32 as usize);
        (key, &rest[..(lengths >> 32) as usize])
    }
}
