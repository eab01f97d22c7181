//! For each check, a small history that violates it, and the nearest one that does not.

use nix::errno::Errno;

use super::*;
use crate::content::Content;
use crate::event::*;
use crate::flag::Flag;
use crate::layout::{ALL_SITES, MOVED_DIRECTORY_COUNT, get_moved_directory_name, get_race_root, get_token_path};

const REGISTER: &str = "registers/austin-0.replace";
const OTHER_REGISTER: &str = "registers/munich-0.replace";
const LOG: &str = "appends/austin.1";
const FLAGS: &str = "flags/austin/1";
const LOCK: &str = "exclusive/austin/1";

/// Creates an operation that takes 1 ms, on the workload that owns `path`.
fn create_operation(mount: &str, start_ms: i64, path: &str, call: Call, outcome: Outcome) -> Operation {
    let workload = match call {
        Call::SetFlag(_) => Workload::FlagWrites,
        Call::ReadFlag(_) => Workload::FlagReads,
        _ => serde_json::from_value(path.split('/').next().into()).unwrap(),
    };
    let (start, end) = (start_ms * MILLISECOND, (start_ms + 1) * MILLISECOND);
    let slowest_system_call = ("open".into(), end - start);
    Operation { mount: mount.into(), workload, path: path.into(), call, outcome, start, end, slowest_system_call }
}

fn create_write(mount: &str, start_ms: i64, path: &str, record_id: u64) -> Operation {
    create_operation(mount, start_ms, path, Call::Write(record_id), Outcome::Done)
}

fn create_read(mount: &str, start_ms: i64, path: &str, record_ids: &[u64]) -> Operation {
    create_operation(mount, start_ms, path, Call::Read, Outcome::Content(Content::Records(record_ids.into())))
}

fn create_token_lookup(mount: &str, start_ms: i64, index: u64) -> Operation {
    create_operation(mount, start_ms, &get_token_path("austin", index), Call::Lookup, Outcome::Done)
}

fn create_token_rename(mount: &str, start_ms: i64, index: u64) -> Operation {
    Operation { call: Call::Rename(get_token_path("austin", index + 1)), ..create_token_lookup(mount, start_ms, index) }
}

fn create_flag_write(start_ms: i64, flag: Flag) -> Operation {
    create_operation("austin-0", start_ms, &flag.get_path(FLAGS), Call::SetFlag(flag), Outcome::Done)
}

fn create_flag_poll(mount: &str, start_ms: i64, flag: Flag, is_set: bool) -> Operation {
    create_operation(mount, start_ms, &flag.get_path(FLAGS), Call::ReadFlag(flag), Outcome::Flag(is_set))
}

fn set_error(operation: Operation, errno: Errno) -> Operation {
    let is_effect_possible = errno == Errno::ETIMEDOUT;
    Operation {
        outcome: Outcome::Failed { system_call: "open".into(), errno: errno as i32, is_effect_possible },
        ..operation
    }
}

fn set_duration(operation: Operation, duration: Microseconds) -> Operation {
    Operation { end: operation.start + duration, slowest_system_call: ("open".into(), duration), ..operation }
}

/// Creates a valid tree with the moved directories and `files`, which get the inode numbers 100, 101 and so on.
fn create_tree(mount: &str, files: &[(&str, &[u64])]) -> Tree {
    let directory_paths =
        (0..MOVED_DIRECTORY_COUNT).map(|index| format!("moves/{}", get_moved_directory_name(index, 0)));
    let directories =
        directory_paths.zip(1..).map(|(path, inode)| Entry { path, inode, link_count: 2, ..Entry::default() });
    let files = files.iter().zip(100..).map(|(&(path, record_ids), inode)| {
        let content = Some(Content::Records(record_ids.into()));
        Entry { path: path.into(), inode, link_count: 1, content, ..Entry::default() }
    });
    let mut entries: Vec<_> = directories.chain(files).collect();
    entries.sort_by(|first, second| first.path.cmp(&second.path));
    Tree { mount: mount.into(), time: 0, entries }
}

fn create_history(operations: &[Operation], final_files: &[(&str, &[u64])]) -> History {
    History {
        operations: operations.into(),
        final_trees: vec![create_tree("austin-0", final_files)],
        ..History::default()
    }
}

