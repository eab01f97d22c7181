//! The nodes over which chunks are placed.

use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::NodeRecord;

/// A set of node indexes, in ascending order. It keeps the racks that they had, because the place of a chunk depends on those.
///
/// Each node is stored as one integer, whose low 16 bits are its index. The high bits are its distance from the first node of its rack. So
/// they are 0 in a set without racks, as in formats 1 to 3.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u32>", into = "Vec<u32>")]
pub struct NodeSet {
    indexes: Vec<u16>,
    /// For each node, the position in `indexes` of the first node of its rack.
    rack_numbers: Vec<u16>,
}

impl NodeSet {
    /// Racks count only if all `indexes` have one, so that chunks move once while the nodes are restarted with theirs.
    pub fn new(indexes: Vec<u16>, nodes: &[NodeRecord]) -> Self {
        let racks: Option<Vec<_>> = indexes.iter().map(|&index| nodes[usize::from(index)].rack.as_ref()).collect();
        let Some(racks) = racks else { return Self::from_iter(indexes) };
        let find_number = |rack| racks.iter().take_while(|&other| other != rack).count() as u16;
        Self { indexes, rack_numbers: racks.iter().map(find_number).collect() }
    }

    /// The index of each node, and a number that only the nodes of its rack have.
    pub fn list_with_racks(&self) -> impl Iterator<Item = (u16, u16)> {
        self.indexes.iter().copied().zip(self.rack_numbers.iter().copied())
    }
}

/// Each node is in a rack of its own.
impl FromIterator<u16> for NodeSet {
    fn from_iter<I: IntoIterator<Item = u16>>(indexes: I) -> Self {
        let (rack_numbers, indexes) = (0..).zip(indexes).unzip();
        Self { indexes, rack_numbers }
    }
}

impl Deref for NodeSet {
    type Target = [u16];

    fn deref(&self) -> &[u16] {
        &self.indexes
    }
}

impl From<Vec<u32>> for NodeSet {
    fn from(stored: Vec<u32>) -> Self {
        let decode =
            |(position, &node): (usize, &u32)| (node as u16, (position as u16).wrapping_sub((node >> 16) as u16));
        let (indexes, rack_numbers) = stored.iter().enumerate().map(decode).unzip();
        Self { indexes, rack_numbers }
    }
}

impl From<NodeSet> for Vec<u32> {
    fn from(set: NodeSet) -> Self {
        let encode = |(position, (index, rack_number)): (usize, (u16, u16))| {
            u32::from((position as u16).wrapping_sub(rack_number)) << 16 | u32::from(index)
        };
        set.list_with_racks().enumerate().map(encode).collect()
    }
}

#[cfg(test)]
mod tests {
    use pandofs_runtime::codec::{decode, encode};

    use super::*;
    use crate::{Layout, SiteId, SiteMap};

    #[test]
    fn racks_count_once_all_nodes_have_one_and_survive_encoding() {
        let mut map = SiteMap::create_initial(&Layout::create_uniform(&["a"], 300, 1), SiteId(0));
        for (index, rack) in [(0, "x"), (2, "y"), (3, "x")] {
            map.nodes[index].rack = Some(rack.into());
        }
        let without_racks = NodeSet::new(vec![0, 2, 3, 299], &map.nodes);
        assert_eq!(encode(&without_racks), encode(&vec![0u16, 2, 3, 299]));
        map.nodes[299].rack = Some("y".into());
        map.chunk_nodes.current = NodeSet::new(vec![0, 2, 3, 299], &map.nodes);
        assert_eq!(Vec::from_iter(map.chunk_nodes.current.list_with_racks()), [(0, 0), (2, 1), (3, 0), (299, 1)]);
        map.chunk_nodes.previous.push(without_racks);
        assert_eq!(decode(&encode(&map)), Ok(map));
    }
}
