//! Probes, through which the simulator sees that a rare branch was reached.
//!
//! They exist only in builds with debug assertions. That is a property of the profile, so no dependency can enable
//! them in a release build, as it could a feature.

use std::any::Any;
use std::cell::RefCell;

pub const ARE_PROBES_ENABLED: bool = cfg!(debug_assertions);

/// Receives the name and the value of each probe that is reached. It must not reach a probe itself.
pub type ProbeObserver = Box<dyn FnMut(&'static str, &dyn Any)>;

thread_local! {
    static OBSERVER: RefCell<Option<ProbeObserver>> = const { RefCell::new(None) };
}

/// Replaces the observer of the calling thread.
pub fn set_observer(observer: Option<ProbeObserver>) {
    OBSERVER.set(observer);
}

/// The implementation of [`probe!`](crate::probe!).
pub fn notify_observer<T: Any>(name: &'static str, create_value: impl FnOnce() -> T) {
    OBSERVER.with_borrow_mut(|observer| observer.as_mut().map(|observe| observe(name, &create_value())));
}

/// Reports that this line was reached: `probe!(NAME)`, `probe!(NAME if CONDITION)` or `probe!(NAME with VALUE)`. The
/// expressions must have no side effect. The simulator requires each name to be listed in its `coverage` module.
#[macro_export]
macro_rules! probe {
    ($name:literal) => {
        $crate::probe!($name with ())
    };
    ($name:literal if $condition:expr) => {
        if $crate::probe::ARE_PROBES_ENABLED && $condition {
            $crate::probe::notify_observer($name, || ());
        }
    };
    ($name:literal with $value:expr) => {
        if $crate::probe::ARE_PROBES_ENABLED {
            $crate::probe::notify_observer($name, || $value);
        }
    };
}