/// Creates a history in which a fault of `kind` affects austin from second 1 to second 20.
fn create_fault_history(kind: FaultKind, operation: Operation) -> History {
    let (start, end, targets) = (SECOND, 20 * SECOND, vec!["austin-1".into()]);
    let fault = Fault { kind, targets, start, injected: start, repair_start: end, end, recovery_error: None };
    History { faults: vec![fault], ..create_history(&[operation], &[]) }
}

/// Asserts that `check` accepts the history for `valid_input`, and reports the one for `invalid_input`.
#[track_caller]
fn assert_detected<Input>(check: Check, valid_input: Input, invalid_input: Input, create: impl Fn(Input) -> History) {
    let report = check_history(&create(valid_input));
    assert_eq!(
        report.get_counts(check).1,
        0,
        "the valid history was refused:\n{}",
        report.format_results(&CheckOptions::default())
    );
    let report = check_history(&create(invalid_input));
    assert!(report.get_counts(check).1 > 0, "the invalid history was accepted:\n{report}");
}

#[test]
fn detects_lost_data() {
    let writes = |path| [create_write("austin-0", 0, path, 1), create_write("austin-0", 10, path, 2)];
    assert_detected(Check::DurableData, 2, 1, |id| create_history(&writes(REGISTER), &[(REGISTER, &[id])]));
    assert_detected(Check::DurableData, &[1, 2][..], &[2], |ids| create_history(&writes(LOG), &[(LOG, ids)]));
}

#[test]
fn detects_an_unknown_outcome_that_goes_both_ways() {
    let write = set_error(create_write("austin-0", 0, REGISTER, 1), Errno::ETIMEDOUT);
    assert_detected(Check::DurableData, 0, 1, |read_id| {
        create_history(&[write.clone(), create_read("munich-0", 10, REGISTER, &[read_id])], &[(REGISTER, &[0])])
    });
}

#[test]
fn accepts_a_late_effect_only_of_an_unknown_outcome() {
    let first = create_write("austin-0", 0, REGISTER, 1);
    assert_detected(Check::DurableData, set_error(first.clone(), Errno::ETIMEDOUT), first, |first| {
        create_history(&[first, create_write("austin-0", 10, REGISTER, 2)], &[(REGISTER, &[1])])
    });
}

#[test]
fn detects_lost_namespace_calls() {
    let create = [create_operation("austin-0", 0, LOCK, Call::Create, Outcome::Done)];
    assert_detected(Check::DurableNames, LOCK, "other", |path| create_history(&create, &[(path, &[])]));
    let rename = [create_token_rename("austin-0", 0, 0)];
    assert_detected(Check::DurableNames, 1, 0, |index| {
        create_history(&rename, &[(&get_token_path("austin", index), &[])])
    });
    let unlink = [create_operation("austin-0", 0, "races/1.delete", Call::Unlink, Outcome::Done)];
    assert_detected(Check::DurableNames, "other", "races/1.delete", |path| create_history(&unlink, &[(path, &[])]));
}

#[test]
fn detects_a_refused_call_with_an_effect() {
    for path in [LOCK, LOG, REGISTER, "races/1.edit"] {
        assert_detected(Check::RefusalHasNoEffect, Errno::ETIMEDOUT, Errno::EIO, |errno| {
            let mut operations = vec![set_error(create_write("austin-0", 0, path, 1), errno)];
            operations.push(create_read("austin-0", 10, path, &[1]));
            create_history(&operations, &[(path, &[1])])
        });
    }
}

#[test]
fn detects_a_write_without_quorum() {
    assert_detected(Check::NoWriteWithoutQuorum, "munich-0", "austin-0", |mount| {
        create_fault_history(FaultKind::QuorumLoss, create_write(mount, 5000, LOG, 1))
    });
}

#[test]
fn detects_an_undocumented_error() {
    assert_detected(Check::DocumentedErrors, Errno::EIO, Errno::ESTALE, |errno| {
        create_history(&[set_error(create_read("austin-0", 0, REGISTER, &[]), errno)], &[])
    });
}

#[test]
fn detects_a_node_that_does_not_recover() {
    assert_detected(Check::NodeRecovery, None, Some("timeout".into()), |recovery_error| {
        let mut history = create_fault_history(FaultKind::Wipe, create_write("austin-0", 0, LOG, 1));
        history.faults[0].recovery_error = recovery_error;
        history
    });
}

