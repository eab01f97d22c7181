//! Lookups, and the one race that the kernel decides without asking the file system.
//!
//! `rename(a, b)` looks up both names, and succeeds at once if they have the same inode. If another mount renames `a` to
//! `b` between the two lookups, both calls would succeed. So the second lookup fails with `ESTALE`, for which the kernel
//! repeats the system call.

use std::cell::Cell;

use bytes::Bytes;
use fuser::Errno;
use pandofs_client::{Attributes, Inode};

use crate::context::Context;
use crate::errno::Failure;

/// A collision between two threads only hides a race.
const SLOT_COUNT: usize = 1 << 14;
const RENAME_SYSTEM_CALLS: &[libc::c_long] = &[
    #[cfg(target_arch = "x86_64")]
    libc::SYS_rename,
    libc::SYS_renameat,
    libc::SYS_renameat2,
];

pub(crate) struct Lookup {
    thread_id: u32,
    parent: Inode,
    name: Bytes,
    inode: Inode,
}

/// The last request of each thread, if that was a successful lookup.
pub(crate) struct LastLookups(Box<[Cell<Option<Lookup>>]>);

impl Default for LastLookups {
    fn default() -> Self {
        Self((0..SLOT_COUNT).map(|_| Cell::new(None)).collect())
    }
}

impl LastLookups {
    pub fn take_lookup(&self, thread_id: u32) -> Option<Lookup> {
        self.0[thread_id as usize % SLOT_COUNT].take().filter(|lookup| lookup.thread_id == thread_id)
    }

    fn record_lookup(&self, lookup: Lookup) {
        self.0[lookup.thread_id as usize % SLOT_COUNT].set(Some(lookup));
    }
}

impl Context {
    pub async fn look_up_name(self, parent: Inode, name: Bytes) -> Result<Attributes, Failure> {
        let (thread_id, attributes) = (self.thread_id, self.client.lookup_component(parent, &name).await?);
        let inode = attributes.inode;
        if let Some(previous) = self.previous_lookup
            && previous.inode == inode
            && (previous.parent, &previous.name) != (parent, &name)
            && is_renaming(thread_id)
            && !self.client.lookup_component(previous.parent, &previous.name).await.is_ok_and(|now| now.inode == inode)
        {
            // If this request revalidates a cached name, the kernel ignores the error and looks the name up again.
            self.mount.last_lookups.record_lookup(previous);
            return Err(Errno::ESTALE.into());
        }
        self.mount.last_lookups.record_lookup(Lookup { thread_id, parent, name, inode });
        Ok(attributes)
    }
}

/// False also if this process may not trace the thread.
fn is_renaming(thread_id: u32) -> bool {
    let description = std::fs::read_to_string(format!("/proc/{thread_id}/syscall")).unwrap_or_default();
    let number = description.split(' ').next().and_then(|number| number.parse().ok());
    number.is_some_and(|number| RENAME_SYSTEM_CALLS.contains(&number))
}
