//! Gives the moves and changes of access that a release of formats 1 to 3 has committed what a later release stores with them.
//!
//! Only those in the logs can still race an unmerged operation. Each new leader writes their [`PathChange`] rows before its shard takes
//! part in a merge, and the topology leader reports the undone moves. In each log they precede all later operations, so a leader
//! that finds none reads one page of each.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use pandofs_crdt::{OperationContext, PathChange};
use pandofs_store::{
    Interrupt, LockMode, RemoteOperations, RequestId, Store, StoreError, Transaction, VersionVector, WriteBatch,
};
use pandofs_transport::{ShardId, SiteId};

use crate::application::NodeState;
use crate::locks::{DEPARTURE_LOCK, get_directory_lock};
use crate::merge::encode_report;
use crate::path_changes::{CheckState, PathChangeKey, write_path_change};
use crate::stream::{find_contextless_change, names_predecessors, peek_operation};

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// What this node's last leader of a shard has found in the logs.
#[derive(Default)]
pub(crate) struct LogCheck {
    pub is_finished: Cell<bool>,
    /// What the logs had trimmed when the term started. An unmerged operation without a context counts as having observed only that.
    pub trimmed: RefCell<VersionVector>,
}

/// Call it at the start of each term, and run the result during that.
pub(crate) fn start_log_check(state: Rc<NodeState>, store: Rc<Store>, shard: ShardId) -> impl Future<Output = ()> {
    state.get_log_check(shard).is_finished.set(false);
    async move {
        state.get_log_check(shard).trimmed.replace(store.shards.get_trimmed_vector(shard));
        while convert_logs(&state, &store, shard).await.is_err() {
            store.router.runtime.sleep(RETRY_DELAY).await;
        }
        state.get_log_check(shard).is_finished.set(true);
    }
}

async fn convert_logs(state: &NodeState, store: &Store, shard: ShardId) -> Result<(), StoreError> {
    let mut needs_reports = shard == ShardId::TOPOLOGY;
    for origin in state.list_sites() {
        let mut after = 0;
        while let Some(operations) = read_earlier_operations(store, shard, origin, &mut after).await {
            store.shards.wait_for_first_poll(shard).await?;
            if needs_reports {
                report_undone_moves(state, store).await?;
                needs_reports = false;
            }
            let merged = if origin == store.site { u64::MAX } else { store.shards.get_merged_timestamp(shard, origin) };
            let committed = operations.iter().filter(|item| item.timestamp <= merged);
            let changes = committed.filter_map(|item| find_contextless_change(item, &peek_operation(&item.payload)?));
            store_changes(store, shard, changes).await?;
            if after >= merged {
                break;
            }
        }
    }
    Ok(())
}

/// The next operations of formats 1 to 3 after `after`, which it advances. `None` if there are no more.
async fn read_earlier_operations(
    store: &Store,
    shard: ShardId,
    origin: SiteId,
    after: &mut u64,
) -> Option<Vec<RemoteOperations>> {
    loop {
        let mut operations;
        (operations, *after) = store.shards.read_log_page(shard, origin, *after)?;
        if !operations.is_empty() {
            operations.retain(|item| !names_predecessors(&item.payload));
            (!operations.is_empty()).then_some(())?;
        }
        store.router.runtime.yield_now().await;
        if !operations.is_empty() {
            return Some(operations);
        }
    }
}

async fn store_changes(
    store: &Store,
    shard: ShardId,
    changes: impl Iterator<Item = PathChange>,
) -> Result<(), StoreError> {
    let mut writes = WriteBatch::default();
    for change in changes {
        write_path_change(PathChangeKey::new(&change), CheckState::Unchecked, &mut |write| writes.push(write));
    }
    if writes.is_empty() {
        return Ok(());
    }
    run_transaction(store, shard, |transaction| {
        transaction.lock(ShardId::TOPOLOGY, DEPARTURE_LOCK, LockMode::Shared)?;
        writes.iter().for_each(|write| transaction.write(ShardId::TOPOLOGY, write));
        Ok(())
    })
    .await
}

async fn report_undone_moves(state: &NodeState, store: &Store) -> Result<(), StoreError> {
    let shard = ShardId::TOPOLOGY;
    state.topology.wait_until_loaded().await?;
    if state.topology.borrow().list_popped_directories().is_empty() {
        return Ok(());
    }
    run_transaction(store, shard, |transaction| {
        let merged = state.list_sites().map(|site| (site, store.shards.get_merged_timestamp(shard, site))).collect();
        let context = OperationContext { merged, ..OperationContext::default() };
        let (stamp, topology) = (state.create_stamp(transaction.get_timestamp()), state.topology.borrow());
        for directory in topology.list_popped_directories() {
            let Some(parent) = topology.get_parent(directory) else { continue };
            transaction.lock(shard, get_directory_lock(directory), LockMode::Shared)?;
            transaction.publish(shard, encode_report(directory, parent, stamp, &context), None);
            let key = PathChangeKey { directory, former_parent: None, timestamp: stamp.timestamp };
            write_path_change(key, CheckState::Unchecked, &mut |write| transaction.write(shard, write));
        }
        Ok(())
    })
    .await
}

async fn run_transaction(
    store: &Store,
    shard: ShardId,
    body: impl FnMut(&mut Transaction) -> Result<(), Interrupt>,
) -> Result<(), StoreError> {
    let (client, started_at) = (store.router.runtime.generate_random(), store.router.clock.generate_timestamp());
    store.transactions.run_transaction(shard, RequestId { client, slot: 0, sequence: 1, shard, started_at }, body).await
}
