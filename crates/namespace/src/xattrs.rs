//! The rules of extended attributes, as in `xattr(7)`. The `system` namespace, which holds ACLs, is not supported.

use bytes::Bytes;
use pandofs_crdt::{AttributeUpdate, Attributes, FileKind};
use pandofs_protocol::limits::{MAX_XATTR_NAME_BYTES, MAX_XATTR_TOTAL_BYTES, MAX_XATTR_VALUE_BYTES};
use pandofs_protocol::{AccessMask, Capability, Error, XattrMode};

use crate::permissions::User;

#[derive(Clone, Copy, PartialEq, Eq)]
enum XattrNamespace {
    User,
    Trusted,
    Security,
}

fn parse_namespace(name: &[u8]) -> Result<XattrNamespace, Error> {
    if name.is_empty() || name.len() > MAX_XATTR_NAME_BYTES || name.contains(&0) {
        return Err(Error::InvalidXattrName);
    }
    let prefixes = [
        ("user.", XattrNamespace::User),
        ("trusted.", XattrNamespace::Trusted),
        ("security.", XattrNamespace::Security),
    ];
    match prefixes.into_iter().find(|(prefix, _)| name.starts_with(prefix.as_bytes())) {
        Some((prefix, _)) if name.len() == prefix.len() => Err(Error::InvalidArgument),
        Some((_, namespace)) => Ok(namespace),
        None => Err(Error::NotSupported),
    }
}

pub(crate) fn get_xattr(user: &User, kind: FileKind, attributes: &Attributes, name: &[u8]) -> Result<Bytes, Error> {
    match parse_namespace(name)? {
        XattrNamespace::User => user.check_access(attributes.ownership.get_value(), kind, AccessMask::READ)?,
        XattrNamespace::Trusted if !user.has_capability(Capability::SysAdmin) => return Err(Error::NoXattr),
        XattrNamespace::Trusted | XattrNamespace::Security => {}
    }
    attributes.get_xattr(name).cloned().ok_or(Error::NoXattr)
}

pub(crate) fn list_xattr_names(user: &User, attributes: &Attributes) -> Vec<Bytes> {
    let names = attributes.list_xattrs().map(|(name, _)| name);
    names
        .filter(|name| {
            user.has_capability(Capability::SysAdmin) || parse_namespace(name) != Ok(XattrNamespace::Trusted)
        })
        .cloned()
        .collect()
}

/// Checks the assignment of `value`, or with `None` the removal of the attribute.
pub(crate) fn authorize_xattr_change(
    user: &User,
    kind: FileKind,
    attributes: &Attributes,
    (name, value, mode): (&Bytes, Option<&Bytes>, XattrMode),
) -> Result<AttributeUpdate, Error> {
    let ownership = attributes.ownership.get_value();
    let namespace = parse_namespace(name)?;
    user.check_mutable(ownership)?;
    let is_permitted = match (namespace, kind) {
        (XattrNamespace::User, FileKind::Regular) => true,
        (XattrNamespace::User, FileKind::Directory) => {
            !user.is_restricted_in(ownership) || user.has_owner_rights(ownership)
        }
        (XattrNamespace::User, _) => false,
        _ => user.has_capability(Capability::SysAdmin),
    };
    if !is_permitted {
        return Err(Error::NotPermitted);
    } else if namespace == XattrNamespace::User {
        user.check_access(ownership, kind, AccessMask::WRITE)?;
    }
    match (mode, attributes.get_xattr(name)) {
        (XattrMode::Create, Some(_)) => return Err(Error::AlreadyExists),
        (XattrMode::Replace, None) => return Err(Error::NoXattr),
        _ => {}
    }
    if let Some(value) = value {
        let others = attributes.list_xattrs().filter(|(other, _)| *other != name);
        let byte_count: usize = others.chain([(name, value)]).map(|(name, value)| name.len() + value.len()).sum();
        // A merge can have exceeded `MAX_XATTR_TOTAL_BYTES` already.
        let is_growth = attributes.get_xattr(name).is_none_or(|current| current.len() < value.len());
        if value.len() > MAX_XATTR_VALUE_BYTES {
            return Err(Error::XattrTooLarge);
        } else if is_growth && byte_count > MAX_XATTR_TOTAL_BYTES {
            return Err(Error::XattrSpaceExhausted);
        }
    }
    Ok(AttributeUpdate { xattrs: vec![(name.clone(), value.cloned())], ..AttributeUpdate::default() })
}
