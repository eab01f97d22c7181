//! R6: what a full site gives up.

/// The number of leading candidates to evict so that versions of `missing_bytes` fit, given `free_bytes`.
/// It is 0 unless that makes enough room.
///
/// The candidates are the versions that the site holds, and that ended before its newest complete point. `candidate_bytes` has their
/// sizes, in the order of their ends. The newest are spared up to `missing_bytes`, because the missing versions can be their rewrites.
pub fn select_evictions(candidate_bytes: &[u64], missing_bytes: u64, free_bytes: u64) -> usize {
    let spared_count = count_to_reach(candidate_bytes.iter().rev(), missing_bytes).unwrap_or(candidate_bytes.len());
    let evictable = &candidate_bytes[..candidate_bytes.len() - spared_count];
    count_to_reach(evictable.iter(), missing_bytes.saturating_sub(free_bytes)).unwrap_or(0)
}

/// The least number of leading `sizes` whose sum is at least `total`.
fn count_to_reach<'a>(sizes: impl Iterator<Item = &'a u64>, total: u64) -> Option<usize> {
    let mut sum = 0u64;
    [&0].into_iter().chain(sizes).position(|&size| {
        sum = sum.saturating_add(size);
        sum >= total
    })
}
