//! Reads the rows that only earlier versions of the data directory have.

pub(crate) mod fallbacks;
pub(crate) mod path_changes;
