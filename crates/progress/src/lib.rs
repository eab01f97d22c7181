//! Asks sites how far replication has got, and retires lost ones. The store answers these calls.

mod markers;
mod position;
mod retirement;
mod wait;

pub use pandofs_data_sync::{RecoveryPoint, RecoveryWindow};
pub use position::{
    AuditState, Lag, ProgressReply, ProgressRequest, RetainedBytes, SitePosition, SiteProgress, SyncError,
    format_site_name, get_recovery_window, get_site_names, get_site_position, get_site_progress, list_absent_sites,
    list_reported_positions,
};
pub use retirement::{
    RetireRequest, Retirement, Retirements, SITE_QUERY_TIMEOUT, confirm_recovery, list_active_sites, retire_sites,
};
pub use wait::{SyncedSite, wait_for_all_origins, wait_for_fetches, wait_for_merges, wait_for_replication};
