//! `fsck`: checks one snapshot of a site, online.
//!
//! It is independent of the merge code. It decodes the stored types and uses the routing functions, which are part of
//! the stored format, but calls no merge rule. It makes three checks:
//!
//! | Check | Module |
//! |---|---|
//! | The entries alone form a tree with correct link counts | `structure` |
//! | The entries are those that follow from the replicated records | `resolve`, `compare` |
//! | Headers, splits, unions, conflict rows, aliases and counts agree with both | `derived`, `unions` |
//!
//! [`check_cluster`] and [`check_site`] work over any router with an administrator's rights, real or simulated.

mod checker;
mod compare;
mod derived;
mod digest;
mod filesets;
mod online;
mod overflow;
mod report;
mod resolve;
mod structure;
mod tables;
mod unions;

pub use checker::SiteChecker;
pub use online::{check_cluster, check_cluster_with_limit, check_site};
pub use report::{ClusterReport, SiteReport, SplitDirectory, Violation, ViolationKind};
