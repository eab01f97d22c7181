//! The data directory of a node.
//!
//! | Entry | Contents |
//! |---|---|
//! | `lock` | Empty; locked by the running process |
//! | `identity.toml` | `format_version`, `cluster_id`, `node_name` and the `layout` at the last start |
//! | `revocations.crl` | The newest revocation list that the node has learned, if any |
//! | `mount-points.toml` | See `chunk_directories` |
//! | `protocol-5` | Empty; exists once the node has learned that all nodes speak that protocol version |
//! | `log/`, `metadata/` | The Raft log and the engine of the first metadata event loop |
//! | `log-N/`, `metadata-N/` | Those of each further loop |
//! | `chunks/`, `chunk-index/` | The segments and the engine of the data plane |
//!
//! The identity is durable before any subdirectory is created. The format version of an older directory is raised before
//! anything else is written, so that the older release refuses it from then on.

use std::fs::{self, TryLockError};
use std::io;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};

use pandofs_cluster_config::{ClusterDirectory, get_first_cluster_id};
use pandofs_runtime::disk::Disk;
use pandofs_runtime_host::{HostDisk, HostError};
use pandofs_transport::{Layout, NEWEST_PROTOCOL_VERSION, NodeId, Plane};
use serde::{Deserialize, Serialize};

use crate::ServerError;

const FORMAT_VERSION: u32 = 5;
const LOCK_FILE_NAME: &str = "lock";
const IDENTITY_FILE_NAME: &str = "identity.toml";

#[derive(Serialize, Deserialize)]
struct IdentityFile<T> {
    format_version: u32,
    #[serde(flatten)]
    identity: T,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NodeIdentity {
    pub cluster_id: String,
    pub node_name: String,
    pub layout: Layout,
}

impl NodeIdentity {
    pub fn load(cluster: &ClusterDirectory, node: NodeId) -> Result<Self, ServerError> {
        Ok(Self {
            cluster_id: cluster.load_cluster_id().map_err(HostError::from)?,
            node_name: cluster.get_node_name(node).into(),
            layout: cluster.get_layout().clone(),
        })
    }
}

/// Makes the directories of the stopped `node`, which are from a backup, belong to the restored `cluster`.
pub fn adopt_data_directory(cluster: &ClusterDirectory, node: NodeId) -> Result<(), ServerError> {
    let chunk_directories = cluster.list_chunk_directories(node);
    if let Some(path) = chunk_directories.iter().find(|path| !path.exists()) {
        let reason = "it is one of the node's chunk_directories, and does not exist; restore it too, or create it empty \
                      to continue without its file data";
        return Err(ServerError::DataDirectory { path: path.clone(), reason: reason.into() });
    }
    adopt_directory(cluster, node, cluster.get_data_directory(node))?;
    let mut paths = chunk_directories.into_iter().filter(|path| has_identity(path));
    paths.try_for_each(|path| adopt_directory(cluster, node, path))
}

fn adopt_directory(cluster: &ClusterDirectory, node: NodeId, path: PathBuf) -> Result<(), ServerError> {
    let identity = NodeIdentity::load(cluster, node)?;
    let refuse = |reason: String| ServerError::DataDirectory { path: path.clone(), reason };
    let (first_id, identity_path) = (get_first_cluster_id(&identity.cluster_id), path.join(IDENTITY_FILE_NAME));
    if first_id == identity.cluster_id {
        return Err(refuse(format!("{:?} is not from `pandofs restore cluster`", cluster.get_path())));
    }
    let text = fs::read_to_string(&identity_path).map_err(attach_path(&identity_path))?;
    let stored_id = parse_identity(&text).map_err(refuse)?.identity.cluster_id;
    if get_first_cluster_id(&stored_id) != first_id {
        return Err(refuse(format!("it belongs to cluster {stored_id}, not {first_id}")));
    }
    let owner = fs::metadata(&identity_path).map_err(attach_path(&identity_path))?;
    let _directory = DataDirectory::open(&path, &NodeIdentity { cluster_id: stored_id, ..identity.clone() })?;
    cluster.remove_foreign_revocation_file(&path).map_err(HostError::from)?;
    HostDisk::open(&path).and_then(|disk| write_identity(&*disk, &identity)).map_err(attach_path(&identity_path))?;
    // Root can run this for a node that runs as another user.
    [identity_path, path.join(LOCK_FILE_NAME)]
        .iter()
        .try_for_each(|path| chown(path, Some(owner.uid()), None).map_err(attach_path(path)))
}

/// Exclusive access to a data directory that belongs to this node.
pub(crate) struct DataDirectory {
    path: PathBuf,
    _lock_file: fs::File,
}

impl DataDirectory {
    /// Creates the directory if it does not exist.
    pub fn open(path: &Path, identity: &NodeIdentity) -> Result<Self, ServerError> {
        let refuse = |reason: String| ServerError::DataDirectory { path: path.into(), reason };
        let disk = HostDisk::open(path).map_err(|cause| match cause.kind() {
            io::ErrorKind::PermissionDenied => refuse(format!("{cause}; `chown` it or its parent to the node's user")),
            _ => attach_path(path)(cause),
        })?;
        let lock_path = path.join(LOCK_FILE_NAME);
        let lock_file = fs::File::create(&lock_path).map_err(attach_path(&lock_path))?;
        lock_file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => refuse("another process is using it".into()),
            TryLockError::Error(cause) => attach_path(&lock_path)(cause),
        })?;
        let directory = Self { path: path.into(), _lock_file: lock_file };