#[test]
fn detects_understated_lag() {
    assert_detected(Check::LagUpperBound, 5.0, 4.9, |seconds| {
        let lag = vec![Lag { to: "munich".into(), metadata_seconds: Some(seconds), data_seconds: Some(9.0) }];
        let sites = vec![SiteStatus { name: "austin".into(), healthy: true, lag }];
        let operations = [create_write("austin-0", 0, REGISTER, 1), create_read("munich-0", 7000, REGISTER, &[0])];
        let status_samples = vec![Sample { start: 5 * SECOND, end: 6 * SECOND, sites }];
        History { status_samples, ..create_history(&operations, &[]) }
    });
}

#[test]
fn detects_a_read_that_lacks_its_own_write() {
    assert_detected(Check::CausalOrder, 1, 0, |id| {
        create_history(&[create_write("austin-0", 0, REGISTER, 1), create_read("austin-0", 10, REGISTER, &[id])], &[])
    });
}

#[test]
fn detects_a_missing_dependency_through_a_third_site() {
    assert_detected(Check::CausalOrderViaThirdSite, 1, 0, |id| {
        let operations = [
            create_write("sydney-0", 0, REGISTER, 1),
            create_read("munich-0", 10, REGISTER, &[1]),
            create_write("munich-0", 20, OTHER_REGISTER, 2),
            create_read("austin-0", 30, OTHER_REGISTER, &[2]),
            create_read("austin-0", 40, REGISTER, &[id]),
        ];
        create_history(&operations, &[])
    });
}

#[test]
fn detects_corrupt_empty_and_unsent_content() {
    for content in [Content::Corrupt("zeros".into()), Content::Records(vec![]), Content::Records(vec![9])] {
        assert_detected(Check::AtomicContent, Content::Records(vec![0]), content, |content| {
            create_history(&[create_operation("munich-0", 0, REGISTER, Call::Read, Outcome::Content(content))], &[])
        });
    }
}

#[test]
fn detects_a_mixed_read_that_overlaps_no_overwrite_in_place() {
    let create = |(path, start_ms, record_ids): (&str, i64, &[u64])| {
        let outcome = Outcome::Content(Content::Parts(record_ids.into()));
        let read = create_operation("austin-1", start_ms, path, Call::Read, outcome);
        create_history(&[create_write("austin-0", 0, path, 1), create_write("austin-0", 10, path, 2), read], &[])
    };
    let path = "registers/austin-0.overwrite";
    assert_detected(Check::AtomicContent, (path, 10, &[1, 2][..]), (path, 5, &[1, 2][..]), create);
    assert_detected(Check::AtomicContent, (path, 10, &[1][..]), (path, 5, &[1][..]), create);
    assert_detected(Check::AtomicContent, (path, 10, &[2][..]), (path, 20, &[2][..]), create);
    for record_ids in [&[1, 2][..], &[1]] {
        assert_detected(Check::CloseToOpen, (path, 10, record_ids), (path, 20, record_ids), create);
        assert_detected(Check::AtomicContent, (path, 10, record_ids), (REGISTER, 10, record_ids), create);
    }
}

#[test]
fn detects_a_rename_that_shows_both_names_or_neither() {
    let create = |lookups: [Operation; 2]| {
        create_history(&[&[create_token_rename("austin-0", 0, 0)], &lookups[..]].concat(), &[])
    };
    let find = |start_ms, index| create_token_lookup("munich-0", start_ms, index);
    let miss = |start_ms, index| set_error(find(start_ms, index), Errno::ENOENT);
    assert_detected(Check::AtomicRename, [find(10, 1), miss(20, 0)], [find(10, 1), find(20, 0)], create);
    assert_detected(Check::AtomicRename, [miss(10, 0), find(20, 1)], [miss(10, 0), miss(20, 1)], create);
    let read = create_read("munich-0", 0, REGISTER, &[0]);
    assert_detected(Check::AtomicRename, read.clone(), set_error(read, Errno::ENOENT), |read| {
        create_history(&[read], &[])
    });
}

#[test]
fn detects_different_or_missing_final_trees() {
    for mount in ["munich-0", "sydney-0"] {
        assert_detected(Check::IdenticalTrees, ("munich-0", 0), (mount, 1), |(mount, mtime)| {
            let mut history = create_history(&[create_read("munich-0", 0, LOG, &[])], &[]);
            history.final_trees.push(create_tree(mount, &[]));
            history.final_trees[1].entries[0].mtime.1 = mtime;
            history
        });
    }
}

