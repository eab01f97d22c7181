//! The versions that an unlink has observed, beside a racing rename or link.

use pandofs_crdt::*;
use pandofs_runtime::codec::{decode, encode};

use crate::scenarios::{describe_tree, get_inode, run_script};

#[test]
fn only_a_new_unlink_lets_a_racing_rename_save_a_version() {
    let sites = run_script(&["p: create f zero", "merge", "p: write f deleted; rm f", "q: write f renamed; mv f g"]);
    let inode = get_inode(&sites[0], "g");
    // Versions 1 and 2 store `is_last_link` in place of the release.
    for (stored_release, copy_count) in [(decode(&encode(&true)).unwrap(), 0), (Release::HiddenWithoutLink, 1)] {
        let mut record = FileRecord::default();
        let operations = sites.iter().flat_map(|site| &site.log).flat_map(|transaction| &transaction.operations);
        for operation in operations.filter(|operation| operation.inode == inode) {
            let Change::File(mut change) = operation.change.clone() else { continue };
            if let FileChange::Unlink { release, .. } = &mut change {
                *release = stored_release.clone();
            }
            record.apply_change(operation.stamp, &change);
        }
        assert_eq!(record.list_copies().len(), copy_count, "{stored_release:?}");
    }
}

#[test]
fn racing_rename_or_link_saves_a_version_although_the_revived_file_has_changed() {
    let start =
        ["p: create f zero", "merge", "r: write f racing", "p: write f saved", "q: pull p; rm f", "r: pull p q"];
    for change in ["r: write f again", "r: mv f g; mv g h; write h again", "r: ln f g; rm f; write g again"] {
        for (call, is_saved) in [("p: mv f kept", true), ("p: ln f kept", true), ("p: mkdir d", false)] {
            let tree = describe_tree(&run_script(&[&start[..], &[call, change]].concat())[0]);
            assert_eq!(tree.iter().any(|item| item.ends_with("=saved")), is_saved, "{call}; {change}: {tree:?}");
        }
    }
    let sites = run_script(&[&start[..], &["p: ln f kept", "r: mv f g", "merge", "p: rm kept"]].concat());
    assert_eq!(describe_tree(&sites[0]), ["g.conflict-r=racing", "g=saved"]);
}

#[test]
fn write_removes_a_hidden_version_once_the_unlink_is_stable() {
    let start = ["p: create f zero", "merge", "r: write f racing", "p: write f deleted; rm f", "merge"];
    let round = ["p: pull q r", "q: pull p r", "r: pull p q", "merge"];
    for (round_count, version_count) in [(0, 2), (2, 1)] {
        let sites = run_script(&[&start[..], &round.repeat(round_count), &["r: write f again"]].concat());
        assert_eq!(sites[0].files[&get_inode(&sites[0], "f")].versions.len(), version_count);
    }
}

#[test]
fn replacement_revives_only_a_suffixed_link_for_a_racing_write() {
    let run_calls = |lines: &[&str]| describe_tree(&run_script(&[&["p: create f zero", "merge"], lines].concat())[0]);
    assert_eq!(run_calls(&["q: write f one", "p: mv f g; create f two; rm f"]), ["f.conflict-p=one", "g=one"]);
    let tree = run_calls(&["p: mv f g", "merge", "q: mv g h; write h one; write h two", "p: create f new"]);
    assert_eq!(tree, ["f=new", "h=two"]);
}
