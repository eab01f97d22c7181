//! The shape and network conditions of a local cluster.

use std::time::Duration;

use pandofs_cluster_config::DEFAULT_DATA_SHARD_COUNT;
use pandofs_transport::{Layout, NodeId, Plane, SiteId, SiteLayout};
use serde::{Deserialize, Serialize};

use crate::UsageError;

pub const SITE_NAMES: [&str; 5] = ["austin", "munich", "bengaluru", "hsinchu", "sydney"];

/// The nodes that can be added to each site. Their ports are reserved in advance.
pub const MAX_ADDED_NODE_COUNT: u16 = 8;

/// Indexed in the order of [`SITE_NAMES`]. The sixth site has the location of the first, and so on.
const ROUND_TRIP_MILLISECONDS: [[u64; 5]; 5] = [
    [0, 120, 250, 160, 180],
    [120, 0, 130, 210, 250],
    [250, 130, 0, 80, 150],
    [160, 210, 80, 0, 130],
    [180, 250, 150, 130, 0],
];

/// The conditions of every link between two sites.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    pub has_delay: bool,
    /// Replaces the default round-trip times.
    #[serde(default)]
    pub round_trip_milliseconds: Option<u32>,
    /// Of the packets in each direction.
    pub loss_percent: f64,
    /// In each direction. `None` is unlimited.
    pub megabits_per_second: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// Of the founding sites.
    pub site_count: u16,
    #[serde(default)]
    pub added_site_names: Vec<String>,
    /// Per site, as is `mount_count`.
    pub node_count: u16,
    pub mount_count: u16,
    /// Further arguments of `pandofs mount`.
    #[serde(default)]
    pub mount_arguments: Vec<String>,
    #[serde(default)]
    pub rack_count: Option<u16>,
    pub data_shard_count: u16,
    #[serde(default = "Layout::get_default_loop_count")]
    pub event_loop_count: u8,
    pub conditions: Conditions,
}

/// The options of `dev up`. `None` selects the stored value, or the default for a new cluster.
#[derive(Clone, Debug, Default)]
pub struct SettingsRequest {
    pub site_count: Option<u16>,
    pub node_count: Option<u16>,
    pub mount_count: Option<u16>,
    pub mount_arguments: Option<Vec<String>>,
    pub rack_count: Option<u16>,
    pub data_shard_count: Option<u16>,
    pub event_loop_count: Option<u8>,
    pub has_delay: Option<bool>,
    /// 0 selects the default times.
    pub round_trip_milliseconds: Option<u32>,
    pub loss_percent: Option<f64>,
    /// 0 is unlimited.
    pub megabits_per_second: Option<u32>,
}

impl Conditions {
    pub fn get_round_trip_time(&self, source: SiteId, destination: SiteId) -> Duration {
        let [row, column] = [source, destination].map(|site| site.to_index() % SITE_NAMES.len());
        let milliseconds = self.round_trip_milliseconds.map_or(ROUND_TRIP_MILLISECONDS[row][column], u64::from);
        Duration::from_millis(if self.has_delay { milliseconds } else { 0 })
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            site_count: SITE_NAMES.len() as u16,
            added_site_names: Vec::new(),
            node_count: 3,
            mount_count: 1,
            mount_arguments: Vec::new(),
            rack_count: None,
            data_shard_count: DEFAULT_DATA_SHARD_COUNT,
            event_loop_count: Layout::get_default_loop_count(),
            conditions: Conditions {
                has_delay: true,
                round_trip_milliseconds: None,
                loss_percent: 0.0,
                megabits_per_second: None,
            },
        }
    }
}

impl Settings {
    pub fn to_layout(&self) -> Layout {
        let founding_names = &SITE_NAMES[..self.site_count.into()];
        let mut layout = Layout::create_uniform(founding_names, self.node_count, self.data_shard_count);
        layout.event_loop_count = self.event_loop_count;
        let create_site = |name| SiteLayout { is_added: true, ..SiteLayout::create_uniform(name, self.node_count) };
        layout.sites.extend(self.added_site_names.iter().map(String::as_str).map(create_site));
        layout
    }

    pub fn get_site_name(&self, site: SiteId) -> &str {
        match site.0.checked_sub(self.site_count) {
            Some(index) => &self.added_site_names[usize::from(index)],
            None => SITE_NAMES[site.to_index()],
        }
    }

    pub fn format_node_name(&self, node: NodeId) -> String {
        format!("{}-{}", self.get_site_name(node.site), node.index)
    }

    pub fn format_rack_name(&self, node: NodeId) -> Option<String> {
        self.rack_count.map(|rack_count| format!("rack-{}", node.index % rack_count))
    }

