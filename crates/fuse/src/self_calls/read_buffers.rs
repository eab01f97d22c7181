//! Writes the result of a direct read into the shared mapping that is its buffer, through the pages that the mapping has now.
//!
//! The reply itself goes to the pages that the kernel has pinned before the request. They can have left the page cache since.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use bytes::Bytes;

use super::read_status;
use crate::mount_paths::MountPaths;
use crate::nodes::NodeId;
use crate::working_directories::scan::read_linked_node;

/// `UIO_MAXIOV`.
const MAX_VECTOR_LENGTH: u64 = 1024;
/// The unit that is compared and repeated. No page is smaller.
const BLOCK_BYTES: usize = 4096;
/// An attempt fails if the page is dropped in the microseconds of its copy.
const MAX_ATTEMPT_COUNT: usize = 16;

/// The arguments of `read` or one of its variants.
pub(crate) struct ReadCall {
    pub descriptor: u32,
    /// That of the buffer, or of the vector of buffers.
    pub address: u64,
    /// The length of either.
    pub count: u64,
    pub is_vectored: bool,
    /// `None` for the offset of the descriptor.
    pub offset: Option<u64>,
}

/// The bytes for one request of such a call.
pub(crate) struct ReadReply {
    pub thread: u32,
    pub node: NodeId,
    pub offset: u64,
    pub data: Bytes,
}

/// Writes those bytes of `reply` that go to a shared mapping of this mount, and returns whether there are any. It waits for page
/// faults, so only a control thread may call it.
pub(super) fn write_to_mapping(mount_paths: &MountPaths, call: ReadCall, reply: &ReadReply) -> io::Result<bool> {
    let thread = reply.thread;
    let mappings = list_shared_mappings(mount_paths, &fs::read(format!("/proc/{thread}/maps"))?);
    let has_address =
        |range: &Range<u64>| call.address < range.end && range.start < call.address.saturating_add(call.count);
    if !mappings.iter().any(|range| call.is_vectored || has_address(range)) {
        return Ok(false);
    }
    // A file system that is stacked on the mount sends requests with other offsets than those of the call.
    if read_linked_node(format!("/proc/{thread}/fd/{}", call.descriptor)) != Some(reply.node) {
        return Ok(false);
    }
    let memory = File::options().read(true).write(true).open(format!("/proc/{thread}/mem"))?;
    // The offset of a descriptor changes only at the end of the call.
    let mut offset = call.offset.map_or_else(|| read_descriptor_field(thread, call.descriptor, "pos:", 10), Ok)?;
    let (reply_end, mut is_mapped) = (reply.offset + reply.data.len() as u64, false);
    for (address, length) in list_buffers(&memory, &call)? {
        let (start, end) = (offset.max(reply.offset), offset.saturating_add(length).min(reply_end));
        if start < end {
            let addresses = address + (start - offset)..address + (end - offset);
            for mapping in &mappings {
                let overlap = mapping.start.max(addresses.start)..mapping.end.min(addresses.end);
                if !overlap.is_empty() {
                    let index = (start - reply.offset + (overlap.start - addresses.start)) as usize;
                    let data = &reply.data[index..][..(overlap.end - overlap.start) as usize];
                    write_until_read_back(&memory, overlap.start, data)?;
                    is_mapped = true;
                }
            }
        }
        offset = offset.saturating_add(length);
    }
    Ok(is_mapped)
}

/// Whether `call` pins its buffer, and sends this mount no request. The `O_RDWR` handles of other mounts are direct too.
pub(super) fn is_foreign_direct_read(mount_paths: &MountPaths, thread: u32, call: &ReadCall) -> io::Result<bool> {
    let flags = read_descriptor_field(thread, call.descriptor, "flags:", 8)? as libc::c_int;
    let link = format!("/proc/{thread}/fd/{}", call.descriptor);
    let file = File::options().read(true).custom_flags(libc::O_PATH).open(&link)?;
    let status = read_status(file.as_fd(), libc::AT_STATX_DONT_SYNC)?;
    let is_storage = matches!(libc::mode_t::from(status.stx_mode) & libc::S_IFMT, libc::S_IFREG | libc::S_IFBLK);
    Ok(is_storage
        && !mount_paths.has_device(status.stx_dev_major, status.stx_dev_minor)
        && (flags & libc::O_DIRECT != 0 || flags & libc::O_ACCMODE == libc::O_RDWR && read_linked_node(link).is_some()))
}

/// This write pins each page too. But if a later read finds the data, a page that is dirty or written back has it.
fn write_until_read_back(memory: &File, address: u64, data: &[u8]) -> io::Result<()> {
    let mut found = vec![0; data.len()];
    memory.write_all_at(data, address)?;
    memory.read_exact_at(&mut found, address)?;
    for (index, (block, found)) in data.chunks(BLOCK_BYTES).zip(found.chunks_mut(BLOCK_BYTES)).enumerate() {
        let (address, mut attempt_count) = (address + (index * BLOCK_BYTES) as u64, 1);
        while block != found {
            if attempt_count == MAX_ATTEMPT_COUNT {
                return Err(io::Error::other(format!("the mapping at {address:#x} has lost {attempt_count} writes")));
            }
            memory.write_all_at(block, address)?;
            memory.read_exact_at(found, address)?;
            attempt_count += 1;
        }
    }
    Ok(())
}

/// The addresses of the writable shared mappings of this mount's files. `maps` is the content of `/proc/PID/maps`.
fn list_shared_mappings(mount_paths: &MountPaths, maps: &[u8]) -> Vec<Range<u64>> {
    let parse_line = |line: &str| {
        let mut fields = line.split(' ');
        let ((start, end), permissions) = (fields.next()?.split_once('-')?, fields.next()?);
        let (major, minor) =
            fields.nth(1).filter(|_| permissions.contains('w') && permissions.ends_with('s'))?.split_once(':')?;
        let is_own = mount_paths.has_device(u32::from_str_radix(major, 16).ok()?, u32::from_str_radix(minor, 16).ok()?);
        is_own.then_some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
    };
    String::from_utf8_lossy(maps).lines().filter_map(parse_line).collect()
}

/// The address and the length of each buffer.
fn list_buffers(memory: &File, call: &ReadCall) -> io::Result<Vec<(u64, u64)>> {
    if !call.is_vectored {
        return Ok(vec![(call.address, call.count)]);
    }
    let mut vector = vec![0; call.count.min(MAX_VECTOR_LENGTH) as usize * 16];
    memory.read_exact_at(&mut vector, call.address)?;
    let words = Vec::from_iter(vector.as_chunks().0.iter().copied().map(u64::from_ne_bytes));
    Ok(words.as_chunks().0.iter().map(|&[address, length]| (address, length)).collect())
}

fn read_descriptor_field(thread: u32, descriptor: u32, label: &str, radix: u32) -> io::Result<u64> {
    let text = fs::read_to_string(format!("/proc/{thread}/fdinfo/{descriptor}"))?;
    let value = text.lines().find_map(|line| u64::from_str_radix(line.strip_prefix(label)?.trim(), radix).ok());
    value.ok_or_else(|| io::Error::other(format!("the fdinfo of descriptor {descriptor} lacks {label}")))
}
