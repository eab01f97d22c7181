//! The kernel's forms of the names and flags of extended attributes.

use bytes::Bytes;
use fuser::{Errno, XattrFlags};
use pandofs_client::XattrMode;

/// Access control lists and security labels are not supported. The kernel asks for `security.capability` before writes,
/// and `ls -l` for both kinds, so they are refused without a round trip.
pub(crate) fn is_supported_name(name: &[u8]) -> bool {
    !name.starts_with(b"security.") && !name.starts_with(b"system.")
}

pub(crate) fn to_xattr_mode(flags: XattrFlags) -> Result<XattrMode, Errno> {
    match flags {
        _ if flags.is_empty() => Ok(XattrMode::CreateOrReplace),
        XattrFlags::XATTR_CREATE => Ok(XattrMode::Create),
        XattrFlags::XATTR_REPLACE => Ok(XattrMode::Replace),
        _ => Err(Errno::EINVAL),
    }
}

/// Each name is followed by a zero byte.
pub(crate) fn join_names(names: &[Bytes]) -> Bytes {
    names.iter().flat_map(|name| name.iter().chain(b"\0")).copied().collect()
}
