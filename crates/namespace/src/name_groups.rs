//! Reads of name groups. All names with one long prefix are one group, so it can be as large as its directory.

use std::collections::BTreeMap;
use std::time::Duration;

use pandofs_crdt::{GroupEntries, Inode, NameGroup, Union};
use pandofs_protocol::NameHash;
use pandofs_runtime::SharedRuntime;
use pandofs_storage::{KeyRange, ScanLimit};
use pandofs_store::{Row, StoreError};

use crate::file::RangeSource;
use crate::locks::get_group_lock;
use crate::rows::{RowKey, decode_name_group, decode_stored, ranges};

/// The rows that an event loop reads or combines without yielding.
pub(crate) const MAX_INLINE_GROUP_SIZE: usize = 1024;
const TIME_SLICE: Duration = Duration::from_millis(2);

/// For a call, which cannot yield. Of a large group, it reads only the conflicts. The header of the parent must have been read.
pub(crate) fn read_group_entries<S: RangeSource>(group: NameGroup, source: &mut S) -> Result<GroupEntries, S::Error> {
    let (parent, hash) = (group.parent, NameHash::from_stem_hash(group.hash));
    let (lock, prefix) = (get_group_lock(parent, hash), ranges::get_group_prefix(parent, hash));
    let rows = source.scan_first_rows(lock, KeyRange::with_prefix(prefix.clone()), MAX_INLINE_GROUP_SIZE)?;
    if rows.len() < MAX_INLINE_GROUP_SIZE {
        return Ok(GroupEntries::All(decode_name_group(group, &rows)));
    }
    // The `Collision` rows are outdated until the scan of a changed union has ended.
    if let Some(union) =
        source.get_row(lock, &RowKey::Union(parent).encode())?.map(|value| decode_stored::<Union>(&value))
        && source.get_row(lock, &RowKey::UnionScan(union.get_representative()).encode())?.is_some()
    {
        return Ok(GroupEntries::All(decode_name_group(group, &source.scan_rows(lock, &prefix)?)));
    }
    let mut scan_index = |prefixes: [Vec<u8>; 2]| {
        let [directories, files] = prefixes.map(|prefix| source.scan_rows(lock, &prefix));
        Ok([directories?, files?].concat())
    };
    let [conflicts, collisions] = ranges::list_group_index_prefixes(parent, hash).map(&mut scan_index);
    let keys = collisions?.into_iter().filter_map(|(key, _)| match RowKey::decode(&key)? {
        RowKey::Collision(collision) => Some(RowKey::Entry(collision.location).encode()),
        _ => None,
    });
    let mut rows = conflicts?;
    for (value, key) in Vec::from_iter(keys.map(|key| (source.get_row(lock, &key), key))) {
        rows.extend(value?.map(|value| (key, value)));
    }
    let entries =
        BTreeMap::from_iter(decode_name_group(group, &rows).into_iter().map(|each| (each.name.clone(), each)));
    Ok(GroupEntries::Conflicting(entries.into_values().collect()))
}

/// The `Entry` rows of `directory` in the name group of `hash`. `scan` reads one page.
pub(crate) async fn scan_name_group<E>(
    directory: Inode,
    hash: NameHash,
    mut scan: impl AsyncFnMut(&KeyRange, ScanLimit) -> Result<Vec<Row>, E>,
) -> Result<Vec<Row>, E> {
    let (mut rest, mut rows) = (Some(KeyRange::with_prefix(ranges::get_group_prefix(directory, hash))), Vec::new());
    while let Some(range) = rest {
        let page = scan(&range, ScanLimit::with_row_count(MAX_INLINE_GROUP_SIZE)).await?;
        rest = page.get(MAX_INLINE_GROUP_SIZE - 1).map(|(last_key, _)| range.start_after(last_key));
        rows.extend(page);
    }
    Ok(rows)
}

/// Reads the name groups of unions for one query, in time slices.
pub(crate) struct GroupReader<'a> {
    runtime: &'a SharedRuntime,
    slice_start: Duration,
}

impl<'a> GroupReader<'a> {
    pub fn new(runtime: &'a SharedRuntime) -> Self {
        Self { runtime, slice_start: runtime.get_monotonic_time() }
    }

    /// Passes the rows of all `members` in the name group of `hash` to `process`, on another thread if they are many. `scan`
    /// gets an index into `members`.
    pub async fn process_group<T: Send + 'static>(
        &mut self,
        members: &[Inode],
        hash: NameHash,
        scan: impl Fn(usize, &KeyRange, ScanLimit) -> Result<Vec<Row>, StoreError>,
        process: impl FnOnce(Vec<Row>) -> T + Send + 'static,
    ) -> Result<T, StoreError> {
        let mut rows = Vec::new();
        for (index, &member) in members.iter().enumerate() {
            let scan_page = async |range: &KeyRange, limit| {
                self.yield_if_due().await;
                scan(index, range, limit)
            };
            rows.extend(scan_name_group(member, hash, scan_page).await?);
        }
        Ok(if rows.len() > MAX_INLINE_GROUP_SIZE {
            self.runtime.run_blocking(|| process(rows)).await
        } else {
            process(rows)
        })
    }

    async fn yield_if_due(&mut self) {
        if self.runtime.get_monotonic_time() >= self.slice_start + TIME_SLICE {
            self.runtime.yield_now().await;
            self.slice_start = self.runtime.get_monotonic_time();
        }
    }
}
