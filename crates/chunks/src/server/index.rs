//! The rows of a chunk server's database.
//!
//! | Key | Value |
//! |---|---|
//! | 0 | the format version |
//! | 1 | the greatest end of a record that has been indexed |
//! | 2, chunk id | the position of the chunk's record, the last epoch in which the chunk was used, and its stored length if it is compressed |
//! | 3, chunk id, height | an epoch; the site holds this subtree, and no sweep up to that epoch frees any of it |
//! | 4, node index, position | a chunk id; that node should hold the chunk too, and has failed to confirm it |
//! | 5, segment | [`SegmentUsage`] |
//! | 6, position | the chunk id whose row 2 has this position |
//! | 7 | the highest epoch that this node has seen |
//! | 8 | the position at which the scrub continues |
//! | 9 | in version 1, instead of rows 12: the position from which on no record has been probed |
//! | 10 | the site map of the last balancing pass |
//! | 11, segment | the offset up to which this segment, which can still grow, is indexed |
//! | 12, segment | the offsets of the records for which the other replicas have not been probed |
//! | 13 | whether the node has lost records since the site's last audit |
//! | 14, chunk id | nothing; the chunk's record was in a segment that is missing, and the node has not stored it again |
//! | 15, segment | the offset from which its recovery has met an unreadable sector, so it can have records that are not indexed |
//!
//! A checkpoint is atomic, and the rows of a record are written together with rows 1, 5 and 11. So recovery restores them by
//! indexing what follows rows 1 and 11, and the segments without a row 5. Rows 3 are a cache, which a crash may shorten.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_runtime::codec::{decode, decode_prefix, encode};
use pandofs_runtime::{LocalBoxFuture, SharedRuntime};
use pandofs_storage::{Database, KeyRange, ScanLimit, Table};
use pandofs_transport::{NodeId, ShardId, SiteMap};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Notify};

use super::record::RecordLocation;
use super::segment::Position;
use crate::chunk::{ChunkId, Fingerprint};
use crate::protocol::{MAX_BATCH_LENGTH, Subtree};

const FORMAT_VERSION: u8 = 2;
const VERSION_KEY: [u8; 1] = [0];
const END_KEY: [u8; 1] = [1];
const RECORD_PREFIX: u8 = 2;
const COMPLETE_PREFIX: u8 = 3;
const UNCONFIRMED_PREFIX: u8 = 4;
const SEGMENT_PREFIX: u8 = 5;
const POSITION_PREFIX: u8 = 6;
const EPOCH_KEY: [u8; 1] = [7];
const SCRUB_KEY: [u8; 1] = [8];
const CONFIRMED_KEY: [u8; 1] = [9];
const MAP_KEY: [u8; 1] = [10];
const OPEN_PREFIX: u8 = 11;
const UNPROBED_PREFIX: u8 = 12;
const LOSS_KEY: [u8; 1] = [13];
const MISSING_PREFIX: u8 = 14;
const UNREAD_PREFIX: u8 = 15;
/// Bounds the rows in memory, and the segment bytes that recovery reads.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordRow {
    pub position: Position,
    pub epoch: u64,
    compressed_length: Option<u32>,
}

impl RecordRow {
    pub fn to_location(self, chunk: ChunkId) -> RecordLocation {
        RecordLocation { chunk, position: self.position, stored_length: self.compressed_length.unwrap_or(chunk.length) }
    }

    fn encode(self) -> Bytes {
        match self.compressed_length {
            Some(length) => encode(&(self.position, self.epoch, length)),
            None => encode(&(self.position, self.epoch)),
        }
    }

