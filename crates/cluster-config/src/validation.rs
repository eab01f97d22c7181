//! Parsing and validation of the cluster file, with errors that name the line.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::RangeInclusive;

use pandofs_transport::{MAX_NODE_COUNT, REPLICA_COUNT};
use serde::Deserialize;
use toml::de::{DeTable, DeValue};

use crate::{ClusterConfig, FORMAT_VERSION, NodeConfig, SiteConfig};

/// An inode number has 10 origin bits.
const SITE_COUNTS: RangeInclusive<usize> = 1..=1024;
const NODE_COUNTS: RangeInclusive<usize> = REPLICA_COUNT..=MAX_NODE_COUNT;
/// An inode number has 12 slot bits.
const DATA_SHARD_COUNTS: RangeInclusive<usize> = 1..=4096;
const MEMORY_SIZES_MIB: RangeInclusive<usize> = 1..=1 << 20;
const DEAD_NODE_SECONDS: RangeInclusive<usize> = 1..=1 << 30;
const SITE_NAME_LENGTHS: RangeInclusive<usize> = 1..=32;
const NODE_NAME_LENGTHS: RangeInclusive<usize> = 1..=64;
const QUOTED_CHARACTER_COUNT: usize = 120;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {message}")]
pub struct ConfigError {
    pub line: usize,
    pub message: String,
}

impl ConfigError {
    fn new(text: &str, offset: usize, message: String) -> Self {
        Self { line: 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count(), message }
    }

    /// Quotes the line with escapes, which shows invisible characters such as a no-break space.
    fn from_toml(text: &str, error: &toml::de::Error) -> Self {
        let span = error.span().unwrap_or_default();
        let mut located = Self::new(text, span.start, error.message().into());
        if let Some(line) = text.lines().nth(located.line - 1).filter(|_| span.end > 0) {
            located.message += &format!(", in {:?}", String::from_iter(line.chars().take(QUOTED_CHARACTER_COUNT)));
        }
        located
    }
}

/// An invalid value, and the dotted path of keys and array indexes that leads to it.
struct Violation {
    path: String,
    message: String,
}

#[derive(Deserialize)]
struct VersionHeader {
    format_version: u32,
}

impl ClusterConfig {
    /// Parses and validates the text of a cluster file.
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let convert_error = |error| ConfigError::from_toml(text, &error);
        let locate =
            |Violation { path, message }| ConfigError::new(text, find_offset(text, &path).unwrap_or(0), message);
        // A newer format may have unknown keys, so its version is checked before them.
        let VersionHeader { format_version } = toml::from_str(text).map_err(convert_error)?;
        check_value(format_version == FORMAT_VERSION, "format_version", || {
            format!("format_version is {format_version}, but this program reads only version {FORMAT_VERSION}")
        })
        .map_err(locate)?;
        let config = toml::from_str(text).map_err(convert_error)?;
        Validator::default().check_cluster(&config).map_err(locate)?;
        Ok(config)
    }
}

impl SiteConfig {
    /// Parses a file that holds the keys of one site. [`ClusterConfig::parse`] validates them.
    pub(crate) fn parse(text: &str) -> Result<Self, ConfigError> {
        toml::from_str(text).map_err(|error| ConfigError::from_toml(text, &error))
    }
}

fn find_offset(text: &str, path: &str) -> Option<usize> {
    let root = DeValue::Table(DeTable::parse(text).ok()?.into_inner());
    let (mut value, mut offset) = (&root, 0);
    for segment in path.split('.') {
        let child = segment.parse::<usize>().map_or_else(|_| value.get(segment), |index| value.get(index))?;
        (value, offset) = (child.get_ref(), child.span().start);
    }
    Some(offset)
}

fn check_value(is_valid: bool, path: &str, format_message: impl FnOnce() -> String) -> Result<(), Violation> {
    if is_valid { Ok(()) } else { Err(Violation { path: path.into(), message: format_message() }) }
}

fn check_range(path: &str, subject: &str, value: usize, range: RangeInclusive<usize>) -> Result<(), Violation> {
    check_value(range.contains(&value), path, || {
        format!("{subject} is {value}; expected {} to {}", range.start(), range.end())
    })
}

fn check_address(path: &str, address: &str) -> Result<(), Violation> {
    let is_host_name = |host: &str| {
        !host.is_empty() && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
    };
    let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
        port.parse::<u16>().is_ok_and(|port| port != 0) && (is_host_name(host) || address.parse::<SocketAddr>().is_ok())
    });
    check_value(is_valid, path, || format!("address {address:?} is not HOST:PORT with a port from 1 to 65535"))?;
    let is_wildcard = address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified());
    check_value(!is_wildcard, path, || format!("address {address:?} is a wildcard; other machines must connect to it"))
}

/// The name of a node or of the holder of a certificate, which becomes part of file names.
pub(crate) fn is_valid_machine_name(name: &str) -> bool {
    NODE_NAME_LENGTHS.contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
        && !name.starts_with(['.', '-'])
}

