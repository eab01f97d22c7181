//! The text output of `pandofs bench`.

use anyhow::Result;
use pandofs_bench::{DeleteResults, RampStep, Report, SizeComparison, WorkloadResults};
use serde_json::Value;

use crate::output::format_table;

/// The fields of the JSON output, one per line. The problems follow as the error message.
pub fn format_report(report: &Report) -> Result<String> {
    let Value::Object(fields) = serde_json::to_value(report)? else { unreachable!("a report is a struct") };
    let mut rows = Vec::new();
    for (name, value) in fields {
        match value {
            Value::Array(_) => {}
            Value::Object(counts) => {
                rows.extend(counts.iter().map(|(key, count)| [format!("{name}.{key}"), count.to_string()]))
            }
            Value::Null => rows.push([name, "unknown".into()]),
            Value::String(text) => rows.push([name, text]),
            Value::Number(number) if number.is_f64() => {
                rows.push([name, format!("{:.2}", number.as_f64().unwrap_or_default())])
            }
            other => rows.push([name, other.to_string()]),
        }
    }
    let mut tables = vec![format_table(["FIGURE", "VALUE"], rows)];
    match &report.results {
        WorkloadResults::Deletes(results) => tables.extend(format_delete_tables(results)),
        WorkloadResults::Ramp { steps } => tables.push(format_steps(steps)),
        WorkloadResults::LargeDirectory { latencies } => tables.push(format_size_comparisons(latencies)),
        _ => {}
    }
    Ok(tables.join("\n\n"))
}

fn format_delete_tables(results: &DeleteResults) -> [String; 2] {
    let latencies = results.latencies.iter().map(|row| {
        let values = [row.before_ms, row.blocked_ms, row.after_ms, row.ratio_to_before, row.ratio_to_after];
        let [before, blocked, after, to_before, to_after] = values.map(format_figure);
        [row.call.clone(), before, blocked, after, to_before, to_after]
    });
    let resources = results.resources.iter().map(|row| {
        [row.stage.clone(), row.seconds.to_string(), row.max_node_rss_mib.to_string(), row.disk_mib.to_string()]
    });
    [
        format_table(["CALL", "BEFORE MS", "BLOCKED MS", "AFTER MS", "RATIO TO BEFORE", "RATIO TO AFTER"], latencies),
        format_table(["STAGE", "SECONDS", "MAX NODE RSS MIB", "DISK MIB"], resources),
    ]
}

fn format_steps(steps: &[RampStep]) -> String {
    let format_step = |step: &RampStep| {
        let rates = [Some(step.rate as f64), Some(step.ops_per_second_per_site)];
        [rates[0], rates[1], step.local_p50_ms, step.local_p99_ms, step.visibility_p99_ms].map(format_figure)
    };
    format_table(["RATE", "ACHIEVED", "P50 MS", "P99 MS", "VISIBILITY P99 MS"], steps.iter().map(format_step))
}

fn format_size_comparisons(latencies: &[SizeComparison]) -> String {
    let format_row = |row: &SizeComparison| {
        [row.call.clone(), format_figure(row.small_ms), format_figure(row.large_ms), format_figure(row.ratio)]
    };
    format_table(["CALL", "SMALL MS", "LARGE MS", "RATIO"], latencies.iter().map(format_row))
}

fn format_figure(value: Option<f64>) -> String {
    value.map_or_else(|| "-".into(), |value| format!("{value:.2}"))
}
