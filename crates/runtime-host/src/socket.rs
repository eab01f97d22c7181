//! A TCP socket that makes few system calls on its event loop, and causes few bare acknowledgements.
//!
//! TLS reads 4 KiB at a time, so input is buffered. Output is written at once while the event loop has time to spare,
//! and is otherwise delegated to the [`socket_writer`](crate::socket_writer) thread. Bytes keep their order, because
//! only one of the two writes at a time, as [`Output::is_delegated`] determines.
//!
//! Linux often acknowledges small segments when a read empties the receive buffer, just before the reply that could have
//! carried the acknowledgement. So small input is read with `MSG_PEEK`, and removed later. See `journal/message-budget.md`.

use std::cell::Cell;
use std::io::{self, ErrorKind, IoSlice};
use std::mem::{self, MaybeUninit};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker, ready};

use pandofs_runtime::count;
use rustix::net::{RecvFlags, recv};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use crate::load::get_utilization;
use crate::socket_writer::delegate_output;

const INPUT_BYTES: usize = 64 << 10;
/// Less input than this stays in the receive buffer.
const PEEK_BYTES: usize = 4 << 10;
/// Delegated output accepts further bytes while it holds fewer than this.
const OUTPUT_BYTES: usize = 512 << 10;
/// Output is delegated above this utilization of the event loop. Delegation unloads the loop, but delays each message. A loop
/// that is 90% busy can still have much room, because its batches are small.
const DELEGATION_UTILIZATION: f32 = 0.95;

