//! Filesets: their usage, policies and quotas. `mutation::filesets` applies them to calls.
//!
//! | Module | Job |
//! |---|---|
//! | `counters` | The `Usage` rows, which each change of a file record adjusts by a commutative delta |
//! | `policies` | The `Policy` rows, of which every shard has a copy, and their merge |
//! | `budget` | Decides whether a call fits a quota, and when the usage must be read again |
//! | `handovers` | Rolls back a handover whose command has stopped |
//! | `queries` | Reads the usage and the policies |

pub(crate) mod budget;
pub(crate) mod counters;
mod handovers;
pub(crate) mod policies;
mod queries;