    fn decode(value: &[u8]) -> Option<Self> {
        let (position, epoch) = decode_prefix(value)?;
        let compressed_length = decode_prefix(value).map(|(_, _, length): (Position, u64, u32)| length);
        Some(Self { position, epoch, compressed_length })
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SegmentUsage {
    /// The records that were ever written.
    pub written_bytes: u64,
    /// The records that the index refers to.
    pub live_bytes: u64,
}

/// The progress of a scan, in key order, over the chunks with certain fingerprints.
pub struct Cursor(KeyRange);

impl Cursor {
    pub fn for_records(fingerprints: &RangeInclusive<Fingerprint>) -> Self {
        Self::new(RECORD_PREFIX, fingerprints)
    }

    pub fn for_complete_subtrees(fingerprints: &RangeInclusive<Fingerprint>) -> Self {
        Self::new(COMPLETE_PREFIX, fingerprints)
    }

    fn new(prefix: u8, fingerprints: &RangeInclusive<Fingerprint>) -> Self {
        let [first, last] =
            [fingerprints.start(), fingerprints.end()].map(|bound| encode_key(prefix, &[&bound.to_be_bytes()]));
        Self(KeyRange { start: first.into(), end: KeyRange::with_prefix(last).end })
    }
}

fn encode_key(prefix: u8, fields: &[&[u8]]) -> Vec<u8> {
    let mut key = Vec::with_capacity(1 + fields.iter().map(|field| field.len()).sum::<usize>());
    key.push(prefix);
    fields.iter().for_each(|field| key.extend_from_slice(field));
    key
}

fn encode_record_key(chunk: &ChunkId) -> [u8; 1 + ChunkId::ENCODED_BYTES] {
    let mut key = [RECORD_PREFIX; _];
    key[1..].copy_from_slice(&chunk.to_bytes());
    key
}

fn encode_missing_key(chunk: &ChunkId) -> Vec<u8> {
    encode_key(MISSING_PREFIX, &[&chunk.to_bytes()])
}

fn encode_complete_key(subtree: &Subtree) -> Vec<u8> {
    encode_key(COMPLETE_PREFIX, &[&subtree.chunk.to_bytes(), &[subtree.height]])
}

fn encode_unconfirmed_key(peer: NodeId, position: Position) -> Vec<u8> {
    encode_key(UNCONFIRMED_PREFIX, &[&peer.index.to_be_bytes(), &position.to_bytes()])
}

fn encode_segment_key(prefix: u8, segment: u64) -> Vec<u8> {
    encode_key(prefix, &[&segment.to_be_bytes()])
}

fn encode_position_key(position: Position) -> Vec<u8> {
    encode_key(POSITION_PREFIX, &[&position.to_bytes()])
}

pub struct Index {
    database: Rc<Database>,
    table: Table,
    /// A copy of its row.
    epoch: Cell<u64>,
    /// The epoch that a checkpoint of [`Self::store_epoch`] has made durable.
    stored_epoch: Mutex<Option<u64>>,
    /// False only if there is no row 14.
    has_missing_records: Cell<bool>,
    changed: Notify,
    /// Checkpoints must not overlap. One that its caller has stopped waiting for remains here.
    checkpoint: Mutex<Option<LocalBoxFuture<'static, io::Result<()>>>>,
}

impl Index {
    pub fn open(database: Rc<Database>) -> io::Result<Self> {
        let table = database.get_table(ShardId::TOPOLOGY);
        if table.is_damaged() {
            tracing::warn!("the chunk index is damaged, so it is rebuilt from the segments");
            table.clear();
        }
        let version = table.get(&VERSION_KEY);
        match version.as_deref() {
            None | Some([1]) => table.put(VERSION_KEY, [FORMAT_VERSION]),
            Some([FORMAT_VERSION]) => {}
            Some(version) => {
                return Err(io::Error::other(format!(
                    "the chunk index has format version {version:?}, but this build supports only 1 to {FORMAT_VERSION}"
                )));
            }
        }
        let epoch = Cell::new(table.get(&EPOCH_KEY).and_then(|value| decode(&value).ok()).unwrap_or(0));
        let missing_rows = table.scan(&KeyRange::with_prefix([MISSING_PREFIX]), ScanLimit::with_row_count(1));
        let index = Self {
            has_missing_records: Cell::new(!missing_rows.is_empty()),
            database,
            table,
            epoch,
            stored_epoch: Mutex::default(),
            changed: Notify::new(),
            checkpoint: Mutex::default(),
        };
        if version.as_deref() == Some(&[1]) {
            index.convert_confirmed_position();
        }
        Ok(index)
    }

    fn convert_confirmed_position(&self) {
        let confirmed: Position = self.get_row(&CONFIRMED_KEY).unwrap_or_default();
        for (segment, _) in self.list_segments().into_iter().filter(|(segment, _)| *segment >= confirmed.segment) {
            let start = confirmed.max(Position { segment, offset: 0 });
            self.put_row(&encode_segment_key(UNPROBED_PREFIX, segment), &(start.offset..u64::MAX));
        }
        self.delete_row(&CONFIRMED_KEY);
    }

    /// A position after all indexed records.
    pub fn get_end(&self) -> Position {
        self.get_row(&END_KEY).unwrap_or_default()
    }

    pub fn get_epoch(&self) -> u64 {
        self.epoch.get()
    }

    pub fn raise_epoch(&self, epoch: u64) {
        if epoch > self.get_epoch() {
            self.epoch.set(epoch);
            self.put_row(&EPOCH_KEY, &epoch);
        }
    }

    /// Makes the epoch durable. All markers of a round share one checkpoint.
    pub async fn store_epoch(&self) -> io::Result<()> {
        let mut stored_epoch = self.stored_epoch.lock().await;
        let epoch = self.get_epoch();
        if *stored_epoch != Some(epoch) {
            self.write_checkpoint().await?;
            *stored_epoch = Some(epoch);
        }
        Ok(())
    }

    /// Whether no record has ever been indexed.
    pub fn is_new(&self) -> bool {
        self.get_end() == Position::default()
    }

    pub fn has_unaudited_loss(&self) -> bool {
        self.get_row(&LOSS_KEY).unwrap_or(false)
    }

    pub fn set_unaudited_loss(&self, has_loss: bool) {
        self.put_row(&LOSS_KEY, &has_loss);
    }

    /// Whether `chunk` can return with a disk that this node lacks.
    pub fn is_record_missing(&self, chunk: &ChunkId) -> bool {
        self.has_missing_records.get() && self.table.get(&encode_missing_key(chunk)).is_some()
    }

    pub fn mark_record_missing(&self, chunk: &ChunkId) {
        self.has_missing_records.set(true);
        self.put_row(&encode_missing_key(chunk), &());
    }

    pub fn find_map(&self) -> Option<SiteMap> {
        self.get_row(&MAP_KEY)
    }

    pub fn set_map(&self, map: &SiteMap) {
        self.put_row(&MAP_KEY, map);
    }

    pub fn get_scrub_position(&self) -> Position {
        self.get_row(&SCRUB_KEY).unwrap_or_default()
    }

    pub fn set_scrub_position(&self, position: Position) {
        self.put_row(&SCRUB_KEY, &position);
    }

    /// Each lies within one segment.
    pub fn list_unprobed_ranges(&self) -> Vec<Range<Position>> {
        let to_positions =
            |(segment, Range { start, end })| Position { segment, offset: start }..Position { segment, offset: end };
        self.list_segment_rows(UNPROBED_PREFIX).into_iter().map(to_positions).collect()
    }

    /// The other replicas of the records of its segment before `position` have confirmed them, or have rows 4.
    pub fn mark_probed(&self, position: Position) {
        let key = encode_segment_key(UNPROBED_PREFIX, position.segment);
        match self.get_row::<Range<u64>>(&key).filter(|unprobed| position.offset < unprobed.end) {
            Some(unprobed) => self.put_row(&key, &(position.offset..unprobed.end)),
            None => self.delete_row(&key),
        }
    }

    pub fn find_record(&self, chunk: &ChunkId) -> Option<RecordRow> {
        RecordRow::decode(&self.table.get(&encode_record_key(chunk))?)
    }

    pub fn find_location(&self, chunk: ChunkId) -> Option<RecordLocation> {
        Some(self.find_record(&chunk)?.to_location(chunk))
    }

    /// Stamps the record of `chunk` with this node's epoch, and returns its previous one.
    pub fn retain_record(&self, chunk: &ChunkId) -> Option<u64> {
        let (row, epoch) = (self.find_record(chunk)?, self.get_epoch());
        if row.epoch < epoch {
            self.table.put(encode_record_key(chunk), RecordRow { epoch, ..row }.encode());
            self.changed.notify_one();
        }
        Some(row.epoch)
    }

    /// Adds durable records of one segment, which follow its indexed ones. Their chunks are distinct, and have no record.
    pub fn add_records(&self, records: &[RecordLocation], epoch: u64) {
        let (Some(first), Some(last)) = (records.first(), records.last()) else { return };
        for &RecordLocation { chunk, position, stored_length } in records {
            let compressed_length = (stored_length < chunk.length).then_some(stored_length);
            self.table.insert(encode_record_key(&chunk), RecordRow { position, epoch, compressed_length }.encode());
            self.table.insert(encode_position_key(position), chunk.to_bytes());
            if self.is_record_missing(&chunk) {
                self.delete_row(&encode_missing_key(&chunk));
            }
        }
        let byte_count: u64 = records.iter().map(RecordLocation::get_byte_count).sum();
        self.update_segment(last.position.segment, |usage| {
            usage.written_bytes += byte_count;
            usage.live_bytes += byte_count;
        });
        let key = encode_segment_key(UNPROBED_PREFIX, last.position.segment);
        let start = self.get_row(&key).map_or(first.position.offset, |unprobed: Range<u64>| unprobed.start);
        self.put_row(&key, &(start..last.get_end().offset));
        self.extend_segment(last.get_end());
    }

    /// Accounts for a record that follows the indexed ones of its segment, and that nothing refers to.
    pub fn add_dead_record(&self, location: RecordLocation) {
        self.update_segment(location.position.segment, |usage| usage.written_bytes += location.get_byte_count());
        self.extend_segment(location.get_end());
    }

    fn extend_segment(&self, end: Position) {
        self.put_row(&encode_segment_key(OPEN_PREFIX, end.segment), &end.offset);
        if end > self.get_end() {
            self.put_row(&END_KEY, &end);
        }
    }

    /// Call once all acknowledged records of `segment` are indexed, and no further one will follow.
    pub fn close_segment(&self, segment: u64) {
        self.delete_row(&encode_segment_key(OPEN_PREFIX, segment));
    }

    /// The segments that have not been closed, each with the offset up to which it is indexed.
    pub fn list_open_segments(&self) -> Vec<(u64, u64)> {
        self.list_segment_rows(OPEN_PREFIX)
    }

    /// The offset from which `segment` can have records that the disk has failed to read.
    pub fn find_unread_offset(&self, segment: u64) -> Option<u64> {
        self.get_row(&encode_segment_key(UNREAD_PREFIX, segment))
    }

    pub fn set_unread_offset(&self, segment: u64, offset: Option<u64>) {
        let key = encode_segment_key(UNREAD_PREFIX, segment);
        match offset {
            Some(offset) => self.put_row(&key, &offset),
            None => self.delete_row(&key),
        }
    }

    /// Returns whether `chunk` had a record.
    pub fn remove_record(&self, chunk: &ChunkId) -> bool {
        self.find_record(chunk).inspect(|row| self.remove_records(&[(*chunk, *row)])).is_some()
    }

    /// `records` are current rows.
    pub fn remove_records(&self, records: &[(ChunkId, RecordRow)]) {
        let mut freed_bytes = BTreeMap::<u64, u64>::new();
        for (chunk, row) in records {
            self.delete_row(&encode_record_key(chunk));
            self.delete_row(&encode_position_key(row.position));
            *freed_bytes.entry(row.position.segment).or_default() += row.to_location(*chunk).get_byte_count();
        }
        for (segment, byte_count) in freed_bytes {
            self.update_segment(segment, |usage| usage.live_bytes -= byte_count);
        }
    }

    /// The next batch of a cursor from [`Cursor::for_records`].
    pub fn scan_records(&self, cursor: &mut Cursor) -> Option<Vec<(ChunkId, RecordRow)>> {
        let decode_row =
            |(key, value): &(Bytes, Bytes)| Some((ChunkId::from_bytes(&key[1..])?, RecordRow::decode(value)?));
        Some(self.scan_rows(cursor)?.iter().filter_map(decode_row).collect())
    }

    /// The first batch of live records within `positions`.
    pub fn list_records(&self, positions: Range<Position>) -> Vec<(ChunkId, Position)> {
        self.list_positions(encode_position_key(positions.start), encode_position_key(positions.end))
    }

    /// Like [`Self::list_records`], with a further lookup for each.
    pub fn list_locations(&self, positions: Range<Position>) -> Vec<RecordLocation> {
        self.list_records(positions).into_iter().filter_map(|(chunk, _)| self.find_location(chunk)).collect()
    }

    /// The segments, in ascending order.
    pub fn list_segments(&self) -> Vec<(u64, SegmentUsage)> {
        self.list_segment_rows(SEGMENT_PREFIX)
    }

    pub fn has_segments(&self) -> bool {
        !self.table.scan(&KeyRange::with_prefix([SEGMENT_PREFIX]), ScanLimit::with_row_count(1)).is_empty()
    }

    fn list_segment_rows<T: DeserializeOwned>(&self, prefix: u8) -> Vec<(u64, T)> {
        let rows = self.table.scan(&KeyRange::with_prefix([prefix]), ScanLimit::UNLIMITED);
        let decode_row = |key: &[u8], value| Some((u64::from_be_bytes(*key.last_chunk()?), decode(value).ok()?));
        rows.iter().filter_map(|(key, value)| decode_row(key, value)).collect()
    }

    /// Adds the row of `segment` if it is missing.
    pub fn update_segment(&self, segment: u64, update: impl FnOnce(&mut SegmentUsage)) {
        let key = encode_segment_key(SEGMENT_PREFIX, segment);
        let mut usage = self.get_row(&key).unwrap_or_default();
        update(&mut usage);
        self.put_row(&key, &usage);
    }

    pub fn remove_segment(&self, segment: u64) {
        for prefix in [SEGMENT_PREFIX, OPEN_PREFIX, UNPROBED_PREFIX, UNREAD_PREFIX] {
            self.delete_row(&encode_segment_key(prefix, segment));
        }
    }

    pub fn is_complete(&self, subtree: &Subtree, epoch: u64) -> bool {
        self.get_row(&encode_complete_key(subtree)).is_some_and(|marked: u64| marked >= epoch)
    }

    pub fn mark_complete(&self, subtree: &Subtree, epoch: u64) {
        if !self.is_complete(subtree, epoch) {
            self.put_row(&encode_complete_key(subtree), &epoch);
        }
    }

    pub fn unmark_complete(&self, subtree: &Subtree) {
        self.delete_row(&encode_complete_key(subtree));
    }

    /// The next batch of a cursor from [`Cursor::for_complete_subtrees`], with their epochs.
    pub fn scan_complete_subtrees(&self, cursor: &mut Cursor) -> Option<Vec<(Subtree, u64)>> {
        let decode_row = |(key, value): &(Bytes, Bytes)| {
            let (&height, chunk) = key[1..].split_last()?;
            Some((Subtree { chunk: ChunkId::from_bytes(chunk)?, height }, decode(value).ok()?))
        };
        Some(self.scan_rows(cursor)?.iter().filter_map(decode_row).collect())
    }

    pub fn add_unconfirmed(&self, peer: NodeId, chunk: &ChunkId, position: Position) {
        self.table.put(encode_unconfirmed_key(peer, position), chunk.to_bytes());
    }

    /// The first batch of records within `positions` that `peer` has not confirmed.
    pub fn list_unconfirmed(&self, peer: NodeId, positions: Range<Position>) -> Vec<(ChunkId, Position)> {
        self.list_positions(encode_unconfirmed_key(peer, positions.start), encode_unconfirmed_key(peer, positions.end))
    }

    pub fn mark_confirmed(&self, peer: NodeId, position: Position) {
        self.delete_row(&encode_unconfirmed_key(peer, position));
    }

    /// After a failure the rows stay in memory, and the next checkpoint includes them.
    pub async fn write_checkpoint(&self) -> io::Result<()> {
        let mut checkpoint = self.checkpoint.lock().await;
        if let Some(abandoned) = checkpoint.as_mut() {
            let _ = abandoned.await;
        }
        let result = checkpoint.insert(Box::pin(self.database.write_checkpoint())).await;
        *checkpoint = None;
        result.inspect_err(|error| {
            tracing::warn!("cannot write a checkpoint of the chunk index: {error}");
            self.changed.notify_one();
        })
    }

    pub async fn run_checkpoints(&self, runtime: &SharedRuntime) {
        loop {
            self.changed.notified().await;
            runtime.sleep(CHECKPOINT_INTERVAL).await;
            let _ = self.write_checkpoint().await;
        }
    }

    fn get_row<T: DeserializeOwned>(&self, key: &[u8]) -> Option<T> {
        decode(&self.table.get(key)?).ok()
    }

    fn put_row(&self, key: &[u8], value: &impl Serialize) {
        self.table.put(key, encode(value));
        self.changed.notify_one();
    }

    fn delete_row(&self, key: &[u8]) {
        self.table.delete(key);
        self.changed.notify_one();
    }

    fn scan_rows(&self, Cursor(range): &mut Cursor) -> Option<Vec<(Bytes, Bytes)>> {
        let rows = self.table.scan(range, ScanLimit::with_row_count(MAX_BATCH_LENGTH));
        *range = range.start_after(&rows.last()?.0);
        Some(rows)
    }

    /// The first batch of rows whose keys end with a position, and whose values are chunk ids.
    fn list_positions(&self, start: Vec<u8>, end: Vec<u8>) -> Vec<(ChunkId, Position)> {
        let rows = self.table.scan(&KeyRange::new(start, end), ScanLimit::with_row_count(MAX_BATCH_LENGTH));
        let decode_row =
            |key: &[u8], value| Some((ChunkId::from_bytes(value)?, Position::from_bytes(key.last_chunk::<16>()?)?));
        rows.iter().filter_map(|(key, value)| decode_row(key, value)).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures_util::FutureExt;
    use pandofs_runtime_sim::Simulation;
    use pandofs_storage::MemoryEngine;
    use pandofs_transport::{ChunkNodes, NodeAddresses, NodeRecord, NodeState, Placement, Replica, ReplicaMove};

    use super::*;

    #[test]
    fn a_checkpoint_waits_for_one_that_its_caller_has_abandoned() {
        Simulation::run(1, async |simulation| {
            let runtime = simulation.get_runtime();
            let index = Index::open(Database::new(runtime, Arc::new(MemoryEngine::default()))).unwrap();
            assert!(index.write_checkpoint().now_or_never().is_none());
            index.write_checkpoint().await.unwrap();
        });
    }

    #[test]
    fn site_map_row_has_its_stored_encoding() {
        let create_node =
            |state, addresses| NodeRecord { name: "n".into(), addresses, state, chunk_epoch: 6, rack: None };
        let addresses = NodeAddresses { metadata: "m".into(), data: "d".into() };
        let replicas = [1, 2, 3].map(|node_index| Replica { node_index, generation: 4 });
        let replica_moves = [
            None,
            Some(ReplicaMove::Learning { rank: 1, node_index: 5 }),
            Some(ReplicaMove::Promoting { rank: 1, predecessor: replicas[0], successor_session: 7 }),
        ];
        let map = SiteMap {
            version: 9,
            nodes: vec![
                create_node(NodeState::Active, Some(addresses)),
                create_node(NodeState::Dead, None),
                create_node(NodeState::Draining, None),
                create_node(NodeState::Removed, None),
            ],
            placements: replica_moves.map(|replica_move| Placement { replicas, leader_rank: 2, replica_move }).into(),
            chunk_nodes: ChunkNodes { epoch: 8, current: (1..4).collect(), previous: vec![(0..3).collect()] },
        };
        let stored: [&[u8]; 8] = [
            &[9, 4, 1, b'n', 1, 1, b'm', 1, b'd', 0, 6],
            &[1, b'n', 0, 1, 6],
            &[1, b'n', 0, 2, 6],
            &[1, b'n', 0, 3, 6],
            &[3, 1, 4, 2, 4, 3, 4, 2, 0],
            &[1, 4, 2, 4, 3, 4, 2, 1, 0, 1, 5],
            &[1, 4, 2, 4, 3, 4, 2, 1, 1, 1, 1, 4, 7],
            &[8, 3, 1, 2, 3, 1, 3, 0, 1, 2],
        ];
        assert_eq!((MAP_KEY, &encode(&map)[..]), ([10], &stored.concat()[..]));
        assert_eq!(decode::<SiteMap>(&stored.concat()).unwrap(), map);
    }
}
