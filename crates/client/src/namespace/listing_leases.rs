//! Leases the entries of a listing, with their attributes, ahead of its reader.

use futures_util::future::{OptionFuture, join, join_all};
use futures_util::{StreamExt, stream};
use pandofs_protocol::Call;
use pandofs_protocol::limits::MAX_LEASED_CONTENT_COUNT;
use tokio::sync::{mpsc, oneshot};

use crate::namespace::listing::PageReceiver;
use crate::{Client, DirectoryEntry, FileKind, Inode};

/// The entries that one call leases. They occupy the leader for about 1 ms.
pub(crate) const LEASE_BATCH_SIZE: usize = MAX_LEASED_CONTENT_COUNT;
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
    let shard = connection.get_entry_shard(parent, &entries.first()?.name);
    if !connection.cache.get()?.record_reads(shard, entries.len() as u32) {
        return None;
    }
    let (caller, entries, (sender, receiver)) = (client.clone(), entries.to_vec(), oneshot::channel());
    client.get_runtime().spawn(async move {
        lease_entries(&caller, parent, &entries, false).await;
        drop(sender);
    });
    Some(receiver)
}

/// `entries` are at most [`LEASE_BATCH_SIZE`] of one partition, whose shard is busy. `with_content` also leases their manifests.
pub(crate) async fn lease_entries(client: &Client, parent: Inode, entries: &[DirectoryEntry], with_content: bool) {
    let connection = &client.shared.connection;
    let (Some(cache), Some(first)) = (connection.cache.get(), entries.first()) else { return };
    let shard = connection.get_entry_shard(parent, &first.name);
    let is_missing = |entry: &&DirectoryEntry| {
        let needs_content =
            with_content && entry.kind == FileKind::Regular && client.get_home_shard(entry.inode) == shard;
        !cache.has_entry(shard, parent, &entry.name, entry.inode)
            || needs_content && cache.find_manifest(entry.inode).is_none()
    };
    let lease_names = async {
        cache.wait_for_lease(shard).await;
        let names = Vec::from_iter(entries.iter().filter(is_missing).map(|entry| entry.name.clone()));
        if !names.is_empty() {
            let _ = client.send_call(Call::LeaseNames { parent, names, with_content }).await;
        }
    };
    let lease_attributes = async |inode| {
        let home = client.get_home_shard(inode);
        if cache.record_reads(home, 1) {
            cache.wait_for_lease(home).await;
            let _ = client.send_call(Call::GetAttributes { inode, combine_partitions: false }).await;
        }
    };
    // A file stays on its shard when its entry is moved, or its directory is split.
    let files = entries.iter().filter(|entry| entry.kind != FileKind::Directory).map(|entry| entry.inode);
    let moved_files = files.filter(|&inode| client.get_home_shard(inode) != shard);
    join(lease_names, join_all(moved_files.map(lease_attributes))).await;
}
