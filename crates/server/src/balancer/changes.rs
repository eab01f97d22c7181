//! The changes of a site map that administrators and nodes request.

use pandofs_transport::{MAX_NODE_COUNT, MapChange, NodeRecord, NodeState, REPLICA_COUNT, SiteMap};

const MAX_TEXT_BYTES: usize = 300;

/// `map` after `change`, with the same version, or the reason for a refusal. `caller_index` is the calling node.
pub fn apply_change(map: &SiteMap, change: &MapChange, caller_index: Option<u16>) -> Result<SiteMap, String> {
    let mut changed = map.clone();
    match *change {
        MapChange::AddNode { node_index, ref name, ref addresses } => {
            // The balancer activates the node when it first answers, so that nothing is placed on it before then.
            let addresses = Some(addresses.clone());
            let node = NodeRecord { name: name.clone(), addresses, state: NodeState::Dead, chunk_epoch: 0, rack: None };
            add_node(&mut changed, node_index, node)?;
        }
        MapChange::DrainNode { node_index } => {
            let node = find_node(&mut changed, node_index)?;
            let active_count = (0..)
                .zip(&map.nodes)
                .filter(|(index, node)| *index != node_index && node.state == NodeState::Active)
                .count();
            if active_count < REPLICA_COUNT && !map.is_vacant(node_index) {
                return Err(format!(
                    "without {} the site has {active_count} active nodes, and it needs {REPLICA_COUNT}; add a node first",
                    node.name
                ));
            }
            // A node that stayed in state `Dead` would become active again when it returns.
            if node.state != NodeState::Removed {
                node.state = NodeState::Draining;
            }
        }
        MapChange::RemoveNode { node_index } => {
            let node = find_node(&mut changed, node_index)?;
            if node.state == NodeState::Active || !map.is_vacant(node_index) {
                return Err(format!("{} still holds replicas or chunks; drain it first", node.name));
            }
            node.state = NodeState::Removed;
        }
        MapChange::ReportChunkEpoch { epoch } => {
            let node = find_node(&mut changed, caller_index.ok_or("only a node reports a chunk epoch")?)?;
            if epoch == map.chunk_nodes.epoch {
                node.chunk_epoch = epoch;
            }
        }
    }
    Ok(changed)
}

fn find_node(map: &mut SiteMap, node_index: u16) -> Result<&mut NodeRecord, String> {
    let node = map.nodes.get_mut(usize::from(node_index));
    node.ok_or_else(|| format!("node index {node_index} is not registered; `pandofs node add` registers it"))
}

fn add_node(map: &mut SiteMap, node_index: u16, node: NodeRecord) -> Result<(), String> {
    let node_count = map.nodes.len();
    let addresses = node.addresses.iter().flat_map(|addresses| [&addresses.metadata, &addresses.data]);
    if addresses.chain([&node.name]).any(|text| text.len() > MAX_TEXT_BYTES) {
        return Err(format!("the name or an address of the node exceeds {MAX_TEXT_BYTES} bytes"));
    }
    match map.nodes.iter().position(|existing| existing.name == node.name) {
        Some(index) if map.nodes[index].state == NodeState::Removed => {
            return Err(format!("{} was removed, and a name is never reused", node.name));
        }
        Some(index) if index == usize::from(node_index) => {
            if let Some(addresses) = &mut map.nodes[index].addresses {
                *addresses = node.addresses.expect("an added node has addresses");
            }
        }
        None if node_count == MAX_NODE_COUNT => return Err(format!("the site has had {MAX_NODE_COUNT} nodes")),
        None if node_count == usize::from(node_index) => map.nodes.push(node),
        _ => {
            return Err(format!(
                "{} has index {node_index} in the cluster file, which does not match the site's {node_count} nodes; \
                 use the current cluster file",
                node.name
            ));
        }
    }
    Ok(())
}
