//! Verifies the tables of one event loop in the background, and has a damaged one rebuilt.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_runtime::{SharedRuntime, probe};
use pandofs_storage::{LsmEngine, ScrubCursor, ScrubStep};
use pandofs_transport::{NodeId, ShardId, ShardRouter};

use crate::get_node_status;

const STEP_BYTES: u64 = 512 << 10;
/// With [`STEP_BYTES`], at most 10 MiB/s.
const STEP_PAUSE: Duration = Duration::from_millis(50);
const START_DELAY: Duration = Duration::from_secs(5);
/// A pass is followed by a pause of this many times its duration, so 5 GB are verified about every 7 hours.
const PAUSE_FACTOR: u32 = 50;
const MIN_PAUSE: Duration = Duration::from_secs(30);
const MAX_PAUSE: Duration = Duration::from_secs(24 * 3600);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) enum ScrubbedTables {
    Replicas { router: Rc<ShardRouter>, node: NodeId },
    ChunkIndex,
}

impl ScrubbedTables {
    /// A replica with a corrupt block serves all its other rows, so it is kept while its shard has no quorum without it.
    async fn can_rebuild(&self, shard: ShardId) -> bool {
        let Self::Replicas { router, node } = self else { return true };
        let is_voter = async |peer| {
            let status = get_node_status(router, peer, STATUS_TIMEOUT).await;
            status
                .is_ok_and(|status| status.consensus.groups.iter().any(|group| group.shard == shard && group.is_voter))
        };
        let peers = router.list_replicas(node.site, shard).into_iter().filter(|peer| peer != node);
        !join_all(peers.map(is_voter)).await.contains(&false)
    }
}

pub(crate) async fn run_scrub(runtime: SharedRuntime, engine: Arc<LsmEngine>, tables: ScrubbedTables) {
    runtime.sleep(START_DELAY).await;
    let scrub_blocks = |cursor| {
        let engine = engine.clone();
        runtime.run_blocking(move || engine.scrub_blocks(cursor, STEP_BYTES))
    };
    loop {
        let (start, mut cursor, mut is_damaged) = (runtime.get_monotonic_time(), ScrubCursor::default(), false);
        while let Some(ScrubStep { next, failure }) = scrub_blocks(cursor).await {
            if let Some((shard, cause)) = failure {
                is_damaged = true;
                if tables.can_rebuild(shard).await {
                    probe!("server.damage_found_by_scrub");
                    let engine = engine.clone();
                    runtime.run_blocking(move || engine.abandon_table(shard, cause)).await;
                } else {
                    tracing::error!("the table of {shard} is rebuilt once its other replicas are healthy: {cause}");
                }
            }
            cursor = next;
            runtime.sleep(STEP_PAUSE).await;
        }
        let pause = (runtime.get_monotonic_time() - start) * if is_damaged { 1 } else { PAUSE_FACTOR };
        runtime.sleep(pause.clamp(MIN_PAUSE, MAX_PAUSE)).await;
    }
}
