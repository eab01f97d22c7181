//! The certificate at the other end of a connection. No connection outlives the revocation of its peer.

use std::io;
use std::pin::pin;

use futures_util::future::select;
use pandofs_cluster_config::{Certificate, RevocationList, Revocations};
use rustls::CommonState;

use crate::frame::create_protocol_error;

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
        select(pin!(revocation), pin!(connection)).await.factor_first().0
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
