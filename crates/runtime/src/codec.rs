//! The encoding of stored values and messages.
//!
//! The encoding is positional: appending an enum variant is compatible, and any other change to a serialized type
//! needs a new version of the format that contains it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot decode {byte_count} bytes as {type_name}")]
pub struct DecodeError {
    byte_count: usize,
    type_name: &'static str,
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let size = postcard::serialized_size(value).expect("value has a known length");
    let mut buffer = vec![0; size];
    postcard::to_slice(value, &mut buffer).expect("buffer has the serialized size");
    buffer.into()
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes)
        .map_err(|_| DecodeError { byte_count: bytes.len(), type_name: std::any::type_name::<T>() })
}
