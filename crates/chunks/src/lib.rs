//! Immutable, checksummed file data and its manifests. This crate knows nothing about names.
//!
//! - A [`Manifest`] describes the bytes of one version: inline, or as a copy-on-write tree of extents over chunks.
//! - A [`FileEditor`] turns a manifest and a sequence of edits into a new manifest.
//! - A [`ChunkClient`] reads and writes chunks at its own site, and makes the site fetch those of remote versions.
//! - A [`ChunkServer`] stores the replicas of one node.
//! - A [`Collector`] frees the chunks of a site that nothing refers to.
//!
//! A chunk is identified by its BLAKE3 hash, so every request is idempotent, all copies at all sites are
//! equivalent, and a read either returns the right bytes or fails.

mod cache;
mod chunk;
mod client;
mod collector;
mod comparison;
mod compression;
mod editor;
mod error;
mod fence;
mod lease;
mod manifest;
mod marker;
mod outage;
mod placement;
mod priority;
mod protocol;
mod quorum_write;
mod replicas;
mod restoration;
mod rpc;
mod server;
mod shipping_batcher;
mod single_flight;
mod snapshot_usage;
mod status;
mod survival;
mod tree;
mod upload_budget;
mod wan_protocol;
mod window;

pub use client::{ChunkClient, ChunkOptions};
pub use collector::{Collector, NodePoll, PeerLeases, References};
pub use editor::{ChunkEpochs, ChunkRun, FileEditor, SharedEditor, Snapshot};
pub use error::ChunkError;
pub use lease::LEASE_DELAY;
pub use manifest::{MAX_FILE_BYTES, MAX_INLINE_BYTES, MAX_MANIFEST_BYTES, Manifest};
pub use marker::{MarkPlan, MarkReport, Marker, ReferenceBatch};
pub use priority::Priority;
pub use protocol::Subtree;
pub use server::{ChunkServer, EpochSource};
pub use snapshot_usage::{SnapshotSpan, SnapshotUsage};
pub use status::{ChunkCounters, ChunkStatus, LinkStatus};
pub use survival::ContentUsage;
