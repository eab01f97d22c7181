//! Totals of the work that this process has done, for `pandofs bench costs`. No decision may depend on them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, Once};

static REGISTRY: Mutex<Vec<&'static Counter>> = Mutex::new(Vec::new());

/// The implementation of [`count!`](crate::count!).
pub struct Counter {
    name: &'static str,
    value: AtomicU64,
    registration: Once,
}

impl Counter {
    pub const fn new(name: &'static str) -> Self {
        Self { name, value: AtomicU64::new(0), registration: Once::new() }
    }

    #[inline]
    pub fn add(&'static self, amount: u64) {
        self.registration.call_once(|| REGISTRY.lock().expect("no holder of the lock panics").push(self));
        self.value.fetch_add(amount, Ordering::Relaxed);
    }
}

/// The sum of the counters of each name.
pub fn read_counters() -> BTreeMap<String, u64> {
    let mut totals = BTreeMap::new();
    for counter in REGISTRY.lock().expect("no holder of the lock panics").iter() {
        *totals.entry(counter.name.into()).or_default() += counter.value.load(Ordering::Relaxed);
    }
    totals
}

/// Adds to a counter: `count!(NAME)`, `count!(NAME, AMOUNT)`, or `count!(NAME, time: DURATION)` for microseconds.
#[macro_export]
macro_rules! count {
    ($name:literal) => {
        $crate::count!($name, 1u64)
    };
    ($name:literal, time: $duration:expr) => {
        $crate::count!($name, $duration.as_micros())
    };
    ($name:literal, $amount:expr) => {{
        static COUNTER: $crate::counters::Counter = $crate::counters::Counter::new($name);
        COUNTER.add($amount as u64)
    }};
}
