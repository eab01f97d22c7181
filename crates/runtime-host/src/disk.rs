//! The production [`Disk`]: a directory of the host's file system.

use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io, path};

use bytes::Bytes;
use nix::fcntl::OFlag;
use pandofs_runtime::disk::{Disk, DiskUsage, File};
use rustix::io::{ReadWriteFlags, preadv2};

use crate::uncached::{DirectFile, LazyDirectFile};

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
        Ok(Arc::new(HostFile {
            file: options.open(self.path.join(name))?,
            uncached_file: LazyDirectFile::default(),
            durable_file: LazyDirectFile::default(),
        }))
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
    uncached_file: LazyDirectFile,
    /// With `O_DSYNC`.
    durable_file: LazyDirectFile,
}

impl HostFile {
    fn get_uncached_file(&self) -> io::Result<Option<&DirectFile>> {
        self.uncached_file.get_or_open(&self.file, OFlag::empty())
    }
}

impl File for HostFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn write_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(buffer, offset)
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let length = buffer.len();
        let result = preadv2(&self.file, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT);
        if result == Ok(length) { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }

    fn read_uncached_at(&self, length: usize, offset: u64) -> io::Result<Bytes> {
        if let Some(file) = self.get_uncached_file()? {
            return file.read_range(length, offset);
        }
        let mut buffer = vec![0; length];
        self.read_at(&mut buffer, offset).map(|()| buffer.into())
    }

    fn write_uncached_at(&self, parts: &[&[u8]], offset: u64) -> io::Result<()> {
        match self.get_uncached_file()? {
            Some(file) => file.write_sectors(parts, offset),
            None => self.write_at(&parts.concat(), offset),
        }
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
        match self.durable_file.get_or_open(&self.file, OFlag::O_DSYNC)? {
            Some(file) => file.write_sectors(&[buffer], offset),
            None => self.write_at(buffer, offset).and_then(|()| self.sync_data()),
        }
    }
}
