//! Negative dentries, for the search paths of compilers, interpreters and loaders.
//!
//! Any change of a directory by another client recalls them all, each by a notification. So a directory has a bounded
//! number, and a name gets one only when it is looked up again. The lookup before a create therefore gets none.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use pandofs_client::{Inode, NameHash, get_name_key};
use pandofs_runtime::hash::mix_bits;

use super::{ABSENT, Dentry, KernelCache};
use crate::nodes::Location;

const SLOT_COUNT: usize = 1 << 15;

/// The hashes of names that were absent. A collision only changes which names are cached.
pub(super) struct RecentAbsences(Box<[Cell<u32>]>);

impl Default for RecentAbsences {
    fn default() -> Self {
        Self(vec![Cell::new(0); SLOT_COUNT].into())
    }
}

impl RecentAbsences {
    /// Returns whether `name` was already recorded.
    fn record_name(&self, parent: Inode, name: &[u8]) -> bool {
        let hash = mix_bits(NameHash::compute(name).0 ^ mix_bits(parent.0));
        let tag = (hash >> u32::BITS) as u32;
        self.0[hash as usize % SLOT_COUNT].replace(tag) == tag
    }
}

impl KernelCache {
    /// Returns the timeout for a reply to `thread_id` that has not found `location` in the directory `parent`.
    pub fn grant_absence(self: &Rc<Self>, parent: Inode, location: Location, thread_id: u32) -> Duration {
        let dentry = Dentry { location, parent, inode: ABSENT };
        // By its recall, the dentry can have become that of a working directory, which must not be removed.
        let is_cacheable = self.notifications.can_expire_dentries
            && self.recent_absences.record_name(parent, &dentry.location.1)
            && self.grants.borrow().can_list_name(dentry.get_parent_key(), self.get_time());
        let lease = if is_cacheable { self.get_dentry_lease(&dentry) } else { Duration::ZERO };
        self.grant_dentry(dentry, lease, thread_id)
    }

    /// The client's lease on what `dentry` refers to.
    pub(super) fn get_dentry_lease(&self, Dentry { location: (_, name), parent, inode }: &Dentry) -> Duration {
        match *inode {
            ABSENT => self.client.get_absence_lease(*parent, name),
            inode => self.client.get_entry_lease(*parent, name, inode),
        }
    }

    /// Call when the kernel is about to get an inode at `location`. This client's own changes recall nothing.
    pub(super) fn forget_absence(self: &Rc<Self>, parent: Inode, location: &Location) {
        let (key, now) = (get_name_key(parent, &location.1).lease, self.get_time());
        if self.grants.borrow().find_dentry(key, now).is_some_and(|(dentry, _)| dentry.inode == ABSENT) {
            self.forget_dentry(parent, location);
        }
    }
}
