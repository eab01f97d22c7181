//! Lets an administrator give up the data that a site keeps only in case another site is lost.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use pandofs_chunks::ChunkClient;
use pandofs_store::{SiteSnapshot, SnapshotError};
use pandofs_transport::{Service, ShardId, ShardRouter, SiteId};

use crate::open_writers::release_rewrites;
use crate::touches::{list_retained_versions, load_touch_rows};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, thiserror::Error)]
pub enum ReleaseError {
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    #[error("the site has not confirmed the release within {0:?}; it can still take effect")]
    TimedOut(Duration),
}

/// Makes `site` give up the data of its recovery window of `origin`. `router` needs an administrator's certificate.
///
/// Returns the bytes that `site` holds of the versions that `origin` has ended. The next collections free them, unless another
/// file or a snapshot shares them.
pub async fn release_recovery_window(
    router: &Rc<ShardRouter>,
    site: SiteId,
    origin: SiteId,
    timeout: Duration,
) -> Result<u64, ReleaseError> {
    let snapshot = SiteSnapshot::create(router, site).await?;
    let points = snapshot.load_recovery_points(origin).await?;
    let rows = load_touch_rows(&router.layout, &snapshot, origin).await?;
    let mut versions = Vec::from_iter(list_retained_versions(&rows).into_values());
    snapshot.close().await;

    let (runtime, network) = (&router.runtime, router.network.clone());
    let chunks = ChunkClient::new(runtime.clone(), network, router.layout.clone(), site, Default::default());
    let (mut counted_chunks, mut released_bytes) = (BTreeSet::new(), 0);
    versions.sort_by_key(|version| version.ended_at.is_some());
    for version in versions {
        let usage = chunks.measure_content(&version.manifest, &mut counted_chunks).await;
        released_bytes += version.ended_at.map_or(0, |_| usage.held_bytes);
    }

    let request = (origin, points.map_or(0, |points| points.get_window().last_cut.position));
    let deadline = runtime.get_monotonic_time() + timeout;
    while router.call_leader(site, ShardId::TOPOLOGY, Service::WindowRelease, &request, ATTEMPT_TIMEOUT).await
        != Ok(true)
    {
        if runtime.get_monotonic_time() >= deadline {
            return Err(ReleaseError::TimedOut(timeout));
        }
        runtime.sleep(POLL_INTERVAL).await;
    }
    release_rewrites(router, site, origin, request.1).await.map_err(|_| ReleaseError::TimedOut(timeout))?;
    Ok(released_bytes)
}
