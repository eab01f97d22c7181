//! `fsck` on simulated clusters, and on their rows after a deliberate corruption.

mod corruption;
mod fixture;
mod online;
