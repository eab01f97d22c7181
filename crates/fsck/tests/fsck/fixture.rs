//! Two sites whose tree has every kind of conflict, and an editable copy of a site's rows.

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use pandofs_client::{AttributeChanges, Client, Credentials, Inode, Rename};
use pandofs_crdt::{Entry, Location};
use pandofs_fsck::{SiteChecker, SiteReport};
use pandofs_namespace::rows::RowKey;
use pandofs_protocol::ShardMap;
use pandofs_runtime::codec::{decode, encode};
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_storage::KeyRange;
use pandofs_store::SiteSnapshot;
use pandofs_transport::{Layout, ShardId, SiteId};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub const AUSTIN: SiteId = SiteId(0);
pub const MUNICH: SiteId = SiteId(1);
pub const SPLIT_ENTRY_COUNT: u64 = 60;

pub async fn start_cluster(simulation: &Simulation) -> (Rc<SimulatedCluster>, [Client; 2]) {
    let mut options = NodeOptions::default();
    options.namespace.split_threshold = 30;
    let cluster =
        SimulatedCluster::start(simulation, Layout::create_uniform(&["austin", "munich"], 3, 4), options).await;
    let clients =
        [AUSTIN, MUNICH].map(|site| Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT));
    (cluster, clients)
}

pub async fn rename_path(client: &Client, source: &str, target: &str) -> Result<(), pandofs_client::Error> {
    let (source_parent, source_name) = client.resolve_parent(source.as_bytes()).await?;
    let (target_parent, target_name) = client.resolve_parent(target.as_bytes()).await?;
    let [source_name, target_name] = [source_name, target_name].map(Bytes::copy_from_slice);
    let rename = Rename {
        source_parent,
        source_name,
        target_parent,
        target_name,
        no_replace: false,
        expected_target: None,
        unchanged_target: None,
    };
    client.rename_entry(rename).await
}

/// Leaves a split directory, a hard link, a symlink, name clashes, a conflict copy, revivals, access races,
/// unions and an undone move.
pub async fn create_conflicts(cluster: &SimulatedCluster, [austin, munich]: &[Client; 2]) {
    for path in ["outer/inner", "left", "right", "removed", "empty"] {
        austin.create_directories(path.as_bytes(), 0o755).await.unwrap();
    }
    let big = austin.create_directories(b"outer/big", 0o755).await.unwrap();
    for index in 0..SPLIT_ENTRY_COUNT {
        austin.create_file(big, format!("file-{index}").as_bytes(), 0o644, b"").await.unwrap();
    }
    for path in ["plain", "edited", "deleted", "removed/edited", "outer/inner/leaf"] {
        austin.write_file(path.as_bytes(), b"first").await.unwrap();
    }
    let linked = austin.create_file(Inode::ROOT, b"link-1", 0o644, b"linked").await.unwrap();
    austin.create_link(linked.inode, Inode::ROOT, b"link-2").await.unwrap();
    austin.create_symlink(Inode::ROOT, b"symlink", b"plain").await.unwrap();
    austin.remove_file(Inode::ROOT, b"deleted").await.unwrap();
    cluster.wait_for_replication().await;

    cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
    for (client, content) in [(austin, b"austin"), (munich, b"munich")] {
        for path in ["edited", "clash", &"ü".repeat(127)] {
            client.write_file(path.as_bytes(), content).await.unwrap();
        }
        client.create_directories(b"united/nested", 0o755).await.unwrap();
        client.write_file(b"united/nested/colliding", content).await.unwrap();
    }
    for (client, mode) in [(austin, 0o700), (munich, 0o711)] {
        client.create_directories(b"directory-clash", mode).await.unwrap();
        for inode in [big, linked.inode] {
            client.set_attributes(inode, AttributeChanges { mode: Some(mode), ..Default::default() }).await.unwrap();
        }
    }
    rename_path(austin, "left", "right/left").await.unwrap();
    rename_path(munich, "right", "left/right").await.unwrap();
    austin.remove_file(austin.resolve_path(b"removed").await.unwrap(), b"edited").await.unwrap();
    austin.remove_directory(Inode::ROOT, b"removed").await.unwrap();
    munich.write_file(b"removed/edited", b"second").await.unwrap();
    cluster.simulation.heal_network();
    cluster.wait_for_replication().await;
}

