//! `pandofs snapshot`.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use indicatif::HumanBytes;
use pandofs_dev::UsageError;
use pandofs_namespace::release_recovery_window;
use pandofs_runtime_host::{Identity, run_with_router};
use serde_json::json;

use super::user_snapshots::UserSnapshotCommand;
use crate::arguments::{ClusterArgument, parse_seconds};
use crate::output::{print_json, print_line};

/// Take, list and delete snapshots, and restore files from them
#[derive(Subcommand)]
#[command(after_help = "Example:\n  pandofs snapshot create before-cleanup\n  cp .snapshot/before-cleanup/top.v .")]
pub enum SnapshotCommand {
    #[command(flatten)]
    User(UserSnapshotCommand),
    Release(ReleaseCommand),
}

/// Free the replaced and deleted data that a site keeps in case another site is lost
///
/// Use this if a site is too full to catch up with the origin. If the origin is lost before the site has caught up, the files whose
/// new data has not arrived have no earlier content at that site.
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs snapshot release --cluster /etc/pandofs --site munich --origin austin")]
pub struct ReleaseCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The site that needs the space
    #[arg(long, value_name = "SITE")]
    site: String,
    /// The site that has replaced or deleted the data. It can be retired
    #[arg(long, value_name = "SITE")]
    origin: String,
    /// Exit with status 1 if the site does not confirm the release within this time
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_seconds)]
    timeout: Duration,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

impl SnapshotCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::User(command) => command.run(),
            Self::Release(command) => command.run(),
        }
    }
}

impl ReleaseCommand {
    fn run(self) -> Result<()> {
        let (cluster, name) = (self.cluster.load()?, &self.site);
        let (site, origin) = (cluster.find_site(name)?, cluster.find_site(&self.origin)?);
        if site == origin {
            return Err(UsageError(format!("--site and --origin are both {name}; they must differ")).into());
        }
        let release_window = async |router| release_recovery_window(&router, site, origin, self.timeout).await;
        let result = run_with_router(&cluster, Identity::Administrator, release_window)?;
        let freed_bytes = result.with_context(|| format!("cannot release the data of {} at {name}", self.origin))?;
        match self.json {
            true => print_json(&json!({ "freed_bytes": freed_bytes })),
            false => print_line(format!("{name} frees up to {} in its next collections.", HumanBytes(freed_bytes))),
        }
    }
}
