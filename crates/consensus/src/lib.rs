//! Many Raft groups on one shared write-ahead log.