        let identity_path = path.join(IDENTITY_FILE_NAME);
        match fs::read_to_string(&identity_path) {
            Ok(text) if check_identity(&text, identity).map_err(refuse)? => {}
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => return Err(attach_path(&identity_path)(cause)),
            Err(_) if directory.has_data() => return Err(refuse(format!("it has data but no {IDENTITY_FILE_NAME}"))),
            _ => write_identity(&*disk, identity).map_err(attach_path(&identity_path))?,
        }
        Ok(directory)
    }

    /// The directories of the disk and of the engine of one event loop of `plane`.
    pub fn get_loop_paths(&self, plane: Plane, loop_index: u8) -> [PathBuf; 2] {
        let names = match plane {
            Plane::Metadata => ["log", "metadata"],
            Plane::Data => ["chunks", "chunk-index"],
        };
        let suffix = if loop_index == 0 { String::new() } else { format!("-{loop_index}") };
        names.map(|name| self.path.join(format!("{name}{suffix}")))
    }

    /// The file whose existence opens the protocol gate at the start.
    pub fn get_protocol_marker_path(&self) -> PathBuf {
        self.path.join(format!("protocol-{NEWEST_PROTOCOL_VERSION}"))
    }

    pub fn read_file(&self, name: &str) -> Option<String> {
        fs::read_to_string(self.path.join(name)).ok()
    }

    /// Atomic and durable.
    pub fn replace_file(&self, name: &str, text: &str) -> io::Result<()> {
        replace_file(&*HostDisk::open(&self.path)?, name, text)
    }

    fn has_data(&self) -> bool {
        [Plane::Metadata, Plane::Data]
            .into_iter()
            .flat_map(|plane| self.get_loop_paths(plane, 0))
            .any(|path| path.exists())
    }
}

pub(crate) fn attach_path(path: &Path) -> impl FnOnce(io::Error) -> ServerError {
    move |cause| ServerError::Io { path: path.into(), cause }
}

fn write_identity(disk: &dyn Disk, identity: &NodeIdentity) -> io::Result<()> {
    let text = toml::to_string(&IdentityFile { format_version: FORMAT_VERSION, identity }).map_err(io::Error::other)?;
    replace_file(disk, IDENTITY_FILE_NAME, &text)
}

pub(crate) fn has_identity(path: &Path) -> bool {
    path.join(IDENTITY_FILE_NAME).exists()
}

fn replace_file(disk: &dyn Disk, name: &str, text: &str) -> io::Result<()> {
    let temporary_name = format!("{name}.new");
    let file = disk.open_file(&temporary_name)?;
    file.set_length(0)?;
    file.write_at(text.as_bytes(), 0)?;
    file.sync_data()?;
    disk.rename_file(&temporary_name, name)?;
    disk.sync_directory()
}

