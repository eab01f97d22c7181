//! Each process saves rising numbers to its own slots of one file, through a new handle for each: by a write, a store or a
//! copy. Two further threads meanwhile look the file up and read it, so that their calls race the releases and the recalls.
//!
//! Each saved number must stay, and each copy also extends the file if it is the first to its slot.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join3;
use pandofs_client::OpenOptions;
use pandofs_vfs::{Error, OpenFlags};

use super::process::{MAX_FILE_BYTES, Process};
use crate::random::Random;

pub(super) const PATH: &str = "short/file";
/// The slots of writes and stores. A copy drops the pages of its range, with any stores, so its slots follow.
pub(super) const FILE_BYTES: usize = 8192;
/// Has each number at the offset of its value.
pub(super) const SOURCE_PATH: &str = "source/file";
const SLOT_STRIDE: usize = 64;
const MAX_CALL_INTERVAL: Duration = Duration::from_millis(1);
/// Exceeds the id of each process.
const FIRST_HELPER_THREAD: u32 = 1 << 20;

#[derive(Clone, Copy, Default)]
struct Slot {
    saved: u8,
    written: u8,
}

/// By the offset of the slot.
#[derive(Default)]
pub(super) struct ShortHandles(RefCell<BTreeMap<usize, Slot>>);

impl ShortHandles {
    pub async fn save_numbers(&self, process: &Process) -> Result<(), Error> {
        let (kernel, is_finished) = (&process.kernel, Cell::new(false));
        let saves = async {
            let mut result = Ok(());
            for _ in 0..process.choose(&[2, 6]) {
                result = self.save_number(process).await;
                if result.is_err() {
                    break;
                }
            }
            is_finished.set(true);
            result
        };
        let run_helper = async |thread: u32, opens_file: bool| {
            // A call that waits for a dead mount takes seconds.
            for _ in 0..50 {
                kernel.get_client().get_runtime().sleep(process.generate_duration(MAX_CALL_INTERVAL)).await;
                if is_finished.get() {
                    break;
                } else if opens_file {
                    let flags = OpenFlags { options: OpenOptions::READ, is_append: false, is_synchronous: false };
                    let file = kernel.open_file(thread, PATH.as_bytes(), flags).await?;
                    file.read_at(0, 1).await?;
                    file.close().await?;
                } else {
                    kernel.look_up_path(thread, PATH.as_bytes()).await?;
                }
            }
            Ok(())
        };
        let thread = FIRST_HELPER_THREAD + 2 * process.id;
        let results = join3(saves, run_helper(thread, false), run_helper(thread + 1, process.generate_bool(50))).await;
        results.0.and(results.1).and(results.2)
    }

    async fn save_number(&self, process: &Process) -> Result<(), Error> {
        let (file, kind) = (process.open_file(PATH, OpenOptions::READ_WRITE, false).await?, process.generate_index(4));
        let offset = process.id as usize * SLOT_STRIDE % FILE_BYTES + process.id as usize * SLOT_STRIDE / FILE_BYTES;
        let offset = if kind == 0 { FILE_BYTES + offset } else { offset };
        let mut slot = self.0.borrow().get(&offset).copied().unwrap_or_default();
        slot.written = slot.written.saturating_add(1);
        self.0.borrow_mut().insert(offset, slot);
        process.log_edit(format_args!("sets byte {offset} to {}", slot.written));
        match kind {
            0 => {
                let source = process.open_file(SOURCE_PATH, OpenOptions::READ, false).await?;
                assert_eq!(file.copy_range(&source, slot.written.into(), offset as u64, 1).await?, 1);
            }
            1 => file.write_at(offset as u64, &[slot.written]).await?,
            _ => assert!(file.store_byte(offset as u64, |_| slot.written).await?, "the file has shrunk"),
        }
        if process.generate_bool(50) {
            file.sync().await?;
        }
        file.close().await?;
        self.0.borrow_mut().insert(offset, Slot { saved: slot.written, ..slot });
        Ok(())
    }

    pub async fn check_file(&self, process: &Process) -> Result<(), Error> {
        let before = self.0.borrow().clone();
        let file = process.open_file(PATH, OpenOptions::READ, false).await?;
        let content = file.read_at(0, MAX_FILE_BYTES).await?;
        for (offset, slot) in self.0.borrow().iter() {
            let (value, expected) =
                (content.get(*offset).unwrap_or(&0), before.get(offset).map_or(0, |slot| slot.saved)..=slot.written);
            assert!(
                expected.contains(value),
                "process {} reads {value} from byte {offset}, and not {expected:?}",
                process.id
            );
        }
        file.close().await
    }
}
