//! Fills the first site of a cluster with chunks of 16 bytes, so that collection and the audit can be measured at a count that
//! real chunks would need terabytes for. Usage: `write_tiny_chunks CLUSTER_DIRECTORY FILE_COUNT CHUNKS_PER_FILE`.

use std::cell::Cell;

use anyhow::{Result, bail};
use futures_util::future::try_join_all;
use pandofs_chunks::ChunkOptions;
use pandofs_client::{Client, Credentials};
use pandofs_cluster_config::ClusterDirectory;
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_transport::SiteId;
use rand::Rng;

const CHUNK_BYTES: usize = 16;
const WRITER_COUNT: usize = 32;
const CHUNKS_IN_FLIGHT: usize = 1024;

fn main() -> Result<()> {
    let [path, file_count, chunk_count] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        bail!("expected the arguments CLUSTER_DIRECTORY FILE_COUNT CHUNKS_PER_FILE");
    };
    let (cluster, site) = (ClusterDirectory::load(path.as_ref())?, SiteId(0));
    let (remaining_count, chunk_count) = (Cell::new(file_count.parse::<usize>()?), chunk_count.parse::<usize>()?);
    run_with_router(&cluster, Identity::Client { site, is_root_trusted: true }, async |router| {
        let options = ChunkOptions { chunk_bytes: CHUNK_BYTES, inline_bytes: 0, ..ChunkOptions::default() };
        let client = Client::new_with_chunk_options(router, site, Credentials::ROOT, options);
        let write_files = async |_| {
            let (directory_name, mut content) =
                (format!("{:x}", rand::random::<u64>()), vec![0; chunk_count * CHUNK_BYTES]);
            client.create_directories(directory_name.as_bytes(), 0o755).await?;
            while let Some(index) = remaining_count.get().checked_sub(1) {
                remaining_count.set(index);
                rand::rng().fill_bytes(&mut content);
                client.write_file(format!("{directory_name}/{index}").as_bytes(), &content).await?;
            }
            anyhow::Ok(())
        };
        try_join_all((0..(CHUNKS_IN_FLIGHT / chunk_count.max(1)).clamp(1, WRITER_COUNT)).map(write_files))
            .await
            .map(drop)
    })?
}
