//! The errors of requests on open files.

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Client(#[from] pandofs_client::Error),
    #[error("the handle is not open")]
    UnknownHandle,
    /// The kernel repeats the system call once, after a lookup.
    #[error("the node shows another version than the one that was opened")]
    OutdatedNode,
    #[error("the file has no data or hole at or after the offset")]
    NoSuchOffset,
    #[error("the mount has lost its right to the open file; open it again")]
    RetiredNode,
    #[error("the kernel did not adopt the size of the file before the timeout")]
    StaleSize,
    #[error("another mount has changed the size during the write, so the kernel can have zeroed its data; repeat it")]
    ZeroedWrite,
    #[error(
        "a store to a mapping can have been lost beside a truncation, a write, a copy or a direct read of its page; repeat the stores"
    )]
    UncertainStores,
    #[error("the write can be an append at a size that another mount has changed, and would miss the end; repeat it")]
    AmbiguousWrite,
    #[error("the truncation can be the kernel's own after a failed write, and would undo other writes; repeat it")]
    AmbiguousTruncation,
    /// The kernel does not report it, and copies by reads and writes.
    #[error("the range of the copy shares a page with other bytes, whose stores the kernel would discard")]
    UnalignedCopy,
    /// The kernel does not report it, and asks again for the pages that it needs.
    #[error("the read-ahead keeps pages locked for which another call waits")]
    RefusedReadAhead,
}