#[derive(Clone)]
pub struct SiteRows {
    layout: Layout,
    pub rows: BTreeMap<(ShardId, Bytes), Bytes>,
}

impl SiteRows {
    /// The rows of a site after [`create_conflicts`].
    pub fn create() -> Self {
        Simulation::run(1, async |simulation| {
            let (cluster, clients) = start_cluster(simulation).await;
            create_conflicts(&cluster, &clients).await;
            // This waits for the `Collision` rows.
            clients[0].list_conflicts(Inode::ROOT).await.unwrap();
            let (snapshot, mut rows) =
                (SiteSnapshot::create(&cluster.administrator, AUSTIN).await.unwrap(), BTreeMap::new());
            for shard in cluster.layout.list_shards() {
                let page = snapshot
                    .scan_page(shard, KeyRange::new(Vec::new(), vec![pandofs_store::FIRST_RESERVED_TAG]))
                    .await
                    .unwrap();
                rows.extend(page.into_iter().map(|(key, value)| ((shard, key), value)));
            }
            Self { layout: (*cluster.layout).clone(), rows }
        })
    }

    pub fn check_rows(&self) -> SiteReport {
        let mut checker = SiteChecker::new(&self.layout);
        self.rows.iter().for_each(|((shard, key), value)| checker.add_row(*shard, key, value));
        checker.finish(AUSTIN)
    }

    pub fn get_home_shard(&self, inode: Inode) -> ShardId {
        ShardMap::new(&self.layout).get_home_shard(inode)
    }

    /// The shard and the entry of the only name that starts with `prefix` and is shortest.
    pub fn find_entry(&self, prefix: &str) -> (ShardId, Entry) {
        let entries = self.rows.iter().filter_map(|((shard, key), value)| match RowKey::decode(key)? {
            RowKey::Entry(location) => Some((*shard, Entry::decode_value(location, value).unwrap())),
            _ => None,
        });
        let matches = entries.filter(|(_, entry)| entry.name.starts_with(prefix.as_bytes()));
        matches.min_by_key(|(_, entry)| entry.name.len()).unwrap()
    }

    pub fn find_inode(&self, name: &str) -> Inode {
        self.find_entry(name).1.claim.inode
    }

    pub fn remove_entry(&mut self, prefix: &str) -> (ShardId, Entry) {
        let (shard, entry) = self.find_entry(prefix);
        self.rows.remove(&(shard, RowKey::Entry(entry.get_location()).encode())).unwrap();
        (shard, entry)
    }

    pub fn insert_entry(&mut self, shard: ShardId, entry: &Entry) {
        self.rows.insert((shard, RowKey::Entry(entry.get_location()).encode()), entry.encode_value().into_vec().into());
    }

    /// Stores `entry` under a new literal name, in a directory that is not split.
    pub fn insert_entry_at(&mut self, mut entry: Entry, parent: Inode, name: &'static str) {
        (entry.name, entry.claim.location) = (name.into(), Location::new(parent, name));
        self.insert_entry(self.get_home_shard(parent), &entry);
    }

    /// Changes the row on the lowest shard that has `key`.
    pub fn edit_row<T: Serialize + DeserializeOwned>(&mut self, key: RowKey, edit: impl FnOnce(&mut T)) {
        let (_, value) = self.rows.iter_mut().find(|((_, other), _)| *other == key.encode()).unwrap();
        let mut row = decode(value).unwrap();
        edit(&mut row);
        *value = encode(&row);
    }

    /// Removes the first row whose key satisfies `is_match`.
    pub fn remove_row(&mut self, is_match: impl Fn(&RowKey) -> bool) {
        let key = self.rows.keys().find(|(_, key)| is_match(&RowKey::decode(key).unwrap())).unwrap().clone();
        self.rows.remove(&key);
    }
}
