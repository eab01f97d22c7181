//! Jobs that save successive versions of one logical file, in the ways that tools do.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_chunks::Manifest;
use pandofs_client::{Client, Error, Rename};
use pandofs_crdt::FileRecord;
use pandofs_namespace::rows::RowKey;
use pandofs_protocol::ShardMap;
use pandofs_runtime::codec::decode;
use pandofs_storage::KeyRange;
use pandofs_store::SiteSnapshot;
use pandofs_transport::SiteId;

use super::{ORIGIN, REWRITE_WINDOW, Run};
use crate::random::Random;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SaveMethod {
    Edit,
    Rename,
    Truncate,
    Unlink,
    /// Writes the new version in another directory, and so mostly on another shard.
    UnlinkAndMove,
    TruncateAndUnlink,
    RecreateDirectory,
    /// Each version has a new name, and the job deletes the previous one afterwards.
    Cleanup,
    /// Likewise, but a survivor deletes it.
    PeerCleanup,
    /// Deletes the file, and then writes its successor under a new name. Only the lag covers that, and only once.
    NewName,
    /// Temporary files, which have no successors.
    Scratch,
}

const SAVE_METHODS: [SaveMethod; 11] = {
    use SaveMethod::*;
    [
        Edit,
        Rename,
        Truncate,
        Unlink,
        UnlinkAndMove,
        TruncateAndUnlink,
        RecreateDirectory,
        Cleanup,
        PeerCleanup,
        NewName,
        Scratch,
    ]
};

pub(super) struct WholeVersion {
    pub content: Bytes,
    /// `None` until the save has returned.
    pub saved_at: Option<Duration>,
    /// Its position in the origin's log, and its manifest.
    pub stored: Option<(u64, Manifest)>,
    /// The time and the wall time before which its job has not ended it.
    pub kept_until: Option<(Duration, u64)>,
}

pub(super) struct Lineage {
    pub directory: String,
    pub method: SaveMethod,
    byte_count: usize,
    pub versions: RefCell<Vec<WholeVersion>>,
    /// The sites and version indexes whose data was checked.
    pub checked: RefCell<BTreeSet<(SiteId, usize)>>,
    rewrite_start: Cell<Option<Duration>>,
    /// The longest time for which the origin had no whole version.
    pub longest_rewrite: Cell<Duration>,
}

impl Lineage {
    pub fn end_rewrite(&self, now: Duration) {
        if let Some(start) = self.rewrite_start.take() {
            self.longest_rewrite.update(|longest| longest.max(now - start));
        }
    }

    fn get_path(&self, version_index: usize) -> Vec<u8> {
        use SaveMethod::*;
        let suffix = if matches!(self.method, Cleanup | PeerCleanup | NewName | Scratch) { version_index } else { 0 };
        format!("{}/out/file-{suffix}", self.directory).into_bytes()
    }
}

impl Run {
    /// One job after the other.
    pub(super) async fn run_jobs(&self) {
        let (random, client) = (&self.cluster.simulation, self.create_client(ORIGIN));
        while self.get_time() < self.end_time {
            let lineage = Rc::new(Lineage {
                directory: format!("job-{}", self.lineages.borrow().len()),
                method: random.choose(&SAVE_METHODS),
                byte_count: match self.has_small_disks {
                    true => 1_200_000,
                    false => random.choose(&[40_000, 300_000, 300_000, 1_200_000]),
                },
                versions: RefCell::default(),
                checked: RefCell::default(),
                rewrite_start: Cell::default(),
                longest_rewrite: Cell::default(),
            });
            self.lineages.borrow_mut().push(lineage.clone());
            self.run_job(&client, &lineage).await.expect("one fault at a time fails no call");
        }
    }

    async fn run_job(&self, client: &Client, lineage: &Lineage) -> Result<(), Error> {
        let random = &self.cluster.simulation;
        let version_count = if lineage.method == SaveMethod::NewName { 2 } else { random.choose(&[2, 3, 6, 40]) };
        let max_pause = random.choose(&[1, 1, 4, 20]) * REWRITE_WINDOW / 40;
        client.create_directories(format!("{}/out", lineage.directory).as_bytes(), 0o755).await?;
        for index in (0..version_count).take_while(|_| self.get_time() < self.end_time) {
            let words = (0..lineage.byte_count / 8).map(|_| random.generate_random_below(u64::MAX).to_le_bytes());
            let content = Bytes::from_iter(words.flatten());
            if let Some(previous) = lineage.versions.borrow_mut().last_mut() {
                previous.kept_until = Some((self.get_time(), random.get_runtime().get_wall_time()));
            }
            let version = WholeVersion { content: content.clone(), saved_at: None, stored: None, kept_until: None };
            lineage.versions.borrow_mut().push(version);
            if index > 0 {
                self.discard_previous_version(client, lineage, index, &content).await?;
            }
            self.write_version(client, lineage, index, &content).await?;
            lineage.end_rewrite(self.get_time());
            lineage.versions.borrow_mut()[index].saved_at = Some(self.get_time());
            tracing::info!(
                "{:?}: {} has saved version {index} by {:?}",
                self.get_time(),
                lineage.directory,
                lineage.method
            );
            let stored = self.read_stored_version(client, &lineage.get_path(index)).await;
            lineage.versions.borrow_mut()[index].stored = stored;
            if index > 0 {
                self.clean_up_previous_version(client, lineage, index).await?;
            }
            self.sleep_up_to(max_pause).await;
        }
        Ok(())
    }

