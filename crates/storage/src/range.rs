//! Half-open key ranges.

use std::ops::Bound;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The keys from `start` up to but excluding `end`, in bytewise order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Bytes,
    /// `None` is greater than every key.
    pub end: Option<Bytes>,
}

impl KeyRange {
    pub fn new(start: impl Into<Bytes>, end: impl Into<Bytes>) -> Self {
        Self { start: start.into(), end: Some(end.into()) }
    }

    pub fn all() -> Self {
        Self { start: Bytes::new(), end: None }
    }

    /// The keys that start with `prefix`.
    pub fn with_prefix(prefix: impl AsRef<[u8]>) -> Self {
        let prefix = prefix.as_ref();
        let end = prefix.iter().rposition(|&byte| byte != u8::MAX).map(|index| {
            let mut end = prefix[..=index].to_vec();
            end[index] += 1;
            end.into()
        });
        Self { start: Bytes::copy_from_slice(prefix), end }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        *self.start <= *key && self.ends_after(key)
    }

    pub fn is_empty(&self) -> bool {
        !self.ends_after(&self.start)
    }

    /// The keys of this range that are greater than `key`. It continues a scan whose last row was `key`.
    #[must_use]
    pub fn start_after(&self, key: &[u8]) -> Self {
        self.intersect(&Self { start: [key, &[0]].concat().into(), end: None })
    }

    #[must_use]
    pub fn intersect(&self, other: &Self) -> Self {
        let end = self.end.iter().chain(&other.end).min().cloned();
        Self { start: (&self.start).max(&other.start).clone(), end }
    }

    pub(crate) fn ends_after(&self, key: &[u8]) -> bool {
        self.end.as_deref().is_none_or(|end| key < end)
    }

    /// Bounds for `BTreeMap::range`, which panics if the end precedes the start.
    pub(crate) fn get_bounds(&self) -> (Bound<&[u8]>, Bound<&[u8]>) {
        let end = self.end.as_deref().map_or(Bound::Unbounded, |end| Bound::Excluded(end.max(&self.start)));
        (Bound::Included(&self.start), end)
    }
}
