//! All mounts run `mkdir -p` on one new path at the same instant, and use it while the other sites' directories arrive.

use anyhow::Result;
use nix::errno::Errno;

use super::client::{Client, WriteMode};
use super::workloads::wait_for_next_period;
use crate::content::MINIMUM_BODY_LENGTH;
use crate::event::{MILLISECOND, Microseconds, SECOND, get_time, sleep_until};
use crate::layout::list_job_directories;

const ROUND_PERIOD: Microseconds = 2 * SECOND;
const READ_COUNT: usize = 12;
const READ_INTERVAL: Microseconds = 60 * MILLISECOND;

pub fn run_job_step(client: &mut Client) -> Result<()> {
    let directories = list_job_directories(wait_for_next_period(ROUND_PERIOD));
    for directory in &directories {
        if !matches!(client.create_directory(directory)?.get_errno(), None | Some(Errno::EEXIST)) {
            return Ok(());
        }
    }
    let path = format!("{}/{}", directories[1], client.mount_name);
    if client.write_record(&path, WriteMode::CreateNew, MINIMUM_BODY_LENGTH)?.is_acknowledged() {
        for _ in 0..READ_COUNT {
            sleep_until(get_time() + READ_INTERVAL);
            client.read_file(&path)?;
        }
    }
    Ok(())
}
