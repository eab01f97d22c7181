//! Immutable, checksummed file data and its manifests.
