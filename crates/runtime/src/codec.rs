//! The encoding of stored values and messages.
//!
//! The encoding is positional: appending an enum variant is compatible, and any other change to a serialized type
//! needs a new version of the format that contains it. A record can gain fields without that through [`Extensions`].

mod extensions;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;

use bytes::Bytes;
pub use extensions::Extensions;
use serde::{Deserialize, Deserializer, Serialize};
use smallvec::SmallVec;

/// A value up to this size is serialized once and copied. A larger one is measured first, and is not copied.
const SCRATCH_BYTES: usize = 32 << 10;
/// Copying the fields of a shorter input costs less than sharing it.
const MINIMUM_SHARED_BYTES: usize = 1 << 10;
const INLINE_BYTES: usize = 256;

/// An encoded value that needs no allocation unless it is large.
pub type InlineValue = SmallVec<[u8; INLINE_BYTES]>;

thread_local! {
    static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
    /// The input of the innermost [`decode_shared`].
    static SHARED_INPUT: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot decode {byte_count} bytes as {type_name}")]
pub struct DecodeError {
    byte_count: usize,
    type_name: &'static str,
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut scratch = SCRATCH.take();
    scratch.resize(SCRATCH_BYTES, 0);
    let encoded = postcard::to_slice(value, &mut scratch).ok().map(|encoded| Bytes::copy_from_slice(encoded));
    SCRATCH.set(scratch);
    encoded.unwrap_or_else(|| {
        let mut buffer = Vec::with_capacity(postcard::serialized_size(value).expect("value has a known length"));
        encode_into(value, &mut buffer);
        buffer.into()
    })
}

/// Like [`encode`], for a value that is copied elsewhere at once.
#[inline]
pub fn encode_inline<T: Serialize + ?Sized>(value: &T) -> InlineValue {
    let mut buffer = [0; INLINE_BYTES];
    match postcard::to_slice(value, &mut buffer).map(|encoded| encoded.len()) {
        Ok(length) => SmallVec::from_buf_and_len(buffer, length),
        Err(_) => SmallVec::from_vec(encode(value).into()),
    }
}

/// Appends the encoding of `value` to `output`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, output: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(output)).expect("value has a known length");
}

/// Unlike `postcard::to_extend`, it copies a byte string as a whole.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();
    type PushError = Infallible;
    type FinalizeError = Infallible;

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    #[inline]
    fn try_push(&mut self, byte: u8) -> Result<(), Infallible> {
        self.0.push(byte);
        Ok(())
    }

    fn finalize(self) -> Result<(), Infallible> {
        Ok(())
    }
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes)
        .map_err(|_| DecodeError { byte_count: bytes.len(), type_name: std::any::type_name::<T>() })
}

/// Like [`decode`], but ignores the bytes after the value.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    take_value(&mut { bytes })
}

/// Like [`decode_prefix`], and removes the value from `input`.
#[inline]
pub fn take_value<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *input) = postcard::take_from_bytes(input).ok()?;
    Some(value)
}

/// Like [`decode`], but the fields that use [`share_bytes`] can refer to `bytes`, and so keep all of it allocated.
pub fn decode_shared<'a, T: Deserialize<'a>>(bytes: &'a Bytes) -> Result<T, DecodeError> {
    if bytes.len() < MINIMUM_SHARED_BYTES {
        return decode(bytes);
    }
    let outer_input = SHARED_INPUT.replace(bytes.clone());
    let result = decode(bytes);
    SHARED_INPUT.set(outer_input);
    result
}

/// For `#[serde(deserialize_with)]` on a [`Bytes`] field, which [`decode_shared`] then does not copy.
pub fn share_bytes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let field = <&[u8]>::deserialize(deserializer)?;
    Ok(SHARED_INPUT.with_borrow(|input| {
        if input.as_ptr_range().contains(&field.as_ptr()) {
            input.slice_ref(field)
        } else {
            Bytes::copy_from_slice(field)
        }
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Message {
        number: u64,
        #[serde(deserialize_with = "share_bytes")]
        payload: Bytes,
    }

    #[test]
    fn encode_inline_equals_encode_around_the_inline_limit() {
        for length in INLINE_BYTES - 8..INLINE_BYTES + 8 {
            let message = Message { number: 7, payload: vec![9; length].into() };
            assert_eq!(encode_inline(&message)[..], encode(&message)[..]);
        }
    }

    #[test]
    fn only_decode_shared_refers_to_its_input() {
        for length in [MINIMUM_SHARED_BYTES, SCRATCH_BYTES - 4, SCRATCH_BYTES, 3 * SCRATCH_BYTES] {
            let expected = Message { number: 7, payload: vec![9; length].into() };
            let encoded = encode(&expected);
            let decoded: [Message; 2] = [decode_shared(&encoded).unwrap(), decode(&encoded).unwrap()];
            assert!(decoded.iter().all(|message| *message == expected));
            assert_eq!(
                decoded.map(|message| encoded.as_ptr_range().contains(&message.payload.as_ptr())),
                [true, false]
            );
        }
    }
}