fn parse_identity(text: &str) -> Result<IdentityFile<NodeIdentity>, String> {
    let format_error = |error: toml::de::Error| format!("{IDENTITY_FILE_NAME} is invalid: {}", error.message());
    let IdentityFile::<toml::Table> { format_version, identity } = toml::from_str(text).map_err(format_error)?;
    if !(1..=FORMAT_VERSION).contains(&format_version) {
        return Err(format!(
            "it has format version {format_version}, but this program reads only 1 to {FORMAT_VERSION}"
        ));
    }
    Ok(IdentityFile { format_version, identity: identity.try_into().map_err(format_error)? })
}

/// Returns whether `text` is current: it can have an older version, or lack added sites. The error is the reason for which
/// the directory cannot be used.
fn check_identity(text: &str, expected: &NodeIdentity) -> Result<bool, String> {
    let IdentityFile { format_version, identity: stored } = parse_identity(text)?;
    if stored.cluster_id != expected.cluster_id {
        Err(format!("it belongs to cluster {}, not {}", stored.cluster_id, expected.cluster_id))
    } else if stored.node_name != expected.node_name {
        Err(format!("it belongs to node {}, not {}", stored.node_name, expected.node_name))
    } else if !expected.layout.is_extension_of(&stored.layout) {
        Err(format!(
            "the sites, nodes, data_shard_count or event_loop_count of the cluster file differ from those in {IDENTITY_FILE_NAME}"
        ))
    } else {
        Ok(format_version == FORMAT_VERSION && stored.layout == expected.layout)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_identity() -> NodeIdentity {
        let layout = Layout::create_uniform(&["austin", "munich"], 3, 4);
        NodeIdentity { cluster_id: "first".into(), node_name: "austin-0".into(), layout }
    }

    fn assert_refused(path: &Path, identity: &NodeIdentity, expected: &str) {
        let message = DataDirectory::open(path, identity).err().expect("the directory is refused").to_string();
        assert!(message.contains(expected), "{message}");
    }

    #[test]
    fn directory_is_exclusive_and_can_be_reopened() {
        let root = tempfile::tempdir().unwrap();
        let (path, identity) = (root.path().join("data/node"), create_identity());
        let directory = DataDirectory::open(&path, &identity).unwrap();
        assert_refused(&path, &identity, "another process");
        drop(directory);
        DataDirectory::open(&path, &identity).unwrap();
    }

    #[test]
    fn added_sites_can_be_appended_but_not_dropped() {
        let root = tempfile::tempdir().unwrap();
        DataDirectory::open(root.path(), &create_identity()).unwrap();
        let layout = Layout::create_uniform(&["austin", "munich", "haifa"], 3, 4);
        let mut extended = NodeIdentity { layout, ..create_identity() };
        assert_refused(root.path(), &extended, "differ");
        extended.layout.sites[2].is_added = true;
        DataDirectory::open(root.path(), &extended).unwrap();
        assert_refused(root.path(), &create_identity(), "differ");
    }

    #[test]
    fn older_format_version_is_raised() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join(IDENTITY_FILE_NAME);
        let stored = IdentityFile { format_version: 1, identity: create_identity() };
        fs::write(&path, toml::to_string(&stored).unwrap()).unwrap();
        DataDirectory::open(root.path(), &create_identity()).unwrap();
        assert!(fs::read_to_string(&path).unwrap().starts_with("format_version = 5\n"));
    }

    #[test]
    fn foreign_directories_are_refused() {
        let root = tempfile::tempdir().unwrap();
        let (path, identity) = (root.path(), create_identity());
        DataDirectory::open(path, &identity).unwrap();
        assert_refused(path, &NodeIdentity { cluster_id: "second".into(), ..create_identity() }, "cluster first, not");
        assert_refused(path, &NodeIdentity { node_name: "austin-1".into(), ..create_identity() }, "node austin-0, not");
        let layout = Layout::create_uniform(&["munich", "austin"], 3, 4);
        assert_refused(path, &NodeIdentity { layout, ..create_identity() }, "differ");
        let layout = Layout { event_loop_count: 2, ..create_identity().layout };
        assert_refused(path, &NodeIdentity { layout, ..create_identity() }, "differ");

        fs::write(path.join(IDENTITY_FILE_NAME), "format_version = 6").unwrap();
        assert_refused(path, &identity, "format version 6");
        fs::remove_file(path.join(IDENTITY_FILE_NAME)).unwrap();
        fs::create_dir(path.join("log")).unwrap();
        assert_refused(path, &identity, "no identity.toml");
    }
}
