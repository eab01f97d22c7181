//! The `read` system calls on a handle that bypasses the page cache. The kernel splits a long one into several requests,
//! of which only the first may move the file to another version.

use std::cell::RefCell;
use std::time::Duration;

use pandofs_runtime::HashMap;

use crate::context::MountState;
use crate::credentials::list_fields;

/// A call is forgotten this long after its last reply.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

struct DirectRead {
    /// The number of reads that the thread had completed before.
    read_count: u64,
    next_offset: u64,
    reply_time: Duration,
}

/// The calls that may continue, by thread id.
#[derive(Default)]
pub(crate) struct DirectReads(RefCell<HashMap<u32, DirectRead>>);

impl DirectReads {
    /// Returns the read count of `thread_id` if its request at `offset` continues its recorded call.
    pub async fn take_call(&self, mount: &MountState, thread_id: u32, offset: u64) -> Option<u64> {
        let call = self.0.borrow_mut().remove(&thread_id).filter(|call| call.next_offset == offset)?;
        get_read_count(mount, thread_id).await.filter(|&read_count| read_count == call.read_count)
    }

    pub fn record_call(&self, thread_id: u32, read_count: u64, next_offset: u64, now: Duration) {
        let mut calls = self.0.borrow_mut();
        if calls.len() == calls.capacity() {
            calls.retain(|_, call| now < call.reply_time + CALL_TIMEOUT);
        }
        calls.insert(thread_id, DirectRead { read_count, next_offset, reply_time: now });
    }
}

/// The kernel increments it when a `read` of `thread_id` returns. `None` if this process may not trace the thread.
pub(crate) async fn get_read_count(mount: &MountState, thread_id: u32) -> Option<u64> {
    let path = format!("/proc/{thread_id}/task/{thread_id}/io").into();
    let parse_count = |counters: &str| list_fields(counters, "syscr:").next()?.parse().ok();
    mount.system_call_reader.parse_file(mount.client.get_runtime(), path, parse_count).await?
}
