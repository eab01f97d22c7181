//! Checks a recorded history against the promises.
//!
//! Every rule is exact: it reports only what no correct execution can produce. One event *precedes* another only if it
//! ended more than the clock tolerance before the other started. A mutation with an unknown outcome may take effect at
//! any time after its start, or never; once a client has observed it, it counts as saved.

mod appends;
mod attributes;
mod availability;
mod causality;
mod directories;
mod flags;
mod history;
mod jobs;
mod names;
mod publications;
mod races;
mod registers;
mod report;
mod revivals;
#[cfg(test)]
mod tests;
mod timeline;
mod trees;

pub use history::History;
use report::{Check, Report};

#[derive(clap::Args, Default)]
pub struct CheckOptions {
    /// The largest difference between the clocks of any two machines, nodes included
    #[arg(long, default_value_t = 0)]
    clock_tolerance_ms: u32,
    /// Checks that may have no case, such as those that need a fault log. Their violations still count
    #[arg(long, value_delimiter = ',', value_name = "CHECKS")]
    allow_empty: Vec<Check>,
    /// Reports the time limits, but does not fail on them. For machines that run other load
    #[arg(long)]
    ignore_timing: bool,
}

pub fn check_history(history: &History) -> Report {
    let mut report = Report::default();
    let registers = registers::check_registers(history, &mut report);
    causality::check_causality(history, &registers, &mut report);
    flags::check_flags(history, &mut report);
    publications::check_publications(history, &mut report);
    appends::check_appends(history, &mut report);
    names::check_exclusive_creates(history, &mut report);
    names::check_tokens(history, &mut report);
    races::check_races(history, &mut report);
    revivals::check_revivals(history, &mut report);
    directories::check_directories(history, &mut report);
    attributes::check_attributes(history, &mut report);
    jobs::check_jobs(history, &mut report);
    trees::check_trees(history, &mut report);
    availability::check_availability(history, &mut report);
    report
}
