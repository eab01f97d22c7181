//! The check that the kernel lets a TCP connection keep enough bytes in flight for a long link.

use std::fs;

/// A node has up to 96 MiB in flight on 16 connections, and the kernel uses up to half of a buffer for its overhead.
const MIN_BUFFER_BYTES: u64 = 16 << 20;

/// Logs a warning for each limit that is too low.
pub fn warn_about_socket_buffers() {
    for name in ["tcp_rmem", "tcp_wmem"] {
        let setting = fs::read_to_string(format!("/proc/sys/net/ipv4/{name}")).unwrap_or_default();
        describe_low_limit(name, &setting).inspect(|warning| tracing::warn!("{warning}"));
    }
}

/// `setting` holds the minimum, default and maximum size.
fn describe_low_limit(name: &str, setting: &str) -> Option<String> {
    let [minimum, default, maximum] = Vec::from_iter(setting.split_whitespace())[..] else { return None };
    (maximum.parse::<u64>().ok()? < MIN_BUFFER_BYTES).then(|| {
        format!(
            "net.ipv4.{name} limits a connection to {maximum} bytes, which can slow the transfer of file data between sites; \
             run `sysctl net.ipv4.{name}='{minimum} {default} {MIN_BUFFER_BYTES}'`"
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_low_maximum_causes_a_warning() {
        let warning = describe_low_limit("tcp_wmem", "4096\t16384\t4194304\n").unwrap();
        assert!(warning.ends_with("`sysctl net.ipv4.tcp_wmem='4096 16384 16777216'`"), "{warning}");
        assert_eq!(describe_low_limit("tcp_wmem", "4096\t16384\t16777216\n"), None);
        assert_eq!(describe_low_limit("tcp_wmem", ""), None);
    }
}
