//! Finds corrupt blocks before a read or a merge needs them.

use std::io;

use pandofs_types::ShardId;

use crate::LsmEngine;
use crate::lsm::directory::RunId;

/// The progress of one pass over the runs. A run that is written during the pass can be left to the next one.
#[derive(Clone, Copy, Default)]
pub struct ScrubCursor {
    run_id: RunId,
    block_index: usize,
}

pub struct ScrubStep {
    pub next: ScrubCursor,
    /// The table that could not be read, with the cause.
    pub failure: Option<(ShardId, io::Error)>,
}

impl LsmEngine {
    /// Verifies about `byte_count` bytes of one run, from `cursor` on. It blocks, and returns `None` at the end of the pass.
    pub fn scrub_blocks(&self, cursor: ScrubCursor, byte_count: u64) -> Option<ScrubStep> {
        let tables = self.directory.get_tables();
        let runs = tables.runs.iter().flat_map(|(family, runs)| runs.iter().map(|run| (family.shard, run)));
        let (shard, run) = runs.filter(|(_, run)| run.id >= cursor.run_id).min_by_key(|(_, run)| run.id)?;
        let result = run.verify_blocks(if run.id == cursor.run_id { cursor.block_index } else { 0 }, byte_count);
        let next = match result {
            Ok(Some(block_index)) => ScrubCursor { run_id: run.id, block_index },
            _ => ScrubCursor { run_id: run.id.get_next(), block_index: 0 },
        };
        Some(ScrubStep { next, failure: result.err().map(|error| (shard, error)) })
    }

    /// Treats the [`ScrubStep::failure`] like that of a read. It blocks.
    pub fn abandon_table(&self, shard: ShardId, cause: io::Error) {
        let error = self.directory.handle_read_error(shard, cause);
        tracing::warn!("cannot scrub table {}: {error}", shard.0);
    }
}
