//! The encoded frames that wait to be written to one connection.
//!
//! Queueing a frame wakes the connection's task, which runs after the tasks that are already runnable. Their frames
//! therefore leave in one write.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::AsyncWrite;

use crate::frame::{Frame, HEADER_BYTES, ZERO_COPY_BYTES};

/// A queue accepts a payload while it holds fewer bytes than this.
const CAPACITY_BYTES: usize = 64 << 20;
const SLICES_PER_WRITE: usize = 8;

#[derive(Default)]
pub(crate) struct SendQueue(RefCell<QueueState>);

#[derive(Default)]
struct QueueState {
    segments: VecDeque<Bytes>,
    /// The bytes that follow `segments`.
    tail: BytesMut,
    byte_count: usize,
    writer: Option<Waker>,
}

impl SendQueue {
    pub fn is_empty(&self) -> bool {
        self.0.borrow().byte_count == 0
    }

    pub fn is_full(&self) -> bool {
        self.0.borrow().byte_count >= CAPACITY_BYTES
    }

    pub fn push_frame(&self, frame: Frame) {
        let state = &mut *self.0.borrow_mut();
        let payload = frame.encode_header(&mut state.tail);
        state.byte_count += HEADER_BYTES + payload.len();
        if payload.len() < ZERO_COPY_BYTES {
            state.tail.extend_from_slice(&payload);
        } else {
            state.segments.extend([state.tail.split().freeze(), payload]);
        }
        if let Some(writer) = state.writer.take() {
            writer.wake();
        }
    }

    /// Moves all frames to a new queue. None of them may be partly written.
    pub fn take_frames(&self) -> Self {
        Self(self.0.take().into())
    }

    /// Does not wake the writer.
    pub fn append_frames(&self, other: Self) {
        let (state, other) = (&mut *self.0.borrow_mut(), other.0.into_inner());
        if !other.segments.is_empty() {
            state.segments.extend([state.tail.split().freeze()].into_iter().filter(|tail| !tail.is_empty()));
            state.segments.extend(other.segments);
        }
        state.tail.extend_from_slice(&other.tail);
        state.byte_count += other.byte_count;
    }

    pub fn clear(&self) {
        self.0.take();
    }

    /// Ready if the queue is not empty.
    pub fn poll_frames(&self, context: &mut Context<'_>) -> Poll<()> {
        let mut state = self.0.borrow_mut();
        if state.byte_count > 0 {
            return Poll::Ready(());
        }
        state.writer = Some(context.waker().clone());
        Poll::Pending
    }

    /// Ready once some bytes have been written to `stream`.
    pub fn poll_write(&self, context: &mut Context<'_>, stream: Pin<&mut impl AsyncWrite>) -> Poll<io::Result<()>> {
        ready!(self.poll_frames(context));
        let state = &mut *self.0.borrow_mut();
        let mut slices = [IoSlice::new(&[]); SLICES_PER_WRITE];
        let buffers = state.segments.iter().map(|segment| &segment[..]).chain([&state.tail[..]]);
        slices.iter_mut().zip(buffers).for_each(|(slice, buffer)| *slice = IoSlice::new(buffer));
        let mut written = ready!(stream.poll_write_vectored(context, &slices))?;
        if written == 0 {
            return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
        }
        state.byte_count -= written;
        while let Some(segment) = state.segments.pop_front_if(|segment| segment.len() <= written) {
            written -= segment.len();
        }
        match state.segments.front_mut() {
            Some(segment) => segment.advance(written),
            None => state.tail.advance(written),
        }
        Poll::Ready(Ok(()))
    }
}
