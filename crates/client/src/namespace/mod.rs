//! The calls of a [`Client`](crate::Client) on names, attributes, listings and the whole site.

mod attributes;
pub mod conflicts;
pub mod entries;
pub mod filesets;
pub mod listing;
mod listing_leases;
mod paths;
pub(crate) mod read_ahead;
mod site;
