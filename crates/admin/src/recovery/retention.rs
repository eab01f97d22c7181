//! Keeps the recovery window of a retired site: its history, its touched versions, and the data of its recovery points.
//!
//! The retention has no end while the recovery runs. The survivors drop it 30 days after its end.

use std::rc::Rc;

use pandofs_progress::{SITE_QUERY_TIMEOUT, get_recovery_window};
use pandofs_protocol::PRESENT;
use pandofs_store::{RetainedHistory, RetentionOwner, SiteHistory, SnapshotError};
use pandofs_transport::{ShardRouter, SiteId};

use super::RecoveryError;

/// The first pin is the settled point.
pub(super) async fn retain_window(
    router: &Rc<ShardRouter>,
    survivor: SiteId,
    lost_site: SiteId,
) -> Result<(), RecoveryError> {
    let settled = get_recovery_window(router, survivor, lost_site, SITE_QUERY_TIMEOUT).await?.settled.timestamp;
    let (history, owner) = (SiteHistory::new(router, survivor), RetentionOwner::Retirement(lost_site));
    let mut retentions = history.list_retentions().await?;
    retentions.retain(|(other, _)| [owner, RetentionOwner::Recovery(lost_site)].contains(other));
    let mut window = RetainedHistory::default();
    for (_, RetainedHistory { mut ranges, mut pins }) in retentions {
        ranges.retain(|range| !window.ranges.contains(range));
        pins.retain(|pin| !window.pins.contains(pin));
        window.ranges.extend(ranges);
        window.pins.extend(pins);
    }
    window.pins.sort_by_key(|&pin| pin != settled);
    if window.ranges.iter().all(|range| *range.end() != PRESENT) {
        window.ranges.push(router.clock.get_highest_timestamp()..=PRESENT);
    }
    Ok(history.set_retention(owner, window).await?)
}

pub(super) async fn close_window(
    router: &Rc<ShardRouter>,
    survivor: SiteId,
    lost_site: SiteId,
) -> Result<(), SnapshotError> {
    let history = SiteHistory::new(router, survivor);
    for (owner, mut window) in history.list_retentions().await? {
        if owner == RetentionOwner::Retirement(lost_site) {
            let now = router.clock.get_highest_timestamp();
            window
                .ranges
                .iter_mut()
                .for_each(|range| *range = *range.start()..=now.clamp(*range.start(), *range.end()));
            history.set_retention(owner, window).await?;
        }
    }
    Ok(())
}
