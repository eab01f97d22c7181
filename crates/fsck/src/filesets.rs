//! Checks the boundaries of filesets, their usage counters and the copies of their policies.

use pandofs_crdt::{FilesetId, Inode};
use pandofs_transport::{Layout, ShardId};

use crate::report::{Violations, report};
use crate::tables::{Pair, Tables};

pub fn check_filesets(tables: &Tables, layout: &Layout, violations: &mut Violations) {
    let find_directory_fileset = |directory: Inode| Some(tables.get_headers(directory).first()?.1.get_fileset());
    for entry in &tables.entries {
        let fileset = match entry.is_directory() {
            true => find_directory_fileset(entry.inode),
            false => tables.find_file(entry.inode).map(|file| file.fileset),
        };
        if let Some((actual, expected)) = fileset.zip(find_directory_fileset(entry.parent))
            && ![expected, FilesetId(entry.inode)].contains(&actual)
        {
            report!(violations, WrongEntry, "{entry} is in fileset {}, expected {}", actual.0, expected.0);
        }
    }
    for (&directory, headers) in &tables.headers {
        let expected = find_directory_fileset(tables.list_members(directory)[0]);
        if headers.iter().any(|(_, header)| expected.is_some_and(|fileset| fileset != header.get_fileset())) {
            report!(
                violations,
                WrongDerivedState,
                "the partitions or the union of directory {directory} span filesets"
            );
        }
    }
    for (&(shard, FilesetId(fileset), uid), Pair { stored, expected }) in &tables.usage {
        let is_counted = tables.counts.get(&shard).is_none_or(|counts| counts.stored.needs_recount != Some(true));
        if is_counted && stored != expected {
            report!(
                violations,
                WrongDerivedState,
                "{shard} has {stored:?} for uid {uid} in fileset {fileset}, expected {expected:?}"
            );
        }
    }
    for shard in layout.list_shards() {
        if tables.policies.get(&shard) != tables.policies.get(&ShardId::TOPOLOGY) {
            report!(violations, WrongDerivedState, "{shard} has other fileset policies than the topology shard");
        }
    }
}
