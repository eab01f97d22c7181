//! Which paths the monitor shows. Without a password any user of its machine can read it, so it shows only what all users can list.

use pandofs_client::{Client, Error, Inode};

/// The read and search permissions of the group and of others.
const PUBLIC_MODE_BITS: u16 = 0o055;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PathPolicy {
    All,
    PublicOnly,
}

impl PathPolicy {
    /// `path` is relative to the root, and can have a leading slash. One that cannot be checked counts as private.
    pub async fn is_shown(self, client: &Client, path: &[u8]) -> bool {
        self == Self::All || are_ancestors_public(client, path).await.unwrap_or(false)
    }
}

async fn are_ancestors_public(client: &Client, path: &[u8]) -> Result<bool, Error> {
    let mut attributes = client.get_attributes(Inode::ROOT).await?;
    for name in path.split(|&byte| byte == b'/').filter(|name| !name.is_empty()) {
        if attributes.mode & PUBLIC_MODE_BITS != PUBLIC_MODE_BITS {
            return Ok(false);
        }
        attributes = client.lookup(attributes.inode, name).await?;
    }
    Ok(true)
}
