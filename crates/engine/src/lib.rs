//! Ordered tables with a write-back layer over a key-value engine.
