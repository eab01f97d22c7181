//! Connection setup: one plaintext byte with the index of the destination's event loop, mutual TLS 1.3,
//! then a greeting in each direction.
//!
//! A greeting is the oldest and the newest protocol version that its sender speaks and the body length, all big-endian `u16`, and
//! a body. The ranges of both ends must overlap. A greeting has this form in every version from 4 on. The dialer's body is its
//! role, which its certificate must name, hashes of its layout, the loop index again, which authenticates it, and whether it is a bulk connection. The
//! acceptor's body is the reason for a refusal, if any. The dialer also states the length of its revocation list. After its
//! greeting, the acceptor sends its own list if that is longer, also to a dialer that it refuses as revoked.
//! The dialer sends no request before it is accepted, so a failed handshake implies that nothing was executed.
//!
//! Once the [`ProtocolGate`] is open, nodes of the previous version are refused, and its clients are still served. A node then
//! announces only the newest version as a dialer, and to each dialer that speaks it. That opens the gate of the other end.
//! It still dials a retired site with both.
//!
//! The layouts may differ in their last added sites, so that processes can be restarted one at a time when a site is
//! added. A node of a site that the acceptor does not know is refused.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use pandofs_cluster_config::{ClusterDirectory, RevocationList, Revocations, get_certificate_name};
use pandofs_runtime::codec::{decode, encode};
use pandofs_transport::{Layout, LoopAddress, NEWEST_PROTOCOL_VERSION, ProtocolGate, Role, Service};
use rustls::client::{Resumption, verify_server_name};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::HostError;
use crate::frame::create_protocol_error;
use crate::peer_certificate::PeerCertificate;
use crate::reloading_key::ReloadingKey;
use crate::socket::Socket;

const PROTOCOL_VERSIONS: RangeInclusive<u16> = NEWEST_PROTOCOL_VERSION - 1..=NEWEST_PROTOCOL_VERSION;
const UPGRADED_VERSIONS: RangeInclusive<u16> = NEWEST_PROTOCOL_VERSION..=NEWEST_PROTOCOL_VERSION;
/// The greetings of earlier versions name only one.
const FIRST_RANGE_VERSION: u16 = 4;

/// The authenticated peer of an accepted connection.
pub(crate) struct Dialer {
    pub role: Role,
    pub is_bulk: bool,
    versions: RangeInclusive<u16>,
}

pub(crate) type Stream = TlsStream<Socket>;
type LayoutHash = [u8; 16];
/// The role, the hashes of the layout, the loop index, the number of revoked certificates, and the bulk flag.
type DialerGreeting = (Role, Vec<LayoutHash>, u8, usize, bool);

pub(crate) struct Handshaker {
    role: Role,
    pub key: Arc<ReloadingKey>,
    pub protocol_gate: ProtocolGate,
    revocations: Revocations,
    authority: CertificateDer<'static>,
    layout_hashes: Vec<LayoutHash>,
    site_count: usize,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Handshaker {
    pub fn new(cluster: &ClusterDirectory, role: Role) -> Result<Self, HostError> {
        let mut roots = RootCertStore::empty();
        let authority = cluster.load_authority_certificate()?;
        roots.add(authority.clone()).map_err(HostError::Credentials)?;
        let cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
        let provider = Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() });
        let key = Arc::new(ReloadingKey::load(cluster.select_credential_files(role), provider.clone())?);

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map(|builder| builder.with_root_certificates(roots.clone()).with_client_cert_resolver(key.clone()))
            .map_err(HostError::Credentials)?;
        client.resumption = Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
        let verifier = verifier.build().expect("the root store is not empty");
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map(|builder| builder.with_client_cert_verifier(verifier).with_cert_resolver(key.clone()))
            .map_err(HostError::Credentials)?;
        server.send_tls13_tickets = 0;

