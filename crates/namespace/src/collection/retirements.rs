//! Ends the retention of what a retired site has left.

use std::rc::Rc;
use std::time::Duration;

use pandofs_store::{RetainedHistory, RetentionOwner, SiteHistory, Store};
use pandofs_transport::ShardId;

const RETENTION_TIME: Duration = Duration::from_secs(30 * 24 * 3600);
const PASS_INTERVAL: Duration = Duration::from_secs(600);

/// The range of an unfinished retirement has no end, so it never expires.
pub(crate) async fn expire_retirements(store: Rc<Store>) {
    let (history, runtime) = (SiteHistory::new(&store.router, store.site), &store.router.runtime);
    loop {
        runtime.sleep(PASS_INTERVAL).await;
        if store.shards.get_leadership_start(ShardId::TOPOLOGY).is_none() {
            continue;
        }
        let expired_before = runtime.get_wall_time().saturating_sub(RETENTION_TIME.as_nanos() as u64);
        for (owner, retained) in history.list_retentions().await.unwrap_or_default() {
            if matches!(owner, RetentionOwner::Retirement(_))
                && retained.ranges.iter().all(|range| *range.end() < expired_before)
                && let Err(error) = history.set_retention(owner, RetainedHistory::default()).await
            {
                tracing::warn!(?owner, %error, "cannot end an expired retention");
            }
        }
    }
}
