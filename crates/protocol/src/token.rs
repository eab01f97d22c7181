//! Proofs that a client has reached an inode by a permitted path.
//!
//! Inode numbers can be guessed, so a node serves a client whose root is squashed only with a token for each inode that
//! the call names. It sends a token with each inode that a lookup or a creation returns. A token stays valid if an ancestor
//! is moved or made private, as a descriptor or a working directory does.

use serde::{Deserialize, Serialize};

use crate::{
    AccessMask, Acquire, Call, CommitFiles, CommitTarget, Create, CreateFiles, FilesetCall, Inode, ListDirectory,
    LockWait, Rename, SetLocks,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InodeToken {
    pub access: HandleAccess,
    /// A message authentication code of the inode number and `access`, under a secret of the site's nodes.
    pub code: u128,
}

/// The most for which a client can have opened an inode. An open for writing reveals the content too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HandleAccess {
    None,
    Read,
    Write,
}

impl From<AccessMask> for HandleAccess {
    fn from(mask: AccessMask) -> Self {
        match mask {
            AccessMask::NONE => Self::None,
            _ if mask.0 & AccessMask::WRITE.0 == 0 => Self::Read,
            _ => Self::Write,
        }
    }
}

impl Call {
    /// The inodes that need a token, in the order of [`Request::tokens`](crate::Request::tokens).
    pub fn list_protected_inodes(&self) -> Vec<Inode> {
        let mut inodes = match self {
            Self::Lookup { parent: inode, .. }
            | Self::LeaseNames { parent: inode, .. }
            | Self::Create(Create { parent: inode, .. })
            | Self::CreateFiles(CreateFiles { parent: inode, .. })
            | Self::MakeDirectory { parent: inode, .. }
            | Self::Fileset(
                FilesetCall::Create { parent: inode, .. }
                | FilesetCall::GetPolicy { inode }
                | FilesetCall::GetSizeLimit { inode },
            )
            | Self::Unlink { parent: inode, .. }
            | Self::UnlinkUnchanged { parent: inode, .. }
            | Self::RemoveDirectory { parent: inode, .. }
            | Self::GetAttributes { inode, .. }
            | Self::GetCommittedAttributes { inode }
            | Self::CheckAccess { inode, .. }
            | Self::Open { inode, .. }
            | Self::LocateFile { inode, .. }
            | Self::LocateCopyOwner { inode }
            | Self::CheckHandles { inode }
            | Self::SetAttributes { inode, .. }
            | Self::ChangeRemovedDirectory { inode, .. }
            | Self::GetXattr { inode, .. }
            | Self::ListXattrs { inode }
            | Self::SetXattr { inode, .. }
            | Self::RemoveXattr { inode, .. }
            | Self::SetLocks(SetLocks { inode, .. })
            | Self::TestLock { inode, .. }
            | Self::RenewLocks { inode, .. }
            | Self::ListDirectory(ListDirectory { directory: inode, .. })
            | Self::LeasePartition { directory: inode, .. }
            | Self::GetPath { directory: inode }
            | Self::Snapshot(crate::SnapshotCall::Enter { directory: inode, .. })
            | Self::Snapshot(crate::SnapshotCall::GetAccessHistory { directory: inode, .. })
            | Self::GuessPath { directory: inode }
            | Self::GetParent { directory: inode }
            | Self::ListConflicts { directory: inode, .. } => vec![*inode],
            Self::Acquire(Acquire { file, .. }) | Self::WaitForLock(LockWait { file, .. }) => vec![file.inode],
            // The epoch suffices for a return.
            Self::CommitFiles(CommitFiles { files, .. }) => {
                let mut inodes = Vec::new();
                for commit in files {
                    let Some(version) = &commit.version else { continue };
                    inodes.push(commit.file.inode);
                    if let CommitTarget::Revival(Some(purged)) = &version.target {
                        inodes.extend(purged.location.iter().map(|location| location.parent).chain(purged.copy_of));
                    }
                }
                inodes
            }
            Self::ReplaceEntry(replacement) => match replacement.entry {
                crate::NewEntry::Link(inode) => vec![inode, replacement.parent],
                _ => vec![replacement.parent],
            },
            Self::Link { inode, parent, .. } => vec![*inode, *parent],
            Self::Rename(Rename { source_parent, target_parent, .. }) => vec![*source_parent, *target_parent],
            Self::RequestToken { .. }
            | Self::ReadFiles { .. }
            | Self::Restore(_)
            | Self::ReadHistory { .. }
            | Self::ListPendingFiles { .. }
            | Self::GetStatistics { .. }
            | Self::PollLease { .. }
            | Self::PollFiles(_)
            | Self::ListBlockingHolders { .. }
            | Self::Snapshot(_)
            | Self::Fileset(_)
            | Self::GetPlacementStamps { .. }
            | Self::RenewHandles(_)
            | Self::RenewWriters(..)
            | Self::Timed { .. }
            | Self::Peer { .. } => Vec::new(),
        };
        inodes.retain(|&inode| inode != Inode::ROOT);
        inodes
    }
}
