//! `pandofs monitor`.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, value_parser};
use pandofs_dev::UsageError;
use pandofs_monitor::{Access, run_monitor};
use pandofs_runtime_host::{Identity, run_with_router};

use crate::arguments::ClusterArgument;

/// Serve Prometheus metrics and a read-only web page for the whole cluster, until it is killed
///
/// The page is at / and the metrics are at /metrics. The page shows the paths of conflicts, whatever their permissions.
#[derive(Args)]
#[command(after_help = "\
Examples:
  pandofs monitor --cluster /etc/pandofs
  pandofs monitor --cluster /etc/pandofs --listen 10.1.0.5:7180 --password-file /etc/pandofs/monitor-password")]
pub struct MonitorCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Any address but loopback needs --password-file. Port 0 selects a free port, which is logged
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7180")]
    listen: SocketAddr,
    /// Require the password in this file, by HTTP Basic authentication with any user name
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// The pause between two reports
    #[arg(long, value_name = "SECONDS", default_value = "2", value_parser = value_parser!(u64).range(1..=60))]
    interval: u64,
}

impl MonitorCommand {
    pub fn run(self) -> Result<()> {
        let read_password = |path| {
            fs::read_to_string(path)
                .map_err(|error| UsageError(format!("cannot read --password-file {path:?}: {error}")))
        };
        let password = self.password_file.as_ref().map(read_password).transpose()?;
        let access = Access::new(self.listen, password.as_deref().map(str::trim))
            .map_err(|error| UsageError(format!("{error}; see --password-file")))?;
        let log_address = |address| tracing::info!(url = %format_args!("http://{address}/"), "serving");
        let result = run_with_router(&self.cluster.load()?, Identity::Administrator, async |router| {
            run_monitor(router, access, Duration::from_secs(self.interval), log_address).await
        })?;
        result.with_context(|| format!("cannot listen on {}", self.listen))
    }
}
