//! The stored format of manifests and pages.
//!
//! The empty file is the empty byte string. Anything else starts with the format version and a kind byte:
//!
//! | Kind | Rest |
//! |---|---|
//! | 0, inline manifest | the file's bytes |
//! | 1, tree manifest | the file's size and the root's entries |
//! | 2, page | its entries; a page is stored as a chunk |
//! | 3, tree manifest with a suffix | as for kind 1, and then the last bytes of the file, which no entry covers |
//!
//! The entries of a root or page are sorted, disjoint and of one height, except that extents can follow the pages of a
//! root. Ranges that no extent covers are holes.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_runtime::codec::{decode, encode};
use serde::{Deserialize, Serialize};

use crate::ChunkError;
use crate::chunk::ChunkId;

/// The largest file size.
pub const MAX_FILE_BYTES: u64 = i64::MAX as u64;
/// The largest file that a manifest holds itself.
pub const MAX_INLINE_BYTES: usize = 4096;
/// The largest encoded manifest.
pub const MAX_MANIFEST_BYTES: usize = HEADER_BYTES + MAX_INLINE_BYTES;

/// The most bytes at the end of a larger file that its manifest holds itself.
pub(crate) const MAX_SUFFIX_BYTES: usize = MAX_INLINE_BYTES / 4;
/// An encoded entry has at most 64 bytes, so a root and a suffix fit [`MAX_MANIFEST_BYTES`].
pub(crate) const MAX_ROOT_ENTRY_COUNT: usize = 32;
pub(crate) const MAX_PAGE_ENTRY_COUNT: usize = 256;
/// Bounds recursion on untrusted trees.
pub(crate) const MAX_HEIGHT: u8 = 32;

const FORMAT_VERSION: u8 = 1;
const HEADER_BYTES: usize = 2;
const KIND_INLINE: u8 = 0;
const KIND_TREE: u8 = 1;
const KIND_PAGE: u8 = 2;
const KIND_SUFFIXED_TREE: u8 = 3;

/// Describes the file's bytes from `start` up to `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub start: u64,
    pub end: u64,
    pub chunk: ChunkId,
    pub kind: EntryKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum EntryKind {
    /// The chunk holds the bytes, from `chunk_offset` on. The height of an extent is 0.
    Extent { chunk_offset: u32 },
    /// The chunk is a page of entries of `height - 1`.
    Page { height: u8, allocated_bytes: u64 },
}

impl Entry {
    pub fn create_extent(start: u64, chunk: ChunkId, chunk_range: Range<usize>) -> Self {
        let kind = EntryKind::Extent { chunk_offset: chunk_range.start as u32 };
        Self { start, end: start + chunk_range.len() as u64, chunk, kind }
    }

    /// The entry that refers to the page `chunk`, which holds the non-empty `entries`.
    pub fn create_parent(chunk: ChunkId, entries: &[Entry]) -> Self {
        let (first, last) = (entries[0], entries[entries.len() - 1]);
        let kind = EntryKind::Page { height: first.get_height() + 1, allocated_bytes: sum_allocated_bytes(entries) };
        Self { start: first.start, end: last.end, chunk, kind }
    }

    pub fn get_height(&self) -> u8 {
        match self.kind {
            EntryKind::Extent { .. } => 0,
            EntryKind::Page { height, .. } => height,
        }
    }

    /// The bytes of its chunk that an extent refers to.
    pub fn get_chunk_range(&self) -> Range<usize> {
        let EntryKind::Extent { chunk_offset } = self.kind else { unreachable!("entry is not an extent") };
        chunk_offset as usize..chunk_offset as usize + (self.end - self.start) as usize
    }

    /// The part of an extent within `range`, which overlaps it.
    pub fn clip_extent(&self, range: &Range<u64>) -> Self {
        let (start, end) = (self.start.max(range.start), self.end.min(range.end));
        let chunk_offset = self.get_chunk_range().start + (start - self.start) as usize;
        Self::create_extent(start, self.chunk, chunk_offset..chunk_offset + (end - start) as usize)
    }

    fn get_allocated_bytes(&self) -> u64 {
        match self.kind {
            EntryKind::Extent { .. } => self.end - self.start,
            EntryKind::Page { allocated_bytes, .. } => allocated_bytes,
        }
    }

    fn is_valid(&self) -> bool {
        if self.start >= self.end || self.end > MAX_FILE_BYTES || !self.chunk.is_valid() {
            return false;
        }
        let length = self.end - self.start;
        match self.kind {
            EntryKind::Extent { chunk_offset } => u64::from(chunk_offset) + length <= self.chunk.length.into(),
            EntryKind::Page { height, allocated_bytes } => {
                (1..=MAX_HEIGHT).contains(&height) && allocated_bytes <= length
            }
        }
    }
}

fn sum_allocated_bytes(entries: &[Entry]) -> u64 {
    entries.iter().map(Entry::get_allocated_bytes).sum()
}

fn are_valid_siblings(entries: &[Entry]) -> bool {
    entries.iter().all(Entry::is_valid)
        && entries.is_sorted_by(|left, right| left.end <= right.start && left.get_height() == right.get_height())
}