fn check_racks(config: &ClusterConfig, site_index: usize, site: &SiteConfig) -> Result<(), Violation> {
    let founding =
        site.nodes.iter().enumerate().map(|(index, node)| (format!("sites.{site_index}.nodes.{index}"), node));
    let added = config.added_nodes.get(&site.name).into_iter().flatten().enumerate();
    let nodes = founding.chain(added.map(|(index, node)| (format!("added_nodes.{}.{index}", site.name), node)));
    let racks = BTreeSet::from_iter(nodes.clone().filter_map(|(_, node)| node.get_rack()));
    if racks.is_empty() {
        return Ok(());
    }
    for (path, NodeConfig { name, rack, .. }) in nodes {
        check_value(rack.is_some(), &format!("{path}.name"), || {
            format!("node {name:?} has no rack, although other nodes of site {:?} have one", site.name)
        })?;
        let rack = rack.as_deref().unwrap_or_default();
        check_value(is_valid_machine_name(rack), &format!("{path}.rack"), || {
            format!("rack {rack:?} must be 1 to 64 letters, digits, '_', and after its first character '.' and '-'")
        })?;
    }
    check_value(racks.len() >= REPLICA_COUNT, &format!("sites.{site_index}.name"), || {
        format!("the number of racks of site {:?} is {}; expected at least {REPLICA_COUNT}", site.name, racks.len())
    })
}

#[derive(Default)]
struct Validator {
    seen_values: BTreeSet<(&'static str, String)>,
}

impl Validator {
    fn check_unique(&mut self, path: &str, kind: &'static str, value: &str) -> Result<(), Violation> {
        check_value(self.seen_values.insert((kind, value.to_ascii_lowercase())), path, || {
            format!("duplicate {kind} {value:?}")
        })
    }

    fn check_cluster(&mut self, config: &ClusterConfig) -> Result<(), Violation> {
        for (path, value, range) in [
            ("data_shard_count", config.data_shard_count.into(), DATA_SHARD_COUNTS),
            ("event_loop_count", config.event_loop_count.into(), 1..=usize::from(config.data_shard_count) + 1),
            ("tuning.write_buffer_mib", config.tuning.write_buffer_mib as usize, MEMORY_SIZES_MIB),
            ("tuning.dead_node_seconds", config.tuning.dead_node_seconds as usize, DEAD_NODE_SECONDS),
            ("tuning.snapshot_mib_per_second", config.tuning.snapshot_mib_per_second as usize, MEMORY_SIZES_MIB),
        ] {
            check_range(path, path, value, range)?;
        }
        check_range("sites", "the number of sites", config.sites.len(), SITE_COUNTS)?;
        config
            .sites
            .iter()
            .enumerate()
            .try_for_each(|(index, site)| self.check_site(&format!("sites.{index}"), site))?;
        check_value(!config.sites[0].is_added, "sites.0.added", || "the first site cannot have added = true".into())?;
        for (index, (previous, site)) in (1..).zip(config.sites.iter().zip(&config.sites[1..])) {
            check_value(site.is_added || !previous.is_added, &format!("sites.{index}.name"), || {
                format!("site {:?} follows an added site, so it needs added = true", site.name)
            })?;
        }
        for (site_name, nodes) in &config.added_nodes {
            let path = &format!("added_nodes.{site_name}");
            let site = config.sites.iter().find(|site| site.name == *site_name);
            check_value(site.is_some(), path, || format!("added_nodes names {site_name:?}, which is not a site"))?;
            let node_count = site.map_or(0, |site| site.nodes.len()) + nodes.len();
            check_range(path, &format!("the number of nodes of site {site_name:?}"), node_count, NODE_COUNTS)?;
            nodes.iter().enumerate().try_for_each(|(index, node)| self.check_node(&format!("{path}.{index}"), node))?;
        }
        config.sites.iter().enumerate().try_for_each(|(index, site)| check_racks(config, index, site))
    }

    fn check_site(&mut self, path: &str, site: &SiteConfig) -> Result<(), Violation> {
        let (name, name_path) = (&site.name, &format!("{path}.name"));
        check_value(name.bytes().all(|byte| byte.is_ascii_lowercase() || byte.is_ascii_digit()), name_path, || {
            format!("site name {name:?} may contain only a-z and 0-9, because it becomes part of conflict suffixes")
        })?;
        check_range(name_path, "the length of the site name", name.len(), SITE_NAME_LENGTHS)?;
        self.check_unique(name_path, "site name", name)?;
        check_range(name_path, &format!("the number of nodes of site {name:?}"), site.nodes.len(), NODE_COUNTS)?;
        if let Some(gateway) = &site.gateway {
            check_address(&format!("{path}.gateway"), gateway)?;
        }
        let mut nodes = site.nodes.iter().enumerate();
        nodes.try_for_each(|(index, node)| self.check_node(&format!("{path}.nodes.{index}"), node))
    }

    fn check_node(&mut self, path: &str, node: &NodeConfig) -> Result<(), Violation> {
        let (name, name_path) = (&node.name, &format!("{path}.name"));
        check_range(name_path, "the length of the node name", name.len(), NODE_NAME_LENGTHS)?;
        check_value(is_valid_machine_name(name), name_path, || {
            format!(
                "node name {name:?} may contain only letters, digits, '_', and after its first character '.' and '-'"
            )
        })?;
        self.check_unique(name_path, "node name", name)?;
        let addresses = [("address", &node.address), ("data_address", &node.data_address)];
        for (_, address) in addresses.iter().filter(|_| node.reuses_addresses) {
            self.seen_values.remove(&("address", address.to_ascii_lowercase()));
        }
        for (key, address) in addresses {
            let address_path = &format!("{path}.{key}");
            check_address(address_path, address)?;
            self.check_unique(address_path, "address", address)?;
        }
        let is_empty = node.data_directory.as_ref().is_some_and(|directory| directory.as_os_str().is_empty());
        check_value(!is_empty, &format!("{path}.data_directory"), || "data_directory is empty".into())?;
        let is_empty = node.chunk_directories.iter().any(|directory| directory.as_os_str().is_empty());
        check_value(!is_empty, &format!("{path}.chunk_directories"), || "chunk_directories has an empty path".into())
    }
}
