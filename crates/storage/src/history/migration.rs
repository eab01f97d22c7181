//! Gives history to a table that was written without it.

use std::io;
use std::ops::ControlFlow;

use bytes::Bytes;
use pandofs_types::ShardId;

use super::key::{encode_key, get_history_range, get_live_range};
use super::{HistoryTags, WriteId, WriteKind};
use crate::layer::Layer;
use crate::sealed::SealedChanges;
use crate::{Engine, KeyRange, TableChanges};

/// Exists while the copy is unfinished, and holds the key of the next row.
const PROGRESS_KEY: &[u8] = &[0xFB, 2, 0];

/// Unless the table of `shard` has history, records its rows with `tags` as written at timestamp 0. It blocks, writes a checkpoint
/// for each `batch_bytes` of memory, and continues an interrupted copy. No [`crate::Database`] may use `engine` yet.
pub fn copy_rows_to_history(
    engine: &dyn Engine,
    shard: ShardId,
    tags: HistoryTags,
    batch_bytes: usize,
) -> io::Result<()> {
    let mut has_history = false;
    engine.scan(shard, &get_history_range(&KeyRange::all()), &mut |_, value| {
        has_history = value.is_some();
        if has_history { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    let mut progress = engine.get(shard, PROGRESS_KEY)?;
    while progress.is_some() || !has_history {
        let previous_progress = progress.take();
        let range = KeyRange { start: previous_progress.clone().unwrap_or_default(), ..get_live_range() };
        let (mut layer, mut history_key) = (Layer::default(), Vec::new());
        engine.scan(shard, &range, &mut |key, value| {
            if layer.get_byte_count() > batch_bytes {
                progress = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            } else if value.is_some() && tags.contains_key(key) {
                encode_key(key, WriteKind::Insert, WriteId::default(), &mut history_key);
                layer.append_row(&history_key, value);
            }
            ControlFlow::Continue(())
        })?;
        if progress != previous_progress {
            layer.append_row(PROGRESS_KEY, progress.as_deref());
        }
        if !layer.is_empty() {
            layer.index_rows();
            let (layer, discarded) = (layer.get_view(&KeyRange::all()), &engine.get_discarded_ranges(shard));
            engine.write_checkpoint(&[TableChanges { shard, parts: vec![SealedChanges::Layer(layer)], discarded }])?;
        }
        has_history = true;
    }
    Ok(())
}
