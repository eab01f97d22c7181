//! Whether the machine has processor time to spare, which an event loop then spends on latency.

use std::cell::Cell;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

const CHECK_INTERVAL: Duration = Duration::from_millis(20);

static CORE_COUNT: LazyLock<usize> = LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));

thread_local! {
    /// The result of the last check, and the time of the next one.
    pub(crate) static LAST_CHECK: Cell<(bool, Instant)> = Cell::new((false, Instant::now()));
}

/// Whether at least half of the cores were idle at the last check.
pub(crate) fn has_idle_cores() -> bool {
    let now = Instant::now();
    if now >= LAST_CHECK.get().1 {
        let load_average = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
        LAST_CHECK.set((shows_idle_cores(&load_average, *CORE_COUNT), now + CHECK_INTERVAL));
    }
    LAST_CHECK.get().0
}

/// The fourth field of `load_average` starts with the number of threads that are runnable now, including this one.
fn shows_idle_cores(load_average: &str, core_count: usize) -> bool {
    let runnable_count = load_average.split([' ', '/']).nth(3).and_then(|field| field.parse::<usize>().ok());
    runnable_count.is_some_and(|count| count <= core_count / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn at_least_half_of_the_cores_must_be_idle() {
        assert!(shows_idle_cores("9.00 9.00 9.00 4/900 77\n", 8));
        assert!(!shows_idle_cores("0.00 0.00 0.00 5/900 77\n", 8));
        assert!(!shows_idle_cores("", 8));
    }
}