    /// The steps of a rewrite before its last write.
    async fn discard_previous_version(
        &self,
        client: &Client,
        lineage: &Lineage,
        index: usize,
        content: &[u8],
    ) -> Result<(), Error> {
        use SaveMethod::*;
        let (method, path) = (lineage.method, lineage.get_path(index - 1));
        if matches!(method, Edit | Rename | Cleanup | PeerCleanup | Scratch) {
            self.sleep_up_to(REWRITE_WINDOW / 8).await;
            return Ok(());
        }
        lineage.rewrite_start.set(Some(self.get_time()));
        if matches!(method, Truncate | TruncateAndUnlink) {
            client.write_file(&path, b"").await?;
        }
        if method != Truncate {
            remove_file(client, &path).await?;
        }
        if method == RecreateDirectory {
            client.remove_directory(client.resolve_path(lineage.directory.as_bytes()).await?, b"out").await?;
            client.create_directories(format!("{}/out", lineage.directory).as_bytes(), 0o755).await?;
        }
        self.sleep_up_to(REWRITE_WINDOW / 4).await;
        if !matches!(method, UnlinkAndMove | NewName) && self.cluster.simulation.generate_bool(70) {
            client.write_file(&path, &content[..content.len() / 16]).await?;
        }
        self.sleep_up_to(REWRITE_WINDOW / 4).await;
        Ok(())
    }

    async fn write_version(
        &self,
        client: &Client,
        lineage: &Lineage,
        index: usize,
        content: &[u8],
    ) -> Result<(), Error> {
        let (path, temporary_path) =
            (lineage.get_path(index), format!("{}/tmp-{index}", lineage.directory).into_bytes());
        if !matches!(lineage.method, SaveMethod::Rename | SaveMethod::UnlinkAndMove | SaveMethod::PeerCleanup) {
            return client.write_file(&path, content).await;
        }
        client.write_file(&temporary_path, content).await?;
        client
            .rename_entry(Rename::new(
                client.resolve_parent(&temporary_path).await?,
                client.resolve_parent(&path).await?,
            ))
            .await
    }

    async fn clean_up_previous_version(&self, client: &Client, lineage: &Lineage, index: usize) -> Result<(), Error> {
        match lineage.method {
            SaveMethod::Cleanup | SaveMethod::Scratch => remove_file(client, &lineage.get_path(index - 1)).await,
            SaveMethod::PeerCleanup => {
                let peer = self.create_client(self.cluster.simulation.choose(&self.list_survivors()));
                while peer.resolve_path(&lineage.get_path(index)).await.is_err() {
                    self.cluster.simulation.sleep(POLL_INTERVAL).await;
                }
                remove_file(&peer, &lineage.get_path(index - 1)).await
            }
            _ => Ok(()),
        }
    }

    /// `None` after a failover.
    async fn read_stored_version(&self, client: &Client, path: &[u8]) -> Option<(u64, Manifest)> {
        let inode = client.resolve_path(path).await.ok()?;
        let snapshot = SiteSnapshot::create(&self.cluster.administrator, ORIGIN).await.ok()?;
        let shard = ShardMap::new(&self.cluster.layout).get_home_shard(inode);
        let rows = snapshot.scan_page(shard, KeyRange::with_prefix(RowKey::File(inode).encode())).await;
        snapshot.close().await;
        let record: FileRecord = decode(&rows.ok()?[0].1).expect("the row is valid");
        let version = record.get_head_version().expect("a stored record has a version");
        Some((version.timestamp.time, Manifest::decode(version.content.data.clone()).expect("the manifest is valid")))
    }
}

async fn remove_file(client: &Client, path: &[u8]) -> Result<(), Error> {
    let (parent, name) = client.resolve_parent(path).await?;
    client.remove_file(parent, name).await
}
