//! The certificate that a process presents. Each handshake reads its file, so a renewal needs no restart or signal.
//!
//! Files that are missing, half copied or wrong never replace a working pair.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::UNIX_EPOCH;

use pandofs_cluster::{Certificate, CredentialFiles, Credentials};
use rustls::SignatureScheme;
use rustls::client::ResolvesClientCert;
use rustls::crypto::CryptoProvider;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use crate::HostError;

#[derive(Debug)]
pub(crate) struct ReloadingKey {
    files: CredentialFiles,
    provider: Arc<CryptoProvider>,
    current: Mutex<Arc<CertifiedKey>>,
}

impl ReloadingKey {
    pub fn load(files: CredentialFiles, provider: Arc<CryptoProvider>) -> Result<Self, HostError> {
        Ok(Self { current: Mutex::new(load_key(&files, &provider)?), files, provider })
    }

    /// Of the certificate that the next handshake presents, in seconds since the Unix epoch.
    pub fn get_expiry(&self) -> Option<u64> {
        let certificate = Certificate::parse(self.refresh_key().cert.first()?)?;
        Some(certificate.expires_at.duration_since(UNIX_EPOCH).ok()?.as_secs())
    }

    fn refresh_key(&self) -> Arc<CertifiedKey> {
        let mut current = self.current.lock().unwrap_or_else(PoisonError::into_inner);
        if !self.files.load_certificate().is_ok_and(|certificate| current.cert == [certificate.der]) {
            let checked = self.files.check_certificate().map_err(HostError::from);
            match checked.and_then(|()| load_key(&self.files, &self.provider)) {
                Ok(key) => {
                    tracing::info!(path = ?self.files.certificate_path, "certificate reloaded");
                    *current = key;
                }
                Err(error) => tracing::warn!(%error, "cannot reload the certificate; the previous one stays in use"),
            }
        }
        current.clone()
    }
}

fn load_key(files: &CredentialFiles, provider: &CryptoProvider) -> Result<Arc<CertifiedKey>, HostError> {
    let Credentials { certificate, private_key } = files.load_credentials()?;
    CertifiedKey::from_der(vec![certificate.der], private_key, provider).map(Arc::new).map_err(HostError::Credentials)
}

impl ResolvesServerCert for ReloadingKey {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.refresh_key())
    }
}

impl ResolvesClientCert for ReloadingKey {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.refresh_key())
    }

    fn has_certs(&self) -> bool {
        true
    }
}
