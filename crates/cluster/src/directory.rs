//! The cluster directory.
//!
//! It holds `cluster.toml`, and in `certificates/` a `NAME.pem` and a `NAME.key` for `authority`, `administrator`,
//! `client`, `client-root-trusted` and each `node-NODE`. A machine needs only `cluster.toml`, `authority.pem` and the
//! pair of its own role.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use pandofs_transport::{Layout, NodeId, Role, SiteId};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::certificates::{Authority, PemPair};
use crate::{ClusterConfig, ClusterError, Credentials, NodeConfig, SiteConfig};

pub const CLUSTER_FILE_NAME: &str = "cluster.toml";
const CERTIFICATE_DIRECTORY_NAME: &str = "certificates";
const AUTHORITY_NAME: &str = "authority";
const PUBLIC_MODE: u32 = 0o644;
const PRIVATE_MODE: u32 = 0o600;

/// A cluster directory with its validated cluster file.
#[derive(Clone, Debug)]
pub struct ClusterDirectory {
    path: PathBuf,
    config: ClusterConfig,
    layout: Layout,
}

impl ClusterDirectory {
    /// Creates a cluster in `path` from a copy of `cluster_file`. Fails if `path` already holds one.
    pub fn initialize_from_file(path: &Path, cluster_file: &Path) -> Result<Self, ClusterError> {
        let text = fs::read_to_string(cluster_file).map_err(attach_path(cluster_file))?;
        Self::new(path, parse_config(cluster_file, &text)?).write_files(&text)
    }

