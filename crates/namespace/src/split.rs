//! The maintenance job that splits a large directory across shards.
//!
//! In step 0, a home shard locks the directory's header exclusively, which excludes every change of its entries, and
//! gives up the entries of the other partitions. In step 1, those partitions take them, and every shard records the
//! split. File records stay where they are.

use bytes::Bytes;
use pandofs_crdt::{Entry, Inode};
use pandofs_runtime::codec::encode;
use pandofs_runtime::probe;
use pandofs_storage::ScanLimit;
use pandofs_store::{JobAborted, JobStep, LockMode, Write};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use crate::application::NodeState;
use crate::locks::get_header_lock;
use crate::maintenance::Message;
use crate::rows::{Header, RowKey, decode_entry_row, ranges, read_entry_hash};
use crate::writes::write_entry;

const SCAN_PAGE: ScanLimit = ScanLimit { row_count: 256, byte_count: 64 << 10 };

#[derive(Serialize, Deserialize)]
pub(crate) struct SplitMessage {
    directory: Inode,
    /// Present if the receiver gets a partition.
    partition: Option<(Header, Vec<Entry>)>,
}

pub(crate) async fn distribute_entries(
    state: &NodeState,
    step: &mut JobStep,
    directory: Inode,
) -> Result<(), JobAborted> {
    let (shards, header_key) = (state.shards, RowKey::Header(directory).encode());
    step.lock(get_header_lock(directory), LockMode::Exclusive).await?;
    let mut header = Header::decode(directory, step.get_table().get(&header_key).as_deref());
    step.write(Write::Delete { key: RowKey::SplitRequest(directory).encode() });
    if !state.needs_split(&header) {
        return Ok(());
    }
    let mut partitions = vec![None; usize::from(shards.get_data_shard_count()) + 1];
    for shard in shards.list_partition_shards(directory, true).skip(1) {
        partitions[shard.to_index()] = Some((header.to_partition_copy(), Vec::new()));
    }
    let mut range = ranges::get_entry_range(directory, shards.get_partition_start(1));
    loop {
        let rows = step.get_table().scan(&range, SCAN_PAGE);
        let Some((last_key, _)) = rows.last() else { break };
        range = range.start_after(last_key);
        for row in &rows {
            step.yield_if_due().await?;
            let entry = decode_entry_row(row);
            header.file_count -= write_entry(Some(&entry), None, &mut |write| step.write(write)).unsigned_abs();
            let shard = shards.get_partition_shard(directory, read_entry_hash(&row.0));
            let (_, entries) = partitions[shard.to_index()].as_mut().expect("the entry is beyond partition 0");
            entries.push(entry);
        }
    }
    probe!("namespace.directory_split");
    header.is_split = true;
    step.write(Write::Put { key: header_key, value: encode(&header) });
    for (index, partition) in partitions.into_iter().enumerate() {
        step.send(ShardId(index as u16), encode(&Message::Split(Box::new(SplitMessage { directory, partition }))));
    }
    Ok(())
}

pub(crate) async fn accept_partition(step: &mut JobStep, message: SplitMessage) -> Result<(), JobAborted> {
    let SplitMessage { directory, partition } = message;
    step.write(Write::Put { key: RowKey::Split(directory).encode(), value: Bytes::new() });
    let Some((mut header, entries)) = partition else { return Ok(()) };
    step.lock(get_header_lock(directory), LockMode::Exclusive).await?;
    for entry in &entries {
        step.yield_if_due().await?;
        header.file_count += write_entry(None, Some(entry), &mut |write| step.write(write)).unsigned_abs();
    }
    step.write(Write::Put { key: RowKey::Header(directory).encode(), value: encode(&header) });
    Ok(())
}
