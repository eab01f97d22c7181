//! Carries one TCP connection across a pair of links.
//!
//! Each direction has a reader, which stamps segments with their delivery time, and a writer, which delivers them in
//! order. A cut is silent, as on a real network: bytes wait and the endpoints see no error, until the connection has
//! been stalled for [`STALL_TIMEOUT`] and is closed.
//!
//! Bytes in flight are bounded per direction by [`WINDOW_BYTES`], and in total by a shared pool plus a small reserve
//! per direction. The reserve lets a connection progress while stalled ones hold the whole pool.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::link::{Link, MAX_SEGMENT_BYTES};

/// Shared by all connections.
pub const POOL_BYTES: usize = 768 << 20;
/// Allows 400 MB/s per connection at a round-trip time of 250 ms.
const WINDOW_BYTES: usize = 48 << 20;
const SEGMENT_OVERHEAD_BYTES: usize = 128;
const RESERVE_BYTES: usize = MAX_SEGMENT_BYTES + SEGMENT_OVERHEAD_BYTES;
const STALL_TIMEOUT: Duration = Duration::from_secs(15);
/// A node abandons a new connection after this long. Holding it longer only uses up the emulator's file descriptors.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);

/// Empty `bytes` mark the end of the stream.
struct Segment<'a> {
    bytes: Vec<u8>,
    delivery_time: Instant,
    _permits: [SemaphorePermit<'a>; 2],
}

struct Budget<'a> {
    pool: &'a Semaphore,
    reserve: Semaphore,
    window: Semaphore,
}

/// Connects `source` to `destination` and returns when both directions have ended, or either has failed.
pub async fn relay_connection(
    mut source: TcpStream,
    destination: SocketAddr,
    forward_link: &Link,
    backward_link: &Link,
    pool: &Semaphore,
) -> io::Result<()> {
    // The TCP handshake takes one round trip.
    sleep(forward_link.round_trip_time).await;
    timeout(CONNECT_TIMEOUT, wait_until_connected(forward_link)).await??;
    let mut destination = TcpStream::connect(destination).await?;
    source.set_nodelay(true)?;
    destination.set_nodelay(true)?;
    let ((source_reader, source_writer), (destination_reader, destination_writer)) =
        (source.split(), destination.split());
    tokio::try_join!(
        relay_direction(source_reader, destination_writer, forward_link, pool),
        relay_direction(destination_reader, source_writer, backward_link, pool),
    )?;
    Ok(())
}

async fn relay_direction(reader: ReadHalf<'_>, writer: WriteHalf<'_>, link: &Link, pool: &Semaphore) -> io::Result<()> {
    let budget = Budget { pool, reserve: Semaphore::new(RESERVE_BYTES), window: Semaphore::new(WINDOW_BYTES) };
    let (sender, receiver) = mpsc::unbounded_channel();
    tokio::try_join!(read_segments(reader, link, &budget, sender), write_segments(writer, link, receiver))?;
    Ok(())
}

async fn read_segments<'a>(
    reader: ReadHalf<'_>,
    link: &Link,
    budget: &'a Budget<'a>,
    sender: mpsc::UnboundedSender<Segment<'a>>,
) -> io::Result<()> {
    loop {
        // A reset crosses the link like a close: after the bytes before it, and not through a cut.
        let bytes = read_segment(&reader, link.get_segment_limit()).await.unwrap_or_default();
        wait_until_connected(link).await?;
        let permits = budget.acquire_permits(bytes.len()).await;
        let (now, is_last) = (Instant::now(), bytes.is_empty());
        let schedule = link.schedule_segment(bytes.len(), now);
        if sender.send(Segment { bytes, delivery_time: schedule.delivery_time, _permits: permits }).is_err() || is_last
        {
            return Ok(());
        }
        if schedule.resume_time > now {
            sleep_until(schedule.resume_time).await;
        }
    }
}

/// Allocates only once the socket is readable, so that idle connections hold no buffer.
async fn read_segment(reader: &ReadHalf<'_>, byte_limit: usize) -> io::Result<Vec<u8>> {
    loop {
        reader.readable().await?;
        let mut bytes = Vec::with_capacity(byte_limit);
        match reader.try_read_buf(&mut bytes) {
            Ok(byte_count) if byte_count == byte_limit => return Ok(bytes),
            Ok(_) => return Ok(bytes.as_slice().to_vec()),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
    }
}

async fn write_segments(
    mut writer: WriteHalf<'_>,
    link: &Link,
    mut receiver: mpsc::UnboundedReceiver<Segment<'_>>,
) -> io::Result<()> {
    while let Some(segment) = receiver.recv().await {
        if segment.delivery_time > Instant::now() {
            sleep_until(segment.delivery_time).await;
        }
        let mut remaining = segment.bytes.as_slice();
        while !remaining.is_empty() {
            writer.writable().await?;
            let byte_count = write_unless_cut(&writer, link, remaining)?;
            remaining = &remaining[byte_count..];
            wait_until_connected(link).await?;
        }
    }
    wait_until_connected(link).await?;
    writer.shutdown().await
}

fn write_unless_cut(writer: &WriteHalf<'_>, link: &Link, bytes: &[u8]) -> io::Result<usize> {
    let is_cut = link.is_cut.borrow();
    if *is_cut {
        return Ok(0);
    }
    match writer.try_write(bytes) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
        result => result,
    }
}

async fn wait_until_connected(link: &Link) -> io::Result<()> {
    if *link.is_cut.borrow() {
        drop(timeout(STALL_TIMEOUT, link.is_cut.subscribe().wait_for(|is_cut| !is_cut)).await?);
    }
    Ok(())
}

impl Budget<'_> {
    async fn acquire_permits(&self, byte_count: usize) -> [SemaphorePermit<'_>; 2] {
        let cost = (byte_count + SEGMENT_OVERHEAD_BYTES) as u32;
        let window = self.window.acquire_many(cost).await;
        let memory = tokio::select! {
            biased;
            permit = self.reserve.acquire_many(cost) => permit,
            permit = self.pool.acquire_many(cost) => permit,
        };
        [window, memory].map(|permit| permit.expect("the semaphores are never closed"))
    }
}
