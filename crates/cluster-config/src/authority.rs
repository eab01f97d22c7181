//! The certificate authority, in the `certificates` directory of the cluster directory that `initialize` created.
//!
//! | Entry | Contents |
//! |---|---|
//! | `authority.key` | The key that signs certificates and revocation lists |
//! | `HOLDER.pem`, `HOLDER.key` | The current certificate and key of each holder |
//! | `issued/SERIAL.pem` | Every certificate. It is written first, so whatever is in use can be revoked |

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use pandofs_transport::{NEWEST_PROTOCOL_VERSION, Role};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose, RevokedCertParams, SanType,
};

use crate::certificate::{CLUSTER_NAME_SUFFIX, PROTOCOL_NAME_SUFFIX};
use crate::directory::{AUTHORITY_NAME, CERTIFICATE_DIRECTORY_NAME};
use crate::files::{PRIVATE_MODE, PUBLIC_MODE, attach_path, load_pem, replace_file};
use crate::validation::is_valid_machine_name;
use crate::{
    CLUSTER_FILE_NAME, Certificate, ClusterDirectory, ClusterError, RevocationList, Serial, get_certificate_name,
};

pub const DEFAULT_VALIDITY_DAYS: u16 = 730;
const DIRECTORY_MODE: u32 = 0o755;
const ISSUED_DIRECTORY_NAME: &str = "issued";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CertificateState {
    Current,
    /// Its holder has a newer one. Peers accept it until it expires or is revoked.
    Superseded,
    Revoked,
}

pub struct Authority<'a> {
    cluster: &'a ClusterDirectory,
    issuer: Issuer<'static, KeyPair>,
}

/// Its validity is rcgen's default, which ends in the year 4096.
fn create_authority_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "PandoFS cluster authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    parameters
}

impl<'a> Authority<'a> {
    pub fn load(cluster: &'a ClusterDirectory) -> Result<Self, ClusterError> {
        let path = cluster.get_pem_path(AUTHORITY_NAME, "key");
        let key = fs::read_to_string(&path).map_err(|cause| match cause.kind() {
            io::ErrorKind::NotFound => ClusterError::MissingAuthorityKey { path: path.clone() },
            _ => attach_path(&path)(cause),
        })?;
        Ok(Self { cluster, issuer: Issuer::new(create_authority_parameters(), KeyPair::from_pem(&key)?) })
    }

    pub(crate) fn create(
        cluster: &'a ClusterDirectory,
        inherited_cluster_id: Option<&str>,
    ) -> Result<Self, ClusterError> {
        let (key, mut parameters) = (KeyPair::generate()?, create_authority_parameters());
        let name = match inherited_cluster_id {
            Some(id) => format!("{id}{CLUSTER_NAME_SUFFIX}"),
            None => format!("{NEWEST_PROTOCOL_VERSION}{PROTOCOL_NAME_SUFFIX}"),
        };
        parameters.subject_alt_names.push(SanType::DnsName(name.try_into()?));
        write_pair(cluster, AUTHORITY_NAME, &parameters.self_signed(&key)?, &key)?;
        Self::load(cluster)
    }

    /// Issues the certificates with which the authority's own directory serves as that of each of `roles`.
    pub(crate) fn issue_role_certificates(&self, roles: impl IntoIterator<Item = Role>) -> Result<(), ClusterError> {
        let issue = |role| self.sign_pair(&self.cluster.get_file_stem(role), role, DEFAULT_VALIDITY_DAYS).map(drop);
        roles.into_iter().try_for_each(issue)
    }

    /// Issues the first certificate of `holder`.
    pub fn issue_certificate(&self, holder: &str, role: Role, day_count: u16) -> Result<Certificate, ClusterError> {
        let refuse = |reason| Err(ClusterError::InvalidHolder { name: holder.into(), reason });
        if !is_valid_machine_name(holder) {
            return refuse("expected up to 64 letters, digits and '_', and after the first character '.' and '-'");
        } else if holder.starts_with("node-") {
            return refuse("the prefix \"node-\" is reserved for nodes");
        } else if self.cluster.get_pem_path(holder, "pem").exists() {
            return refuse("it is in use; `pandofs certificate renew` replaces a certificate");
        }
        self.sign_pair(holder, role, day_count)
    }

    /// Gives `holder` a new key and certificate. Its earlier certificates stay valid.
    pub fn renew_certificate(&self, holder: &str, day_count: u16) -> Result<Certificate, ClusterError> {
        self.sign_pair(holder, self.load_current_certificate(holder)?.role, day_count)
    }

