//! Tests of whole sites on the deterministic simulator.

mod cluster;
mod deferral;
mod machine;
mod moves;
mod random_faults;
mod recovery;
mod replication;
mod rollback;
