//! What single calls read, refuse and do to attributes.

use pandofs_crdt::*;

use crate::scenarios::{describe_tree, find_entry, get_inode, resolve_path, run_script};
use crate::site::{Access, OWNERSHIP, Site, deliver_batch, synchronize_sites};

fn build_rename(site: &Site, source: &str, target: &str) -> Call {
    Call::RenameEntry { source: resolve_path(site, source), target: resolve_path(site, target) }
}

fn run_rename(site: &mut Site, source: &str, target: &str) {
    site.run_call(&build_rename(site, source, target));
}

fn run_remove(site: &mut Site, path: &str) {
    site.run_call(&Call::RemoveEntry { location: resolve_path(site, path) });
}

fn run_write(site: &mut Site, path: &str, base: Option<Timestamp>, text: &str) {
    let call = site.build_write(get_inode(site, path), base, text);
    site.run_call(&call);
}

fn set_attributes(site: &mut Site, path: &str, update: AttributeUpdate) {
    site.run_call(&Call::SetFileAttributes { inode: get_inode(site, path), update });
}

fn build_chmod(mode: u32) -> AttributeUpdate {
    AttributeUpdate { ownership: Some(Ownership { mode, ..OWNERSHIP }), ..AttributeUpdate::default() }
}

fn build_utimens(seconds: i64) -> AttributeUpdate {
    AttributeUpdate { mtime: Some(FileTime { seconds, nanoseconds: 0 }), ..AttributeUpdate::default() }
}

fn get_version<'a>(site: &'a Site, path: &str) -> &'a Version {
    site.get_version(&find_entry(site, path).unwrap().claim).unwrap()
}

#[test]
fn plain_file_calls_read_only_their_operands_and_emit_one_operation() {
    use Access::{Entry, File, ParentState};
    let site = &mut run_script(&["p: mkdir d; create d/f one; create d/g two"])[0];
    let cases = [
        (site.build_create(resolve_path(site, "d/new"), ""), vec![Entry, ParentState]),
        (site.build_write(get_inode(site, "d/f"), None, "three"), vec![File]),
        (build_rename(site, "d/f", "d/h"), vec![Entry, Entry, ParentState, ParentState, File]),
        (Call::RemoveEntry { location: resolve_path(site, "d/g") }, vec![Entry, ParentState, File]),
    ];
    for (call, expected) in cases {
        assert_eq!(site.run_call(&call).operations.len(), 1, "{call:?}");
        assert_eq!(site.accesses, expected, "{call:?}");
    }
}

#[test]
fn directory_move_locks_the_ancestors_of_its_destination() {
    let site = &mut run_script(&["p: mkdir a; mkdir a/b; mkdir c; mkdir c/d"])[0];
    let [a, b, c, d] = ["a", "a/b", "c", "c/d"].map(|path| get_inode(site, path));
    run_rename(site, "c/d", "a/b/d");
    site.accesses.retain(|access| matches!(access, Access::Lock(_)));
    let expected = [TopologyLock::Read(b), TopologyLock::Read(a), TopologyLock::Write(d), TopologyLock::Read(c)];
    let expected = expected.map(Access::Lock);
    assert!(expected.iter().all(|lock| site.accesses.contains(lock)), "{:?}", site.accesses);
    assert!(site.accesses.iter().all(|lock| expected.contains(lock)), "{:?}", site.accesses);
}

#[test]
fn rmdir_excludes_an_rmdir_of_its_parent() {
    let site = &mut run_script(&["p: mkdir a; mkdir a/b"])[0];
    let parent = get_inode(site, "a");
    run_remove(site, "a/b");
    assert!(site.accesses.contains(&Access::Lock(TopologyLock::Read(parent))));
    run_remove(site, "a");
    assert!(site.accesses.contains(&Access::Lock(TopologyLock::Write(parent))));
}

#[test]
fn invalid_calls_are_refused() {
    let site = &mut run_script(&["p: mkdir a; mkdir a/b; mkdir gone; create f one; create g two"])[0];
    let (deleted_file, deleted_location) = (get_inode(site, "g"), resolve_path(site, "gone/x"));
    run_remove(site, "g");
    run_remove(site, "gone");
    let cases = [
        (build_rename(site, "a", "a/b/c"), PlanError::MoveIntoDescendant),
        (build_rename(site, "a", "a/c"), PlanError::MoveIntoDescendant),
        (build_rename(site, "missing", "x"), PlanError::NotFound),
        (site.build_mkdir(resolve_path(site, "f")), PlanError::AlreadyExists),
        (site.build_create(deleted_location, ""), PlanError::NotFound),
        (site.build_write(deleted_file, None, ""), PlanError::NotFound),
        (Call::LinkFile { inode: Inode(999), target: resolve_path(site, "x") }, PlanError::NotFound),
    ];
    for (call, expected) in cases {
        assert_eq!(site.plan_call(&call), Err(expected), "{call:?}");
    }
}

#[test]
fn undone_move_is_listed_until_its_directory_is_placed_again() {
    let site = &mut run_script(&["p: mkdir a; mkdir b", "merge", "p: mv a b/a", "q: mv b a/b"])[2];
    let moves: Vec<_> =
        site.topology.list_undone_moves().into_iter().map(|undone| (undone.inode, undone.destination)).collect();
    assert_eq!(moves, [(get_inode(site, "b"), resolve_path(site, "b/a/b"))]);
    run_rename(site, "b/a", "a");
    assert_eq!(site.topology.list_undone_moves(), []);
}

