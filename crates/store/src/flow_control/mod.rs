//! How a site divides its capacity between local calls and merges.

pub(crate) mod admission;
pub(crate) mod backlog;
pub(crate) mod pacing;
pub(crate) mod time_slice;
