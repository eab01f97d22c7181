//! Pins the directories whose popped placements keep deleted directories from being purged.
//!
//! A popped placement refers to a descendant, so the members of its cycle refer to each other. A pin covers it with the
//! effective placement, after which it is pruned. While its destination exists it is left alone, and stays listed as an
//! undone move. Only the first site that is not retired writes pins, because one site is enough.

use std::rc::Rc;
use std::time::Duration;

use pandofs_crdt::Call;
use pandofs_runtime::probe;
use pandofs_transport::ShardId;

use super::FILE_GRACE_GENERATIONS;
use crate::service::NamespaceService;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The records that are decoded without yielding.
const SLICE_DIRECTORY_COUNT: usize = 1024;

impl NamespaceService {
    pub async fn pin_stable_cycles(self: Rc<Self>) {
        let (store, shard) = (&self.store, ShardId::TOPOLOGY);
        let mut checked_through = 0;
        loop {
            store.router.runtime.sleep(CHECK_INTERVAL).await;
            // This is 0 unless the node leads the topology shard.
            let through = store.shards.get_stable_timestamps(shard).get_unchanged_before(FILE_GRACE_GENERATIONS);
            let first_site = store.router.layout.list_sites().find(|&site| !store.shards.is_retired(shard, site));
            if first_site != Some(store.site)
                || through == 0
                || through == checked_through
                || self.state.topology.has_deferred_rows()
            {
                continue;
            }
            checked_through = through;
            let directories = self.state.topology.borrow().list_popped_directories();
            for (inode, count) in directories.into_iter().zip(1usize..) {
                if count.is_multiple_of(SLICE_DIRECTORY_COUNT) {
                    store.router.runtime.yield_now().await;
                }
                if !self.state.topology.is_loaded() {
                    checked_through = 0;
                    break;
                }
                if self.state.topology.borrow().is_obstructing(inode)
                    && self.state.topology.borrow().get_record(inode).is_some_and(|record| record.changed_at <= through)
                {
                    probe!("namespace.stable_cycle_pinned");
                    if self.run_internal_call(shard, &Call::PinDirectory { inode }).await.is_err() {
                        checked_through = 0;
                        break;
                    }
                }
            }
        }
    }
}
