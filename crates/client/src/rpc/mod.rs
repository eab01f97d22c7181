//! The delivery of calls to shard leaders: retries, request ids, and the state that each request carries.

mod call_permits;
mod clock_recovery;
pub mod connection;
pub(crate) mod path_waits;
mod receipts;
mod slots;
mod tokens;
