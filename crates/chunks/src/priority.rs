//! The order in which chunks cross a link between sites.

use serde::{Deserialize, Serialize};

use crate::chunk::{ChunkId, MAX_CHUNK_BYTES};

/// While bytes of one priority wait, the later ones get only a small share of a link. Within a priority, older requests go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// A reader waits for a short chunk, so it is probably about to finish.
    ShortRead,
    Read,
    SmallFile,
    /// Read-ahead, and the chunks that a local write keeps of its base.
    Prefetch,
    MediumFile,
    LargeFile,
    HugeFile,
    DeletedFile,
}

impl Priority {
    /// For a version that adds `added_bytes` to what the receiving site holds.
    pub fn for_version(added_bytes: u64) -> Self {
        match added_bytes.div_ceil(1 << 20) {
            ..=1 => Self::SmallFile,
            2..=64 => Self::MediumFile,
            65..=4096 => Self::LargeFile,
            _ => Self::HugeFile,
        }
    }

    pub(crate) fn for_read(chunk: &ChunkId) -> Self {
        if chunk.get_length() <= MAX_CHUNK_BYTES / 2 { Self::ShortRead } else { Self::Read }
    }
}
