//! What the clients of each other site leased when it last answered. A full site collects with that while the other is silent.
//!
//! Each lease is a row of the topology shard, so that it outlasts the leader. The key is [`SITE_LOCAL_TAG`], `14`, and the
//! encoded site and [`Subtree`]. The value is empty.

use std::collections::BTreeSet;

use bytes::Bytes;
use pandofs_chunks::{PeerLeases, Subtree};
use pandofs_runtime::codec::encode;
use pandofs_storage::{KeyRange, ScanLimit};
use pandofs_store::{SITE_LOCAL_TAG, Store, StoreError, Write, WriteBatch};
use pandofs_transport::{ShardId, SiteId};

use crate::rows::decode_stored;

const KEY_PREFIX: &[u8] = &[SITE_LOCAL_TAG, 0x14];
const PAGE_LIMIT: ScanLimit = ScanLimit { row_count: 1024, byte_count: 1 << 18 };

type Lease = (SiteId, Subtree);

/// Stores the leases of the sites that have answered, and returns those of all sites in `listed`. This node must lead the
/// topology shard.
pub(super) async fn update_peer_leases(store: &Store, listed: &PeerLeases) -> Result<Vec<Subtree>, StoreError> {
    let stored = load_leases(store).await?;
    let mut leases = BTreeSet::from_iter(stored.iter().copied().filter(|(site, _)| listed.get(site) == Some(&None)));
    leases.extend(listed.iter().flat_map(|(&site, subtrees)| subtrees.iter().flatten().map(move |&each| (site, each))));
    let encode_key = |lease: &Lease| Bytes::from([KEY_PREFIX, &encode(lease)].concat());
    // The deletions come last, because a failure can leave any prefix of the writes.
    let puts = leases.difference(&stored).map(|lease| Write::Put { key: encode_key(lease), value: Bytes::new() });
    let deletions = stored.difference(&leases).map(|lease| Write::Delete { key: encode_key(lease) });
    let mut writes = puts.chain(deletions).peekable();
    while writes.peek().is_some() {
        let batch = WriteBatch::from_iter(writes.by_ref().take(PAGE_LIMIT.row_count));
        store.transactions.begin_shard_transaction(ShardId::TOPOLOGY).await?.commit(batch).await?;
    }
    Ok(leases.iter().map(|(_, subtree)| *subtree).collect())
}

async fn load_leases(store: &Store) -> Result<BTreeSet<Lease>, StoreError> {
    let (mut leases, mut range) = (BTreeSet::new(), KeyRange::with_prefix(KEY_PREFIX));
    loop {
        let transaction = store.transactions.begin_shard_transaction(ShardId::TOPOLOGY).await?;
        // A new leader may not have applied all rows yet.
        let rows =
            store.reads.read(ShardId::TOPOLOGY, |_| Ok(transaction.get_table().scan(&range, PAGE_LIMIT))).await?;
        let Some((last_key, _)) = rows.last() else { return Ok(leases) };
        range = range.start_after(last_key);
        leases.extend(rows.iter().map(|(key, _)| decode_stored::<Lease>(&key[KEY_PREFIX.len()..])));
    }
}
