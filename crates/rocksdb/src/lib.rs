//! The RocksDB implementation of the key-value engine.
