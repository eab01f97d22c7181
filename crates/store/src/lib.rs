//! Sharded transactions, snapshot reads and causal replication between sites.
//!
//! The store holds opaque rows and ships opaque operations; an [`Application`] gives them meaning.
//!
//! | Concern | Modules |
//! |---|---|
//! | What each replica applies | `command`, `rows`, `replica` |
//! | What a shard's leader adds | `leader`, `transaction_table`, `lock`, `pending`, `participant`, `read`, `snapshot`, `lease` |
//! | Local transactions | `transaction`, `execution`, `session`, `commit` |
//! | Streams between sites | `log`, `stream`, `continuity`, `attachment`, `gossip` |
//! | Site-wide merges | `poll`, `unmerged`, `cut`, `coordinator`, `job`, `pacing`, `time_slice` |
//! | Overload | `backlog`, `admission` |
//! | Lag, garbage collection, lost and added sites | `progress`, `stability`, `retirement`, [`import`] |

mod admission;
mod application;
mod attachment;
mod backlog;
mod command;
mod commit;
mod continuity;
mod coordinator;
mod cut;
mod execution;
mod gossip;
pub mod import;
mod job;
mod leader;
mod lease;
mod lock;
mod log;
mod pacing;
mod participant;
mod pending;
mod poll;
mod progress;
mod read;
mod replica;
mod retirement;
mod round_trip;
mod rows;
mod session;
mod shard_transaction;
mod snapshot;
mod stability;
mod store;
mod stream;
mod time_slice;
mod transaction;
mod transaction_table;
mod unmerged;
mod write;

pub use application::{Application, JobKind, JobWorker};
pub use attachment::{
    Attachment, AttachmentData, AttachmentUnavailable, Attachments, ShardEpoch, SupersededAttachment,
    UnmergedOperations, find_attachment_epoch,
};
pub use job::{JobAborted, JobStep, RemoteOperations};
pub use pandofs_types::{LeaseKey, LeasePoll, LeaseWriter, LockId, LockMode, RequestId, SessionId, VersionVector};
pub use pending::{PendingValueUnknown, PendingValues};
pub use read::ReadView;
pub use replica::AppliedCommit;
pub use rows::{FIRST_RESERVED_TAG, SITE_LOCAL_TAG};
pub use shard_transaction::ShardTransaction;
pub use snapshot::{SiteSnapshot, SnapshotError, SnapshotId};
pub use stability::{MAX_GENERATION_COUNT, StableTimestamps};
pub use store::{Store, StoreError, StoreOptions};
pub use transaction::{Interrupt, Row, Transaction};
pub use write::{Write, WriteBatch};
