//! `pandofs bench costs` and `pandofs bench counters`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use pandofs_bench::{Cost, measure_costs, sample_counters};

use super::bench::parse_duration;
use crate::arguments::ClusterArgument;
use crate::output::{format_table, print_json, print_line};

/// Count the messages, log writes, rows and merge time of one site, under whatever load it has
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs bench costs --cluster /tmp/demo --site austin --duration 10")]
pub struct CostsCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The site whose nodes are asked
    #[arg(long)]
    site: String,
    /// The length of the measurement
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_duration)]
    duration: Duration,
    /// Print one JSON value
    #[arg(long)]
    json: bool,
}

impl CostsCommand {
    pub fn run(self) -> Result<()> {
        let cluster = self.cluster.load()?;
        let costs = measure_costs(&cluster, cluster.find_site(&self.site)?, self.duration)?;
        let format_ratio = |ratio: Option<f64>| ratio.map_or("-".into(), |ratio| format!("{ratio:.3}"));
        let format_row = |cost: &Cost| {
            let rates = [cost.per_second, cost.per_second_on_busiest_node].map(|rate| format!("{rate:.1}"));
            let [total, busiest] = rates;
            [cost.name.clone(), total, busiest, format_ratio(cost.per_call), format_ratio(cost.per_merge)]
        };
        let header = ["COUNTER", "PER SECOND", "BUSIEST NODE", "PER CALL", "PER MERGE"];
        if self.json { print_json(&costs) } else { print_line(format_table(header, costs.iter().map(format_row))) }
    }
}

/// Print the counters of every node twice a second, as one JSON object for each line
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs bench counters --cluster /tmp/demo --duration 60 > counters.jsonl")]
pub struct CountersCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The length of the recording
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_duration)]
    duration: Duration,
}

impl CountersCommand {
    pub fn run(self) -> Result<()> {
        sample_counters(&self.cluster.load()?, self.duration, |sample| print_line(serde_json::to_string(&sample)?))
    }
}
