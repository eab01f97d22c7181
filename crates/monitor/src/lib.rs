//! What an administrator watches: the status report, Prometheus metrics, and a web page.
//!
//! All three show one [`ClusterReport`], which is collected from outside the nodes with the administrator's certificate.
//! Nodes therefore serve no HTTP, and a node that is down is reported instead of being absent.

mod access;
mod blocking_holders;
mod collection;
mod conflicts;
mod filesets;
mod history;
mod links;
mod metrics;
mod path_privacy;
mod problems;
mod report;
mod server;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
mod text;
mod throughput;

pub use access::{Access, AccessError};
pub use blocking_holders::BlockingHolderReport;
pub use collection::collect_report;
pub use filesets::{FilesetReport, UsageReport, UserReport};
pub use problems::Problem;
pub use report::{ClusterReport, LagReport, LossReport, NodeReport, NodeState, SiteReport, Verdict};
pub use server::run_monitor;
pub use text::{escape_path, format_duration};
