//! The cluster file and certificates.
