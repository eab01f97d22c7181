//! Certificates. Each names one [`Role`] in its subject alternative name, and none depends on an address.

use pandofs_transport::Role;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

/// What a process needs to authenticate itself and its peers.
pub struct Credentials {
    pub authority: CertificateDer<'static>,
    pub certificate: CertificateDer<'static>,
    pub private_key: PrivateKeyDer<'static>,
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

pub(crate) struct PemPair {
    pub certificate: String,
    pub private_key: String,
}

pub(crate) struct Authority(Issuer<'static, KeyPair>);

fn create_authority_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "PandoFS cluster authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

impl Authority {
    pub fn generate_pair() -> Result<PemPair, rcgen::Error> {
        let key = KeyPair::generate()?;
        let certificate = create_authority_parameters().self_signed(&key)?;
        Ok(PemPair { certificate: certificate.pem(), private_key: key.serialize_pem() })
    }

    /// `private_key` is from [`Self::generate_pair`].
    pub fn load(private_key: &str) -> Result<Self, rcgen::Error> {
        Ok(Self(Issuer::new(create_authority_parameters(), KeyPair::from_pem(private_key)?)))
    }

    pub fn issue_certificate(&self, role: Role) -> Result<PemPair, rcgen::Error> {
        let name = get_certificate_name(role);
        let mut parameters = CertificateParams::new([name.clone()])?;
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        if matches!(role, Role::Node(_)) {
            parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let key = KeyPair::generate()?;
        Ok(PemPair { certificate: parameters.signed_by(&key, &self.0)?.pem(), private_key: key.serialize_pem() })
    }
}
