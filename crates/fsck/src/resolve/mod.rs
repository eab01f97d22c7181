//! A second implementation of the merge rules, which computes the whole tree from the records in one pass.

mod access;
mod directories;
mod files;
mod names;
mod unions;

pub use access::resolve_access;
pub use directories::resolve_directories;
pub use files::resolve_file;
pub use names::assign_names;
use pandofs_crdt::{FileKind, Inode, LinkId, Location, Timestamp};
use pandofs_transport::ShardId;

use crate::tables::{Entry, hash_claim};

/// The name that a record asks for.
pub struct Claim {
    /// Has the literal name until names are assigned.
    entry: Entry,
    link_id: LinkId,
    timestamp: Timestamp,
    is_revived: bool,
    /// For a conflict copy, the file that holds its version.
    copy_of: Option<Inode>,
}

impl Claim {
    fn new(
        (inode, link_id): (Inode, LinkId),
        kind: FileKind,
        Location { parent, name }: &Location,
        timestamp: Timestamp,
        is_revived: bool,
        copy_of: Option<Inode>,
    ) -> Self {
        let claim_hash = hash_claim(name, link_id, timestamp, is_revived, copy_of, None);
        let (parent, name) = (*parent, name[..].into());
        let entry = Entry { parent, name, inode, kind, claim_hash, is_contested: false, shard: ShardId::TOPOLOGY };
        Self { entry, link_id, timestamp, is_revived, copy_of }
    }
}
