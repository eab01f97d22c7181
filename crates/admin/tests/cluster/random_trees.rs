//! Random trees with several users, and a model of what those users can read.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pandofs_admin::AdminClient;
use pandofs_client::{AttributeChanges, Credentials, FileKind, FileTime, Inode, Rename, XattrMode};
use pandofs_protocol::{AccessMask, Ownership, Xattrs, mode_bits};
use pandofs_runtime_sim::Simulation;

const NAMES: [&[u8]; 4] = [b"a", b"b", b"\xe4", b"\xfc\n"];
const DIRECTORY_MODES: [u16; 10] = [0o755, 0o755, 0o777, 0o2775, 0o1777, 0o700, 0o750, 0o2770, 0o711, 0o705];
const FILE_MODES: [u16; 6] = [0o644, 0o644, 0o666, 0o600, 0o640, 0o604];

pub type Path = Vec<Bytes>;
pub type Tree = BTreeMap<Path, Node>;

/// Two of the users share each of two groups.
pub fn list_users() -> [Credentials; 3] {
    [(1, vec![10]), (2, vec![10, 20]), (3, vec![20])].map(|(uid, groups)| Credentials::new(uid, uid, groups))
}

/// All that a copy preserves, except for links.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct State {
    pub kind: FileKind,
    pub ownership: Ownership,
    /// `None` for a directory.
    pub mtime: Option<FileTime>,
    /// Each write has its own content.
    pub contents: (Bytes, Xattrs),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Node {
    pub state: State,
    pub inode: Inode,
    /// 0 for a directory.
    pub size: u64,
}

impl Node {
    pub fn is_directory(&self) -> bool {
        self.state.kind == FileKind::Directory
    }
}

/// Reads the whole live tree.
pub async fn read_nodes(root: &AdminClient) -> Tree {
    let (mut tree, mut pending) =
        (Tree::new(), vec![(Path::new(), root.find_tree_file(None, &[]).await.unwrap().unwrap())]);
    while let Some((path, file)) = pending.pop() {
        if file.is_directory() {
            let children = root.list_children(&file).await.unwrap().into_iter();
            pending.extend(children.map(|(name, child)| ([&path[..], &[name]].concat(), child)));
        }
        let (attributes, mtime) = (file.attributes, (!file.is_directory()).then_some(file.attributes.mtime));
        let ownership = Ownership { mode: (attributes.mode & mode_bits::ALL).into(), ..attributes.get_ownership() };
        let size = if mtime.is_some() { attributes.size } else { 0 };
        let state = State { kind: attributes.kind, ownership, mtime, contents: file.contents.unwrap() };
        tree.insert(path, Node { state, inode: attributes.inode, size });
    }
    tree
}

/// The part of `tree` from `top` on, with paths that are relative to it.
pub fn select_subtree(tree: &Tree, top: &[Bytes]) -> Tree {
    tree.iter().filter_map(|(path, node)| Some((path.strip_prefix(top)?.to_vec(), node.clone()))).collect()
}

/// The paths of each inode.
pub fn group_links(tree: &Tree) -> BTreeSet<Vec<Path>> {
    let mut groups: BTreeMap<Inode, Vec<Path>> = BTreeMap::new();
    tree.iter().for_each(|(path, node)| groups.entry(node.inode).or_default().push(path.clone()));
    groups.into_values().collect()
}

/// Each uid with the content of each regular file that it can read. An owner can give itself any permission.
/// It omits the records of tags.
pub fn list_readable_contents(tree: &Tree) -> BTreeSet<(u32, Bytes)> {
    let mut readable = BTreeSet::new();
    for user in list_users() {
        let has_access = |path: &[Bytes], mask| {
            let State { ownership, kind, .. } = tree[path].state;
            ownership.uid == user.uid || user.has_access(ownership, kind, mask)
        };
        for (path, node) in tree.iter().filter(|(_, node)| node.state.kind == FileKind::Regular) {
            if path[path.len() - 1].starts_with(b".") {
                continue;
            }
            if (0..path.len()).all(|length| has_access(&path[..length], AccessMask::EXECUTE))
                && has_access(path, AccessMask::READ)
            {
                readable.insert((user.uid, node.state.contents.0.clone()));
            }
        }
    }
    readable
}

