//! A certificate names its holder in its common name, and one [`Role`] in its subject alternative name. It does not
//! depend on an address.

use std::fmt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use pandofs_transport::{NodeId, Role, SiteId};
use rustls::pki_types::CertificateDer;
use x509_parser::num_bigint::BigUint;
use x509_parser::parse_x509_certificate;
use x509_parser::prelude::{GeneralName, X509Certificate};

use crate::ClusterError;
use crate::files::load_pem;

/// How long before its expiry a certificate is reported.
pub const EXPIRY_WARNING_PERIOD: Duration = Duration::from_hours(30 * 24);
/// Follows the cluster id in the DNS name of an authority that has replaced another.
pub(crate) const CLUSTER_NAME_SUFFIX: &str = ".cluster.pandofs.invalid";
/// Follows the protocol version of the founding release in the DNS name of a cluster's first authority, from version 5 on.
pub(crate) const PROTOCOL_NAME_SUFFIX: &str = ".protocol.pandofs.invalid";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Serial(pub(crate) BigUint);

impl fmt::Display for Serial {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:040x}", self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    /// The name by which the authority renews and revokes it.
    pub holder: String,
    pub role: Role,
    pub serial: Serial,
    pub expires_at: SystemTime,
    pub der: CertificateDer<'static>,
}

impl Certificate {
    /// `None` unless `der` is the certificate of a role. The signature is not checked.
    pub fn parse(der: &[u8]) -> Option<Self> {
        let (_, parsed) = parse_x509_certificate(der).ok()?;
        Some(Self {
            holder: parsed.subject().iter_common_name().next()?.as_str().ok()?.into(),
            role: parse_certificate_name(find_dns_name(&parsed)?)?,
            serial: Serial(parsed.serial.clone()),
            expires_at: parsed.validity().not_after.to_datetime().into(),
            der: der.to_vec().into(),
        })
    }

    /// Whether it has expired at `now`, or will within [`EXPIRY_WARNING_PERIOD`].
    pub fn is_expiring(&self, now: SystemTime) -> bool {
        self.expires_at <= now + EXPIRY_WARNING_PERIOD
    }

    pub(crate) fn load(path: &Path) -> Result<Self, ClusterError> {
        Self::parse(&load_pem::<CertificateDer>(path)?).ok_or_else(|| ClusterError::InvalidCertificate {
            path: path.into(),
            reason: "it is not the certificate of a node, client or administrator".into(),
        })
    }

    pub(crate) fn has_public_key(&self, key: &[u8]) -> bool {
        parse_x509_certificate(&self.der).is_ok_and(|(_, parsed)| *parsed.public_key().subject_public_key.data == *key)
    }

    pub(crate) fn is_signed_by(&self, authority: &[u8]) -> bool {
        let parsed = parse_x509_certificate(&self.der).ok().zip(parse_x509_certificate(authority).ok());
        parsed.is_some_and(|((_, own), (_, authority))| own.verify_signature(Some(authority.public_key())).is_ok())
    }
}

fn find_dns_name<'a>(certificate: &'a X509Certificate) -> Option<&'a str> {
    match certificate.subject_alternative_name().ok()??.value.general_names.first()? {
        GeneralName::DNSName(name) => Some(name),
        _ => None,
    }
}

/// `None` if `authority` is the certificate of a cluster's first authority.
pub(crate) fn parse_inherited_cluster_id(authority: &[u8]) -> Option<String> {
    let (_, parsed) = parse_x509_certificate(authority).ok()?;
    Some(find_dns_name(&parsed)?.strip_suffix(CLUSTER_NAME_SUFFIX)?.into())
}

/// The protocol version of the release that has created the cluster, if `authority` states it.
pub(crate) fn parse_founding_protocol_version(authority: &[u8]) -> Option<u16> {
    let (_, parsed) = parse_x509_certificate(authority).ok()?;
    find_dns_name(&parsed)?.strip_suffix(PROTOCOL_NAME_SUFFIX)?.parse().ok()
}

/// The DNS name in the certificate that grants `role`. It is never resolved.
pub fn get_certificate_name(role: Role) -> String {
    match role {
        Role::Node(node) => format!("node-{}.site-{}.pandofs.invalid", node.index, node.site.0),
        Role::Client { is_root_trusted: false } => "client.pandofs.invalid".into(),
        Role::Client { is_root_trusted: true } => "root-trusted-client.pandofs.invalid".into(),
        Role::Administrator => "administrator.pandofs.invalid".into(),
    }
}

fn parse_certificate_name(name: &str) -> Option<Role> {
    let parse_node = || {
        let (index, site) = name.strip_prefix("node-")?.split_once(".site-")?;
        Some(Role::Node(NodeId { site: SiteId(site.split_once('.')?.0.parse().ok()?), index: index.parse().ok()? }))
    };
    let clients = [false, true].map(|is_root_trusted| Role::Client { is_root_trusted });
    let mut roles = parse_node().into_iter().chain(clients).chain([Role::Administrator]);
    roles.find(|&role| get_certificate_name(role) == name)
}
