//! The certificate at the other end of a connection. No connection outlives the revocation or the expiry of its peer.

use std::io;
use std::pin::pin;
use std::time::{Duration, SystemTime};

use futures_util::future::select;
use pandofs_cluster_config::{Certificate, RevocationList, Revocations};
use rustls::CommonState;

use crate::frame::create_protocol_error;

/// The wall clock can step during a sleep.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct PeerCertificate {
    /// `None` if it is not the certificate of a role, which counts as revoked.
    certificate: Option<Certificate>,
    revocations: Revocations,
}

impl PeerCertificate {
    /// `session` has completed its TLS handshake.
    pub fn new(session: &CommonState, revocations: Revocations) -> Self {
        let der = session.peer_certificates().and_then(<[_]>::first);
        Self { certificate: der.and_then(|der| Certificate::parse(der)), revocations }
    }

    pub fn check_revocation(&self) -> io::Result<()> {
        if self.is_listed(&self.revocations.get_list()) { Err(self.create_error()) } else { Ok(()) }
    }

    /// Returns the reason for which the connection has ended.
    pub async fn run_until_revoked(&self, connection: impl Future<Output = io::Error>) -> io::Error {
        let revocation = async {
            self.revocations.wait_for_list(|list| self.is_listed(list)).await;
            self.create_error()
        };
        let invalidation = async { select(pin!(revocation), pin!(self.wait_for_expiry())).await.factor_first().0 };
        select(pin!(invalidation), pin!(connection)).await.factor_first().0
    }

    async fn wait_for_expiry(&self) -> io::Error {
        let Some(Certificate { holder, serial, expires_at, .. }) = &self.certificate else {
            return self.create_error();
        };
        while let Ok(remaining_time) = expires_at.duration_since(SystemTime::now()) {
            tokio::time::sleep(remaining_time.min(EXPIRY_CHECK_INTERVAL)).await;
        }
        create_protocol_error(format!("certificate {serial} of {holder} has expired"))
    }

    fn is_listed(&self, list: &RevocationList) -> bool {
        self.certificate.as_ref().is_none_or(|certificate| list.get_serials().contains(&certificate.serial))
    }

    fn create_error(&self) -> io::Error {
        create_protocol_error(match &self.certificate {
            Some(Certificate { holder, serial, .. }) => format!("certificate {serial} of {holder} is revoked"),
            None => "the certificate names no holder or no role".into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use pandofs_cluster_config::{ClusterConfig, ClusterDirectory};
    use pandofs_transport::Role;

    use super::*;

    #[test]
    fn a_connection_ends_when_its_certificate_expires() {
        let format_node =
            |index| format!("{{name='a-{index}', address='127.0.0.1:1{index}', data_address='127.0.0.1:2{index}'}}");
        let text =
            format!("format_version = 1\n[[sites]]\nname = 'a'\nnodes = [{}]", [0, 1, 2].map(format_node).join(","));
        let directory = tempfile::tempdir().unwrap();
        let cluster = ClusterDirectory::initialize(directory.path(), &ClusterConfig::parse(&text).unwrap()).unwrap();
        let mut certificate = cluster.get_credential_files(Role::Administrator).load_certificate().unwrap();
        let expires_at = SystemTime::now() + Duration::from_millis(50);
        certificate.expires_at = expires_at;
        let peer = PeerCertificate { certificate: Some(certificate), revocations: Revocations::default() };
        let connection = async {
            tokio::time::sleep(Duration::from_secs(5)).await;
            io::Error::other("the connection has outlived the certificate")
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let error = runtime.block_on(peer.run_until_revoked(connection));
        assert!(error.to_string().ends_with("has expired") && SystemTime::now() >= expires_at, "{error}");
    }
}
