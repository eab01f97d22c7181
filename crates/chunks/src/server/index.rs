//! The rows of a chunk server's database.
//!
//! | Key | Value |
//! |---|---|
//! | 0 | the format version |
//! | 1 | the position up to which the segments are indexed |
//! | 2, chunk id | the position of the chunk's record |
//! | 3, chunk id, height | nothing; the site is known to hold this subtree durably |
//! | 4, node index, position | a chunk id; that node should hold the chunk too, and has not confirmed it |
//!
//! A checkpoint is atomic, and the rows of a record are written together with row 1. So recovery restores them by
//! indexing the segments from that position on. Rows 3 are a cache, which a crash may shorten.

use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use pandofs_engine::{Database, KeyRange, ScanLimit, Table};
use pandofs_runtime::SharedRuntime;
use pandofs_transport::{NodeId, ShardId};
use tokio::sync::Notify;

use super::segment::Position;
use crate::chunk::ChunkId;
use crate::protocol::{MAX_BATCH_LENGTH, Subtree};

const FORMAT_VERSION: u8 = 1;
const VERSION_KEY: [u8; 1] = [0];
const END_KEY: [u8; 1] = [1];
const RECORD_PREFIX: u8 = 2;
const COMPLETE_PREFIX: u8 = 3;
const UNCONFIRMED_PREFIX: u8 = 4;
/// Bounds the rows in memory, and the segment bytes that recovery reads.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);

fn encode_record_key(chunk: &ChunkId) -> Vec<u8> {
    [&[RECORD_PREFIX][..], &chunk.to_bytes()].concat()
}

fn encode_complete_key(subtree: &Subtree) -> Vec<u8> {
    [&[COMPLETE_PREFIX][..], &subtree.chunk.to_bytes(), &[subtree.height]].concat()
}

fn encode_unconfirmed_key(peer: NodeId, position: Position) -> Vec<u8> {
    [&[UNCONFIRMED_PREFIX][..], &peer.index.to_be_bytes(), &position.to_bytes()].concat()
}

pub struct Index {
    database: Rc<Database>,
    table: Table,
    changed: Notify,
}

impl Index {
    pub fn open(database: Rc<Database>) -> io::Result<Self> {
        let table = database.get_table(ShardId::TOPOLOGY);
        match table.get(&VERSION_KEY).as_deref() {
            None => table.put(VERSION_KEY, [FORMAT_VERSION]),
            Some([FORMAT_VERSION]) => {}
            Some(version) => {
                return Err(io::Error::other(format!(
                    "the chunk index has format version {version:?}, but this build supports only {FORMAT_VERSION}"
                )));
            }
        }
        Ok(Self { database, table, changed: Notify::new() })
    }

    /// The position after the last indexed record.
    pub fn get_end(&self) -> Position {
        self.table.get(&END_KEY).and_then(|value| Position::from_bytes(&value)).unwrap_or_default()
    }

    pub fn find_record(&self, chunk: &ChunkId) -> Option<Position> {
        Position::from_bytes(&self.table.get(&encode_record_key(chunk))?)
    }

    /// Adds a durable record that follows all indexed ones, and that `peers` have yet to confirm.
    pub fn add_record(&self, chunk: &ChunkId, position: Position, peers: &[NodeId]) {
        self.table.put(encode_record_key(chunk), position.to_bytes());
        for &peer in peers {
            self.table.insert(encode_unconfirmed_key(peer, position), chunk.to_bytes());
        }
        self.table.put(END_KEY, position.skip_record(chunk).to_bytes());
        self.changed.notify_one();
    }

    pub fn is_complete(&self, subtree: &Subtree) -> bool {
        self.table.get(&encode_complete_key(subtree)).is_some()
    }

    pub fn mark_complete(&self, subtree: &Subtree) {
        self.table.put(encode_complete_key(subtree), []);
        self.changed.notify_one();
    }

    /// The first batch of records within `positions` that `peer` has not confirmed.
    pub fn list_unconfirmed(&self, peer: NodeId, positions: Range<Position>) -> Vec<(ChunkId, Position)> {
        let [start, end] = [positions.start, positions.end].map(|position| encode_unconfirmed_key(peer, position));
        let rows = self.table.scan(&KeyRange::new(start, end), ScanLimit::with_row_count(MAX_BATCH_LENGTH));
        let decode_row =
            |key: &[u8], value| Some((ChunkId::from_bytes(value)?, Position::from_bytes(key.last_chunk::<16>()?)?));
        rows.iter().filter_map(|(key, value)| decode_row(key, value)).collect()
    }

    pub fn mark_confirmed(&self, peer: NodeId, position: Position) {
        self.table.delete(encode_unconfirmed_key(peer, position));
        self.changed.notify_one();
    }

    /// After a failure the rows stay in memory, and the next checkpoint includes them.
    pub async fn write_checkpoint(&self) {
        if let Err(error) = self.database.write_checkpoint().await {
            tracing::warn!("cannot write a checkpoint of the chunk index: {error}");
            self.changed.notify_one();
        }
    }

    pub async fn run_checkpoints(&self, runtime: &SharedRuntime) {
        loop {
            self.changed.notified().await;
            runtime.sleep(CHECKPOINT_INTERVAL).await;
            self.write_checkpoint().await;
        }
    }
}
