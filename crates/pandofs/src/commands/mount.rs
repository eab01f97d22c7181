//! `pandofs mount`.

use std::env::{current_exe, home_dir};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use pandofs_client::{Client, Credentials, Inode};
use pandofs_cluster::ClusterDirectory;
use pandofs_dev::{MountProcess, UsageError, remove_stale_mount};
use pandofs_fuse::serve_mount;
use pandofs_host::{Identity, run_with_router};
use pandofs_transport::{Role, SiteId};

use crate::arguments::ClusterArgument;

/// Exceeds the time after which the client gives up on a site.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
const DEFAULT_LOG_DIRECTORY: &str = ".local/state/pandofs";

/// Mount the tree, and return once the mount works
///
/// A background process serves the mount until it is unmounted. Root is squashed unless the cluster directory holds a
/// readable client-root-trusted certificate and key.
#[derive(Args)]
#[command(after_help = "\
Examples:
  pandofs mount --cluster /etc/pandofs --site austin /mnt/pandofs
  fusermount3 -u /mnt/pandofs")]
pub struct MountCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The site whose nodes serve this mount
    #[arg(long)]
    site: String,
    /// Serve the mount in this process, until it is unmounted or receives SIGTERM or SIGINT
    #[arg(long)]
    foreground: bool,
    /// Where the background process logs [default: ~/.local/state/pandofs/mount.log]
    #[arg(long, value_name = "FILE", conflicts_with = "foreground")]
    log_file: Option<PathBuf>,
    /// Squash root even if the cluster directory holds the certificate that trusts it
    #[arg(long)]
    squash_root: bool,
    /// An existing directory
    #[arg(value_name = "MOUNTPOINT")]
    mount_point: PathBuf,
}

impl MountCommand {
    pub fn run(self) -> Result<()> {
        let cluster = self.cluster.load()?;
        let site = cluster.find_site(&self.site)?;
        remove_stale_mount(&self.mount_point)?;
        let mount_point = self.mount_point.canonicalize().ok().filter(|path| path.is_dir());
        let mount_point = mount_point
            .ok_or_else(|| UsageError(format!("MOUNTPOINT {:?} is not an accessible directory", self.mount_point)))?;
        if self.foreground {
            self.serve_site(&cluster, site, &mount_point)
        } else {
            self.spawn_process(&cluster, &mount_point)
        }
    }

    fn serve_site(&self, cluster: &ClusterDirectory, site: SiteId, mount_point: &Path) -> Result<()> {
        let is_root_trusted =
            !self.squash_root && cluster.load_credentials(Role::Client { is_root_trusted: true }).is_ok();
        run_with_router(cluster, Identity::Client { site, is_root_trusted }, async |router| {
            let client = Client::new(router, site, Credentials::ROOT);
            client.get_attributes(Inode::ROOT).await.with_context(|| format!("cannot reach the site {}", self.site))?;
            tracing::info!(site = self.site, ?mount_point, is_root_trusted, "mounting");
            serve_mount(client, mount_point).await.with_context(|| format!("the mount at {mount_point:?} failed"))
        })?
    }

    fn spawn_process(&self, cluster: &ClusterDirectory, mount_point: &Path) -> Result<()> {
        let log_path = self.log_file.clone().map_or_else(create_default_log_path, Ok)?;
        let options: Vec<_> =
            ["--site", &self.site].into_iter().chain(self.squash_root.then_some("--squash-root")).collect();
        MountProcess::spawn(&current_exe()?, &cluster.get_path().canonicalize()?, &options, mount_point, &log_path)?
            .wait_until_ready(STARTUP_TIMEOUT)
    }
}

fn create_default_log_path() -> Result<PathBuf> {
    let directory = home_dir().context("there is no home directory; pass --log-file")?.join(DEFAULT_LOG_DIRECTORY);
    fs::create_dir_all(&directory).with_context(|| format!("cannot create {directory:?}; pass --log-file"))?;
    Ok(directory.join("mount.log"))
}
