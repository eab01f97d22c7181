//! The results of many seeds.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Outcome, PROBES, RECOVERY_PROBES};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    /// Whether the seeds are those of [`crate::run_recovery_seed`].
    pub is_recovery: bool,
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
            is_recovery: false,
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

    fn get_probes(&self) -> &'static [(&'static str, u64)] {
        if self.is_recovery { RECOVERY_PROBES } else { PROBES }
    }

    /// One message for each probe that a run of this size must have reached but has not, and for each unlisted probe.
    pub fn list_coverage_problems(&self) -> Vec<String> {
        let missed = self.get_probes().iter().filter(|(name, seed_count)| {
            self.passed_seed_count >= *seed_count && !self.probe_seed_counts.contains_key(*name)
        });
        let unlisted = self
            .probe_seed_counts
            .keys()
            .filter(|name| PROBES.iter().chain(RECOVERY_PROBES).all(|(listed, _)| listed != name));
        let missed = missed.map(|(name, _)| format!("no seed has reached the probe {name}"));
        missed.chain(unlisted.map(|name| format!("the probe {name} is not listed in `PROBES`"))).collect()
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:>8}  probe", "seeds")?;
        for (name, _) in self.get_probes() {
            writeln!(formatter, "{:>8}  {name}", self.probe_seed_counts.get(*name).unwrap_or(&0))?;
        }
        write!(
            formatter,
            "{} seeds passed, {} failed; {:.0?} simulated, {} states checked, longest convergence {:.1?} (seed {})",
            self.passed_seed_count,
            self.failures.len(),
            self.simulated_time,
            self.checked_state_count,
            self.longest_convergence.0,
            self.longest_convergence.1
        )
    }
}
