//! The set of tables and their checkpoints.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::Arc;

use pandofs_runtime::SharedRuntime;
use pandofs_transport::ShardId;
use tokio::sync::oneshot;

use crate::table::Context;
use crate::{Engine, Table};

/// The layers of a checkpoint up to this size serve as a cache until the next checkpoint completes.
const MAX_FLUSHED_BYTES: usize = 128 << 20;

/// The tables of one node.
pub struct Database {
    context: Rc<Context>,
    tables: RefCell<BTreeMap<ShardId, Table>>,
    is_writing_checkpoint: Cell<bool>,
}

impl Database {
    pub fn new(runtime: SharedRuntime, engine: Arc<dyn Engine>) -> Rc<Self> {
        let context = Rc::new(Context { runtime, engine, cache: RefCell::default(), dirty_bytes: Cell::new(0) });
        Rc::new(Self { context, tables: RefCell::default(), is_writing_checkpoint: Cell::new(false) })
    }

    pub fn get_table(&self, shard: ShardId) -> Table {
        self.tables.borrow_mut().entry(shard).or_insert_with(|| Table::new(shard, self.context.clone())).clone()
    }

    /// The approximate memory of the writes since the last call of [`Database::write_checkpoint`]. The caller bounds
    /// it by writing checkpoints.
    pub fn get_dirty_bytes(&self) -> usize {
        self.context.dirty_bytes.get()
    }

    /// Makes durable, atomically, exactly the writes that precede this call. The checkpoint starts at once and proceeds
    /// even if the returned future is dropped. After an error nothing is lost: the next checkpoint includes the writes.
    ///
    /// # Panics
    ///
    /// If the previous checkpoint is still in progress.
    pub fn write_checkpoint(self: &Rc<Self>) -> impl Future<Output = io::Result<()>> + use<> {
        assert!(!self.is_writing_checkpoint.replace(true), "the previous checkpoint is still in progress");
        let tables: Vec<_> = self.tables.borrow().values().filter_map(Table::freeze_changes).collect();
        let byte_count = tables.iter().map(|table| table.layer.get_byte_count()).sum();
        let engine = self.context.engine.clone();
        let write = self.context.runtime.run_blocking(move || match tables.as_slice() {
            [] => Ok(()),
            tables => engine.write_checkpoint(tables),
        });

        let database = self.clone();
        let (sender, receiver) = oneshot::channel();
        self.context.runtime.spawn(async move {
            let result = write.await;
            if result.is_ok() {
                database.retire_frozen_layers(byte_count);
            }
            database.is_writing_checkpoint.set(false);
            let _ = sender.send(result);
        });
        async move { receiver.await.unwrap_or_else(|_| Err(io::Error::other("the runtime stopped"))) }
    }

    fn retire_frozen_layers(&self, byte_count: usize) {
        let keep_as_cache = byte_count <= MAX_FLUSHED_BYTES;
        let unused: Vec<_> =
            self.tables.borrow().values().flat_map(|table| table.retire_frozen(keep_as_cache)).collect();
        if !unused.is_empty() {
            self.context.drop_in_background(unused);
        }
    }
}
