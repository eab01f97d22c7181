//! Deterministic runtime, network and disk with fault injection.
