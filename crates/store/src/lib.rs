//! Sharded transactions, snapshot reads and causal replication between sites.
