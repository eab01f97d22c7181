//! The messages on `/dev/fuse` after `INIT`, with the layouts of `linux/fuse.h`.
//!
//! `fuser` mounts and negotiates, but reads requests only on threads of its own. That costs each request a further wake-up, so the
//! event loop reads them here. See `journal/writing-tools.md`.

mod device;
mod listing;
mod request;
mod responder;

pub(crate) use self::device::Device;
pub(crate) use self::listing::{ReplyDirectory, ReplyDirectoryPlus};
pub(crate) use self::request::{Header, Operation, Request};
pub(crate) use self::responder::{Responder, put_attributes, put_entry, put_open};
