//! The commands that an ordinary user runs on a mounted path, without cluster credentials.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::thread;

use nix::unistd::geteuid;
use serde_json::Value;

use crate::harness::{TestCluster, create_shell, generate_bytes, read_output};

const USER_ID: u32 = 4321;

/// Runs scripts as [`USER_ID`], or if this process is not root, as its own user.
struct User {
    /// Holds a copy of the binary, because the build directory may be private.
    binary_directory: tempfile::TempDir,
}

impl User {
    fn new(cluster: &TestCluster) -> Self {
        let binary_directory = tempfile::tempdir().unwrap();
        // A child process writes the copy: a descriptor that another test's child inherits would make it busy.
        read_output(create_shell(binary_directory.path(), &format!("cp {:?} .", env!("CARGO_BIN_EXE_pandofs"))));
        let mounts = cluster.get_directory().join("mounts");
        for directory in mounts.ancestors().take(3).chain([binary_directory.path()]) {
            fs::set_permissions(directory, Permissions::from_mode(0o755)).unwrap();
        }
        Self { binary_directory }
    }

    #[track_caller]
    fn run_script(&self, directory: &Path, script: &str) -> String {
        let mut shell = create_shell(directory, &format!("PATH={:?}:$PATH; {script}", self.binary_directory.path()));
        if geteuid().is_root() {
            shell.uid(USER_ID).gid(USER_ID);
        }
        read_output(shell)
    }

    #[track_caller]
    fn assert_failure(&self, directory: &Path, arguments: &str, expected_status: i32, expected_error: &str) {
        let output = self.run_script(directory, &format!("pandofs {arguments} 2>&1 || echo status $?"));
        assert!(
            output.contains(expected_error) && output.ends_with(&format!("status {expected_status}\n")),
            "{output}"
        );
    }
}

#[test]
fn an_inaccessible_key_or_data_directory_names_the_remedy() {
    let cluster = TestCluster::start("--sites 1 --shards 1");
    let (user, directory) = (User::new(&cluster), tempfile::tempdir().unwrap());
    let directory = directory.path();
    fs::set_permissions(directory, Permissions::from_mode(0o777)).unwrap();
    fs::write(directory.join("file.toml"), fs::read(cluster.get_directory().join("cluster.toml")).unwrap()).unwrap();
    user.run_script(directory, "pandofs init --cluster own file.toml; mkdir -m 500 own/data");
    user.assert_failure(directory, "server --cluster own --node austin-0", 1, "`chown` it or its parent");
    user.run_script(directory, "chmod 0 own/certificates/administrator.key");
    user.assert_failure(directory, "status --cluster own", 1, "run as the owner of this key");
}

#[test]
fn sync_waits_for_the_named_sites_and_blocks_no_other_call() {
    let cluster = TestCluster::start("--sites 3 --wan none --shards 2");
    let (user, mounts) = (User::new(&cluster), cluster.list_mounts());
    cluster.run_command("dev partition DIR bengaluru");
    let content = generate_bytes(1, 3 << 20);
    fs::write(mounts[0].join("result"), &content).unwrap();

    user.run_script(&mounts[0], "pandofs sync result --to munich");
    user.assert_failure(&mounts[0], "sync . --timeout 1", 1, "bengaluru");
    user.assert_failure(&mounts[0], "sync . --to paris", 2, "expected one of: austin, munich, bengaluru");
    user.assert_failure(&mounts[0], "sync missing", 2, "does not exist");
    user.assert_failure(user.binary_directory.path(), "sync .", 2, "is not on a mount");
    cluster.run_command("dev partition DIR austin munich bengaluru");
    assert!(fs::read(mounts[1].join("result")).unwrap() == content);

    thread::scope(|scope| {
        let waiter = scope.spawn(|| user.run_script(&mounts[0], "pandofs sync . --timeout 120"));
        user.run_script(&mounts[0], "for i in $(seq 20); do touch other; ls; rm other; done");
        assert!(!waiter.is_finished());
        cluster.run_command("dev heal DIR");
    });
    cluster.run_command("dev partition DIR bengaluru");
    assert!(fs::read(mounts[2].join("result")).unwrap() == content);
}

