//! Turns the writes of a large step into a sorted run, which each replica installs without touching a row.

use pandofs_runtime::HashSet;
use pandofs_storage::{HistoryTags, PreparedRun};

use crate::{FIRST_RESERVED_TAG, Write, WriteBatch};

/// The run, if any write qualifies, and the writes that must be applied after it.
///
/// A run keeps only one write for each key, and history needs all. So it takes the first write of a key, unless that is a delta
/// or `is_observed`.
pub(super) fn build_run(
    writes: &WriteBatch,
    is_observed: fn(&[u8]) -> bool,
    history_tags: HistoryTags,
) -> (Option<PreparedRun>, WriteBatch) {
    let (mut run_writes, mut rows) = (Vec::new(), WriteBatch::default());
    let mut written_keys = HashSet::with_capacity_and_hasher(writes.iter().count(), Default::default());
    for write in writes.iter() {
        let key = *write.get_key();
        let is_eligible = key.first().is_some_and(|&tag| tag < FIRST_RESERVED_TAG) && !is_observed(key);
        if is_eligible && written_keys.insert(key) && !matches!(write, Write::Delta { .. }) {
            run_writes.push(write.to_parts());
        } else {
            rows.push(write);
        }
    }
    ((!run_writes.is_empty()).then(|| PreparedRun::build(run_writes, history_tags)), rows)
}

#[cfg(test)]
mod tests {
    use pandofs_storage::KeyRange;

    use super::*;
    use crate::shard::staged::WritePart;

    #[test]
    fn run_and_rows_keep_every_write_of_a_key_in_order() {
        let put = |key: &'static [u8]| Write::Put { key, value: &b"value"[..] };
        let (deletion, delta) =
            (Write::Delete { key: &b"\x02"[..] }, Write::Delta { key: &b"\x03"[..], delta: &b"1"[..] });
        let writes = WriteBatch::from_iter([
            put(b"\x02"),
            deletion,
            delta,
            put(b"\x03"),
            put(b"\x04"),
            put(b"\xF7"),
            put(b"\x01"),
        ]);
        let (run, rows) = build_run(&writes, |key| key == b"\x04", HistoryTags::default());
        let run_writes = WritePart::Run(run.unwrap()).list_writes(&KeyRange::all());
        assert_eq!(Vec::from_iter(run_writes.iter()), [put(b"\x01"), put(b"\x02")]);
        assert_eq!(Vec::from_iter(rows.iter()), [deletion, delta, put(b"\x03"), put(b"\x04"), put(b"\xF7")]);
    }
}
