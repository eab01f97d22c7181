//! The log of rejected connections. A dialer retries several times a second, so each cause is logged once per period.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_secs(60);
const MAX_LINES_PER_PERIOD: usize = 256;

pub(crate) struct RejectionLog {
    period_start: Instant,
    logged_causes: BTreeSet<(IpAddr, String)>,
}

impl RejectionLog {
    pub fn new() -> Self {
        Self { period_start: Instant::now(), logged_causes: BTreeSet::new() }
    }

    pub fn log_rejection(&mut self, address: SocketAddr, error: &io::Error) {
        if self.admit_cause((address.ip(), error.to_string()), Instant::now()) {
            tracing::warn!(%address, %error, "connection rejected");
        }
    }

    fn admit_cause(&mut self, cause: (IpAddr, String), now: Instant) -> bool {
        if now - self.period_start >= PERIOD {
            self.period_start = now;
            self.logged_causes.clear();
        }
        self.logged_causes.len() < MAX_LINES_PER_PERIOD && self.logged_causes.insert(cause)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn each_cause_is_logged_once_per_period_up_to_the_limit() {
        let mut log = RejectionLog::new();
        let start = log.period_start;
        let mut count_lines = |cause_count: usize, now| {
            let causes = (0..1000).map(|index| (Ipv4Addr::LOCALHOST.into(), (index % cause_count).to_string()));
            causes.filter(|cause| log.admit_cause(cause.clone(), now)).count()
        };
        assert_eq!(count_lines(2, start), 2);
        assert_eq!(count_lines(2, start + PERIOD / 2), 0);
        assert_eq!(count_lines(2, start + PERIOD), 2);
        assert_eq!(count_lines(1000, start + PERIOD * 2), MAX_LINES_PER_PERIOD);
    }
}
