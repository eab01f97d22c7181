//! Calls of all sites on a few shared names. Their races leave conflict copies and revived files, which later calls keep, replace
//! and delete before their data has arrived.

use bytes::Bytes;
use futures_util::future::{join, join_all};
use pandofs_admin::AdminClient;
use pandofs_client::{Client, Error, Inode, Rename};
use pandofs_protocol::is_directory_inode;
use pandofs_runtime::probe;
use pandofs_store::import::import_site;
use pandofs_transport::SiteId;

use super::{ORIGIN, REWRITE_WINDOW, Run};
use crate::random::Random;

const NAMES: [&str; 4] = ["a", "b", "c", "d"];

impl Run {
    /// Imports the added site, if there is one. The calls last until the end time.
    pub(super) async fn run_races(&self) {
        let (cluster, sites) = (&self.cluster, self.cluster.layout.list_sites());
        let import = async {
            for site in sites.clone().filter(|&site| cluster.layout.is_added_site(site)) {
                self.sleep_up_to((self.end_time - self.get_time()) / 2).await;
                while import_site(&cluster.administrator, site, ORIGIN, &|_| {}).await.is_err() {
                    self.sleep_up_to(REWRITE_WINDOW / 8).await;
                }
                probe!("simulator.races.site_imported");
            }
        };
        join(import, join_all(sites.clone().map(|site| self.run_racing_calls(site)))).await;
    }

    async fn run_racing_calls(&self, site: SiteId) {
        let (client, max_pause) = (self.create_client(site), REWRITE_WINDOW / self.cluster.simulation.choose(&[4, 16]));
        while self.get_time() < self.end_time {
            // Another site can have removed a name, and an added site serves no call before its import.
            if let Err(error) = self.run_racing_call(&client, site).await {
                tracing::debug!("{:?}: a call at {site:?} has failed: {error}", self.get_time());
            }
            self.sleep_up_to(max_pause).await;
        }
    }

    async fn run_racing_call(&self, client: &Client, site: SiteId) -> Result<(), Error> {
        let (random, root) = (&self.cluster.simulation, Inode::ROOT);
        let entries = client.list_directory(root).await?.into_iter().filter(|entry| !is_directory_inode(entry.inode));
        let names = Vec::from_iter(entries.map(|entry| entry.name));
        let copy_name = names.iter().find(|name| name.len() > 8).filter(|_| random.generate_bool(50));
        probe!("simulator.races.conflict_copy_used" if copy_name.is_some());
        let new_name = Bytes::from(random.choose(&NAMES));
        let name = match copy_name {
            Some(name) => name.clone(),
            None if names.is_empty() => new_name.clone(),
            None => names[random.generate_index(names.len())].clone(),
        };
        let words = (0..random.choose(&[5_000, 20_000, 140_000])).map(|_| random.generate_random_below(u64::MAX));
        let content = words.flat_map(u64::to_le_bytes);
        let rename_file = async |source: &[u8], target: &[u8]| {
            client
                .rename_entry(Rename::new(client.resolve_parent(source).await?, client.resolve_parent(target).await?))
                .await
        };
        match random.generate_index(20) {
            0..4 => client.write_file(&new_name, &Vec::from_iter(content)).await,
            4..7 => client.write_file(&name, &Vec::from_iter(content)).await,
            7..10 => {
                let temporary_name = format!("tmp-{}", site.0).into_bytes();
                client.write_file(&temporary_name, &Vec::from_iter(content)).await?;
                rename_file(&temporary_name, &name).await
            }
            10..15 => rename_file(&name, &new_name).await,
            15..17 => client.remove_file(root, &name).await,
            17 => AdminClient::new(client).create_undo_snapshot().await.map(drop),
            _ => {
                AdminClient::new(client).create_snapshot(&self.get_time().as_nanos().to_string(), None).await.map(drop)
            }
        }
    }
}
