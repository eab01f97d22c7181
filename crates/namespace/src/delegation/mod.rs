//! The leader's side of [delegations](pandofs_protocol::Acquire), watches and lock queues.
//!
//! `machine` and `lock_queue` decide, and never wait. `leader` holds them for one term of a shard, and the other modules serve
//! the calls. The transactions are in `mutation::delegation`.

mod acquisition;
mod fileset_recalls;
mod leader;
mod lock_queue;
mod lock_waits;
mod machine;
mod polls;
mod probes;
mod readers;
mod row;

pub(crate) use self::leader::{CommitFacts, CommitQuery, FileLeaders};
pub(crate) use self::row::{Candidate, RowChange};
pub use self::row::{DelegationRow, PlannedVersion};
