//! The quick run of the simulator. Like the binary, it needs a profile with debug assertions.
#![cfg(debug_assertions)]

use std::process::{Command, Output};

use pandofs_simulator::run_seed;

fn run_simulator(arguments: &[&str]) -> Output {
    Command::new(env!("CARGO_BIN_EXE_pandofs-simulator")).args(arguments).output().unwrap()
}

#[test]
fn seeds_pass_and_reach_the_common_probes() {
    let output = run_simulator(&["0..200"]);
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && text.contains("\n200 seeds passed, 0 failed"), "{text}");
}

#[test]
fn open_file_seeds_pass_and_reach_the_common_probes() {
    let output = run_simulator(&["--open-files", "0..100"]);
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && text.contains("\n100 seeds passed, 0 failed"), "{text}");
}

#[test]
fn protected_versions_survive_their_site_in_recovery_runs() {
    let output = run_simulator(&["--recovery", "0..20"]);
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && text.contains("\n20 seeds passed, 0 failed"), "{text}");
}

#[test]
fn complete_points_and_snapshots_have_their_chunks_in_race_runs() {
    let output = run_simulator(&["--races", "0..10"]);
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && text.contains("\n10 seeds passed, 0 failed"), "{text}");
}

#[test]
fn seed_replays_exactly_whatever_ran_before_it() {
    let outcomes = [0, 1, 2, 3].map(run_seed);
    let replayed = std::thread::spawn(|| [3, 2, 1, 0].map(run_seed)).join().unwrap();
    assert!(outcomes.iter().eq(replayed.iter().rev()));
    assert_ne!(outcomes[0].trace_digest, outcomes[1].trace_digest);
}

#[test]
fn invalid_seed_range_is_a_usage_error() {
    for seeds in ["5..5", "9..3", "many", "1.."] {
        assert_eq!(run_simulator(&[seeds]).status.code(), Some(2), "{seeds}");
    }
}
