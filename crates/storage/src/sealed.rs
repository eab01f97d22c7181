//! The immutable changes between a table's active layer and the engine.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_types::ShardId;

use crate::engine::expect_read;
use crate::layer::{FrozenLayer, LayerView};
use crate::lsm::InstalledRun;
use crate::scan::visit_layer;
use crate::{EngineReader, KeyRange, RowVisitor};

#[derive(Clone)]
pub(crate) enum Sealed {
    Layer(Arc<FrozenLayer>),
    Run(Arc<InstalledRun>),
}

impl Sealed {
    pub fn get_byte_count(&self) -> usize {
        match self {
            Self::Layer(layer) => layer.byte_count,
            Self::Run(run) => run.byte_count,
        }
    }

    /// The memory, divided by the number of its owners.
    pub fn get_byte_share(&self) -> usize {
        let owner_count = match self {
            Self::Layer(layer) => Arc::strong_count(layer),
            Self::Run(run) => Arc::strong_count(run),
        };
        self.get_byte_count() / owner_count
    }
}

/// The rows of one table below some layer.
#[derive(Clone, Copy)]
pub(crate) struct LowerRows<'a> {
    pub shard: ShardId,
    /// Oldest first.
    pub sealed: &'a [Sealed],
    pub engine: &'a dyn EngineReader,
}

impl<'a> LowerRows<'a> {
    /// The rows below `self.sealed[index]`.
    fn get_rows_below(self, index: usize) -> Self {
        Self { sealed: &self.sealed[..index], ..self }
    }

    pub fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.get_sealed(key).unwrap_or_else(|| self.read_engine(key))
    }

    pub fn read_engine(&self, key: &[u8]) -> Option<Bytes> {
        expect_read(self.engine.get(self.shard, key), self.shard)
    }

    /// `None` if the engine has the answer.
    pub fn get_sealed(&self, key: &[u8]) -> Option<Option<Bytes>> {
        self.sealed.iter().enumerate().rev().find_map(|(index, sealed)| match sealed {
            Sealed::Layer(layer) => layer.get(key, &|key| self.get_rows_below(index).get(key)),
            Sealed::Run(run) => expect_read(run.get(key), self.shard),
        })
    }

    /// Whether [`Self::index_range`] has nothing to do.
    pub fn is_indexed(&self, range: &KeyRange) -> bool {
        self.sealed.iter().all(|sealed| !matches!(sealed, Sealed::Layer(layer) if !layer.is_indexed(range)))
    }

    pub fn index_range(&self, range: &KeyRange) {
        for (index, sealed) in self.sealed.iter().enumerate() {
            if let Sealed::Layer(layer) = sealed {
                layer.index_range(range, &|key| self.get_rows_below(index).get(key));
            }
        }
    }

    /// The changes of each of `self.sealed`, with all deltas folded.
    pub fn list_changes(self) -> Vec<SealedChanges<'a>> {
        let convert = |(index, sealed): (usize, &'a Sealed)| match sealed {
            Sealed::Layer(layer) => {
                SealedChanges::Layer(layer.get_view(&KeyRange::all(), &|key| self.get_rows_below(index).get(key)))
            }
            Sealed::Run(run) => SealedChanges::Run(run),
        };
        self.sealed.iter().enumerate().map(convert).collect()
    }

    pub fn visit_rows(&self, range: &KeyRange, visitor: &mut RowVisitor) -> ControlFlow<()> {
        self.visit_rows_through(range, u64::MAX, visitor)
    }

    /// See [`EngineReader::scan_through`].
    pub fn visit_rows_through(&self, range: &KeyRange, through: u64, visitor: &mut RowVisitor) -> ControlFlow<()> {
        let Some((newest, sealed)) = self.sealed.split_last() else {
            return self.visit_engine(range, through, visitor);
        };
        let lower = Self { sealed, ..*self };
        let visit_lower = |visitor: &mut RowVisitor| lower.visit_rows_through(range, through, visitor);
        match newest {
            Sealed::Layer(layer) => match layer.get_scan_views(range, &|key| lower.get(key)) {
                (view, None) => visit_layer(&view, range, visitor, visit_lower),
                (view, Some(folded)) => visit_layer(&folded.get_view(range), range, visitor, |visitor| {
                    visit_layer(&view, range, visitor, visit_lower)
                }),
            },
            Sealed::Run(run) => expect_read(run.visit_rows(range, visitor, visit_lower), self.shard),
        }
    }

    fn visit_engine(&self, range: &KeyRange, through: u64, visitor: &mut RowVisitor) -> ControlFlow<()> {
        let mut flow = ControlFlow::Continue(());
        if !range.is_empty() {
            let result = self.engine.scan_through(self.shard, range, through, &mut |key, value| {
                flow = visitor(key, value);
                flow
            });
            expect_read(result, self.shard);
        }
        flow
    }
}

/// A [`Sealed`] without deltas.
pub(crate) enum SealedChanges<'a> {
    Layer(LayerView<'a>),
    Run(&'a InstalledRun),
}

impl<'a> SealedChanges<'a> {
    pub fn as_layer(&self) -> Option<&LayerView<'a>> {
        match self {
            Self::Layer(layer) => Some(layer),
            Self::Run(_) => None,
        }
    }
}
