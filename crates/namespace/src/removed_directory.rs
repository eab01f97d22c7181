//! The attributes that the descriptors of a removed directory have changed.
//!
//! All mounts of the site see them. They are not replicated, because other sites can have purged the directory, and so they
//! do not apply if it is revived.

use pandofs_crdt::{DirectoryAttributes, FileTime};
use serde::{Deserialize, Serialize};

use crate::rows::{Header, decode_stored};

/// The value of a `RemovedDirectory` row.
#[derive(Serialize, Deserialize)]
pub(crate) struct RemovedDirectory {
    /// A later change of the header supersedes the row.
    pub header_ctime: FileTime,
    pub attributes: DirectoryAttributes,
}

impl RemovedDirectory {
    /// Applies the row `value` to the home `header` of a removed directory.
    pub fn complete_header(header: &mut Header, value: Option<&[u8]>) {
        let is_current = |row: &Self| row.header_ctime == header.attributes.common.ctime.value;
        if let Some(row) = value.map(decode_stored).filter(is_current) {
            header.attributes = row.attributes;
        }
    }
}