/// The entries that refer to pages, and the extents that follow them.
pub(crate) fn split_root(root: &[Entry]) -> (&[Entry], &[Entry]) {
    root.split_at(root.iter().take_while(|entry| entry.get_height() > 0).count())
}

fn is_valid_root(root: &[Entry]) -> bool {
    let (pages, tail) = split_root(root);
    are_valid_siblings(pages) && are_valid_siblings(tail) && root.is_sorted_by(|left, right| left.end <= right.start)
}

fn add_header(kind: u8, body: &[u8]) -> Bytes {
    [&[FORMAT_VERSION, kind], body].concat().into()
}

/// The kind byte and the rest.
fn split_header(encoded: &[u8]) -> Result<(u8, &[u8]), ChunkError> {
    match encoded {
        [FORMAT_VERSION, kind, body @ ..] => Ok((*kind, body)),
        [version, ..] if *version > FORMAT_VERSION => Err(ChunkError::UnsupportedVersion(*version)),
        _ => Err(ChunkError::MalformedManifest),
    }
}

pub(crate) fn encode_page(entries: &[Entry]) -> Bytes {
    add_header(KIND_PAGE, &encode(entries))
}

/// The entries of a page whose parent entry has `height`. There is at least one.
pub(crate) fn decode_page(encoded: &[u8], height: u8) -> Result<Vec<Entry>, ChunkError> {
    let (KIND_PAGE, body) = split_header(encoded)? else { return Err(ChunkError::MalformedManifest) };
    let is_valid = |entries: &Vec<Entry>| {
        (1..=MAX_PAGE_ENTRY_COUNT).contains(&entries.len())
            && are_valid_siblings(entries)
            && entries[0].get_height() + 1 == height
    };
    decode(body).ok().filter(is_valid).ok_or(ChunkError::MalformedManifest)
}

/// The immutable description of one version's bytes. Cloning is cheap; the default is the empty file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Manifest {
    encoded: Bytes,
    size: u64,
    /// `None` if the content is inline.
    root: Option<Arc<[Entry]>>,
    /// The number of bytes at the end of the file that are also the end of `encoded`.
    suffix_length: usize,
}

impl Manifest {
    /// Validates `encoded`. Empty bytes are the empty file.
    pub fn decode(encoded: Bytes) -> Result<Self, ChunkError> {
        if encoded.is_empty() {
            return Ok(Self::default());
        }
        match split_header(&encoded)? {
            _ if encoded.len() > MAX_MANIFEST_BYTES => Err(ChunkError::MalformedManifest),
            (KIND_INLINE, content) if !content.is_empty() => {
                Ok(Self { size: content.len() as u64, suffix_length: content.len(), encoded, root: None })
            }
            (kind @ (KIND_TREE | KIND_SUFFIXED_TREE), body) => {
                let tree = match kind {
                    KIND_TREE => decode(body).ok().map(|(size, root)| (size, root, 0)),
                    _ => decode(body).ok().and_then(|(size, root, suffix): (_, _, Vec<u8>)| {
                        (1..=MAX_SUFFIX_BYTES).contains(&suffix.len()).then_some((size, root, suffix.len()))
                    }),
                };
                let is_valid = |(size, root, suffix_length): &(u64, Vec<Entry>, usize)| {
                    (1..=MAX_FILE_BYTES).contains(size)
                        && root.len() <= MAX_ROOT_ENTRY_COUNT
                        && is_valid_root(root)
                        && root.last().map_or(0, |entry| entry.end) + *suffix_length as u64 <= *size
                };
                let (size, root, suffix_length) = tree.filter(is_valid).ok_or(ChunkError::MalformedManifest)?;
                Ok(Self { encoded, size, root: Some(root.into()), suffix_length })
            }
            _ => Err(ChunkError::MalformedManifest),
        }
    }

    /// A manifest that holds `content` itself, or `None` if `content` exceeds [`MAX_INLINE_BYTES`].
    pub fn create_inline(content: &[u8]) -> Option<Self> {
        match content.len() {
            0 => Some(Self::default()),
            size @ ..=MAX_INLINE_BYTES => Some(Self {
                encoded: add_header(KIND_INLINE, content),
                size: size as u64,
                root: None,
                suffix_length: size,
            }),
            _ => None,
        }
    }

    pub(crate) fn create_tree(size: u64, root: Vec<Entry>) -> Self {
        Self {
            encoded: add_header(KIND_TREE, &encode(&(size, &root))),
            size,
            root: Some(root.into()),
            suffix_length: 0,
        }
    }

    /// This tree with another suffix, which is not empty and starts at the same offset.
    pub(crate) fn replace_suffix(&self, suffix: &[u8]) -> Self {
        let size = self.get_suffix().0 + suffix.len() as u64;
        let encoded = add_header(KIND_SUFFIXED_TREE, &encode(&(size, self.get_root(), suffix)));
        Self { encoded, size, root: self.root.clone(), suffix_length: suffix.len() }
    }

