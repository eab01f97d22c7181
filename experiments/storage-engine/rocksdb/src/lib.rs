//! The RocksDB implementation of the key-value engine.
//!
//! A checkpoint is already sorted, so it is written as one SST file and ingested, bypassing RocksDB's write-ahead log
//! and memtable. The manifest record that adds the file is the commit point. `journal/storage-engine.md` compares this
//! with a write batch.

mod compaction;
mod engine;
mod format;
mod options;
mod reader;

pub use engine::RocksDbEngine;
pub use options::{RocksDbOptions, Tuning};
