//! Many Raft groups on one shared write-ahead log.
//!
//! Each metadata event loop of a node has one [`Consensus`], with its own log and session. It communicates only with the
//! equal loops of other nodes, so within this crate *node* means one such loop. It has one replica of each shard of its
//! loop that the [`SiteMap`](pandofs_transport::SiteMap) assigns to it.
//!
//! The state of a replica is exactly its table. Handlers and callers only change memory and schedule a *turn*,
//! which does the following for all groups together:
//!
//! 1. packs the proposals of each group into one entry, unless two are uncommitted;
//! 2. starts one durable log write on another thread, unless a write is in progress;
//! 3. sends one packet to each peer: a leader's appends at once, acknowledgements and votes when they are durable;
//! 4. applies committed entries. An entry is committed when it is durable on two replicas, which need not include
//!    the leader.
//!
//! A busy node leaves up to 1 ms between two executions of step 1, and of step 2.
//!
//! | Module | Job |
//! |---|---|
//! | `consensus` | The public handle, the turn, and the tasks that wait for time, disk and network |
//! | `node` | The synchronous state of all groups, back-pressure, checkpoints and trimming |
//! | `groups` | The creation and removal of replicas |
//! | `group` | One replica: Raft, read barriers, handover, admission, verification, replacement and snapshot installation |
//! | `load` | The utilization and the speed of the event loop |
//! | `peers` | Sessions, and the detection of old disks |
//! | `transfer` | The sender of a snapshot |
//! | `wal` | The log on disk |
//! | `message`, `commands` | The formats of packets and of entries |

mod api;
mod commands;
mod consensus;
mod group;
mod groups;
mod idle;
mod lateness;
mod load;
mod message;
mod node;
mod peers;
mod transfer;
mod wal;
mod write_latency;

pub use api::{
    ConsensusError, ConsensusOptions, ConsensusStatus, GroupStatus, MAX_COMMAND_BYTES, NotLeader, StateMachine,
};
pub use consensus::Consensus;
pub use lateness::{Lateness, find_late_nodes};
pub use load::ReplicaLoad;
