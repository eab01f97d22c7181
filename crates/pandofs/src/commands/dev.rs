//! `pandofs dev`.

use std::env::current_exe;
use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand, ValueEnum, value_parser};
use pandofs_dev::{
    ClusterSummary, DevCluster, NodeAction, SITE_NAMES, SettingsRequest, SiteSummary, UsageError, run_emulator,
    start_cluster,
};
use pandofs_transport::REPLICA_COUNT;

use crate::output::{escape_path, format_table, print_line};

const MAX_LOSS_PERCENT: f64 = 50.0;

/// Run a whole cluster on this machine, and inject faults into it
#[derive(Subcommand)]
#[command(after_help = "\
Examples:
  pandofs dev up /tmp/demo
  pandofs dev partition /tmp/demo sydney
  pandofs dev down /tmp/demo")]
pub enum DevCommand {
    Up(UpCommand),
    /// Stop all processes and unmount; the data is kept
    #[command(after_help = "Example:\n  pandofs dev down /tmp/demo")]
    Down {
        #[arg(value_name = "DIR")]
        directory: PathBuf,
    },
    /// Cut groups of sites off from each other, replacing the previous partition
    #[command(after_help = "\
Examples:
  pandofs dev partition /tmp/demo austin,munich bengaluru,hsinchu,sydney
  pandofs dev partition /tmp/demo sydney")]
    Partition {
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// Site names joined by commas; the sites that are in no group form one more group
        #[arg(value_name = "GROUP", required = true)]
        groups: Vec<String>,
    },
    /// Cut the link between two sites, until `heal`
    #[command(after_help = "Example:\n  pandofs dev cut /tmp/demo austin munich")]
    Cut {
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        #[arg(value_name = "SITE")]
        first_site: String,
        #[arg(value_name = "OTHER_SITE")]
        second_site: String,
    },
    /// End the partition and all cuts
    #[command(after_help = "Example:\n  pandofs dev heal /tmp/demo")]
    Heal {
        #[arg(value_name = "DIR")]
        directory: PathBuf,
    },
    /// Kill, start, pause, resume, wipe or add one node
    #[command(after_help = "\
Examples:
  pandofs dev node kill /tmp/demo austin-1
  pandofs dev node start /tmp/demo austin-1
  pandofs dev node add /tmp/demo austin")]
    Node {
        action: Action,
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// A node name, such as austin-0; for `add`, a site name
        node: String,
    },
    /// Change the set of sites
    #[command(subcommand)]
    Site(DevSiteCommand),
    /// Run the WAN emulator; `dev up` starts it
    #[command(hide = true)]
    Wan {
        directory: PathBuf,
    },
}

#[derive(Subcommand)]
#[command(after_help = "Example:\n  pandofs dev site add /tmp/demo haifa")]
pub enum DevSiteCommand {
    /// Restart the cluster with a further site, which is imported from the first site that is not retired
    #[command(after_help = "Example:\n  pandofs dev site add /tmp/demo haifa")]
    Add {
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// A name that no site has had, of a-z and 0-9
        name: String,
    },
}

/// Create or resume a cluster, and return once its mounts work
///
/// An option that is omitted keeps the value that the cluster last ran with. --sites, --nodes, --shards and --loops
/// are fixed at creation; the others can change while the cluster is down.
#[derive(Args)]
#[command(after_help = "\
Examples:
  pandofs dev up /tmp/demo
  pandofs dev up /tmp/small --sites 2 --wan none
  pandofs dev up /tmp/lossy --loss 1 --wan-mbit 100")]
