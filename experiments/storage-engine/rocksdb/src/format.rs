//! The stored format, in RocksDB's default column family.
//!
//! | Key | Value |
//! |---|---|
//! | `00` | the format version, a big-endian `u32` |
//! | `01`, the shard as a big-endian `u16`, the row's key | the row's value |

use std::io;

use pandofs_transport::ShardId;

pub(crate) const VERSION_KEY: &[u8] = &[0];
pub(crate) const VERSION: u32 = 1;
pub(crate) const TABLE_PREFIX_LENGTH: usize = 3;

fn encode_table_prefix(shard_number: u32) -> [u8; TABLE_PREFIX_LENGTH] {
    let [_, prefix @ ..] = (0x01_0000 + shard_number).to_be_bytes();
    prefix
}

pub(crate) fn encode_key(shard: ShardId, key: &[u8]) -> Vec<u8> {
    [&encode_table_prefix(shard.0.into()), key].concat()
}

/// The exclusive upper bound of the keys of `shard`.
pub(crate) fn encode_table_end(shard: ShardId) -> Vec<u8> {
    encode_table_prefix(u32::from(shard.0) + 1).into()
}

pub(crate) fn check_version(stored: Option<&[u8]>) -> io::Result<()> {
    let message = match stored.and_then(|bytes| bytes.try_into().ok()).map(u32::from_be_bytes) {
        Some(VERSION) => return Ok(()),
        Some(version) => format!("it has format version {version}, but this release supports only version {VERSION}"),
        None => "it has no valid format version, so it is not a PandoFS database".into(),
    };
    Err(io::Error::new(io::ErrorKind::InvalidData, message))
}