        let (layout_hashes, site_count) = (hash_layout(cluster.get_layout()), cluster.get_layout().sites.len());
        Ok(Self {
            role,
            key,
            protocol_gate: cluster.load_protocol_gate()?,
            revocations: cluster.get_revocations().clone(),
            authority,
            layout_hashes,
            site_count,
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
        })
    }

    /// Fails unless the other end of `socket` is `destination`.
    pub async fn connect_stream(
        &self,
        socket: TcpStream,
        destination: LoopAddress,
        is_bulk: bool,
    ) -> io::Result<Stream> {
        let (LoopAddress { node, loop_index }, mut socket) = (destination, Socket::new(socket)?);
        socket.write_u8(loop_index).await?;
        let mut stream = self.connector.connect(get_server_name(Role::Node(node)), socket).await?.into();
        self.get_peer_certificate(&stream).check_revocation()?;
        let revoked_count = self.revocations.get_list().get_serials().len();
        let versions = if self.protocol_gate.is_open_for(node.site) { UPGRADED_VERSIONS } else { PROTOCOL_VERSIONS };
        let greeting = (self.role, &self.layout_hashes, loop_index, revoked_count, is_bulk);
        write_greeting(&mut stream, versions.clone(), &greeting, &[]).await?;
        let (peer_versions, (refusal, list_bytes)) =
            read_greeting::<(Option<String>, u32)>(&mut stream, versions).await?;
        let mut der = Vec::new();
        (&mut stream).take(list_bytes.into()).read_to_end(&mut der).await?;
        let list =
            RevocationList::parse(&der, &self.authority).map_err(|error| create_protocol_error(error.to_string()))?;
        self.revocations.adopt_list(list.into());
        self.get_peer_certificate(&stream).check_revocation()?;
        match refusal {
            None => {
                self.adopt_node_versions(&peer_versions);
                Ok(stream)
            }
            Some(reason) => Err(create_protocol_error(format!("the node refused the connection: {reason:?}"))),
        }
    }

    /// Continues after the plaintext byte. Also returns what the dialer's greeting has established.
    pub async fn accept_stream(&self, socket: TcpStream, loop_index: u8) -> io::Result<(Stream, Dialer)> {
        let socket = Socket::new(socket)?;
        let mut stream = self.acceptor.accept(socket).await?.into();
        let (peer_versions, greeting) = match read_greeting::<DialerGreeting>(&mut stream, PROTOCOL_VERSIONS).await {
            Ok((peer_versions, greeting)) => (peer_versions, Ok(greeting)),
            Err(error) => (0..=0, Err(error)),
        };
        let list = self.revocations.get_list();
        let is_newer = greeting.as_ref().is_ok_and(|&(.., revoked_count, _)| revoked_count < list.get_serials().len());
        let der = if is_newer { list.get_der() } else { &[] };
        let is_bulk = greeting.as_ref().is_ok_and(|&(.., is_bulk)| is_bulk);
        let mut role = greeting.and_then(|greeting| self.authenticate_dialer(&stream, greeting, loop_index));
        let is_node = matches!(role, Ok(Role::Node(_)));
        if is_node {
            self.adopt_node_versions(&peer_versions);
        }
        let is_upgraded = self.protocol_gate.is_open() && (is_node || peer_versions.contains(&NEWEST_PROTOCOL_VERSION));
        let versions = if is_upgraded { UPGRADED_VERSIONS } else { PROTOCOL_VERSIONS };
        role = role.and_then(|role| check_versions(&peer_versions, &versions).map(|()| role));
        let reply = (role.as_ref().err().map(io::Error::to_string), der.len() as u32);
        write_greeting(&mut stream, versions, &reply, der).await?;
        Ok((stream, Dialer { role: role?, is_bulk, versions: peer_versions }))
    }

    /// Once the gate is open, tables have rows that an administrator of the previous version would take for corrupt.
    pub fn check_service(&self, dialer: &Dialer, service: Service) -> io::Result<()> {
        if service == Service::Snapshot && dialer.role == Role::Administrator && self.protocol_gate.is_open() {
            return check_versions(&dialer.versions, &UPGRADED_VERSIONS);
        }
        Ok(())
    }

    fn adopt_node_versions(&self, versions: &RangeInclusive<u16>) {
        if *versions.start() == NEWEST_PROTOCOL_VERSION {
            self.protocol_gate.open();
        }
    }

    pub fn get_peer_certificate(&self, stream: &Stream) -> PeerCertificate {
        PeerCertificate::new(stream.get_ref().1, self.revocations.clone())
    }

    fn authenticate_dialer(&self, stream: &Stream, greeting: DialerGreeting, loop_index: u8) -> io::Result<Role> {
        let (role, layout_hashes, dialed_index, ..) = greeting;
        self.get_peer_certificate(stream).check_revocation()?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let certificate =
            certificate.ok_or(rustls::Error::NoCertificatesPresented).and_then(ParsedCertificate::try_from);
        certificate
            .and_then(|certificate| {
                let verify_role = |role| verify_server_name(&certificate, &get_server_name(role));
                // A client whose root is trusted may ask to have it squashed.
                verify_role(role).or_else(|error| match role {
                    Role::Client { .. } => verify_role(Role::Client { is_root_trusted: true }),
                    _ => Err(error),
                })
            })
            .map_err(|error| create_protocol_error(format!("the certificate does not grant {role:?}: {error}")))?;
        if layout_hashes.is_empty() || layout_hashes.iter().zip(&self.layout_hashes).any(|(theirs, own)| theirs != own)
        {
            return Err(create_protocol_error(
                "the cluster files differ in sites, nodes, data_shard_count or event_loop_count".into(),
            ));
        }
        if matches!(role, Role::Node(node) if node.site.to_index() >= self.site_count) {
            return Err(create_protocol_error(format!("the acceptor's cluster file lacks the site of {role:?}")));
        }
        if dialed_index != loop_index {
            return Err(create_protocol_error(format!(
                "event loop {dialed_index} was dialed, but {loop_index} was reached"
            )));
        }
        Ok(role)
    }
}

