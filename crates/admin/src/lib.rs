//! Procedures that span many files, built on the client library: the recovery after a site's loss, and clones.

mod admin_client;
mod clone;
mod recovery;

pub use admin_client::AdminClient;
pub use clone::{CloneFailure, CloneReport};
pub use recovery::{EarlierVersion, IncompleteFile, LostAndFound, LostFile, RecoveryError, recover_lost_files};
