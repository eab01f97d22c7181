//! R6: what a full site gives up.

/// A version that the site holds, and that ended before its newest complete point.
#[derive(Clone, Copy, Debug)]
pub struct EvictionCandidate {
    pub byte_count: u64,
    /// Whether an unfinished rewrite can need it.
    pub is_kept: bool,
}

/// The indices of the `candidates` to evict so that versions of `missing_bytes` fit, given `free_bytes`.
/// There are none unless that makes enough room.
///
/// `candidates` are in the order of their ends. The newest are spared up to `missing_bytes`, because the missing versions can be
/// their rewrites.
pub fn select_evictions(candidates: &[EvictionCandidate], missing_bytes: u64, free_bytes: u64) -> Vec<usize> {
    let sizes = candidates.iter().rev().map(|candidate| &candidate.byte_count);
    let spared_count = count_to_reach(sizes, missing_bytes).unwrap_or(candidates.len());
    let mut indices = Vec::from_iter((0..candidates.len() - spared_count).filter(|&index| !candidates[index].is_kept));
    let sizes = indices.iter().map(|&index| &candidates[index].byte_count);
    indices.truncate(count_to_reach(sizes, missing_bytes.saturating_sub(free_bytes)).unwrap_or(0));
    indices
}

/// The least number of leading `sizes` whose sum is at least `total`.
fn count_to_reach<'a>(sizes: impl Iterator<Item = &'a u64>, total: u64) -> Option<usize> {
    let mut sum = 0u64;
    [&0].into_iter().chain(sizes).position(|&size| {
        sum = sum.saturating_add(size);
        sum >= total
    })
}
