//! An additional mount of a local site, which only polls flags and which the faults pause while it holds leases.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::Child;

use anyhow::{Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::cluster::Cluster;
use crate::event::{Microseconds, SECOND, get_time, sleep_until};
use crate::record::Mount;

const MOUNT_TIMEOUT: Microseconds = 60 * SECOND;

/// Dropping it unmounts.
pub struct Observer {
    pub mount: Mount,
    process: Child,
}

impl Observer {
    pub fn start(cluster: &Cluster, site: &str) -> Result<Self> {
        let mount = Mount::create_observer(site, &cluster.directory);
        fs::create_dir(&mount.mount_point)?;
        let get_device = || fs::metadata(&mount.mount_point).map(|metadata| metadata.dev());
        let unmounted_device = get_device()?;
        let log_file = File::create(cluster.directory.join(format!("logs/mount-{}.log", mount.name)))?;
        let mut command = cluster.create_command("mount");
        command.args(["--foreground", "--site", site]).arg(&mount.mount_point).stderr(log_file);
        let observer = Self { mount: mount.clone(), process: command.spawn()? };
        let deadline = get_time() + MOUNT_TIMEOUT;
        while get_device()? == unmounted_device {
            ensure!(get_time() < deadline, "{} is not mounted after {} s", mount.name, MOUNT_TIMEOUT / SECOND);
            sleep_until(get_time() + SECOND / 50);
        }
        Ok(observer)
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        Ok(kill(Pid::from_raw(self.process.id() as i32), signal)?)
    }
}

impl Drop for Observer {
    fn drop(&mut self) {
        if self.send_signal(Signal::SIGTERM).and(self.send_signal(Signal::SIGCONT)).is_ok() {
            let _ = self.process.wait();
        }
    }
}
