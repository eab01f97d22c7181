//! A local cluster that is always torn down, and helpers to inspect its mounts.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use pandofs_dev::ClusterSummary;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde_json::Value;
use tempfile::TempDir;

/// Far above any expected duration, even on a small and busy machine.
pub const TIMEOUT: Duration = Duration::from_secs(120);
const LOG_EXCERPT_LINE_COUNT: usize = 15;

static CLUSTER_LOCK: Mutex<()> = Mutex::new(());

pub struct TestCluster {
    parent: TempDir,
    _lock: MutexGuard<'static, ()>,
}

/// Runs `pandofs` with the words of `command_line`, in which `DIR` at the start of a word or after `=` stands for `directory`.
pub fn run_pandofs(directory: &Path, command_line: &str) -> Output {
    let expand_word = |word: &str| match word.split_once("DIR") {
        Some((prefix, suffix)) if prefix.is_empty() || prefix.ends_with('=') => {
            format!("{prefix}{}{suffix}", directory.display())
        }
        _ => word.to_string(),
    };
    // The variable selects another build, such as the release that is to write a fixture.
    let program = std::env::var_os("PANDOFS_TEST_PROGRAM").unwrap_or(env!("CARGO_BIN_EXE_pandofs").into());
    let mut command = Command::new(program);
    command.args(command_line.split_whitespace().map(expand_word)).env_remove("PANDOFS_CLUSTER").output().unwrap()
}

/// Returns standard output, after checking the exit status and that standard error contains `expected_error`.
#[track_caller]
pub fn assert_outcome(directory: &Path, command_line: &str, expected_status: i32, expected_error: &str) -> String {
    let output = run_pandofs(directory, command_line);
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(expected_status) && error.contains(expected_error),
        "`pandofs {command_line}`: {}; expected {expected_status} and {expected_error:?}\n{error}",
        output.status
    );
    String::from_utf8(output.stdout).unwrap()
}

/// A shell that stops at the first failure, finds `pandofs`, and has no configuration for git or make.
pub fn create_shell(directory: &Path, script: &str) -> Command {
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_pandofs")).parent().unwrap();
    let path = format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap());
    let mut shell = Command::new("sh");
    shell.args(["-ec", script]).current_dir(directory).env_clear().env("PATH", path).env("GIT_CONFIG_NOSYSTEM", "1");
    shell.envs(["GIT_AUTHOR_NAME", "GIT_COMMITTER_NAME", "EMAIL"].map(|name| (name, "test")));
    shell
}

/// Requires success, and returns standard output.
#[track_caller]
pub fn read_output(mut command: Command) -> String {
    let output = command.output().unwrap();
    let [text, error] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{:?}: {}\n{text}{error}", command.get_args(), output.status);
    text.into()
}

#[track_caller]
pub fn run_script(directory: &Path, script: &str) -> String {
    read_output(create_shell(directory, script))
}

impl TestCluster {
    /// Waits until no other test has a cluster. The directory does not exist yet.
    pub fn reserve() -> Self {
        let lock = CLUSTER_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
        Self { parent: TempDir::with_prefix("pandofs-test-").unwrap(), _lock: lock }
    }

    /// `options` are those of `dev up`.
    pub fn start(options: &str) -> Self {
        let cluster = Self::reserve();
        cluster.run_command(&format!("dev up DIR {options}"));
        cluster
    }

    /// The name contains a space, which the mount table escapes.
    pub fn get_directory(&self) -> PathBuf {
        self.parent.path().join("test cluster")
    }

    /// Requires success, and returns standard output.
    #[track_caller]
    pub fn run_command(&self, command_line: &str) -> String {
        assert_outcome(&self.get_directory(), command_line, 0, "")
    }

    #[track_caller]
    pub fn assert_failure(&self, command_line: &str, expected_status: i32, expected_error: &str) {
        assert_eq!(assert_outcome(&self.get_directory(), command_line, expected_status, expected_error), "");
    }

