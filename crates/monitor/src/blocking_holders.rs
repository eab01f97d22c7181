//! The mounts that keep the delegation of a file although other writers wait for it.

use std::cmp::Reverse;
use std::time::Duration;

use pandofs_client::BlockingHolder;
use serde::Serialize;

use crate::escape_path;
use crate::text::{format_duration, format_names};

/// A handover that works takes milliseconds.
const MIN_BLOCKED_TIME: Duration = Duration::from_secs(2);

#[derive(Debug, PartialEq, Serialize)]
pub struct BlockingHolderReport {
    /// `HOST:MOUNT_POINT` for a mount. Empty if the client has not named itself to the current leader.
    pub holder: String,
    pub inode: u64,
    pub blocked_seconds: f64,
    pub waiter_count: u32,
}

/// Those that have blocked others for longest come first.
pub(crate) fn create_holder_reports(mut holders: Vec<BlockingHolder>) -> Vec<BlockingHolderReport> {
    holders.retain(|holder| holder.blocked_time >= MIN_BLOCKED_TIME);
    holders.sort_by_key(|holder| Reverse(holder.blocked_time));
    let create_report = |BlockingHolder { inode, description, blocked_time, waiter_count, .. }| BlockingHolderReport {
        holder: description,
        inode: inode.0,
        blocked_seconds: blocked_time.as_secs_f64(),
        waiter_count,
    };
    holders.into_iter().map(create_report).collect()
}

pub(crate) fn describe_holders(holders: &[BlockingHolderReport]) -> Option<String> {
    let describe_holder = |report: &BlockingHolderReport| {
        let name =
            if report.holder.is_empty() { "an unnamed client".into() } else { escape_path(report.holder.as_bytes()) };
        format!("{name} (inode {}, for {})", report.inode, format_duration(report.blocked_seconds))
    };
    let names = format_names(holders.iter().map(describe_holder));
    (!holders.is_empty()).then(|| format!("writers wait for a mount that has not saved its edits: {names}"))
}

#[cfg(test)]
mod tests {
    use pandofs_client::{HolderId, Inode};

    use super::*;

    #[test]
    fn holders_are_named_longest_first_and_escaped_and_a_handover_is_omitted() {
        let create_holder = |(description, seconds): (&str, u64)| BlockingHolder {
            inode: Inode(seconds),
            holder: HolderId(1),
            description: description.into(),
            blocked_time: Duration::from_secs(seconds),
            waiter_count: 1,
        };
        let reports = create_holder_reports([("", 3), ("quick:/mnt", 1), ("host:/a\nb", 20)].map(create_holder).into());
        let expected = r"host:/a\nb (inode 20, for 20 s), an unnamed client (inode 3, for 3 s)";
        assert_eq!(describe_holders(&reports).unwrap().split_once(": ").unwrap().1, expected);
        assert_eq!(describe_holders(&[]), None);
    }
}
