//! Replicated records, merge rules and pins, as pure functions.
