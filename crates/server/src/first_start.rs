//! Tells an emptied node from a new one, by a record outside its data directory.
//!
//! The record is the empty file `started/CLUSTER_ID-NODE` in the cluster directory. It is written after the node's log
//! directory, and before anything in that.

use std::io;
use std::path::Path;

use pandofs_runtime_host::HostDisk;

use crate::ServerError;
use crate::data_directory::{DataDirectory, NodeIdentity};

const RECORD_DIRECTORY_NAME: &str = "started";

/// Returns whether the node has ever lost its log. Call before the log is opened.
pub(crate) fn record_start(
    cluster_path: &Path,
    identity: &NodeIdentity,
    data: &DataDirectory,
) -> Result<bool, ServerError> {
    let directory = cluster_path.join(RECORD_DIRECTORY_NAME);
    let name = format!("{}-{}", identity.cluster_id, identity.node_name);
    let is_recorded = directory.join(&name).exists();
    let is_emptied = data.prepare_log(is_recorded)?;
    if !is_recorded && let Err(error) = create_empty_file(&directory, &name) {
        tracing::warn!(
            "cannot write to {}, so this node cannot detect that it was emptied: {error}",
            directory.display()
        );
    }
    Ok(is_emptied)
}

pub(crate) fn create_empty_file(directory: &Path, name: &str) -> io::Result<()> {
    let disk = HostDisk::open(directory)?;
    disk.open_file(name)?.sync_data()?;
    disk.sync_directory()
}
