//! Finds earlier content for files whose data has not arrived, and restores it after the loss of their site.
//!
//! The [`loader`] reads what the sites have retained. The [`planner`] decides from that alone, and the other modules apply its
//! decisions.

mod delegation;
mod incomplete_files;
mod loader;
mod lost_and_found;
mod lost_files;
mod planner;
mod retention;

pub use incomplete_files::{EarlierVersion, IncompleteFile};
pub use lost_and_found::LostAndFound;
pub use lost_files::{LostFile, RecoveryError, recover_lost_files};

const FILE_CONCURRENCY: usize = 32;
