//! The further disks of a node. Each is a [data directory](crate::data_directory) that has only `chunks/`.
//!
//! The file `mount-points.toml` in the node's own data directory maps each of them to the mount point below which it was last
//! opened. A new directory below another one is not created, because its disk would later be mounted over it.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use pandofs_runtime::disk::Disk;
use pandofs_runtime_host::HostDisk;
use pandofs_transport::Plane;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::data_directory::{DataDirectory, NodeIdentity, attach_path, has_identity};
use crate::{DiskMonitor, DiskRole, ServerError};

const MOUNT_POINTS_FILE_NAME: &str = "mount-points.toml";

type MountPoints = BTreeMap<String, String>;

pub(crate) struct ChunkDirectory {
    pub disk: Arc<dyn Disk>,
    _directory: DataDirectory,
}

/// Omits a directory whose disk fails or is not mounted, and tells `monitor`. One that belongs to another node or process is an error.
pub(crate) fn open_chunk_directories(
    data_directory: &DataDirectory,
    paths: &[PathBuf],
    identity: &NodeIdentity,
    monitor: &Arc<DiskMonitor>,
) -> Result<Vec<ChunkDirectory>, ServerError> {
    let stored_text = data_directory.read_file(MOUNT_POINTS_FILE_NAME);
    let stored: MountPoints = stored_text.and_then(|text| toml::from_str(&text).ok()).unwrap_or_default();
    let mut mount_points = MountPoints::new();
    let mut open_directory = |path: &PathBuf| {
        let (key, mount_point) = (path.display().to_string(), find_mount_point(path));
        if let Some(expected) = stored.get(&key) {
            mount_points.insert(key.clone(), expected.clone());
            if *expected != mount_point && !has_identity(path) {
                let cause = format!("it has no data, and no disk is mounted at {expected}");
                return Err(attach_path(path)(io::Error::other(cause)));
            }
        }
        let directory = DataDirectory::open(path, identity).map_err(|error| match error {
            ServerError::DataDirectory { .. } if !path.exists() => attach_path(path)(io::Error::other(
                "it does not exist and cannot be created; mount its disk, or create it for the node's user",
            )),
            error => error,
        })?;
        let [segments_path, _] = directory.get_loop_paths(Plane::Data, 0);
        let disk = HostDisk::open(&segments_path).map_err(attach_path(&segments_path))?;
        mount_points.insert(key, mount_point);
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
    if mount_points != stored {
        let text = toml::to_string(&mount_points).expect("a map of strings is a table");
        if let Err(error) = data_directory.replace_file(MOUNT_POINTS_FILE_NAME, &text) {
            tracing::warn!("cannot write {MOUNT_POINTS_FILE_NAME}: {error}");
        }
    }
    Ok(directories)
}

/// The top of the mount that holds `path`, or would hold it. Before Linux 5.8, a bind mount within one file system is not detected.
fn find_mount_point(path: &Path) -> String {
    let existing = path.ancestors().find_map(|ancestor| ancestor.canonicalize().ok()).unwrap_or_default();
    let find_mount_id = |path: &Path| {
        let status = statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID).ok()?;
        Some((status.stx_dev_major, status.stx_dev_minor, status.stx_mnt_id))
    };
    let mount_id = find_mount_id(&existing);
    existing
        .ancestors()
        .take_while(|ancestor| find_mount_id(ancestor) == mount_id)
        .last()
        .unwrap_or(path)
        .display()
        .to_string()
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
        let own = DataDirectory::open(&root.path().join("data"), &identity).unwrap();
        let [failed, intact] = ["file/disk", "disk"].map(|name| root.path().join(name));
        assert_eq!(open_chunk_directories(&own, &[failed, intact.clone()], &identity, &monitor).unwrap().len(), 1);
        assert!(monitor.get_health().failures[&DiskRole::Chunks].contains("file/disk"));
        let error = open_chunk_directories(&own, &[intact.clone(), intact], &identity, &monitor).err().unwrap();
        assert!(error.to_string().contains("is using it"), "{error}");
    }
}
