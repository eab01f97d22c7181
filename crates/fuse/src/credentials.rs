//! The credentials of the process behind a request.

use fuser::Request;
use pandofs_client::Credentials;

/// The id of `nobody`. The kernel withholds ids only from idmapped mounts, which are not negotiated.
const OVERFLOW_ID: u32 = 65_534;

/// For requests whose permissions do not depend on groups, or were checked when their handle was opened.
pub(crate) fn get_primary_credentials(request: &Request) -> Credentials {
    let (uid, gid) = (request.uid().unwrap_or(OVERFLOW_ID), request.gid().unwrap_or(OVERFLOW_ID));
    Credentials { uid, gid, groups: Vec::new() }
}

/// FUSE does not carry supplementary groups, so they are read from `/proc`, for each request because a thread can change
/// them at any time. A thread that cannot be found there, as in another PID namespace, has none.
pub(crate) fn read_credentials(request: &Request) -> Credentials {
    let mut credentials = get_primary_credentials(request);
    if !credentials.is_root()
        && let Ok(status) = std::fs::read(format!("/proc/{}/status", request.pid()))
    {
        credentials.groups = parse_groups(&String::from_utf8_lossy(&status));
    }
    credentials
}

fn parse_groups(status: &str) -> Vec<u32> {
    let groups = status.lines().find_map(|line| line.strip_prefix("Groups:")).unwrap_or_default();
    groups.split_ascii_whitespace().filter_map(|group| group.parse().ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_the_groups_line() {
        assert_eq!(
            parse_groups("Name:\tGroups: 0\nGid:\t5\t5\t5\t5\nGroups:\t4 27 1000 \nNStgid:\t9\n"),
            [4, 27, 1000]
        );
        assert_eq!(parse_groups("Name:\tsh\nGroups:\t \n"), [0u32; 0]);
    }
}
