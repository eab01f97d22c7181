//! The program under the name by which mount(8) runs it.

use crate::harness::{TestCluster, run_script};

#[test]
fn the_helper_mounts_with_its_options_and_refuses_unknown_ones() {
    let cluster = TestCluster::start("--sites 1 --shards 1");
    let script = r#"
        ln -s "$(command -v pandofs)" mount.fuse.pandofs
        mkdir mnt
        echo content > mounts/austin-0/file
        ./mount.fuse.pandofs austin mnt 2>&1 || echo $?
        ./mount.fuse.pandofs pandofs:austin mnt -o rw,suid 2>&1 || echo $?
        ./mount.fuse.pandofs pandofs:austin mnt -n -o "ro,noexec,_netdev,cluster=$PWD,log_file=logs/helper.log"
        trap 'fusermount3 -u mnt' EXIT
        cat mnt/file
        touch mnt/other 2>&1 || true
        findmnt --noheadings --raw --output source,fstype,vfs-options --mountpoint mnt"#;
    let expected = r#"error: mount.fuse.pandofs: the source is "austin"; expected pandofs:SITE
2
error: mount.fuse.pandofs: the option "suid" is not supported; expected cluster=DIR, log_file=FILE, squash_root, no_cache, ro or noexec
2
content
touch: cannot touch 'mnt/other': Read-only file system
pandofs:austin fuse.pandofs ro,nosuid,nodev,noexec,noatime
"#;
    assert_eq!(run_script(&cluster.get_directory(), script), expected);
}
