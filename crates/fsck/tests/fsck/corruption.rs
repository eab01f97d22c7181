//! Each test plants one defect in the rows of a real snapshot.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use bytes::Bytes;
use pandofs_crdt::{
    AccessRegister, DirectoryRecord, DirectoryState, FileRecord, FileTime, Inode, Ownership, Timestamp,
};
use pandofs_fsck::ViolationKind::{self, *};
use pandofs_namespace::rows::{Counts, Header, RowKey};
use pandofs_runtime::codec::decode;
use pandofs_transport::ShardId;

use crate::fixture::SiteRows;

static VALID_ROWS: LazyLock<SiteRows> = LazyLock::new(SiteRows::create);

#[track_caller]
fn assert_violations(expected: &[ViolationKind], corrupt: impl FnOnce(&mut SiteRows)) {
    let mut rows = VALID_ROWS.clone();
    corrupt(&mut rows);
    let violations = rows.check_rows().violations;
    let kinds: BTreeSet<_> = violations.iter().map(|violation| violation.kind).collect();
    assert_eq!(kinds, expected.iter().copied().collect(), "{violations:#?}");
}

fn get_other_shard(shard: ShardId) -> ShardId {
    ShardId(shard.0 % 4 + 1)
}

#[test]
fn the_unmodified_rows_pass() {
    assert_violations(&[], |_| {});
}

#[test]
fn a_cycle_is_found() {
    assert_violations(&[Cycle, WrongEntry, WrongLinkCount], |rows| {
        let (_, outer) = rows.remove_entry("outer");
        rows.insert_entry_at(outer, rows.find_inode("inner"), "outer");
    });
}

#[test]
fn a_cycle_of_records_with_nothing_to_fall_back_to_is_found() {
    assert_violations(&[Cycle, WrongEntry, WrongDerivedState], |rows| {
        let (outer, inner) = (rows.find_inode("outer"), rows.find_inode("inner"));
        rows.edit_row(RowKey::Directory(outer), |record: &mut DirectoryRecord| {
            record.placements[0].location.parent = inner
        });
    });
}

#[test]
fn an_orphaned_directory_is_found() {
    assert_violations(&[Orphan, WrongEntry, WrongLinkCount], |rows| drop(rows.remove_entry("inner")));
}

#[test]
fn an_orphaned_file_is_found() {
    assert_violations(&[Orphan, WrongEntry, WrongDerivedState], |rows| drop(rows.remove_entry("plain")));
}

#[test]
fn a_duplicate_name_is_found() {
    assert_violations(&[DuplicateName, MisplacedRow, WrongEntry, WrongDerivedState], |rows| {
        let ((shard, original), (_, mut duplicate)) = (rows.find_entry("file-17"), rows.remove_entry("plain"));
        (duplicate.name, duplicate.claim.location) = (original.name, original.claim.location);
        rows.insert_entry(get_other_shard(shard), &duplicate);
    });
}

#[test]
fn a_wrong_link_count_is_found() {
    assert_violations(&[WrongLinkCount, WrongEntry, WrongDerivedState], |rows| drop(rows.remove_entry("link-2")));
    assert_violations(&[WrongLinkCount, WrongEntry, WrongDerivedState], |rows| {
        rows.edit_row(RowKey::File(rows.find_inode("link-1")), |record: &mut FileRecord| record.links.truncate(1));
    });
    assert_violations(&[WrongLinkCount], |rows| {
        rows.edit_row(RowKey::Header(rows.find_inode("inner")), |header: &mut Header| header.subdirectory_count += 1);
    });
}

#[test]
fn a_valid_tree_that_breaks_a_merge_rule_is_found() {
    assert_violations(&[WrongEntry, WrongDerivedState], |rows| {
        let ((shard, mut winner), (_, mut loser)) = (rows.find_entry("clash"), rows.find_entry("clash.conflict-"));
        std::mem::swap(&mut winner.claim, &mut loser.claim);
        [winner, loser].iter().for_each(|entry| rows.insert_entry(shard, entry));
    });
    // The older move of the cycle is undone instead of the newer one.
    assert_violations(&[WrongEntry], |rows| {
        let make_newest = |record: &mut DirectoryRecord| record.placements[1].timestamp.base.time = u64::MAX;
        rows.edit_row(RowKey::Directory(rows.find_inode("left")), make_newest);
    });
}

#[test]
fn an_entry_on_the_wrong_shard_is_found() {
    assert_violations(&[MisplacedRow], |rows| {
        let (shard, entry) = rows.remove_entry("file-17");
        rows.insert_entry(get_other_shard(shard), &entry);
    });
}

#[test]
fn wrong_derived_state_is_found() {
    let corruptions: [fn(&mut SiteRows); 10] = [
        |rows| rows.edit_row(RowKey::Header(rows.find_inode("big")), |header: &mut Header| header.file_count += 1),
        |rows| rows.edit_row(RowKey::Header(rows.find_inode("big")), |header: &mut Header| header.is_split = false),
        |rows| {
            let key = RowKey::Header(rows.find_inode("removed"));
            rows.edit_row(key, |header: &mut Header| header.state = DirectoryState::Live);
        },
        |rows| {
            let key = RowKey::Directory(rows.find_inode("removed"));
            rows.edit_row(key, |record: &mut DirectoryRecord| record.file_partitions = 0);
        },
        |rows| rows.edit_row(RowKey::Counts, |counts: &mut Counts| counts.tombstone_count += 1),
        |rows| rows.remove_row(|key| matches!(key, RowKey::Usage { .. })),
        |rows| rows.remove_row(|key| matches!(key, RowKey::Split(_))),
        |rows| rows.remove_row(|key| matches!(key, RowKey::AccessRace(_))),
        |rows| rows.remove_row(|key| matches!(key, RowKey::Alias(_))),
        |rows| rows.remove_row(|key| matches!(key, RowKey::Conflict { .. })),
    ];
    corruptions.into_iter().for_each(|corrupt| assert_violations(&[WrongDerivedState], corrupt));
}

