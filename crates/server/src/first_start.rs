//! Tells an emptied node from a new one, by a record outside its data directory.
//!
//! The record is the empty file `started/CLUSTER_ID-NODE` in the cluster directory. It is written after the node's log
//! directory, and before anything in that. The empty file `started/CLUSTER_ID-NODE+INDEX` records that the site has had an
//! added node with that index.

use std::io;
use std::path::{Path, PathBuf};

use pandofs_runtime::SharedRuntime;
use pandofs_runtime_host::HostDisk;
use pandofs_transport::{Membership, SiteId};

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
    let name = format_record_name(identity);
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

fn format_record_name(identity: &NodeIdentity) -> String {
    format!("{}-{}", identity.cluster_id, identity.node_name)
}

/// The added nodes of its site that a node has known.
pub(crate) struct AddedNodeRecords {
    directory: PathBuf,
    prefix: String,
}

impl AddedNodeRecords {
    pub fn new(cluster_path: &Path, identity: &NodeIdentity) -> Self {
        Self { directory: cluster_path.join(RECORD_DIRECTORY_NAME), prefix: format_record_name(identity) }
    }

    fn format_name(&self, node_index: usize) -> String {
        format!("{}+{node_index}", self.prefix)
    }

    pub fn contains(&self, node_index: usize) -> bool {
        self.directory.join(self.format_name(node_index)).exists()
    }

    /// Records each node from `node_index` on, as the maps of `site` list them. Never ends.
    pub async fn follow_maps(
        self,
        runtime: SharedRuntime,
        membership: Membership,
        site: SiteId,
        mut node_index: usize,
    ) {
        loop {
            let map = membership.get_map(site);
            while node_index < map.nodes.len() {
                let (directory, name) = (self.directory.clone(), self.format_name(node_index));
                if let Err(error) = runtime.run_blocking(move || create_empty_file(&directory, &name)).await {
                    tracing::warn!("cannot record an added node in {}: {error}", self.directory.display());
                }
                node_index += 1;
            }
            membership.wait_for_newer_map(site, map.version).await;
        }
    }
}

pub(crate) fn create_empty_file(directory: &Path, name: &str) -> io::Result<()> {
    let disk = HostDisk::open(directory)?;
    disk.open_file(name)?.sync_data()?;
    disk.sync_directory()
}
