//! The certificate that a process presents. Each handshake reads its file, so a renewal needs no restart or signal.
//!
//! Files that are missing, half copied or wrong never replace a working pair.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::UNIX_EPOCH;

use pandofs_cluster_config::{Certificate, CredentialFiles, Credentials};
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
    state: Mutex<KeyState>,
}

#[derive(Debug)]
struct KeyState {
    key: Arc<CertifiedKey>,
    /// The error of the previous handshake's reload, which is not logged again.
    last_error: Option<String>,
}

impl ReloadingKey {
    pub fn load(files: CredentialFiles, provider: Arc<CryptoProvider>) -> Result<Self, HostError> {
        let state = Mutex::new(KeyState { key: load_key(&files, &provider)?, last_error: None });
        Ok(Self { files, provider, state })
    }

    /// Of the certificate that the next handshake presents, in seconds since the Unix epoch.
    pub fn get_expiry(&self) -> Option<u64> {
        let certificate = Certificate::parse(self.refresh_key().cert.first()?)?;
        Some(certificate.expires_at.duration_since(UNIX_EPOCH).ok()?.as_secs())
    }

    fn refresh_key(&self) -> Arc<CertifiedKey> {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let last_error = state.last_error.take();
        if !self.files.load_certificate().is_ok_and(|certificate| state.key.cert == [certificate.der]) {
            let checked = self.files.check_certificate().map_err(HostError::from);
            match checked.and_then(|()| load_key(&self.files, &self.provider)) {
                Ok(key) => {
                    tracing::info!(path = ?self.files.certificate_path, "certificate reloaded");
                    state.key = key;
                }
                Err(error) => {
                    state.last_error = Some(error.to_string());
                    if state.last_error != last_error {
                        tracing::warn!(%error, "cannot reload the certificate; the previous one stays in use");
                    }
                }
            }
        }
        state.key.clone()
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
