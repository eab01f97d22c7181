//! Reads a quiescent site's whole tree, and checks it.

use std::collections::BTreeMap;

use pandofs_protocol::{Attributes, ConflictKind, FileKind, Inode};
use pandofs_server::SimulatedCluster;

use crate::session::{Session, decode_content, to_text};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Node {
    pub parent: Inode,
    pub name: String,
    pub attributes: Attributes,
    /// `None` for a directory.
    pub content: Option<String>,
}

/// By path. The root's path is empty.
pub type Tree = BTreeMap<String, Node>;

pub async fn read_tree(session: &Session) -> Tree {
    let mut tree = Tree::new();
    let mut pending = vec![(String::new(), Inode::ROOT, Inode::ROOT)];
    while let Some((path, parent, inode)) = pending.pop() {
        let attributes = session.get_attributes(inode).await.unwrap();
        // Splits and the handles of unions differ between sites.
        let mut attributes = Attributes { inode: Inode(attributes.get_inode_number()), is_split: false, ..attributes };
        let mut content = None;
        if attributes.kind == FileKind::Directory {
            // The ctime of a directory can be the time of a merge at this site.
            attributes.ctime = attributes.mtime;
            let entries = session.list_directory(inode).await.unwrap();
            let subdirectory_count = entries.iter().filter(|entry| entry.kind == FileKind::Directory).count();
            assert_eq!(attributes.link_count as usize, 2 + subdirectory_count, "link count of {path}");
            for entry in entries {
                let name = to_text(&entry.name);
                assert_eq!(session.look_up(inode, &name).await, Ok(entry.inode));
                assert_eq!(session.get_attributes(entry.inode).await.unwrap().representative, entry.representative);
                let path = if path.is_empty() { name } else { format!("{path}/{name}") };
                pending.push((path, attributes.inode, entry.inode));
            }
        } else {
            content = Some(decode_content(&session.open_file(inode).await.unwrap().content.manifest));
        }
        let name = path.rsplit('/').next().unwrap().to_string();
        assert!(tree.insert(path, Node { parent, name, attributes, content }).is_none(), "a name is listed twice");
    }
    check_counts(session, &tree).await;
    tree
}

/// Every visible record is reachable, with as many names as it has links, and every conflict names its inode.
async fn check_counts(session: &Session, tree: &Tree) {
    let mut name_counts: BTreeMap<Inode, u32> = BTreeMap::new();
    let files = || tree.values().filter(|node| node.content.is_some());
    files().for_each(|node| *name_counts.entry(node.attributes.inode).or_default() += 1);
    files().for_each(|node| assert_eq!(node.attributes.link_count, name_counts[&node.attributes.inode], "{node:?}"));
    for conflict in session.list_conflicts().await {
        let path = to_text(&conflict.path);
        // The path of an access race lacks the suffix of a file that also lost a name clash.
        let is_match = |(other, node): (&String, &Node)| {
            node.attributes.inode == conflict.inode
                && (*other == path || conflict.kind == ConflictKind::AccessRace && other.starts_with(&path))
        };
        assert!(tree.iter().any(is_match), "{conflict:?}");
    }
    let statistics = session.get_statistics().await;
    assert_eq!(statistics.file_count as usize, files().count());
    assert_eq!(statistics.directory_count as usize, tree.len() - files().count() - 1);
}

/// The tree of every site, which must be identical, as must the conflicts.
pub async fn read_common_tree(cluster: &SimulatedCluster) -> Tree {
    let first = Session::open(cluster, 0);
    let tree = read_tree(&first).await;
    for site in cluster.layout.list_sites().skip(1) {
        let other = Session::open(cluster, site.0);
        let other_tree = read_tree(&other).await;
        assert_eq!(Vec::from_iter(tree.keys()), Vec::from_iter(other_tree.keys()), "{site:?}");
        tree.iter().for_each(|(path, node)| assert_eq!(*node, other_tree[path], "{path} at {site:?}"));
        assert_eq!(first.list_conflicts().await, other.list_conflicts().await);
    }
    tree
}
