//! The sender of a snapshot. It holds one page in memory, and repeats each step until the receiver accepts it.

use std::cell::Cell;
use std::time::Duration;

use pandofs_storage::{ScanLimit, TableSnapshot};
use pandofs_transport::{LoopAddress, NodeId, Service, ShardId, ShardRouter, SiteId};

use crate::ConsensusOptions;
use crate::group::get_replicated_keys;
use crate::message::{Call, EntryId, SnapshotReply, SnapshotRequest, SnapshotStep, decode_versioned, encode_versioned};

/// The timeout of a step starts at this value, and doubles after each attempt without a reply.
const TIMEOUT_TICKS: u32 = 3;
const MAX_TIMEOUT_TICKS: u32 = 100;

pub struct Transfer {
    pub shard: ShardId,
    pub node_index: u16,
    pub term: u64,
    /// Distinguishes the transfers to one follower in one term.
    pub number: u64,
    pub applied: EntryId,
    pub snapshot: TableSnapshot,
}

impl Transfer {
    /// Returns whether the receiver has the snapshot's last entry. All transfers of a node share `next_page_time`, which
    /// limits their rate.
    pub async fn send_snapshot(
        &self,
        router: &ShardRouter,
        site: SiteId,
        options: &ConsensusOptions,
        next_page_time: &Cell<Duration>,
        should_continue: impl Fn() -> bool,
        record_progress: impl Fn(),
    ) -> bool {
        let follower = router.layout.get_shard_address(NodeId { site, index: self.node_index }, self.shard);
        let transfer_id = router.runtime.generate_random();
        let send_step = async |step| {
            let request = SnapshotRequest { shard: self.shard, term: self.term, transfer_id, step };
            send_request(router, follower, request, options.tick_interval, &should_continue).await
        };
        let mut reply = send_step(SnapshotStep::Begin { applied: self.applied }).await;
        let (mut range, mut page_index) = (get_replicated_keys(), 0);
        while reply == SnapshotReply::Accepted {
            record_progress();
            let rows = self
                .snapshot
                .scan(&range, ScanLimit { row_count: usize::MAX, byte_count: options.snapshot_page_bytes });
            let Some((last_key, _)) = rows.last() else {
                reply = send_step(SnapshotStep::Finish { applied: self.applied }).await;
                break;
            };
            range = range.start_after(last_key);
            let byte_count: usize = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
            let page_duration = Duration::from_secs_f64(byte_count as f64 / options.snapshot_bytes_per_second as f64);
            let now = router.runtime.get_monotonic_time();
            let send_time = next_page_time.get().max(now);
            next_page_time.set(send_time + page_duration);
            router.runtime.sleep(send_time - now).await;
            reply = send_step(SnapshotStep::Page { page_index, rows }).await;
            page_index += 1;
        }
        reply == SnapshotReply::Complete
    }
}

async fn send_request(
    router: &ShardRouter,
    follower: LoopAddress,
    request: SnapshotRequest,
    tick_interval: Duration,
    should_continue: impl Fn() -> bool,
) -> SnapshotReply {
    let payload = encode_versioned(&Call::Snapshot(request));
    let mut timeout_ticks = TIMEOUT_TICKS;
    while should_continue() {
        let reply =
            router.network.call(follower, Service::RaftTransfer, payload.clone(), tick_interval * timeout_ticks).await;
        match reply.ok().and_then(|payload| decode_versioned(&payload)) {
            Some(SnapshotReply::Busy) => {}
            Some(reply) => return reply,
            None => timeout_ticks = MAX_TIMEOUT_TICKS.min(2 * timeout_ticks),
        }
        router.runtime.sleep(tick_interval / 4).await;
    }
    SnapshotReply::Refused
}
