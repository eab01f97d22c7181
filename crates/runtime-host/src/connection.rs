//! The transfer of frames over an established connection, and its failure detection.
//!
//! Both ends tick while the connection is in use. The dialer pings in each tick in which it expects input and got
//! none, and gives up after [`SILENT_TICK_LIMIT`] such ticks. The acceptor pings in each tick in which it got input and
//! sent nothing, so a long upload or a slow handler is not taken for a failure. An idle connection has no timer. Ticks
//! are counted instead of time, so a process that was paused does not time out its peers.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::LazyLock;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::BytesMut;
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::cycles::OutputGate;
use crate::frame::Frame;
use crate::handshake::Stream;
use crate::send_queue::SendQueue;

const TICK_INTERVAL: Duration = Duration::from_millis(500);
const SILENT_TICK_LIMIT: u32 = 7;
/// The input buffer grows with the input of one poll, so that it stays small for a mostly idle client.
const MINIMUM_READ_BYTES: usize = 1 << 10;
const MAXIMUM_READ_BYTES: usize = 32 << 10;
/// The input after which a connection lets other tasks run.
const READ_BUDGET_BYTES: usize = 256 << 10;
/// The sender's congestion window can be as small as four segments, and each frame can be one.
const MAX_UNACKNOWLEDGED_FRAME_COUNT: u32 = 2;

#[derive(Clone, Copy)]
pub(crate) enum Side<'a> {
    /// The function tells whether a call waits for its reply.
    Dialer(&'a dyn Fn() -> bool),
    Acceptor,
}

struct Connection<'a, F> {
    stream: Stream,
    side: Side<'a>,
    queue: &'a SendQueue,
    handle_frame: F,
    input: BytesMut,
    output_gate: OutputGate,
    is_ticking: bool,
    has_read_in_tick: bool,
    has_written_in_tick: bool,
    has_written_since_read: bool,
    silent_tick_count: u32,
    /// The frames that have arrived since the last write, or since the kernel was last allowed to acknowledge input.
    unacknowledged_frame_count: u32,
}

/// Writes the frames of `queue` and passes incoming frames to `handle_frame`, until the connection fails.
pub(crate) async fn run_connection(
    mut stream: Stream,
    side: Side<'_>,
    queue: &SendQueue,
    handle_frame: impl FnMut(Frame) -> io::Result<()>,
) -> io::Error {
    stream.get_mut().0.complete_handshake();
    let mut connection = Connection {
        stream,
        side,
        queue,
        handle_frame,
        input: BytesMut::new(),
        output_gate: OutputGate::default(),
        is_ticking: true,
        has_read_in_tick: false,
        has_written_in_tick: false,
        has_written_since_read: false,
        silent_tick_count: 0,
        unacknowledged_frame_count: 0,
    };
    let mut timer = pin!(sleep_until(get_next_tick_time()));
    poll_fn(|context| connection.make_progress(context, timer.as_mut()).err().map_or(Poll::Pending, Poll::Ready)).await
}

/// All connections tick together, so they wake the event loop once. The first tick lasts half to one and a half intervals.
fn get_next_tick_time() -> Instant {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    let tick_number = ORIGIN.elapsed().div_duration_f64(TICK_INTERVAL).round() + 1.0;
    *ORIGIN + TICK_INTERVAL.mul_f64(tick_number)
}

impl<F: FnMut(Frame) -> io::Result<()>> Connection<'_, F> {
    fn make_progress(&mut self, context: &mut Context<'_>, mut timer: Pin<&mut Sleep>) -> io::Result<()> {
        // An acceptor takes no further requests from a peer that does not read its replies.
        let is_throttled = matches!(self.side, Side::Acceptor) && self.queue.is_full();
        if !is_throttled {
            self.read_frames(context)?;
        }
        self.write_frames(context)?;
        if is_throttled && !self.queue.is_full() {
            context.waker().wake_by_ref();
        }
        if self.is_ticking && timer.as_mut().poll(context).is_ready() {
            self.is_ticking = false;
            self.handle_tick()?;
        }
        if !self.is_ticking && (self.has_read_in_tick || self.has_written_in_tick || self.is_expecting_input()) {
            self.is_ticking = true;
            timer.reset(get_next_tick_time());
            context.waker().wake_by_ref();
        }
        Ok(())
    }

    fn read_frames(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        let mut byte_count = 0;
        while byte_count < READ_BUDGET_BYTES {
            // `Frame::decode` has reserved the space for a frame whose header is complete.
            if self.input.is_empty() || self.input.len() == self.input.capacity() {
                self.input.reserve(byte_count.clamp(MINIMUM_READ_BYTES, MAXIMUM_READ_BYTES));
            }
            match pin!(self.stream.read_buf(&mut self.input)).poll(context)? {
                Poll::Pending => return Ok(()),
                Poll::Ready(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Poll::Ready(length) => byte_count += length,
            }
            (self.has_read_in_tick, self.has_written_since_read, self.silent_tick_count) = (true, false, 0);
            while let Some(frame) = Frame::decode(&mut self.input)? {
                self.unacknowledged_frame_count += 1;
                (self.handle_frame)(frame)?;
            }
        }
        context.waker().wake_by_ref();
        Ok(())
    }

    fn write_frames(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        if self.queue.poll_frames(context).is_ready() && self.output_gate.poll_open(context).is_pending() {
            return Ok(());
        }
        while self.queue.poll_write(context, Pin::new(&mut self.stream))?.is_ready() {
            (self.has_written_in_tick, self.has_written_since_read, self.unacknowledged_frame_count) = (true, true, 0);
        }
        if self.queue.is_empty() {
            self.output_gate.reset();
        }
        if self.unacknowledged_frame_count > MAX_UNACKNOWLEDGED_FRAME_COUNT {
            self.unacknowledged_frame_count = 0;
            self.stream.get_mut().0.consume_peeked_input();
        }
        let _ = Pin::new(&mut self.stream).poll_flush(context)?;
        Ok(())
    }

    fn is_expecting_input(&self) -> bool {
        matches!(self.side, Side::Dialer(has_pending_calls) if self.has_written_since_read || has_pending_calls())
    }

    fn handle_tick(&mut self) -> io::Result<()> {
        let has_read = std::mem::take(&mut self.has_read_in_tick);
        let has_written = std::mem::take(&mut self.has_written_in_tick);
        let is_silent = self.is_expecting_input() && !has_read;
        self.silent_tick_count += u32::from(is_silent);
        if self.silent_tick_count >= SILENT_TICK_LIMIT {
            let message = format!("no input for {:?}", TICK_INTERVAL * SILENT_TICK_LIMIT);
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        }
        if !has_written && (is_silent || matches!(self.side, Side::Acceptor) && has_read) {
            self.queue.push_frame(Frame::Ping);
        }
        Ok(())
    }
}
