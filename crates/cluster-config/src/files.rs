//! Small files that a reader sees either whole or not at all.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustls::pki_types::pem::PemObject;
use tempfile::NamedTempFile;

use crate::ClusterError;

pub const PUBLIC_MODE: u32 = 0o644;
pub const PRIVATE_MODE: u32 = 0o600;

pub fn attach_path(path: &Path) -> impl FnOnce(io::Error) -> ClusterError {
    move |cause| ClusterError::Io { path: path.into(), cause }
}

pub fn load_pem<T: PemObject>(path: &Path) -> Result<T, ClusterError> {
    let contents = fs::read(path).map_err(attach_path(path))?;
    T::from_pem_slice(&contents).map_err(|cause| ClusterError::Pem { path: path.into(), cause })
}

/// Atomic and durable. Creates the parent directory if it is missing.
pub fn replace_file(path: &Path, contents: &[u8], mode: u32) -> Result<(), ClusterError> {
    let write_contents = || {
        let path = std::path::absolute(path)?;
        let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        fs::create_dir_all(directory)?;
        let mut file = NamedTempFile::new_in(directory)?;
        file.as_file().set_permissions(Permissions::from_mode(mode))?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(directory)?.sync_all()
    };
    write_contents().map_err(attach_path(path))
}
