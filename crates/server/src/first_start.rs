//! Tells an emptied node from a new one, by a record outside its data directory.
//!
//! The record is the empty file `started/CLUSTER_ID-NODE` in the cluster directory. It is durable before the node's first log.

use std::io;
use std::path::Path;

use pandofs_runtime_host::HostDisk;

use crate::data_directory::NodeIdentity;

const RECORD_DIRECTORY_NAME: &str = "started";

/// Returns whether the node has started with `cluster_path` before. A directory that cannot hold the record gives false.
pub(crate) fn record_start(cluster_path: &Path, identity: &NodeIdentity) -> bool {
    let directory = cluster_path.join(RECORD_DIRECTORY_NAME);
    let name = format!("{}-{}", identity.cluster_id, identity.node_name);
    let is_recorded = directory.join(&name).exists();
    if !is_recorded && let Err(error) = create_empty_file(&directory, &name) {
        tracing::warn!(
            "cannot write to {}, so this node cannot detect that it was emptied: {error}",
            directory.display()
        );
    }
    is_recorded
}

pub(crate) fn create_empty_file(directory: &Path, name: &str) -> io::Result<()> {
    let disk = HostDisk::open(directory)?;
    disk.open_file(name)?.sync_data()?;
    disk.sync_directory()
}
