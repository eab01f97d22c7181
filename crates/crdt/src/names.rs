//! Conflict suffixes, and the grouping of names that can clash.
//!
//! Invariant: a generated name has the stem of the name that it was generated from. Names are therefore assigned
//! independently in each [`NameGroup`]. The stem and its hash are part of the stored format.

use pandofs_runtime::hash::mix_bits;
use serde::{Deserialize, Serialize};

use crate::{Inode, Location, Name};

pub const MAX_NAME_LENGTH: usize = 255;

/// No proper prefix of the marker is also its suffix, so appending it to a name creates no earlier occurrence.
const MARKER: &[u8] = b".conflict-";
const MAX_SITE_NAME_LENGTH: usize = 63;
/// A hyphen and 13 base-36 digits, and a hyphen and 10 decimal digits.
const MAX_NUMBERS_LENGTH: usize = 14 + 11;
const MAX_SUFFIX_LENGTH: usize = MARKER.len() + MAX_SITE_NAME_LENGTH + MAX_NUMBERS_LENGTH;
/// Shortening keeps the stem and a marker that starts in it, even after it backs up 3 bytes to a character boundary.
const MAX_STEM_LENGTH: usize = MAX_NAME_LENGTH - MAX_SUFFIX_LENGTH - 3 - MARKER.len();

/// The names of one directory whose stems have one hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NameGroup {
    pub parent: Inode,
    pub hash: u64,
}

impl Location {
    pub fn get_group(&self) -> NameGroup {
        NameGroup { parent: self.parent, hash: hash_name(&self.name) }
    }
}

fn find_marker(name: &[u8]) -> Option<usize> {
    name.windows(MARKER.len()).position(|window| window[0] == MARKER[0] && window == MARKER)
}

/// Whether `name` differs from every generated name, so that only claims to this literal name compete for it.
pub fn is_plain_name(name: &[u8]) -> bool {
    find_marker(name).is_none()
}

/// The part of `name` before its first conflict suffix, cut to a length that survives shortening.
pub fn get_stem(name: &[u8]) -> &[u8] {
    &name[..find_marker(name).unwrap_or(name.len()).min(MAX_STEM_LENGTH)]
}

/// A uniform 63-bit hash of the stem of `name`: FNV-1a, followed by the SplitMix64 finalizer.
pub fn hash_name(name: &[u8]) -> u64 {
    hash_bytes(get_stem(name)) >> 1
}

pub(crate) fn hash_bytes(bytes: &[u8]) -> u64 {
    let add_byte = |hash: u64, byte: &u8| (hash ^ u64::from(*byte)).wrapping_mul(0x0100_0000_01b3);
    mix_bits(bytes.iter().fold(0xcbf2_9ce4_8422_2325, add_byte))
}

/// `NAME.conflict-SITE-ID`, followed by `-ORDINAL` if `ordinal` exceeds 1, with NAME shortened to fit.
pub fn format_conflict_name(name: &[u8], site_name: &str, inode: Inode, ordinal: u32) -> Name {
    let site_name = shorten_name(site_name.as_bytes(), MAX_SITE_NAME_LENGTH);
    let mut suffix = [MARKER, site_name, b"-", &format_base36(inode.0)].concat();
    if ordinal > 1 {
        suffix.extend(format!("-{ordinal}").bytes());
    }
    [shorten_name(name, MAX_NAME_LENGTH - suffix.len()), &suffix].concat().into()
}

/// The part of `name` before its last conflict suffix, if it has one and that part is not empty.
pub fn remove_conflict_suffix(name: &[u8]) -> Option<&[u8]> {
    let index = name.windows(MARKER.len()).rposition(|window| window == MARKER)?;
    Some(&name[..index]).filter(|rest| !matches!(*rest, b"" | b"." | b".."))
}

/// Like [`remove_conflict_suffix`], if the suffix names `inode`.
pub fn remove_own_conflict_suffix(name: &[u8], inode: Inode) -> Option<&[u8]> {
    remove_conflict_suffix(name).filter(|_| list_suffix_inodes(name).any(|other| other == inode))
}

/// Whether [`format_conflict_name`] can have cut a name to get the generated `name`.
pub(crate) fn may_be_shortened(name: &[u8]) -> bool {
    name.len() + 3 >= MAX_NAME_LENGTH
}

/// Includes each inode for which [`format_conflict_name`] can return `name`, with or without an ordinal.
pub(crate) fn list_suffix_inodes(name: &[u8]) -> impl Iterator<Item = Inode> {
    let parts = name[name.len().saturating_sub(MAX_NUMBERS_LENGTH)..].rsplit(|&byte| byte == b'-').take(2);
    parts.filter_map(|digits| u64::from_str_radix(str::from_utf8(digits).ok()?, 36).ok().map(Inode))
}

/// Cuts `name` to at most `max_length` bytes, at a character boundary if it is UTF-8.
fn shorten_name(name: &[u8], max_length: usize) -> &[u8] {
    let length = str::from_utf8(name).map_or(max_length.min(name.len()), |text| text.floor_char_boundary(max_length));
    &name[..length]
}

fn format_base36(value: u64) -> Vec<u8> {
    const DIGITS: &[u8; 36] = b"0123456789abcdefghijklmnopqrstuvwxyz";
    let digit_count = value.checked_ilog(36).unwrap_or(0) + 1;
    (0..digit_count).rev().map(|exponent| DIGITS[(value / 36u64.pow(exponent) % 36) as usize]).collect()
}
