//! A ring of node ids in memory that a mount shares with its [watchdog](super::watchdog).

use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use nix::sys::mman::{MapFlags, ProtFlags, mmap};

use crate::nodes::NodeId;

/// Exceeds the number of grants that a mount can make between two samples of its callers.
const CAPACITY: u64 = 1 << 16;

/// It is empty if all its bytes are zero. Only the mount adds and removes nodes.
#[repr(C)]
pub(super) struct NodeRing {
    start: AtomicU64,
    end: AtomicU64,
    /// Set by the watchdog when it acts, and cleared by the mount.
    pub was_stopped: AtomicBool,
    nodes: [AtomicU64; CAPACITY as usize],
}

impl NodeRing {
    /// The mapping lasts as long as the process.
    #[allow(unsafe_code)]
    pub fn map_file(file: impl AsFd) -> io::Result<&'static Self> {
        let length = NonZeroUsize::new(size_of::<Self>()).expect("the ring has fields");
        nix::unistd::ftruncate(&file, length.get() as libc::off_t)?;
        let protection = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
        // SAFETY: The new mapping is aligned, large enough and never removed. All fields are atomic, and valid when zero.
        Ok(unsafe { mmap(None, length, protection, MapFlags::MAP_SHARED, file, 0)?.cast().as_ref() })
    }

    /// The indices of the current nodes. An index is never used again.
    pub fn get_range(&self) -> Range<u64> {
        self.start.load(Acquire)..self.end.load(Acquire)
    }

    pub fn list_nodes(&self, range: Range<u64>) -> impl Iterator<Item = NodeId> {
        range.rev().take(CAPACITY as usize).map(|index| self.get_slot(index).load(Relaxed))
    }

    pub fn push_node(&self, node: NodeId) {
        let index = self.end.load(Relaxed);
        self.get_slot(index).store(node, Relaxed);
        self.end.store(index + 1, Release);
    }

    /// The old nodes stay until all of `nodes` are added.
    pub fn replace_nodes(&self, nodes: impl Iterator<Item = NodeId>) {
        let start = self.end.load(Relaxed);
        nodes.for_each(|node| self.push_node(node));
        self.start.store(start, Release);
    }

    fn get_slot(&self, index: u64) -> &AtomicU64 {
        &self.nodes[(index % CAPACITY) as usize]
    }
}
