//! The list of checks, and their results.

use std::collections::BTreeMap;
use std::fmt;

use clap::ValueEnum;

use super::CheckOptions;
use crate::event::{Microseconds, SECOND};

const MAXIMUM_EXAMPLE_COUNT: usize = 5;
/// Tools that show a log often cut long lines.
const MAXIMUM_LINE_LENGTH: usize = 120;

/// `docs/history-checker.md` states the rule of each check. The time limits come last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Check {
    DurableData,
    DurableNames,
    RefusalHasNoEffect,
    NoWriteWithoutQuorum,
    DocumentedErrors,
    NodeRecovery,
    LagUpperBound,
    CausalOrder,
    CausalOrderViaThirdSite,
    WriteOrder,
    UnmapOrder,
    AtomicContent,
    AtomicRename,
    IdenticalTrees,
    ValidWalks,
    ValidFsck,
    ConflictSuffixes,
    ConcurrentVersionsKept,
    EditSurvivesDelete,
    CreateSurvivesRemoval,
    RestrictionKept,
    ListingChangesMtime,
    OneDirectoryPerName,
    OwnPathResolves,
    CloseToOpen,
    ExclusiveCreate,
    AppendOrder,
    RenameOrder,
    DirectoryOrder,
    OneRevivedFile,
    CachedCausalOrder,
    CachedSiteOrder,
    RefusalTime,
    FailoverTime,
    ConvergenceTime,
    PartitionLatency,
    LeaseDelay,
}

impl Check {
    fn is_time_limit(self) -> bool {
        self >= Self::RefusalTime
    }

    fn is_ignored(self, options: &CheckOptions) -> bool {
        self.is_time_limit() && options.ignore_timing
    }

    fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is skipped").get_name().into()
    }
}

#[derive(Default)]
struct Tally {
    case_count: usize,
    violation_count: usize,
    examples: Vec<String>,
}

#[derive(Default)]
pub struct Report {
    tallies: BTreeMap<Check, Tally>,
    durations: BTreeMap<String, Vec<Microseconds>>,
}

impl Report {
    /// Counts one case of `check`, which is a violation unless `is_satisfied`.
    pub fn add_case(&mut self, check: Check, is_satisfied: bool, describe_evidence: impl FnOnce() -> String) {
        let tally = self.tallies.entry(check).or_default();
        tally.case_count += 1;
        if !is_satisfied {
            tally.violation_count += 1;
            if tally.examples.len() < MAXIMUM_EXAMPLE_COUNT {
                tally.examples.push(describe_evidence());
            }
        }
    }

    pub fn add_violation(&mut self, check: Check, evidence: String) {
        self.add_case(check, false, || evidence);
    }

    pub fn add_duration(&mut self, distribution_name: &str, duration: Microseconds) {
        self.durations.entry(distribution_name.into()).or_default().push(duration);
    }

    /// Returns the case count and the violation count of `check`.
    pub fn get_counts(&self, check: Check) -> (usize, usize) {
        self.tallies.get(&check).map_or((0, 0), |tally| (tally.case_count, tally.violation_count))
    }

    /// Returns the names of the checks that have a violation or no case.
    pub fn get_failed_checks(&self, options: &CheckOptions) -> Vec<String> {
        let has_failed = |check: &&Check| match self.get_counts(**check) {
            _ if check.is_ignored(options) => false,
            (0, _) => !options.allow_empty.contains(check),
            (_, violation_count) => violation_count > 0,
        };
        Check::value_variants().iter().filter(has_failed).map(|check| check.get_name()).collect()
    }

    /// The examples of the violations that fail the run come last, so that the end of a log has them.
    pub fn format_results(&self, options: &CheckOptions) -> String {
        let format_examples = |is_ignored| {
            let tallies = self.tallies.iter().filter(|(check, _)| check.is_ignored(options) == is_ignored);
            let prefix = if is_ignored { "ignored " } else { "" };
            String::from_iter(tallies.flat_map(|(check, tally)| {
                tally.examples.iter().map(|example| wrap_text(&format!("{prefix}{}: {example}", check.get_name())))
            }))
        };
        format!("{}{self}{}", format_examples(true), format_examples(false))
    }
}

/// Continues a line with an indentation, and ends the last one.
fn wrap_text(text: &str) -> String {
    let mut lines = vec![String::new()];
    for word in text.split_inclusive(' ') {
        match lines.last_mut().filter(|line| line.len() + word.len() <= MAXIMUM_LINE_LENGTH) {
            Some(line) => line.push_str(word),
            None => lines.push(format!("    {word}")),
        }
    }
    String::from_iter(lines.iter().map(|line| format!("{}\n", line.trim_end())))
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (title, is_time_limit) in [("Safety", false), ("Time limits", true)] {
            writeln!(formatter, "{title:<36}{:>10}{:>12}", "cases", "violations")?;
            for check in Check::value_variants().iter().filter(|check| check.is_time_limit() == is_time_limit) {
                let (case_count, violation_count) = self.get_counts(*check);
                writeln!(formatter, "  {:<34}{case_count:>10}{violation_count:>12}", check.get_name())?;
            }
        }
        writeln!(formatter, "{:<36}{:>10}{:>9}{:>9}{:>9}{:>9}", "Seconds", "count", "p50", "p90", "p99", "max")?;
        for (name, durations) in &self.durations {
            let mut durations = durations.clone();
            durations.sort_unstable();
            write!(formatter, "  {name:<34}{:>10}", durations.len())?;
            for percentile in [50, 90, 99, 100] {
                let duration = durations[(durations.len() * percentile).div_ceil(100) - 1];
                write!(formatter, "{:>9.3}", duration as f64 / SECOND as f64)?;
            }
            writeln!(formatter)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failing_violations_are_printed_last_and_whole_in_short_lines() {
        let (mut report, evidence) = (Report::default(), format!("{:?}", Vec::from_iter(0..1000)));
        report.add_violation(Check::AppendOrder, evidence.clone());
        report.add_violation(Check::LeaseDelay, "slow".into());
        let options = CheckOptions { ignore_timing: true, ..CheckOptions::default() };
        let text = report.format_results(&options);
        assert!(text.starts_with("ignored lease-delay: slow\n"), "{text}");
        assert!(text.replace("\n   ", "").ends_with(&format!("append-order: {evidence}\n")), "{text}");
        assert!(text.lines().all(|line| line.len() <= MAXIMUM_LINE_LENGTH), "{text}");
    }
}
