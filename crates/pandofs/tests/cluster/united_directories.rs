//! Processes that are inside a directory while it is united or split, which changes its inode number.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use crate::harness::{TestCluster, create_shell, wait_until};

/// Deeper than the four ancestors that `find` and `rm` keep open. They return to the others through `..`.
const DEEP_PATH: &str = "a/b/c/d/e/f/g/h";
/// Prints a line in the deepest directory of `search`, and continues after a line of input.
const FIND_SCRIPT: &str = r"find search -name own -exec sh -c 'echo paused; read -r _' \; ; echo done";
/// Answers the prompts of `rm` down to the deepest directory of `removal`.
const REMOVE_SCRIPT: &str = r#"
    mkfifo "$0.answers" "$0.prompts"
    rm -ri removal <"$0.answers" 2>"$0.prompts" &
    exec 3>"$0.answers" 4<"$0.prompts"
    for _ in 1 2 3 4 5 6 7 8 9; do echo y >&3; done
    while read -r -d '?' prompt <&4 && [[ $prompt != *own* ]]; do :; done
    echo paused; read -r _
    yes | head -20 >&3; cat <&4 >"$0.output"
    wait $! || { cat "$0.output" >&2; exit 1; }
    echo done"#;
const SHELL_SCRIPT: &str =
    r#"cd search/a; echo paused; read -r _; touch b/new; test "$(env pwd -P)" = "$PWD"; echo done"#;

/// A script that waits in the middle.
struct PausedScript(Child);

impl PausedScript {
    fn start(cluster: &TestCluster, directory: &Path, script: &str) -> Self {
        let mut shell = create_shell(directory, r#"exec bash -ec "$1" "$0""#);
        shell.arg(tempfile::tempdir_in(cluster.get_directory()).unwrap().keep()).arg(script);
        let mut child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut line = String::new();
        BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        assert_eq!(line, "paused\n");
        Self(child)
    }

    fn finish(mut self) {
        self.0.stdin.take().unwrap().write_all(b"\n").unwrap();
        let mut output = String::new();
        self.0.stdout.take().unwrap().read_to_string(&mut output).unwrap();
        assert!(self.0.wait().unwrap().success() && output == "done\n", "a script has failed after {output:?}");
    }
}

fn create_trees(root: &Path) {
    ["search", "removal"].iter().for_each(|name| fs::create_dir_all(root.join(name).join(DEEP_PATH)).unwrap());
}

fn get_inode(path: PathBuf) -> u64 {
    path.metadata().unwrap().ino()
}

/// Runs `change`, which gives the directories below `root` other inode numbers, while processes use them.
fn use_trees_during(cluster: &TestCluster, root: &Path, change: impl FnOnce()) {
    create_trees(root);
    let own_files = ["search", "removal"].map(|name| root.join(name).join(DEEP_PATH).join("own"));
    own_files.iter().for_each(|path| fs::write(path, "content").unwrap());
    let scripts = [FIND_SCRIPT, REMOVE_SCRIPT, SHELL_SCRIPT].map(|script| PausedScript::start(cluster, root, script));
    let (directory, old_inode) = (File::open(root.join("search/a")).unwrap(), get_inode(root.join("search/a")));
    let descriptor_path = PathBuf::from(format!("/proc/self/fd/{}", directory.as_raw_fd()));
    let is_stopped = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_stopped.load(Ordering::Relaxed) {
                // Like `getcwd`, this shows whether the kernel has dropped the dentry, until the next lookup.
                thread::sleep(Duration::from_millis(2));
                assert_eq!(descriptor_path.read_link().unwrap(), root.join("search/a"));
                assert_eq!(fs::read_to_string(&own_files[0]).unwrap(), "content");
            }
        });
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(change));
        is_stopped.store(true, Ordering::Relaxed);
        result.unwrap();
    });
    let new_inode = get_inode(root.join("search/a"));
    assert_ne!(new_inode, old_inode);
    assert_eq!(directory.metadata().unwrap().ino(), new_inode);
    fs::write(descriptor_path.join("through-descriptor"), "").unwrap();
    scripts.into_iter().for_each(PausedScript::finish);
    assert!(["search/a/b/new", "search/a/through-descriptor"].iter().all(|path| root.join(path).exists()));
    assert!(!root.join("removal").exists());
    cluster.assert_converged();
}

#[test]
fn processes_keep_working_in_directories_that_are_united() {
    let cluster = TestCluster::start("--sites 2 --shards 2 --wan none");
    let [older, newer] = cluster.list_mounts().try_into().unwrap();
    cluster.run_command("dev partition DIR austin");
    create_trees(&older);
    use_trees_during(&cluster, &newer, || {
        cluster.run_command("dev heal DIR");
        cluster.sync_sites();
    });
}

#[test]
fn processes_keep_working_in_directories_that_are_split() {
    let cluster = TestCluster::start("--sites 3 --shards 2 --wan none");
    let [older, newer, relay] = cluster.list_mounts().try_into().unwrap();
    let newer_site = cluster.load_summary().sites.swap_remove(1).name;
    cluster.run_command(&format!("dev partition DIR {newer_site}"));
    create_trees(&older);
    create_trees(&newer);
    let deepest = Path::new("removal").join(DEEP_PATH);
    wait_until("the third site has the older trees", || relay.join(&deepest).exists());
    cluster.run_command("dev partition DIR austin");
    wait_until("the trees are united", || get_inode(newer.join(&deepest)) == get_inode(older.join(&deepest)));
    use_trees_during(&cluster, &newer, || {
        for name in ["search", "removal"] {
            fs::rename(older.join(name), older.join(format!("renamed-{name}"))).unwrap();
        }
        cluster.run_command("dev heal DIR");
        cluster.sync_sites();
    });
}

#[test]
fn descriptor_keeps_working_when_another_site_deletes_its_member() {
    let cluster = TestCluster::start("--sites 3 --shards 2 --wan none");
    let [older, newer, observer] = cluster.list_mounts().try_into().unwrap();
    let newer_site = cluster.load_summary().sites.swap_remove(1).name;
    cluster.run_command("dev partition DIR austin");
    fs::create_dir_all(older.join("t/a")).unwrap();
    fs::create_dir(newer.join("t")).unwrap();
    wait_until("the third site has the newer member", || observer.join("t").exists());
    let directory = File::open(observer.join("t")).unwrap();
    let descriptor_path = PathBuf::from(format!("/proc/self/fd/{}", directory.as_raw_fd()));
    cluster.run_command(&format!("dev partition DIR {newer_site}"));
    wait_until("the third site has the older member", || observer.join("t/a").exists());
    fs::write(descriptor_path.join("a/own"), "content").unwrap();
    fs::remove_dir(newer.join("t")).unwrap();
    cluster.run_command("dev heal DIR");
    cluster.sync_sites();

    assert_eq!(fs::read_to_string(descriptor_path.join("a/own")).unwrap(), "content");
    assert_eq!(directory.metadata().unwrap().ino(), get_inode(observer.join("t")));
    fs::rename(observer.join("t/a/own"), descriptor_path.join("own")).unwrap();
    assert_eq!(fs::read_dir(&descriptor_path).unwrap().count(), 2);
    assert!(observer.join("t/own").exists());
    fs::remove_file(descriptor_path.join("own")).unwrap();
    assert!(!observer.join("t/own").exists());
    cluster.assert_converged();
}
