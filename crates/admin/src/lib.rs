//! Procedures that span many files, built on the client library: the recovery after a site's loss.

mod admin_client;
mod displacements;
mod fallback;
mod incomplete_files;
mod lost_and_found;
mod lost_files;
mod occupants;
mod overwrite;
mod replacement;
mod unfinished_rewrites;

pub use admin_client::AdminClient;
pub use incomplete_files::{EarlierVersion, IncompleteFile};
pub use lost_files::{LostFile, RecoveryError, recover_lost_files};
