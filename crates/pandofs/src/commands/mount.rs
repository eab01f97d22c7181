//! `pandofs mount`.

use std::env::{current_exe, home_dir};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::{Args, ValueEnum};
use nix::unistd::{Pid, setpgid};
use pandofs_client::{Client, Credentials, HARD_CALL_TIMEOUT, Inode};
use pandofs_cluster_config::ClusterDirectory;
use pandofs_dev::{MountProcess, UsageError, remove_stale_mount};
use pandofs_fuse::{MountFlags, serve_mount};
use pandofs_runtime_host::{Identity, ReservedThreads, follow_revocations, run_with_router};
use pandofs_transport::{Role, SiteId};

use crate::arguments::ClusterArgument;
use crate::mount_helper::parse_timeout_seconds;

/// Exceeds the time after which the client gives up on a site.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
const FUSE_DEVICE: &str = "/dev/fuse";
const DEFAULT_LOG_DIRECTORY: &str = ".local/state/pandofs";

/// Mount the tree, and return once the mount works
///
/// A background process serves the mount until it is unmounted. Root is squashed unless the cluster directory holds a
/// readable client-root-trusted certificate and key.
#[derive(Args)]
#[command(
    args_override_self = true,
    after_help = "\
Examples:
  pandofs mount --cluster /etc/pandofs --site austin /mnt/pandofs
  fusermount3 -u /mnt/pandofs

In /etc/fstab:
  pandofs:austin  /mnt/pandofs  fuse.pandofs  _netdev,nofail  0  0"
)]
pub struct MountCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The site whose nodes serve this mount
    #[arg(long)]
    site: String,
    /// Serve the mount in this process, until it is unmounted or receives SIGTERM or SIGINT
    #[arg(long)]
    foreground: bool,
    /// Leave the caller's process group once the mount exists. Until then, autofs blocks every other group's access to
    /// the mount point
    #[arg(long, hide = true, requires = "foreground")]
    detach: bool,
    /// Where the background process logs [default: ~/.local/state/pandofs/mount.log]
    #[arg(long, value_name = "FILE", conflicts_with = "foreground")]
    log_file: Option<PathBuf>,
    /// Squash root even if the cluster directory holds the certificate that trusts it
    #[arg(long)]
    squash_root: bool,
    /// Refuse all changes
    #[arg(long)]
    read_only: bool,
    /// Refuse to execute files
    #[arg(long)]
    no_exec: bool,
    /// Cache no names or attributes. The mount then never delays a writer and relies on no clock, but is much slower
    #[arg(long)]
    no_cache: bool,
    /// Fit inode numbers and directory offsets into 32 bits, for programs without large file support. Two files can then
    /// have the same inode number
    #[arg(long)]
    inode32: bool,
    /// Whose unsaved writes a change saves first
    #[arg(long, value_name = "SCOPE", default_value = "mount")]
    write_order: WriteOrder,
    /// Let calls wait until the site answers again, however long that takes. A fatal signal ends the wait
    #[arg(long, overrides_with = "timeout")]
    hard: bool,
    /// How long a call waits for the site before it fails [default: 12]
    #[arg(long, value_name = "SECONDS", overrides_with = "hard", value_parser = parse_timeout_seconds)]
    timeout: Option<u64>,
    /// An existing directory
    #[arg(value_name = "MOUNTPOINT")]
    mount_point: PathBuf,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum WriteOrder {
    /// Those of all processes of the mount
    Mount,
    /// Those in the files that its own session has opened, so that no job waits for the large writes of another
    Session,
}

impl MountCommand {
    pub fn run(self) -> Result<()> {
        let cluster = self.cluster.load()?;
        let site = cluster.find_site(&self.site)?;
        remove_stale_mount(&self.mount_point)?;
        let mount_point = self.mount_point.canonicalize().ok().filter(|path| path.is_dir());
        let mount_point = mount_point
            .ok_or_else(|| UsageError(format!("MOUNTPOINT {:?} is not an accessible directory", self.mount_point)))?;
        let is_root_trusted = self.check_credentials(&cluster)?;
        check_fuse_device()?;
        if self.foreground {
            self.serve_site(&cluster, site, is_root_trusted, &mount_point)
        } else {
            self.spawn_process(&cluster, &mount_point)
        }
    }

