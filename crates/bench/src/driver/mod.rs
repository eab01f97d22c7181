//! What all workloads share: worker threads, the open loop, probes between sites, and statistics.

mod exchange;
mod group;
mod load;
mod machines;
mod schedule;
mod statistics;
mod timeline;
mod worker;

pub use exchange::{Delivery, Exchange, Mailboxes, Recipient};
pub use group::{Group, Measurements};
pub use load::CallSource;
pub use statistics::{Latencies, PhaseStatistics};
pub use worker::Worker;
