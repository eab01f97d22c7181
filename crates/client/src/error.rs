//! The errors of client calls.

use pandofs_chunks::ChunkError;
use pandofs_transport::ShardId;

use crate::NamespaceError;

/// A namespace call that fails had no effect, unless the error is [`Error::OutcomeUnknown`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Namespace(#[from] NamespaceError),
    #[error(transparent)]
    Content(#[from] ChunkError),
    #[error("{shard} has no reachable leader; the call had no effect")]
    Unavailable { shard: ShardId },
    #[error("{shard} did not reply before the timeout; the call may have taken effect, or may do so later")]
    OutcomeUnknown { shard: ShardId },
    #[error(
        "other clients or chunk collections blocked or overtook the call until the timeout; the call had no effect"
    )]
    Contended,
    #[error(
        "the handle needs another version than the one that another handle of this client is using; the call had no effect"
    )]
    OtherVersionInUse,
    #[error("another client has taken over the file before this one had saved its edits; open the file again")]
    Fenced,
    #[error("the call was cancelled, and had no effect")]
    Cancelled,
    #[error("another owner holds a conflicting lock")]
    Locked,
    #[error("the node rejected the request: it is malformed, too large, or not allowed for this certificate")]
    Rejected,
    #[error("the node's reply does not match the request")]
    UnexpectedReply,
    #[error("the file was not opened for this kind of access")]
    WrongAccessMode,
}

impl Error {
    pub(crate) fn is_outage(self) -> bool {
        matches!(self, Self::Unavailable { .. } | Self::OutcomeUnknown { .. })
    }

    /// Whether a repetition can succeed without any action of a user, and without another site.
    pub(crate) fn is_transient(self) -> bool {
        self.is_outage() || matches!(self, Self::Contended | Self::Content(ChunkError::NoQuorum))
    }

    pub(crate) fn is_lack_of_space(self) -> bool {
        matches!(self, Self::Content(ChunkError::NoSpace) | Self::Namespace(NamespaceError::MetadataDiskFull))
    }

    /// Whether an inode, or a directory on the way to it, does not exist.
    pub fn is_not_found(self) -> bool {
        matches!(self, Self::Namespace(NamespaceError::NotFound | NamespaceError::StaleInode))
    }
}

/// Extracts the payload of the expected `Reply` variant.
#[macro_export]
macro_rules! expect_reply {
    ($reply:expr, Done) => {
        match $reply {
            pandofs_protocol::Reply::Done => Ok(()),
            _ => Err($crate::Error::UnexpectedReply),
        }
    };
    ($reply:expr, $variant:ident) => {
        match $reply {
            pandofs_protocol::Reply::$variant(payload) => Ok(payload),
            _ => Err($crate::Error::UnexpectedReply),
        }
    };
}
pub(crate) use expect_reply;
