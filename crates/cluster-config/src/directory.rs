//! The cluster directory.
//!
//! | Entry | Contents |
//! |---|---|
//! | `cluster.toml` | The cluster file |
//! | `certificates/authority.pem` | The certificate that signs all others |
//! | `certificates/ROLE.pem`, `ROLE.key` | For `administrator`, `client`, `client-root-trusted` or `node-NODE` |
//! | `certificates/revocations.crl` | The revocation list. It is empty or absent if nothing is revoked |
//!
//! The directory that `initialize` creates also holds the files of the [`Authority`].

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use pandofs_transport::{Layout, NEWEST_PROTOCOL_VERSION, NodeId, ProtocolGate, Role, SiteId};
use rustls::pki_types::CertificateDer;

use crate::certificate::{parse_founding_protocol_version, parse_inherited_cluster_id};
use crate::files::{PUBLIC_MODE, attach_path, load_pem, replace_file};
use crate::{Authority, ClusterConfig, ClusterError, CredentialFiles, NodeConfig, Revocations, SiteConfig};

pub const CLUSTER_FILE_NAME: &str = "cluster.toml";
pub(crate) const CERTIFICATE_DIRECTORY_NAME: &str = "certificates";
pub(crate) const AUTHORITY_NAME: &str = "authority";

/// A cluster directory with its validated cluster file.
#[derive(Clone, Debug)]
pub struct ClusterDirectory {
    path: PathBuf,
    config: ClusterConfig,
    layout: Layout,
    revocations: Revocations,
    protocol_gate: ProtocolGate,
    /// From [`Self::load_exclusive`]. The last clone releases it.
    lock: Option<Arc<fs::File>>,
}

impl ClusterDirectory {
    /// Creates a cluster in `path` from a copy of `cluster_file`. Fails if `path` already holds one.
    pub fn initialize_from_file(path: &Path, cluster_file: &Path) -> Result<Self, ClusterError> {
        let text = fs::read_to_string(cluster_file).map_err(attach_path(cluster_file))?;
        Self::new(path, parse_config(cluster_file, &text)?).write_files(&text, None)
    }

    /// Creates a cluster in `path`. Fails if `path` already holds one.
    pub fn initialize(path: &Path, config: &ClusterConfig) -> Result<Self, ClusterError> {
        let text = config.to_toml();
        Self::new(path, parse_config(&path.join(CLUSTER_FILE_NAME), &text)?).write_files(&text, None)
    }

    /// Creates a directory in `path` with a new authority for this cluster, whose nodes can keep their data. It needs
    /// no key of this directory.
    pub fn replace_authority(&self, path: &Path) -> Result<Self, ClusterError> {
        Self::new(path, self.config.clone()).write_files(&self.read_cluster_file()?, Some(&self.load_cluster_id()?))
    }