    pub fn load_current_certificate(&self, holder: &str) -> Result<Certificate, ClusterError> {
        let path = self.cluster.get_pem_path(holder, "pem");
        if holder == AUTHORITY_NAME || holder.contains('/') || !path.exists() {
            let holders = BTreeSet::from_iter(self.list_certificates()?.into_iter().map(|(each, _)| each.holder));
            let expected = holders.into_iter().collect();
            return Err(ClusterError::UnknownName { kind: "certificate", name: holder.into(), expected });
        }
        Certificate::load(&path)
    }

    /// Every certificate that was ever issued, by holder and state.
    pub fn list_certificates(&self) -> Result<Vec<(Certificate, CertificateState)>, ClusterError> {
        let directory = self.get_directory().join(ISSUED_DIRECTORY_NAME);
        let (revoked, mut certificates) = (self.cluster.get_revocations().get_list(), Vec::new());
        for entry in fs::read_dir(&directory).map_err(attach_path(&directory))? {
            let path = entry.map_err(attach_path(&directory))?.path();
            if path.extension().is_some_and(|extension| extension == "pem") {
                let certificate = Certificate::load(&path)?;
                let state = match load_pem(&self.cluster.get_pem_path(&certificate.holder, "pem")) {
                    _ if revoked.get_serials().contains(&certificate.serial) => CertificateState::Revoked,
                    Ok(current) if certificate.der == current => CertificateState::Current,
                    _ => CertificateState::Superseded,
                };
                certificates.push((certificate, state));
            }
        }
        certificates.sort_by_cached_key(|(each, state)| (each.holder.clone(), *state, each.expires_at));
        Ok(certificates)
    }

