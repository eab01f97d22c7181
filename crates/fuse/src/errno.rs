//! The conversion of client errors to error numbers.

use std::fmt::Display;

use fuser::Errno;
use pandofs_client::{ChunkError, Error, Inode};
use pandofs_vfs::Error as VfsError;

tokio::task_local! {
    /// The name of the request that this task serves, and its inode. For a request on a name, that is the parent.
    pub(crate) static CURRENT_OPERATION: (&'static str, Inode);
}

/// The error of a request.
pub(crate) struct Failure(pub Errno);

impl From<Errno> for Failure {
    fn from(errno: Errno) -> Self {
        Self(errno)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let errno = match error {
            Error::Namespace(error) => Errno::from_i32(error.to_errno()),
            Error::Content(ChunkError::FileTooLarge) => Errno::EFBIG,
            Error::Content(ChunkError::NoSpace) => Errno::ENOSPC,
            Error::Cancelled => Errno::EINTR,
            Error::Locked => Errno::EAGAIN,
            Error::OtherVersionInUse => Errno::ESTALE,
            Error::WrongAccessMode => Errno::EBADF,
            Error::OutcomeUnknown { .. } => Errno::ETIMEDOUT,
            Error::Content(_)
            | Error::Unavailable { .. }
            | Error::Contended
            | Error::Fenced
            | Error::Rejected
            | Error::UnexpectedReply => Errno::EIO,
        };
        Self::new(errno, error)
    }
}

impl From<VfsError> for Failure {
    fn from(error: VfsError) -> Self {
        let errno = match error {
            VfsError::Client(error) => return error.into(),
            VfsError::UnknownHandle => Errno::EBADF,
            VfsError::OutdatedNode => Errno::ESTALE,
            VfsError::RefusedReadAhead => return Errno::EIO.into(),
            VfsError::AmbiguousWrite | VfsError::AmbiguousTruncation => Errno::EINTR,
            // After `ENOSYS`, the kernel would send no further copy.
            VfsError::UnalignedCopy => Errno::EOPNOTSUPP,
            VfsError::NoSuchOffset => Errno::ENXIO,
            VfsError::RetiredNode | VfsError::StaleSize | VfsError::ZeroedWrite | VfsError::UncertainStores => {
                Errno::EIO
            }
        };
        Self::new(errno, error)
    }
}

impl Failure {
    /// Logs `error` if `errno` does not tell the application the cause.
    fn new(errno: Errno, error: impl Display) -> Self {
        if [Errno::EIO, Errno::ETIMEDOUT, Errno::EROFS].contains(&errno) {
            let (operation, inode) = CURRENT_OPERATION.try_with(|&(name, inode)| (name, inode.0)).ok().unzip();
            tracing::warn!(operation, inode, %error, "a request failed");
        }
        Self(errno)
    }
}