    /// Creates a directory in `path` for a new cluster that continues from a backup of this one. Its id is that of the first
    /// cluster, a hyphen and the current time. It needs no key of this directory.
    pub fn create_restored_cluster(&self, path: &Path) -> Result<Self, ClusterError> {
        let time = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos();
        let cluster_id = format!("{}-{time:x}", get_first_cluster_id(&self.load_cluster_id()?));
        Self::new(path, self.config.clone()).write_files(&self.read_cluster_file()?, Some(&cluster_id))
    }

    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        let cluster_file = path.join(CLUSTER_FILE_NAME);
        let text = fs::read_to_string(&cluster_file).map_err(attach_path(&cluster_file))?;
        let cluster = Self::new(path, parse_config(&cluster_file, &text)?);
        cluster.load_revocation_file(&path.join(CERTIFICATE_DIRECTORY_NAME))?;
        Ok(cluster)
    }

    /// Like [`Self::load`], for a process that changes the cluster file or uses the [`Authority`]. It first waits until
    /// every other such process has dropped its value.
    pub fn load_exclusive(path: &Path) -> Result<Self, ClusterError> {
        let lock_path = path.join(CERTIFICATE_DIRECTORY_NAME);
        let lock = fs::File::open(&lock_path).and_then(|file| file.lock().map(|()| file));
        let lock = Some(Arc::new(lock.map_err(attach_path(&lock_path))?));
        Ok(Self { lock, ..Self::load(path)? })
    }

    /// Atomically replaces the cluster file with `config`, which must have the same layout.
    pub fn replace_config(&mut self, config: &ClusterConfig) -> Result<(), ClusterError> {
        let (text, cluster_file) = (config.to_toml(), self.path.join(CLUSTER_FILE_NAME));
        let config = parse_config(&cluster_file, &text)?;
        if config.to_layout() != self.layout {
            return Err(ClusterError::LayoutChanged);
        }
        self.write_cluster_file(&text)?;
        self.config = config;
        Ok(())
    }

    /// Appends `node` to the cluster file, which keeps its comments, after issuing its certificate. Does nothing if
    /// `site` has an equal node already.
    pub fn append_node(&mut self, site: SiteId, node: &NodeConfig) -> Result<NodeId, ClusterError> {
        if let Some((existing, _)) = self.config.list_site_nodes(site).find(|(_, existing)| *existing == node) {
            return Ok(existing);
        }
        let cluster_file = self.path.join(CLUSTER_FILE_NAME);
        let mut text = self.read_cluster_file()?;
        let keys = toml::to_string(node).map_err(io::Error::other).map_err(attach_path(&cluster_file))?;
        text += &format!("\n[[added_nodes.{}]]\n{keys}", self.layout.get_site_name(site));
        let changed = self.with_config(parse_config(&cluster_file, &text)?);
        let added = changed.find_node(&node.name)?;
        Authority::load(&changed)?.issue_role_certificates([Role::Node(added)])?;
        changed.write_cluster_file(&text)?;
        *self = changed;
        Ok(added)
    }

    /// Calls [`Self::append_site`] with the keys of a site that `site_file` holds.
    pub fn append_site_from_file(&mut self, site_file: &Path) -> Result<SiteId, ClusterError> {
        let text = fs::read_to_string(site_file).map_err(attach_path(site_file))?;
        let site = SiteConfig::parse(&text).map_err(|cause| ClusterError::Config { path: site_file.into(), cause })?;
        self.append_site(site)
    }

    /// Appends `site` to the cluster file as an added site, after issuing the certificates of its nodes. Does nothing if
    /// the file has an equal site already.
    pub fn append_site(&mut self, site: SiteConfig) -> Result<SiteId, ClusterError> {
        let site = SiteConfig { is_added: true, ..site };
        if self.config.sites.contains(&site) {
            return self.find_site(&site.name);
        }
        let cluster_file = self.path.join(CLUSTER_FILE_NAME);
        let existing_text = self.read_cluster_file()?;
        let table = toml::to_string(&BTreeMap::from([("sites", [&site])])).map_err(io::Error::other);
        let text = format!("{existing_text}\n{}", table.map_err(attach_path(&cluster_file))?);
        let config = ClusterConfig::parse(&text).map_err(|error| ClusterError::InvalidSite(error.message))?;
        let changed = self.with_config(config);
        let added = changed.find_site(&site.name)?;
        Authority::load(&changed)?.issue_role_certificates(changed.layout.list_nodes(added).map(Role::Node))?;
        changed.write_cluster_file(&text)?;
        *self = changed;
        Ok(added)
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_config(&self) -> &ClusterConfig {
        &self.config
    }

    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    pub fn find_site(&self, name: &str) -> Result<SiteId, ClusterError> {
        self.layout.find_site(name).ok_or_else(|| {
            let expected = self.layout.sites.iter().map(|site| site.name.clone()).collect();
            ClusterError::UnknownName { kind: "site", name: name.into(), expected }
        })
    }

    pub fn find_node(&self, name: &str) -> Result<NodeId, ClusterError> {
        let (node, _) = self.config.list_nodes().find(|(_, node)| node.name == name).ok_or_else(|| {
            let expected = self.config.list_nodes().map(|(_, node)| node.name.clone()).collect();
            ClusterError::UnknownName { kind: "node", name: name.into(), expected }
        })?;
        Ok(node)
    }

    /// # Panics
    /// If `node` is not in the cluster file.
    pub fn get_node(&self, node: NodeId) -> &NodeConfig {
        self.config.find_node(node).expect("node is in the cluster file")
    }

    pub fn get_node_name(&self, node: NodeId) -> &str {
        &self.get_node(node).name
    }

    pub fn get_data_directory(&self, node: NodeId) -> PathBuf {
        let node = self.get_node(node);
        self.path.join(node.data_directory.clone().unwrap_or_else(|| Path::new("data").join(&node.name)))
    }

    pub fn list_chunk_directories(&self, node: NodeId) -> Vec<PathBuf> {
        self.get_node(node).chunk_directories.iter().map(|directory| self.path.join(directory)).collect()
    }

    /// A fingerprint of the first certificate authority, which distinguishes this cluster from all others. A restore adds a suffix.
    pub fn load_cluster_id(&self) -> Result<String, ClusterError> {
        let authority = self.load_authority_certificate()?;
        Ok(parse_inherited_cluster_id(&authority).unwrap_or_else(|| blake3::hash(&authority).to_hex()[..32].into()))
    }

    pub fn load_authority_certificate(&self) -> Result<CertificateDer<'static>, ClusterError> {
        load_pem(&self.get_pem_path(AUTHORITY_NAME, "pem"))
    }

    pub fn get_credential_files(&self, role: Role) -> CredentialFiles {
        let stem = self.get_file_stem(role);
        CredentialFiles {
            role,
            authority_path: self.get_pem_path(AUTHORITY_NAME, "pem"),
            certificate_path: self.get_pem_path(&stem, "pem"),
            key_path: self.get_pem_path(&stem, "key"),
        }
    }

    /// The files with which a process connects as `role`. A client with a squashed root can also use the trusted certificate.
    pub fn select_credential_files(&self, role: Role) -> CredentialFiles {
        let (files, trusted) =
            (self.get_credential_files(role), self.get_credential_files(Role::Client { is_root_trusted: true }));
        let is_replaced = matches!(role, Role::Client { .. }) && !files.is_key_readable() && trusted.is_key_readable();
        if is_replaced { trusted } else { files }
    }

    /// What this process knows to be revoked. All clones of this directory share it.
    pub fn get_revocations(&self) -> &Revocations {
        &self.revocations
    }

    /// All clones of this directory share it. It is open from the start in a cluster that was created with the newest version.
    pub fn load_protocol_gate(&self) -> Result<ProtocolGate, ClusterError> {
        if parse_founding_protocol_version(&self.load_authority_certificate()?) >= Some(NEWEST_PROTOCOL_VERSION) {
            self.protocol_gate.open();
        }
        Ok(self.protocol_gate.clone())
    }

    fn new(path: &Path, config: ClusterConfig) -> Self {
        Self {
            path: path.into(),
            layout: config.to_layout(),
            config,
            revocations: Revocations::default(),
            protocol_gate: ProtocolGate::default(),
            lock: None,
        }
    }

    fn with_config(&self, config: ClusterConfig) -> Self {
        Self {
            revocations: self.revocations.clone(),
            protocol_gate: self.protocol_gate.clone(),
            lock: self.lock.clone(),
            ..Self::new(&self.path, config)
        }
    }

    pub(crate) fn get_file_stem(&self, role: Role) -> String {
        match role {
            Role::Node(node) => format!("node-{}", self.get_node_name(node)),
            Role::Client { is_root_trusted: false } => "client".into(),
            Role::Client { is_root_trusted: true } => "client-root-trusted".into(),
            Role::Administrator => "administrator".into(),
        }
    }

    pub(crate) fn get_pem_path(&self, stem: &str, extension: &str) -> PathBuf {
        self.path.join(CERTIFICATE_DIRECTORY_NAME).join(format!("{stem}.{extension}"))
    }

    /// The cluster file is written last, so a directory that can be loaded is complete.
    fn write_files(self, text: &str, inherited_cluster_id: Option<&str>) -> Result<Self, ClusterError> {
        let cluster_file = self.path.join(CLUSTER_FILE_NAME);
        if fs::read(&cluster_file).is_ok_and(|existing| existing != text.as_bytes()) {
            return Err(ClusterError::AlreadyInitialized { path: cluster_file });
        }
        fs::create_dir_all(&self.path).map_err(attach_path(&self.path))?;
        let certificate_directory = self.path.join(CERTIFICATE_DIRECTORY_NAME);
        fs::create_dir(&certificate_directory).map_err(|cause| match cause.kind() {
            io::ErrorKind::AlreadyExists => ClusterError::AlreadyInitialized { path: certificate_directory.clone() },
            _ => attach_path(&certificate_directory)(cause),
        })?;

        let nodes = self.config.list_nodes().map(|(node, _)| Role::Node(node));
        let clients = [false, true].map(|is_root_trusted| Role::Client { is_root_trusted });
        let authority = Authority::create(&self, inherited_cluster_id)?;
        authority.issue_role_certificates(nodes.chain(clients).chain([Role::Administrator]))?;
        if inherited_cluster_id.is_none() {
            self.write_creation_permits()?;
        }
        self.write_cluster_file(text)?;
        Ok(self)
    }

    fn read_cluster_file(&self) -> Result<String, ClusterError> {
        let cluster_file = self.path.join(CLUSTER_FILE_NAME);
        fs::read_to_string(&cluster_file).map_err(attach_path(&cluster_file))
    }

    fn write_cluster_file(&self, text: &str) -> Result<(), ClusterError> {
        replace_file(&self.path.join(CLUSTER_FILE_NAME), text.as_bytes(), PUBLIC_MODE)
    }
}

/// The id that the cluster with `cluster_id` had before any restore.
pub fn get_first_cluster_id(cluster_id: &str) -> &str {
    cluster_id.split_once('-').map_or(cluster_id, |(first_id, _)| first_id)
}

fn parse_config(path: &Path, text: &str) -> Result<ClusterConfig, ClusterError> {
    ClusterConfig::parse(text).map_err(|cause| ClusterError::Config { path: path.into(), cause })
}
