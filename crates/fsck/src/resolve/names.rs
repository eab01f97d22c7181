//! Name assignment, for whole directories and without name groups.

use std::cmp::{Ordering, Reverse};

use pandofs_crdt::{Inode, MAX_NAME_LENGTH, Timestamp};
use pandofs_runtime::HashSet;
use pandofs_transport::Layout;

use super::Claim;
use crate::tables::Entry;

const MAX_SITE_NAME_LENGTH: usize = 63;

/// The entries, sorted by parent and name. Literal names are assigned first, so no generated name displaces one.
pub fn assign_names(mut claims: Vec<Claim>, layout: &Layout) -> impl Iterator<Item = Entry> {
    let compare_locations = |left: &Claim, right: &Claim| left.entry.get_location().cmp(&right.entry.get_location());
    claims.sort_unstable_by(|left, right| {
        compare_locations(left, right)
            .then(is_replacement(left).cmp(&is_replacement(right)))
            .then_with(|| compare_priorities(left, right))
    });
    for directory in claims.chunk_by_mut(|left, right| left.entry.parent == right.entry.parent) {
        if rename_losers(directory, layout) {
            directory.sort_unstable_by(compare_locations);
        }
    }
    claims.into_iter().map(|claim| claim.entry)
}

fn is_replacement(claim: &Claim) -> bool {
    claim.timestamp.sequence == Timestamp::REPLACEMENT_SEQUENCE
}

/// The lesser claim keeps the name: directories (live, then oldest), then links (newest), then copies (newest).
fn compare_priorities(left: &Claim, right: &Claim) -> Ordering {
    let get_file_order = |claim: &Claim| {
        let Timestamp { time, origin, sequence } = claim.timestamp;
        (claim.copy_of.is_some(), Reverse(time), origin, Reverse(sequence))
    };
    let order = match (left.entry.is_directory(), right.entry.is_directory()) {
        (true, true) => (left.is_revived, left.timestamp).cmp(&(right.is_revived, right.timestamp)),
        (true, false) => Ordering::Less,
        (false, true) => Ordering::Greater,
        (false, false) => get_file_order(left).cmp(&get_file_order(right)),
    };
    order.then((left.entry.inode, left.link_id).cmp(&(right.entry.inode, right.link_id)))
}

/// `claims` are those of one directory, sorted by name and then by priority. Returns whether any was renamed.
fn rename_losers(claims: &mut [Claim], layout: &Layout) -> bool {
    for competitors in claims.chunk_by_mut(|left, right| left.entry.name == right.entry.name) {
        let is_contested = competitors.iter().filter(|claim| !is_replacement(claim)).count() > 1;
        competitors.iter_mut().for_each(|claim| claim.entry.is_contested = is_contested && !is_replacement(claim));
    }
    let is_loser = |index: usize| {
        claims[index].copy_of.is_some()
            || is_replacement(&claims[index])
            || index > 0 && claims[index - 1].entry.name == claims[index].entry.name
    };
    let is_literal_name = |name: &[u8]| {
        let index = claims.partition_point(|claim| *claim.entry.name < *name);
        claims.get(index).is_some_and(|claim| *claim.entry.name == *name) && !is_loser(index)
    };
    let mut losers: Vec<_> = (0..claims.len()).filter(|&index| is_loser(index)).collect();
    losers.sort_by(|&left, &right| compare_priorities(&claims[left], &claims[right]));
    let mut generated_names = HashSet::default();
    let generate_name = |&index: &usize| {
        let Claim { entry, timestamp, copy_of, .. } = &claims[index];
        let site_name = layout.sites.get(timestamp.origin.to_index()).map_or("unknown", |site| &site.name);
        (1..)
            .map(|ordinal| format_name(&entry.name, site_name, copy_of.unwrap_or(entry.inode), ordinal))
            .find(|name| !is_literal_name(name) && generated_names.insert(name.clone()))
            .expect("a directory has fewer names than there are ordinals")
    };
    let names: Vec<_> = losers.iter().map(generate_name).collect();
    losers.iter().zip(names).for_each(|(&index, name)| claims[index].entry.name = name);
    !losers.is_empty()
}

fn format_name(name: &[u8], site_name: &str, inode: Inode, ordinal: u64) -> Box<[u8]> {
    let quotients = std::iter::successors(Some(inode.0), |rest| Some(rest / 36).filter(|&rest| rest > 0));
    let digits: Vec<_> = quotients.filter_map(|rest| char::from_digit((rest % 36) as u32, 36)).collect();
    let site_name = &site_name[..site_name.floor_char_boundary(MAX_SITE_NAME_LENGTH)];
    let mut suffix = format!(".conflict-{site_name}-{}", String::from_iter(digits.iter().rev()));
    if ordinal > 1 {
        suffix += &format!("-{ordinal}");
    }
    let mut length = name.len().min(MAX_NAME_LENGTH - suffix.len());
    if let Ok(text) = str::from_utf8(name) {
        length = text.floor_char_boundary(length);
    }
    [&name[..length], suffix.as_bytes()].concat().into()
}
