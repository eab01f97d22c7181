//! A fixed-size summary of a key, which decides almost all comparisons without a memory access to the key.

use serde::{Deserialize, Serialize};

use crate::KeyRange;

/// The number of leading key bytes in a [`KeyHead`].
pub(crate) const PREFIX_LENGTH: usize = 15;

/// The first 15 bytes of a key, padded with zeros, and then its length, capped at 16. Unequal heads are ordered like
/// their keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[repr(C, packed(8))]
pub struct KeyHead(u128);

impl KeyHead {
    #[inline]
    pub fn new(key: &[u8]) -> Self {
        let mut bytes = key.first_chunk().copied().unwrap_or_else(|| {
            let mut bytes = [0; PREFIX_LENGTH + 1];
            bytes[..key.len()].copy_from_slice(key);
            bytes
        });
        bytes[PREFIX_LENGTH] = 0;
        Self(u128::from_be_bytes(bytes) | key.len().min(PREFIX_LENGTH + 1) as u128)
    }

    /// The bytes that order keys with equal heads.
    #[inline]
    pub fn get_tail(key: &[u8]) -> &[u8] {
        // An empty slice with a dangling pointer makes the masked loads of `memcmp` very slow.
        &key[PREFIX_LENGTH.min(key.len())..]
    }

    /// The key that has this head and `tail`.
    pub(crate) fn to_key(self, tail: &[u8]) -> Vec<u8> {
        [&self.0.to_be_bytes()[..PREFIX_LENGTH.min(usize::from(self.0 as u8))], tail].concat()
    }

    /// Whether only one key has this head.
    #[inline]
    pub fn is_complete(self) -> bool {
        usize::from(self.0 as u8) <= PREFIX_LENGTH
    }

    /// The first byte of the key, or 0 for the empty key.
    #[inline]
    pub fn get_tag(self) -> u8 {
        (self.0 >> (8 * PREFIX_LENGTH)) as u8
    }

    /// The padded first 15 bytes.
    #[inline]
    pub fn get_prefix(self) -> u128 {
        self.0 >> 8
    }
}

impl KeyRange {
    /// The [`KeyHead::get_prefix`] of every key in this range, if they all have the same one. Such a range can be tested
    /// against a filter, like a single key.
    pub fn get_common_prefix(&self) -> Option<u128> {
        let end = self.end.as_deref()?;
        let (start_prefix, end_prefix) = (KeyHead::new(&self.start).get_prefix(), KeyHead::new(end).get_prefix());
        // Such an `end` is the lowest key with its prefix.
        let is_boundary = end.len() <= PREFIX_LENGTH && end.last() != Some(&0);
        (end_prefix == start_prefix || is_boundary && end_prefix == start_prefix + 1).then_some(start_prefix)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_keys() -> Vec<Vec<u8>> {
        let mut keys = vec![Vec::new()];
        for (length, first, last) in (0..17).flat_map(|length| (0..9).map(move |index| (length, index / 3, index % 3)))
        {
            keys.push([vec![[0, 1, 0xFF][first]; length], vec![[0, 1, 0xFF][last]]].concat());
        }
        keys.extend([[vec![1; 13], vec![2]].concat(), [vec![1; 14], vec![2]].concat()]);
        keys
    }

    #[test]
    fn heads_are_ordered_like_keys() {
        let keys = list_keys();
        for (left, right) in keys.iter().flat_map(|left| keys.iter().map(move |right| (left, right))) {
            let (left_head, right_head) = (KeyHead::new(left), KeyHead::new(right));
            if left_head != right_head || left_head.is_complete() {
                assert_eq!(left_head.cmp(&right_head), left.cmp(right));
            }
        }
    }

    #[test]
    fn common_prefix_holds_for_every_key_of_its_range() {
        let keys = list_keys();
        for (start, end) in keys.iter().flat_map(|start| keys.iter().map(move |end| (start, end))) {
            let range = KeyRange::new(start.clone(), end.clone());
            if let Some(prefix) = range.get_common_prefix() {
                assert!(keys.iter().all(|key| !range.contains(key) || KeyHead::new(key).get_prefix() == prefix));
            }
        }
        assert!(KeyRange::with_prefix([7; 15]).get_common_prefix().is_some());
        assert!(KeyRange::with_prefix([&[7; 14][..], &[0xFF]].concat()).get_common_prefix().is_some());
    }
}
