//! Calls about the whole site.

use futures_util::future::try_join_all;
use pandofs_protocol::Call;
use pandofs_runtime::disk::DiskUsage;
use pandofs_transport::ShardId;

use crate::error::expect_reply;
use crate::{BlockingHolder, ChunkError, Client, Error, Statistics};

impl Client {
    /// The sum over all shards, which are not read at one instant.
    pub async fn get_statistics(&self) -> Result<Statistics, Error> {
        let calls = self.get_router().layout.list_shards().map(|shard| self.send_call(Call::GetStatistics { shard }));
        let mut total = Statistics::default();
        for reply in try_join_all(calls).await? {
            let part = expect_reply!(reply, Statistics)?;
            total.file_count += part.file_count;
            total.directory_count += part.directory_count;
            total.tombstone_count += part.tombstone_count;
        }
        Ok(total)
    }

    /// The clients that have not returned a delegation for which others wait. Needs root.
    pub async fn list_blocking_holders(&self) -> Result<Vec<BlockingHolder>, Error> {
        let list_holders =
            async |shard| expect_reply!(self.send_call(Call::ListBlockingHolders { shard }).await?, BlockingHolders);
        let shards = self.get_router().layout.list_shards().filter(|&shard| shard != ShardId::TOPOLOGY);
        Ok(try_join_all(shards.map(list_holders)).await?.concat())
    }

    /// The capacity for file data, after replication. While no node answers, it waits like any other call.
    pub async fn get_disk_usage(&self) -> Result<DiskUsage, Error> {
        let runtime = self.get_runtime();
        let deadline = runtime.get_monotonic_time() + self.get_call_timeout();
        self.wait_for_data(async {
            loop {
                match self.shared.chunks.get_site_usage().await {
                    Err(ChunkError::NoQuorum) if runtime.get_monotonic_time() < deadline => {}
                    result => return result,
                }
                runtime.sleep(self.get_timeouts().retry_delay).await;
            }
        })
        .await
    }
}
