//! Each process overwrites its own slot of two files with rising numbers, first in one and then in the other, without a lock.
//!
//! No writer may undo the saved write of another. Unless edits were lost, the second file is never ahead of the first.

use std::cell::RefCell;
use std::collections::BTreeMap;

use pandofs_client::OpenOptions;
use pandofs_vfs::Error;

use super::process::{MAX_FILE_BYTES, Process};
use crate::random::Random;

pub(super) const PATHS: [&str; 2] = ["data/file", "marker/file"];
const SLOT_STRIDE: usize = 512;

#[derive(Clone, Copy, Default)]
struct Slot {
    saved: u16,
    written: u16,
}

/// By the id of the process.
#[derive(Default)]
pub(super) struct Slots(RefCell<BTreeMap<u32, Slot>>);

impl Slots {
    pub async fn write_slots(&self, process: &Process) -> Result<(), Error> {
        let options = process.choose(&[OpenOptions::WRITE, OpenOptions::READ_WRITE]);
        let files =
            [process.open_file(PATHS[0], options, false).await?, process.open_file(PATHS[1], options, false).await?];
        let mut slot = self.0.borrow().get(&process.id).copied().unwrap_or_default();
        for _ in 0..process.choose(&[1, 3]) {
            slot.written += 1;
            self.0.borrow_mut().insert(process.id, slot);
            for (file, path) in files.iter().zip(PATHS) {
                process.log_edit(format_args!("writes {} to {path}", slot.written));
                file.write_at((process.id as usize * SLOT_STRIDE) as u64, &slot.written.to_le_bytes()).await?;
                process.sleep_randomly().await;
            }
        }
        for file in files.into_iter().rev() {
            file.close().await?;
            process.sleep_randomly().await;
        }
        self.0.borrow_mut().insert(process.id, Slot { saved: slot.written, ..slot });
        Ok(())
    }

    pub async fn check_files(&self, process: &Process) -> Result<(), Error> {
        let read_file = async |path| {
            let file = process.open_file(path, OpenOptions::READ, false).await?;
            let content = file.read_at(0, MAX_FILE_BYTES).await?;
            file.close().await.map(|()| content)
        };
        let (before, run) = (self.0.borrow().clone(), &process.run);
        let (marker, data) = (read_file(PATHS[1]).await?, read_file(PATHS[0]).await?);
        // A file that cannot be committed in time does not delay the recall of another.
        let is_ordered = !run.settings.has_node_faults && !run.settings.has_scaled_timeouts && run.has_all_edits();
        for (&id, slot) in self.0.borrow().iter() {
            let expected = before.get(&id).map_or(0, |slot| slot.saved)..=slot.written;
            let values = [&data, &marker].map(|content| {
                content
                    .get(id as usize * SLOT_STRIDE..)
                    .and_then(<[u8]>::first_chunk)
                    .map_or(0, |bytes| u16::from_le_bytes(*bytes))
            });
            let reader = process.id;
            assert!(
                values.iter().all(|value| expected.contains(value)),
                "process {reader} reads {values:?} from slot {id}, and not {expected:?}"
            );
            assert!(
                values[0] >= values[1] || !is_ordered,
                "process {reader} reads {values:?} from slot {id}, against the write order"
            );
        }
        Ok(())
    }
}
