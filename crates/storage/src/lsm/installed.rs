//! A prepared run in a table, until a checkpoint has copied its files to the engine.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;

use crate::lsm::cursor::{Cursor, visit_rows};
use crate::lsm::family::KeyFamily;
use crate::lsm::run::Run;
use crate::lsm::tables::select_runs;
use crate::{Change, KeyHead, KeyRange, RowVisitor};

pub(crate) struct InstalledFile {
    pub family: KeyFamily,
    pub bytes: Bytes,
    pub rows: Arc<Run>,
    /// A view of the same bytes.
    pub history: Option<Run>,
}

pub(crate) struct InstalledRun {
    pub(super) files: Vec<InstalledFile>,
    pub byte_count: usize,
}

impl InstalledRun {
    /// They have no key in common.
    fn iter_runs(&self) -> impl Iterator<Item = (KeyFamily, &Run)> {
        self.files.iter().flat_map(|file| {
            let history = file.family.get_history_family().zip(file.history.as_ref());
            [(file.family, &*file.rows)].into_iter().chain(history)
        })
    }

    fn iter_overlapping_runs(&self, range: &KeyRange) -> impl Iterator<Item = &Run> {
        self.iter_runs().filter(|(family, _)| family.overlaps(range)).map(|(_, run)| run)
    }

    /// False only if it has no key in `range`.
    pub fn may_overlap(&self, range: &KeyRange) -> bool {
        self.iter_overlapping_runs(range).next().is_some()
    }

    /// `None` if the answer is below this run, and `Some(None)` if the row is deleted.
    pub fn get(&self, key: &[u8]) -> io::Result<Option<Option<Bytes>>> {
        let runs = self.iter_runs().filter(|&(family, _)| family == KeyFamily::new(key)).map(|(_, run)| run);
        select_runs(runs, Some(KeyHead::new(key).get_prefix())).next().map_or(Ok(None), |run| run.get(key))
    }

    /// Visits all changes in `range`, in ascending key order.
    pub fn visit_changes(&self, range: &KeyRange, mut visitor: impl FnMut(Change)) -> io::Result<()> {
        let result = visit_rows(self.iter_overlapping_runs(range), range, |row| {
            visitor(Change { value: row.unpack_value()?.as_deref(), ..row.change });
            Ok(ControlFlow::Continue(()))
        });
        result.map(drop)
    }

    /// Visits the rows in `range` that result from applying this run to the rows that `visit_lower` produces.
    pub fn visit_rows(
        &self,
        range: &KeyRange,
        visitor: &mut RowVisitor,
        visit_lower: impl FnOnce(&mut RowVisitor) -> ControlFlow<()>,
    ) -> io::Result<ControlFlow<()>> {
        let runs = select_runs(self.iter_overlapping_runs(range), range.get_common_prefix());
        let cursors = runs.filter_map(|run| Cursor::open(run, 0, range).transpose());
        let mut cursors = cursors.collect::<io::Result<Vec<_>>>()?;
        cursors.sort_by(|left, right| right.get_row().change.key.cmp(left.get_row().change.key));
        // Visits the run's rows up to `last_key`, and returns whether it has that key.
        let mut visit_through = |last_key: Option<&[u8]>, visitor: &mut RowVisitor| -> io::Result<_> {
            let mut has_key = false;
            while let Some(cursor) = cursors.last_mut()
                && let row = cursor.get_row()
                && range.ends_after(row.change.key)
                && last_key.is_none_or(|last_key| row.change.key <= last_key)
            {
                has_key = last_key == Some(row.change.key);
                if visitor(row.change.key, row.unpack_value()?.as_deref()).is_break() {
                    return Ok(ControlFlow::Break(()));
                } else if !cursor.advance()? {
                    cursors.pop();
                }
            }
            Ok(ControlFlow::Continue(has_key))
        };
        let mut result = Ok(());
        let flow = visit_lower(&mut |key, value| match visit_through(Some(key), visitor) {
            Ok(has_key) => visitor(key, if has_key? { None } else { value }),
            Err(error) => {
                result = Err(error);
                ControlFlow::Break(())
            }
        });
        result?;
        if flow.is_break() { Ok(flow) } else { Ok(visit_through(None, visitor)?.map_continue(drop)) }
    }
}
