//! Requests and replies between file system clients and nodes.
