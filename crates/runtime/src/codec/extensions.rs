//! Optional tagged fields at the end of a record, which need no new version of its format.
//!
//! The encoding is the number of fields as one byte, and then each field's tag and its length-prefixed value, by ascending tag.
//! Input that ends before that number has no fields. So a record that was stored before it had [`Extensions`] still decodes, if
//! nothing follows it.

use std::fmt;

use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::{decode, encode_inline};

type Field = (u8, SmallVec<[u8; 16]>);

/// The last field of a record, whose module assigns the tags. Fields with unknown tags are preserved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Extensions(SmallVec<[Field; 1]>);

impl Extensions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// `None` if the field `tag` is absent, or is not a `T`.
    pub fn get<T: DeserializeOwned>(&self, tag: u8) -> Option<T> {
        decode(&self.0[self.find_index(tag).ok()?].1).ok()
    }

    pub fn set<T: Serialize + ?Sized>(&mut self, tag: u8, value: &T) {
        let field = (tag, SmallVec::from_slice(&encode_inline(value)));
        match self.find_index(tag) {
            Ok(index) => self.0[index] = field,
            Err(index) => self.0.insert(index, field),
        }
    }

    fn find_index(&self, tag: u8) -> Result<usize, usize> {
        self.0.binary_search_by_key(&tag, |&(tag, _)| tag)
    }
}

impl Serialize for Extensions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(1 + self.0.len())?;
        tuple.serialize_element(&u8::try_from(self.0.len()).map_err(serde::ser::Error::custom)?)?;
        self.0.iter().try_for_each(|field| tuple.serialize_element(field))?;
        tuple.end()
    }
}

impl<'de> Deserialize<'de> for Extensions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(1 + usize::from(u8::MAX), FieldVisitor)
    }
}

struct FieldVisitor;

impl<'de> Visitor<'de> for FieldVisitor {
    type Value = Extensions;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("fields with ascending tags")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<Extensions, A::Error> {
        // Reading one byte fails only at the end of the input.
        let (field_count, mut fields) = (input.next_element::<u8>().ok().flatten().unwrap_or(0), SmallVec::new());
        for _ in 0..field_count {
            let is_ascending = |field: &Field| fields.last().is_none_or(|last: &Field| last.0 < field.0);
            fields
                .push(input.next_element()?.filter(is_ascending).ok_or_else(|| A::Error::custom("tags must ascend"))?);
        }
        Ok(Extensions(fields))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode;

    #[test]
    fn record_decodes_with_and_without_its_extensions() {
        let mut extensions = Extensions::default();
        assert_eq!(decode(&[7]), Ok((7u8, extensions.clone())));
        extensions.set(9, "ab");
        extensions.set(2, &5u64);
        let encoded = encode(&(7u8, &extensions));
        assert_eq!(encoded[..], [7, 2, 2, 1, 5, 9, 3, 2, b'a', b'b']);
        let (_, decoded): (u8, Extensions) = decode(&encoded).unwrap();
        assert_eq!((decoded.get(2), decoded.get(9), decoded.get::<u64>(3)), (Some(5u64), Some("ab".to_owned()), None));
        assert!((2..encoded.len()).all(|length| decode::<(u8, Extensions)>(&encoded[..length]).is_err()));
    }
}