thread_local! {
    /// A socket holds an input buffer only while that has unread bytes.
    static SPARE_INPUT: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub(crate) struct Socket {
    shared: Arc<SharedSocket>,
    input: Vec<u8>,
    input_offset: usize,
    /// The bytes at the start of the receive buffer that have already been passed on.
    peeked_bytes: usize,
    /// False during the handshake and during a large transfer.
    should_peek: bool,
    is_established: bool,
    is_on_io_thread: bool,
}

pub(crate) struct SharedSocket {
    stream: TcpStream,
    output: Mutex<Output>,
}

#[derive(Default)]
struct Output {
    /// Accepted, and not yet written.
    bytes: Vec<u8>,
    is_delegated: bool,
    /// The task that owns the socket.
    owner: Option<Waker>,
}

impl Socket {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        let shared = Arc::new(SharedSocket { stream, output: Mutex::default() });
        Ok(Self {
            shared,
            input: Vec::new(),
            input_offset: 0,
            peeked_bytes: 0,
            should_peek: false,
            is_established: false,
            is_on_io_thread: false,
        })
    }

    /// From now on a flush can complete before the bytes are written, and the owner must flush whenever it is woken. It
    /// must also call [`Self::consume_peeked_input`] after a few messages without a reply.
    pub fn complete_handshake(&mut self) {
        self.is_established = !self.is_on_io_thread;
    }

    /// Registers the socket with the event loop of this thread instead. It then neither peeks nor delegates. Call it after
    /// the flush of the handshake, and before [`Self::complete_handshake`].
    pub fn move_to_io_thread(&mut self) -> io::Result<()> {
        let stream = TcpStream::from_std(self.shared.stream.as_fd().try_clone_to_owned()?.into())?;
        (self.shared, self.is_on_io_thread) = (Arc::new(SharedSocket { stream, output: Mutex::default() }), true);
        Ok(())
    }

    /// Removes the input that was only peeked at, which lets the kernel acknowledge it.
    pub fn consume_peeked_input(&mut self) {
        if self.peeked_bytes > 0 {
            let result = recv(&self.shared.stream, &mut [0; PEEK_BYTES][..self.peeked_bytes], RecvFlags::empty());
            self.peeked_bytes -= result.map_or(0, |(byte_count, _)| byte_count);
        }
    }

    /// Leaves `input` empty at the end of the stream.
    fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let stream = &self.shared.stream;
        loop {
            ready!(stream.poll_read_ready(context))?;
            let (mut input, known_bytes) = (SPARE_INPUT.take(), self.peeked_bytes);
            input.reserve(INPUT_BYTES);
            // A short read has drained the socket. Reporting `WouldBlock` saves the system call that would confirm it.
            let result = stream.try_io(Interest::READABLE, || {
                if self.should_peek {
                    let mut buffer = [MaybeUninit::uninit(); PEEK_BYTES];
                    let ((bytes, _), _) = recv(stream, &mut buffer, RecvFlags::PEEK)?;
                    if (known_bytes + 1..PEEK_BYTES).contains(&bytes.len()) {
                        self.peeked_bytes = bytes.len();
                        input.extend_from_slice(bytes);
                        return Err(ErrorKind::WouldBlock.into());
                    }
                }
                let byte_count = stream.try_read_buf(&mut input)?;
                self.peeked_bytes = known_bytes.saturating_sub(byte_count);
                self.should_peek = self.is_established && byte_count < known_bytes + PEEK_BYTES;
                // A signal can end a read within the known bytes.
                if self.peeked_bytes > 0 && byte_count > 0 {
                    return Ok(());
                }
                if (1..INPUT_BYTES).contains(&byte_count) { Err(ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
            match result {
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Poll::Ready(Err(error)),
                _ if (1..=known_bytes).contains(&input.len()) || result.is_err() && input.is_empty() => {
                    input.clear();
                    SPARE_INPUT.set(input);
                }
                _ => {
                    (self.input_offset, self.input) = (known_bytes.min(input.len()), input);
                    return Poll::Ready(Ok(()));
                }
            }
        }
    }
}

/// Closing a socket with unread input would reset the connection, and discard its unsent output.
impl Drop for Socket {
    fn drop(&mut self) {
        self.consume_peeked_input();
    }
}

impl SharedSocket {
    fn lock_output(&self) -> MutexGuard<'_, Output> {
        self.output.lock().expect("no holder of the lock panics")
    }

    fn poll_write(&self, context: &mut Context<'_>, slices: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.stream.poll_write_ready(context))?;
            count!("socket.writes");
            match self.stream.try_write_vectored(slices) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    /// Writes the bytes that the writer thread has returned.
    fn poll_returned_bytes(&self, context: &mut Context<'_>, output: &mut Output) -> Poll<io::Result<()>> {
        while !output.is_delegated && !output.bytes.is_empty() {
            let byte_count = ready!(self.poll_write(context, &[IoSlice::new(&output.bytes)]))?;
            output.bytes.drain(..byte_count);
        }
        Poll::Ready(Ok(()))
    }

    /// Runs on the writer thread. Returns whether the output stays delegated, because more has arrived. What the socket
    /// does not accept returns to the owner, which waits for space or finds the error.
    pub fn write_delegated_output(&self) -> bool {
        let mut bytes = mem::take(&mut self.lock_output().bytes);
        count!("socket.writes", !bytes.is_empty());
        let (was_full, written_count) = (bytes.len() >= OUTPUT_BYTES, self.stream.try_write(&bytes).unwrap_or(0));
        let is_complete = written_count == bytes.len();
        let mut output = self.lock_output();
        if !is_complete {
            bytes.drain(..written_count);
            bytes.append(&mut output.bytes);
            output.bytes = bytes;
        }
        if was_full || !is_complete {
            output.owner.iter().for_each(Waker::wake_by_ref);
        }
        output.is_delegated = is_complete && !output.bytes.is_empty();
        output.is_delegated
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.input.is_empty() {
            ready!(self.poll_input(context))?;
        }
        let byte_count = buffer.remaining().min(self.input.len() - self.input_offset);
        buffer.put_slice(&self.input[self.input_offset..][..byte_count]);
        self.input_offset += byte_count;
        if self.input_offset == self.input.len() {
            self.input.clear();
            self.input_offset = 0;
            SPARE_INPUT.set(mem::take(&mut self.input));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut output = self.shared.lock_output();
        ready!(self.shared.poll_returned_bytes(context, &mut output))?;
        let was_delegated = output.is_delegated;
        if !(was_delegated || self.is_established && get_utilization() > DELEGATION_UTILIZATION) {
            return self.shared.poll_write(context, slices);
        }
        if !output.owner.as_ref().is_some_and(|owner| owner.will_wake(context.waker())) {
            output.owner = Some(context.waker().clone());
        }
        if output.bytes.len() >= OUTPUT_BYTES {
            return Poll::Pending;
        }
        let byte_count = slices.iter().map(|slice| slice.len()).sum();
        output.bytes.reserve(byte_count);
        slices.iter().for_each(|slice| output.bytes.extend_from_slice(slice));
        output.is_delegated = true;
        drop(output);
        if !was_delegated {
            delegate_output(self.shared.clone());
        }
        Poll::Ready(Ok(byte_count))
    }

    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.shared.poll_returned_bytes(context, &mut self.shared.lock_output())
    }

    /// The socket is closed when it is dropped and its delegated output is written.
    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_flush(context)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;
    use crate::run_on_runtime;

    async fn connect_sockets() -> (Socket, Socket) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dialer = Socket::new(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap()).unwrap();
        (dialer, Socket::new(listener.accept().await.unwrap().0).unwrap())
    }

    #[test]
    fn peeked_input_is_passed_on_once_and_hides_no_end_of_the_stream() {
        run_on_runtime(async |_| {
            for is_reader_closed in [false, true] {
                let (mut writer, mut reader) = connect_sockets().await;
                reader.complete_handshake();
                let lengths = [1, 1, 100, PEEK_BYTES - 101, 7, PEEK_BYTES - 1, 1, 3 * INPUT_BYTES, 5, 5, 5];
                for (index, length) in lengths.into_iter().cycle().take(5 * lengths.len()).enumerate() {
                    let expected = Vec::from_iter((index..index + length).map(|value| value as u8));
                    let mut received = vec![0; length];
                    let (written, read) = join(writer.write_all(&expected), reader.read_exact(&mut received)).await;
                    assert!(written.is_ok() && read.is_ok() && received == expected, "message {index}");
                    if index % 7 == 0 {
                        reader.consume_peeked_input();
                    }
                }
                assert!(reader.peeked_bytes > 0);
                let (closed, mut open) = if is_reader_closed { (reader, writer) } else { (writer, reader) };
                drop(closed);
                assert_eq!(open.read(&mut [0]).await.unwrap(), 0);
            }
        });
    }

    /// The reader shares the writer's event loop and starts late, so the socket fills and the writing thread changes often.
    #[test]
    fn bytes_keep_their_order_when_output_changes_threads() {
        run_on_runtime(async |_| {
            let (mut writer, mut reader) = connect_sockets().await;
            let expected: Vec<u8> = (0..4u32 << 20).flat_map(u32::to_le_bytes).collect();
            let write_chunks = async {
                for (index, chunk) in expected.chunks(10_007).enumerate() {
                    while index % 100 == 0 && get_utilization() < DELEGATION_UTILIZATION.midpoint(1.0) {}
                    writer.is_established = index % 50 < 40;
                    writer.write_all(chunk).await.unwrap();
                }
                while writer.shared.lock_output().is_delegated {
                    tokio::task::yield_now().await;
                }
                writer.flush().await.unwrap();
                drop(writer);
            };
            let mut received = Vec::new();
            join(write_chunks, reader.read_to_end(&mut received)).await.1.unwrap();
            assert!(received == expected);
        });
    }
}