#[test]
fn a_user_lists_and_resolves_conflicts() {
    let cluster = TestCluster::start("--sites 2 --wan none --shards 4");
    let (user, mounts) = (User::new(&cluster), cluster.list_mounts());
    user.run_script(&mounts[0], "mkdir -p w/many; cd w; for f in this other both x; do echo 0 > $f; done");
    fs::create_dir(mounts[0].join("foreign")).unwrap();
    cluster.sync_sites();
    cluster.run_command("dev partition DIR munich");
    for (mount, site, mode) in [(&mounts[0], "austin", 755), (&mounts[1], "munich", 700)] {
        let script = format!(
            "for f in this other both; do echo {site} > $f; done; mv x x-{site}; mkdir -m {mode} secret; touch secret/{site}
             mkdir -p new-{site}/s; mv new-{site} d; echo same > d/s/same; echo {site} > d/s/differs; echo 1 > d/{site}; ln -s target d/link
             for i in $(seq 60); do : > many/$(printf %0200d $i); done"
        );
        user.run_script(&mount.join("w"), &script);
        fs::write(mount.join("foreign/f"), site).unwrap();
    }
    cluster.run_command("dev heal DIR");
    cluster.sync_sites();

    let directory = &mounts[0].join("w");
    let list_conflicts = |arguments: &str| -> Vec<Value> {
        serde_json::from_str(&user.run_script(directory, &format!("pandofs conflicts list --json {arguments}")))
            .unwrap()
    };
    assert_eq!(
        ["..", "", "many", "this", "d", ".. --user 99"].map(|each| list_conflicts(each).len()),
        [67, 66, 60, 1, 1, 0]
    );
    let lost = &list_conflicts("x-munich --user $(id -u)")[0];
    let fields = ["kind", "path", "intended_path", "site"].map(|key| lost[key].as_str().unwrap());
    assert_eq!(fields, ["rename_lost", "w/x-munich", "w/x-austin", "austin"]);
    assert_eq!(lost["local_path"].as_str(), directory.join("x-munich").to_str());
    assert!(lost["time"].as_str().unwrap().starts_with("20"), "{lost}");

    user.assert_failure(directory, "conflicts resolve this --keep this", 2, "has no conflict suffix");
    user.assert_failure(directory, "conflicts resolve d.conflict-*", 2, "--keep");
    user.assert_failure(directory, "conflicts resolve d.conflict-* --keep other", 1, "not empty");
    user.assert_failure(directory, "conflicts resolve d.conflict-* --keep this", 1, "not empty");
    user.assert_failure(directory, "conflicts resolve both.conflict-* --keep both --as this", 1, "exists");
    user.assert_failure(directory, "conflicts resolve secret.conflict-* --merge", 1, "open to more users");
    if geteuid().is_root() {
        user.assert_failure(directory, "conflicts resolve ../foreign/f.conflict-* --keep this", 1, "Permission denied");
    }
    user.run_script(
        directory,
        "for f in this other both; do pandofs conflicts resolve $f.conflict-* --keep $f; done
         chmod 700 secret; pandofs conflicts resolve . --merge --all",
    );
    cluster.assert_converged();
    let script =
        "grep -r . . | sed 's/-munich-[0-9a-z]*//' | LC_ALL=C sort; ls secret; ls many | wc -l; ls -d d* d/link*";
    let expected = "./both.kept:austin ./both:munich ./d/austin:1 ./d/munich:1 ./d/s/differs.conflict:munich \
                    ./d/s/differs:austin ./d/s/same:same ./other:munich ./this:austin ./x-munich:0 austin munich 60 d d/link";
    assert_eq!(Vec::from_iter(user.run_script(&mounts[1].join("w"), script).lines()).join(" "), expected);
    assert_eq!(list_conflicts("").len(), 1);
    assert_eq!(
        user.run_script(directory, "pandofs conflicts resolve d/s/differs.* --keep this >&2; cat d/s/d*"),
        "munich\n"
    );
}

#[test]
fn a_user_lists_and_resolves_access_races() {
    let cluster = TestCluster::start("--sites 2 --wan none --shards 2");
    let (user, mounts) = (User::new(&cluster), cluster.list_mounts());
    user.run_script(&mounts[0], "touch key old; mkdir d");
    cluster.sync_sites();
    cluster.run_command("dev partition DIR munich");
    user.run_script(&mounts[0], "chmod 600 key old; chmod 700 d; mv old clash");
    user.run_script(&mounts[1], "chgrp $(id -g) key old d; touch clash");
    cluster.run_command("dev heal DIR");
    cluster.sync_sites();

    let count_races = "pandofs conflicts list | grep -c 'Access race: munich' || true";
    let script = format!("stat -c %a key clash.conflict-* d; {count_races}");
    assert_eq!(user.run_script(&mounts[1], &script), "600\n600\n700\n3\n");
    user.assert_failure(&mounts[1], "conflicts resolve key --keep other", 2, "has an access race");
    user.run_script(&mounts[1], "pandofs conflicts resolve key --keep this; chmod 640 clash.*; chmod 750 d");
    cluster.assert_converged();
    assert_eq!(user.run_script(&mounts[0], &script), "600\n640\n750\n0\n");
}
