//! Reads the rows that only earlier versions of the data directory have.

pub(crate) mod fallbacks;
