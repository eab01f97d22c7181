//! The files that clients have recently reported as open for writing.
//!
//! A lease delays the purge of a file until its writer has learnt whether it was unlinked at this site or at another. It
//! is only a hint: without it, the writer brings the file back, which loses nothing.

use std::time::Duration;

use pandofs_crdt::Inode;
use pandofs_protocol::limits::HANDLE_LEASE_TIME;
use pandofs_runtime::HashSet;

const MAX_LEASE_COUNT: usize = 1 << 18;

/// A lease lasts for the rest of its period of [`HANDLE_LEASE_TIME`], and for the next.
#[derive(Default)]
pub(crate) struct Leases {
    period: u128,
    current: HashSet<Inode>,
    previous: HashSet<Inode>,
}

impl Leases {
    pub fn renew_lease(&mut self, inode: Inode, now: Duration) {
        self.expire_leases(now);
        if self.current.len() < MAX_LEASE_COUNT {
            self.current.insert(inode);
        }
    }

    pub fn has_lease(&mut self, inode: Inode, now: Duration) -> bool {
        self.expire_leases(now);
        self.current.contains(&inode) || self.previous.contains(&inode)
    }

    fn expire_leases(&mut self, now: Duration) {
        let period = now.as_millis() / HANDLE_LEASE_TIME.as_millis();
        if period > self.period {
            let ended = std::mem::take(&mut self.current);
            self.previous = if period == self.period + 1 { ended } else { HashSet::default() };
            self.period = period;
        }
    }
}
