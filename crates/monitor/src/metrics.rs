//! A report in the OpenMetrics text format. An unknown value has no series, and no label holds a file name.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use pandofs_server::{ChunkStatus, LatencyHistogram, NodeStatus};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use prometheus_client::registry::Registry;

use crate::conflicts::ConflictSummary;
use crate::filesets::{FilesetReport, UsageReport};
use crate::{ClusterReport, LagReport, NodeReport, NodeState, SiteReport};

pub(crate) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The name, the help text, and the value of a subject.
type Definition<F> = (&'static str, &'static str, F);
type SiteValue = fn(&SiteReport) -> Option<f64>;
type LinkValue = fn(&SiteReport, &LagReport) -> Option<f64>;
type NodeValue = fn(&NodeReport, &NodeStatus) -> Option<f64>;
type DataValue = fn(&ChunkStatus) -> u64;

#[rustfmt::skip]
const SITE_GAUGES: &[Definition<SiteValue>] = &[
    ("site_healthy", "1 if every shard has a leader and every node is up", |site| Some(site.healthy.into())),
    ("unavailable_shards", "Shards without a reachable leader", |site| Some(site.unavailable_shards.len() as f64)),
    ("degraded_shards", "Shards with only two voting replicas", |site| Some(site.degraded_shards.len() as f64)),
    ("potential_loss_seconds", "Age of the oldest write that no other site holds",
        |site| Some(site.potential_loss?.seconds)),
    ("potential_loss_bytes", "File data that no other site holds", |site| Some(site.potential_loss?.bytes? as f64)),
    ("tombstones", "Retained records of deleted files and directories", |site| Some(site.tombstone_count? as f64)),
    ("snapshot_bytes", "File data that only snapshots keep", |site| Some(site.snapshot_bytes? as f64)),
    ("recovery_bytes", "Replaced file data that recovery windows keep", |site| Some(site.recovery_bytes? as f64)),
    ("files", "Visible files", |site| Some(site.file_count? as f64)),
    ("directories", "Visible directories", |site| Some(site.directory_count? as f64)),
];

#[rustfmt::skip]
const LINK_GAUGES: &[Definition<LinkValue>] = &[
    ("lag_metadata_seconds", "Age of the oldest write that the peer has not merged", |_, lag| lag.metadata_seconds),
    ("lag_complete_seconds", "Age of the oldest write after the newest complete recovery point of the peer", |_, lag| lag.complete_seconds),
    ("lag_data_seconds", "Age of the oldest write after the settled recovery point of the peer", |_, lag| lag.data_seconds),
    ("lag_data_bytes", "File data that the peer lacks", |_, lag| Some(lag.data_bytes? as f64)),
    ("link_throughput_bytes_per_second", "File data that the peer receives", |_, lag| Some(lag.bytes_per_second? as f64)),
    ("link_drain_seconds", "The time that the file data that the peer lacks needs at that rate", |_, lag| lag.drain_seconds),
    ("link_silent", "1 if no message arrives directly from the peer", |site, lag| get_peer_flag(&site.silent_sites, lag)),
    ("cleanup_blocked", "1 if garbage collection waits for the peer", |site, lag| get_peer_flag(&site.blocking_sites, lag)),
    ("peer_awaited", "1 if the restarted site sends no write until the peer answers",
        |site, lag| get_peer_flag(&site.awaited_sites, lag)),
    ("peer_restored", "1 if the peer is refused as restored from a backup",
        |site, lag| get_peer_flag(&site.restored_sites, lag)),
];

