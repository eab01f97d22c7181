//! The production [`Disk`]: a directory of the host's file system.

use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::{fs, io, path};

use nix::fcntl::OFlag;
use pandofs_runtime::disk::{Disk, DiskUsage, File};

/// The alignment in memory that satisfies `O_DIRECT` on every device.
const DIRECT_ALIGNMENT: usize = 4096;

pub struct HostDisk {
    path: PathBuf,
    directory: fs::File,
}

impl HostDisk {
    /// Opens the directory `path`, after durably creating it and its ancestors if they do not exist.
    pub fn open(path: &Path) -> io::Result<Arc<dyn Disk>> {
        let path = path::absolute(path)?;
        create_directory(&path)?;
        Ok(Arc::new(Self { directory: fs::File::open(&path)?, path }))
    }
}

fn create_directory(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory(parent)?;
    fs::create_dir_all(path)?;
    fs::File::open(parent)?.sync_all()
}

impl Disk for HostDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut options = fs::OpenOptions::new();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        let path = self.path.join(name);
        Ok(Arc::new(HostFile { file: options.open(&path)?, path, direct_file: OnceLock::new() }))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if !entry.file_type()?.is_dir() {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort();
        Ok(names)
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        fs::rename(self.path.join(source), self.path.join(target))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn get_usage(&self) -> io::Result<DiskUsage> {
        let statistics = nix::sys::statvfs::fstatvfs(&self.directory)?;
        Ok(DiskUsage {
            total_bytes: statistics.blocks() * statistics.fragment_size(),
            available_bytes: statistics.blocks_available() * statistics.fragment_size(),
        })
    }
}

struct HostFile {
    file: fs::File,
    path: PathBuf,
    /// A descriptor with `O_DIRECT` and `O_DSYNC`, if the file system supports that.
    direct_file: OnceLock<Option<fs::File>>,
}

impl HostFile {
    /// `None` if the file system does not support the write, or the device's sectors do not align with it.
    fn write_directly(&self, buffer: &[u8], offset: u64) -> Option<io::Result<()>> {
        let flags = (OFlag::O_DIRECT | OFlag::O_DSYNC).bits();
        let open_file = || {
            let file = fs::OpenOptions::new().write(true).custom_flags(flags).open(&self.path).ok()?;
            // The name can have passed to another file.
            (file.metadata().ok()?.ino() == self.file.metadata().ok()?.ino()).then_some(file)
        };
        let file = self.direct_file.get_or_init(open_file).as_ref()?;
        let mut aligned = Vec::<u8>::with_capacity(DIRECT_ALIGNMENT + buffer.len());
        let start = aligned.as_ptr().align_offset(DIRECT_ALIGNMENT);
        aligned.resize(start, 0);
        aligned.extend_from_slice(buffer);
        match file.write_all_at(&aligned[start..], offset) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => None,
            result => Some(result),
        }
    }
}

impl File for HostFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn write_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(buffer, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn write_durably(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        self.write_directly(buffer, offset).unwrap_or_else(|| {
            self.write_at(buffer, offset)?;
            self.sync_data()
        })
    }
}
