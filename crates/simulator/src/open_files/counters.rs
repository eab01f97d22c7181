//! Processes increment the same bytes atomically through shared mappings, without a lock.
//!
//! A counter must have each increment that was saved. Until a mount is evicted or a call fails, each increment and each read
//! must see all earlier increments.

use std::cell::RefCell;

use pandofs_client::OpenOptions;
use pandofs_vfs::Error;

use super::process::Process;
use crate::random::Random;

pub(super) const PATH: &str = "counters/file";
pub(super) const FILE_BYTES: usize = COUNTER_COUNT * COUNTER_STRIDE;
const COUNTER_COUNT: usize = 8;
const COUNTER_STRIDE: usize = 1000;

#[derive(Clone, Copy, Debug, Default)]
struct Counter {
    saved_count: u8,
    stored_count: u8,
}

#[derive(Default)]
pub(super) struct Counters(RefCell<[Counter; COUNTER_COUNT]>);

impl Counters {
    pub async fn increment_counters(&self, process: &Process) -> Result<(), Error> {
        let (file, mut unsaved) = (process.open_file(PATH, OpenOptions::READ_WRITE, false).await?, Vec::new());
        for _ in 0..if file.is_mappable() { process.choose(&[1, 3, 8]) } else { 0 } {
            let index = process.generate_index(COUNTER_COUNT);
            let increment = |value: u8| {
                let counter = &mut self.0.borrow_mut()[index];
                process.log_edit(format_args!("increments counter {index} from {value}"));
                let is_valid =
                    value == counter.stored_count || value < counter.stored_count && !process.run.has_all_edits();
                assert!(is_valid, "process {} loads {value} from counter {index}, which is {counter:?}", process.id);
                let Some(count) = counter.stored_count.checked_add(1) else { return value };
                counter.stored_count = count;
                unsaved.push(index);
                value + 1
            };
            file.store_byte((index * COUNTER_STRIDE) as u64, increment).await?;
            process.sleep_randomly().await;
            match process.generate_index(8) {
                0 => file.sync().await.map(|()| self.record_save(&mut unsaved))?,
                1 => file.start_write_back().await,
                _ => {}
            }
        }
        file.close().await.map(|()| self.record_save(&mut unsaved))
    }

    fn record_save(&self, indexes: &mut Vec<usize>) {
        indexes.drain(..).for_each(|index| self.0.borrow_mut()[index].saved_count += 1);
    }

    pub async fn check_file(&self, process: &Process) -> Result<(), Error> {
        let file = process.open_file(PATH, OpenOptions::READ, false).await?;
        for _ in 0..process.choose(&[1, 4]) {
            let before = *self.0.borrow();
            // The mapping of a mount that a change has not waited for can be outdated.
            let content = match process.run.is_undisturbed() && process.generate_bool(50) {
                true => file.load_bytes(0, FILE_BYTES).await?,
                false => file.read_at(0, FILE_BYTES).await?,
            };
            assert_eq!(content.len(), FILE_BYTES, "process {} reads a part of the counters", process.id);
            for (index, (before, after)) in before.iter().zip(*self.0.borrow()).enumerate() {
                let least_count = if process.run.has_all_edits() { before.stored_count } else { before.saved_count };
                let (value, expected) = (content[index * COUNTER_STRIDE], least_count..=after.stored_count);
                assert!(
                    expected.contains(&value),
                    "process {} reads {value} from counter {index}, and not {expected:?}",
                    process.id
                );
            }
            process.sleep_randomly().await;
        }
        file.close().await
    }
}