#[rustfmt::skip]
const NODE_GAUGES: &[Definition<NodeValue>] = &[
    ("node_uptime_seconds", "Time since the node started", |_, status| Some(status.uptime.as_secs_f64())),
    ("node_catching_up", "1 while the node copies its shards, or lags behind a leader",
        |node, _| Some((node.state == NodeState::CatchingUp).into())),
    ("node_slow", "1 if the node's packets are late", |node, _| Some(node.is_slow.into())),
    ("node_replicas", "Shards with a replica on the node", |node, _| Some(node.replica_count as f64)),
    ("node_leaders", "Shards that the node leads",
        |_, status| Some(status.consensus.groups.iter().filter(|group| group.is_leading).count() as f64)),
    ("disk_size_bytes", "Size of the data directory's file system", |node, _| Some(node.disk?.total_bytes as f64)),
    ("disk_available_bytes", "Free space in that file system", |node, _| Some(node.disk?.available_bytes as f64)),
    ("disk_full", "1 if the node refuses metadata or file data for lack of space",
        |node, status| Some((status.consensus.is_disk_full || node.data.is_some_and(|data| data.is_full)).into())),
    ("disk_failing", "1 if calls to a disk of the node fail or are blocked",
        |_, status| Some((!status.disk_health.failures.is_empty()).into())),
    ("disk_stall_seconds", "Age of the oldest disk call in progress",
        |_, status| Some(status.disk_health.stall_milliseconds as f64 / 1e3)),
    ("log_bytes", "Log that a restart would read", |_, status| Some(status.consensus.log_bytes as f64)),
    ("certificate_expiry_timestamp_seconds", "Expiry of the node's certificate",
        |node, _| Some(node.certificate_expires_at? as f64)),
];

#[rustfmt::skip]
const NODE_COUNTERS: &[Definition<NodeValue>] = &[
    ("log_syncs", "Synchronous writes of the log", |_, status| Some(status.consensus.sync_count as f64)),
    ("disk_errors", "Failed disk calls, except for lack of space", |_, status| Some(status.disk_health.error_count as f64)),
    ("checkpoints", "Checkpoints of the metadata", |_, status| Some(status.consensus.checkpoint_count as f64)),
];

const DATA_GAUGES: &[Definition<DataValue>] = &[
    ("data_stored_bytes", "File data that the node retains", |data| data.stored_bytes),
    ("data_reclaimable_bytes", "File data that is freed, but not yet compacted", |data| data.reclaimable_bytes),
    ("data_balanced", "1 if each chunk of the node has all its replicas", |data| data.is_balanced.into()),
];

const DATA_COUNTERS: &[Definition<DataValue>] = &[
    ("data_written_bytes", "File data written to the disk", |data| data.counters.written_bytes),
    ("data_read_bytes", "File data read for clients and peers", |data| data.counters.read_bytes),
    ("corrupt_chunks", "Corrupt replicas that the scrub has found", |data| data.counters.corrupt_chunk_count),
    ("repaired_chunks", "Corrupt or missing replicas that were replaced", |data| data.counters.repaired_chunk_count),
];

fn get_peer_flag(names: &Option<Vec<String>>, lag: &LagReport) -> Option<f64> {
    Some(names.as_ref()?.contains(&lag.to).into())
}

type UsageGauge = (&'static str, &'static str, fn(&UsageReport) -> Option<u64>);

/// Each is exported with the prefix `fileset_`, and with `fileset_user_`.
const USAGE_GAUGES: [UsageGauge; 4] = [
    ("bytes", "The sum of the file sizes", |usage| Some(usage.bytes)),
    ("files", "Inodes other than directories", |usage| Some(usage.file_count)),
    ("quota_bytes", "The limit of the sum of the file sizes", |usage| usage.quota_bytes),
    ("quota_files", "The limit of the number of files", |usage| usage.quota_files),
];

#[derive(Debug)]
pub(crate) struct Metrics {
    pub report: Arc<ClusterReport>,
    /// By site name.
    pub conflicts: BTreeMap<String, Arc<ConflictSummary>>,
    /// By site name.
    pub filesets: BTreeMap<String, Arc<Vec<FilesetReport>>>,
}

impl Metrics {
    pub fn encode_text(self) -> String {
        let (mut registry, mut output) = (Registry::with_prefix("pandofs"), String::new());
        registry.register_collector(Box::new(self));
        text::encode(&mut output, &registry).expect("writing to a string cannot fail");
        output
    }

    fn list_answering_nodes(&self) -> impl Iterator<Item = ([(&str, &str); 2], &NodeReport, &NodeStatus)> {
        self.report.list_nodes().filter_map(|(site, node)| Some((get_labels(site, node), node, node.status.as_ref()?)))
    }

