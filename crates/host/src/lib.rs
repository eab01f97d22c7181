//! Production runtime, disk and mutual-TLS network.
