//! Compares the stored entries with those that follow from the records.

use crate::report::{Violations, report};
use crate::tables::Entry;

/// Both inputs are sorted by parent and name.
pub fn compare_entries(stored: &[Entry], expected: impl Iterator<Item = Entry>, violations: &mut Violations) {
    let mut stored = stored.iter().peekable();
    for expected in expected.map(Some).chain([None]) {
        let location = expected.as_ref().map(Entry::get_location);
        while let Some(entry) = stored.next_if(|entry| location.is_none_or(|location| entry.get_location() < location))
        {
            report!(violations, WrongEntry, "no record implies the entry {entry}");
        }
        let Some(expected) = &expected else { break };
        match stored.next_if(|entry| entry.get_location() == expected.get_location()) {
            None => report!(violations, WrongEntry, "the records imply the entry {expected}, which is missing"),
            Some(entry) if (entry.inode, entry.kind) != (expected.inode, expected.kind) => {
                let (kind, Entry { inode, kind: expected_kind, .. }) = (entry.kind, expected);
                report!(violations, WrongEntry, "{entry} is a {kind:?}, expected the {expected_kind:?} {inode}");
            }
            Some(entry) if (entry.claim_hash, entry.is_contested) != (expected.claim_hash, expected.is_contested) => {
                report!(violations, WrongEntry, "the claim or the contested flag of {entry} differs from the records");
            }
            Some(_) => {}
        }
    }
}
