//! Procedures that span many files, built on the client library: the recovery after a site's loss, snapshots, clones, tags,
//! and the handover of a fileset.

mod admin_client;
mod recovery;
mod snapshots;
mod writer;

pub use admin_client::AdminClient;
pub use recovery::{EarlierVersion, IncompleteFile, LostAndFound, LostFile, RecoveryError, recover_lost_files};
pub use snapshots::{
    ChangeKind, CopyReport, CopySource, CopyTarget, ExistingNames, PathIndex, SnapshotContent, SnapshotFile, Tag,
    TagError, TagRecord, TreeChange, TreeDiff, TreeFile, is_valid_tag_name,
};
pub use writer::{PolicyError, WriterChange};
