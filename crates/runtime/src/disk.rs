//! The disk interface. Its methods block, so callers invoke them through `Runtime::run_blocking`.

use std::io;
use std::sync::Arc;

use bytes::Bytes;

/// The physical sector of a device. A power loss during a write can destroy all bytes of each sector that the write touches.
pub const SECTOR_BYTES: usize = 4096;

/// One flat directory of files. Creation, renaming and removal are durable after [`Disk::sync_directory`].
pub trait Disk: Send + Sync {
    /// Opens `name` for reading and writing, and creates it if it does not exist.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// File names in ascending order.
    fn list_files(&self) -> io::Result<Vec<String>>;

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()>;

    fn remove_file(&self, name: &str) -> io::Result<()>;

    fn sync_directory(&self) -> io::Result<()>;

    fn get_usage(&self) -> io::Result<DiskUsage>;
}

/// After a power loss, each write since the last [`File::sync_data`] may be kept, dropped or torn. So a write must not
/// touch a [sector](SECTOR_BYTES) that holds acknowledged bytes.
///
/// After a failed [`File::sync_data`], the page cache can keep bytes that the device lacks, and later calls succeed without
/// writing them, even in another process. Only [`File::read_uncached_at`] then tells what is stored.
pub trait File: Send + Sync {
    /// Fills `buffer`, or fails with `UnexpectedEof`.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    /// Writes all of `buffer`.
    fn write_at(&self, buffer: &[u8], offset: u64) -> io::Result<()>;

    /// Like [`File::read_at`], but fails with `WouldBlock` instead of waiting for the device, so an event loop may call it.
    fn read_cached_at(&self, _buffer: &mut [u8], _offset: u64) -> io::Result<()> {
        Err(io::ErrorKind::WouldBlock.into())
    }

    /// Reads `length` bytes from the device, and not from the page cache.
    fn read_uncached_at(&self, length: usize, offset: u64) -> io::Result<Bytes> {
        let mut buffer = vec![0; length];
        self.read_at(&mut buffer, offset).map(|()| buffer.into())
    }

    /// Writes the concatenation of `parts`, which is not worth keeping in the page cache. It still needs a
    /// [`File::sync_data`]. `offset` and the length must be multiples of [`SECTOR_BYTES`].
    fn write_uncached_at(&self, parts: &[&[u8]], offset: u64) -> io::Result<()> {
        self.write_at(&parts.concat(), offset)
    }

    fn get_length(&self) -> io::Result<u64>;

    fn set_length(&self, length: u64) -> io::Result<()>;

    fn sync_data(&self) -> io::Result<()>;

    /// Writes all of `buffer`, and makes these bytes durable. `offset` and the length must be multiples of
    /// [`SECTOR_BYTES`].
    fn write_durably(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        self.write_at(buffer, offset)?;
        self.sync_data()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct DiskUsage {
    pub total_bytes: u64,
    pub available_bytes: u64,
}
