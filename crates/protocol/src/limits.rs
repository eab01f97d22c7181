//! Limits that nodes enforce, and the validation of names.

use crate::Error;

pub const MAX_NAME_BYTES: usize = pandofs_crdt::MAX_NAME_LENGTH;
pub const MAX_SYMLINK_BYTES: usize = 4095;
/// The depth at which a directory can be created or placed, which is the most that `PATH_MAX` can name. Moving an
/// ancestor can take a directory deeper.
pub const MAX_DIRECTORY_DEPTH: usize = 2048;
/// No system call accepts a longer path. In the list of conflicts, it is shortened to `.../PARENT/NAME`.
pub const MAX_LISTED_PATH_BYTES: usize = 4095;
pub const MAX_LINK_COUNT: u32 = 1024;
pub const MAX_FILE_BYTES: u64 = pandofs_chunks::MAX_FILE_BYTES;
pub const MAX_GROUP_COUNT: usize = 65_536;
/// The lines of the `uid_map` or `gid_map` of a user namespace, as in Linux.
pub const MAX_ID_RANGE_COUNT: usize = 340;
pub const MAX_XATTR_NAME_BYTES: usize = 255;
pub const MAX_XATTR_VALUE_BYTES: usize = 65_536;
/// The names and values of one inode together.
pub const MAX_XATTR_TOTAL_BYTES: usize = 128 << 10;
/// The locked ranges of one file: of one client, and of the whole site.
pub const MAX_LOCKS_PER_HOLDER: usize = 1024;
pub const MAX_LOCKS_PER_FILE: usize = 4096;
/// Nodes cap the entry count of a listing page at this value.
pub const MAX_PAGE_ENTRIES: u32 = 4096;
/// The names of a [`crate::Call::LeaseNames`] that asks for their content.
pub const MAX_LEASED_CONTENT_COUNT: usize = 128;

/// The watches of one [`crate::FilePoll`], and its other reports. After a poll with so many, the next follows at once.
pub const MAX_REPORT_COUNT: usize = 1024;

/// The files of one [`crate::Call::CommitFiles`].
pub const MAX_GROUP_COMMIT_COUNT: usize = 256;

/// The keys that a mutation may exempt from recalls.
pub const MAX_WRITER_KEY_COUNT: usize = 16;

/// Accepts a name that a directory entry can have.
pub fn validate_name(name: &[u8]) -> Result<(), Error> {
    if name.len() > MAX_NAME_BYTES {
        Err(Error::NameTooLong)
    } else if matches!(name, b"" | b"." | b"..") || name.contains(&b'/') || name.contains(&0) {
        Err(Error::InvalidName)
    } else {
        Ok(())
    }
}
