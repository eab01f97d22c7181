//! RocksDB's configuration.

use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DBCompressionType, DataBlockIndexType, LogLevel, Options,
    SliceTransform,
};

/// The table prefix, and the 15 key bytes that the sorted runs filter on.
pub const FILTER_PREFIX_LENGTH: usize = 3 + 15;

/// Each level includes the earlier ones. `journal/apply-path.md` has what each gains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tuning {
    /// Filters of whole keys, which no scan can use.
    WholeKeys,
    /// A prefix extractor, so that the scan of an absent name group reads no data block.
    Prefixes,
    /// Unpartitioned filters and indexes that stay in memory, as those of the sorted runs do.
    ResidentFilters,
    /// One iterator serves all scans of a name group between two checkpoints.
    ReusedIterator,
    /// Uncompressed blocks with a hash index, in a HyperClock cache.
    FastBlocks,
}

#[derive(Clone, Debug)]
pub struct RocksDbOptions {
    /// The capacity of the cache of data, index and filter blocks. Memory is allocated as the cache fills.
    pub block_cache_bytes: usize,
    pub tuning: Tuning,
}

impl Default for RocksDbOptions {
    fn default() -> Self {
        Self { block_cache_bytes: 256 << 20, tuning: Tuning::WholeKeys }
    }
}

impl RocksDbOptions {
    pub fn build_options(&self) -> Options {
        let mut options = Options::default();
        options.create_if_missing(true);
        options.set_block_based_table_factory(&self.build_table_options());
        options.set_compression_type(if self.tuning >= Tuning::FastBlocks {
            DBCompressionType::None
        } else {
            DBCompressionType::Lz4
        });
        if self.tuning >= Tuning::Prefixes {
            options.set_prefix_extractor(SliceTransform::create_fixed_prefix(FILTER_PREFIX_LENGTH));
        }
        // One flush thread, which stays idle, and two compaction threads.
        options.set_max_background_jobs(3);
        options.set_max_file_opening_threads(1);
        options.set_max_open_files(512);
        // Compaction output reaches the disk gradually, so that it does not delay the syncs of the Raft log.
        options.set_bytes_per_sync(1 << 20);
        // Otherwise the event loop deletes obsolete files when it drops the last iterator that uses them.
        options.set_avoid_unnecessary_blocking_io(true);
        options.set_log_level(LogLevel::Warn);
        options.set_keep_log_file_num(4);
        options.set_max_log_file_size(4 << 20);
        options.set_stats_dump_period_sec(0);
        options.set_stats_persist_period_sec(0);
        // RocksDB preallocates megabytes for its manifest and logs, which dominates the disk usage of an empty node.
        options.set_manifest_preallocation_size(64 << 10);
        options
    }

    fn build_table_options(&self) -> BlockBasedOptions {
        let mut options = BlockBasedOptions::default();
        options.set_block_cache(&Cache::new_lru_cache(self.block_cache_bytes));
        options.set_bloom_filter(10.0, false);
        if self.tuning >= Tuning::FastBlocks {
            options.set_block_cache(&Cache::new_hyper_clock_cache(self.block_cache_bytes, 0));
            options.set_data_block_index_type(DataBlockIndexType::BinaryAndHash);
        }
        if self.tuning >= Tuning::ResidentFilters {
            return options;
        }
        options.set_cache_index_and_filter_blocks(true);
        options.set_pin_l0_filter_and_index_blocks_in_cache(true);
        // With partitions, a cache miss reads 4 KiB instead of a whole file's filter or index.
        options.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
        options.set_partition_filters(true);
        options.set_pin_top_level_index_and_filter(true);
        options
    }
}
