//! The classification of answers.

use std::sync::LazyLock;

use nix::unistd::{getegid, geteuid};
use pandofs_client::{Attributes, ChunkError, Credentials, Error, FileKind, Inode};

/// An unprivileged user, so that nodes check permissions. Only root can call a mount as someone else.
pub static USER: LazyLock<Credentials> = LazyLock::new(|| {
    let (uid, gid) = if geteuid().is_root() { (1000, 1000) } else { (geteuid().as_raw(), getegid().as_raw()) };
    Credentials::new(uid, gid, Vec::new())
});
pub const FILE_MODE: u16 = 0o644;
pub const DIRECTORY_MODE: u16 = 0o755;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Success {
    Mutation,
    Read,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The call lost a race that the workload staged between two sites.
    Raced,
    /// The site had no quorum. The call had no effect.
    Refused,
    /// The call may take effect at any time, so its object is not used again.
    Unknown,
    /// The call was not made, because the worker held no suitable object or the run ended first.
    Skipped,
    /// No correct file system gives this answer.
    Wrong(String),
}

pub type Outcome = Result<Success, Failure>;

/// Returns [`Failure::Wrong`] with a formatted message unless the condition holds.
macro_rules! ensure_answer {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::outcome::Failure::Wrong(format!($($message)+)));
        }
    };
}
pub(crate) use ensure_answer;

/// For a call that no other call races.
impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::Unavailable { .. } | Error::Content(ChunkError::Unavailable | ChunkError::NoQuorum) => Self::Refused,
            Error::OutcomeUnknown { .. } => Self::Unknown,
            _ => Self::Wrong(format!("unexpected error: {error}")),
        }
    }
}

impl Failure {
    /// Names the call in the message of a wrong answer.
    pub fn add_context(self, describe_call: impl FnOnce() -> String) -> Self {
        match self {
            Self::Wrong(message) => Self::Wrong(format!("{}: {message}", describe_call())),
            other => other,
        }
    }
}

/// The attributes that an answer must have. `None` accepts any value.
#[derive(Clone, Copy, Debug)]
pub struct ExpectedAttributes {
    pub inode: Option<Inode>,
    pub kind: FileKind,
    pub mode: Option<u16>,
    pub size: Option<u64>,
    pub link_count: Option<u32>,
}

impl ExpectedAttributes {
    pub const NEW_DIRECTORY: Self =
        Self { inode: None, kind: FileKind::Directory, mode: Some(DIRECTORY_MODE), size: None, link_count: Some(2) };

    pub fn for_new_file(size: usize) -> Self {
        let size = Some(size as u64);
        Self { inode: None, kind: FileKind::Regular, mode: Some(FILE_MODE), size, link_count: Some(1) }
    }

    pub fn check(&self, actual: &Attributes) -> Result<(), Failure> {
        let is_match = self.inode.is_none_or(|inode| inode == actual.inode)
            && self.kind == actual.kind
            && self.mode.is_none_or(|mode| mode == actual.mode)
            && self.size.is_none_or(|size| size == actual.size)
            && self.link_count.is_none_or(|link_count| link_count == actual.link_count)
            && (actual.uid, actual.gid) == (USER.uid, USER.gid);
        ensure_answer!(is_match, "got {actual:?}, expected {self:?}");
        Ok(())
    }
}
