//! Splits a directory across shards: in a maintenance job if it is large, and in a merge if it unites with a split one.
//!
//! In one step, a home shard locks the directory's header exclusively, which excludes every change of its entries, and
//! gives up the entries of the other partitions. In the next, those partitions take them, and every shard records the
//! split. File records stay where they are.

use bytes::Bytes;
use pandofs_crdt::{DirectoryRecord, DirectoryState, Entry, Inode, Union};
use pandofs_protocol::NameHash;
use pandofs_runtime::codec::encode;
use pandofs_runtime::probe;
use pandofs_storage::{ScanLimit, TableSnapshot};
use pandofs_store::{JobAborted, JobStep, LockMode, Row, Write};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use crate::application::{NodeState, scan_range};
use crate::locks::{get_directory_lock, get_header_lock, get_path_lock};
use crate::rows::{Header, RowKey, decode_entry_row, ranges, read_entry_hash};
use crate::writes::{write_directory, write_entry, write_union};

const SCAN_PAGE: ScanLimit = ScanLimit { row_count: 256, byte_count: 64 << 10 };

#[derive(Serialize, Deserialize)]
pub(crate) struct SplitMessage {
    pub directory: Inode,
    /// Present if the receiver gets a partition.
    partition: Option<Partition>,
    /// For the topology shard, if the directory is revived: its new [`DirectoryRecord::file_partitions`].
    file_partitions: Option<u32>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Partition {
    header: Header,
    union: Option<Union>,
    entries: Vec<Entry>,
    vacated_names: Vec<Row>,
    /// Copies of the `Unlinked` rows, by name hash.
    unlinked_rows: Vec<(NameHash, Bytes)>,
}

/// Splits `directory` with all members of its union. Returns the messages for [`accept_partition`].
pub(crate) async fn split_if_too_large(
    state: &NodeState,
    step: &mut JobStep,
    directory: Inode,
) -> Result<Vec<(ShardId, SplitMessage)>, JobAborted> {
    step.lock(get_header_lock(directory), LockMode::Exclusive).await?;
    step.write(Write::Delete { key: RowKey::SplitRequest(directory).encode() });
    let (union, mut messages) = (state.get_union(state.shards.get_home_shard(directory), directory), Vec::new());
    let header = Header::decode(directory, step.get_table().get(&RowKey::Header(directory).encode()).as_deref());
    if state.needs_split(&header) {
        for &member in union.as_ref().map_or(&[directory][..], |union| &union.members) {
            step.lock(get_header_lock(member), LockMode::Exclusive).await?;
            let rows = step.get_table().create_snapshot(&ranges::get_partition_range(member));
            messages.extend(distribute_entries(state, step, member, union.as_deref(), rows).await?);
        }
    }
    Ok(messages)
}

/// `rows` has the header and the entries of `directory`, whose header the job has locked exclusively.
pub(crate) async fn distribute_entries(
    state: &NodeState,
    step: &mut JobStep,
    directory: Inode,
    union: Option<&Union>,
    rows: TableSnapshot,
) -> Result<Vec<(ShardId, SplitMessage)>, JobAborted> {
    let (shards, header_key) = (state.shards, RowKey::Header(directory).encode());
    let mut header = Header::decode(directory, rows.get(&header_key).as_deref());
    let mut partitions = vec![None; usize::from(shards.get_data_shard_count()) + 1];
    for shard in shards.list_partition_shards(directory, true).skip(1) {
        let partition = Partition {
            header: header.to_partition_copy(),
            union: union.cloned(),
            entries: Vec::new(),
            vacated_names: Vec::new(),
            unlinked_rows: Vec::new(),
        };
        partitions[shard.to_index()] = Some(partition);
    }
    let (mut range, mut file_partitions) = (ranges::get_entry_range(directory, shards.get_partition_start(1)), 0);
    loop {
        let page = rows.scan(&range, SCAN_PAGE);
        let Some((last_key, _)) = page.last() else { break };
        range = range.start_after(last_key);
        for row in &page {
            step.yield_if_due().await?;
            let (entry, index) = (decode_entry_row(row), shards.get_partition_index(read_entry_hash(&row.0)));
            header.file_count -= write_entry(Some(&entry), None, &mut |write| step.write(write)).unsigned_abs();
            file_partitions |= u32::from(!entry.claim.is_directory()) << index;
            let partition = &mut partitions[shards.get_shard_of_partition(directory, index).to_index()];
            partition.as_mut().expect("the entry is beyond partition 0").entries.push(entry);
        }
    }
    let mut range = ranges::get_vacated_range(Some((directory, shards.get_partition_start(1))));
    while let page = step.get_table().scan(&range, SCAN_PAGE)
        && let Some((last_key, _)) = page.last()
    {
        range = range.start_after(last_key);
        for (key, value) in page {
            step.yield_if_due().await?;
            let Some(RowKey::VacatedName(location)) = RowKey::decode(&key) else { continue };
            let partition =
                &mut partitions[shards.get_partition_shard(directory, NameHash::compute(&location.name)).to_index()];
            step.write(Write::Delete { key: key.clone() });
            partition.as_mut().expect("the name is beyond partition 0").vacated_names.push((key, value));
        }
    }
    if let Some(path_hash) = header.get_path_hash(directory) {
        let table = step.get_table().clone();
        for (key, value) in scan_range(&table, ranges::get_unlinked_range(path_hash, shards.get_partition_start(1))) {
            step.yield_if_due().await?;
            let Some(RowKey::Unlinked(_, name_hash)) = RowKey::decode(&key) else { continue };
            let partition = &mut partitions[shards.get_partition_shard(directory, name_hash).to_index()];
            partition.as_mut().expect("the name is beyond partition 0").unlinked_rows.push((name_hash, value));
        }
    }
    probe!("namespace.directory_split");
    probe!("namespace.revived_member_split" if header.state == DirectoryState::Revived);
    let file_partitions =
        (header.state == DirectoryState::Revived).then_some(file_partitions | u32::from(header.file_count > 0));
    header.is_split = true;
    step.write(Write::Put { key: header_key, value: encode(&header) });
    if union.is_some() {
        write_union(shards.get_home_shard(directory), directory, union, &mut |write| step.write(write));
    }
    let create_message = |(index, partition)| (ShardId(index), SplitMessage { directory, partition, file_partitions });
    Ok((0..).zip(partitions).map(create_message).collect())
}

/// `new_record` is that of the directory if `shard` is the topology shard, and the job has written it.
pub(crate) async fn accept_partition(
    state: &NodeState,
    shard: ShardId,
    step: &mut JobStep,
    SplitMessage { directory, partition, file_partitions }: SplitMessage,
    new_record: Option<DirectoryRecord>,
) -> Result<(), JobAborted> {
    step.write(Write::Put { key: RowKey::Split(directory).encode(), value: Bytes::new() });
    if let Some(file_partitions) = file_partitions.filter(|_| shard == ShardId::TOPOLOGY) {
        state.topology.catch_up(step).await?;
        step.lock(get_directory_lock(directory), LockMode::Exclusive).await?;
        let record = new_record.or_else(|| state.topology.borrow().get_record(directory));
        let record = DirectoryRecord { file_partitions, ..record.expect("a revived directory has a record") };
        write_directory(directory, &record, &mut |write| step.write(write));
    }
    let Some(Partition { mut header, union, entries, vacated_names, unlinked_rows }) = partition else { return Ok(()) };
    step.lock(get_header_lock(directory), LockMode::Exclusive).await?;
    for entry in &entries {
        step.yield_if_due().await?;
        header.file_count += write_entry(None, Some(entry), &mut |write| step.write(write)).unsigned_abs();
    }
    for (key, value) in vacated_names {
        step.yield_if_due().await?;
        step.write(Write::Put { key, value });
    }
    for (name_hash, value) in unlinked_rows {
        let path_hash = header.get_path_hash(directory).expect("the rows were found by this hash");
        step.yield_if_due().await?;
        step.lock(get_path_lock(path_hash, name_hash), LockMode::Exclusive).await?;
        step.write(Write::Put { key: RowKey::Unlinked(path_hash, name_hash).encode(), value });
    }
    step.write(Write::Put { key: RowKey::Header(directory).encode(), value: encode(&header) });
    if header.state != DirectoryState::Live {
        step.write(Write::Put { key: RowKey::Inactive(directory).encode(), value: Bytes::new() });
    }
    if union.is_some() {
        write_union(shard, directory, union.as_ref(), &mut |write| step.write(write));
    }
    Ok(())
}
