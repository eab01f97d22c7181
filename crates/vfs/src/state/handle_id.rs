//! The choice between a direct and a cached handle, and its encoding in the handle's id.

use pandofs_client::{AccessMask, OpenOptions};

use crate::KernelFeatures;

const DIRECT: u64 = 1;
const READABLE: u64 = 2;
const WRITABLE: u64 = 4;
const MAPPABLE: u64 = 8;
const APPEND: u64 = 16;
const EXECUTING: u64 = 32;
const SYNCHRONOUS: u64 = 64;
const FLAG_BIT_COUNT: u32 = 8;

#[derive(Clone, Copy)]
pub struct OpenFlags {
    pub options: OpenOptions,
    pub is_append: bool,
    /// `O_DSYNC` or `O_SYNC`, which `fcntl` cannot change.
    pub is_synchronous: bool,
}

impl OpenFlags {
    pub const fn new(options: OpenOptions) -> Self {
        Self { options, is_append: false, is_synchronous: false }
    }

    /// The options with which to open or create the file.
    pub fn get_open_options(self) -> OpenOptions {
        OpenOptions { claims_mapping: self.options.access == AccessMask::READ_WRITE && !self.is_append, ..self.options }
    }
}

/// A serial number and the handle's flags, so that a restarted mount process can tell them from a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HandleId(pub u64);

impl HandleId {
    /// The id of every control descriptor. The [`Vfs`](crate::Vfs) does not serve requests on it.
    pub const CONTROL: Self = Self(128 | DIRECT);

    /// With `avoids_cache`, the handle is direct if it can still be mapped then.
    pub(crate) fn new(number: u64, flags: OpenFlags, features: KernelFeatures, avoids_cache: bool) -> Self {
        let access = flags.options.access;
        let (is_write_only, is_read_write) = (access == AccessMask::WRITE, access == AccessMask::READ_WRITE);
        // The kernel only guesses the offset of an append, and would put its bytes into the wrong page.
        let is_direct =
            is_write_only || is_read_write && flags.is_append || avoids_cache && features.can_map_direct_handles;
        let properties = [
            (is_direct, DIRECT),
            (!is_write_only, READABLE),
            (is_write_only || is_read_write, WRITABLE),
            (is_read_write && (!is_direct || features.can_map_direct_handles), MAPPABLE),
            (flags.is_append, APPEND),
            (flags.is_synchronous, SYNCHRONOUS),
            (access == AccessMask::EXECUTE, EXECUTING),
        ];
        let bits: u64 = properties.iter().filter(|(is_set, _)| *is_set).map(|(_, bit)| bit).sum();
        Self(number << FLAG_BIT_COUNT | bits)
    }

    pub fn is_direct(self) -> bool {
        self.0 & DIRECT != 0
    }

    pub fn is_readable(self) -> bool {
        self.0 & READABLE != 0
    }

    pub fn is_writable(self) -> bool {
        self.0 & WRITABLE != 0
    }

    /// Whether the handle was opened with `O_APPEND`.
    pub fn is_append(self) -> bool {
        self.0 & APPEND != 0
    }

    pub fn is_synchronous(self) -> bool {
        self.0 & SYNCHRONOUS != 0
    }

    /// Whether the handle can be mapped shared and writable.
    pub fn is_mappable(self) -> bool {
        self.0 & MAPPABLE != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_kind(options: OpenOptions, is_append: bool, can_map_direct_handles: bool) -> (bool, bool) {
        let features = KernelFeatures { page_bytes: 4096, can_map_direct_handles, may_read_dropped_pages: false };
        let id = HandleId::new(1, OpenFlags { is_append, ..OpenFlags::new(options) }, features, false);
        (id.is_direct(), id.is_mappable())
    }

    #[test]
    fn only_write_only_and_appending_handles_are_direct() {
        for is_new_kernel in [false, true] {
            assert_eq!(get_kind(OpenOptions::READ, true, is_new_kernel), (false, false));
            assert_eq!(get_kind(OpenOptions::WRITE, false, is_new_kernel), (true, false));
            assert_eq!(get_kind(OpenOptions::READ_WRITE, false, is_new_kernel), (false, true));
            assert_eq!(get_kind(OpenOptions::READ_WRITE, true, is_new_kernel), (true, is_new_kernel));
        }
    }
}
