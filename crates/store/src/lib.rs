//! Sharded transactions, snapshot reads and causal replication between sites.
//!
//! The store holds opaque rows and ships opaque operations; an [`Application`] gives them meaning.
//!
//! | Module | Job |
//! |---|---|
//! | `shard` | What each replica applies, and what its leader adds |
//! | `transaction` | Locks, parallel commit and exactly-once retries within a site |
//! | `read` | Point reads, snapshots and read leases |
//! | `history` | Reads as of an earlier timestamp, and the retention of their rows |
//! | `replication` | Streams between sites; lag and stability; added and lost sites |
//! | `merge` | Site-wide jobs, which apply remote operations |
//! | `flow_control` | The division of a site's capacity between local calls and merges |
//! | `attachment` | The file data that operations refer to |

mod application;
mod attachment;
mod error;
mod flow_control;
mod history;
mod merge;
mod options;
mod read;
mod replication;
mod shard;
mod store;
mod transaction;

pub use application::{Application, JobKind, JobWorker};
pub use attachment::{
    Attachment, AttachmentData, Attachments, Damage, FetchError, NamedPredecessor, NeededVersion, ShardEpoch, Subject,
    SubjectNeeds, SupersededAttachment, UnmergedOperations, find_attachment_epoch,
};
pub use error::StoreError;
pub use history::catalog::{SnapshotEvent, assign_distinct_names};
pub use history::{
    HORIZON_DELAY, LaterValues, RetainedHistory, RetentionOwner, RowsAsOf, SiteHistory, create_retention_write,
    decode_retention_row, get_retention_range,
};
pub use merge::cut_origins::CutOrigin;
pub use merge::job::{JobAborted, JobCommit, JobStep};
pub use merge::plan::{ComputePool, RemoteOperations};
pub use merge::speculation::Speculation;
pub use options::StoreOptions;
pub use pandofs_storage::RowState;
pub use pandofs_types::{LeaseKey, LeasePoll, LeaseWriter, LockId, LockMode, RequestId, SessionId, VersionVector};
pub use read::Reads;
pub use read::lease::{Author, GrantPolicy, PendingChange};
pub use read::snapshot::{SiteSnapshot, SnapshotError, SnapshotHandle, SnapshotId};
pub use read::view::ReadView;
pub use replication::import;
pub use replication::stability::{MAX_GENERATION_COUNT, StableTimestamps};
pub use replication::verification::{accept_history, wait_for_verification};
pub use shard::Shards;
pub use shard::replica::AppliedCommit;
pub use shard::rows::{FIRST_RESERVED_TAG, SITE_LOCAL_TAG};
pub use shard::write::{Write, WriteBatch};
pub use store::Store;
pub use transaction::TransactionManager;
pub use transaction::body::{Interrupt, Row, Transaction};
pub use transaction::lock_set::LockSet;
pub use transaction::pending::{PendingValueUnknown, PendingValues};
pub use transaction::release_log::ReleasedLocks;
pub use transaction::shard_transaction::ShardTransaction;
