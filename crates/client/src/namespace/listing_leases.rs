//! Leases the entries of a listing, with their attributes, ahead of its reader.

use futures_util::future::{OptionFuture, join, join_all};
use futures_util::{StreamExt, stream};
use pandofs_protocol::{Call, ShardMap};
use tokio::sync::{mpsc, oneshot};

use crate::namespace::listing::PageReceiver;
use crate::{Client, DirectoryEntry, FileKind, Inode};

/// The entries that one call leases. They occupy the leader for about 1 ms.
pub(crate) const LEASE_BATCH_SIZE: usize = 128;
const CONCURRENT_BATCH_COUNT: usize = 3;

/// Passes on each of `pages` when its entries are leased. Each partition has its own task, so their leaders work at once.
pub(crate) fn lease_pages(client: &Client, parent: Inode, mut pages: PageReceiver) -> PageReceiver {
    let (caller, (sender, receiver)) = (client.clone(), mpsc::channel(pages.max_capacity()));
    client.get_runtime().spawn(async move {
        while let Ok(permit) = sender.reserve().await
            && let Some(result) = pages.recv().await
        {
            let batches = result.iter().flat_map(|page| page.entries.chunks(LEASE_BATCH_SIZE));
            let tasks = stream::iter(batches).map(|batch| OptionFuture::from(start_leasing(&caller, parent, batch)));
            tasks.buffer_unordered(CONCURRENT_BATCH_COUNT).count().await;
            permit.send(result);
        }
    });
    receiver
}

/// Leases those of `entries` that the client does not cache. They are left to lookups after an error, or if they
/// are too few to make their shard busy.
pub(crate) fn start_leasing(
    client: &Client,
    parent: Inode,
    entries: &[DirectoryEntry],
) -> Option<oneshot::Receiver<()>> {
    let connection = &client.shared.connection;
    let (cache, shard) = (connection.cache.get()?.clone(), connection.get_entry_shard(parent, &entries.first()?.name));
    if !cache.record_reads(shard, entries.len() as u32) {
        return None;
    }
    let (caller, entries, (sender, receiver)) = (client.clone(), entries.to_vec(), oneshot::channel());
    let shard_map = ShardMap::new(&client.get_router().layout);
    client.get_runtime().spawn(async move {
        let lease_names = async {
            cache.wait_for_lease(shard).await;
            let missing = entries.iter().filter(|entry| !cache.has_entry(shard, parent, &entry.name, entry.inode));
            let names: Vec<_> = missing.map(|entry| entry.name.clone()).collect();
            if !names.is_empty() {
                let _ = caller.send_call(Call::LeaseNames { parent, names }).await;
            }
        };
        let lease_attributes = async |inode| {
            let home = shard_map.get_home_shard(inode);
            if cache.record_reads(home, 1) {
                cache.wait_for_lease(home).await;
                let _ = caller.send_call(Call::GetAttributes { inode, combine_partitions: false }).await;
            }
        };
        // A file stays on its shard when its entry is moved, or its directory is split.
        let files = entries.iter().filter(|entry| entry.kind != FileKind::Directory).map(|entry| entry.inode);
        let moved_files = files.filter(|&inode| shard_map.get_home_shard(inode) != shard);
        join(lease_names, join_all(moved_files.map(lease_attributes))).await;
        drop(sender);
    });
    Some(receiver)
}
