//! The set of tables and their checkpoints.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::Arc;

use pandofs_runtime::SharedRuntime;
use pandofs_types::ShardId;
use tokio::sync::oneshot;

use crate::sealed::{LowerRows, Sealed};
use crate::table::{Context, FrozenTable};
use crate::{Engine, MergeSpace, Table, TableChanges};

/// The tables of one node.
pub struct Database {
    context: Rc<Context>,
    tables: RefCell<BTreeMap<ShardId, Table>>,
    is_writing_checkpoint: Cell<bool>,
    /// Whether the last checkpoint has included an installed run.
    has_deferred_compaction: Cell<bool>,
}

impl Database {
    pub fn new(runtime: SharedRuntime, engine: Arc<dyn Engine>) -> Rc<Self> {
        let context = Rc::new(Context {
            runtime,
            engine,
            cache: RefCell::default(),
            dirty_bytes: Cell::new(0),
            has_history_garbage: Cell::new(false),
            has_deep_table: Cell::new(false),
            key_buffer: RefCell::default(),
        });
        let (tables, is_writing_checkpoint, has_deferred_compaction) = Default::default();
        Rc::new(Self { context, tables, is_writing_checkpoint, has_deferred_compaction })
    }

    pub fn get_table(&self, shard: ShardId) -> Table {
        self.tables.borrow_mut().entry(shard).or_insert_with(|| Table::new(shard, self.context.clone())).clone()
    }

    /// The approximate memory of the writes since the last call of [`Database::write_checkpoint`]. The caller bounds
    /// it by writing checkpoints.
    pub fn get_dirty_bytes(&self) -> usize {
        self.context.dirty_bytes.get()
    }

    /// Whether a checkpoint that starts now would write rows of [`Table::insert_transient`].
    pub fn has_transient_rows(&self) -> bool {
        self.tables.borrow().values().any(Table::has_transient_rows)
    }

    /// Whether the next checkpoint has a retention with which the engine would free much of a table's history.
    pub fn has_history_garbage(&self) -> bool {
        self.context.has_history_garbage.get()
    }

    /// Whether the engine can be deferring compaction until a checkpoint without installed runs.
    pub fn has_deferred_compaction(&self) -> bool {
        self.has_deferred_compaction.get()
    }

    pub fn get_merge_space(&self) -> MergeSpace {
        self.context.engine.get_merge_space()
    }

    /// Whether a table has so many sealed layers and runs that a checkpoint is due for the speed of its reads.
    pub fn has_deep_table(&self) -> bool {
        self.context.has_deep_table.get()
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
        self.context.has_history_garbage.set(false);
        self.context.has_deep_table.set(false);
        let engine = self.context.engine.clone();
        let has_runs = tables.iter().flat_map(|table| &table.sealed).any(|sealed| matches!(sealed, Sealed::Run(_)));
        let is_needed = self.has_deferred_compaction.replace(has_runs) || !tables.is_empty();
        let write = move || if is_needed { write_layers(&*engine, &tables) } else { Ok(()) };
        let write = self.context.runtime.run_blocking(write);

        let database = self.clone();
        let (sender, receiver) = oneshot::channel();
        self.context.runtime.spawn(async move {
            let result = write.await;
            if result.is_ok() {
                database.retire_frozen_layers();
            } else {
                database.tables.borrow().values().for_each(Table::restore_frozen);
            }
            database.is_writing_checkpoint.set(false);
            let _ = sender.send(result);
        });
        async move { receiver.await.unwrap_or_else(|_| Err(io::Error::other("the runtime stopped"))) }
    }

    fn retire_frozen_layers(&self) {
        let unused: Vec<_> = self.tables.borrow().values().flat_map(Table::retire_frozen).collect();
        if !unused.is_empty() {
            self.context.drop_in_background(unused);
        }
    }
}

/// Runs on the checkpoint thread.
fn write_layers(engine: &dyn Engine, layers: &[FrozenTable]) -> io::Result<()> {
    let tables = layers.iter().map(|&FrozenTable { shard, ref sealed, ref discarded }| {
        let mut parts = LowerRows { shard, sealed, engine }.list_changes();
        parts
            .drain(..parts.iter().rposition(|part| part.as_layer().is_some_and(|layer| layer.is_cleared)).unwrap_or(0));
        TableChanges { shard, discarded, parts }
    });
    engine.write_checkpoint(&Vec::from_iter(tables))
}