    #[track_caller]
    pub fn query_json(&self, command_line: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("{command_line} --cluster DIR --json"))).unwrap()
    }

    #[track_caller]
    pub fn sync_sites(&self) {
        self.run_command(&format!("sync --cluster DIR --timeout {}", TIMEOUT.as_secs()));
    }

    pub fn load_summary(&self) -> ClusterSummary {
        serde_json::from_slice(&fs::read(self.get_directory().join("cluster.json")).unwrap()).unwrap()
    }

    /// The first mount of each site.
    pub fn list_mounts(&self) -> Vec<PathBuf> {
        self.load_summary().sites.into_iter().map(|site| site.mounts[0].clone()).collect()
    }

    /// Syncs, checks that all sites show the same tree, and returns it.
    #[track_caller]
    pub fn assert_converged(&self) -> Tree {
        self.sync_sites();
        let mounts = self.list_mounts();
        let mut trees: Vec<Tree> = thread::scope(|scope| {
            let readers: Vec<_> = mounts.iter().map(|mount| scope.spawn(|| read_tree(mount))).collect();
            readers.into_iter().map(|reader| reader.join().unwrap()).collect()
        });
        for (mount, tree) in mounts.iter().zip(&trees).skip(1) {
            assert_same_tree(tree, &trees[0], &format!("{mount:?} and {:?}", mounts[0]));
        }
        trees.swap_remove(0)
    }

    fn print_logs(&self) {
        for entry in fs::read_dir(self.get_directory().join("logs")).into_iter().flatten().flatten() {
            let text = fs::read_to_string(entry.path()).unwrap_or_default();
            let lines: Vec<_> = text.lines().filter(|line| !line.contains(" INFO ")).collect();
            for line in &lines[lines.len().saturating_sub(LOG_EXCERPT_LINE_COUNT)..] {
                eprintln!("{}: {line}", entry.file_name().display());
            }
        }
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if thread::panicking() {
            self.print_logs();
        }
        if self.get_directory().join("cluster.json").exists() {
            let output = run_pandofs(&self.get_directory(), "dev down DIR");
            assert!(output.status.success() || thread::panicking(), "`dev down` failed: {output:?}");
        }
    }
}

/// Everything that all sites must agree on, by path relative to the root.
pub type Tree = BTreeMap<PathBuf, TreeEntry>;

#[derive(Debug, PartialEq, Eq)]
pub struct TreeEntry {
    pub inode: u64,
    pub mode: u32,
    pub owner: (u32, u32),
    pub link_count: u64,
    pub size: u64,
    pub mtime: (i64, i64),
    /// The bytes of a file or the target of a symbolic link. `None` for a directory.
    pub content: Option<Vec<u8>>,
}

pub fn read_tree(root: &Path) -> Tree {
    let (mut tree, mut directories) = (Tree::new(), vec![root.to_path_buf()]);
    while let Some(directory) = directories.pop() {
        for entry in fs::read_dir(&directory).unwrap() {
            let path = entry.unwrap().path();
            let entry = read_entry(&path).unwrap_or_else(|error| panic!("cannot read {path:?}: {error}"));
            if entry.content.is_none() {
                directories.push(path.clone());
            }
            let previous = tree.insert(path.strip_prefix(root).unwrap().into(), entry);
            assert!(previous.is_none(), "{path:?} is listed twice");
        }
    }
    tree
}

fn read_entry(path: &Path) -> std::io::Result<TreeEntry> {
    let metadata = path.symlink_metadata()?;
    let content = if metadata.is_dir() {
        None
    } else if metadata.is_symlink() {
        Some(fs::read_link(path)?.into_os_string().into_encoded_bytes())
    } else {
        Some(fs::read(path)?)
    };
    Ok(TreeEntry {
        inode: metadata.ino(),
        mode: metadata.mode(),
        owner: (metadata.uid(), metadata.gid()),
        link_count: metadata.nlink(),
        size: metadata.size(),
        mtime: (metadata.mtime(), metadata.mtime_nsec()),
        content,
    })
}

#[track_caller]
pub fn assert_same_tree(actual: &Tree, expected: &Tree, context: &str) {
    for path in actual.keys().chain(expected.keys()) {
        let (actual, expected) = (actual.get(path), expected.get(path));
        let describe_entry = |entry| format!("{entry:?}").chars().take(300).collect::<String>();
        assert!(
            actual == expected,
            "{context} differ at {path:?}:\n{}\n{}",
            describe_entry(actual),
            describe_entry(expected)
        );
    }
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        thread::sleep(Duration::from_millis(50));
    }
}

pub fn generate_bytes(seed: u64, byte_count: usize) -> Vec<u8> {
    let mut bytes = vec![0; byte_count];
    Pcg64Mcg::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}