#[test]
fn detects_invalid_trees() {
    let corruptions: [fn(&mut Vec<Entry>); 4] = [
        |entries| drop(entries.pop()),
        |entries| entries.insert(0, entries[0].clone()),
        |entries| entries[0].link_count += 1,
        |entries| entries[1].inode = entries[2].inode,
    ];
    for corrupt in corruptions {
        assert_detected(Check::ValidWalks, (|_| ()) as fn(&mut Vec<Entry>), corrupt, |change| {
            let mut tree = create_tree("austin-0", &[(LOG, &[])]);
            change(&mut tree.entries);
            History { stable_walks: vec![tree], ..History::default() }
        });
    }
}

#[test]
fn detects_fsck_violations() {
    assert_detected(Check::ValidFsck, "unreachable", "orphan", |kind| {
        let violations = vec![serde_json::json!({ "kind": kind })];
        let sites =
            vec![SiteFsck { name: "austin".into(), tree_digest: Some("0".into()), violations: Some(violations) }];
        History { fsck_samples: vec![Sample { start: 0, end: 1, sites }], ..History::default() }
    });
}

/// The file's inode 100 is `2s` in base 36.
const CONFLICT_COPY: &str = "races/1.edit.conflict-munich-2s";

fn create_edit_race(copy_path: &str) -> History {
    let edits = [create_write("austin-0", 0, "races/1.edit", 1), create_write("munich-0", 0, "races/1.edit", 2)];
    create_history(&edits, &[("races/1.edit", &[1]), (copy_path, &[2])])
}

#[test]
fn detects_a_wrong_suffix() {
    for suffix in ["conflict-austin-2s", "conflict-munich-2t", "conflict-munich-2S", "conflict-munich-2s-2", "orig"] {
        assert_detected(Check::ConflictSuffixes, CONFLICT_COPY, &format!("races/1.edit.{suffix}"), create_edit_race);
    }
}

#[test]
fn detects_a_wrong_suffix_on_the_copy_of_a_suffixed_file() {
    let (path, revived_path) = ("races/1.delete", "races/1.delete.conflict-austin-2t");
    let create = |suffixes: &str| {
        let edits =
            [("austin-0", 1), ("austin-1", 2), ("munich-0", 3)].map(|(mount, id)| create_write(mount, 0, path, id));
        create_history(&edits, &[(path, &[1]), (revived_path, &[2]), (&format!("{path}.conflict-{suffixes}"), &[3])])
    };
    for invalid in ["austin-2t.conflict-austin-2t", "austin-2t.conflict-munich-2s", "munich-2t.conflict-munich-2t"] {
        assert_detected(Check::ConflictSuffixes, "austin-2t.conflict-munich-2t", invalid, create);
    }
}

#[test]
fn detects_a_lost_concurrent_version() {
    assert_detected(Check::ConcurrentVersionsKept, CONFLICT_COPY, "other", create_edit_race);
}

#[test]
fn detects_an_edit_lost_to_a_delete_that_had_not_seen_it() {
    assert_detected(Check::EditSurvivesDelete, 20, 0, |unlink_start_ms| {
        let unlink = create_operation("austin-0", unlink_start_ms, "races/1.delete", Call::Unlink, Outcome::Done);
        create_history(&[unlink, create_write("munich-0", 10, "races/1.delete", 1)], &[])
    });
}

#[test]
fn detects_a_stale_open_unless_within_the_clock_tolerance() {
    for (path, stale_ids) in [(REGISTER, &[0][..]), (LOG, &[])] {
        assert_detected(Check::CloseToOpen, 9 * MILLISECOND, 8 * MILLISECOND, |clock_tolerance| {
            let operations = [create_write("austin-0", 0, path, 1), create_read("austin-1", 10, path, stale_ids)];
            History { clock_tolerance, ..create_history(&operations, &[(path, &[1])]) }
        });
    }
}

#[test]
fn detects_two_winners_or_none_of_an_exclusive_create() {
    let winner = create_operation("austin-0", 0, LOCK, Call::Create, Outcome::Done);
    let loser = set_error(winner.clone(), Errno::EEXIST);
    for invalid in [&winner, &loser] {
        assert_detected(Check::ExclusiveCreate, [&winner, &loser], [invalid, invalid], |creates| {
            create_history(&creates.map(Operation::clone), &[])
        });
    }
}

