//! The frames that follow the handshake.
//!
//! A frame is a header and a payload. The header holds, big-endian: the payload length (`u32`), the kind (`u8`), the
//! service of a request, the status of a reply or the hop count of a hint (`u8`), and the call id (`u64`, 0 if no reply is expected).

use std::io;
use std::num::NonZeroU64;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use pandofs_runtime::codec::decode;
use pandofs_transport::{CallError, MAX_MESSAGE_BYTES, Service};

pub(crate) const HEADER_BYTES: usize = 14;
/// Shorter payloads are copied, so that they share TLS records when sent and pin no receive buffer when retained.
pub(crate) const ZERO_COPY_BYTES: usize = 16 << 10;

const KIND_PING: u8 = 0;
const KIND_REQUEST: u8 = 1;
const KIND_REPLY: u8 = 2;
const KIND_POLLING_HINT: u8 = 3;

const STATUS_OK: u8 = 0;
const STATUS_NOT_SENT: u8 = 1;
const STATUS_NO_REPLY: u8 = 2;
const STATUS_REJECTED: u8 = 3;

pub(crate) type CallId = NonZeroU64;
pub(crate) type Reply = Result<Bytes, CallError>;

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Frame {
    Ping,
    Request {
        call: Option<CallId>,
        service: Service,
        payload: Bytes,
    },
    Reply {
        call: CallId,
        reply: Reply,
    },
    /// The next request belongs to a serial caller: see [`crate::busy_polling`]. From protocol 5 on.
    PollingHint {
        hop_count: u8,
    },
}

pub(crate) fn create_protocol_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

impl Frame {
    /// Appends the header to `output` and returns the payload.
    pub fn encode_header(self, output: &mut BytesMut) -> Bytes {
        let (kind, detail, call, payload) = match self {
            Self::Ping => (KIND_PING, 0, None, Bytes::new()),
            Self::PollingHint { hop_count } => (KIND_POLLING_HINT, hop_count, None, Bytes::new()),
            Self::Request { call, service, payload } => (KIND_REQUEST, service as u8, call, payload),
            Self::Reply { call, reply } => {
                let status = match reply {
                    Ok(_) => STATUS_OK,
                    Err(CallError::NotSent) => STATUS_NOT_SENT,
                    Err(CallError::NoReply) => STATUS_NO_REPLY,
                    Err(CallError::Rejected) => STATUS_REJECTED,
                };
                (KIND_REPLY, status, Some(call), reply.unwrap_or_default())
            }
        };
        output.put_u32(payload.len() as u32);
        output.put_slice(&[kind, detail]);
        output.put_u64(call.map_or(0, CallId::get));
        payload
    }

    /// Removes the first frame from `input`. If it is incomplete, reserves space for the rest and returns `None`.
    pub fn decode(input: &mut BytesMut) -> io::Result<Option<Self>> {
        let Some(mut header) = input.get(..HEADER_BYTES) else { return Ok(None) };
        let (length, kind, detail) = (header.get_u32() as usize, header.get_u8(), header.get_u8());
        let call = CallId::new(header.get_u64());
        if length > MAX_MESSAGE_BYTES {
            return Err(create_protocol_error(format!("payload length {length} exceeds {MAX_MESSAGE_BYTES} bytes")));
        }
        if input.len() < HEADER_BYTES + length {
            input.reserve(HEADER_BYTES + length - input.len());
            return Ok(None);
        }
        input.advance(HEADER_BYTES);
        let payload = if length < ZERO_COPY_BYTES {
            let payload = Bytes::copy_from_slice(&input[..length]);
            input.advance(length);
            payload
        } else {
            input.split_to(length).freeze()
        };
        let frame = match (kind, detail, call) {
            (KIND_PING, 0, None) => Some(Self::Ping),
            (KIND_POLLING_HINT, hop_count, None) => Some(Self::PollingHint { hop_count }),
            (KIND_REQUEST, ..) => decode(&[detail]).ok().map(|service| Self::Request { call, service, payload }),
            (KIND_REPLY, STATUS_OK, Some(call)) => Some(Self::Reply { call, reply: Ok(payload) }),
            (KIND_REPLY, STATUS_NOT_SENT, Some(call)) => Some(Self::Reply { call, reply: Err(CallError::NotSent) }),
            (KIND_REPLY, STATUS_NO_REPLY, Some(call)) => Some(Self::Reply { call, reply: Err(CallError::NoReply) }),
            (KIND_REPLY, STATUS_REJECTED, Some(call)) => Some(Self::Reply { call, reply: Err(CallError::Rejected) }),
            _ => None,
        };
        frame.map(Some).ok_or_else(|| create_protocol_error(format!("invalid frame of kind {kind}, detail {detail}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_are_decoded_from_single_bytes() {
        let call = CallId::MAX;
        let mut frames = vec![
            Frame::Ping,
            Frame::PollingHint { hop_count: 2 },
            Frame::Request { call: None, service: Service::Raft, payload: Bytes::new() },
            Frame::Request { call: Some(call), service: Service::NodeStatus, payload: vec![7; ZERO_COPY_BYTES].into() },
        ];
        let replies = [Ok("reply".into()), Err(CallError::NotSent), Err(CallError::NoReply), Err(CallError::Rejected)];
        frames.extend(replies.map(|reply| Frame::Reply { call, reply }));
        let mut encoded = BytesMut::new();
        for frame in frames.clone() {
            let payload = frame.encode_header(&mut encoded);
            encoded.put(payload);
        }
        let (mut input, mut decoded) = (BytesMut::new(), Vec::new());
        for byte in encoded {
            input.put_u8(byte);
            decoded.extend(Frame::decode(&mut input).unwrap());
        }
        assert_eq!(decoded, frames);
    }

    #[test]
    fn a_changed_byte_gives_frames_or_an_error() {
        let mut encoded = BytesMut::new();
        let request = Frame::Request { call: CallId::new(1), service: Service::Namespace, payload: "request".into() };
        for frame in [request, Frame::Ping, Frame::Reply { call: CallId::MAX, reply: Ok("reply".into()) }] {
            let payload = frame.encode_header(&mut encoded);
            encoded.put(payload);
        }
        for (index, value) in (0..encoded.len()).flat_map(|index| (0..=u8::MAX).map(move |value| (index, value))) {
            let mut input = encoded.clone();
            input[index] = value;
            while let Ok(Some(_)) = Frame::decode(&mut input) {}
            assert!(input.capacity() <= HEADER_BYTES + MAX_MESSAGE_BYTES + encoded.len());
        }
    }

    #[test]
    fn invalid_headers_are_errors() {
        for (length, kind, detail) in
            [(u32::MAX, KIND_REQUEST, 0), (0, 9, 0), (0, KIND_REQUEST, 99), (0, KIND_REPLY, 0)]
        {
            let mut input = BytesMut::from(&[&length.to_be_bytes()[..], &[kind, detail], &[0; 8]].concat()[..]);
            assert_eq!(Frame::decode(&mut input).unwrap_err().kind(), io::ErrorKind::InvalidData);
        }
    }
}