pub struct UpCommand {
    /// The directory for data, logs, mount points and cluster.json
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Run the first N of austin, munich, bengaluru, hsinchu and sydney [default: 5]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=SITE_NAMES.len() as i64))]
    sites: Option<u16>,
    /// Nodes per site [default: 3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(REPLICA_COUNT as i64..=1024))]
    nodes: Option<u16>,
    /// Racks per site, to which the nodes are assigned in turn [default: none]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(REPLICA_COUNT as i64..=1024))]
    racks: Option<u16>,
    /// Data shards per site [default: 12]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=4096))]
    shards: Option<u16>,
    /// Metadata event loops per node, at most one more than --shards [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(1..))]
    loops: Option<u8>,
    /// Mounts per site [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(0..=100))]
    mounts: Option<u16>,
    /// Options for each mount, as in fstab, such as hard or timeout=600; `defaults` clears them
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    mount_options: Option<Vec<String>>,
    /// The delay between sites [default: default]
    #[arg(long)]
    wan: Option<WanDelay>,
    /// The round-trip time between every two sites; 0 selects the default times [default: 0]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(0..=1000))]
    wan_rtt_ms: Option<u32>,
    /// Packet loss between sites, in each direction [default: 0]
    #[arg(long, value_name = "PERCENT", value_parser = parse_loss_percent)]
    loss: Option<f64>,
    /// Mbit/s between each pair of sites, in each direction; 0 is unlimited [default: 0]
    #[arg(long, value_name = "N")]
    wan_mbit: Option<u32>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum WanDelay {
    /// Round trips of 80 to 250 ms
    Default,
    /// No delay
    None,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Action {
    /// Send SIGKILL
    Kill,
    /// Start a stopped node
    Start,
    /// Send SIGSTOP
    Pause,
    /// Send SIGCONT
    Resume,
    /// Empty the data directory of a stopped node
    Wipe,
    /// Add a node to a site, and start it
    Add,
}

impl DevCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Up(command) => command.run(),
            Self::Down { directory } => DevCluster::open(&directory)?.stop(),
            Self::Partition { directory, groups } => {
                let groups: Vec<Vec<_>> =
                    groups.iter().map(|group| group.split(',').map(str::trim).collect()).collect();
                DevCluster::open(&directory)?.partition_sites(&groups)
            }
            Self::Cut { directory, first_site, second_site } => {
                DevCluster::open(&directory)?.cut_link(&first_site, &second_site)
            }
            Self::Heal { directory } => DevCluster::open(&directory)?.heal_network(),
            Self::Node { action, directory, node } => {
                let executable = current_exe()?;
                let action = match action {
                    Action::Kill => NodeAction::Kill,
                    Action::Start => NodeAction::Start(&executable),
                    Action::Pause => NodeAction::Pause,
                    Action::Resume => NodeAction::Resume,
                    Action::Wipe => NodeAction::Wipe,
                    Action::Add => return print_line(DevCluster::open(&directory)?.add_node(&node, &executable)?),
                };
                DevCluster::open(&directory)?.control_node(&node, action)
            }
            Self::Site(DevSiteCommand::Add { directory, name }) => {
                print_summary(DevCluster::open(&directory)?.add_site(&name, &current_exe()?)?)
            }
            Self::Wan { directory } => run_emulator(&directory),
        }
    }
}

impl UpCommand {
    fn run(self) -> Result<()> {
        let request = SettingsRequest {
            site_count: self.sites,
            node_count: self.nodes,
            rack_count: self.racks,
            mount_count: self.mounts,
            mount_arguments: self.mount_options.as_deref().map(translate_mount_options).transpose()?,
            data_shard_count: self.shards,
            event_loop_count: self.loops,
            has_delay: self.wan.map(|delay| delay == WanDelay::Default),
            loss_percent: self.loss,
            round_trip_milliseconds: self.wan_rtt_ms,
            megabits_per_second: self.wan_mbit,
        };
        print_summary(start_cluster(&self.directory, &current_exe()?, &request)?)
    }
}

fn translate_mount_options(options: &[String]) -> Result<Vec<String>, UsageError> {
    let translate = |option: &str| match option.split_once('=') {
        Some((name @ ("cluster" | "log_file"), _)) => Err(format!("a local cluster sets the option {name} itself")),
        _ => crate::mount_helper::translate_option(option, false),
    };
    let options = options.iter().map(|option| option.trim()).filter(|option| !option.is_empty());
    let arguments: Result<_, _> = options.filter_map(|option| translate(option).transpose()).collect();
    arguments.map_err(|cause| UsageError(format!("--mount-options: {cause}")))
}

fn print_summary(summary: ClusterSummary) -> Result<()> {
    print_line(format_table(["SITE", "NODES", "MOUNTS"], summary.sites.into_iter().map(format_site)))
}

fn format_site(SiteSummary { name, mounts, nodes }: SiteSummary) -> [String; 3] {
    let mounts: Vec<_> = mounts.iter().map(|mount| escape_path(mount.as_os_str().as_encoded_bytes())).collect();
    [name, nodes.len().to_string(), if mounts.is_empty() { "none".into() } else { mounts.join(" ") }]
}

fn parse_loss_percent(text: &str) -> Result<f64, String> {
    let percent = text.trim_end_matches('%').parse().ok().filter(|percent| (0.0..=MAX_LOSS_PERCENT).contains(percent));
    percent.ok_or_else(|| format!("expected a percentage from 0 to {MAX_LOSS_PERCENT}"))
}
