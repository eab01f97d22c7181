//! File system calls and merges, as store transactions.