/// One hash of the founding sites and the counts of shards and event loops, then one of each added site.
fn hash_layout(layout: &Layout) -> Vec<LayoutHash> {
    let (added_sites, founding_sites): (Vec<_>, Vec<_>) = layout.sites.iter().partition(|site| site.is_added);
    let parts = [encode(&(founding_sites, layout.data_shard_count, layout.event_loop_count))]
        .into_iter()
        .chain(added_sites.iter().map(encode));
    parts.map(|part| *blake3::hash(&part).as_bytes().first_chunk().expect("a hash has 32 bytes")).collect()
}

fn encode_greeting(versions: RangeInclusive<u16>, body: &impl Serialize) -> Vec<u8> {
    let body = encode(body);
    [[*versions.start(), *versions.end(), body.len() as u16].map(u16::to_be_bytes).as_flattened(), &body].concat()
}

async fn write_greeting(
    stream: &mut Stream,
    versions: RangeInclusive<u16>,
    body: &impl Serialize,
    trailer: &[u8],
) -> io::Result<()> {
    stream.write_all(&[&encode_greeting(versions, body), trailer].concat()).await?;
    stream.flush().await
}

/// Also returns the versions that the peer announces, which overlap `own_versions`.
async fn read_greeting<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    own_versions: RangeInclusive<u16>,
) -> io::Result<(RangeInclusive<u16>, T)> {
    let oldest = stream.read_u16().await?;
    let newest = if oldest < FIRST_RANGE_VERSION { oldest } else { stream.read_u16().await? };
    check_versions(&(oldest..=newest), &own_versions)?;
    let mut body = vec![0; stream.read_u16().await?.into()];
    stream.read_exact(&mut body).await?;
    Ok((oldest..=newest, decode(&body).map_err(|error| create_protocol_error(error.to_string()))?))
}

fn check_versions(peer_versions: &RangeInclusive<u16>, own_versions: &RangeInclusive<u16>) -> io::Result<()> {
    if peer_versions.start().max(own_versions.start()) <= peer_versions.end().min(own_versions.end()) {
        return Ok(());
    }
    let [theirs, own] = [peer_versions, own_versions].map(|versions| match versions.clone().into_inner() {
        (oldest, newest) if oldest == newest => oldest.to_string(),
        (oldest, newest) => format!("{oldest} to {newest}"),
    });
    Err(create_protocol_error(format!("the peer uses protocol version {theirs}; expected {own}")))
}

fn get_server_name(role: Role) -> ServerName<'static> {
    get_certificate_name(role).try_into().expect("certificate names are DNS names")
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_peer_needs_a_common_protocol_version() {
        let read = |greeting: &[u8], own_versions| {
            let result = read_greeting::<u8>(&mut &*greeting, own_versions).now_or_never().unwrap();
            result.map_err(|error| error.to_string())
        };
        let create_refusal = |theirs, own| Err(format!("the peer uses protocol version {theirs}; expected {own}"));
        assert_eq!(read(&[0, 4, 0, 4, 0, 1, 7], PROTOCOL_VERSIONS), Ok((4..=4, 7)));
        assert_eq!(read(&encode_greeting(5..=6, &7u8), PROTOCOL_VERSIONS), Ok((5..=6, 7)));
        assert_eq!(read(&encode_greeting(6..=7, &7u8), PROTOCOL_VERSIONS), create_refusal("6 to 7", "4 to 5"));
        assert_eq!(read(&encode_greeting(4..=4, &7u8), UPGRADED_VERSIONS), create_refusal("4", "5"));
        assert_eq!(read(&[0, 3, 0, 9], PROTOCOL_VERSIONS), create_refusal("3", "4 to 5"));
    }

    #[test]
    fn a_changed_byte_gives_an_error_or_another_greeting() {
        let greeting = (Role::Client { is_root_trusted: false }, vec![[7; 16]]);
        let encoded = encode_greeting(PROTOCOL_VERSIONS, &greeting);
        // Other ranges of versions are valid too.
        for (index, value) in
            (2 * size_of::<u16>()..encoded.len()).flat_map(|index| (0..=u8::MAX).map(move |value| (index, value)))
        {
            let mut changed = encoded.clone();
            changed[index] = value;
            let result =
                read_greeting::<(Role, Vec<LayoutHash>)>(&mut &changed[..], PROTOCOL_VERSIONS).now_or_never().unwrap();
            assert_eq!(result.ok().map(|(_, body)| body).as_ref() == Some(&greeting), changed == encoded);
        }
    }
}