#[test]
fn pin_of_collection_keeps_its_encoding() {
    let encoded = [5, 1, 0, 4, 1, 9, 0, 0, 0, 3, 1, 0, 1, 1, b'x'];
    let placement: Placement = pandofs_runtime::codec::decode(&encoded).unwrap();
    assert_eq!((placement.timestamp.base.time, placement.get_claim_timestamp().time), (5, 3));
    assert_eq!(pandofs_runtime::codec::encode(&placement)[..], encoded);
}

#[test]
fn stack_stays_bounded_during_a_partition() {
    let site = &mut run_script(&["p: mkdir 0"])[0];
    (0..100).for_each(|index| run_rename(site, &index.to_string(), &(index + 1).to_string()));
    assert_eq!(site.topology.get_record(get_inode(site, "100")).unwrap().placements.len(), 5);
}

#[test]
fn write_with_a_superseded_base_keeps_the_remote_version() {
    let mut sites = run_script(&["p: create f zero"]);
    let base = get_version(&sites[0], "f").timestamp;
    run_write(&mut sites[1], "f", None, "remote");
    synchronize_sites(&mut sites);
    run_write(&mut sites[0], "f", Some(base), "first");
    assert_eq!(describe_tree(&sites[0]), ["f.conflict-q=remote", "f=first"]);

    // The handle's version loses to a newer remote one, and its next write still supersedes only its own version.
    let base = get_version(&sites[0], "f").timestamp;
    run_write(&mut sites[1], "f", None, "newer");
    synchronize_sites(&mut sites);
    assert_eq!(describe_tree(&sites[0]), ["f.conflict-p=first", "f=newer"]);
    run_write(&mut sites[0], "f", Some(base), "second");
    assert_eq!(describe_tree(&sites[0]), ["f.conflict-q=newer", "f=second"]);
}

#[test]
fn attribute_changes_do_not_revive_a_file() {
    let mut sites = run_script(&["p: create f zero"]);
    run_remove(&mut sites[0], "f");
    set_attributes(&mut sites[1], "f", build_utimens(5));
    set_attributes(&mut sites[2], "f", build_chmod(0o600));
    synchronize_sites(&mut sites);
    assert!(sites.iter().all(|site| describe_tree(site).is_empty()));
}

#[test]
fn newest_utimens_wins_with_a_smaller_value_and_a_write_resets_it() {
    let mut sites = run_script(&["p: create f zero"]);
    set_attributes(&mut sites[0], "f", build_utimens(900));
    set_attributes(&mut sites[1], "f", build_utimens(-5));
    synchronize_sites(&mut sites);
    assert!(sites.iter().all(|site| get_version(site, "f").mtime.value.seconds == -5));

    let write_time = sites[0].get_wall_time();
    run_write(&mut sites[0], "f", None, "one");
    set_attributes(&mut sites[1], "f", build_utimens(77));
    synchronize_sites(&mut sites);
    assert!(sites.iter().all(|site| get_version(site, "f").mtime.value == write_time));
}

#[test]
fn parent_mtime_is_that_of_the_newest_operation() {
    let sites = run_script(&["p: mkdir d", "merge", "p: create d/f one", "q: create d/g two"]);
    let expected = get_version(&sites[0], "d/g").mtime.value;
    assert!(expected < get_version(&sites[0], "d/f").mtime.value);
    assert!(sites.iter().all(|site| site.directory_attributes[&get_inode(site, "d")].mtime.get_value() == expected));
}

#[test]
fn pin_of_a_conflict_copy_loses_to_its_chmod() {
    let mut sites = run_script(&["p: create f zero", "merge", "p: write f one", "q: write f two"]);
    set_attributes(&mut sites[0], "f.conflict-p", build_chmod(0o600));
    set_attributes(&mut sites[1], "f", build_chmod(0o666));
    run_remove(&mut sites[1], "f");
    synchronize_sites(&mut sites);
    assert!(
        sites
            .iter()
            .all(|site| site.files[&get_inode(site, "f.conflict-p")].attributes.ownership.get_value().mode == 0o600)
    );
}

#[test]
fn concurrent_pins_of_conflict_copies_leave_their_file_a_version() {
    let mut sites = run_script(&["p: create f zero"]);
    for (site, text) in sites.iter_mut().zip(["same", "other", "same"]) {
        run_write(site, "f", None, text);
    }
    deliver_batch(&mut sites, 1, &[2], usize::MAX);
    run_remove(&mut sites[2], "f");
    deliver_batch(&mut sites, 0, &[1, 2], usize::MAX);
    assert_eq!(describe_tree(&sites[0]), ["f.conflict-p=same", "f=other"]);
    assert_eq!(describe_tree(&sites[1]), ["f.conflict-q=other", "f=same"]);
    run_remove(&mut sites[0], "f.conflict-p");
    run_remove(&mut sites[1], "f.conflict-q");
    synchronize_sites(&mut sites);
    assert!(sites.iter().all(|site| describe_tree(site) == ["f=same"]));
}
