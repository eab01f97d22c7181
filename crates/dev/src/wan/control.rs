//! The emulator's control socket. A connection carries one JSON request, then one JSON reply.

use std::fs::{self, File};
use std::io::{self, BufReader, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use pandofs_transport::SiteId;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};

use super::emulator::Emulator;

const MAX_REQUEST_BYTES: u64 = 4096;
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    GetPorts,
    /// Replaces the previous partition. The sites that are in no group form one more group.
    Partition(Vec<Vec<SiteId>>),
    /// Holds until `Heal`.
    Cut(SiteId, SiteId),
    Heal,
}

/// Returns the ports of the cluster once `request` is in effect.
pub fn send_request(directory: &Path, request: &Request) -> io::Result<Vec<u16>> {
    let mut stream = use_socket_path(directory, |path| std::os::unix::net::UnixStream::connect(path))?;
    stream.set_read_timeout(Some(REPLY_TIMEOUT))?;
    stream.write_all(&serde_json::to_vec(request)?)?;
    stream.shutdown(Shutdown::Write)?;
    Ok(serde_json::from_reader(BufReader::new(stream))?)
}

pub async fn serve_requests(directory: &Path, emulator: Arc<Emulator>) -> Result<()> {
    let listener = use_socket_path(directory, |path| {
        // The launcher starts an emulator only if none is running, so an existing socket is stale.
        drop(fs::remove_file(path));
        UnixListener::bind(path)
    });
    let listener = listener.with_context(|| format!("cannot create the control socket in {directory:?}"))?;
    loop {
        let (stream, emulator) = (super::emulator::retry_accept(|| listener.accept()).await, emulator.clone());
        tokio::spawn(async move {
            if let Err(error) = serve_request(stream, &emulator).await {
                tracing::warn!(%error, "control request failed");
            }
        });
    }
}

async fn serve_request(mut stream: UnixStream, emulator: &Emulator) -> io::Result<()> {
    let mut bytes = Vec::new();
    (&mut stream).take(MAX_REQUEST_BYTES).read_to_end(&mut bytes).await?;
    emulator.apply_request(serde_json::from_slice(&bytes)?);
    stream.write_all(&serde_json::to_vec(&emulator.ports)?).await
}

/// A socket path is limited to 107 bytes, so `directory` is named through a file descriptor.
fn use_socket_path<T>(directory: &Path, action: impl FnOnce(&str) -> io::Result<T>) -> io::Result<T> {
    let directory = File::open(directory)?;
    action(&format!("/proc/self/fd/{}/wan.sock", directory.as_raw_fd()))
}
