//! The plaintext that precedes TLS on a connection to a site's gateway.

use pandofs_transport::{NodeId, Plane, SiteId};

/// The last byte is the format version.
const MAGIC: [u8; 3] = *b"PG\x01";

/// Asks a gateway to relay the rest of the connection to a node. The gateway sends no response of its own.
///
/// The encoding is `PG`, the version 1, the plane (0 for metadata, 1 for data), and the site and the node index as
/// big-endian `u16`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GatewayPreamble {
    pub node: NodeId,
    pub plane: Plane,
}

impl GatewayPreamble {
    pub const LENGTH: usize = 8;

    pub fn encode(self) -> [u8; Self::LENGTH] {
        let (site, index) = (self.node.site.0.to_be_bytes(), self.node.index.to_be_bytes());
        [MAGIC[0], MAGIC[1], MAGIC[2], (self.plane == Plane::Data).into(), site[0], site[1], index[0], index[1]]
    }

    /// `None` if `bytes` are not a preamble of this version. The node may not exist.
    pub fn decode(bytes: &[u8; Self::LENGTH]) -> Option<Self> {
        let &[plane, site_high, site_low, index_high, index_low] = bytes.strip_prefix(&MAGIC)? else { return None };
        let site = SiteId(u16::from_be_bytes([site_high, site_low]));
        let node = NodeId { site, index: u16::from_be_bytes([index_high, index_low]) };
        Some(Self { node, plane: *[Plane::Metadata, Plane::Data].get(usize::from(plane))? })
    }
}
