//! The errors of file data operations.

use serde::{Deserialize, Serialize};

use crate::MAX_FILE_BYTES;

/// The discriminants are part of the wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ChunkError {
    #[error("the manifest or one of its pages is malformed")]
    MalformedManifest,
    #[error("the manifest has format version {0}, which this build does not support")]
    UnsupportedVersion(u8),
    #[error("the file would exceed {MAX_FILE_BYTES} bytes")]
    FileTooLarge,
    #[error("fewer than two replicas of a chunk are writable")]
    NoQuorum,
    #[error("the disks of a chunk's replicas are full")]
    NoSpace,
    #[error("no reachable node holds a chunk")]
    Unavailable,
}
