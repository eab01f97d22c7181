//! The errors of calls.

use serde::{Deserialize, Serialize};

use crate::PROTOCOL_VERSION;
use crate::limits::{
    MAX_DIRECTORY_DEPTH, MAX_LINK_COUNT, MAX_LOCKS_PER_FILE, MAX_LOCKS_PER_HOLDER, MAX_XATTR_TOTAL_BYTES,
};

/// The call had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("the node does not support the request's protocol version; this build has version {PROTOCOL_VERSION}")]
    UnsupportedVersion,
    #[error("no such file or directory")]
    NotFound,
    #[error("the inode is deleted or has never existed")]
    StaleInode,
    #[error("the name exists")]
    AlreadyExists,
    #[error("not a directory")]
    NotDirectory,
    #[error("is a directory")]
    IsDirectory,
    #[error("the directory is not empty")]
    NotEmpty,
    #[error("permission denied")]
    AccessDenied,
    #[error("operation not permitted")]
    NotPermitted,
    #[error("the name or symlink target is too long")]
    NameTooLong,
    #[error("the name is empty, is `.` or `..`, or contains `/` or NUL")]
    InvalidName,
    #[error("the target is inside the directory that is being moved")]
    MoveIntoDescendant,
    #[error("an argument is out of range, or does not apply to this type of file")]
    InvalidArgument,
    #[error("the manifest is malformed")]
    InvalidManifest,
    #[error(
        "the manifest's chunks may have been collected or be on former nodes; they must be stored under {required:?}"
    )]
    OutdatedChunks { required: pandofs_chunks::ChunkEpochs },
    #[error("the deleted file has already been brought back")]
    AlreadyRevived,
    #[error("the request was sent to a shard that does not serve it")]
    WrongShard,
    #[error("the file already has {MAX_LINK_COUNT} links")]
    TooManyLinks,
    #[error("no such extended attribute")]
    NoXattr,
    #[error("the name of the extended attribute is empty or too long")]
    InvalidXattrName,
    #[error("the value of the extended attribute is too large")]
    XattrTooLarge,
    #[error("the extended attributes of the inode would exceed {MAX_XATTR_TOTAL_BYTES} bytes")]
    XattrSpaceExhausted,
    #[error("the namespace of the extended attribute is not supported")]
    NotSupported,
    #[error("the shard has no inode numbers left")]
    InodesExhausted,
    #[error("the metadata disks of the site are full; only deletions are accepted")]
    MetadataDiskFull,
    #[error("the directory entries disagree with the records; run `pandofs fsck`")]
    Inconsistent,
    #[error("this site is retired or was restored from an old backup, and is read-only; see `pandofs status`")]
    SiteRefused,
    /// An earlier attempt of the request can have had an effect.
    #[error("the request started so long ago that its outcome is no longer recorded")]
    RequestExpired,
    #[error(
        "the file would have more than {MAX_LOCKS_PER_HOLDER} locked ranges of one client, or {MAX_LOCKS_PER_FILE} in all"
    )]
    TooManyLocks,
    #[error("the client has lost its locks on the file, and the writes made under them; open the file again")]
    LocksLost,
    #[error("the directory would be more than {MAX_DIRECTORY_DEPTH} levels below the root")]
    TooDeep,
    #[error("the file has changed, or is open for writing")]
    FileChanged,
    /// The client repeats the call with `successor`, so applications do not see this.
    #[error("the directory is deleted, but other members of its union remain")]
    MemberRemoved { member: crate::Inode, successor: crate::Inode },
    #[error("the client that has mapped the file has not yet saved its stores; repeat the call")]
    FlushPending,
    #[error("the site was restored from a backup, and the inode number of the handle now belongs to another file")]
    InodeReused,
    #[error("the file or directory is part of a tag, which is immutable")]
    Immutable,
    #[error("the user has reached the limit of manual snapshots; `pandofs snapshot delete` deletes one")]
    TooManySnapshots,
    #[error("the source and the target are in different filesets")]
    CrossesFilesets,
    #[error("a quota of the fileset would be exceeded; see `pandofs usage`")]
    QuotaExceeded,
    #[error("this site is not the writer of the fileset; see `pandofs usage`")]
    NotWriter,
    #[error("another command has changed the writer of the fileset")]
    WriterChanged,
    /// The client confirms its locks and repeats the call, so applications do not see this.
    #[error("the call is not valid at the node's wall time of {node_time} ns")]
    OutsideValidity { node_time: u64 },
}

impl Error {
    pub fn to_errno(self) -> i32 {
        match self {
            Self::NotFound | Self::MemberRemoved { .. } => libc::ENOENT,
            Self::StaleInode => libc::ESTALE,
            Self::AlreadyExists => libc::EEXIST,
            Self::NotDirectory => libc::ENOTDIR,
            Self::IsDirectory => libc::EISDIR,
            Self::NotEmpty => libc::ENOTEMPTY,
            Self::AccessDenied => libc::EACCES,
            Self::NotPermitted => libc::EPERM,
            Self::NameTooLong | Self::TooDeep => libc::ENAMETOOLONG,
            Self::InvalidName | Self::MoveIntoDescendant | Self::InvalidArgument => libc::EINVAL,
            Self::UnsupportedVersion | Self::InvalidManifest | Self::WrongShard | Self::Inconsistent => libc::EIO,
            Self::OutdatedChunks { .. } | Self::AlreadyRevived | Self::InodeReused => libc::EIO,
            Self::SiteRefused | Self::Immutable | Self::NotWriter => libc::EROFS,
            Self::RequestExpired => libc::ETIMEDOUT,
            Self::LocksLost | Self::FlushPending | Self::OutsideValidity { .. } => libc::EIO,
            Self::FileChanged | Self::WriterChanged => libc::EBUSY,
            Self::TooManyLocks => libc::ENOLCK,
            Self::TooManyLinks => libc::EMLINK,
            Self::CrossesFilesets => libc::EXDEV,
            Self::TooManySnapshots | Self::QuotaExceeded => libc::EDQUOT,
            Self::NoXattr => libc::ENODATA,
            Self::InvalidXattrName => libc::ERANGE,
            Self::XattrTooLarge => libc::E2BIG,
            Self::XattrSpaceExhausted | Self::InodesExhausted | Self::MetadataDiskFull => libc::ENOSPC,
            Self::NotSupported => libc::EOPNOTSUPP,
        }
    }
}
