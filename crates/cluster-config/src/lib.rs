//! The cluster file, and the cluster directory that holds it together with the certificates.

mod authority;
mod certificate;
mod config;
mod credentials;
mod directory;
mod files;
mod revocation;
mod site_creation;
mod validation;

use std::path::PathBuf;

pub use authority::{Authority, CertificateState, DEFAULT_VALIDITY_DAYS};
pub use certificate::{Certificate, EXPIRY_WARNING_PERIOD, Serial, get_certificate_name};
pub use config::{ClusterConfig, DEFAULT_DATA_SHARD_COUNT, FORMAT_VERSION, NodeConfig, SiteConfig, Tuning};
pub use credentials::{CredentialFiles, Credentials};
pub use directory::{CLUSTER_FILE_NAME, ClusterDirectory, get_first_cluster_id};
pub use revocation::{RevocationList, Revocations};
pub use validation::ConfigError;

#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: std::io::Error },
    #[error("{}: {cause}", path.display())]
    Config { path: PathBuf, cause: ConfigError },
    #[error("{}: invalid PEM file: {cause}", path.display())]
    Pem { path: PathBuf, cause: rustls::pki_types::pem::Error },
    #[error("{} already exists; initialisation never overwrites a cluster", path.display())]
    AlreadyInitialized { path: PathBuf },
    #[error(
        "the names and order of sites and nodes, data_shard_count and event_loop_count cannot change after initialisation"
    )]
    LayoutChanged,
    #[error("cannot append the site to the cluster file: {0}")]
    InvalidSite(String),
    #[error("the cluster has no {kind} named {name:?}; expected one of: {}", expected.join(", "))]
    UnknownName { kind: &'static str, name: String, expected: Vec<String> },
    #[error("cannot generate a certificate: {0}")]
    Generation(#[from] rcgen::Error),
    #[error("{}: {reason}", path.display())]
    InvalidCertificate { path: PathBuf, reason: String },
    #[error("invalid revocation list: {0}")]
    InvalidRevocationList(String),
    #[error("cannot use the certificate name {name:?}: {reason}")]
    InvalidHolder { name: String, reason: &'static str },
    #[error("{} does not exist; use the cluster directory that `pandofs init` created", path.display())]
    MissingAuthorityKey { path: PathBuf },
    #[error("cannot export to {}: {reason}", path.display())]
    Export { path: PathBuf, reason: String },
}
