//! Many writes that a table adopts as a sealed layer, without copying them on the event loop.
//!
//! The first thread that reads one of the rows copies them all, and likewise for their history rows. On a follower, and for nearly
//! all history, that is the checkpoint thread.

use std::sync::{Arc, LazyLock, Mutex};

use bytes::Bytes;

use crate::history::{TAG_OFFSET, encode_key};
use crate::index::Kind;
use crate::layer::{FrozenLayer, Layer, LazyLayer};
use crate::section::WRITE_OVERHEAD_BYTES;
use crate::{HistoryTags, KeyHead, Table, WriteId, WriteKind};

/// About what a history key adds to the key of its row.
const HISTORY_KEY_BYTES: usize = 24;

pub trait WriteList: Send + Sync + 'static {
    /// The key, kind and value of each write, oldest first. None is to a history row.
    fn iter_writes(&self) -> impl Iterator<Item = (&[u8], WriteKind, &[u8])>;
}

impl WriteList for Vec<(Bytes, WriteKind, Bytes)> {
    fn iter_writes(&self) -> impl Iterator<Item = (&[u8], WriteKind, &[u8])> {
        self.iter().map(|(key, kind, value)| (&key[..], *kind, &value[..]))
    }
}

impl Table {
    /// Applies `writes` after all earlier ones. It records the history of those with `history_tags`, as [`Table::record_history`]
    /// would with `next_id`, whose index it increments for each. Reads probe one more layer until the next checkpoint.
    pub fn install_writes(&self, writes: impl WriteList, history_tags: HistoryTags, next_id: &mut WriteId) {
        let (first_id, mut least_keys, mut byte_count) = (*next_id, [None::<&[u8]>; 256], 0);
        for (key, _, value) in writes.iter_writes() {
            let least_key = &mut least_keys[usize::from(KeyHead::new(key).get_tag())];
            *least_key = Some(least_key.map_or(key, |least| least.min(key)));
            let row_bytes = WRITE_OVERHEAD_BYTES + key.len() + value.len();
            let has_history = history_tags.contains_key(key);
            byte_count += if has_history { 2 * row_bytes + HISTORY_KEY_BYTES } else { row_bytes };
            next_id.index += u32::from(has_history);
        }
        let row_keys = Vec::from_iter(least_keys.into_iter().flatten().map(Bytes::copy_from_slice));
        let history_keys = row_keys.iter().filter(|key| history_tags.contains_key(key));
        let history_keys = Vec::from_iter(history_keys.map(|key| Bytes::from(vec![key[0] + TAG_OFFSET])));
        let writes = Arc::new(writes);
        let rows = create_lazy_layer(&writes, copy_rows);
        let history = create_lazy_layer(&writes, move |writes| copy_history(writes, history_tags, first_id));
        let sources = row_keys.iter().map(|key| (key, &rows)).chain(history_keys.iter().map(|key| (key, &history)));
        let sources = Vec::from_iter(sources.map(|(key, layer)| (KeyHead::new(key).get_tag(), layer.clone())));
        let create_layer =
            |combiner, expects_reads| FrozenLayer::from_sources(sources, byte_count, combiner, expects_reads);
        self.push_deferred_layer(create_layer, row_keys, &history_keys);
    }
}

fn create_lazy_layer<W: WriteList>(writes: &Arc<W>, copy: impl FnOnce(&W) -> Layer + Send + 'static) -> Arc<LazyLayer> {
    let writes = writes.clone();
    Arc::new(LazyLock::new(Box::new(move || Mutex::new(copy(&writes)))))
}

fn copy_rows(writes: &impl WriteList) -> Layer {
    let mut layer = Layer::default();
    for (key, kind, value) in writes.iter_writes() {
        let kind = match kind {
            WriteKind::Insert => Kind::Insert,
            WriteKind::Put => Kind::Put,
            WriteKind::Delete => Kind::Delete,
            WriteKind::Delta => Kind::Delta,
        };
        layer.append_write(kind, key, value);
    }
    layer
}

fn copy_history(writes: &impl WriteList, history_tags: HistoryTags, mut id: WriteId) -> Layer {
    let (mut layer, mut history_key) = (Layer::default(), Vec::new());
    for (key, kind, value) in writes.iter_writes().filter(|(key, ..)| history_tags.contains_key(key)) {
        encode_key(key, kind, id, &mut history_key);
        layer.append_write(Kind::Insert, &history_key, value);
        id.index += 1;
    }
    layer
}
