//! What is written at one site is identical at the others.

use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, PermissionsExt, symlink};
use std::path::Path;
use std::time::{Duration, SystemTime};

use crate::harness::{TestCluster, Tree, generate_bytes, read_tree};

fn write_source_tree(root: &Path) {
    for directory_index in 0..4 {
        let directory = root.join(format!("source/module-{directory_index}/rtl"));
        fs::create_dir_all(&directory).unwrap();
        for (index, size) in [0, 1, 100, 4096, 5000, 70_000, 1_200_000].into_iter().enumerate() {
            let content = generate_bytes(directory_index * 100 + index as u64, size);
            fs::write(directory.join(format!("file-{index}.v")), content).unwrap();
        }
    }
    fs::write(root.join(OsStr::from_bytes(b"not UTF-8: \xff\n")), "bytes").unwrap();
    fs::write(root.join("n".repeat(255)), "longest name").unwrap();
    symlink("source/module-0", root.join("symlink")).unwrap();
    fs::hard_link(root.join("source/module-1/rtl/file-3.v"), root.join("hard-link")).unwrap();
    fs::set_permissions(root.join("hard-link"), Permissions::from_mode(0o750)).unwrap();
    fs::rename(root.join("source/module-2"), root.join("moved")).unwrap();
    fs::remove_dir_all(root.join("source/module-3")).unwrap();
}

/// Leaves holes at the start, in the middle and at the end.
fn write_sparse_file(path: &Path) {
    let file = File::create(path).unwrap();
    file.write_all_at(&generate_bytes(1, 13 << 20), 1_000_001).unwrap();
    file.write_all_at(&generate_bytes(2, 5 << 20), 40 << 20).unwrap();
    file.sync_all().unwrap();
    file.write_all_at(&generate_bytes(3, 70_000), (4 << 20) - 7).unwrap();
    file.set_len(43 << 20).unwrap();
    file.set_len(48 << 20).unwrap();
}

fn edit_sparse_file(path: &Path) {
    File::options().write(true).open(path).unwrap().write_all_at(b"overwritten", 8 << 20).unwrap();
    File::options().append(true).open(path).unwrap().write_all(b"appended").unwrap();
}

/// Compares what does not depend on the file system.
#[track_caller]
fn assert_same_content(actual: &Tree, expected: &Tree) {
    assert_eq!(Vec::from_iter(actual.keys()), Vec::from_iter(expected.keys()));
    for ((path, actual), expected) in actual.iter().zip(expected.values()) {
        assert!(actual.content == expected.content, "the content of {path:?} differs");
        if expected.content.is_some() {
            assert_eq!((actual.mode, actual.link_count), (expected.mode, expected.link_count), "{path:?}");
        }
    }
}

#[test]
fn a_tree_and_a_sparse_file_are_identical_at_five_sites() {
    let (cluster, reference) = (TestCluster::start(""), tempfile::tempdir().unwrap());
    let mounts = cluster.list_mounts();
    for root in [reference.path(), &mounts[0]] {
        write_source_tree(root);
        write_sparse_file(&root.join("sparse"));
    }
    let mtime = SystemTime::UNIX_EPOCH + Duration::new(1_000_000_000, 123_456_789);
    File::open(mounts[0].join("hard-link")).unwrap().set_modified(mtime).unwrap();

    let tree = cluster.assert_converged();
    assert_same_content(&tree, &read_tree(reference.path()));
    assert_eq!(tree[Path::new("hard-link")].mtime, (1_000_000_000, 123_456_789));

    for root in [reference.path(), &mounts[4]] {
        edit_sparse_file(&root.join("sparse"));
    }
    assert_same_content(&cluster.assert_converged(), &read_tree(reference.path()));
}

#[test]
fn a_slow_and_lossy_wan_delivers_everything() {
    let cluster = TestCluster::start("--sites 2 --loss 2 --wan-mbit 20");
    let content = generate_bytes(4, 3 << 20);
    fs::write(cluster.list_mounts()[1].join("file"), &content).unwrap();
    assert!(cluster.assert_converged()[Path::new("file")].content == Some(content));
}
