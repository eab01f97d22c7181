//! The results of many seeds.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Outcome, PROBES, RACE_PROBES, RECOVERY_PROBES, open_files};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub passed_seed_count: u64,
    /// The message of each seed that failed.
    pub failures: BTreeMap<u64, String>,
    simulated_time: Duration,
    /// Its duration and its seed.
    longest_convergence: (Duration, u64),
    checked_state_count: u64,
    /// For each probe, the number of passed seeds that reached it.
    probe_seed_counts: BTreeMap<String, u64>,
}

impl From<Outcome> for Summary {
    fn from(outcome: Outcome) -> Self {
        Self {
            passed_seed_count: 1,
            failures: BTreeMap::new(),
            simulated_time: outcome.simulated_time,
            longest_convergence: (outcome.convergence_time, outcome.seed),
            checked_state_count: outcome.checked_state_count,
            probe_seed_counts: outcome.probe_counts.into_keys().map(|name| (name.into(), 1)).collect(),
        }
    }
}

impl Summary {
    pub fn add_summary(&mut self, other: Self) {
        self.passed_seed_count += other.passed_seed_count;
        self.failures.extend(other.failures);
        self.simulated_time += other.simulated_time;
        self.longest_convergence = self.longest_convergence.max(other.longest_convergence);
        self.checked_state_count += other.checked_state_count;
        for (name, count) in other.probe_seed_counts {
            *self.probe_seed_counts.entry(name).or_default() += count;
        }
    }

    /// One message for each of `probes` that a run of this size must have reached but has not, and for each unlisted probe.
    pub fn list_coverage_problems(&self, probes: &[(&str, u64)]) -> Vec<String> {
        let missed = probes.iter().filter(|(name, seed_count)| {
            self.passed_seed_count >= *seed_count && !self.probe_seed_counts.contains_key(*name)
        });
        let unlisted = self.probe_seed_counts.keys().filter(|name| {
            PROBES
                .iter()
                .chain(RECOVERY_PROBES)
                .chain(RACE_PROBES)
                .chain(open_files::PROBES)
                .all(|(listed, _)| listed != name)
        });
        let missed = missed.map(|(name, _)| format!("no seed has reached the probe {name}"));
        missed.chain(unlisted.map(|name| format!("the probe {name} is not listed in `PROBES`"))).collect()
    }

    /// For each of `probes`, how many seeds have reached it, and then the totals.
    pub fn format_report(&self, probes: &[(&str, u64)]) -> String {
        let format_row =
            |(name, _): &(&str, u64)| format!("{:>8}  {name}\n", self.probe_seed_counts.get(*name).unwrap_or(&0));
        let table = format!("{:>8}  probe\n{}", "seeds", String::from_iter(probes.iter().map(format_row)));
        format!(
            "{table}{} seeds passed, {} failed; {:.0?} simulated, {} states checked, longest convergence {:.1?} (seed {})",
            self.passed_seed_count,
            self.failures.len(),
            self.simulated_time,
            self.checked_state_count,
            self.longest_convergence.0,
            self.longest_convergence.1
        )
    }
}
