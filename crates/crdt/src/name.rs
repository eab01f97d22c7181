//! One path component.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// With its length and the discriminant, an inline name has 32 bytes.
const MAX_INLINE_LENGTH: usize = 30;

/// Names are never normalized. The encoding, the order and the hash are those of the bytes.
///
/// A call or merge decodes and clones each name several times. For a short one, that needs no allocation and no atomic instruction.
#[derive(Clone)]
pub struct Name(Storage);

#[derive(Clone)]
enum Storage {
    Inline { length: u8, buffer: [u8; MAX_INLINE_LENGTH] },
    Shared(Arc<[u8]>),
}

impl Name {
    /// The empty name.
    pub const fn new() -> Self {
        Self(Storage::Inline { length: 0, buffer: [0; MAX_INLINE_LENGTH] })
    }

    #[inline]
    pub fn copy_from_slice(bytes: &[u8]) -> Self {
        let mut buffer = [0; MAX_INLINE_LENGTH];
        let Some(prefix) = buffer.get_mut(..bytes.len()) else { return Self(Storage::Shared(bytes.into())) };
        prefix.copy_from_slice(bytes);
        Self(Storage::Inline { length: bytes.len() as u8, buffer })
    }

    pub fn to_bytes(&self) -> Bytes {
        Bytes::copy_from_slice(self)
    }
}

impl Default for Name {
    fn default() -> Self {
        Self::new()
    }
}

impl Deref for Name {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Storage::Inline { length, buffer } => &buffer[..usize::from(*length)],
            Storage::Shared(bytes) => bytes,
        }
    }
}

impl AsRef<[u8]> for Name {
    #[inline]
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Borrow<[u8]> for Name {
    fn borrow(&self) -> &[u8] {
        self
    }
}

macro_rules! implement_from {
    ($($source:ty),*) => {$(
        impl From<$source> for Name {
            #[inline]
            fn from(source: $source) -> Self {
                Self::copy_from_slice(source.as_ref())
            }
        }
    )*};
}

implement_from!(Bytes, Vec<u8>, String, &[u8], &str);

impl From<Name> for Bytes {
    fn from(name: Name) -> Self {
        name.to_bytes()
    }
}

impl<T: AsRef<[u8]> + ?Sized> PartialEq<T> for Name {
    #[inline]
    fn eq(&self, other: &T) -> bool {
        self[..] == *other.as_ref()
    }
}

impl PartialEq<Name> for Bytes {
    fn eq(&self, other: &Name) -> bool {
        other == self
    }
}

impl Eq for Name {}

impl PartialOrd for Name {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Name {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self[..].cmp(other)
    }
}

impl Hash for Name {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self[..].hash(hasher);
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_bytes().fmt(formatter)
    }
}

impl Serialize for Name {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Name {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::copy_from_slice)
    }
}

#[cfg(test)]
mod tests {
    use pandofs_runtime::codec::{decode, encode};

    use super::*;

    #[test]
    fn name_has_the_encoding_and_the_order_of_its_bytes() {
        let create_bytes = |length| [0, 255].map(|byte| Bytes::from(vec![byte; length]));
        let all_bytes = Vec::from_iter((0..2 * MAX_INLINE_LENGTH).flat_map(create_bytes));
        for bytes in &all_bytes {
            let name: Name = decode(&encode(bytes)).unwrap();
            assert_eq!((name.to_bytes(), encode(&name)), (bytes.clone(), encode(bytes)));
            assert!(all_bytes.iter().all(|other| name.cmp(&Name::copy_from_slice(other)) == bytes.cmp(other)));
        }
        assert_eq!(size_of::<Name>(), size_of::<Bytes>());
    }
}