    pub fn to_bytes(&self) -> Bytes {
        self.encoded.clone()
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    /// The size without holes.
    pub fn get_allocated_bytes(&self) -> u64 {
        sum_allocated_bytes(self.get_root()) + self.suffix_length as u64
    }

    pub fn has_chunks(&self) -> bool {
        !self.get_root().is_empty()
    }

    /// The whole content, if the manifest holds it.
    pub fn get_inline_content(&self) -> Option<Bytes> {
        self.root.is_none().then(|| self.get_suffix().1)
    }

    /// The offset and the bytes of the end of the file that the manifest holds itself. Those of inline content are all.
    pub(crate) fn get_suffix(&self) -> (u64, Bytes) {
        (self.size - self.suffix_length as u64, self.encoded.slice(self.encoded.len() - self.suffix_length..))
    }

    /// Whether this version keeps bytes of `earlier`. `None` if only their pages could tell.
    pub fn shares_content(&self, earlier: &Self) -> Option<bool> {
        let chunks = match (self.get_inline_content(), earlier.get_inline_content()) {
            (Some(content), Some(prefix)) => return Some(content.starts_with(&prefix)),
            (None, Some(prefix)) => vec![ChunkId::compute(&prefix)],
            _ => earlier.get_root().iter().map(|entry| entry.chunk).collect(),
        };
        let is_shared = self.get_root().iter().any(|entry| chunks.contains(&entry.chunk));
        (is_shared || split_root(self.get_root()).0.is_empty()).then_some(is_shared)
    }

    pub(crate) fn get_root(&self) -> &[Entry] {
        self.root.as_deref().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_extent(start: u64, chunk_range: Range<usize>) -> Entry {
        Entry::create_extent(start, ChunkId::compute(&[7; 100]), chunk_range)
    }

    #[test]
    fn the_largest_root_fits_a_manifest() {
        let create_entry = |index| Entry {
            start: (64 + index) << 56,
            end: (65 + index) << 56,
            chunk: ChunkId { hash: [255; 32], length: 1 << 20 },
            kind: EntryKind::Page { height: MAX_HEIGHT, allocated_bytes: 1 << 56 },
        };
        let root = (0..MAX_ROOT_ENTRY_COUNT as u64).map(create_entry).collect();
        let manifest = Manifest::create_tree(MAX_FILE_BYTES - MAX_SUFFIX_BYTES as u64, root);
        for manifest in [manifest.replace_suffix(&[255; MAX_SUFFIX_BYTES]), manifest] {
            assert_eq!(Manifest::decode(manifest.to_bytes()), Ok(manifest));
        }
    }

    #[test]
    fn a_suffix_keeps_its_encoding_and_overlaps_no_entry() {
        let extent = Entry::create_extent(0, ChunkId { hash: [9; 32], length: 100 }, 0..10);
        let encode_manifest = |size| [&[1, 3, size, 1, 0, 10][..], &[9; 32], &[100, 0, 0, 2, b'a', b'b']].concat();
        assert_eq!(Manifest::create_tree(10, vec![extent]).replace_suffix(b"ab").to_bytes(), encode_manifest(12));
        assert_eq!(Manifest::decode(encode_manifest(12).into()).unwrap().get_suffix(), (10, "ab".into()));
        assert_eq!(Manifest::decode(encode_manifest(11).into()), Err(ChunkError::MalformedManifest));
    }

    #[test]
    fn inconsistent_trees_are_rejected() {
        let page = Entry::create_parent(ChunkId::compute(b"page"), &[create_extent(50, 0..10)]);
        for (size, root) in [
            (5, vec![create_extent(0, 0..10)]),
            (200, vec![create_extent(0, 50..101)]),
            (200, vec![create_extent(0, 0..0)]),
            (200, vec![create_extent(0, 0..10), create_extent(9, 0..10)]),
            (200, vec![create_extent(0, 0..10), page]),
            (200, vec![page, create_extent(59, 0..10)]),
            (u64::MAX, vec![]),
        ] {
            let encoded = Manifest::create_tree(size, root).to_bytes();
            assert_eq!(Manifest::decode(encoded), Err(ChunkError::MalformedManifest));
        }
        assert_eq!(decode_page(&encode_page(&[page]), 1), Err(ChunkError::MalformedManifest));
        assert_eq!(decode_page(&encode_page(&[]), 1), Err(ChunkError::MalformedManifest));
        assert_eq!(Manifest::decode(Bytes::from_static(&[2, 0, 1])), Err(ChunkError::UnsupportedVersion(2)));
    }

    #[test]
    fn a_changed_byte_gives_an_error_or_a_consistent_manifest() {
        let encoded = Manifest::create_tree(300, vec![create_extent(0, 0..10), create_extent(200, 5..90)]).to_bytes();
        for index in 0..encoded.len() {
            for value in 0..=u8::MAX {
                let mut changed = encoded.to_vec();
                changed[index] = value;
                if let Ok(manifest) = Manifest::decode(changed.into()) {
                    assert!(manifest.get_allocated_bytes() <= manifest.get_size());
                }
            }
        }
    }
}
