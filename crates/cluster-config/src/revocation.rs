//! Revocation lists: X.509 CRLs that the authority has signed.
//!
//! A revocation is final. Lists are therefore ordered by inclusion, not by time or number: a process replaces its list
//! only by a strict superset, so an old list, or one from a restored copy of the authority, reinstates nothing.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use tokio::sync::watch;
use x509_parser::{parse_x509_certificate, parse_x509_crl};

use crate::files::{PUBLIC_MODE, attach_path, replace_file};
use crate::{ClusterDirectory, ClusterError, Serial};

const FILE_NAME: &str = "revocations.crl";

/// A list whose signature has been checked. The default is the empty list, whose encoding is empty too.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct RevocationList {
    serials: BTreeSet<Serial>,
    der: Vec<u8>,
}

impl RevocationList {
    /// `authority` is the DER encoding of its certificate.
    pub fn parse(der: &[u8], authority: &[u8]) -> Result<Self, ClusterError> {
        if der.is_empty() {
            return Ok(Self::default());
        }
        let refuse = |reason: &str| ClusterError::InvalidRevocationList(reason.into());
        let (_, authority) = parse_x509_certificate(authority).map_err(|_| refuse("authority.pem is invalid"))?;
        let (_, list) = parse_x509_crl(der).map_err(|_| refuse("it is not a CRL in DER encoding"))?;
        list.verify_signature(authority.public_key())
            .map_err(|_| refuse("this cluster's authority did not sign it"))?;
        let serials = list.iter_revoked_certificates().map(|revoked| Serial(revoked.serial().clone())).collect();
        Ok(Self { serials, der: list.as_raw().into() })
    }

    pub fn get_serials(&self) -> &BTreeSet<Serial> {
        &self.serials
    }

    pub fn get_der(&self) -> &[u8] {
        &self.der
    }

    pub fn is_newer_than(&self, other: &Self) -> bool {
        self.serials.len() > other.serials.len() && self.serials.is_superset(&other.serials)
    }

    pub(crate) fn has_file(directory: &Path) -> bool {
        directory.join(FILE_NAME).exists()
    }

    /// Durably replaces the list that [`ClusterDirectory::load_revocation_file`] finds in `directory`.
    pub fn write_file(&self, directory: &Path) -> Result<(), ClusterError> {
        replace_file(&directory.join(FILE_NAME), &self.der, PUBLIC_MODE)
    }
}

/// The newest list that a process knows. Clones share it, also between threads.
#[derive(Clone, Debug, Default)]
pub struct Revocations(watch::Sender<Arc<RevocationList>>);

impl Revocations {
    pub fn get_list(&self) -> Arc<RevocationList> {
        self.0.borrow().clone()
    }

    /// Does nothing unless `list` is newer.
    pub fn adopt_list(&self, list: Arc<RevocationList>) {
        self.0.send_if_modified(|current| list.is_newer_than(current).then(|| *current = list).is_some());
    }

    /// Returns the first list that satisfies `condition`, which can be the current one.
    pub async fn wait_for_list(&self, condition: impl Fn(&RevocationList) -> bool) -> Arc<RevocationList> {
        self.0.subscribe().wait_for(|list| condition(list)).await.expect("self holds the sender").clone()
    }
}

impl ClusterDirectory {
    /// Removes the list in `directory`, unless this cluster's authority has signed it.
    pub fn remove_foreign_revocation_file(&self, directory: &Path) -> Result<(), ClusterError> {
        match self.load_revocation_file(directory) {
            Err(ClusterError::InvalidCertificate { path, .. }) => fs::remove_file(&path).map_err(attach_path(&path)),
            result => result,
        }
    }

    /// Adopts the list in `directory`, if there is one.
    pub fn load_revocation_file(&self, directory: &Path) -> Result<(), ClusterError> {
        let path = directory.join(FILE_NAME);
        let der = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result.map_err(attach_path(&path))?,
        };
        let list = RevocationList::parse(&der, &self.load_authority_certificate()?);
        let list = list.map_err(|error| ClusterError::InvalidCertificate { path, reason: error.to_string() })?;
        self.get_revocations().adopt_list(list.into());
        Ok(())
    }
}
