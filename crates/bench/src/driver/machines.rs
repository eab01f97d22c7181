//! The connections between the processes of a run on several client machines.
//!
//! Every process is started separately with the same settings, and connects to the one with index 0. Their only
//! operation is an all-gather, which also serves as a barrier and a broadcast. It carries the seed, the directory tree
//! and the statistics, in plain TCP. A process that exits fails the others at their next all-gather.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use pandofs_dev::UsageError;
use pandofs_runtime::codec::{decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::oneshot;

use crate::Machine;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(120);
const CONNECT_INTERVAL: Duration = Duration::from_millis(100);

pub struct Machines {
    pub index: usize,
    pub count: usize,
    /// At index 0, the connections from the other machines in order. Elsewhere, the one to index 0.
    streams: Mutex<Vec<TcpStream>>,
}

impl Machines {
    /// Returns once all machines are connected. `None` selects a run in one process.
    pub fn connect(machine: Option<&Machine>) -> Result<Arc<Self>> {
        let (index, count) = machine.map_or((0, 1), |machine| (machine.index, machine.count));
        ensure!(index < count, UsageError(format!("--machine-index {index} is not below --machines {count}")));
        let streams = match machine {
            None => Vec::new(),
            Some(Machine { coordinator_address: address, .. }) if index == 0 => {
                accept_machines(address, count).with_context(|| format!("cannot accept the machines on {address}"))?
            }
            Some(Machine { coordinator_address: address, .. }) => {
                vec![dial_coordinator(address, index).with_context(|| format!("cannot connect to {address}"))?]
            }
        };
        Ok(Arc::new(Self { index, count, streams: Mutex::new(streams) }))
    }

    /// Returns the `value` of every machine, by index, once all have made this call.
    pub fn gather_values<T: Serialize + DeserializeOwned>(&self, value: T) -> Result<Vec<T>> {
        if self.count == 1 {
            return Ok(vec![value]);
        }
        let mut streams = self.streams.lock().expect("no worker has panicked");
        let messages = self.gather_messages(&mut streams, encode(&value));
        let close_streams = |_: &_| streams.iter().for_each(|stream| drop(stream.shutdown(Shutdown::Both)));
        let messages = messages.inspect_err(close_streams).context("another machine has left the run")?;
        messages.iter().map(|message| Ok(decode(message)?)).collect()
    }

    /// [`Self::gather_values`] without blocking the event loop.
    pub async fn gather_values_async<T>(self: &Arc<Self>, value: T) -> Result<Vec<T>>
    where
        T: Serialize + DeserializeOwned + Send + 'static,
    {
        let (machines, (sender, receiver)) = (self.clone(), oneshot::channel());
        // An event loop would wait for its own blocking threads when the run is aborted.
        thread::spawn(move || drop(sender.send(machines.gather_values(value))));
        receiver.await?
    }

    fn gather_messages(&self, streams: &mut [TcpStream], message: Bytes) -> io::Result<Vec<Bytes>> {
        if self.index > 0 {
            write_message(&mut streams[0], &message)?;
            return (0..self.count).map(|_| read_message(&mut streams[0])).collect();
        }
        let messages: Vec<_> =
            [Ok(message)].into_iter().chain(streams.iter_mut().map(read_message)).collect::<Result<_, _>>()?;
        for stream in streams {
            messages.iter().try_for_each(|message| write_message(stream, message))?;
        }
        Ok(messages)
    }
}

fn accept_machines(address: &str, count: usize) -> Result<Vec<TcpStream>> {
    let listener = TcpListener::bind(address)?;
    listener.set_nonblocking(true)?;
    let mut streams = Vec::new();
    for _ in 1..count {
        let (mut stream, _) = retry_until_timeout(|| listener.accept())
            .with_context(|| format!("{} of {count} machines joined within {CONNECT_TIMEOUT:?}", streams.len() + 1))?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(CONNECT_TIMEOUT))?;
        let index: usize = decode(&read_message(&mut stream)?)?;
        stream.set_read_timeout(None)?;
        streams.push((index, stream));
    }
    streams.sort_by_key(|(index, _)| *index);
    let (indexes, streams): (Vec<_>, Vec<_>) = streams.into_iter().unzip();
    let message = format!("the other machines have the indexes {indexes:?}, expected 1 to {}", count - 1);
    ensure!(indexes.into_iter().eq(1..count), UsageError(message));
    Ok(streams)
}

fn dial_coordinator(address: &str, index: usize) -> io::Result<TcpStream> {
    let mut stream = retry_until_timeout(|| TcpStream::connect(address))?;
    stream.set_nodelay(true)?;
    write_message(&mut stream, &encode(&index))?;
    Ok(stream)
}

fn retry_until_timeout<T>(attempt: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => thread::sleep(CONNECT_INTERVAL),
            result => return result,
        }
    }
}

fn write_message(stream: &mut TcpStream, message: &[u8]) -> io::Result<()> {
    stream.write_all(&u32::try_from(message.len()).map_err(io::Error::other)?.to_le_bytes())?;
    stream.write_all(message)
}

/// Allocates only for the bytes that arrive.
fn read_message(stream: &mut TcpStream) -> io::Result<Bytes> {
    let (mut header, mut message) = ([0; 4], Vec::new());
    stream.read_exact(&mut header)?;
    let length = u64::from(u32::from_le_bytes(header));
    if (stream.take(length).read_to_end(&mut message)? as u64) < length {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(message.into())
}
