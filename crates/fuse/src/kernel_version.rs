//! The version of the running kernel, for behaviour that FUSE does not negotiate.

use std::sync::LazyLock;

/// The major and the minor version. Zero if they cannot be read, which selects the behaviour for the oldest kernels.
pub(crate) static KERNEL_VERSION: LazyLock<(u32, u32)> = LazyLock::new(|| {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
    let mut numbers = release.split(['.', '-']).map(|digits| digits.parse().unwrap_or(0));
    (numbers.next().unwrap_or(0), numbers.next().unwrap_or(0))
});
