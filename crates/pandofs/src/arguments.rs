//! Arguments that several commands share.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use pandofs_cluster_config::ClusterDirectory;

const MAX_SECONDS: f64 = 1e9;

#[derive(Args)]
pub struct ClusterArgument {
    /// The directory of connection settings and credentials, from `init`, `certificate export` or `dev up`
    #[arg(long = "cluster", value_name = "DIR", env = "PANDOFS_CLUSTER", hide_env_values = true)]
    path: PathBuf,
}

impl ClusterArgument {
    pub fn load(&self) -> Result<ClusterDirectory> {
        load_cluster(&self.path)
    }

    pub fn load_exclusive(&self) -> Result<ClusterDirectory> {
        self.load()?;
        Ok(ClusterDirectory::load_exclusive(&self.path)?)
    }
}

pub fn load_cluster(path: &Path) -> Result<ClusterDirectory> {
    ClusterDirectory::load(path).context("--cluster does not name a valid cluster directory")
}

pub fn parse_seconds(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=MAX_SECONDS).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or_else(|| format!("expected a number of seconds from 0 to {MAX_SECONDS}"))
}
