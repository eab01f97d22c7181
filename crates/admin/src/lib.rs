//! Procedures that span many files, built on the client library: the recovery after a site's loss, snapshots, and clones.

mod admin_client;
mod clone;
mod recovery;
mod snapshots;

pub use admin_client::AdminClient;
pub use clone::{CloneFailure, CloneReport};
pub use recovery::{EarlierVersion, IncompleteFile, LostAndFound, LostFile, RecoveryError, recover_lost_files};
pub use snapshots::{ChangeKind, CopyReport, SnapshotContent, SnapshotFile, TreeChange, TreeFile};