    /// Returns whether root is trusted.
    fn check_credentials(&self, cluster: &ClusterDirectory) -> Result<bool> {
        let get_files = |is_root_trusted| cluster.select_credential_files(Role::Client { is_root_trusted });
        let is_root_trusted = !self.squash_root && get_files(true).is_key_readable();
        let files = get_files(is_root_trusted);
        let credentials = files.check_certificate().and_then(|()| files.load_credentials());
        credentials.context("a mount needs a client certificate and its key")?;
        Ok(is_root_trusted)
    }

    fn serve_site(
        &self,
        cluster: &ClusterDirectory,
        site: SiteId,
        is_root_trusted: bool,
        mount_point: &Path,
    ) -> Result<()> {
        let flags = MountFlags {
            is_read_only: self.read_only,
            forbids_execution: self.no_exec,
            is_root_squashed: !is_root_trusted,
            is_uncached: self.no_cache,
            is_32_bit: self.inode32,
            orders_by_session: self.write_order == WriteOrder::Session,
        };
        let identity = Identity::Client { site, is_root_trusted };
        run_with_router(cluster, identity, async |router| {
            let _threads = ReservedThreads::start().context("cannot start a thread")?;
            follow_revocations(router.runtime.clone(), router.network.clone(), cluster, identity);
            let client = Client::new(router, site, Credentials::ROOT);
            client.get_attributes(Inode::ROOT).await.with_context(|| format!("cannot reach the site {}", self.site))?;
            if let Some(timeout) = self.timeout.map(Duration::from_secs).or(self.hard.then_some(HARD_CALL_TIMEOUT)) {
                client.set_call_timeout(timeout);
            }
            tracing::info!(site = self.site, ?mount_point, is_root_trusted, "mounting");
            let detach = || if self.detach { Ok(setpgid(Pid::this(), Pid::this())?) } else { Ok(()) };
            serve_mount(client, mount_point, flags, detach)
                .await
                .with_context(|| format!("the mount at {mount_point:?} failed"))
        })?
    }

    fn spawn_process(&self, cluster: &ClusterDirectory, mount_point: &Path) -> Result<()> {
        let log_path = self.log_file.clone().map_or_else(create_default_log_path, Ok)?;
        let flags = [
            ("--squash-root", self.squash_root),
            ("--read-only", self.read_only),
            ("--no-exec", self.no_exec),
            ("--no-cache", self.no_cache),
            ("--inode32", self.inode32),
            ("--write-order=session", self.write_order == WriteOrder::Session),
            ("--hard", self.hard),
        ];
        let flags = flags.into_iter().filter_map(|(flag, is_set)| is_set.then_some(flag));
        let timeout = self.timeout.map(|seconds| format!("--timeout={seconds}"));
        let options = Vec::from_iter(["--site", &self.site].into_iter().chain(flags).chain(timeout.as_deref()));
        MountProcess::spawn(&current_exe()?, &cluster.get_path().canonicalize()?, &options, mount_point, &log_path)?
            .wait_until_ready(STARTUP_TIMEOUT)
    }
}

/// `fusermount3` too opens the device with the rights of its caller.
fn check_fuse_device() -> Result<()> {
    let Err(error) = fs::File::options().read(true).write(true).open(FUSE_DEVICE) else { return Ok(()) };
    let hint = match error.kind() {
        ErrorKind::PermissionDenied => "ask an administrator to grant access to it, or to mount as root for all users",
        _ => "run `modprobe fuse` as root, or pass the device to this container",
    };
    bail!("cannot open {FUSE_DEVICE}: {error}; {hint}")
}

fn create_default_log_path() -> Result<PathBuf> {
    let directory = home_dir().context("there is no home directory; pass --log-file")?.join(DEFAULT_LOG_DIRECTORY);
    fs::create_dir_all(&directory).with_context(|| format!("cannot create {directory:?}; pass --log-file"))?;
    Ok(directory.join("mount.log"))
}
