//! Open files, with close-to-open consistency.
//!
//! The handles of a client that show the same bytes share a *buffer*: a base version, and the edits made since. A buffer
//! accepts edits only while it has the file's *delegation*, which one buffer of a site has at a time. A *commit* makes the
//! edits a new version, and succeeds only if it names the current epoch of the delegation.
//!
//! The code relies on five invariants:
//!
//! 1. Each edit is accepted under a delegation that cannot have ended, and is never dropped silently.
//! 2. An accepted edit needs no other site to be committed, because the chunks that it keeps are fetched first.
//! 3. A delegation ends only by a log entry. Timeouts choose when, and epochs decide which commits succeed.
//! 4. The pages of a [`PageCache`] are dropped before another version is shown.
//! 5. A buffer is in the client's table for as long as it exists, so recalls and the write order reach each one.
//!
//! `state` has the decisions on one buffer, and does no I/O. The other modules drive it.

mod acquisition;
mod attached_caches;
mod attributes;
mod buffer;
mod close;
mod conflict_copies;
mod deferred_releases;
mod dropped_opens;
mod edit;
mod fencing;
mod file;
mod jobs;
mod kept_edits;
mod location;
mod lock_calls;
mod lock_guards;
mod lock_set;
mod lock_table;
mod lock_waits;
mod locks;
mod lost_lock_mappings;
mod node_clock;
mod open;
mod order_scope;
mod outdated_handles;
mod overwritten_versions;
mod page_cache;
mod quota;
mod read;
mod recalls;
mod revivals;
mod running_appends;
mod session;
mod shared_file;
mod state;
mod table;
mod timeouts;
mod transaction;
pub(crate) mod version_changes;
mod versions;
mod write_order;

pub use self::edit::Edit;
pub use self::file::File;
pub use self::jobs::{AncestorLookup, MappingLookup, SessionFileLookup};
pub(crate) use self::lock_guards::LockGuard;
pub(crate) use self::node_clock::CallLease;
pub use self::open::OpenOptions;
pub use self::order_scope::SessionLookup;
pub use self::page_cache::{InodeLock, PageCache, WHOLE_FILE};
pub use self::shared_file::SharedFile;
pub use self::state::{APPEND, Level};
pub(crate) use self::table::OpenFiles;
pub use self::timeouts::ClientTimeouts;
pub(crate) use self::write_order::Barrier;