    fn encode_sites(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let sites = &self.report.sites;
        for &(name, help, get_value) in SITE_GAUGES {
            let series = sites.iter().map(|site| ([("site", site.name.as_str())], get_value(site)));
            encode_family(encoder, Gauge, name, help, series)?;
        }
        for &(name, help, get_value) in LINK_GAUGES {
            let links = sites.iter().flat_map(|site| site.lag.iter().map(move |lag| (site, lag)));
            let series = links.map(|(site, lag)| ([("site", &*site.name), ("peer", &*lag.to)], get_value(site, lag)));
            encode_family(encoder, Gauge, name, help, series)?;
        }
        let series = self.conflicts.iter().flat_map(|(site, summary)| {
            summary.counts.iter().map(move |(kind, count)| ([("site", &**site), ("kind", *kind)], Some(*count as f64)))
        });
        encode_family(encoder, Gauge, "conflicts", "Unresolved conflicts", series)?;
        self.encode_filesets(encoder)
    }

    fn encode_filesets(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let (mut totals, mut users) = (Vec::new(), Vec::new());
        for (site, reports) in &self.filesets {
            for FilesetReport { path, usage, users: user_reports, .. } in reports.iter() {
                let labels = [("site", site.as_str()), ("fileset", path.as_deref().unwrap_or_default())];
                totals.push((labels, usage));
                users.extend(user_reports.iter().map(|user| (labels, user.uid.to_string(), &user.usage)));
            }
        }
        for (name, help, get_value) in USAGE_GAUGES {
            let get_sample = |usage| get_value(usage).map(|value| value as f64);
            let series = totals.iter().map(|&(labels, usage)| (labels, get_sample(usage)));
            encode_family(encoder, Gauge, &format!("fileset_{name}"), help, series)?;
            let series = users
                .iter()
                .map(|([site, path], uid, usage)| ([*site, *path, ("uid", uid.as_str())], get_sample(usage)));
            encode_family(encoder, Gauge, &format!("fileset_user_{name}"), help, series)?;
        }
        Ok(())
    }

    fn encode_nodes(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let series =
            self.report.list_nodes().map(|(site, node)| (get_labels(site, node), Some(node.is_running().into())));
        encode_family(encoder, Gauge, "node_up", "1 if the node answers and no disk error has stopped it", series)?;
        let series = self
            .list_answering_nodes()
            .map(|([site, node], _, status)| ([site, node, ("version", &*status.program_version)], Some(1.0)));
        encode_family(encoder, Gauge, "node_version", "Always 1; the label has the version of the program", series)?;
        for (metric_type, definitions) in [(Gauge, NODE_GAUGES), (Counter, NODE_COUNTERS)] {
            for &(name, help, get_value) in definitions {
                let series =
                    self.list_answering_nodes().map(|(labels, node, status)| (labels, get_value(node, status)));
                encode_family(encoder, metric_type, name, help, series)?;
            }
        }
        for (metric_type, definitions) in [(Gauge, DATA_GAUGES), (Counter, DATA_COUNTERS)] {
            for &(name, help, get_value) in definitions {
                let nodes = self.list_answering_nodes();
                let series = nodes.map(|(labels, node, _)| (labels, node.data.map(|data| get_value(&data) as f64)));
                encode_family(encoder, metric_type, name, help, series)?;
            }
        }
        Ok(())
    }