    /// Adds `serials` to the revocation list of this directory. It informs no node.
    pub fn revoke_certificates(&self, serials: impl IntoIterator<Item = Serial>) -> Result<(), ClusterError> {
        let mut revoked = self.cluster.get_revocations().get_list().get_serials().clone();
        revoked.extend(serials);
        let now = SystemTime::now().into();
        let create_entry = |serial: &Serial| RevokedCertParams {
            serial_number: serial.0.to_bytes_be().into(),
            revocation_time: now,
            reason_code: None,
            invalidity_date: None,
        };
        let parameters = CertificateRevocationListParams {
            this_update: now,
            next_update: create_authority_parameters().not_after,
            crl_number: (revoked.len() as u64).into(),
            issuing_distribution_point: None,
            revoked_certs: revoked.iter().map(create_entry).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        let signed = parameters.signed_by(&self.issuer)?;
        let list = RevocationList::parse(signed.der(), &self.cluster.load_authority_certificate()?)?;
        list.write_file(&self.get_directory())?;
        self.cluster.get_revocations().adopt_list(list.into());
        Ok(())
    }

    /// Creates or updates the cluster directory of a machine that has the roles of `holders`.
    pub fn export_directory(&self, holders: &[String], output_directory: &Path) -> Result<(), ClusterError> {
        let refuse = |reason| Err(ClusterError::Export { path: output_directory.into(), reason });
        let certificate_directory = output_directory.join(CERTIFICATE_DIRECTORY_NAME);
        let get_output_path = |stem: &str, extension| certificate_directory.join(format!("{stem}.{extension}"));
        let authority = self.cluster.load_authority_certificate()?;
        if get_output_path(AUTHORITY_NAME, "key").exists() {
            return refuse("it holds the key of an authority".into());
        } else if load_pem(&get_output_path(AUTHORITY_NAME, "pem")).is_ok_and(|existing| authority != existing) {
            return refuse("its certificates are from another cluster or a replaced authority".into());
        }
        let (revoked, mut holders_by_stem) = (self.cluster.get_revocations().get_list(), BTreeMap::new());
        for holder in holders {
            let certificate = self.load_current_certificate(holder)?;
            if revoked.get_serials().contains(&certificate.serial) {
                return refuse(format!("the certificate of {holder} is revoked; renew it first"));
            } else if !self.has_key(&certificate)? {
                return refuse(format!("the key of {holder} does not match its certificate; renew it first"));
            } else if let Role::Node(node) = certificate.role
                && self.cluster.get_config().find_node(node).is_none_or(|node| *holder != format!("node-{}", node.name))
            {
                return refuse(format!(
                    "the cluster file lacks the node of {holder}; repeat the command that added it"
                ));
            } else if let Some(other) = holders_by_stem.insert(self.cluster.get_file_stem(certificate.role), holder) {
                return refuse(format!("{other} and {holder} have the same role"));
            }
        }
        // A mount prefers the trusted certificate.
        let [plain, trusted] =
            [false, true].map(|is_root_trusted| self.cluster.get_file_stem(Role::Client { is_root_trusted }));
        if holders_by_stem.contains_key(&plain)
            && !holders_by_stem.contains_key(&trusted)
            && get_output_path(&trusted, "key").exists()
        {
            return refuse(format!(
                "its {trusted}.key would keep root trusted; delete that, or export both certificates"
            ));
        }
        // Whatever the umask is, the user that runs a node must be able to reach its key.
        fs::create_dir_all(&certificate_directory)
            .and_then(|()| fs::set_permissions(&certificate_directory, Permissions::from_mode(DIRECTORY_MODE)))
            .map_err(attach_path(&certificate_directory))?;
        for (stem, holder) in holders_by_stem {
            copy_file(&self.cluster.get_pem_path(holder, "key"), &get_output_path(&stem, "key"), PRIVATE_MODE)?;
            copy_file(&self.cluster.get_pem_path(holder, "pem"), &get_output_path(&stem, "pem"), PUBLIC_MODE)?;
        }
        let authority_path = self.cluster.get_pem_path(AUTHORITY_NAME, "pem");
        copy_file(&authority_path, &get_output_path(AUTHORITY_NAME, "pem"), PUBLIC_MODE)?;
        // A copy of the export must also replace the list of a former authority.
        if !revoked.get_serials().is_empty() || !RevocationList::has_file(&certificate_directory) {
            revoked.write_file(&certificate_directory)?;
        }
        let cluster_file = self.cluster.get_path().join(CLUSTER_FILE_NAME);
        copy_file(&cluster_file, &output_directory.join(CLUSTER_FILE_NAME), PUBLIC_MODE)
    }

    /// False after a renewal that has replaced only the key.
    fn has_key(&self, certificate: &Certificate) -> Result<bool, ClusterError> {
        let path = self.cluster.get_pem_path(&certificate.holder, "key");
        let key = KeyPair::from_pem(&fs::read_to_string(&path).map_err(attach_path(&path))?)?;
        Ok(certificate.has_public_key(key.public_key_raw()))
    }

    fn get_directory(&self) -> PathBuf {
        self.cluster.get_path().join(CERTIFICATE_DIRECTORY_NAME)
    }

    /// The validity starts in 1975, rcgen's default, so a peer whose clock is behind accepts a new certificate. rcgen
    /// derives the serial number from the new key.
    fn sign_pair(&self, holder: &str, role: Role, day_count: u16) -> Result<Certificate, ClusterError> {
        let mut parameters = CertificateParams::new([get_certificate_name(role)])?;
        parameters.distinguished_name.push(DnType::CommonName, holder);
        parameters.not_after = (SystemTime::now() + Duration::from_hours(24) * day_count.into()).into();
        parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        if matches!(role, Role::Node(_)) {
            parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let key = KeyPair::generate()?;
        let signed = parameters.signed_by(&key, &self.issuer)?;
        let certificate = Certificate::parse(signed.der()).expect("the parameters name a holder and a role");
        let record_path = self.get_directory().join(ISSUED_DIRECTORY_NAME).join(format!("{}.pem", certificate.serial));
        replace_file(&record_path, signed.pem().as_bytes(), PUBLIC_MODE)?;
        write_pair(self.cluster, holder, &signed, &key)?;
        Ok(certificate)
    }
}

/// The key comes first, because a running process reloads both files when the certificate changes.
fn write_pair(
    cluster: &ClusterDirectory,
    holder: &str,
    certificate: &rcgen::Certificate,
    key: &KeyPair,
) -> Result<(), ClusterError> {
    replace_file(&cluster.get_pem_path(holder, "key"), key.serialize_pem().as_bytes(), PRIVATE_MODE)?;
    replace_file(&cluster.get_pem_path(holder, "pem"), certificate.pem().as_bytes(), PUBLIC_MODE)
}

fn copy_file(source: &Path, destination: &Path, mode: u32) -> Result<(), ClusterError> {
    replace_file(destination, &fs::read(source).map_err(attach_path(source))?, mode)
}
