//! Faults that users have reported in other file systems, with the tools that met them. `journal/field-cases.md` lists
//! all of them.

use std::path::{Path, PathBuf};
use std::{fs, thread};

use crate::harness::{TestCluster, generate_bytes, run_script};

/// A directory of one case, through a mount of each site.
struct Case<'a> {
    cluster: &'a TestCluster,
    austin: PathBuf,
    munich: PathBuf,
    /// Outside the mounts.
    local: &'a Path,
}

/// The cases that need no partition share one cluster.
#[test]
fn tools_keep_their_bytes_and_times() {
    let cluster = &TestCluster::start("--sites 2 --wan none --mounts 2 --shards 4");
    let cases = [
        ("copies", check_that_copies_keep_mtimes as fn(Case)),
        ("make", check_that_a_write_resets_a_future_mtime),
        ("clone", check_that_a_clone_is_intact),
        ("sqlite", check_that_a_database_is_intact),
        ("editors", check_that_editors_and_redirections_leave_only_final_names),
    ];
    thread::scope(|scope| {
        for (name, check_case) in cases {
            let run_case = move || {
                let (mounts, local) = (cluster.list_mounts(), tempfile::tempdir().unwrap());
                fs::create_dir(mounts[0].join(name)).unwrap();
                check_case(Case {
                    cluster,
                    austin: mounts[0].join(name),
                    munich: mounts[1].join(name),
                    local: local.path(),
                });
            };
            thread::Builder::new().name(name.into()).spawn_scoped(scope, run_case).unwrap();
        }
    });
    cluster.assert_converged();
    assert_eq!(cluster.run_command("conflicts list --cluster DIR --site munich"), "No conflicts.\n");
}

fn check_that_copies_keep_mtimes(Case { cluster, austin, munich, local }: Case) {
    run_script(local, "mkdir source; seq 50000 > source/f; touch -d @1577836800.123456789 source/f");
    let copy = format!("rsync -ai {local:?}/source/ rsync");
    let others = format!("cp -p {local:?}/source/f cp; tar -C {local:?} --format=posix -c source | tar -xp");
    run_script(&austin, &format!("{copy}; {others}"));
    for directory in [&austin, &munich] {
        assert_eq!(run_script(directory, "stat -c %.9Y cp source/f rsync/f"), "1577836800.123456789\n".repeat(3));
        assert_eq!(run_script(directory, &copy), "");
        cluster.sync_sites();
    }
}

fn check_that_a_write_resets_a_future_mtime(Case { cluster, austin, munich, .. }: Case) {
    run_script(&austin, r"printf 'out: src.c\n\tcp src.c out\n' > Makefile; echo 1 > src.c; touch -d '+30 days' src.c");
    assert_eq!(run_script(&austin, "cat src.c"), "1\n");
    cluster.sync_sites();
    assert_eq!(
        run_script(&munich, "echo 2 >> src.c; make 2>&1; make 2>&1"),
        "cp src.c out\nmake: 'out' is up to date.\n"
    );
    cluster.sync_sites();
    assert_eq!(run_script(&austin, "cat src.c; make -q"), "1\n2\n");
}

fn check_that_a_clone_is_intact(Case { cluster, austin, munich, local }: Case) {
    (0..4).for_each(|seed| fs::write(local.join(seed.to_string()), generate_bytes(seed, 2 << 20)).unwrap());
    run_script(local, "git init -q; git add .; git commit -qm data");
    run_script(&austin, &format!("git clone -q --no-local {local:?} ."));
    cluster.sync_sites();
    for directory in [&munich, &austin] {
        assert_eq!(run_script(directory, "git fsck --full 2>&1; git --no-optional-locks status --short"), "");
    }
}

fn check_that_a_database_is_intact(Case { cluster, austin, munich, .. }: Case) {
    let run_sql = |directory, sql: &str| run_script(directory, &format!("sqlite3 -cmd '.timeout 100000' db '{sql}'"));
    let second_mount = cluster.load_summary().sites[0].mounts[1].join(austin.file_name().unwrap());
    run_sql(&austin, "create table t (id integer primary key, data blob)");
    let inserts = "insert into t (data) values (randomblob(20000));".repeat(20);
    thread::scope(|scope| [&austin, &second_mount].map(|directory| drop(scope.spawn(|| run_sql(directory, &inserts)))));
    run_sql(&austin, "delete from t where id % 2 = 0; vacuum");
    cluster.sync_sites();
    for directory in [&second_mount, &munich] {
        assert_eq!(run_sql(directory, "pragma integrity_check; select count(*) from t"), "ok\n20\n");
    }
}

fn check_that_editors_and_redirections_leave_only_final_names(Case { cluster, austin, munich, .. }: Case) {
    run_script(
        &austin,
        "echo old > v; echo old > g
         vim -u NONE -i NONE -N -e -s --cmd 'set writebackup backupskip= backupcopy=no' -c s/old/new/ -c wq v
         (echo 1; /bin/echo 2; echo 3) > f
         exec 3> tmp; echo a >&3; mv tmp g; echo b >&3; exec 3>&-",
    );
    cluster.sync_sites();
    assert_eq!(run_script(&munich, "ls -A; cat v f g"), "f\ng\nv\nnew\n1\n2\n3\na\nb\n");
}

#[test]
fn git_works_after_concurrent_commits_are_resolved() {
    let cluster = TestCluster::start("--sites 2 --wan none --shards 4");
    // git refuses a directory of another user, and the root directory belongs to root.
    let repositories = Vec::from_iter(cluster.list_mounts().iter().map(|mount| mount.join("repository")));
    fs::create_dir(&repositories[0]).unwrap();
    // The date fixes the commit's hash, which must not already create the directory of the object of `shared`.
    run_script(
        &repositories[0],
        "export GIT_AUTHOR_DATE='1700000000 +0000' GIT_COMMITTER_DATE='1700000000 +0000'
         git init -q -b main --template=; echo 0 > top.v; git add .; git commit -qm base",
    );
    cluster.sync_sites();
    cluster.run_command("dev partition DIR munich");
    // Both sites write the object of `shared`, and so both create its directory.
    let commit = |index: usize| {
        let script =
            format!("echo {index} >> top.v; echo same > shared; git add .; git commit -qm {index}; git rev-parse HEAD");
        run_script(&repositories[index], &script)
    };
    let commits = [commit(0), commit(1)];
    cluster.run_command("dev heal DIR");
    cluster.assert_converged();

    assert_eq!(run_script(&repositories[0], "ls *.v"), "top.v\n");
    // No object is missing before any conflict is resolved.
    run_script(
        &repositories[0],
        &format!(
            "git archive {} >/dev/null",
            commits.each_ref().map(|each| each.trim()).join(" >/dev/null; git archive ")
        ),
    );
    run_script(
        &repositories[0],
        "pandofs conflicts resolve .git/objects --merge --all
         pandofs conflicts resolve .git/index.conflict-* --keep other",
    );
    cluster.sync_sites();
    let clone = tempfile::tempdir().unwrap();
    run_script(&repositories[1], "git fsck --full; git gc -q --prune=now; git fsck --full; git status");
    cluster.sync_sites();
    let fetch =
        format!("git init -q; git fetch -q {:?} 'refs/heads/*:refs/remotes/r/*'; git rev-list --all", repositories[0]);
    let reachable = run_script(clone.path(), &fetch);
    assert!(commits.iter().all(|commit| reachable.contains(commit)), "{commits:?} are not in {reachable}");
}