    /// Creates a cluster in `path`. Fails if `path` already holds one.
    pub fn initialize(path: &Path, config: &ClusterConfig) -> Result<Self, ClusterError> {
        let text = config.to_toml();
        Self::new(path, parse_config(&path.join(CLUSTER_FILE_NAME), &text)?).write_files(&text)
    }

    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        let cluster_file = path.join(CLUSTER_FILE_NAME);
        let text = fs::read_to_string(&cluster_file).map_err(attach_path(&cluster_file))?;
        Ok(Self::new(path, parse_config(&cluster_file, &text)?))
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
        let mut text = fs::read_to_string(&cluster_file).map_err(attach_path(&cluster_file))?;
        let keys = toml::to_string(node).map_err(io::Error::other).map_err(attach_path(&cluster_file))?;
        text += &format!("\n[[added_nodes.{}]]\n{keys}", self.layout.get_site_name(site));
        let changed = Self::new(&self.path, parse_config(&cluster_file, &text)?);
        let added = changed.find_node(&node.name)?;
        changed.issue_certificates([Role::Node(added)])?;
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
        let existing_text = fs::read_to_string(&cluster_file).map_err(attach_path(&cluster_file))?;
        let table = toml::to_string(&BTreeMap::from([("sites", [&site])])).map_err(io::Error::other);
        let text = format!("{existing_text}\n{}", table.map_err(attach_path(&cluster_file))?);
        let config = ClusterConfig::parse(&text).map_err(|error| ClusterError::InvalidSite(error.message))?;
        let changed = Self::new(&self.path, config);
        let added = changed.find_site(&site.name)?;
        changed.issue_certificates(changed.layout.list_nodes(added).map(Role::Node))?;
        changed.write_cluster_file(&text)?;
        *self = changed;
        Ok(added)
    }

    /// Writes a certificate and a key for each of `roles`. It needs the authority's key.
    pub fn issue_certificates(&self, roles: impl IntoIterator<Item = Role>) -> Result<(), ClusterError> {
        let key_path = self.get_pem_path(AUTHORITY_NAME, "key");
        let key = fs::read_to_string(&key_path).map_err(attach_path(&key_path))?;
        let authority = Authority::load(&key).map_err(ClusterError::Certificate)?;
        for role in roles {
            let pair = authority.issue_certificate(role).map_err(ClusterError::Certificate)?;
            self.write_pem_pair(&self.get_file_stem(role), pair)?;
        }
        sync_directory(&self.path.join(CERTIFICATE_DIRECTORY_NAME))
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

    /// A fingerprint of the certificate authority, which distinguishes this cluster from all others.
    pub fn load_cluster_id(&self) -> Result<String, ClusterError> {
        let authority: CertificateDer = self.load_pem(AUTHORITY_NAME, "pem")?;
        Ok(blake3::hash(&authority).to_hex()[..32].into())
    }

    pub fn load_credentials(&self, role: Role) -> Result<Credentials, ClusterError> {
        let name = self.get_file_stem(role);
        Ok(Credentials {
            authority: self.load_pem(AUTHORITY_NAME, "pem")?,
            certificate: self.load_pem(&name, "pem")?,
            private_key: self.load_pem(&name, "key")?,
        })
    }

    fn new(path: &Path, config: ClusterConfig) -> Self {
        Self { path: path.into(), layout: config.to_layout(), config }
    }

    fn get_file_stem(&self, role: Role) -> String {
        match role {
            Role::Node(node) => format!("node-{}", self.get_node_name(node)),
            Role::Client { is_root_trusted: false } => "client".into(),
            Role::Client { is_root_trusted: true } => "client-root-trusted".into(),
            Role::Administrator => "administrator".into(),
        }
    }

    fn get_pem_path(&self, stem: &str, extension: &str) -> PathBuf {
        self.path.join(CERTIFICATE_DIRECTORY_NAME).join(format!("{stem}.{extension}"))
    }

    fn load_pem<T: PemObject>(&self, stem: &str, extension: &str) -> Result<T, ClusterError> {
        let path = self.get_pem_path(stem, extension);
        let contents = fs::read(&path).map_err(attach_path(&path))?;
        T::from_pem_slice(&contents).map_err(|cause| ClusterError::Pem { path, cause })
    }

    /// The cluster file is written last, so a directory that can be loaded is complete.
    fn write_files(self, text: &str) -> Result<Self, ClusterError> {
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

        self.write_pem_pair(AUTHORITY_NAME, Authority::generate_pair().map_err(ClusterError::Certificate)?)?;
        let nodes = self.config.list_nodes().map(|(node, _)| Role::Node(node));
        let clients = [false, true].map(|is_root_trusted| Role::Client { is_root_trusted });
        self.issue_certificates(nodes.chain(clients).chain([Role::Administrator]))?;
        self.write_cluster_file(text)?;
        Ok(self)
    }

    fn write_pem_pair(&self, stem: &str, pair: PemPair) -> Result<(), ClusterError> {
        write_file(&self.get_pem_path(stem, "pem"), &pair.certificate, PUBLIC_MODE)?;
        write_file(&self.get_pem_path(stem, "key"), &pair.private_key, PRIVATE_MODE)
    }

    fn write_cluster_file(&self, text: &str) -> Result<(), ClusterError> {
        let path = self.path.join(CLUSTER_FILE_NAME);
        let temporary_path = path.with_extension("toml.new");
        write_file(&temporary_path, text, PUBLIC_MODE)?;
        fs::rename(&temporary_path, &path).map_err(attach_path(&path))?;
        sync_directory(&self.path)
    }
}

fn attach_path(path: &Path) -> impl FnOnce(io::Error) -> ClusterError {
    move |cause| ClusterError::Io { path: path.into(), cause }
}

fn parse_config(path: &Path, text: &str) -> Result<ClusterConfig, ClusterError> {
    ClusterConfig::parse(text).map_err(|cause| ClusterError::Config { path: path.into(), cause })
}

fn write_file(path: &Path, text: &str, mode: u32) -> Result<(), ClusterError> {
    let file = fs::OpenOptions::new().write(true).create(true).truncate(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all())).map_err(attach_path(path))
}

fn sync_directory(path: &Path) -> Result<(), ClusterError> {
    fs::File::open(path).and_then(|directory| directory.sync_all()).map_err(attach_path(path))
}
