//! Checkers that are independent of the merge code.