    /// Of the founding and the added sites.
    pub fn get_total_site_count(&self) -> usize {
        usize::from(self.site_count) + self.added_site_names.len()
    }

    /// The list of ports holds the gateway of each site, then the two planes of each present or future node.
    pub fn get_port_count(&self) -> usize {
        self.get_total_site_count() * (1 + 2 * usize::from(self.node_count + MAX_ADDED_NODE_COUNT))
    }

    /// The index in the list of ports, or `None` if there can be no such node.
    pub fn find_port_index(&self, node: NodeId, plane: Plane) -> Option<usize> {
        let max_node_count = self.node_count + MAX_ADDED_NODE_COUNT;
        let node_number = node.site.to_index() * usize::from(max_node_count) + usize::from(node.index);
        let index = self.get_total_site_count() + 2 * node_number + usize::from(plane == Plane::Data);
        (node.site.to_index() < self.get_total_site_count() && node.index < max_node_count).then_some(index)
    }
}

impl SettingsRequest {
    pub(crate) fn apply_to(&self, base: &Settings) -> Settings {
        let to_option = |value| (value > 0).then_some(value);
        Settings {
            site_count: self.site_count.unwrap_or(base.site_count),
            added_site_names: base.added_site_names.clone(),
            node_count: self.node_count.unwrap_or(base.node_count),
            mount_count: self.mount_count.unwrap_or(base.mount_count),
            mount_arguments: self.mount_arguments.clone().unwrap_or_else(|| base.mount_arguments.clone()),
            rack_count: self.rack_count.or(base.rack_count),
            data_shard_count: self.data_shard_count.unwrap_or(base.data_shard_count),
            event_loop_count: self.event_loop_count.unwrap_or(base.event_loop_count),
            conditions: Conditions {
                has_delay: self.has_delay.unwrap_or(base.conditions.has_delay),
                round_trip_milliseconds: self
                    .round_trip_milliseconds
                    .map_or(base.conditions.round_trip_milliseconds, to_option),
                loss_percent: self.loss_percent.unwrap_or(base.conditions.loss_percent),
                megabits_per_second: self.megabits_per_second.map_or(base.conditions.megabits_per_second, to_option),
            },
        }
    }

    /// The shape of a cluster is fixed at its creation. Its mounts, racks and conditions can change while it is down.
    pub(crate) fn apply_to_stored(&self, stored: &Settings, is_running: bool) -> Result<Settings, UsageError> {
        let settings = self.apply_to(stored);
        check_unchanged("--sites", settings.site_count, stored.site_count)?;
        check_unchanged("--nodes", settings.node_count, stored.node_count)?;
        check_unchanged("--shards", settings.data_shard_count, stored.data_shard_count)?;
        check_unchanged("--loops", settings.event_loop_count.into(), stored.event_loop_count.into())?;
        if is_running && settings != *stored {
            let message = "the cluster is running with other values of --mounts, --mount-options, --racks, --wan, --loss \
                           or --wan-mbit; run `pandofs dev down` before changing them";
            return Err(UsageError(message.into()));
        }
        Ok(settings)
    }
}

fn check_unchanged(option: &str, requested: u16, stored: u16) -> Result<(), UsageError> {
    if requested == stored {
        return Ok(());
    }
    Err(UsageError(format!(
        "{option} {requested} contradicts the existing cluster, which has {option} {stored}; \
         omit the option or use another directory"
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trip_times_are_symmetric() {
        let settings = Settings::default();
        let sites = settings.to_layout().list_sites();
        for (first, second) in sites.clone().flat_map(|first| sites.clone().map(move |second| (first, second))) {
            let time = settings.conditions.get_round_trip_time(first, second);
            assert_eq!(time, settings.conditions.get_round_trip_time(second, first));
            assert_eq!(time.is_zero(), first == second);
        }
    }

    #[test]
    fn only_mounts_and_conditions_change_and_only_while_the_cluster_is_down() {
        let stored = Settings { node_count: 8, ..Settings::default() };
        assert_eq!(SettingsRequest::default().apply_to_stored(&stored, true).unwrap(), stored);

        let request = SettingsRequest { node_count: Some(3), ..SettingsRequest::default() };
        assert!(request.apply_to_stored(&stored, false).unwrap_err().0.starts_with("--nodes 3 contradicts"));

        let request = SettingsRequest { mount_count: Some(2), ..SettingsRequest::default() };
        assert!(request.apply_to_stored(&stored, true).is_err());
        assert_eq!(request.apply_to_stored(&stored, false).unwrap(), Settings { mount_count: 2, ..stored });
    }
}