#[test]
fn detects_reordered_repeated_and_skipped_appends() {
    let create = |(read_ids, final_ids): (&[u64], &[u64])| {
        let appends = [create_write("austin-0", 0, LOG, 1), create_write("austin-1", 10, LOG, 2)];
        create_history(&[&appends[..], &[create_read("munich-0", 20, LOG, read_ids)]].concat(), &[(LOG, final_ids)])
    };
    for invalid in [(&[][..], &[2, 1][..]), (&[], &[1, 2, 2]), (&[2], &[1, 2])] {
        assert_detected(Check::AppendOrder, (&[1][..], &[1, 2][..]), invalid, create);
    }
}

#[test]
fn detects_a_name_that_is_used_after_its_rename() {
    let create = |second| create_history(&[create_token_rename("austin-0", 0, 0), second], &[]);
    assert_detected(
        Check::RenameOrder,
        create_token_rename("austin-1", 0, 1),
        create_token_rename("austin-1", 0, 0),
        create,
    );
    assert_detected(
        Check::RenameOrder,
        create_token_lookup("munich-0", 10, 0),
        create_token_lookup("austin-1", 10, 0),
        create,
    );
}

const REVIVED_FILE: &str = "revivals/austin.1/log";

/// Austin creates the file and appends at 20 and 40 ms. The file gets inode 101, which is `2t` in base 36.
fn create_revival(unlink_start_ms: i64, final_files: &[(&str, &[u64])]) -> History {
    let operations = [
        create_write("austin-0", 0, REVIVED_FILE, 1),
        create_operation("munich-0", unlink_start_ms, REVIVED_FILE, Call::Unlink, Outcome::Done),
        create_write("austin-0", 20, REVIVED_FILE, 2),
        create_write("austin-1", 40, REVIVED_FILE, 3),
    ];
    create_history(&operations, &[&[("revivals/austin.1", &[][..])], final_files].concat())
}

#[test]
fn detects_writers_that_continue_in_two_files() {
    let create = |(unlink_start_ms, id)| {
        let copy_path = format!("{REVIVED_FILE}.conflict-austin-{id}");
        create_revival(unlink_start_ms, &[(REVIVED_FILE, &[1, 3]), (&copy_path, &[1, 2])])
    };
    assert_detected(Check::OneRevivedFile, (30, "2t"), (10, "2t"), create);
    assert_detected(Check::OneRevivedFile, (30, "2t"), (30, "2u"), create);
}

#[test]
fn detects_writers_that_the_edit_of_a_third_site_separates() {
    assert_detected(Check::OneRevivedFile, "2t", "2u", |id| {
        let copy_path = format!("{REVIVED_FILE}.conflict-austin-{id}");
        let mut history = create_revival(10, &[(REVIVED_FILE, &[1, 2]), (&copy_path, &[1, 4, 3])]);
        history.operations.push(create_write("sydney-0", 20, REVIVED_FILE, 4));
        history
    });
}

#[test]
fn detects_lost_repeated_and_reordered_records_of_a_revived_file() {
    for (check, invalid_ids) in [
        (Check::OneRevivedFile, &[1, 2, 1, 3][..]),
        (Check::EditSurvivesDelete, &[1, 3]),
        (Check::DurableData, &[2, 3]),
        (Check::AppendOrder, &[1, 3, 2]),
    ] {
        assert_detected(check, &[1, 2, 3][..], invalid_ids, |ids| create_revival(10, &[(REVIVED_FILE, ids)]));
    }
}

/// Creates a race of simultaneous calls. Each is a relative path, a call and its error.
fn create_directory_race(owner: &str, calls: &[(&str, Call, Option<Errno>)], final_paths: &str) -> History {
    let root = get_race_root(owner, 1);
    let create_call = |(path, call, errno): &(&str, Call, Option<Errno>)| {
        let operation = create_operation("austin-0", 0, &format!("{root}{path}"), call.clone(), Outcome::Done);
        errno.iter().copied().fold(operation, set_error)
    };
    let final_paths: Vec<_> = final_paths.split_whitespace().map(|path| format!("{root}{path}")).collect();
    let final_files: Vec<_> = final_paths.iter().map(|path| (path.as_str(), &[][..])).collect();
    create_history(&calls.iter().map(create_call).collect::<Vec<_>>(), &final_files)
}