    /// Omits the histograms without calls: only leaders serve calls, and most nodes of a large site lead no shard.
    fn encode_latencies(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let help = "Time from the arrival of a client's metadata call to its reply";
        let mut family = encoder.encode_descriptor("call_duration_seconds", help, None, MetricType::Histogram)?;
        for ([site, node], _, NodeStatus { latencies, .. }) in self.list_answering_nodes() {
            for (kind, histogram) in [("read", latencies.reads), ("mutation", latencies.mutations)] {
                let bounds = LatencyHistogram::list_bounds().map(|bound| bound.as_secs_f64()).chain([f64::MAX]);
                let buckets = Vec::from_iter(bounds.zip(histogram.bucket_counts));
                let (seconds, count) =
                    (histogram.total_microseconds as f64 / 1e6, histogram.bucket_counts.iter().sum());
                if count > 0 {
                    let labels = [site, node, ("kind", kind)];
                    family.encode_family(&labels)?.encode_histogram::<NoLabelSet>(seconds, count, &buckets, None)?;
                }
            }
        }
        Ok(())
    }
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let cluster_gauges = [
            ("verdict", "0 if healthy, 1 if degraded, 2 if unavailable", f64::from(self.report.verdict as u8)),
            ("report_timestamp_seconds", "When the monitor collected these values", self.report.collected_at),
        ];
        for (name, help, value) in cluster_gauges {
            encoder.encode_descriptor(name, help, None, Gauge)?.encode_gauge(&value)?;
        }
        self.encode_sites(&mut encoder)?;
        self.encode_nodes(&mut encoder)?;
        self.encode_latencies(&mut encoder)
    }
}

fn get_labels<'a>(site: &'a SiteReport, node: &'a NodeReport) -> [(&'a str, &'a str); 2] {
    [("site", &site.name), ("node", &node.name)]
}

fn encode_family<'a, const LABEL_COUNT: usize>(
    encoder: &mut DescriptorEncoder,
    metric_type: MetricType,
    name: &str,
    help: &str,
    series: impl Iterator<Item = ([(&'a str, &'a str); LABEL_COUNT], Option<f64>)>,
) -> fmt::Result {
    let mut family = encoder.encode_descriptor(name, help, None, metric_type)?;
    for (labels, value) in series {
        match (value, metric_type) {
            (None, _) => {}
            (Some(value), Counter) => {
                family.encode_family(&labels)?.encode_counter::<NoLabelSet, _, f64>(&value, None)?
            }
            (Some(value), _) => family.encode_family(&labels)?.encode_gauge(&value)?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::testing::{create_sites, stop_site};

    fn encode_sites(sites: Vec<SiteReport>) -> String {
        let report = Arc::new(ClusterReport::new(0.0, sites, Vec::new(), Vec::new()));
        let conflicts = [("austin".into(), Arc::new(ConflictSummary::new(Vec::new())))].into();
        Metrics { report, conflicts, filesets: BTreeMap::new() }.encode_text()
    }

    #[test]
    fn unknown_values_are_absent_and_labels_are_escaped() {
        let mut sites = create_sites(2, 3);
        stop_site(&mut sites[1]);
        let status = sites[0].nodes[0].status.as_mut().unwrap();
        status.program_version = "\"} 1\nforged{\\".into();
        status.latencies.reads.record_latency(Duration::from_micros(1500));
        let text = encode_sites(sites);
        for expected in [
            "pandofs_verdict 2.0",
            r#"pandofs_lag_data_seconds{site="austin",peer="munich"} 0.25"#,
            r#"pandofs_node_up{site="munich",node="munich-2"} 0.0"#,
            r#"pandofs_node_version{site="austin",node="austin-0",version="\"} 1\nforged{\\"} 1.0"#,
            r#"pandofs_call_duration_seconds_bucket{le="0.001",site="austin",node="austin-0",kind="read"} 0"#,
            r#"pandofs_call_duration_seconds_bucket{le="0.002",site="austin",node="austin-0",kind="read"} 1"#,
        ] {
            assert!(text.lines().any(|line| line == expected), "{expected} is not in\n{text}");
        }
        assert!(!text.contains(r#"pandofs_lag_data_seconds{site="munich""#), "{text}");
    }

    #[test]
    fn the_alert_rules_and_the_manual_name_only_existing_metrics() {
        let text = encode_sites(create_sites(2, 3));
        let sources = [include_str!("../pandofs-alerts.yml"), include_str!("../../../docs/monitoring.md")];
        let is_separator = |character: char| !character.is_ascii_alphanumeric() && character != '_';
        for name in
            sources.iter().flat_map(|source| source.split(is_separator)).filter(|word| word.starts_with("pandofs_"))
        {
            let family = name.trim_end_matches("_total").trim_end_matches("_bucket").trim_end_matches("_count");
            assert!(text.contains(&format!("# TYPE {family} ")), "{name} is not exported");
        }
    }
}
