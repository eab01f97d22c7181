//! This crate's procedures against simulated clusters that run the production node code.

mod clones;
mod fallbacks;
#[path = "../../../client/tests/cluster/fixture.rs"]
#[allow(dead_code, reason = "only the tests of the client library use all of it")]
mod fixture;
mod interrupted_copies;
mod random_trees;
mod replaced_versions;
mod restoration_races;
mod restorations;
mod retained_windows;
mod site_loss;
mod snapshots;
mod tags;