#[test]
fn detects_crossing_moves_that_both_succeed_at_one_site() {
    for valid_errno in [Errno::EINVAL, Errno::EIO, Errno::ETIMEDOUT] {
        assert_detected(Check::DirectoryOrder, Some(valid_errno), None, |errno| {
            let calls = [("a", Call::Rename("b/d/a".into()), None), ("b", Call::Rename("a/c/b".into()), errno)];
            create_directory_race("austin", &calls, "b b/d b/d/a b/d/a/c")
        });
    }
}

#[test]
fn detects_two_winners_or_none_of_a_directory_call() {
    for (path, call, errno, final_paths) in [
        ("e", Call::MakeDirectory, Some(Errno::EEXIST), "a a/c b b/d e"),
        ("a/c", Call::RemoveDirectory, Some(Errno::ENOENT), "a b b/d"),
    ] {
        for invalid_errors in [[None, None], [errno, errno], [Some(Errno::EIO), errno]] {
            assert_detected(Check::DirectoryOrder, [errno, Some(Errno::ETIMEDOUT)], invalid_errors, |errors| {
                create_directory_race("austin", &errors.map(|errno| (path, call.clone(), errno)), final_paths)
            });
        }
    }
}

#[test]
fn detects_directory_calls_against_their_real_time_order() {
    assert_detected(Check::DirectoryOrder, 0, SECOND, |delay| {
        let calls = [("a/c", Call::RemoveDirectory, None), ("a/c", Call::MakeDirectory, Some(Errno::EEXIST))];
        let mut history = create_directory_race("austin", &calls, "a b b/d");
        history.operations[1].start += delay;
        history.operations[1].end += delay;
        history
    });
}

#[test]
fn detects_a_create_in_a_removed_directory() {
    let calls = [("a/c", Call::RemoveDirectory, None), ("a/c/unique.1", Call::Create, None)];
    let revived_paths = "a a/c a/c/unique.1 b b/d";
    assert_detected(Check::DirectoryOrder, ALL_SITES, "austin", |owner| {
        create_directory_race(owner, &calls, revived_paths)
    });
    assert_detected(Check::CreateSurvivesRemoval, revived_paths, "a b b/d", |final_paths| {
        create_directory_race(ALL_SITES, &calls, final_paths)
    });
}

#[test]
fn detects_a_stale_flag_at_the_site_that_has_set_or_seen_it() {
    let create = |polls: &[Operation]| create_history(&[&[create_flag_write(0, Flag::Mode)], polls].concat(), &[]);
    assert_detected(Check::CachedSiteOrder, "munich-0", "austin-1", |mount| {
        create(&[create_flag_poll(mount, 10, Flag::Mode, false)])
    });
    assert_detected(Check::CachedSiteOrder, "sydney-0", "munich-1", |mount| {
        create(&[create_flag_poll(mount, 10, Flag::Mode, true), create_flag_poll("munich-0", 20, Flag::Mode, false)])
    });
}

#[test]
fn detects_a_flag_that_is_unset_after_a_later_one_was_seen() {
    let writes = [create_flag_write(0, Flag::Size), create_flag_write(10, Flag::Create)];
    assert_detected(
        Check::CachedCausalOrder,
        (Flag::Size, Flag::Create),
        (Flag::Create, Flag::Size),
        |(set, unset)| {
            let polls = [create_flag_poll("munich-0", 20, set, true), create_flag_poll("munich-0", 30, unset, false)];
            History { clock_tolerance: SECOND, ..create_history(&[writes.clone(), polls].concat(), &[]) }
        },
    );
}

#[test]
fn detects_a_flag_that_is_lost_or_has_no_cause() {
    let (write, path) = (create_flag_write(0, Flag::Content), Flag::Content.get_path(FLAGS));
    assert_detected(Check::DurableNames, 1, 0, |id| create_history(std::slice::from_ref(&write), &[(&path, &[id])]));
    assert_detected(Check::RefusalHasNoEffect, Errno::ETIMEDOUT, Errno::EIO, |errno| {
        create_history(&[set_error(write.clone(), errno), create_flag_poll("munich-0", 10, Flag::Content, true)], &[])
    });
}

