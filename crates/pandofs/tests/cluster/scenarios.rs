//! Every race of `tests/scenarios.txt`, through the mounts.
//!
//! The scenarios run side by side in separate directories, so each phase needs one partition and one sync. All sites
//! read one clock, so steps that run in order get increasing timestamps.

use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process;
use std::{fs, io};

use pandofs_crdt::testing::{self, Command, load_scenarios, mask_suffix_ids};

use crate::harness::{TestCluster, TreeEntry};

/// Converts a visible path to the notation of the scenarios.
fn mask_path(path: &Path) -> String {
    let names = pandofs_dev::SITE_NAMES.iter().zip(testing::SITE_NAMES);
    names.fold(mask_suffix_ids(path.to_str().unwrap()), |path, (site_name, scenario_name)| {
        path.replace(&format!(".conflict-{site_name}"), &format!(".conflict-{scenario_name}"))
    })
}

/// The inverse of [`mask_path`]. A name that matches no entry is taken literally.
fn resolve_path(root: &Path, masked_path: &str) -> PathBuf {
    masked_path.split('/').fold(root.into(), |directory: PathBuf, masked_name| {
        let mut names = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().file_name());
        directory.join(names.find(|name| mask_path(name.as_ref()) == masked_name).unwrap_or(masked_name.into()))
    })
}

fn run_command(root: &Path, command: &Command) -> io::Result<()> {
    let resolve = |path| resolve_path(root, path);
    match command {
        Command::MakeDirectory { path, mode } => fs::DirBuilder::new().mode((*mode).into()).create(resolve(path)),
        Command::MakeFileset { path } => {
            let output = process::Command::new(env!("CARGO_BIN_EXE_pandofs"))
                .args(["fileset", "create"])
                .arg(resolve(path))
                .output()?;
            output
                .status
                .success()
                .then_some(())
                .ok_or_else(|| io::Error::other(String::from_utf8_lossy(&output.stderr)))
        }
        Command::Pull { .. } => unreachable!("a pull is no call"),
        Command::Create { path, content } | Command::Write { path, content } => fs::write(resolve(path), content),
        Command::Remove { path } if resolve(path).is_dir() => fs::remove_dir(resolve(path)),
        Command::Remove { path } => fs::remove_file(resolve(path)),
        Command::Rename { source, target } => fs::rename(resolve(source), resolve(target)),
        Command::Link { source, target } => fs::hard_link(resolve(source), resolve(target)),
    }
}

fn format_item(path: &Path, entry: &TreeEntry) -> String {
    match &entry.content {
        None => format!("{}/", mask_path(path)),
        Some(content) => format!("{}={}", mask_path(path), content.escape_ascii()),
    }
}

#[test]
fn every_scenario_gives_its_expected_tree_at_every_site() {
    let cluster = TestCluster::start("");
    let (mounts, scenarios) = (cluster.list_mounts(), load_scenarios());
    (0..scenarios.len()).for_each(|index| fs::create_dir(mounts[0].join(index.to_string())).unwrap());
    let mut tree = cluster.assert_converged();

    for phase_index in 0..scenarios.iter().map(|scenario| scenario.phases.len()).max().unwrap() {
        cluster.run_command(&format!("dev partition DIR {}", pandofs_dev::SITE_NAMES.join(" ")));
        for (index, scenario) in scenarios.iter().enumerate() {
            for step in scenario.phases.get(phase_index).into_iter().flatten() {
                let result = run_command(&mounts[step.site_index].join(index.to_string()), &step.command);
                result.unwrap_or_else(|error| panic!("{}: {step:?}: {error}", scenario.title));
            }
        }
        cluster.run_command("dev heal DIR");
        tree = cluster.assert_converged();
    }

    let mut failures = String::new();
    for (index, scenario) in scenarios.iter().enumerate() {
        let entries = tree.iter().filter_map(|(path, entry)| Some((path.strip_prefix(index.to_string()).ok()?, entry)));
        // The first entry is the scenario's own directory.
        let mut items: Vec<_> = entries.skip(1).map(|(path, entry)| format_item(path, entry)).collect();
        items.sort();
        if items != scenario.expected {
            failures += &format!("{}: found {items:?}, expected {:?}\n", scenario.title, scenario.expected);
        }
    }
    assert!(failures.is_empty(), "{failures}");
}
