//! Unlinks of earlier releases keep their rule.

use pandofs_crdt::*;
use pandofs_runtime::codec::{decode, encode};

use crate::scenarios::{get_inode, run_script};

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
                *release = stored_release;
            }
            record.apply_change(operation.stamp, &change);
        }
        assert_eq!(record.list_copies().len(), copy_count, "{stored_release:?}");
    }
}