#[test]
fn detects_slow_refusals_failovers_and_partitioned_calls() {
    let write = create_write("austin-0", 2000, LOG, 1);
    let refusal = set_error(write.clone(), Errno::EIO);
    for (check, kind, operation, limit) in [
        (Check::RefusalTime, FaultKind::QuorumLoss, &refusal, 15 * SECOND),
        (Check::FailoverTime, FaultKind::Kill, &write, 2 * SECOND),
        (Check::PartitionLatency, FaultKind::Partition, &write, 2 * SECOND),
        (Check::LeaseDelay, FaultKind::MountPause, &write, SECOND),
    ] {
        assert_detected(check, limit, limit + 1, |duration| {
            create_fault_history(kind, set_duration(operation.clone(), duration))
        });
    }
    for (check, kind) in [(Check::FailoverTime, FaultKind::Pause), (Check::PartitionLatency, FaultKind::Cut)] {
        assert_detected(check, &write, &refusal, |operation| create_fault_history(kind, operation.clone()));
    }
}

#[test]
fn detects_slow_convergence() {
    assert_detected(Check::ConvergenceTime, 2, 1, |digest_at_limit| {
        let create_read_back =
            |(start, digest)| ReadBack { mount: "austin-0".into(), start, end: start + 1, digest: Ok(digest) };
        let read_backs = [(30 * SECOND, digest_at_limit), (31 * SECOND, 2)].map(create_read_back).into();
        History { read_backs, ..create_history(&[create_write("austin-0", 0, LOG, 1)], &[]) }
    });
}

#[test]
fn fails_a_check_without_a_case_unless_allowed() {
    let report = check_history(&History::default());
    assert!(report.get_failed_checks(&CheckOptions::default()).contains(&"valid-fsck".into()));
    let options = CheckOptions { allow_empty: vec![Check::ValidFsck], ..CheckOptions::default() };
    assert!(!report.get_failed_checks(&options).contains(&"valid-fsck".into()));
}

#[test]
fn detects_an_undone_chmod() {
    assert_detected(Check::RestrictionKept, 0o600, 0o644, |mode| {
        let chmod = create_operation("austin-0", 0, "attributes/1", Call::ChangeMode, Outcome::Done);
        let mut history = create_history(&[chmod], &[("attributes/1", &[])]);
        history.final_trees[0].entries[0].mode = mode;
        history
    });
}

#[test]
fn detects_a_changed_listing_with_an_unchanged_mtime() {
    let create_listing = |start_ms, digest, mtime| {
        let outcome = Outcome::Listing { mtime_before: (1, 0), digest, mtime_after: mtime };
        create_operation("austin-0", start_ms, "attributes/listed", Call::List, outcome)
    };
    assert_detected(Check::ListingChangesMtime, (1, 1), (1, 0), |mtime| {
        create_history(&[create_listing(0, 1, (1, 0)), create_listing(10, 2, mtime)], &[])
    });
}

#[test]
fn detects_an_effect_before_its_cause() {
    assert_detected(Check::WriteOrder, 2, 1, |cause_id| {
        let effect = create_read("munich-0", 0, "publications/austin-0/names", &[1, 2]);
        create_history(&[effect, create_read("munich-0", 10, "publications/austin-0/cause", &[cause_id])], &[])
    });
}

#[test]
fn detects_a_stale_read_after_an_unmap() {
    let path = "publications/austin-0/mapped";
    assert_detected(Check::UnmapOrder, "munich-0", "austin-1", |reader| {
        create_history(&[create_write("austin-0", 0, path, 1), create_read(reader, 10, path, &[0])], &[])
    });
}

#[test]
fn mkdirs_of_one_name_at_two_sites_leave_one_directory() {
    let mkdirs =
        ["austin-0", "munich-0"].map(|mount| create_operation(mount, 0, "jobs/1", Call::Create, Outcome::Done));
    assert_detected(Check::OneDirectoryPerName, "jobs/1/munich-0", "jobs/1.conflict-munich-3/munich-0", |path| {
        create_history(&mkdirs, &[(path, &[1])])
    });
}

#[test]
fn job_finds_its_file_at_every_moment() {
    let (path, read) = ("jobs/1/results/austin-0", create_read("austin-0", 10, "jobs/1/results/austin-0", &[1]));
    assert_detected(Check::OwnPathResolves, read.clone(), set_error(read, Errno::ENOENT), |read| {
        create_history(&[create_write("austin-0", 0, path, 1), read], &[(path, &[1])])
    });
}
