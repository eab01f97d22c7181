//! The program under the name by which mount(8) runs it.

use std::fs;

use nix::unistd::{Pid, getpgid, getpgrp};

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
        ./mount.fuse.pandofs pandofs:austin mnt -n -o "ro,noexec,_netdev,cluster=$PWD,log_file=logs/helper.log"
        trap 'fusermount3 -u mnt' EXIT
        cat mnt/file
        touch mnt/other 2>&1 || true
        findmnt --noheadings --raw --output source,fstype,vfs-options --mountpoint mnt"#;
    let expected = r#"error: mount.fuse.pandofs: the source is "austin"; expected pandofs:SITE
2
error: mount.fuse.pandofs: the option "suid" is not supported; expected cluster=DIR, log_file=FILE, squash_root, no_cache, inode32, ro or noexec
2
content
touch: cannot touch 'mnt/other': Read-only file system
pandofs:austin fuse.pandofs ro,nosuid,nodev,noexec,noatime
"#;
    assert_eq!(run_script(&cluster.get_directory(), script), expected);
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
