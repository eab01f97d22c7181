//! The further disks of a node. Each is a [data directory](crate::data_directory) that has only `chunks/`.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use pandofs_runtime::disk::Disk;
use pandofs_runtime_host::HostDisk;
use pandofs_transport::Plane;

use crate::data_directory::{DataDirectory, NodeIdentity, attach_path};
use crate::{DiskMonitor, DiskRole, ServerError};

pub(crate) struct ChunkDirectory {
    pub disk: Arc<dyn Disk>,
    _directory: DataDirectory,
}

/// Omits a directory whose disk fails or is not mounted, and tells `monitor`. One that belongs to another node or process is an error.
pub(crate) fn open_chunk_directories(
    paths: &[PathBuf],
    identity: &NodeIdentity,
    monitor: &Arc<DiskMonitor>,
) -> Result<Vec<ChunkDirectory>, ServerError> {
    let open_directory = |path: &PathBuf| {
        let directory = DataDirectory::open(path, identity).map_err(|error| match error {
            ServerError::DataDirectory { .. } if !path.exists() => attach_path(path)(io::Error::other(
                "it does not exist and cannot be created; mount its disk, or create it for the node's user",
            )),
            error => error,
        })?;
        let [segments_path, _] = directory.get_loop_paths(Plane::Data, 0);
        let disk = HostDisk::open(&segments_path).map_err(attach_path(&segments_path))?;
        Ok(ChunkDirectory { disk: monitor.watch_disk(DiskRole::Chunks, disk), _directory: directory })
    };
    let mut directories = Vec::new();
    for path in paths {
        match open_directory(path) {
            Err(error @ ServerError::Io { .. }) => {
                tracing::error!("the node starts without one of its chunk_directories: {error}");
                monitor.record_absent_disk(DiskRole::Chunks, error.to_string());
            }
            result => directories.push(result?),
        }
    }
    Ok(directories)
}

#[cfg(test)]
mod tests {
    use pandofs_transport::Layout;

    use super::*;

    #[test]
    fn a_failed_directory_is_reported_and_a_repeated_one_is_refused() {
        let (root, monitor) = (tempfile::tempdir().unwrap(), Arc::<DiskMonitor>::default());
        let layout = Layout::create_uniform(&["austin"], 3, 4);
        let identity = NodeIdentity { cluster_id: "first".into(), node_name: "austin-0".into(), layout };
        std::fs::write(root.path().join("file"), "").unwrap();
        let [failed, intact] = ["file/disk", "disk"].map(|name| root.path().join(name));
        assert_eq!(open_chunk_directories(&[failed, intact.clone()], &identity, &monitor).unwrap().len(), 1);
        assert!(monitor.get_health().failures[&DiskRole::Chunks].contains("file/disk"));
        let error = open_chunk_directories(&[intact.clone(), intact], &identity, &monitor).err().unwrap();
        assert!(error.to_string().contains("is using it"), "{error}");
    }
}
