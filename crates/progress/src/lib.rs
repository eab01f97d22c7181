//! Asks sites how far replication has got, and retires lost ones. The store answers these calls.

mod position;
mod retirement;

pub use position::{
    Lag, ProgressReply, ProgressRequest, SitePosition, SiteProgress, SyncError, get_site_position, get_site_progress,
    wait_for_merges, wait_for_replication,
};
pub use retirement::{RetireRequest, Retirement, Retirements, SITE_QUERY_TIMEOUT, list_active_sites, retire_sites};
