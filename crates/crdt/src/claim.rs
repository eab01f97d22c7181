//! Claims: the names that records ask for, before clashes are resolved.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::{Inode, LinkId, Location, Timestamp};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FileKind {
    #[default]
    Regular,
    Directory,
    Symlink,
    Fifo,
    Socket,
    BlockDevice,
    CharacterDevice,
}

/// A request for a name by a directory, a link or a conflict copy. A write that causes no conflict changes no claim.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub inode: Inode,
    pub link_id: LinkId,
    pub kind: FileKind,
    /// The literal name. For a conflict copy, that of one link of its file.
    pub location: Location,
    /// The timestamp of the placement, or of a conflict copy's version.
    pub timestamp: Timestamp,
    /// The object was deleted, and is visible because of a concurrent change.
    pub is_revived: bool,
    /// For a conflict copy, which has no record of its own: the file that holds its version.
    pub copy_of: Option<Inode>,
    /// For a union, which has one claim with the inode of its representative: its [`handle`](crate::Union::handle).
    pub handle: Option<Inode>,
}

impl Claim {
    /// The inode by which the clients of this site refer to the object.
    pub fn get_handle(&self) -> Inode {
        self.handle.unwrap_or(self.inode)
    }

    /// The inode in the conflict suffix, if the claim gets one.
    pub(crate) fn get_suffix_inode(&self) -> Inode {
        self.copy_of.unwrap_or(self.inode)
    }

    /// Whether the claim gets a suffix even if its name is free. A write to a free name must not reach the backup of a replaced file.
    pub(crate) fn needs_suffix(&self) -> bool {
        self.copy_of.is_some() || self.is_replacement()
    }

    pub(crate) fn is_replacement(&self) -> bool {
        self.timestamp.sequence == Timestamp::REPLACEMENT_SEQUENCE
    }

    pub fn is_directory(&self) -> bool {
        self.kind == FileKind::Directory
    }

    /// The lowest keeps the name: directories (live, then oldest), then links (newest), then copies (newest).
    pub(crate) fn get_priority(&self) -> impl Ord + use<> {
        let Timestamp { time, origin, sequence } = self.timestamp;
        let directory_priority = self.is_directory().then_some((self.is_revived, self.timestamp));
        let file_priority = (self.copy_of.is_some(), Reverse(time), origin, Reverse(sequence));
        (!self.is_directory(), directory_priority, file_priority, self.inode, self.link_id)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClaimChange {
    Remove(Claim),
    Add(Claim),
}

impl ClaimChange {
    pub fn get_claim(&self) -> &Claim {
        match self {
            Self::Remove(claim) | Self::Add(claim) => claim,
        }
    }
}

/// Appends to `changes` the difference between the claims of one record `before` and `after` a batch of operations.
pub fn diff_claims(mut before: Vec<Claim>, mut after: Vec<Claim>, changes: &mut Vec<ClaimChange>) {
    let get_identity = |claim: &Claim| (claim.inode, claim.link_id);
    before.sort_unstable_by_key(get_identity);
    after.sort_unstable_by_key(get_identity);
    let mut after = after.into_iter().peekable();
    for claim in before {
        while let Some(added) = after.next_if(|other| get_identity(other) < get_identity(&claim)) {
            changes.push(ClaimChange::Add(added));
        }
        if after.next_if_eq(&claim).is_none() {
            changes.push(ClaimChange::Remove(claim));
        }
    }
    changes.extend(after.map(ClaimChange::Add));
}