pub struct TreeGenerator<'a> {
    pub simulation: &'a Simulation,
    pub root: &'a AdminClient,
    /// The owners of new and changed files are drawn from these.
    pub uids: Vec<u32>,
}

impl TreeGenerator<'_> {
    pub fn choose_item<T: Clone>(&self, items: &[T]) -> T {
        items[self.simulation.generate_random_below(items.len() as u64) as usize].clone()
    }

    pub async fn change_ownership(&self, inode: Inode, kind: FileKind) {
        let modes = if kind == FileKind::Directory { &DIRECTORY_MODES[..] } else { &FILE_MODES };
        let mode = (kind != FileKind::Symlink).then(|| self.choose_item(modes));
        let (uid, gid) = (Some(self.choose_item(&self.uids)), Some(self.choose_item(&[10, 20])));
        self.root.set_attributes(inode, AttributeChanges { uid, gid, mode, ..Default::default() }).await.unwrap();
    }

    /// Makes `count` attempts at a random change below one of `tops`. Those that a local disk would refuse have no effect.
    pub async fn change_trees(&self, tops: &[Path], count: usize) {
        for _ in 0..count {
            let (tree, root) = (read_nodes(self.root).await, self.root);
            let nodes = Vec::from_iter(tree.iter().filter(|(path, _)| tops.iter().any(|top| path.starts_with(top))));
            let directories =
                Vec::from_iter(nodes.iter().filter(|(_, node)| node.is_directory()).map(|(_, node)| node.inode));
            let ((path, node), parent, name) =
                (self.choose_item(&nodes), self.choose_item(&directories), self.choose_item(&NAMES));
            let (old_parent, old_name) = (tree[&path[..path.len() - 1]].inode, &path[path.len() - 1][..]);
            let content =
                self.simulation.generate_random_below(u64::MAX).to_string().repeat(self.choose_item(&[1, 2, 9]));
            let (is_top, mut created) = (tops.contains(path), None);
            let remove_node = async || match node.is_directory() {
                true => root.remove_directory(old_parent, old_name).await.is_ok(),
                false => root.remove_file(old_parent, old_name).await.is_ok(),
            };
            match self.simulation.generate_random_below(16) {
                0..3 => created = root.create_file(parent, name, 0o600, content.as_bytes()).await.ok(),
                3..5 => created = root.create_directory(parent, name, 0o700).await.ok(),
                5 => created = root.create_symlink(parent, name, self.choose_item(&[b"../a", b"/a/b"])).await.ok(),
                6..8 => drop(root.create_link(node.inode, parent, name).await),
                8..10 => self.change_ownership(node.inode, node.state.kind).await,
                10 => drop(root.set_xattr(node.inode, b"user.a", content.into(), XattrMode::CreateOrReplace).await),
                11 if node.state.kind == FileKind::Regular => {
                    root.write_file(&path.join(&b'/'), content.as_bytes()).await.unwrap()
                }
                _ if is_top => {}
                12 => drop(remove_node().await),
                13 if remove_node().await => {
                    created = match self.choose_item(&[true, false]) {
                        true => root.create_file(old_parent, old_name, 0o600, content.as_bytes()).await.ok(),
                        false => root.create_directory(old_parent, old_name, 0o700).await.ok(),
                    }
                }
                14 if root.rename_entry(Rename::new((old_parent, old_name), (parent, name))).await.is_ok() => {
                    created = root.create_directory(old_parent, old_name, 0o700).await.ok()
                }
                _ => drop(root.rename_entry(Rename::new((old_parent, old_name), (parent, name))).await),
            }
            if let Some(file) = created {
                self.change_ownership(file.inode, file.kind).await;
            }
        }
    }
}
