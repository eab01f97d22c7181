//! Checks the site-local rows that calls rely on instead of reading the records.

use pandofs_crdt::{DirectoryState, Inode, SearchAccess};
use pandofs_namespace::rows::{Counts, RowKey};
use pandofs_protocol::{NameHash, ShardMap};
use pandofs_runtime::{HashMap, HashSet};
use pandofs_transport::{Layout, ShardId};

use crate::SplitDirectory;
use crate::report::{Violations, report};
use crate::structure::{DirectoryEntries, build_path};
use crate::tables::Tables;

/// `states` holds the visible directories, as resolved from the records.
pub fn check_derived_state(
    tables: &Tables,
    states: &HashMap<Inode, DirectoryState>,
    layout: &Layout,
    violations: &mut Violations,
) {
    let shards = ShardMap::new(layout);
    for &directory in tables.directories.keys().chain([&Inode::ROOT]) {
        let state = states.get(&directory).copied().unwrap_or(DirectoryState::Deleted);
        check_partitions(tables, directory, state, shards, violations);
    }
    for directory in tables.headers.keys().chain(tables.split_markers.keys()) {
        if *directory != Inode::ROOT && !tables.directories.contains_key(directory) {
            report!(violations, WrongDerivedState, "directory {directory} has a header or split marker, but no record");
        }
    }
    for &(directory, access) in &tables.search_accesses {
        let home = tables
            .headers
            .get(&directory)
            .into_iter()
            .flatten()
            .find(|each| each.0 == shards.get_home_shard(directory));
        if home.is_none_or(|(_, header)| SearchAccess::from_register(&header.attributes.common.ownership) != access) {
            report!(violations, WrongDerivedState, "directory {directory} has the outdated search access {access:?}");
        }
    }
    for member in tables.succeeded_members.iter().filter(|member| states.contains_key(member)) {
        report!(violations, WrongDerivedState, "directory {member} is visible, but has a successor");
    }
    for (directory, markers) in &tables.split_markers {
        if markers.len() != layout.list_shards().count() {
            report!(violations, WrongDerivedState, "the split of directory {directory} is marked only on {markers:?}");
        }
    }
    let rows = &tables.index_rows;
    for (problem, rows) in
        [("lacks", rows.expected.difference(&rows.stored)), ("has a wrong", rows.stored.difference(&rows.expected))]
    {
        for (shard, key) in rows.filter_map(|(shard, key, _)| Some((shard, RowKey::decode(key)?))) {
            report!(violations, WrongDerivedState, "{shard} {problem} row {key:?}");
        }
    }
    let visible_count = states.len() as i64 - 1;
    let directory_counts =
        Counts { visible_count, tombstone_count: tables.directories.len() as i64 - visible_count, ..Counts::default() };
    for shard in layout.list_shards() {
        let (stored, expected) = tables.counts.get(&shard).map(|pair| (pair.stored, pair.expected)).unwrap_or_default();
        let expected = if shard == ShardId::TOPOLOGY { directory_counts } else { expected };
        let Counts { extra_name_count, .. } = if stored.needs_recount == Some(true) { stored } else { expected };
        let expected = Counts { extra_name_count, needs_recount: stored.needs_recount, ..expected };
        if stored != expected {
            report!(violations, WrongDerivedState, "{shard} has {stored:?}, expected {expected:?}");
        }
    }
}

fn check_partitions(
    tables: &Tables,
    directory: Inode,
    state: DirectoryState,
    shards: ShardMap,
    violations: &mut Violations,
) {
    let (is_split, headers) = (tables.split_markers.contains_key(&directory), tables.get_headers(directory));
    let partition_shards: Vec<_> = shards.list_partition_shards(directory, is_split).collect();
    let mut file_counts = vec![0; partition_shards.len()];
    for entry in tables.get_children(directory) {
        let index = if is_split { shards.get_partition_index(NameHash::compute(&entry.name)).into() } else { 0 };
        if entry.shard != partition_shards[index] {
            report!(violations, MisplacedRow, "{entry} is on {}, expected {}", entry.shard, partition_shards[index]);
        }
        file_counts[index] += u64::from(!entry.is_directory());
    }
    for (shard, _) in headers.iter().filter(|(shard, _)| !partition_shards.contains(shard)) {
        report!(violations, MisplacedRow, "directory {directory} has a header on {shard}, which is no partition");
    }
    let first_ownership = headers.first().map(|(_, header)| &header.attributes.common.ownership);
    for (index, (&shard, &file_count)) in partition_shards.iter().zip(&file_counts).enumerate() {
        let is_valid = headers.iter().any(|(header_shard, header)| {
            (*header_shard, header.state, header.is_split, header.file_count) == (shard, state, is_split, file_count)
                && (index == 0 || header.subdirectory_count == 0)
                && Some(&header.attributes.common.ownership) == first_ownership
        });
        if !is_valid {
            let header = headers.iter().find(|(header_shard, _)| *header_shard == shard).map(|(_, header)| header);
            report!(
                violations,
                WrongDerivedState,
                "directory {directory} on {shard}: expected state {state:?}, is_split {is_split}, file_count \
                 {file_count} and the ownership of the other partitions, but the header is {header:?}"
            );
        }
    }
    if let Some(record) = tables.directories.get(&directory).filter(|record| record.tokens.is_empty()) {
        let expected: u32 = file_counts.iter().enumerate().map(|(index, &count)| u32::from(count > 0) << index).sum();
        let stored = record.file_partitions;
        if stored != expected {
            report!(
                violations,
                WrongDerivedState,
                "directory {directory} has file_partitions {stored:#b}, expected {expected:#b}"
            );
        }
    }
}

/// The visible ones, sorted by path.
pub fn list_split_directories(tables: &Tables, directories: &DirectoryEntries<'_>) -> Vec<SplitDirectory> {
    let is_visible = |directory: &&Inode| {
        **directory == Inode::ROOT || directories.get(directory).is_some_and(|entry| entry.inode == **directory)
    };
    let describe_directory = |&directory: &Inode| {
        let children = tables.list_members(directory).into_iter().flat_map(|member| tables.get_children(member));
        let shard_count = children.clone().map(|entry| entry.shard).collect::<HashSet<_>>().len();
        SplitDirectory { path: build_path(directories, directory), entry_count: children.count() as u64, shard_count }
    };
    let mut split_directories: Vec<_> =
        tables.split_markers.keys().filter(is_visible).map(describe_directory).collect();
    split_directories.sort_unstable();
    split_directories
}
