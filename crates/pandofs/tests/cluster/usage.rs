//! Wrong usage exits with status 2, names the cause, and prints nothing to standard output.

use std::fs;

use crate::harness::{assert_outcome, run_script};

/// No test starts these nodes or connects to them.
const CLUSTER_FILE: &str = r#"format_version = 1
[[sites]]
name = "austin"
nodes = [
  { name = "austin-0", address = "127.0.0.1:7100", data_address = "127.0.0.1:7101" },
  { name = "austin-1", address = "127.0.0.1:7102", data_address = "127.0.0.1:7103" },
  { name = "austin-2", address = "127.0.0.1:7104", data_address = "127.0.0.1:7105" },
]
"#;

#[test]
fn the_environment_names_the_cluster_unless_the_option_does() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("valid.toml"), CLUSTER_FILE).unwrap();
    let script = "pandofs init --cluster authority valid.toml
        PANDOFS_CLUSTER=authority pandofs certificate issue --role client build-7 build-8
        PANDOFS_CLUSTER=missing pandofs certificate export --cluster authority --to out build-8";
    let output = run_script(directory.path(), script);
    assert!(output.ends_with("Exported build-8 to \"out\".\n"), "{output}");
}

#[test]
fn wrong_usage_exits_with_status_2() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    fs::write(directory.join("valid.toml"), CLUSTER_FILE).unwrap();
    fs::write(directory.join("invalid.toml"), CLUSTER_FILE.replace(":7102", "")).unwrap();
    assert_outcome(directory, "init --cluster DIR/cluster DIR/valid.toml", 0, "");

    for (command_line, expected_error) in [
        ("", "Usage"),
        ("format", "unrecognized subcommand"),
        ("dev up", "<DIR>"),
        ("dev up DIR/new --sites 6", "--sites"),
        ("dev up DIR/new --nodes 2", "--nodes"),
        ("dev up DIR/new --wan slow", "--wan"),
        ("dev up DIR/new --loss NaN", "expected a percentage"),
        ("dev up DIR/cluster", "already contains \"cluster.toml\""),
        ("dev down DIR", "holds no local cluster"),
        ("dev heal DIR/missing", "holds no local cluster"),
        ("dev node stop DIR austin-0", "invalid value 'stop'"),
        ("init --cluster DIR/new DIR/invalid.toml", "line 6"),
        ("init --cluster DIR/new DIR/missing.toml", "missing.toml"),
        ("server --cluster DIR/cluster --node austin-3", "no node named \"austin-3\""),
        ("mount --cluster DIR/cluster --site paris DIR", "no site named \"paris\""),
        ("mount --cluster DIR/cluster --site austin DIR/missing", "not an accessible directory"),
        ("sync --cluster DIR/cluster --timeout soon", "expected a number of seconds"),
        ("status --json", "--cluster"),
        ("status --cluster DIR --json", "cluster.toml"),
        ("conflicts list --cluster DIR/cluster --site paris --json", "expected one of: austin"),
    ] {
        assert_eq!(assert_outcome(directory, command_line, 2, expected_error), "");
    }
    assert!(!directory.join("new").exists());
    assert_outcome(directory, "init --cluster DIR/cluster DIR/valid.toml", 1, "never overwrites");
}
