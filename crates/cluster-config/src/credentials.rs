//! The certificate and the key with which a process authenticates itself.

use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::SystemTime;

use pandofs_transport::Role;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::files::{attach_path, load_pem};
use crate::{Certificate, ClusterError};

const OTHER_USERS_MODE: u32 = 0o007;

pub struct Credentials {
    pub certificate: Certificate,
    pub private_key: PrivateKeyDer<'static>,
}

/// The files of one role. Each method reads them again, and so follows a renewal.
#[derive(Clone, Debug)]
pub struct CredentialFiles {
    pub(crate) role: Role,
    pub(crate) authority_path: PathBuf,
    pub certificate_path: PathBuf,
    pub(crate) key_path: PathBuf,
}

impl CredentialFiles {
    pub fn load_certificate(&self) -> Result<Certificate, ClusterError> {
        Certificate::load(&self.certificate_path)
    }

    pub fn is_key_readable(&self) -> bool {
        File::open(&self.key_path).is_ok()
    }

    pub fn load_credentials(&self) -> Result<Credentials, ClusterError> {
        let private_key = load_pem(&self.key_path).map_err(|error| match error {
            ClusterError::Io { path, cause } if cause.kind() == ErrorKind::PermissionDenied => {
                let reason =
                    format!("{cause}; run as the owner of this key, or `chown` it to the user of this process");
                ClusterError::InvalidCertificate { path, reason }
            }
            error => error,
        });
        Ok(Credentials { certificate: self.load_certificate()?, private_key: private_key? })
    }

    /// Names the cause for which every peer would refuse the certificate.
    pub fn check_certificate(&self) -> Result<(), ClusterError> {
        let refuse = |reason| Err(ClusterError::InvalidCertificate { path: self.certificate_path.clone(), reason });
        if !self.certificate_path.try_exists().map_err(attach_path(&self.certificate_path))? {
            return refuse("this command needs that certificate; `pandofs certificate export` provides it".into());
        }
        let certificate = self.load_certificate()?;
        if !certificate.is_signed_by(&load_pem::<CertificateDer>(&self.authority_path)?) {
            return refuse("it belongs to another cluster than authority.pem".into());
        } else if certificate.role != self.role {
            return refuse(format!("it was issued to {:?}, which has another role", certificate.holder));
        } else if certificate.expires_at <= SystemTime::now() {
            return refuse(format!("it has expired; run `pandofs certificate renew` for {:?}", certificate.holder));
        }
        if self.key_path.metadata().is_ok_and(|metadata| metadata.permissions().mode() & OTHER_USERS_MODE != 0) {
            tracing::warn!(path = ?self.key_path, "every user has access to the private key; run `chmod o=` on it");
        }
        Ok(())
    }
}