/// Whether the row is an `Expiry` row, all of whose files have changed since.
fn is_superseded_expiry((shard, key): &(ShardId, Bytes), value: &[u8]) -> bool {
    let Some(RowKey::Expiry { changed_at, .. }) = RowKey::decode(key) else { return false };
    decode::<Vec<Inode>>(value).unwrap().into_iter().all(|inode| {
        let tombstone = VALID_ROWS.rows.get(&(*shard, RowKey::Tombstone(inode).encode()));
        tombstone.is_none_or(|value| decode::<FileRecord>(value).unwrap().changed_at != changed_at)
    })
}

#[test]
fn every_missing_or_truncated_row_is_found() {
    for (key, value) in &VALID_ROWS.rows {
        let mut rows = VALID_ROWS.clone();
        rows.rows.remove(key);
        // A touch, a path change or a former access is released by time, and no row refers to it. A search access is a cache.
        let is_optional = is_superseded_expiry(key, value)
            || matches!(
                RowKey::decode(&key.1),
                Some(
                    RowKey::Touched { .. }
                        | RowKey::PathChange { .. }
                        | RowKey::FormerAccess { .. }
                        | RowKey::SearchAccess(_)
                )
            );
        assert_eq!(rows.check_rows().violation_count == 0, is_optional, "{key:?} is missing");
        if !value.is_empty() {
            // Without its last byte, the number of its extensions, such a row is a valid one of format 3.
            let is_record =
                matches!(RowKey::decode(&key.1), Some(RowKey::File(_) | RowKey::Tombstone(_) | RowKey::Header(_)));
            rows.rows.insert(key.clone(), value.slice(..value.len() - 1 - usize::from(is_record)));
            assert_ne!(rows.check_rows().violation_count, 0, "{key:?} is truncated");
        }
    }
}

#[test]
fn the_digest_covers_what_sites_must_agree_on() {
    fn edit_ownership(register: &mut AccessRegister, edit: fn(&mut Ownership)) {
        let mut ownership = register.get_value();
        edit(&mut ownership);
        *register = AccessRegister::new(ownership);
    }
    fn edit_file(rows: &mut SiteRows, name: &str, edit: fn(&mut FileRecord)) {
        rows.edit_row(RowKey::File(rows.find_inode(name)), edit);
    }
    let changes: [fn(&mut SiteRows); 11] = [
        |_| {},
        |rows| {
            edit_file(rows, "plain", |record| {
                edit_ownership(&mut record.attributes.ownership, |each| each.mode = 0o600)
            })
        },
        |rows| edit_file(rows, "plain", |record| edit_ownership(&mut record.attributes.ownership, |each| each.uid = 7)),
        |rows| edit_file(rows, "plain", |record| record.versions[0].mtime.value.nanoseconds ^= 1),
        |rows| edit_file(rows, "plain", |record| record.versions[0].content.size += 1),
        |rows| edit_file(rows, "symlink", |record| record.versions[0].content.data = "other".into()),
        |rows| edit_file(rows, "edited", |record| record.versions[0].content.data = "losing version".into()),
        |rows| edit_file(rows, "link-1", |record| record.links.truncate(1)),
        |rows| {
            rows.edit_row(RowKey::Header(Inode::ROOT), |header: &mut Header| {
                header.attributes.mtime.assign(
                    Timestamp { time: u64::MAX, ..Timestamp::default() },
                    FileTime::default(),
                    0,
                )
            })
        },
        |rows| {
            let key = RowKey::Header(rows.find_inode("empty"));
            rows.edit_row(key, |header: &mut Header| {
                edit_ownership(&mut header.attributes.common.ownership, |each| each.gid = 7)
            });
        },
        |rows| {
            let (_, entry) = rows.remove_entry("plain");
            rows.insert_entry_at(entry, Inode::ROOT, "plaim");
        },
    ];
    let compute_digest = |change: fn(&mut SiteRows)| {
        let mut rows = VALID_ROWS.clone();
        change(&mut rows);
        rows.check_rows().tree_digest
    };
    assert_eq!(BTreeSet::from(changes.map(compute_digest)).len(), changes.len());
}

#[test]
fn wrong_union_rows_are_found() {
    let representative = VALID_ROWS.find_inode("united");
    assert_violations(&[WrongDerivedState], |rows| rows.remove_row(|key| matches!(key, RowKey::Union(_))));
    assert_violations(&[WrongDerivedState], |rows| rows.remove_row(|key| matches!(key, RowKey::Collision(_))));
    assert_violations(&[WrongDerivedState], |rows| {
        let row = (rows.get_home_shard(representative), RowKey::UnionAccessRace(representative).encode());
        rows.rows.insert(row, Bytes::from_static(&[1, 0, 0, 0]));
    });
}

#[test]
fn a_union_that_the_records_do_not_imply_is_found() {
    assert_violations(&[WrongEntry, WrongDerivedState], |rows| {
        rows.edit_row(RowKey::Directory(rows.find_inode("united")), |record: &mut DirectoryRecord| {
            record.placements[0].creation = None;
        });
    });
}
