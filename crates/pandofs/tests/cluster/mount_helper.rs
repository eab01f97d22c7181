//! The program under the name by which mount(8) runs it.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;

use nix::unistd::{Pid, getpgid, getpgrp};
use rustix::fs::Dir;

use crate::harness::{TestCluster, create_shell, run_script, wait_until};

#[test]
fn the_helper_mounts_with_its_options_and_refuses_unknown_ones() {
    let cluster = TestCluster::start("--sites 1 --shards 1");
    let script = r#"
        ln -s "$(command -v pandofs)" mount.fuse.pandofs
        mkdir mnt
        echo content > mounts/austin-0/file
        ./mount.fuse.pandofs austin mnt 2>&1 || echo $?
        ./mount.fuse.pandofs pandofs:austin mnt -o rw,suid 2>&1 || echo $?
        ./mount.fuse.pandofs pandofs:austin mnt -o rw,relatime 2>&1 || echo $?
        ./mount.fuse.pandofs pandofs:austin mnt -s -o strictatime 2>&1 || echo $?
        ./mount.fuse.pandofs pandofs:austin mnt -n -o "ro,noexec,_netdev,cluster=$PWD,log_file=logs/helper.log"
        trap 'fusermount3 -u mnt' EXIT
        cat mnt/file
        touch mnt/other 2>&1 || true
        findmnt --noheadings --raw --output source,fstype,vfs-options --mountpoint mnt"#;
    let expected = r#"error: mount.fuse.pandofs: the source is "austin"; expected pandofs:SITE
2
error: mount.fuse.pandofs: the option "suid" is not supported; expected cluster=DIR, log_file=FILE, hard, timeout=SECONDS, squash_root, no_cache, inode32, write_order=SCOPE, ro or noexec
2
error: mount.fuse.pandofs: the option "relatime" is not supported: PandoFS keeps no atime, so reading a file never changes its access time; use noatime
2
error: mount.fuse.pandofs: the option "strictatime" is not supported: PandoFS keeps no atime, so reading a file never changes its access time; use noatime
2
content
touch: cannot touch 'mnt/other': Read-only file system
pandofs:austin fuse.pandofs ro,nosuid,nodev,noexec,noatime
"#;
    assert_eq!(run_script(&cluster.get_directory(), script), expected);
}

/// A 32-bit program without large file support gets `EOVERFLOW` for any larger value.
#[test]
fn inode32_fits_inode_numbers_offsets_and_counts_into_32_bits() {
    let cluster = TestCluster::start("--sites 1 --shards 4");
    let script = r#"
        ln -s "$(command -v pandofs)" mount.fuse.pandofs
        mkdir mnt
        ./mount.fuse.pandofs pandofs:austin mnt -o "inode32,cluster=$PWD,log_file=logs/helper.log"
        cd mnt
        mkdir $(seq 20)
        touch $(seq -f '1/%g' 2000) $(seq -f '%g/file' 20)"#;
    run_script(&cluster.get_directory(), script);
    let mount = cluster.get_directory().join("mnt");
    let result = std::panic::catch_unwind(|| {
        let mut numbers = BTreeSet::new();
        for path in (1..=20).map(|index| mount.join(index.to_string())) {
            let mut directory = Dir::new(fs::File::open(&path).unwrap()).unwrap();
            let entries = Vec::from_iter(directory.by_ref().map(Result::unwrap));
            for entry in &entries {
                assert_eq!(entry.ino(), path.join(entry.file_name().to_str().unwrap()).metadata().unwrap().ino());
                assert!(u32::try_from(entry.ino()).is_ok() && i32::try_from(entry.offset()).is_ok(), "{entry:?}");
                numbers.insert(entry.ino());
            }
            let middle = (entries.len() - 1) / 2;
            directory.seek(entries[middle].offset()).unwrap();
            assert_eq!(directory.read().unwrap().unwrap().file_name(), entries[middle + 1].file_name());
        }
        assert_eq!(numbers.len(), 1 + 20 + 2000 + 20);
        let usage = rustix::fs::statvfs(&mount).unwrap();
        assert!([usage.f_blocks, usage.f_files, usage.f_ffree].into_iter().all(|count| u32::try_from(count).is_ok()));
    });
    run_script(&cluster.get_directory(), "fusermount3 -uz mnt");
    result.unwrap();
}

/// With `x-systemd.automount`, a process outside the group would wait for its own mount.
#[test]
fn a_mount_process_leaves_the_process_group_of_its_caller_only_after_mounting() {
    let cluster = TestCluster::start("--sites 1 --shards 1 --mounts 0");
    let directory = cluster.get_directory();
    // Each of the two processes blocks on this FIFO until the test supplies the cluster file.
    run_script(&directory, "mkdir mnt client; cp -a certificates client; mkfifo client/cluster.toml");
    let supply_cluster_file = || run_script(&directory, "cat cluster.toml > client/cluster.toml");
    let script = "exec pandofs mount --cluster client --site austin --log-file logs/client.log mnt";
    let mut caller = create_shell(&directory, script).spawn().unwrap();
    supply_cluster_file();
    let find_mount_process = || {
        let is_mount_process = |command_line: String| command_line.contains(&format!("{}/mnt", directory.display()));
        let mut entries = fs::read_dir("/proc").unwrap().flatten();
        let entry =
            entries.find(|entry| fs::read_to_string(entry.path().join("cmdline")).is_ok_and(is_mount_process))?;
        Some(Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
    };
    wait_until("the mount process starts", || find_mount_process().is_some());
    let pid = find_mount_process();
    let initial_group = getpgid(pid);
    supply_cluster_file();
    assert!(caller.wait().unwrap().success());
    let final_group = getpgid(pid);
    run_script(&directory, "fusermount3 -u mnt");
    assert_eq!((initial_group, final_group.ok()), (Ok(getpgrp()), pid));
}
