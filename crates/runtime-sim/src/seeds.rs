//! The seeds that a randomized test runs.

use std::env;
use std::ops::Range;

/// The range in `PANDOFS_SEEDS=FIRST..END`, or `default` if that variable is not set.
pub fn select_seeds(default: Range<u64>) -> Range<u64> {
    let Ok(text) = env::var("PANDOFS_SEEDS") else { return default };
    parse_range(&text).unwrap_or_else(|| panic!("PANDOFS_SEEDS is {text:?}; expected FIRST..END"))
}

fn parse_range(text: &str) -> Option<Range<u64>> {
    let (first, end) = text.split_once("..")?;
    Some(first.parse().ok()?..end.parse().ok()?)
}
